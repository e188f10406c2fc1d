//! The stored energy that the control room sees, and the power that returns it to the charge target.
//!
//! That power is public, so it follows from the status's rounded level and metered power alone.
//! `journal/baseline-layers.md` has the measurements.

use crate::offer::{FleetTotals, IN_SERVICE_CAPACITY_LANE};
use nexbridge_types::baseline::ChargeTarget;
use nexbridge_types::{Energy, Instant, Power};
use std::time::Duration;

/// A change of one site's level by this much moves the mean by at most one step of its rounding.
const HIDDEN_SITE_PERCENT: f64 = 20.0;
/// Among fewer sites the sustainable power already shows nearly all that a reader may learn, so the steps are twice as large.
const MIN_LARGE_SITE_COUNT: f64 = 8.5;
const MIN_STEP_PERCENT: f64 = 0.25;
/// The recovery is 0 W within this distance from the target.
const MAX_RESTING_ERROR_PERCENT: f64 = MIN_STEP_PERCENT / 2.0;
/// The recovery aims to remove the error within this time, or within two of its periods if that is longer.
const MIN_RECOVERY_TIME_H: f64 = 0.25;

/// The mean level of the sites in service, within one step.
#[derive(Clone, Copy)]
pub struct RoundedMean {
    percent: f64,
    step_percent: f64,
    capacity: Energy,
    metered_power: Power,
}

/// The mean level between two thresholds of its rounding, from the energy that has flowed since it crossed one.
#[derive(Clone, Copy)]
pub struct MeanEstimate {
    percent: f64,
    mean: RoundedMean,
    updated_at: Instant,
}

/// Returns the rounded `percent` of `site_count` equal sites, and the step. A reader who knows the power can time the
/// crossing of a threshold, so the thresholds follow from `secret`. The step is a power of two, so that it rarely changes.
pub fn round_mean_percent(percent: f64, site_count: f64, secret: [i32; 2]) -> (f64, f64) {
    let factor = if site_count < MIN_LARGE_SITE_COUNT {
        2.0
    } else {
        1.0
    };
    let exponent = (factor * HIDDEN_SITE_PERCENT / site_count)
        .max(MIN_STEP_PERCENT)
        .log2()
        .ceil();
    let hash = blake3::hash(
        [secret[0], secret[1], exponent as i32]
            .map(i32::to_le_bytes)
            .as_flattened(),
    );
    let (dither, step) = (
        (f64::from(hash.as_bytes()[0]) + 0.5) / 256.0,
        exponent.exp2(),
    );
    (
        ((percent / step + dither).floor() * step).clamp(0.0, 100.0),
        step,
    )
}

impl RoundedMean {
    /// `None` without a site in service. No response shows the result's `membership_digest`. With the capacity, it gives
    /// new thresholds whenever a site joins or leaves, and the same ones at every gateway.
    pub fn new(totals: &FleetTotals, membership_digest: i32) -> Option<Self> {
        let (percent, step_percent) = round_mean_percent(
            totals.get_mean_charge_percent()?,
            totals.get_effective_site_count(),
            [membership_digest, totals.lanes[IN_SERVICE_CAPACITY_LANE]],
        );
        let report = totals.build_report(Power::ZERO);
        Some(Self {
            percent,
            step_percent,
            capacity: report.in_service_capacity,
            metered_power: report.metered_power,
        })
    }

    pub fn to_stored_energy(self) -> Energy {
        Energy((self.capacity.0 as f64 * self.percent / 100.0).round() as i64)
    }
}

impl MeanEstimate {
    /// Advances `previous` by the metered energy, and clamps it to within half a step of `mean`.
    pub fn new(previous: Option<Self>, now: Instant, mean: RoundedMean) -> Self {
        let percent = previous.map_or(mean.percent, |previous| {
            let elapsed_h = (now - previous.updated_at).as_secs_f64() / 3_600.0;
            let discharged_wh = previous.mean.metered_power.0 as f64 * elapsed_h;
            previous.percent - 100.0 * discharged_wh / mean.capacity.0.max(1) as f64
        });
        let half_step = mean.step_percent / 2.0;
        Self {
            percent: percent.clamp(mean.percent - half_step, mean.percent + half_step),
            mean,
            updated_at: now,
        }
    }

