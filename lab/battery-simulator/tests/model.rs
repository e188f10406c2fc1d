//! The battery model against hand-computed values and a fixed-step integration.

use nexbridge_battery::{ChargeOffset, TrueCharge};
use nexbridge_battery_simulator::{
    BatteryBank, BatteryModel, BatteryParameters, LimitViolations, Misbehavior,
};
use nexbridge_scenario::{Inverter, RevertTimer};
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, Power, SecretKey};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

/// 400 kW of charge, 720 kW of discharge (200 Wh per second), 90% efficiency each way.
fn create_model(capacity_wh: i64, charge_percent: f64) -> BatteryModel {
    create_model_with_inverter(capacity_wh, charge_percent, Inverter::IDEAL)
}

fn create_model_with_inverter(
    capacity_wh: i64,
    charge_percent: f64,
    inverter: Inverter,
) -> BatteryModel {
    BatteryModel::new(BatteryParameters {
        nameplate: Nameplate {
            capacity: Energy(capacity_wh),
            max_charge: Power(400_000),
            max_discharge: Power(720_000),
        },
        initial_charge: TrueCharge::from_percent(charge_percent),
        round_trip_efficiency_percent: 81.0,
        inverter,
        meter_seed: 0,
    })
}

fn from_millis(milliseconds: u64) -> Instant {
    Instant(milliseconds * 1_000)
}

fn create_offset() -> ChargeOffset {
    ChargeOffset::from_secret(&SecretKey::from_bytes([7; 32]))
}

fn get_reading(model: &BatteryModel) -> BatteryReading {
    model.get_reading(create_offset()).unwrap()
}

fn hold_power(model: &mut BatteryModel, seconds: std::ops::Range<u64>, watts: i64) {
    for second in seconds.clone() {
        model.set_power(from_millis(second * 1_000), Power(watts));
    }
    model.advance(from_millis(seconds.end * 1_000));
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "actual {actual}, expected {expected} ± {tolerance}"
    );
}

#[test]
fn power_follows_the_lag_and_reverts_after_two_seconds() {
    let mut model = create_model(1_000_000, 50.0);
    model.set_power(from_millis(0), Power(360_000));
    for (milliseconds, expected) in [
        (50, 227_563),
        (2_000, 360_000),
        (2_050, 132_437),
        (9_000, 0),
    ] {
        model.advance(from_millis(milliseconds));
        assert_eq!(model.get_power(), Power(expected), "at {milliseconds} ms");
    }
    assert_near(model.get_net_energy_wh(), 200.0, 1e-6);
    assert_near(model.get_charge().expose_percent(), 50.0 - 0.02 / 0.9, 1e-9);
}

#[test]
fn setpoints_beyond_the_ratings_are_clamped_and_counted() {
    let mut model = create_model(1_000_000, 50.0);
    let cases = [
        (720_000, 720_000, 0),
        (720_001, 720_000, 1),
        (-400_000, -400_000, 1),
        (i64::MIN, -400_000, 2),
    ];
    for (second, (setpoint, expected, power_count)) in (0..).zip(cases) {
        hold_power(&mut model, second..second + 1, setpoint);
        assert_eq!(model.get_power(), Power(expected));
        assert_eq!(
            model.get_violations(),
            LimitViolations {
                power_count,
                charge_count: 0
            }
        );
    }
}

#[test]
fn battery_stops_when_empty_or_full() {
    let mut model = create_model(1_000, 10.0);
    hold_power(&mut model, 0..1, 720_000);
    assert_eq!(
        (model.get_power(), model.get_charge().expose_percent()),
        (Power(0), 0.0)
    );
    assert_near(model.get_net_energy_wh(), 90.0, 1e-3);
    assert_eq!(model.get_violations().charge_count, 1);

    // 1,111 Wh at 100 Wh per second take 11.2 s, so the last two setpoints meet the limit.
    hold_power(&mut model, 1..14, -360_000);
    assert_eq!(
        (model.get_power(), model.get_charge().expose_percent()),
        (Power(0), 100.0)
    );
    assert_near(model.get_net_energy_wh(), 90.0 - 1_000.0 / 0.9, 1e-3);
    assert_eq!(model.get_violations().charge_count, 3);
}

