//! The fleet time, and this gateway's estimate of what the fleet has delivered in each interval.

use crate::{Interval, Schedule};
use nexbridge_types::{FleetTime, Instant, Power, RoundReport};
use std::collections::BTreeMap;
use std::time::Duration;

/// A sample stands for at most the usual age of a result plus this much time on each side. Unobserved
/// delivery counts as zero.
const SAMPLE_MARGIN_MS: u64 = 2_000;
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
    /// The time for which `last_sample` may stand on each side.
    sample_range_ms: u64,
    commanded_power: Option<Power>,
    command_change_time: Option<FleetTime>,
    /// Everything before this time is in `integrals`.
    integrated_until: FleetTime,
    integrals: BTreeMap<Interval, Integral>,
    pub reachable_site_count: u32,
    /// See [`RoundReport::is_time_provisional`].
    pub is_time_provisional: bool,
}

impl Delivery {
    pub fn new(schedule: Schedule) -> Self {
        Self {
            schedule,
            clock: None,
            last_sample: None,
            sample_range_ms: 0,
            commanded_power: None,
            command_change_time: None,
            integrated_until: schedule.origin,
            integrals: BTreeMap::new(),
            reachable_site_count: 0,
            is_time_provisional: false,
        }
    }

    pub fn get_fleet_time(&self, now: Instant) -> Option<FleetTime> {
        self.clock
            .map(|(instant, time)| FleetTime(time.0 + (now - instant).as_millis() as u64))
    }

    /// Returns the first interval that is not known to have ended. A header is final, so none ends without an anchor.
    pub fn find_running_interval(&self, now: Instant) -> Option<Interval> {
        let time = self
            .get_fleet_time(now)
            .filter(|_| !self.is_time_provisional)?;
        Some(self.schedule.get_interval(time))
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
        let extrapolated_time = self.get_fleet_time(now).unwrap_or(time);
        if extrapolated_time.0.abs_diff(time.0) > SAMPLE_MARGIN_MS {
            // The samples under an estimate have wrong times. Those under an earlier anchor have the sites' times.
            let integrals = std::mem::take(&mut self.integrals);
            let was_anchored = !self.is_time_provisional;
            *self = Self::new(self.schedule);
            if was_anchored {
                self.integrals = integrals;
            }
        }
        self.is_time_provisional = report.is_time_provisional;
        let previous_clock = self.clock.replace((now, time));
        if self.commanded_power != report.commanded_power {
            self.commanded_power = report.commanded_power;
            self.command_change_time =
                previous_clock.map(|(_, previous)| FleetTime(previous.0.midpoint(time.0)));
        }
        let previous_site_count =
            std::mem::replace(&mut self.reachable_site_count, report.site_count);
        // The first result without a site lacks its power, although its battery still runs.
        if report.site_count < previous_site_count {
            return;
        }
        self.sample_range_ms = report.usual_age.as_millis() as u64 + SAMPLE_MARGIN_MS;
        let sample_time = FleetTime(time.0.saturating_sub(report.age.as_millis() as u64));
        let mut start = FleetTime(sample_time.0.saturating_sub(self.sample_range_ms));
        if let Some((previous_time, _)) = self.last_sample {
            // Between two samples, the power has most likely stepped with the command.
            let step_time = match self.command_change_time {
                Some(change_time) if change_time <= sample_time => change_time.max(previous_time),
                _ => FleetTime(previous_time.0.midpoint(sample_time.0)),
            };
            start = start.max(step_time);
            self.extend_last_sample(start);
        }
        self.integrated_until = self.integrated_until.max(start);
        self.last_sample = Some((sample_time, report.metered_power));
    }

    fn extend_last_sample(&mut self, end: FleetTime) {
        let Some((sample_time, power)) = self.last_sample else {
            return;
        };
        let end = end.min(FleetTime(sample_time.0 + self.sample_range_ms));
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

    #[test]
    fn sparse_and_old_results_cover_the_interval_and_step_with_the_command() {
        let mut delivery = Delivery::new(Schedule {
            origin: FleetTime(10_000),
            interval_ms: 10_000,
        });
        for (time_s, commanded_w, metered_w) in [
            (9, 0, 0),
            (11, 3_600_000, 0),
            (17, 3_600_000, 3_600_000),
            (18, 3_600_000, 3_600_000),
            (19, 3_600_000, -9_000_000),
        ] {
            let report = RoundReport {
                fleet_time: Some(FleetTime(time_s * 1_000)),
                age: Duration::from_secs(3),
                usual_age: Duration::from_secs(3),
                site_count: if time_s < 19 { 2 } else { 1 },
                commanded_power: Some(Power(commanded_w)),
                metered_power: Power(metered_w),
                ..RoundReport::default()
            };
            delivery.handle_round(Instant(time_s * 1_000_000), &report);
        }
        assert_eq!(delivery.compute_indexes(0, 1_000), [10_000, 10_000]);
    }
}
