//! Applies the site's envelope to its offers and its writes.

use super::Controller;
use crate::limits::PowerRange;
use crate::offer::Offer;
use crate::zone::ZoneLimiter;
use nexbridge_types::zone::ZoneQuery;
use nexbridge_types::{Instant, Power};

/// An envelope that cuts an assignment by less than this share costs the fleet no significant power.
const MIN_CUT_SHARE: f64 = 0.002;

impl Controller {
    /// `None` while the fleet has no zones. Otherwise the site moves power only under a lease with the gateway majority,
    /// because it could miss a lower limit or a new zone.
    pub fn set_zone_limiter(&mut self, limiter: Option<ZoneLimiter>) {
        self.schedule.is_quorum_required = limiter.is_some();
        self.device.zone_range = PowerRange::UNBOUNDED;
        self.zones = limiter;
    }

    pub fn get_zone_limiter_mut(&mut self) -> Option<&mut ZoneLimiter> {
        self.zones.as_mut()
    }

    /// Completes the offer for an epoch with [`crate::Topic::ZONES`].
    pub fn write_zone_lanes(&self, now: Instant, offer: &mut Offer, query: &ZoneQuery) {
        let mean =
            (self.get_counted_lease(now)).and_then(|lease| self.mean.get_percent(&lease.totals));
        let distance = (self.device.get_level_percent(now).zip(mean))
            .map_or(0.0, |(level, mean)| level - mean);
        if let Some(zones) = &self.zones {
            zones.write_topic_lanes(now, offer, query, distance, &self.device);
        }
    }

    /// Must precede each offer.
    pub(super) fn update_zone_range(&mut self) {
        if let Some(zones) = &self.zones {
            self.device.zone_range = zones.compute_offer_range(&self.device);
        }
    }

    /// Whether the newest envelope has no room for the assignment, so that the others must take over quickly.
    pub(super) fn exceeds_zone_range(&self, now: Instant, command: Power) -> bool {
        self.zones.is_some() && {
            let assigned = self.compute_assignment(now, command).0 as f64;
            let excess = assigned - self.device.zone_range.clamp(assigned);
            excess.abs() > MIN_CUT_SHARE * assigned.abs() + self.write_deadband
                && !self.device.is_stuck()
        }
    }

    pub(super) fn compute_zone_write_range(&self, now: Instant) -> PowerRange {
        let Some(zones) = &self.zones else {
            return PowerRange::UNBOUNDED;
        };
        if (self.schedule.iterate_effective_leases(now)).any(|lease| lease.holds_command) {
            zones.compute_write_range(&self.device)
        } else {
            PowerRange::from_point(0.0)
        }
    }
}
