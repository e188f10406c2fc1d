//! Every time of a lease, derived from the measured latency of the mesh.

use nexbridge_types::battery::REVERT_TIMEOUT;
use std::time::Duration;

/// For 3 s after a fault, the fleet's power may be outside the range of its commands. Inverters need the
/// rest to settle.
const MAX_TRANSIENT: Duration = Duration::from_millis(2_600);
/// An announcement crosses the mesh once and an epoch twice, so this share of the latency includes a margin.
const LEAD_SHARE: f64 = 0.6;
/// The period grows with the latency so that about this many epochs are unfinished at most. Without
/// that, an overloaded fleet starts epochs faster than it finishes them and never recovers.
const UNFINISHED_EPOCH_COUNT: u32 = 3;
const MAX_STRETCHED_PERIOD: Duration = Duration::from_secs(3);
/// During a ramp the whole fleet makes at most 10,000 writes a second, and one site 20.
const STEP_INTERVAL_PER_SITE: Duration = Duration::from_micros(100);
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(50);
/// A write may be late by the other half of the revert timeout.
pub(crate) const MAX_WRITE_INTERVAL: Duration = REVERT_TIMEOUT.checked_div(2).unwrap();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseTiming {
    /// The longest time between two announcements.
    pub period: Duration,
    /// The time in which an epoch crosses the mesh and returns.
    pub latency: Duration,
}

impl LeaseTiming {
    /// Bounds what an announcement can state.
    pub const MAX_LATENCY: Duration = Duration::from_secs(30);

    /// `base_period` is the manifest's.
    pub fn new(base_period: Duration, latency: Duration) -> Self {
        let latency = latency.min(Self::MAX_LATENCY);
        let stretched_period = (latency / UNFINISHED_EPOCH_COUNT).min(MAX_STRETCHED_PERIOD);
        Self {
            period: base_period.max(stretched_period),
            latency,
        }
    }

    /// The time in which an announcement reaches every site. No lease starts sooner after it.
    pub fn get_lead(self) -> Duration {
        self.latency.mul_f64(LEAD_SHARE)
    }

    /// The lead of a lease that is not urgent, which leaves time for retransmissions.
    pub fn get_regular_lead(self) -> Duration {
        self.get_lead() + self.period / 2
    }

    /// The duration of the ramp from one result to the next. It spans a result that an announcement skips.
    pub(crate) fn get_ramp_duration(self) -> Duration {
        self.period * 2
    }

    /// The duration of the ramp after an interruption, and of the one to 0 W at the end of a lease. The
    /// sites' disagreement about its start grows with the latency too.
    pub fn get_switch_duration(self) -> Duration {
        self.latency / 4
    }

    /// The time from the announcement of a lease to its end, by when the next one has started.
    pub fn get_length(self) -> Duration {
        let needed = self.period + self.latency.max(self.get_regular_lead());
        needed.max(MAX_TRANSIENT.saturating_sub(self.get_switch_duration()))
    }

    /// The latest start of a takeover that is complete within `MAX_TRANSIENT`, after the start of the first
    /// epoch that the lost sites have missed. The fault may be a whole period older than that epoch.
    pub fn get_takeover_deadline(self) -> Duration {
        MAX_TRANSIENT.saturating_sub(self.period + self.get_switch_duration())
    }

    /// Whether a site that a fault cuts off is at 0 W within `MAX_TRANSIENT`, whatever it hears.
    pub fn ends_within_transient(self) -> bool {
        self.get_length() + self.get_switch_duration() <= MAX_TRANSIENT
    }

    /// The spacing of the instants at which sites write. It divides half a period, so that successive
    /// leases share one grid.
    pub(crate) fn get_step_interval(self, site_count: u32) -> Duration {
        let half_period = self.period / 2;
        let shortest = MIN_STEP_INTERVAL.max(STEP_INTERVAL_PER_SITE * site_count);
        let step_count = (half_period.div_duration_f64(shortest).floor())
            .max(half_period.div_duration_f64(MAX_WRITE_INTERVAL).ceil());
        half_period / (step_count as u32).max(1)
    }

    /// The time from the start of an epoch that a dead site has missed until its inverter has reverted.
    /// The site died before the announcement's lead had passed, so it last wrote one step earlier.
    pub fn get_revert_delay(self, site_count: u32) -> Duration {
        self.get_lead() + REVERT_TIMEOUT - self.get_step_interval(site_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_lease_starts_before_the_end_and_steps_renew_the_inverter_at_any_latency() {
        for period_ms in [100, 750, 2_000, 10_000] {
            for latency_ms in [0, 500, 1_800, 3_000, 12_000, 65_535] {
                let [period, latency] = [period_ms, latency_ms].map(Duration::from_millis);
                let timing = LeaseTiming::new(period, latency);
                assert!(timing.period + timing.get_regular_lead() <= timing.get_length());
                for site_count in [1, 4_000, 100_000] {
                    assert!(timing.get_step_interval(site_count) <= MAX_WRITE_INTERVAL);
                }
            }
        }
    }
}
