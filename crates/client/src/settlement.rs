//! The requests for prices, headers and receipts. Each tries one gateway after the other.

use super::{ClientError, Endpoint, GatewayClient, fetch_response};
use nexbridge_api::settlement::{
    HeaderSummary, PriceReceipt, PriceRequest, PriceRow, SettlementStatus,
};
use nexbridge_api::{Refusal, RefusalCode};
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
/// An attempt after the second is needed only if another client publishes prices at the same time.
const MAX_SEQUENCE_ATTEMPT_COUNT: u32 = 10;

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

    /// Returns up to 1,000 headers. The caller verifies the certificates.
    pub fn fetch_signed_headers(
        &self,
        first_interval: Interval,
    ) -> Result<Vec<Certified<Header>>, ClientError> {
        self.fetch_postcard(&format!(
            "v1/settlement/signed-headers?first_interval={first_interval}"
        ))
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

    /// Returns `None` if the log lacks the site's first receipt.
    pub fn fetch_opening_receipt(
        &self,
        site: NodeId,
    ) -> Result<Option<AcknowledgedReceipt>, ClientError> {
        self.fetch_postcard(&format!("v1/settlement/opening-receipt?site={}", site.0))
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
    /// interval that they affect, if any. After an error, each interval has either its previous or
    /// its new prices.
    pub fn publish_prices(
        &self,
        fleet_id: FleetId,
        operator: &SecretKey,
        changes: &[PriceChange],
    ) -> Result<Option<Interval>, ClientError> {
        if changes.is_empty() {
            return Ok(None);
        }
        let mut list = PriceList {
            fleet_id,
            sequence: self.fetch_best_status()?.1.fleet_time_ms * 1000,
            operator_key: operator.derive_public_keys().signing,
            changes: Vec::new(),
        };
        let mut first_interval = None;
        for batch in split_changes(changes) {
            list.sequence += 1;
            list.changes = batch.to_vec();
            first_interval = self.publish_list(&mut list, operator)?.or(first_interval);
        }
        Ok(first_interval)
    }

    /// Replaces the sequence of `list` if a gateway refuses it and names the accepted one.
    fn publish_list(
        &self,
        list: &mut PriceList,
        operator: &SecretKey,
    ) -> Result<Option<Interval>, ClientError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let request = PriceRequest::from(Signed::new(list.clone(), operator));
            let response = self.fetch_from_any(|endpoint| {
                endpoint
                    .build_request(Method::POST, "v1/prices")
                    .json(&request)
            });
            match response {
                Err(ClientError::Refused(Refusal {
                    highest_sequence: Some(sequence),
                    ..
                })) if attempt_count < MAX_SEQUENCE_ATTEMPT_COUNT => list.sequence = sequence + 1,
                response => return Ok(parse_json::<PriceReceipt>(&response?)?.first_interval),
            }
        }
    }
}

/// Returns batches that fit one list each, with the latest intervals first. A batch ends with the
/// first row of the one that was published before it, so none of its prices outlasts its row.
fn split_changes(changes: &[PriceChange]) -> impl Iterator<Item = &[PriceChange]> {
    (0..changes.len())
        .step_by(MAX_PRICE_CHANGE_COUNT - 1)
        .rev()
        .map(|start| &changes[start..changes.len().min(start + MAX_PRICE_CHANGE_COUNT)])
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| ClientError::Transport(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_batch_ends_before_an_unpublished_row() {
        let changes = Vec::from_iter((0..10_000).map(|first_interval| PriceChange {
            first_interval,
            ..PriceChange::default()
        }));
        let mut expected_last_interval = 9_999;
        for batch in split_changes(&changes) {
            assert!(batch.len() <= MAX_PRICE_CHANGE_COUNT);
            assert_eq!(batch.last().unwrap().first_interval, expected_last_interval);
            expected_last_interval = batch[0].first_interval;
        }
        assert_eq!(expected_last_interval, 0);
    }
}
