use super::*;
use nexbridge_types::{Energy, Nameplate, OffsetCharge, Power};

fn build_limits() -> Plausibility {
    Plausibility::new(&Nameplate {
        capacity: Energy(1_000_000),
        max_charge: Power(720_000),
        max_discharge: Power(720_000),
    })
}

/// Feeds one value per second to a 720 kW battery's register, which counts 200 Wh a second.
fn measure_total_wh(values_wh: impl IntoIterator<Item = i64>) -> i64 {
    measure_total_at_power_wh(values_wh, 720_000)
}

fn measure_total_at_power_wh(values_wh: impl IntoIterator<Item = i64>, power_w: i64) -> i64 {
    let mut meter = Meter::new(Instant(0), build_limits());
    for (value_wh, second) in values_wh.into_iter().zip(0..) {
        let reading = build_reading(power_w, [value_wh, 7_000_000]);
        meter.handle_reading(Instant(second * 1_000_000), &reading, build_limits());
    }
    meter.get_registered_wh()
}

fn build_reading(power_w: i64, [discharged_wh, charged_wh]: Registers) -> BatteryReading {
    BatteryReading {
        charge: OffsetCharge::from_percent(50.0),
        power: Power(power_w),
        power_step: Power(1),
        discharged_energy: Energy(discharged_wh),
        charged_energy: Energy(charged_wh),
        ..BatteryReading::default()
    }
}

fn count_from(start_wh: i64) -> impl Iterator<Item = (i64, i64)> {
    (0..=100).map(move |second| (second, start_wh + 200 * second))
}

#[test]
fn glitch_of_any_duration_changes_nothing() {
    for start_wh in [100, 5_000_000] {
        for glitch_wh in [0, 1, i64::from(u32::MAX), i64::MAX, -1] {
            for duration_s in [1, 4, 60] {
                let values = count_from(start_wh).map(|(second, value_wh)| {
                    let is_glitch = (10..10 + duration_s).contains(&second);
                    if is_glitch { glitch_wh } else { value_wh }
                });
                assert_eq!(measure_total_wh(values), 20_000, "{glitch_wh} {duration_s}");
            }
        }
    }
}

#[test]
fn register_that_first_counts_while_the_meter_reads_zero_loses_nothing() {
    let mut meter = Meter::new(Instant(0), build_limits());
    for (second, charged_wh) in count_from(0) {
        let registers = match second {
            1..80 => [0, 0],
            _ => [3_000, charged_wh],
        };
        let reading = build_reading(-720_000, registers);
        meter.handle_reading(Instant(second as u64 * 1_000_000), &reading, build_limits());
        assert_eq!(meter.get_provisional_wh(), -charged_wh);
    }
    assert_eq!(meter.get_registered_wh(), -20_000);
}

#[test]
fn glitch_in_first_reading_is_not_the_baseline() {
    let values =
        count_from(5_000_000).map(|(second, value_wh)| if second < 2 { 0 } else { value_wh });
    assert_eq!(measure_total_wh(values), 19_600);
}

#[test]
fn reset_after_the_first_reading_keeps_that_baseline() {
    let mut meter = Meter::new(Instant(0), build_limits());
    for (second, value_wh) in count_from(-50).take(10) {
        let value_wh = if second == 0 { 5_000_000 } else { value_wh };
        let reading = build_reading(720_000, [value_wh, 7_000_000]);
        meter.handle_reading(Instant(second as u64 * 1_000_000), &reading, build_limits());
    }
    assert_eq!(
        meter.get_ends().unwrap()[0].registers,
        [5_000_000, 7_000_000]
    );
    assert_eq!(meter.get_registered_wh(), 1_800);
}

#[test]
fn rollover_is_exact_although_the_power_reading_is_not() {
    for modulus in [1 << 16, 1 << 32, 100_000_000] {
        let values = count_from(modulus - 4_050).map(|(_, value_wh)| value_wh % modulus);
        assert_eq!(measure_total_at_power_wh(values, 705_000), 20_000);
    }
}

#[test]
fn reset_while_the_meter_reads_zero_loses_nothing() {
    // The young register is past its old value when it can be read again.
    for start_wh in [100, 5_000_000] {
        let values = count_from(start_wh).map(|(second, value_wh)| match second {
            ..10 => value_wh,
            10..60 => 0,
            _ => 200 * (second - 15),
        });
        assert_eq!(measure_total_wh(values), 20_000);
    }
}

#[test]
fn power_reading_does_not_override_a_register_that_continues() {
    for power_w in [0, 360_000, 1_000_000, -720_000, i64::MAX, i64::MIN] {
        let values = count_from(5_000_000).map(|(_, value_wh)| value_wh);
        assert_eq!(measure_total_at_power_wh(values, power_w), 20_000);
    }
    // The battery stops between the first readings of a young register.
    assert_eq!(measure_total_wh([10, 60, 70, 270]), 260);
    let coarse_values = count_from(0).map(|(_, value_wh)| value_wh / 1_000 * 1_000);
    assert_eq!(measure_total_wh(coarse_values), 20_000);
}

#[test]
fn reset_loses_nothing() {
    for reset_s in [3, 50] {
        let values = count_from(100).map(|(second, value_wh)| {
            if second < reset_s {
                value_wh
            } else {
                150 + 200 * (second - reset_s)
            }
        });
        assert_eq!(measure_total_wh(values), 20_000);
    }
}