#[test]
fn model_matches_a_fixed_step_integration() {
    const STEP_S: f64 = 1e-5;
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut model = create_model(300, 50.0);
        let (mut power_w, mut stored_wh, mut meters_wh, mut time) = (0.0, 150.0, [0.0; 2], 0);
        for _ in 0..20 {
            let setpoint = rng.random_range(-400_000..=600_000);
            let max_step_count = if rng.random() { 10_000 } else { 300_000 };
            let step_count = rng.random_range(1..max_step_count);
            model.set_power(Instant(time), Power(setpoint));
            for step in 0..step_count {
                let is_blocked = |power_w: f64| {
                    if power_w > 0.0 {
                        stored_wh <= 0.0
                    } else {
                        stored_wh >= 300.0
                    }
                };
                let is_active = step < 200_000 && !is_blocked(setpoint as f64);
                let target_w = if is_active { setpoint as f64 } else { 0.0 };
                power_w += (target_w - power_w) * STEP_S / 0.05;
                if is_blocked(power_w) {
                    power_w = 0.0;
                }
                let energy_wh = power_w * STEP_S / 3_600.0;
                meters_wh[usize::from(energy_wh < 0.0)] += energy_wh.abs();
                stored_wh -= if energy_wh > 0.0 {
                    energy_wh / 0.9
                } else {
                    energy_wh * 0.9
                };
            }
            time += step_count * 10;
            model.advance(Instant(time));
            let reading = get_reading(&model);
            assert_near(model.get_power().0 as f64, power_w, 100.0);
            assert_near(model.get_charge().expose_percent(), stored_wh / 3.0, 0.01);
            assert_near(reading.discharged_energy.0 as f64 + 0.5, meters_wh[0], 0.55);
            assert_near(reading.charged_energy.0 as f64 + 0.5, meters_wh[1], 0.55);
        }
    }
}

/// The ideal inverter, and imperfect ones with every kind of lag.
fn list_inverters() -> [Inverter; 6] {
    let build_inverter = |damping_ratio, ramp_limit_percent_per_s| Inverter {
        gain: 0.97,
        offset_percent: 0.5,
        dead_time_s: 0.15,
        lag_s: 0.2,
        damping_ratio,
        ramp_limit_percent_per_s,
        hidden_limit_percent: 70.0,
        ..Inverter::IDEAL
    };
    [
        Inverter::IDEAL,
        build_inverter(None, f64::INFINITY),
        build_inverter(None, 50.0),
        build_inverter(Some(0.6), f64::INFINITY),
        build_inverter(Some(1.0), 50.0),
        build_inverter(Some(2.0), f64::INFINITY),
    ]
}

#[test]
fn imperfect_inverters_match_a_fixed_step_integration() {
    const STEP_S: f64 = 1e-5;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for inverter in &list_inverters()[1..] {
        let mut model = create_model_with_inverter(1_000_000, 50.0, *inverter);
        let (mut target_w, mut input_w, mut power_w, mut slope) = (0.0, 0.0, 0.0, 0.0);
        let (mut meters_wh, mut time) = ([0.0; 2], 0);
        let max_change_w = inverter.ramp_limit_percent_per_s * 7_200.0 * STEP_S;
        for _ in 0..20 {
            let setpoint = rng.random_range(-300_000..=720_000);
            let step_count = rng.random_range(15_001..100_000);
            model.set_power(Instant(time), Power(setpoint));
            for step in 0..step_count {
                if step == 15_000 {
                    target_w = (0.97 * setpoint as f64 + 3_600.0).min(504_000.0);
                }
                input_w += f64::clamp(target_w - input_w, -max_change_w, max_change_w);
                slope = match inverter.damping_ratio {
                    None => (input_w - power_w) / 0.2,
                    Some(ratio) => {
                        slope + (10.0 * ratio).powi(2) * (input_w - power_w - 0.2 * slope) * STEP_S
                    }
                };
                power_w += slope * STEP_S;
                meters_wh[usize::from(power_w < 0.0)] += power_w.abs() * STEP_S / 3_600.0;
            }
            time += step_count * 10;
            model.advance(Instant(time));
            let reading = get_reading(&model);
            assert_near(model.get_power().0 as f64, power_w, 100.0);
            assert_near(reading.discharged_energy.0 as f64 + 0.5, meters_wh[0], 0.7);
            assert_near(reading.charged_energy.0 as f64 + 0.5, meters_wh[1], 0.7);
        }
    }
}

