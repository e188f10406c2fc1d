//! One device in a closed loop with a battery model, with the polls and renewals of a site.

mod estimator;
mod lags;
mod overdrive;
mod readings;

use super::Device;
use nexbridge_battery::{ChargeOffset, TrueCharge};
use nexbridge_battery_simulator::{BatteryModel, BatteryParameters, Misbehavior, commission_model};
use nexbridge_scenario::Inverter;
use nexbridge_types::inverter::{BatteryCondition, InverterProfile};
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, Power, SecretKey};
use std::time::Duration;

const RATING: f64 = 1e6;
/// That of the reference links.
const HOP_TIME_S: f64 = 0.022;
const TICK: Duration = Duration::from_millis(1);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(375);
const POLL_INTERVAL: Duration = Duration::from_millis(1_125);

/// A typical device of each class in a mixed population.
const FAST: Inverter = Inverter {
    gain: 0.97,
    offset_percent: 0.3,
    dead_time_s: 0.02,
    lag_s: 0.08,
    reading_refresh_s: 0.15,
    reading_noise_percent: 0.2,
    ..Inverter::IDEAL
};
const STANDARD: Inverter = Inverter {
    dead_time_s: 0.15,
    lag_s: 0.33,
    damping_ratio: Some(0.6),
    reading_refresh_s: 1.0,
    ..FAST
};
const RAMP_LIMITED: Inverter = Inverter {
    gain: 1.04,
    ramp_limit_percent_per_s: 10.0,
    reading_refresh_s: 0.6,
    ..FAST
};
const SLOW: Inverter = Inverter {
    offset_percent: -0.4,
    dead_time_s: 1.2,
    lag_s: 0.3,
    reading_refresh_s: 3.0,
    ..FAST
};
const INVERTERS: [Inverter; 5] = [Inverter::IDEAL, FAST, STANDARD, RAMP_LIMITED, SLOW];
const IN_SERVICE: BatteryCondition = BatteryCondition::InService {
    charge_derate: None,
    discharge_derate: None,
};

fn build_parameters(inverter: Inverter, meter_seed: u64) -> BatteryParameters {
    BatteryParameters {
        nameplate: Nameplate {
            capacity: Energy(2_000_000),
            max_charge: Power(RATING as i64),
            max_discharge: Power(RATING as i64),
        },
        initial_charge: TrueCharge::from_percent(50.0),
        round_trip_efficiency_percent: 90.0,
        inverter,
        meter_seed,
    }
}

/// Commissions with the default test power.
fn measure_profile(inverter: Inverter) -> InverterProfile {
    let mut model = BatteryModel::new(build_parameters(inverter, 0));
    commission_model(&mut model, None, 1, |_| {}).unwrap()
}

struct Bench {
    device: Device,
    model: BatteryModel,
    offset: ChargeOffset,
    now: Instant,
    /// The site's share. Its assignment is this, within the range that it offers.
    share: f64,
    written_at: Instant,
    polled_at: Instant,
    write_count: usize,
    /// The time by which the device's own timer fires late.
    timer_lateness: Duration,
    alter_write: fn(Power) -> Power,
    alter_reading: fn(&mut BatteryReading),
}

impl Bench {
    /// Returns a site that has been idle for 10 s.
    fn new(parameters: BatteryParameters, profile: Option<InverterProfile>) -> Self {
        let mut device = Device::new(parameters.nameplate);
        profile
            .into_iter()
            .for_each(|profile| device.set_profile(profile));
        let mut bench = Self {
            device,
            model: BatteryModel::new(parameters),
            offset: ChargeOffset::from_secret(&SecretKey::from_bytes([7; 32])),
            now: Instant(10_000_000),
            share: 0.0,
            written_at: Instant(0),
            polled_at: Instant(0),
            write_count: 0,
            timer_lateness: Duration::ZERO,
            alter_write: |power| power,
            alter_reading: |_| {},
        };
        bench.run(10.0);
        bench
    }

    fn commission(inverter: Inverter) -> Self {
        Self::new(
            build_parameters(inverter, 1),
            Some(measure_profile(inverter)),
        )
    }

    fn set_share(&mut self, share_of_rating: f64) {
        self.share = share_of_rating * RATING;
        self.device.handle_setpoint(self.now);
    }

    fn set_misbehavior(&mut self, misbehavior: Misbehavior, is_active: bool) {
        self.model.set_misbehavior(self.now, misbehavior, is_active);
    }

    fn get_assignment(&self) -> f64 {
        self.device.predict_power(self.now, self.share)
    }

    fn get_power(&self) -> f64 {
        self.model.get_power().0 as f64
    }

    fn get_condition(&self) -> BatteryCondition {
        self.device.get_condition(self.now)
    }

    /// The device's own timer also fires between two ticks.
    fn run_tick(&mut self) {
        let tick_end = self.now + TICK;
        self.run_pass();
        let timer_at = (self.device.get_next_write_time()).map(|time| time + self.timer_lateness);
        if let Some(time) = timer_at.filter(|time| self.now < *time && *time < tick_end) {
            self.now = time;
            self.model.advance(time);
            self.run_pass();
        }
        self.now = tick_end;
        self.model.advance(tick_end);
    }

    fn run_pass(&mut self) {
        let now = self.now;
        let is_timer_late = (self.device.get_next_write_time())
            .is_some_and(|time| (time..time + self.timer_lateness).contains(&now));
        if !is_timer_late {
            let is_renewal_due = now - self.written_at >= RENEWAL_INTERVAL;
            if let Some(power) =
                (self.device).poll_write(now, Power(self.get_assignment() as i64), is_renewal_due)
            {
                self.model.set_power(now, (self.alter_write)(power));
                (self.written_at, self.write_count) = (now, self.write_count + 1);
            }
            self.device.handle_write_sent(now);
            let usual_time = self.polled_at + POLL_INTERVAL;
            if now
                >= self
                    .device
                    .get_next_poll_time()
                    .unwrap_or(usual_time)
                    .min(usual_time)
            {
                let mut reading = self.model.get_reading(self.offset);
                reading.iter_mut().for_each(self.alter_reading);
                self.device.handle_reading(now, reading);
                self.polled_at = now;
            }
        }
    }

    fn run(&mut self, duration_s: f64) {
        self.measure_time_until(duration_s, |_| true);
    }

    /// Runs for `duration_s`, and returns the time from which `condition` always held.
    fn measure_time_until(
        &mut self,
        duration_s: f64,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> f64 {
        let (start, mut failed_at) = (self.now, self.now);
        while (self.now - start).as_secs_f64() < duration_s {
            self.run_tick();
            if !condition(self) {
                failed_at = self.now;
            }
        }
        (failed_at - start).as_secs_f64()
    }

    /// Returns the time from which the assignment and the power are within `tolerance` of `expected`.
    /// Both are shares of the rating.
    fn measure_response(&mut self, duration_s: f64, expected: f64, tolerance: f64) -> f64 {
        self.measure_time_until(duration_s, |bench| {
            let powers = [bench.get_power(), bench.get_assignment()];
            powers
                .iter()
                .all(|power| (power / RATING - expected).abs() <= tolerance)
        })
    }
}
