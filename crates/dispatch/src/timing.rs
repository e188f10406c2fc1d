//! The times from which an initiator builds its leases, derived from the measured latency of the mesh.

use crate::offer::FleetTotals;
use nexbridge_types::Instant;
use nexbridge_types::battery::{MAX_RENEWAL_INTERVAL, REVERT_TIMEOUT};
use std::time::Duration;

/// For 3 s after a fault, the fleet's power may be outside the range of its commands. Inverters need the
/// rest to settle.
pub const MAX_TRANSIENT: Duration = Duration::from_millis(2_600);
/// An announcement crosses the mesh once and an epoch twice, so this share of the latency includes a margin.
const LEAD_SHARE: f64 = 0.6;
/// Each write restarts a revert timer, so the survivors know a dead site's last one only if there is one per
/// period. A smaller fleet needs finer steps, because one site's step is a larger part of its tolerance.
const STEP_INTERVAL_PER_SITE: Duration = Duration::from_micros(600);
/// The same while more than this share of the sites is unbalanced. Coarser steps would cost 1,000 sites 6 s of the
/// balance deadline.
const BALANCING_STEP_INTERVAL_PER_SITE: Duration = Duration::from_micros(100);
const MIN_BALANCING_SHARE: f64 = 0.01;
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(50);
/// Exceeds the difference between a site's estimates of one instant from two announcements.
pub const INSTANT_MARGIN: Duration = Duration::from_millis(20);
/// A lease outlasts its period by this multiple of the latency, in which another gateway can renew it.
const SUCCESSION_LATENCY_FACTOR: f64 = 1.5;
/// An announcement may be this late at any latency. At the default period, a lease then lasts the revert timeout.
const MIN_LATENESS: Duration = Duration::from_millis(1_500);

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

    pub fn new(period: Duration, latency: Duration) -> Self {
        Self {
            period,
            latency: latency.min(Self::MAX_LATENCY),
        }
    }

    /// Returns the latency of a mesh in which an announcement reaches every site within `flood_time`.
    pub fn compute_latency(flood_time: Duration) -> Duration {
        flood_time.div_f64(LEAD_SHARE)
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

    /// The duration of a *switch*, which is a quick ramp, and of the one to 0 W at the end of a lease. The
    /// sites' disagreement about its start grows with the latency too.
    pub fn get_switch_duration(self) -> Duration {
        self.latency / 4
    }

    pub fn select_ramp_duration(self, is_switch: bool) -> Duration {
        if is_switch {
            self.get_switch_duration()
        } else {
            self.get_ramp_duration()
        }
    }

    /// The duration of the ramp to 0 W. On a slow mesh an island's lease ends before that of a merge can start.
    /// Its flows sum to zero at any weight, so nothing requires a fast ramp and its errors.
    pub fn select_final_ramp_duration(self, holds_command: bool) -> Duration {
        if holds_command || self.get_min_length() + self.get_switch_duration() <= MAX_TRANSIENT {
            self.get_switch_duration()
        } else {
            self.latency * 2
        }
    }

    /// The least time from a regular announcement to the end of its lease, by when the next one has started.
    pub fn get_min_length(self) -> Duration {
        let succession_time = self.latency.mul_f64(SUCCESSION_LATENCY_FACTOR);
        self.period
            + succession_time
                .max(self.get_regular_lead())
                .max(MIN_LATENESS)
    }

    /// The usual length of a lease. A cut-off site then stops when the inverter of a dead one reverts.
    pub fn get_length(self) -> Duration {
        self.get_min_length().max(REVERT_TIMEOUT)
    }

    /// The spacing of the instants at which sites write. It divides the period, so that successive leases share
    /// one grid.
    pub(crate) fn get_step_interval(self, totals: &FleetTotals) -> Duration {
        let interval_per_site = if totals.get_unbalanced_share() > MIN_BALANCING_SHARE {
            BALANCING_STEP_INTERVAL_PER_SITE
        } else {
            STEP_INTERVAL_PER_SITE
        };
        let shortest = MIN_STEP_INTERVAL.max(interval_per_site * totals.get_site_count());
        let step_count = (self.period.div_duration_f64(shortest).floor())
            .max(self.period.div_duration_f64(MAX_RENEWAL_INTERVAL).ceil());
        self.period / (step_count as u32).max(1)
    }

    /// Returns the times of a lease of the usual length that holds the command, with a regular ramp from `start`.
    pub fn build_times(self, start: Instant, totals: &FleetTotals) -> LeaseTimes {
        LeaseTimes {
            start,
            ramp_duration: self.get_ramp_duration(),
            end: start + self.get_length(),
            final_ramp_duration: self.get_switch_duration(),
            renewal_at: start,
            step_interval: self.get_step_interval(totals),
        }
    }
}

/// What an announcement states about the times of its lease, on the clock of the node that holds it.
#[derive(Clone, Copy, Debug)]
pub struct LeaseTimes {
    pub start: Instant,
    /// Of the change from whatever the site delivers at `start`.
    pub ramp_duration: Duration,
    /// When the ramp to 0 W starts, unless a later lease has started.
    pub end: Instant,
    pub final_ramp_duration: Duration,
    /// All sites restart their revert timers at every multiple of the period from this instant. The announcement
    /// confirms the renewal that is one period earlier.
    pub renewal_at: Instant,
    /// The spacing of the instants at which a ramp changes the power. It divides the period.
    pub step_interval: Duration,
}

impl LeaseTimes {
    /// Returns the last step up to `time`.
    pub fn find_last_step(&self, time: Instant) -> Instant {
        find_grid_instant(self.renewal_at, self.step_interval, time)
    }
}

/// Returns the last instant up to `time` that is a multiple of `interval` from `origin`.
pub(crate) fn find_grid_instant(origin: Instant, interval: Duration, time: Instant) -> Instant {
    let phase_us = (time.0 as i64 - origin.0 as i64).rem_euclid(interval.as_micros() as i64);
    time - Duration::from_micros(phase_us as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LANE_COUNT, LaneUnit, SITE_COUNT_LANE, Topic};

    #[test]
    fn next_lease_starts_before_the_end_and_steps_renew_the_inverter_at_any_latency() {
        for period_ms in [100, 750, 2_000, 10_000] {
            for latency_ms in [0, 500, 1_800, 3_000, 12_000, 65_535] {
                let [period, latency] = [period_ms, latency_ms].map(Duration::from_millis);
                let timing = LeaseTiming::new(period, latency);
                assert!(timing.period + timing.get_regular_lead() <= timing.get_length());
                for site_count in [1, 4_000, 100_000] {
                    let mut totals = FleetTotals {
                        lanes: [0; LANE_COUNT],
                        unit: LaneUnit { exponent: 0 },
                        topic: Topic::NONE,
                    };
                    totals.lanes[SITE_COUNT_LANE] = site_count;
                    assert!(timing.get_step_interval(&totals) <= MAX_RENEWAL_INTERVAL);
                }
            }
        }
    }
}
