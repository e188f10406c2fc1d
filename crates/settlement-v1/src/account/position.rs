//! Integrates a site's position from the rounds alone, without its meter.
//!
//! The rates of a round's sites sum to zero, and every site integrates them alike. An error in the
//! sampling or an outage therefore shifts the sites' positions, but hardly their sum.

use super::round_to_wh;
use nexbridge_types::{Energy, Instant, RoundReport};
use std::time::Duration;

/// How long a rate stands without a successor: one or two rounds may be lost.
const MAX_HOLD_TIME: Duration = Duration::from_secs(2);
/// How long a site follows a result if the next one has other sites: the lifetime of a result.
const MAX_STALL_TIME: Duration = Duration::from_secs(6);

#[derive(Clone, Copy)]
struct Sample {
    /// The report's totals were measured `age` before `received_at`.
    received_at: Instant,
    age: Duration,
    rate_w: i128,
    reachable_capacity: Energy,
}

#[derive(Default)]
pub(super) struct ReportedPosition {
    /// In watt-microseconds, up to the measurement time of `sample`.
    integral: i128,
    sample: Option<Sample>,
}

/// The site's reported power minus its capacity share of the reported total, whether or not the
/// component holds the command.
fn compute_rate_w(report: &RoundReport, capacity: Energy) -> i128 {
    let total_capacity_wh = i128::from(report.in_service_capacity.0);
    if total_capacity_wh <= 0 {
        return 0;
    }
    let capacity_wh = i128::from(capacity.0) * i128::from(report.is_in_service);
    let product = i128::from(report.metered_power.0) * capacity_wh;
    let share_w = (product + total_capacity_wh / 2).div_euclid(total_capacity_wh);
    i128::from(report.own_metered_power.0) - share_w
}

impl ReportedPosition {
    pub fn handle_report(&mut self, now: Instant, report: &RoundReport, capacity: Energy) {
        let (rate_w, mut age) = (compute_rate_w(report, capacity), report.age);
        match self.sample {
            // The site has followed the previous result until now, however long the rounds have stalled.
            Some(previous) if previous.reachable_capacity != report.reachable_capacity => {
                let duration = (now - previous.received_at).min(MAX_STALL_TIME) + previous.age;
                self.integral += previous.rate_w * duration.as_micros() as i128;
                age = Duration::ZERO;
            }
            Some(previous) if now - previous.received_at <= 2 * MAX_HOLD_TIME => {
                let previous_age = previous.age + (now - previous.received_at);
                age = age.min(previous_age);
                let duration_us = (previous_age - age).as_micros() as i128;
                self.integral += (previous.rate_w + rate_w) * duration_us / 2;
            }
            _ => self.handle_expiry(now),
        }
        self.sample = Some(Sample {
            received_at: now,
            age,
            rate_w,
            reachable_capacity: report.reachable_capacity,
        });
    }

    /// Takes a share in watt-microseconds for a time in which the site's battery was idle.
    pub fn subtract_share(&mut self, share: i128) {
        self.integral -= share;
    }

    pub fn handle_expiry(&mut self, now: Instant) {
        self.integral = self.extrapolate_integral(now, Duration::ZERO);
        self.sample = None;
    }

    /// Discards what has accrued before `now`.
    pub fn reset_total(&mut self, now: Instant) {
        self.integral -= self.extrapolate_integral(now, Duration::ZERO);
    }

    /// The position at `time`, plus `lead_time` at the current rate.
    pub fn get_total_wh(&self, time: Instant, lead_time: Duration) -> i64 {
        round_to_wh(self.extrapolate_integral(time, lead_time))
    }

    fn extrapolate_integral(&self, time: Instant, lead_time: Duration) -> i128 {
        self.sample.map_or(self.integral, |sample| {
            let hold_time = (time - sample.received_at).min(MAX_HOLD_TIME);
            let duration = (sample.age + hold_time).saturating_sub(sample.received_at - time);
            self.integral + sample.rate_w * (duration + lead_time).as_micros() as i128
        })
    }
}