#[test]
fn rollback_counts_no_range_twice() {
    for start_wh in [0, 5_000_000] {
        for rollback_wh in [201, 250, 900, 4_000] {
            let values = count_from(start_wh)
                .map(|(second, value_wh)| value_wh - if second > 50 { rollback_wh } else { 0 });
            assert_eq!(measure_total_wh(values), 20_000 - rollback_wh);
        }
    }
}

#[test]
fn stale_reading_changes_nothing() {
    for start_wh in [0, 5_000_000] {
        for lag_wh in [201, 250, 900, 9_000] {
            let values = count_from(start_wh)
                .map(|(second, value_wh)| value_wh - if second == 50 { lag_wh } else { 0 });
            assert_eq!(measure_total_wh(values), 20_000, "{start_wh} {lag_wh}");
        }
    }
}

#[test]
fn fall_to_more_than_the_measured_power_explains_is_no_reset() {
    // At 36 kW the register counts 10 Wh a second. The rating would explain 250 Wh.
    let values = (0..=100).map(|second| match second {
        ..50 => 5_000_000 + 10 * second,
        _ => 250 + 10 * (second - 50),
    });
    assert_eq!(measure_total_at_power_wh(values, 36_000), 1_000);
}

#[test]
fn replaced_meter_books_no_jump() {
    for jump_wh in [-5_005_000, -3_000_000, 3_000_000] {
        let values = count_from(5_000_000)
            .map(|(second, value_wh)| value_wh + if second > 50 { jump_wh } else { 0 });
        assert_eq!(measure_total_wh(values), 20_000);
    }
}

#[test]
fn blank_readings_soon_after_a_reset_keep_its_count() {
    // The old value is within the error of the estimate for the blank readings.
    let mut meter = Meter::new(Instant(0), build_limits());
    for second in 0..=100 {
        let value_wh = match second {
            0..2 => 100 + 200 * second,
            2..4 | 90.. => 200 * (second - 1) - 100,
            _ => 0,
        };
        let reading = build_reading(720_000, [value_wh, 0]);
        meter.handle_reading(Instant(second as u64 * 1_000_000), &reading, build_limits());
    }
    assert_eq!(meter.get_registered_wh(), 20_000);
}

#[test]
fn register_has_an_age_only_while_it_counts() {
    let mut meter = Meter::new(Instant(0), build_limits());
    let ages_s = [(0, 0), (1, 200), (2, 400), (3, 400)].map(|(second, charged_wh)| {
        let reading = build_reading(-720_000, [9_000, charged_wh]);
        meter.handle_reading(Instant(second * 1_000_000), &reading, build_limits());
        meter.compute_register_age().map(|age| age.as_secs())
    });
    assert_eq!(ages_s, [None, Some(1), Some(2), None]);
}

#[test]
fn reset_of_a_young_register_at_zero_power_shows_in_the_other_register() {
    // The step in power explains any increase up to 200 Wh, and so also one of 50 Wh.
    let readings = [
        (0, [50, 100]),
        (0, [50, 100]),
        (0, [0, 0]),
        (-720_000, [0, 150]),
    ];
    let mut meter = Meter::new(Instant(0), build_limits());
    for ((power_w, registers), second) in readings.into_iter().zip(0..) {
        let reading = build_reading(power_w, registers);
        meter.handle_reading(Instant(second * 1_000_000), &reading, build_limits());
    }
    assert_eq!(meter.get_provisional_wh(), -150);
}

#[test]
fn reset_of_a_young_register_stays_known_after_the_other_register_confirms_it() {
    // The discharge register reads zero from the reset on, until one step takes it past 140 Wh.
    let charging = (1..=20).map(|second| (-36_000, [0, 10 * second]));
    let readings = [(-36_000, [140, 490]), (-36_000, [140, 500])]
        .into_iter()
        .chain(charging)
        .chain([(720_000, [150, 205]), (720_000, [350, 205])]);
    let mut meter = Meter::new(Instant(0), build_limits());
    for ((power_w, registers), second) in readings.zip(0..) {
        let reading = build_reading(power_w, registers);
        meter.handle_reading(Instant(second * 1_000_000), &reading, build_limits());
    }
    assert_eq!(meter.get_registered_wh(), 350 - 10 - 205);
}

#[test]
fn reset_of_a_young_register_between_consecutive_readings_shows_in_the_other_register() {
    // The reset follows the second reading, and the register has passed 150 Wh at the third.
    for (discharged_wh, elapsed_s, count_wh) in [(3_000, 1, 200), (3_000, 3, 600), (40, 2, 400)] {
        let readings = [
            (0, [discharged_wh, 0]),
            (1, [discharged_wh, 150]),
            (1 + elapsed_s, [0, count_wh]),
            (2 + elapsed_s, [0, count_wh + 200]),
        ];
        let mut meter = Meter::new(Instant(0), build_limits());
        for (second, registers) in readings {
            let reading = build_reading(-720_000, registers);
            meter.handle_reading(Instant(second * 1_000_000), &reading, build_limits());
        }
        let expected_wh = -(150 + count_wh + 200);
        assert_eq!(meter.get_provisional_wh(), expected_wh, "{elapsed_s} s");
    }
}

#[test]
fn glitch_of_one_register_does_not_change_the_count_of_the_other() {
    let mut meter = Meter::new(Instant(0), build_limits());
    for (second, charged_wh) in count_from(1_000) {
        let discharged_wh = if second % 10 == 1 { 0 } else { 3_000 };
        let reading = build_reading(-700_000, [discharged_wh, charged_wh]);
        meter.handle_reading(Instant(second as u64 * 1_000_000), &reading, build_limits());
    }
    assert_eq!(meter.get_provisional_wh(), -20_000);
}
