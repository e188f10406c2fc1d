//! Energy counters for a device that has none.

use crate::measurement::EnergyCounters;
use nexbridge_types::{Energy, Instant, Power};
use std::time::Duration;

/// Nothing is known about the power during a gap between two readings that exceeds this time and two request cycles.
const MAX_GAP: Duration = Duration::from_secs(5);

/// Integrates power readings with the trapezoidal rule. The counters start at 0 in each process.
#[derive(Default)]
pub(super) struct EnergyIntegrator {
    previous: Option<(Instant, Power)>,
    /// Whether the power of `previous` is taken for an old value.
    pub is_power_stale: bool,
    /// The energy of the readings that have repeated a stale power. It counts if that power is confirmed after all.
    withheld_wh: f64,
    discharged_wh: f64,
    charged_wh: f64,
}

impl EnergyIntegrator {
    pub fn add_reading(
        &mut self,
        now: Instant,
        power: Power,
        request_cycle: Duration,
    ) -> EnergyCounters {
        if !self.is_power_stale {
            let withheld_wh = std::mem::take(&mut self.withheld_wh);
            self.add_energy(withheld_wh);
        }
        if let Some((time, previous_power)) = self.previous.replace((now, power)) {
            let duration =
                Some(now - time).filter(|duration| *duration <= MAX_GAP + 2 * request_cycle);
            let half_hours = duration.unwrap_or_default().as_secs_f64() / 7_200.0;
            // Each reading counts for its own direction, or a reversal would count for neither.
            let [first_wh, second_wh] =
                [previous_power, power].map(|power| power.0 as f64 * half_hours);
            if !self.is_power_stale {
                self.add_energy(first_wh);
                self.add_energy(second_wh);
            } else if power == previous_power {
                self.withheld_wh += first_wh + second_wh;
            } else {
                self.withheld_wh = 0.0;
                self.add_energy(second_wh);
            }
        }
        EnergyCounters {
            discharged: Energy(self.discharged_wh as i64),
            charged: Energy(self.charged_wh as i64),
            step: Energy(1),
            is_narrow: false,
        }
    }

    fn add_energy(&mut self, energy_wh: f64) {
        self.discharged_wh += energy_wh.max(0.0);
        self.charged_wh -= energy_wh.min(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_direction_has_its_own_counter_and_a_gap_adds_nothing() {
        let mut integrator = EnergyIntegrator::default();
        let readings =
            [(0, 36), (1, 72), (60, -72), (62, -72), (63, 72)].map(|(time_s, power_kw)| {
                let counters = integrator.add_reading(
                    Instant(time_s * 1_000_000),
                    Power(power_kw * 1_000),
                    Duration::ZERO,
                );
                (counters.discharged.0, counters.charged.0)
            });
        assert_eq!(readings, [(0, 0), (15, 0), (15, 0), (15, 40), (25, 50)]);
    }

    #[test]
    fn stale_power_counts_only_if_it_is_confirmed() {
        for (is_confirmed, expected_wh) in [(false, 10), (true, 115)] {
            let mut integrator = EnergyIntegrator::default();
            for time_s in 0..=11 {
                integrator.add_reading(Instant(time_s * 1_000_000), Power(36_001), Duration::ZERO);
                integrator.is_power_stale = time_s > 0 && !(is_confirmed && time_s == 11);
            }
            let counters = integrator.add_reading(Instant(12_000_000), Power::ZERO, Duration::ZERO);
            assert_eq!(counters.discharged, Energy(expected_wh));
        }
    }
}
