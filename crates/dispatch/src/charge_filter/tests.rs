use crate::device::Device;
use crate::limits::OwnerLimits;
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, OffsetCharge, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// One second at the rating moves 100 Wh, or 0.1 points.
const RATING_W: f64 = 360_000.0;
const CAPACITY_WH: f64 = 100_000.0;

/// A battery that is polled once a second.
struct Bench {
    device: Device,
    now: Instant,
    level_percent: f64,
    efficiency: f64,
    reading: BatteryReading,
    read_charge: fn(f64) -> f64,
    charge_delay_s: usize,
    /// The levels of the last `charge_delay_s`, newest first.
    past_levels: VecDeque<f64>,
    has_frozen_energy: bool,
    /// Converts the discharged and the charged energy to the counts of the two registers.
    count_energy: fn([i64; 2]) -> [i64; 2],
}

impl Bench {
    fn new(round_trip_efficiency: f64, read_charge: fn(f64) -> f64) -> Self {
        let mut bench = Self {
            device: Device::new(Nameplate {
                capacity: Energy(CAPACITY_WH as i64),
                max_charge: Power(RATING_W as i64),
                max_discharge: Power(RATING_W as i64),
            }),
            now: Instant(0),
            level_percent: 50.0,
            efficiency: round_trip_efficiency.sqrt(),
            reading: BatteryReading::default(),
            read_charge,
            charge_delay_s: 0,
            past_levels: VecDeque::new(),
            has_frozen_energy: false,
            count_energy: |energies_wh| energies_wh,
        };
        bench.run_second(0.0);
        bench
    }

    fn run_second(&mut self, power_w: f64) {
        let [discharged_wh, charged_wh] =
            [power_w, -power_w].map(|power| (power.max(0.0) / 3_600.0).floor());
        let stored_wh = charged_wh * self.efficiency - discharged_wh / self.efficiency;
        self.level_percent += 100.0 * stored_wh / CAPACITY_WH;
        if !self.has_frozen_energy {
            let counts_wh = (self.count_energy)([discharged_wh as i64, charged_wh as i64]);
            self.reading.discharged_energy.0 += counts_wh[0];
            self.reading.charged_energy.0 += counts_wh[1];
        }
        self.reading.power = Power(power_w as i64);
        self.past_levels.push_front(self.level_percent);
        self.past_levels.truncate(self.charge_delay_s + 1);
        let delayed_percent = *self.past_levels.back().unwrap();
        self.reading.charge = OffsetCharge::from_percent((self.read_charge)(delayed_percent));
        self.device.poll_write(self.now, self.reading.power, true);
        self.now += Duration::from_secs(1);
        self.device.handle_reading(self.now, Some(self.reading));
    }

    /// Runs as much of `power_w` as the charge range from 47 to 53% allows.
    fn run_limited_second(&mut self, power_w: f64) {
        let limits = OwnerLimits {
            min_charge_percent: 47.0,
            max_charge_percent: 53.0,
            ..OwnerLimits::default()
        };
        self.device.set_owner_limits(limits).unwrap();
        self.run_second(self.device.predict_power(self.now, power_w));
    }
}

#[test]
fn cycling_within_one_step_is_reliable_at_any_efficiency() {
    for efficiency in [0.7, 0.85, 0.97, 1.0] {
        let mut bench = Bench::new(efficiency, f64::round);
        for _ in 0..2_000 {
            bench.run_second(RATING_W.copysign(bench.level_percent - 50.0));
            assert!(bench.device.is_level_reliable(), "efficiency {efficiency}");
        }
    }
}

#[test]
fn standby_consumption_does_not_make_the_level_unreliable() {
    let mut bench = Bench::new(0.9, |_| 50.0);
    (0..3_000).for_each(|_| bench.run_second(-3_600.0));
    assert!(bench.device.is_level_reliable());
}

#[test]
fn standby_consumption_does_not_lower_the_charge_limit() {
    let mut bench = Bench::new(0.9, |_| 50.0);
    (0..60_000).for_each(|_| bench.run_second(-3_600.0));
    assert!(bench.device.predict_power(bench.now, -RATING_W) < -RATING_W / 2.0);
}

#[test]
fn stuck_level_is_unreliable_after_one_and_a_half_points() {
    for (power_w, has_frozen_energy) in [(RATING_W, false), (RATING_W, true), (-RATING_W, true)] {
        let mut bench = Bench::new(0.9, |_| 50.0);
        bench.has_frozen_energy = has_frozen_energy;
        while (bench.level_percent - 50.0).abs() < 1.5 {
            assert!(bench.device.is_level_reliable());
            bench.run_second(power_w);
        }
        assert!(!bench.device.is_level_reliable(), "{power_w} W");
    }
}

