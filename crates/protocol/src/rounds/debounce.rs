//! Withholds results that omit a few nodes until the omission has lasted longer than a loss burst.
//!
//! A takeover from a site that returns at once disturbs the fleet's power twice. Waiting costs little,
//! because the inverter of a dead site keeps its power until its revert timer expires. The same rule
//! keeps the omitted sites from idling when they finish an epoch among themselves.
//! `journal/loss-bursts.md` has the measurements.

use crate::wire::announcement::EpochResult;
use nexbridge_types::{GatewaySet, Instant};
use std::time::Duration;

/// From the start of the first epoch that can omit a node to the start of one that confirms it.
const DEBOUNCE_TIME: Duration = Duration::from_millis(1150);
/// A split with more sites than this on both sides takes effect at once. It is unlikely to be a loss
/// burst, and a large mesh has no time to spare in its recovery.
const MAX_DEBOUNCED_SITE_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    gateways: GatewaySet,
    site_count: u32,
}

impl From<&EpochResult> for Membership {
    fn from(result: &EpochResult) -> Self {
        Self {
            gateways: result.gateways,
            site_count: result.totals.get_site_count(),
        }
    }
}

impl Membership {
    fn is_small_reduction_of(self, previous: Self) -> bool {
        let lost_site_count = previous.site_count.saturating_sub(self.site_count);
        let has_lost_gateway = previous.gateways.0 & !self.gateways.0 != 0;
        (lost_site_count > 0 || has_lost_gateway)
            && lost_site_count.min(self.site_count) <= MAX_DEBOUNCED_SITE_COUNT
    }
}

#[derive(Default)]
pub struct Debounce {
    /// An epoch that starts at this time or later confirms a reduction.
    confirmation_at: Instant,
}

impl Debounce {
    /// Takes the time at which the successor of an epoch with the current membership is due. A loss
    /// counts from then, so both sides of a split confirm it at the same time.
    pub fn expect_epoch(&mut self, due_at: Instant) {
        self.confirmation_at = due_at + DEBOUNCE_TIME;
    }

    /// Takes the membership of an epoch that started at `started_at`, and that of the result in use.
    /// If the epoch's result must be withheld, returns the earliest start of one that can replace it.
    pub fn find_confirmation_time(
        &self,
        started_at: Instant,
        membership: Membership,
        previous: Option<Membership>,
    ) -> Option<Instant> {
        (started_at < self.confirmation_at && membership.is_small_reduction_of(previous?))
            .then_some(self.confirmation_at)
    }
}
