//! The fleet time, and this gateway's estimate of what the fleet has delivered in each interval.

use crate::{Interval, Schedule};
use nexbridge_types::{FleetTime, Instant, Power, RoundReport};
use std::collections::BTreeMap;
use std::time::Duration;

/// A sample stands for at most this much time on each side. Unobserved delivery counts as zero.
const MAX_SAMPLE_REACH_MS: u64 = 2_000;
/// Bounds the memory while the log issues no headers.
const MAX_INTERVAL_COUNT: usize = 20_000;
const WATT_MILLISECONDS_PER_MWH: i128 = 3_600;
/// 1,000 times the capacity in one interval. It keeps a site's share within 64 bits.
const MAX_INDEX: i128 = 1_000_000_000;

/// In watt-milliseconds.
#[derive(Clone, Copy, Default)]
struct Integral {
    net: i128,
    magnitude: i128,
}

pub(super) struct Delivery {
    schedule: Schedule,
    clock: Option<(Instant, FleetTime)>,
    last_sample: Option<(FleetTime, Power)>,
    /// Everything before this time is in `integrals`.
    integrated_until: FleetTime,
    integrals: BTreeMap<Interval, Integral>,
    pub reachable_site_count: u32,
}

impl Delivery {
    pub fn new(schedule: Schedule) -> Self {
        Self {
            schedule,
            clock: None,
            last_sample: None,
            integrated_until: schedule.origin,
            integrals: BTreeMap::new(),
            reachable_site_count: 0,
        }
    }

    pub fn get_fleet_time(&self, now: Instant) -> Option<FleetTime> {
        self.clock
            .map(|(instant, time)| FleetTime(time.0 + (now - instant).as_millis() as u64))
    }

    /// Returns when the fleet time reaches `time`.
    pub fn convert_to_instant(&self, time: FleetTime) -> Option<Instant> {
        self.clock
            .map(|(instant, known)| instant + Duration::from_millis(time.0.saturating_sub(known.0)))
    }

    pub fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        let Some(time) = report.fleet_time else {
            return;
        };
        self.clock = Some((now, time));
        self.reachable_site_count = report.site_count;
        let sample_time = FleetTime(time.0.saturating_sub(report.age.as_millis() as u64));
        let mut start = sample_time;
        if let Some((previous_time, _)) = self.last_sample {
            start = FleetTime(previous_time.0.midpoint(sample_time.0));
            self.extend_last_sample(start);
        }
        self.integrated_until = self.integrated_until.max(FleetTime(
            start
                .0
                .max(sample_time.0.saturating_sub(MAX_SAMPLE_REACH_MS)),
        ));
        self.last_sample = Some((sample_time, report.metered_power));
    }

    fn extend_last_sample(&mut self, end: FleetTime) {
        let Some((sample_time, power)) = self.last_sample else {
            return;
        };
        let end = end.min(FleetTime(sample_time.0 + MAX_SAMPLE_REACH_MS));
        while self.integrated_until < end {
            let interval = self.schedule.get_interval(self.integrated_until);
            let step_end = end.min(self.schedule.get_end_time(interval));
            let energy = i128::from(power.0) * i128::from(step_end.0 - self.integrated_until.0);
            let integral = self.integrals.entry(interval).or_default();
            integral.net += energy;
            integral.magnitude += energy.abs();
            self.integrated_until = step_end;
        }
        if self.integrals.len() > MAX_INTERVAL_COUNT {
            self.integrals.pop_first();
        }
    }

    /// Returns the share index and the throughput index of `interval`, which has ended.
    pub fn compute_indexes(&mut self, interval: Interval, total_weight_kwh: u64) -> [i64; 2] {
        self.extend_last_sample(self.schedule.get_end_time(interval));
        let integral = self.integrals.get(&interval).copied().unwrap_or_default();
        let divisor = WATT_MILLISECONDS_PER_MWH * i128::from(total_weight_kwh.max(1));
        [integral.net, integral.magnitude]
            .map(|energy| (energy / divisor).clamp(-MAX_INDEX, MAX_INDEX) as i64)
    }

    pub fn discard_before(&mut self, interval: Interval) {
        self.integrals = self.integrals.split_off(&interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_follow_the_metered_power_and_omit_a_gap() {
        let mut delivery = Delivery::new(Schedule {
            origin: FleetTime(0),
            interval_ms: 36_000,
        });
        // 1 MW until 17.5 s, -1 MW until 2 s after the last sample at 39 s, and 1 MW from 68 s.
        for (times_s, power_w) in [
            (0..18, 1_000_000),
            (18..40, -1_000_000),
            (70..72, 1_000_000),
        ] {
            for time_s in times_s {
                let report = RoundReport {
                    fleet_time: Some(FleetTime(time_s * 1000 + 400)),
                    age: Duration::from_millis(400),
                    metered_power: Power(power_w),
                    ..RoundReport::default()
                };
                delivery.handle_round(Instant(time_s * 1_000_000), &report);
            }
        }
        assert_eq!(delivery.compute_indexes(0, 1000), [-277, 10_000]);
        assert_eq!(delivery.compute_indexes(1, 1000), [-277, 2_500]);
    }
}