#[test]
fn overshoot_stops_at_the_rating() {
    let mut model = create_model_with_inverter(1_000_000, 50.0, list_inverters()[3]);
    model.set_power(from_millis(0), Power(-400_000));
    let powers = (0..2_000).step_by(7).map(|milliseconds| {
        model.advance(from_millis(milliseconds));
        model.get_power()
    });
    assert_eq!(powers.min(), Some(Power(-400_000)));
}

#[test]
fn power_register_holds_a_noisy_sample_until_its_next_refresh() {
    let inverter = Inverter {
        reading_refresh_s: 1.0,
        reading_noise_percent: 0.5,
        ..Inverter::IDEAL
    };
    let mut model = create_model_with_inverter(1_000_000, 50.0, inverter);
    let readings = (0..10_000).map(|index| {
        model.advance(from_millis(100 * index));
        get_reading(&model).power.0 as f64
    });
    let mut readings: Vec<_> = readings.collect();
    readings.dedup();
    assert_near(readings.len() as f64, 990.0, 15.0);
    let variance = readings.iter().map(|power| power * power).sum::<f64>() / readings.len() as f64;
    assert_near(variance.sqrt(), 3_600.0, 300.0);
    assert_eq!(model.get_power(), Power::ZERO);
}

#[test]
fn bank_samples_equal_the_sum_of_the_models() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut models: Vec<_> = (1..=10)
        .map(|index| {
            let inverter = Inverter {
                hidden_limit_percent: 40.0,
                ..list_inverters()[index as usize % 6]
            };
            create_model_with_inverter(index * index * 30, 50.0, inverter)
        })
        .collect();
    let mut bank = BatteryBank::new(models.clone());
    bank.start_sampling(from_millis(10));
    let (mut expected, mut samples) = (Vec::new(), Vec::new());
    for tick in 1..=10_000 {
        if rng.random_bool(0.1) {
            let index = rng.random_range(0..models.len());
            let now = Instant(tick * 10_000 - rng.random_range(0..10_000));
            if rng.random_bool(0.1) {
                let is_active = rng.random_bool(0.3);
                models[index].set_misbehavior(now, Misbehavior::Trip, is_active);
                bank.set_misbehavior(index, now, Misbehavior::Trip, is_active);
            } else {
                let power = Power(rng.random_range(-800_000..800_000));
                models[index].set_power(now, power);
                bank.set_power(index, now, power);
            }
        }
        let now = from_millis(tick * 10);
        models.iter_mut().for_each(|model| model.advance(now));
        expected.push((
            now,
            models.iter().map(BatteryModel::get_power).sum::<Power>(),
        ));
        if tick % 250 == 0 {
            samples.extend(bank.drain_power_samples(now));
        }
    }
    assert!(
        models
            .iter()
            .any(|model| model.get_violations().charge_count > 0)
    );
    assert_eq!(samples.len(), expected.len());
    for (sample, (time, power)) in samples.iter().zip(expected) {
        assert_eq!(sample.time, time);
        // Each of the 10 reference values and the sample is rounded to 1 W.
        assert_near(sample.total_power.0 as f64, power.0 as f64, 5.5);
    }
}

#[test]
fn inverter_misbehaviors_change_the_power_until_deactivated() {
    for (misbehavior, expected_power, expected_operating) in [
        (Misbehavior::Trip, 0, Some(false)),
        (Misbehavior::Derate { percent: 25.0 }, 180_000, Some(true)),
        (Misbehavior::IgnoreSetpoint, 0, Some(true)),
        (Misbehavior::StopAnswering, 0, None),
    ] {
        let mut model = create_model(1_000_000, 50.0);
        hold_power(&mut model, 0..1, 500_000);
        model.set_misbehavior(from_millis(1_000), misbehavior, true);
        hold_power(&mut model, 1..4, 600_000);
        assert_eq!(model.get_power(), Power(expected_power), "{misbehavior:?}");
        assert_eq!(
            model
                .get_reading(create_offset())
                .map(|reading| reading.is_operating),
            expected_operating
        );
        model.set_misbehavior(from_millis(4_000), misbehavior, false);
        hold_power(&mut model, 4..5, 600_000);
        assert_eq!(get_reading(&model).power, Power(600_000));
        assert_eq!(model.get_violations(), LimitViolations::default());
    }
}

