//! The clocks of a gateway's sites, which confirm that an interval has ended under a provisional time.
//!
//! A hint cannot confirm that, because it is a median that includes the gateways' own clocks.

use super::hints::HINT_LIFETIME;
use super::{MIN_STEP_MS, apply_offset, compute_offset_us};
use nexbridge_types::{FleetTime, Instant, NodeId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct SiteClocks {
    /// By neighbor, the arrival and the offset of its newest value. A gateway's value is that of its own sites.
    offsets_us: BTreeMap<NodeId, (Instant, i64)>,
}

impl SiteClocks {
    /// Values expire only here, so the last ones stay in force while no neighbor sends any.
    pub fn insert_time(&mut self, now: Instant, peer: NodeId, time: FleetTime) {
        (self.offsets_us).retain(|_, (received_at, _)| now - *received_at <= HINT_LIFETIME);
        (self.offsets_us).insert(peer, (now, compute_offset_us(now, time)));
    }

    pub fn contradicts_time(&self, now: Instant, time: FleetTime) -> bool {
        (self.offsets_us.values())
            .any(|(_, offset_us)| apply_offset(now, *offset_us).0.abs_diff(time.0) > MIN_STEP_MS)
    }

    /// Returns the latest time that more than half of the values have reached.
    pub fn find_majority_time(&self, now: Instant, includes_gateways: bool) -> Option<FleetTime> {
        let values =
            (self.offsets_us.iter()).filter(|(id, _)| includes_gateways || !id.is_gateway());
        let mut offsets_us = Vec::from_iter(values.map(|(_, (_, offset_us))| *offset_us));
        offsets_us.sort_unstable();
        let index = offsets_us.len().checked_sub(1)? / 2;
        Some(apply_offset(now, offsets_us[index]))
    }
}