#[test]
fn losses_behind_a_stuck_level_do_not_pass_the_owner_limit() {
    let mut bench = Bench::new(0.9025, |_| 50.0);
    for power_w in [RATING_W, -RATING_W].repeat(1_000) {
        bench.run_limited_second(power_w);
    }
    assert!(bench.level_percent >= 47.0, "{}%", bench.level_percent);
}

#[test]
fn level_that_is_rounded_down_or_up_stays_within_the_owner_limits() {
    for (mut bench, power_w) in [
        (Bench::new(0.9, |level| level.floor() - 0.75), -RATING_W),
        (Bench::new(0.9, |level| level.ceil() + 0.75), RATING_W),
    ] {
        (0..300).for_each(|_| bench.run_limited_second(power_w / 4.0));
        let distance = (bench.level_percent - 50.0).abs();
        assert!((2.5..=3.0).contains(&distance), "{distance} points");
    }
}

#[test]
fn exchanged_or_misscaled_registers_do_not_pass_the_owner_limits() {
    let faults: [fn([i64; 2]) -> [i64; 2]; 2] = [
        |[first, second]| [second, first],
        |counts| counts.map(|wh| wh / 10),
    ];
    for count_energy in faults {
        for power_w in [RATING_W, RATING_W / 3.0, -RATING_W] {
            let [actual, expected] = [count_energy, |counts_wh| counts_wh].map(|count_energy| {
                let mut bench = Bench::new(0.9, f64::round);
                bench.count_energy = count_energy;
                (0..300).for_each(|_| bench.run_limited_second(power_w));
                bench.level_percent
            });
            assert!(
                (actual - expected).abs() < 0.1,
                "{actual}% at {power_w} W, expected {expected}%"
            );
        }
    }
}

#[test]
fn battery_whose_level_moves_against_its_power_is_latched_off() {
    let mirrors: [fn(f64) -> f64; 2] = [|level| 100.0 - level, |level| 100.0 - level.round()];
    for read_charge in mirrors {
        let mut bench = Bench::new(0.9, read_charge);
        (0..100).for_each(|_| bench.run_second(0.0));
        while bench.device.get_learned_limits().latch.is_none() {
            bench.run_second(RATING_W / 2.0);
            assert!(bench.level_percent > 47.0);
        }
    }
}

#[test]
fn mirrored_level_latches_a_new_site_once_no_delay_explains_it() {
    let mut bench = Bench::new(0.9, |level| 100.0 - level);
    (0..115).for_each(|_| bench.run_second(RATING_W / 2.0));
    assert!(bench.device.get_learned_limits().latch.is_some());
}

#[test]
fn late_level_does_not_latch_a_battery_off() {
    for (delay_s, half_period_s) in [(15, 18), (40, 30), (80, 85), (90, 200)] {
        for restart_s in [0, half_period_s] {
            let mut bench = Bench::new(0.9, |level| level);
            bench.charge_delay_s = delay_s;
            for second in 0..4 * half_period_s {
                if second == restart_s {
                    bench.device = Device::new(*bench.device.get_nameplate());
                }
                bench.run_second(RATING_W * [1.0, -1.0][second / half_period_s % 2]);
            }
            let latch = bench.device.get_learned_limits().latch;
            assert_eq!(latch, None, "delay {delay_s} s, restart at {restart_s} s");
        }
    }
}

#[test]
fn losses_and_recalibrations_do_not_latch_a_battery_off() {
    let mut bench = Bench::new(0.7, f64::round);
    for second in 0..3_000 {
        bench.run_second(RATING_W * if second % 20 < 9 { 0.1 } else { -0.1 });
    }
    for _ in 0..5 {
        (0..40).for_each(|_| bench.run_second(RATING_W / 2.0));
        bench.level_percent += 3.0;
    }
    assert_eq!(bench.device.get_learned_limits().latch, None);
}

#[test]
fn unmetered_charging_does_not_latch_a_battery_whose_level_has_followed_its_power() {
    let mut bench = Bench::new(0.9, f64::round);
    (0..200).for_each(|_| bench.run_second(RATING_W / 2.0));
    for _ in 0..200 {
        bench.level_percent += 0.1;
        bench.run_second(RATING_W / 2.0);
    }
    assert_eq!(bench.device.get_learned_limits().latch, None);
}