#[test]
fn charge_misbehaviors_change_only_the_reading() {
    let mut model = create_model(1_000_000, 47.678);
    for (misbehavior, is_active, expected_percent) in [
        (Misbehavior::ZeroCharge, true, 0.0),
        (Misbehavior::ZeroCharge, false, 47.68),
        (Misbehavior::CoarseCharge { step_percent: 1.0 }, true, 48.0),
    ] {
        model.set_misbehavior(from_millis(0), misbehavior, is_active);
        assert_eq!(
            get_reading(&model).charge,
            create_offset().apply(TrueCharge::from_percent(expected_percent))
        );
        assert_near(model.get_charge().expose_percent(), 47.678, 1e-9);
    }
}

#[test]
fn meter_misbehaviors_change_only_the_registers() {
    // The true count is 59,990 Wh at 300 s, 69,990 Wh at 350 s and 139,990 Wh at 700 s.
    for (misbehavior, expected_wh) in [
        (Misbehavior::ZeroMeter, [0.0, 139_990.0]),
        (Misbehavior::MeterReset, [10_000.0, 80_000.0]),
        (
            Misbehavior::MeterRollover,
            [69_990.0 - 65_536.0, 139_990.0 - 65_536.0],
        ),
    ] {
        let mut model = create_model(1_000_000, 50.0);
        hold_power(&mut model, 0..300, 720_000);
        model.set_misbehavior(from_millis(300_000), misbehavior, true);
        hold_power(&mut model, 300..350, 720_000);
        assert_near(
            get_reading(&model).discharged_energy.0 as f64,
            expected_wh[0],
            1.0,
        );
        model.set_misbehavior(from_millis(350_000), misbehavior, false);
        hold_power(&mut model, 350..700, 720_000);
        assert_near(
            get_reading(&model).discharged_energy.0 as f64,
            expected_wh[1],
            1.0,
        );
        assert_near(model.get_net_energy_wh(), 139_990.0, 1e-3);
    }
}

/// Returns the first millisecond at which the power falls, after one write with a timeout of 3 s.
fn find_expiry_ms(revert_timer: RevertTimer, write_ms: u64) -> u64 {
    let inverter = Inverter {
        revert_timer,
        ..Inverter::IDEAL
    };
    let mut model = create_model_with_inverter(1_000_000, 50.0, inverter)
        .with_revert_timeout(Duration::from_secs(3));
    model.set_power(from_millis(write_ms), Power(360_000));
    let mut times_ms = write_ms + 1_000..write_ms + 10_000;
    let expiry_ms = times_ms.find(|time_ms| {
        model.advance(from_millis(*time_ms));
        model.get_power() < Power(360_000)
    });
    expiry_ms.unwrap()
}

#[test]
fn inexact_timers_expire_on_a_free_running_tick() {
    for (timer, period_ms, expected_ms) in [
        (RevertTimer::Exact, 1, 3_001..=3_001),
        (RevertTimer::WholeSeconds, 1_000, 2_001..=3_001),
        (RevertTimer::Late { max_delay_s: 2.0 }, 2_000, 3_001..=5_001),
    ] {
        let phase_ms = find_expiry_ms(timer, 0) % period_ms;
        let durations_ms = (0..2_000).step_by(50).map(|write_ms| {
            let expiry_ms = find_expiry_ms(timer, write_ms);
            assert_eq!(expiry_ms % period_ms, phase_ms, "{timer:?}");
            expiry_ms - write_ms
        });
        let durations_ms: Vec<_> = durations_ms.collect();
        let (shortest_ms, longest_ms) = expected_ms.into_inner();
        assert!((shortest_ms..=shortest_ms + 50).contains(durations_ms.iter().min().unwrap()));
        assert!((longest_ms - 50..=longest_ms).contains(durations_ms.iter().max().unwrap()));
    }
}

#[test]
fn power_cycle_drops_the_power_at_once_until_the_next_write() {
    let mut model = create_model(1_000_000, 50.0);
    model.set_power(from_millis(0), Power(360_000));
    model.set_misbehavior(from_millis(200), Misbehavior::PowerCycle, true);
    for time_ms in [200, 600] {
        model.advance(from_millis(time_ms));
        assert_eq!(model.get_power(), Power::ZERO);
    }
    hold_power(&mut model, 1..2, 100_000);
    assert_eq!(model.get_power(), Power(100_000));
}
