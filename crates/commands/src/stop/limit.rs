//! The orders that limit power. The register treats a limit like a stop, so no clock orders them: each holds until a
//! release names it, and the lowest binds. See `journal/circulation-cap.md`.

use super::order::{LimitOrder, LimitRelease, Order, OrderId};
use super::register::{Changes, Register};
use super::{Entry, StopService, UnconfirmedOrder};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::limit::{Limit, LimitSet};
use nexbridge_types::{Encoded, FleetTime, Instant, ServiceOutput, Signed};

/// A gateway that holds so many limits refuses further ones. One release can name them all.
pub const MAX_LIMIT_COUNT: usize = super::MAX_STOP_COUNT;

/// A limit that no certified release has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldLimit {
    pub id: OrderId,
    pub limit: Limit,
    pub operator_key: SignerKey,
    /// Whether a release has ended it. The limit returns if the release's key is removed before its certification.
    pub is_released: bool,
}

impl Register {
    pub(super) fn list_limits(&self) -> Vec<HeldLimit> {
        let released_ids = self.list_ended_orders(|_| true);
        let limits = self.entries.iter().filter_map(|(&id, entry)| {
            let Order::Limit(order) = &entry.order else {
                return None;
            };
            Some(HeldLimit {
                id,
                limit: order.limit,
                operator_key: order.operator_key,
                is_released: released_ids.contains(&id),
            })
        });
        limits.collect()
    }
}

impl StopService {
    /// Adds an operator's limit at a gateway whose fleet time is `time`. A repetition has no effect, even after its release.
    pub fn submit_limit(
        &mut self,
        now: Instant,
        time: FleetTime,
        limit: Signed<LimitOrder>,
    ) -> OrderId {
        let order = Order::Limit(Encoded::new(limit.value));
        self.accept_restriction(now, time, Entry::new(order, limit.signature, Vec::new()))
    }

    pub fn submit_limit_release(&mut self, now: Instant, release: Signed<LimitRelease>) -> OrderId {
        let order = Order::LimitRelease(Encoded::new(release.value));
        let (entry, mut changes) = (
            Entry::new(order, release.signature, Vec::new()),
            Changes::default(),
        );
        let id = self.register.merge_entry(&entry, &mut changes);
        self.apply_changes(now, changes);
        id
    }

    /// Succeeds if the limit `id` is in force and stored at this gateway, and a gateway majority and a site hold it.
    pub fn check_limit_copies(&self, id: OrderId) -> Result<(), UnconfirmedOrder> {
        if !(self.summary.limits.iter()).any(|limit| limit.id == id && !limit.is_released) {
            return Err(UnconfirmedOrder::Released);
        }
        self.check_copies(id)
    }

    /// Tells the node if its limits have changed, or have reached the disk.
    pub(super) fn publish_limits(&mut self) {
        let held = (self.summary.limits.iter()).filter(|held| !held.is_released);
        let limits = LimitSet {
            is_stored: (held.clone()).all(|held| !self.unstored_versions.contains_key(&held.id)),
            limits: held.map(|held| held.limit).collect(),
        };
        let is_unused = limits.limits.is_empty() && self.published_limits.limits.is_empty();
        if !is_unused && limits != self.published_limits {
            self.published_limits = limits.clone();
            self.outputs.push_back(ServiceOutput::ApplyLimits(limits));
        }
    }
}
