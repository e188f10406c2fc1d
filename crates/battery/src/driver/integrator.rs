//! Energy counters for a device that has none.

use crate::measurement::EnergyCounters;
use nexbridge_types::{Energy, Instant, Power};
use std::time::Duration;

/// Nothing is known about the power during a longer gap between two readings.
const MAX_GAP: Duration = Duration::from_secs(5);

/// Integrates power readings with the trapezoidal rule. The counters start at 0 in each process.
#[derive(Default)]
pub(super) struct EnergyIntegrator {
    previous: Option<(Instant, Power)>,
    discharged_wh: f64,
    charged_wh: f64,
}

impl EnergyIntegrator {
    pub fn add_reading(&mut self, now: Instant, power: Power) -> EnergyCounters {
        if let Some((time, previous_power)) = self.previous.replace((now, power))
            && now - time <= MAX_GAP
        {
            // Each reading counts for its own direction, or a reversal would count for neither.
            for Power(power_w) in [previous_power, power] {
                let energy_wh = power_w as f64 * (now - time).as_secs_f64() / 7_200.0;
                self.discharged_wh += energy_wh.max(0.0);
                self.charged_wh -= energy_wh.min(0.0);
            }
        }
        EnergyCounters {
            discharged: Energy(self.discharged_wh as i64),
            charged: Energy(self.charged_wh as i64),
            step: Energy(1),
        }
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
                let counters =
                    integrator.add_reading(Instant(time_s * 1_000_000), Power(power_kw * 1_000));
                (counters.discharged.0, counters.charged.0)
            });
        assert_eq!(readings, [(0, 0), (15, 0), (15, 0), (15, 40), (25, 50)]);
    }
}
