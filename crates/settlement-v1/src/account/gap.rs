//! The metered energy between the last known reading of one process and the first of the next.

use super::estimate::{Estimate, extrapolate_power, interpolate_power};
use super::meter::Registers;
use super::plausibility::{Plausibility, RegisterSpan};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// The longest time from the reading in a site's newest synchronized checkpoint until its battery
/// stops: a poll interval, the synchronization period and the revert timeout.
const MAX_STOP_TIME: Duration = Duration::from_millis(8_250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct MeterSample {
    /// The time and the power of a segment's first or last reading.
    pub time_ms: u64,
    pub power_w: i32,
    /// The trusted values that are nearest to that reading, and at most `distance_ms` from it.
    pub registers: Registers,
    pub distance_ms: u32,
    /// Per register, the energy between its value and that reading.
    pub estimates: [Estimate; 2],
}

#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub from: MeterSample,
    /// How long the battery is expected to keep the power of `from`.
    pub forecast_ms: u16,
    pub to: MeterSample,
    pub limits: Plausibility,
}

impl Gap {
    pub fn compute_net_wh(&self) -> i64 {
        let [discharged_wh, charged_wh] = self.compute_increases_wh();
        discharged_wh - charged_wh
    }

    /// The estimated part of [`Self::compute_net_wh`] between `time_ms` and the reading of `to`. Zero
    /// for a time outside the gap.
    pub fn estimate_later_wh(&self, time_ms: u64) -> i64 {
        if !(self.from.time_ms..self.to.time_ms).contains(&time_ms) {
            return 0;
        }
        let (increases_wh, observed) = (self.compute_increases_wh(), self.sum_estimates());
        let [discharged_wh, charged_wh] =
            [0, 1].map(|index| (increases_wh[index] - i64::from(observed[index].energy_wh)).max(0));
        let net_wh = (discharged_wh - charged_wh) as f64;
        let [from_w, to_w] = [self.from, self.to].map(|sample| f64::from(sample.power_w));
        let elapsed_h = (time_ms - self.from.time_ms) as f64 / 3.6e6;
        let length_h = self.get_length().as_secs_f64() / 3600.0;
        let max_stop_wh = self.limits.compute_rated_wh(MAX_STOP_TIME);
        let earlier_wh = if self.has_final_power() || discharged_wh + charged_wh > max_stop_wh {
            // The site ran on, and its checkpoints are lost. The cubic has the power of both readings.
            let (part, rest) = (elapsed_h / length_h, 1.0 - elapsed_h / length_h);
            net_wh * part * part * (1.0 + 2.0 * rest)
                + length_h * part * rest * (from_w * rest - to_w * part)
        } else {
            let max_active_h = length_h.min(MAX_STOP_TIME.as_secs_f64() / 3600.0);
            let active_h = Some(net_wh / from_w).filter(|hours| *hours > 0.0);
            net_wh * (elapsed_h / active_h.unwrap_or(max_active_h).min(max_active_h)).min(1.0)
        };
        discharged_wh - charged_wh - (earlier_wh.round() as i64).clamp(-charged_wh, discharged_wh)
    }

    fn get_length(&self) -> Duration {
        Duration::from_millis(self.to.time_ms.saturating_sub(self.from.time_ms))
    }

    /// Whether the revert timer had not expired at the restart.
    fn has_final_power(&self) -> bool {
        !self.limits.is_idle_power(self.to.power_w.into())
    }

    /// Per register, the energy outside the two readings that the two values do not cover.
    fn sum_estimates(&self) -> [Estimate; 2] {
        [0, 1].map(|index| self.from.estimates[index].add_estimate(self.to.estimates[index]))
    }

    /// Per register, the energy between the two readings.
    fn estimate_unobserved(&self) -> [Estimate; 2] {
        let Self { from, to, .. } = self;
        let length = self.get_length();
        if self.has_final_power() && length <= MAX_STOP_TIME {
            return interpolate_power([from.power_w.into(), to.power_w.into()], length);
        }
        // If the register of the opposite direction has counted more than the power readings explain,
        // the power has reversed at an unknown time.
        let opposite = usize::from(from.power_w > 0);
        let explained_wh = 0..=*self.sum_estimates()[opposite].get_range_wh().end();
        let has_reversed = ![0, from.registers[opposite]]
            .iter()
            .any(|start_wh| explained_wh.contains(&(to.registers[opposite] - start_wh)));
        let power_w = if has_reversed { 0 } else { from.power_w };
        let active_time = length.min(Duration::from_millis(self.forecast_ms.into()));
        extrapolate_power(power_w.into(), active_time).map(|integral| integral.to_estimate())
    }

