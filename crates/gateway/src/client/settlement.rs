//! The requests for prices, headers and receipts. Each tries one gateway after the other.

use super::{ClientError, Endpoint, GatewayClient, fetch_response};
use crate::api::RefusalCode;
use crate::api::settlement::{
    HeaderSummary, PriceReceipt, PriceRequest, PriceRow, SettlementStatus,
};
use nexbridge_settlement::gateway::{MAX_PRICE_CHANGE_COUNT, PriceChange, PriceList};
use nexbridge_settlement::{
    AcknowledgedReceipt, Certified, FleetId, Header, Interval, Period, decode,
};
use nexbridge_types::{NodeId, SecretKey, Signed};
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use std::time::Duration;

/// Longer than a gateway waits for the others.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(15);

impl GatewayClient {
    /// Returns the first body. A refusal that another gateway would repeat ends the search.
    fn fetch_from_any(
        &self,
        build_request: impl Fn(&Endpoint) -> RequestBuilder,
    ) -> Result<Vec<u8>, ClientError> {
        let mut failures = Vec::new();
        for endpoint in self.endpoints.iter() {
            let request = build_request(endpoint).timeout(SETTLEMENT_TIMEOUT);
            match self
                .runtime
                .block_on(async { Ok(fetch_response(request).await?.bytes().await?) })
            {
                Ok(body) => return Ok(body.into()),
                Err(ClientError::Refused(refusal))
                    if !matches!(
                        refusal.code,
                        RefusalCode::Unavailable | RefusalCode::Timeout
                    ) =>
                {
                    return Err(ClientError::Refused(refusal));
                }
                Err(error) => failures.push(format!("{} ({error})", endpoint.url)),
            }
        }
        Err(ClientError::NoGateway(failures.join(", ")))
    }

    fn fetch_body(&self, path: &str) -> Result<Vec<u8>, ClientError> {
        self.fetch_from_any(|endpoint| endpoint.build_request(Method::GET, path))
    }

    fn fetch_postcard<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        decode(&self.fetch_body(path)?)
            .ok_or_else(|| ClientError::Transport(format!("the body of {path} is malformed")))
    }

    pub fn fetch_settlement_status(
        &self,
        gateway_index: usize,
    ) -> Result<SettlementStatus, ClientError> {
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json("v1/settlement"))
    }

    /// Returns the newest header of every period. The caller verifies the certificates.
    pub fn fetch_periods(&self) -> Result<Vec<Certified<Header>>, ClientError> {
        self.fetch_postcard("v1/settlement/periods")
    }

    /// Returns each site's newest acknowledged receipt in `period`. The caller verifies the certificates.
    pub fn fetch_period_receipts(
        &self,
        period: Period,
    ) -> Result<Vec<AcknowledgedReceipt>, ClientError> {
        let mut receipts = Vec::new();
        let mut next_site = Some(NodeId(0));
        while let Some(first_site) = next_site {
            let page: (Vec<_>, _) = self.fetch_postcard(&format!(
                "v1/settlement/receipts?period={period}&first_site={first_site}"
            ))?;
            receipts.extend(page.0);
            next_site = page.1;
        }
        Ok(receipts)
    }

    /// Returns `None` if the site has no receipt, or its newest is not acknowledged yet.
    pub fn fetch_last_receipt(
        &self,
        site: NodeId,
    ) -> Result<Option<AcknowledgedReceipt>, ClientError> {
        self.fetch_postcard(&format!("v1/settlement/last-receipt?site={}", site.0))
    }

    /// Returns up to 1,000 headers.
    pub fn fetch_headers(
        &self,
        first_interval: Interval,
    ) -> Result<Vec<HeaderSummary>, ClientError> {
        parse_json(&self.fetch_body(&format!(
            "v1/settlement/headers?first_interval={first_interval}"
        ))?)
    }

    /// Returns both prices of the running interval, and then the later changes.
    pub fn fetch_prices(&self) -> Result<Vec<PriceChange>, ClientError> {
        let rows: Vec<PriceRow> = parse_json(&self.fetch_body("v1/prices")?)?;
        Ok(rows.into_iter().map(Into::into).collect())
    }

    /// Signs and publishes `changes`, which must have strictly ascending intervals. Returns the first
    /// interval that they affect. After [`ClientError::NoGateway`], some may still take effect.
    pub fn publish_prices(
        &self,
        fleet_id: FleetId,
        operator: &SecretKey,
        changes: &[PriceChange],
    ) -> Result<Option<Interval>, ClientError> {
        let mut first_interval = None;
        // Consecutive lists share a row, so that they replace the older changes between them too.
        for start in (0..changes.len()).step_by(MAX_PRICE_CHANGE_COUNT - 1) {
            let list = PriceList {
                fleet_id,
                sequence: jiff::Timestamp::now().as_microsecond().cast_unsigned(),
                operator_key: operator.derive_public_keys().signing,
                changes: changes[start..]
                    .iter()
                    .take(MAX_PRICE_CHANGE_COUNT)
                    .copied()
                    .collect(),
            };
            let request = PriceRequest::from(Signed::new(list, operator));
            let body = self.fetch_from_any(|endpoint| {
                endpoint
                    .build_request(Method::POST, "v1/prices")
                    .json(&request)
            })?;
            first_interval.get_or_insert(parse_json::<PriceReceipt>(&body)?.first_interval);
        }
        Ok(first_interval)
    }
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| ClientError::Transport(error.to_string()))
}
