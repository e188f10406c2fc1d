//! How the operator sets, replaces and clears limits.
//!
//! A new limit is confirmed before the release of those that it replaces is signed, so the fleet is never without both.

use super::{ClientError, GatewayClient, Receipt, send_request};
use futures_util::future::join_all;
use nexbridge_api::{ActiveLimit, LimitId, LimitReleaseRequest, LimitRequest, LimitState, Status};
use nexbridge_commands::{LimitOrder, LimitRelease, MAX_LIMIT_COUNT, OrderId};
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::{SecretKey, Signed};
use reqwest::{Method, header};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A gateway waits 2 s for the mesh's confirmation.
const ORDER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// Every JSON parser reads an integer of this many bits exactly.
const NONCE_BIT_COUNT: u32 = 53;

/// Returns the limits of `statuses` with one of `kinds` that `limit` replaces, or all of those without one. A limit
/// without times replaces the others that have none. Expired limits of any kind always go.
pub fn select_replaced_limits(
    statuses: &[Status],
    kinds: &[LimitKind],
    limit: Option<&Limit>,
) -> Vec<ActiveLimit> {
    let is_standing = |limit: &Limit| limit.starts_at.is_none() && limit.ends_at.is_none();
    let is_replaced = |held: &&ActiveLimit| {
        let old = Limit::from(held.limit);
        held.state == LimitState::Expired
            || kinds.iter().any(|kind| kind.matches(old.kind))
                && limit.is_none_or(|new| is_standing(new) && is_standing(&old))
    };
    let held = statuses.iter().flat_map(|status| &status.limits);
    let by_id = BTreeMap::from_iter(
        held.filter(is_replaced)
            .map(|held| (held.id.0, held.clone())),
    );
    by_id.into_values().collect()
}

/// Signs the orders of one operator key.
#[derive(Clone)]
pub struct LimitSigner {
    pub fleet_id: [u8; 16],
    pub secret: SecretKey,
}

impl LimitSigner {
    /// `random_number` gives the limit its id.
    pub fn sign_limit(&self, limit: Limit, random_number: u64) -> (LimitId, LimitRequest) {
        let order = LimitOrder {
            fleet_id: self.fleet_id,
            nonce: random_number >> (u64::BITS - NONCE_BIT_COUNT),
            limit,
            operator_key: self.secret.derive_public_keys().signing,
        };
        let id = LimitId(OrderId::from_order(&order).0);
        (id, (&Signed::new(order, &self.secret)).into())
    }

    /// Returns as many requests as `ids` need.
    pub fn sign_releases(&self, ids: &[LimitId]) -> Vec<LimitReleaseRequest> {
        let sign_release = |ids: &[LimitId]| {
            let release = LimitRelease {
                fleet_id: self.fleet_id,
                limit_ids: ids.iter().map(|id| OrderId(id.0)).collect(),
                operator_key: self.secret.derive_public_keys().signing,
            };
            (&Signed::new(release, &self.secret)).into()
        };
        ids.chunks(MAX_LIMIT_COUNT).map(sign_release).collect()
    }
}

/// Issues limits through all gateways.
pub struct LimitClient {
    pub gateways: GatewayClient,
    pub signer: LimitSigner,
    /// For the gateways' command logs.
    pub source: String,
}

impl LimitClient {
    fn post_order(&self, path: &str, body: &impl serde::Serialize) -> Receipt {
        let source = self.source.escape_default().to_string();
        let send_order = async |endpoint: &super::Endpoint| {
            let request = (endpoint.build_request(Method::POST, path))
                .header(header::USER_AGENT, &source)
                .timeout(ORDER_TIMEOUT);
            Some(send_request(request.json(body)).await)
        };
        let replies = join_all(self.gateways.endpoints.iter().map(send_order));
        Receipt {
            replies: self.gateways.runtime.block_on(replies),
            ..Receipt::default()
        }
    }

    /// Returns those of the gateways of the signer's fleet that answer.
    pub fn fetch_statuses(&self) -> Result<Vec<Status>, ClientError> {
        let (mut statuses, mut failures) = (Vec::new(), Vec::new());
        for (index, reply) in self.gateways.fetch_all_statuses().into_iter().enumerate() {
            let url = self.gateways.get_url(index);
            match reply {
                Ok(status) if status.fleet_id == hex::encode(self.signer.fleet_id) => {
                    statuses.push(status)
                }
                Ok(_) => failures.push(format!("{url} (belongs to another fleet)")),
                Err(error) => failures.push(format!("{url} ({error})")),
            }
        }
        if statuses.is_empty() {
            return Err(ClientError::NoGateway(failures.join(", ")));
        }
        Ok(statuses)
    }

    /// The receipt is delivered once the limit is stored and confirmed. [`Self::wait_for_limit`] tells when it binds.
    pub fn submit_limit(&self, limit: Limit) -> (LimitId, Receipt) {
        let (id, request) = self.signer.sign_limit(limit, rand::random());
        (id, self.post_order("v1/limits", &request))
    }

    /// Returns the receipt of the first release that is not confirmed, if any.
    pub fn release_limits(&self, limits: &[ActiveLimit]) -> Result<(), Box<Receipt>> {
        let ids = Vec::from_iter(limits.iter().map(|limit| limit.id));
        for request in self.signer.sign_releases(&ids) {
            let receipt = self.post_order("v1/limits/release", &request);
            if !receipt.is_delivered() {
                return Err(receipt.into());
            }
        }
        Ok(())
    }

    /// Waits while the limit is pending at the gateway that describes the fleet best, and returns its last status.
    pub fn wait_for_limit(&self, id: LimitId, timeout: Duration) -> Result<Status, ClientError> {
        let deadline = Instant::now() + timeout;
        loop {
            let status = self.gateways.fetch_best_status().map(|(_, status)| status);
            let is_final = |status: &Status| {
                (status.limits.iter())
                    .all(|held| held.id != id || held.state != LimitState::Pending)
            };
            if status.as_ref().is_ok_and(is_final) || Instant::now() >= deadline {
                return status;
            }
            std::thread::sleep(POLL_PERIOD);
        }
    }
}
