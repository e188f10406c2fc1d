//! Integrates a site's capacity share of the connected sites' metered power over its time in service.

use nexbridge_types::{Energy, Instant, RoundReport};
use std::time::Duration;

/// How long a report stands without a successor: the inverter's revert timeout.
const MAX_HOLD_TIME: Duration = Duration::from_secs(2);
/// Reports further apart than this, as after a pause, are not interpolated.
const MAX_REPORT_GAP: Duration = Duration::from_secs(4);

/// A share in watts and a capacity in watt-hours, or their integrals over microseconds.
type Lanes = [i128; 2];

#[derive(Clone, Copy)]
struct Sample {
    /// The report's totals were measured `age` before `received_at`.
    received_at: Instant,
    age: Duration,
    rates: Lanes,
    /// Whether the site accrues a share and the next report is subject to the metering delay.
    is_next_delayed: bool,
}

#[derive(Default)]
pub(super) struct Share {
    /// The integrals up to the measurement time of `sample`.
    integrals: Lanes,
    sample: Option<Sample>,
}

fn add_product(sums: Lanes, rates: Lanes, duration: Duration) -> Lanes {
    [0, 1].map(|lane| sums[lane] + rates[lane] * duration.as_micros() as i128)
}

impl Share {
    pub fn handle_report(&mut self, now: Instant, report: &RoundReport, capacity: Energy) {
        let capacity_wh = i128::from(capacity.0);
        let total_capacity_wh = i128::from(report.in_service_capacity.0);
        let is_accruing = report.holds_command && report.is_in_service && total_capacity_wh > 0;
        let rates = if is_accruing {
            let power_w = i128::from(report.metered_power.0);
            [power_w * capacity_wh / total_capacity_wh, capacity_wh]
        } else {
            [0; 2]
        };
        let (mut age, mut is_next_delayed) = (report.age, false);
        match self.sample {
            Some(previous) if now - previous.received_at <= MAX_REPORT_GAP => {
                let previous_age = previous.age + (now - previous.received_at);
                age = age.min(previous_age);
                let mean_rates = [0, 1].map(|lane| (previous.rates[lane] + rates[lane]) / 2);
                self.integrals = add_product(self.integrals, mean_rates, previous_age - age);
                if previous.is_next_delayed && is_accruing {
                    // The site has had the new share for `metering_delay` before it was reported.
                    let step_rates = [rates[0] - previous.rates[0], 0];
                    self.integrals = add_product(self.integrals, step_rates, report.metering_delay);
                }
                is_next_delayed = is_accruing;
            }
            _ => self.handle_expiry(now),
        }
        self.sample = Some(Sample {
            received_at: now,
            age,
            rates,
            is_next_delayed,
        });
    }

    pub fn handle_expiry(&mut self, now: Instant) {
        if let Some(sample) = self.sample.take() {
            let hold_time = (now - sample.received_at).min(MAX_HOLD_TIME);
            self.integrals = add_product(self.integrals, sample.rates, hold_time);
        }
    }

    /// Discards what has accrued before `now`.
    pub fn reset_total(&mut self, now: Instant) {
        let accrued = self.extrapolate_integrals(now, Duration::ZERO);
        self.integrals = [0, 1].map(|lane| self.integrals[lane] - accrued[lane]);
    }

    fn extrapolate_integrals(&self, time: Instant, lead_time: Duration) -> Lanes {
        self.sample.map_or(self.integrals, |sample| {
            let hold_time = (time - sample.received_at).min(MAX_HOLD_TIME);
            let duration = (sample.age + hold_time).saturating_sub(sample.received_at - time);
            add_product(self.integrals, sample.rates, duration + lead_time)
        })
    }

    /// The accrued share in Wh and the service in kWh·s at `time`, plus `lead_time` at the current
    /// rates.
    pub fn get_totals(&self, time: Instant, lead_time: Duration) -> (i64, i64) {
        let [share, service] = self.extrapolate_integrals(time, lead_time);
        let share_wh = (share + 1_800_000_000).div_euclid(3_600_000_000);
        (share_wh as i64, (service / 1_000_000_000) as i64)
    }
}