    fn compute_increases_wh(&self) -> [i64; 2] {
        let Self { from, to, .. } = self;
        let (observed, unobserved) = (self.sum_estimates(), self.estimate_unobserved());
        let distance_ms = u64::from(from.distance_ms) + u64::from(to.distance_ms);
        [0, 1].map(|index| {
            let (other_from_wh, other_to_wh) = (from.registers[1 - index], to.registers[1 - index]);
            self.limits.get_increase_wh(RegisterSpan {
                from_wh: from.registers[index],
                to_wh: to.registers[index],
                elapsed: self.get_length() + Duration::from_millis(distance_ms),
                estimate: observed[index].add_estimate(unobserved[index]),
                estimate_since_zero: (to.distance_ms > 0).then_some(to.estimates[index]),
                has_other_fallen: super::has_register_fallen(other_from_wh, other_to_wh),
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Energy, Nameplate, Power};

    /// 200 Wh a second.
    const RATED_POWER_W: i32 = 720_000;

    /// The last known reading has the rated power and a forecast of 3 s.
    fn build_gap(from: Registers, to: Registers, length_ms: u64, final_power_w: i32) -> Gap {
        let samples = [(0, RATED_POWER_W, from), (length_ms, final_power_w, to)];
        let [from, to] = samples.map(|(time_ms, power_w, registers)| MeterSample {
            time_ms,
            power_w,
            registers,
            ..MeterSample::default()
        });
        Gap {
            from,
            forecast_ms: 3_000,
            to,
            limits: Plausibility::new(&Nameplate {
                capacity: Energy(1_000_000),
                max_charge: Power(RATED_POWER_W.into()),
                max_discharge: Power(RATED_POWER_W.into()),
            }),
        }
    }

    /// The site restarts after a minute.
    fn measure_gap_wh(from: Registers, to: Registers) -> i64 {
        build_gap(from, to, 60_000, 0).compute_net_wh()
    }

    #[test]
    fn registers_that_continue_override_the_forecast() {
        for increase_wh in [0, 50, 700, 9_000] {
            let to = [70_000 + increase_wh, 5_000];
            assert_eq!(measure_gap_wh([70_000, 5_000], to), increase_wh);
        }
    }

    #[test]
    fn rollover_during_an_outage_is_exact() {
        assert_eq!(measure_gap_wh([65_000, 5_000], [177, 5_000]), 713);
    }

    #[test]
    fn reset_during_an_outage_books_the_forecast_or_the_larger_count() {
        assert_eq!(measure_gap_wh([65_000, 5_000], [0, 0]), 600);
        assert_eq!(measure_gap_wh([65_000, 5_000], [177, 0]), 600);
        assert_eq!(measure_gap_wh([65_000, 5_000], [900, 0]), 900);
    }

    #[test]
    fn reset_of_a_young_register_shows_in_the_other_register() {
        assert_eq!(measure_gap_wh([100, 5_000], [300, 0]), 600);
    }

    #[test]
    fn forecast_is_dropped_if_the_power_has_reversed() {
        assert_eq!(measure_gap_wh([65_000, 5_000], [0, 300]), -300);
    }

    #[test]
    fn power_at_the_restart_shows_that_the_battery_ran_through_a_reset() {
        let gap = build_gap([65_000, 5_000], [177, 0], 6_000, RATED_POWER_W / 2);
        assert_eq!(gap.compute_net_wh(), 900);
    }

    #[test]
    fn power_at_the_restart_reveals_the_reset_of_a_young_register() {
        for (to_wh, expected_wh) in [(250, 600), (550, 450), (700, 600)] {
            let gap = build_gap([100, 0], [to_wh, 0], 3_000, RATED_POWER_W);
            assert_eq!(gap.compute_net_wh(), expected_wh, "to {to_wh} Wh");
        }
    }

    #[test]
    fn energy_of_a_stopped_site_lies_at_the_start_of_the_gap() {
        let gap = build_gap([65_000, 5_000], [65_800, 5_000], 60_000, 0);
        let later_wh = [1_000, 4_000, 30_000].map(|time_ms| gap.estimate_later_wh(time_ms));
        assert_eq!(later_wh, [600, 0, 0]);
    }

    #[test]
    fn energy_of_a_site_that_ran_on_is_spread_over_the_gap() {
        // The power is constant, or falls linearly to zero.
        for (increase_wh, final_power_w, expected_wh) in
            [(12_000, RATED_POWER_W, 6_000), (6_000, 0, 1_500)]
        {
            let to = [65_000 + increase_wh, 5_000];
            let gap = build_gap([65_000, 5_000], to, 60_000, final_power_w);
            assert_eq!(gap.estimate_later_wh(30_000), expected_wh);
        }
    }
}