    /// Returns the recovery that follows `power`, which is in force and still lasts for `duration`.
    pub fn compute_recovery_power(
        self,
        target: ChargeTarget,
        power: Power,
        duration: Duration,
    ) -> Power {
        let error = self.percent - f64::from(target.stored_permille) / 10.0;
        if error.abs() <= MAX_RESTING_ERROR_PERCENT {
            return Power::ZERO;
        }
        let excess_wh = error / 100.0 * self.mean.capacity.0 as f64
            - power.0 as f64 * duration.as_secs_f64() / 3_600.0;
        let time_h = MIN_RECOVERY_TIME_H.max(2.0 * f64::from(target.lead_s) / 3_600.0);
        Power((excess_wh / time_h) as i64).clamp(-target.max_power, target.max_power)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;
    use rand::{Rng, SeedableRng};

    const SITE_CAPACITY_WH: i32 = 400_000;

    fn round_mean(site_count: i32, percent: f64, digest: i32) -> RoundedMean {
        let mut lanes = [0; LANE_COUNT];
        lanes[IN_SERVICE_CAPACITY_LANE] = site_count * SITE_CAPACITY_WH;
        lanes[WEIGHTED_CAPACITY_LANE] = SITE_CAPACITY_WH;
        lanes[SITE_COUNT_LANE] = site_count;
        lanes[STORED_ENERGY_LANE] =
            (percent / 100.0 * f64::from(site_count * SITE_CAPACITY_WH)) as i32;
        let totals = FleetTotals {
            topic: crate::Topic::NONE,
            lanes,
            unit: LaneUnit { exponent: 0 },
        };
        RoundedMean::new(&totals, digest).unwrap()
    }

    #[test]
    fn figure_is_within_a_step_that_shrinks_with_the_fleet() {
        for (site_count, step) in [(1, 64.0), (8, 8.0), (9, 4.0), (20, 1.0), (4_000, 0.25)] {
            for digest in 0..100 {
                let stored_wh = round_mean(site_count, 42.6, digest).to_stored_energy().0 as f64;
                let percent = 100.0 * stored_wh / f64::from(site_count * SITE_CAPACITY_WH);
                assert!(
                    (percent - 42.6).abs() < step && percent % step == 0.0,
                    "{percent}"
                );
            }
        }
    }

    /// Returns the RMS error on a site at 20 to 80% that leaves, for a reader of the status who moves the mean by a known
    /// amount until the figure changes, before and after. It knows the other sites' mean no better than by that.
    fn measure_reader_error(site_count: i32, read_percent: fn(i32, f64, i32) -> f64) -> f64 {
        const SAMPLE_COUNT: usize = 1_000;
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let estimate_sum = |site_count, percent: f64, digest| {
            let first = read_percent(site_count, percent, digest);
            let (mut low, mut high) = (0.0, 40.0);
            while high - low > 1e-4 {
                let middle = f64::midpoint(low, high);
                let has_changed = read_percent(site_count, percent + middle, digest) != first;
                *(if has_changed { &mut high } else { &mut low }) = middle;
            }
            let threshold = first.midpoint(read_percent(site_count, percent + high, digest));
            (threshold - high) * f64::from(site_count)
        };
        let samples = [(); SAMPLE_COUNT].map(|()| {
            let (level, others) = (rng.random_range(20.0..80.0), rng.random_range(40.0..60.0));
            let mean = (level + others * f64::from(site_count - 1)) / f64::from(site_count);
            let step = estimate_sum(site_count, mean, rng.random())
                - estimate_sum(site_count - 1, others, rng.random());
            (step - 50.0, level - 50.0)
        });
        let sum_terms = |get_term: &dyn Fn(f64, f64) -> f64| {
            samples.iter().map(|(x, y)| get_term(*x, *y)).sum::<f64>()
        };
        let slope = sum_terms(&|x, y| x * y) / sum_terms(&|x, _| x * x);
        (sum_terms(&|x, y| (slope * x - y).powi(2)) / SAMPLE_COUNT as f64).sqrt()
    }

    #[test]
    fn reader_who_times_the_steps_finds_a_leaving_site_only_with_public_thresholds() {
        for site_count in [3, 5, 8, 9, 10, 20, 40, 80, 1_000] {
            let error = measure_reader_error(site_count, |count, percent, digest| {
                round_mean(count, percent, digest).percent
            });
            assert!(error >= 5.0, "{error} points among {site_count} sites");
            let control_error = measure_reader_error(site_count, |count, percent, _| {
                let step = round_mean(count, percent, 0).step_percent;
                (percent / step).round() * step
            });
            assert!(
                control_error < 1.0,
                "the control has {control_error} points among {site_count} sites"
            );
        }
    }

    /// Returns the true level and the recovery, every 10 s of a day without losses. Regulation adds `regulation_rate`, in
    /// capacities per hour, and reverses every 10 minutes.
    fn simulate_day(
        (site_count, digest): (i32, i32),
        lead_s: u32,
        mut percent: f64,
        regulation_rate: f64,
    ) -> Vec<(f64, Power)> {
        let capacity_wh = f64::from(site_count * SITE_CAPACITY_WH);
        let target = ChargeTarget {
            stored_permille: 500,
            max_power: Power(capacity_wh as i64 / 10),
            lead_s,
        };
        let (mut estimate, mut power, mut next_power) = (None, Power::ZERO, Power::ZERO);
        let simulate_step = |time_s: u32| {
            let is_decision_due = time_s.is_multiple_of(lead_s);
            if is_decision_due {
                power = next_power;
            }
            let sign = if time_s % 1_200 < 600 { 1.0 } else { -1.0 };
            let mean = RoundedMean {
                metered_power: power + Power((sign * regulation_rate * capacity_wh) as i64),
                ..round_mean(site_count, percent, digest)
            };
            let now = Instant(u64::from(time_s) * 1_000_000);
            let current = *estimate.insert(MeanEstimate::new(estimate, now, mean));
            if is_decision_due {
                let period = Duration::from_secs(lead_s.into());
                next_power = current.compute_recovery_power(target, power, period);
                assert!(next_power.0.abs() <= target.max_power.0);
            }
            percent -= mean.metered_power.0 as f64 / 3.6 / capacity_wh;
            (percent, power)
        };
        (0..86_400).step_by(10).map(simulate_step).collect()
    }

    /// Among 9 sites, the target lies halfway between two figures.
    const STEPS_BY_SITE_COUNT: [(i32, f64); 3] = [(5, 8.0), (9, 4.0), (100, 0.25)];

    #[test]
    fn recovery_reaches_the_target_within_half_a_step_and_then_rests() {
        for (site_count, step) in STEPS_BY_SITE_COUNT {
            let max_error = step / 2.0 + 0.2;
            for (lead_s, digest) in [10, 300, 3_600].into_iter().cycle().zip(0..60) {
                let samples = simulate_day((site_count, digest), lead_s, 30.0, 0.0);
                let peak = samples.iter().map(|sample| sample.0).fold(0.0, f64::max);
                let (percent, power) = samples[samples.len() - 1];
                assert!(
                    peak <= 50.0 + max_error && percent >= 50.0 - max_error,
                    "{site_count} sites reach {peak}% and end at {percent}% with a lead of {lead_s} s"
                );
                assert_eq!(power, Power::ZERO);
            }
        }
    }

    #[test]
    fn regulation_leaves_the_average_level_within_half_a_step_of_the_target() {
        for (site_count, step) in STEPS_BY_SITE_COUNT {
            for digest in 0..20 {
                let samples = simulate_day((site_count, digest), 300, 70.0, 0.1);
                let last_hour = &samples[samples.len() - 360..];
                let average = last_hour.iter().map(|sample| sample.0).sum::<f64>() / 360.0;
                assert!(
                    (average - 50.0).abs() <= step / 2.0 + 0.2,
                    "{site_count} sites average {average}%"
                );
            }
        }
    }
}