/// Runs as much of `power_w` as the site allows, while the level also rises by `unmetered_percent` per second.
/// Returns the number of seconds in which the battery was latched.
fn count_latched_seconds(
    bench: &mut Bench,
    duration_s: usize,
    power_w: f64,
    unmetered_percent: f64,
) -> usize {
    (0..duration_s)
        .filter(|_| {
            let is_latched = bench.device.get_learned_limits().latch.is_some();
            bench.level_percent += unmetered_percent;
            bench.run_second(power_w * f64::from(!is_latched));
            is_latched
        })
        .count()
}

/// During the discharge, the readings equal those of a battery with two wrong signs.
#[test]
#[should_panic(expected = "the battery is latched")]
fn known_issue_unmetered_charging_from_the_start() {
    let mut bench = Bench::new(0.9, f64::round);
    let latched_s = count_latched_seconds(&mut bench, 200, RATING_W / 2.0, 0.1);
    assert_eq!(latched_s, 0, "the battery is latched");
}

#[test]
fn declared_dc_source_never_latches_a_new_site() {
    let mut bench = Bench::new(0.9, f64::round);
    bench.reading.has_dc_source = true;
    let latched_s = count_latched_seconds(&mut bench, 1_000, RATING_W / 2.0, 0.1);
    assert_eq!(latched_s, 0);
}

#[test]
fn two_wrong_signs_latch_a_charge_despite_a_declared_dc_source() {
    let mut bench = Bench::new(0.9, |level| 100.0 - level);
    bench.reading.has_dc_source = true;
    assert!(count_latched_seconds(&mut bench, 140, -RATING_W / 2.0, 0.0) > 0);
}

#[test]
fn unmetered_charging_after_a_restart_latches_only_with_another_wiring() {
    for is_wiring_changed in [false, true] {
        let mut bench = Bench::new(0.9, f64::round);
        assert_eq!(count_latched_seconds(&mut bench, 300, RATING_W, 0.0), 0);
        let mut limits = bench.device.get_learned_limits();
        limits
            .confirmed_wiring
            .as_mut()
            .unwrap()
            .is_setpoint_negated = is_wiring_changed;
        bench.device = Device::new(*bench.device.get_nameplate());
        bench.device.restore_limits(limits);
        let latched_s = count_latched_seconds(&mut bench, 200, RATING_W / 2.0, 0.1);
        assert_eq!(latched_s > 0, is_wiring_changed);
    }
}

#[test]
fn unmetered_charging_from_the_start_ends_its_latch() {
    for has_restart in [false, true] {
        let mut bench = Bench::new(0.9, f64::round);
        assert!(count_latched_seconds(&mut bench, 130, RATING_W / 4.0, 0.05) > 0);
        if has_restart {
            let limits = bench.device.get_learned_limits();
            bench.device = Device::new(*bench.device.get_nameplate());
            bench.device.restore_limits(limits);
        }
        count_latched_seconds(&mut bench, 140, RATING_W / 4.0, 0.05);
        assert_eq!(
            count_latched_seconds(&mut bench, 600, RATING_W / 4.0, 0.05),
            0
        );
        assert!(bench.device.predict_power(bench.now, RATING_W) > RATING_W / 2.0);
    }
}

#[test]
fn unmetered_charging_at_zero_power_prevents_the_latch() {
    let mut bench = Bench::new(0.9, f64::round);
    count_latched_seconds(&mut bench, 140, 0.0, 0.05);
    assert_eq!(
        count_latched_seconds(&mut bench, 600, RATING_W / 4.0, 0.05),
        0
    );
}

#[test]
fn late_level_or_a_recalibration_ends_no_latch() {
    let mut bench = Bench::new(0.9, |level| 100.0 - level);
    bench.charge_delay_s = 90;
    count_latched_seconds(&mut bench, 400, RATING_W / 2.0, 0.0);
    bench.level_percent -= 5.0;
    assert_eq!(
        count_latched_seconds(&mut bench, 600, RATING_W / 2.0, 0.0),
        600
    );
}

#[test]
fn level_that_falls_during_a_charge_latches_despite_unmetered_charging() {
    let mut bench = Bench::new(0.9, |level| 100.0 - level);
    count_latched_seconds(&mut bench, 140, 0.0, -0.05);
    assert!(count_latched_seconds(&mut bench, 140, -RATING_W / 2.0, 0.0) > 0);
}

/// A correct battery whose level is late by half a cycle gives the same readings.
#[test]
#[should_panic(expected = "the battery is not latched")]
fn known_issue_two_wrong_signs_under_an_alternating_command() {
    let mut bench = Bench::new(0.9, |level| 100.0 - level);
    for second in 0..1_200 {
        bench.run_second(RATING_W * [0.9, -1.0][second / 60 % 2]);
    }
    let latch = bench.device.get_learned_limits().latch;
    assert!(latch.is_some(), "the battery is not latched");
}
