use super::*;
use nexbridge_types::{Energy, Nameplate, OffsetCharge, Power, SecretKey};

/// The register counts 200 Wh a second at this power.
const POWER_W: i64 = 720_000;

fn build_limits() -> Limits {
    Limits::new(&Nameplate {
        capacity: Energy(720_000),
        max_charge: Power(POWER_W),
        max_discharge: Power(POWER_W),
    })
}

/// Levels of different `time_ms` are over 100 points apart, so the meter ignores their change.
fn build_unknown_charge(time_ms: u64) -> MaskedCharge {
    MaskedCharge((time_ms as i64) << 20)
}

/// Feeds `(second, value)` to the discharge register. A restart precedes each gap of over 3 s.
fn measure_samples_wh(samples: impl IntoIterator<Item = (i64, i64)>, power_w: i64) -> i64 {
    let readings = (samples.into_iter()).map(|(second, wh)| (second, power_w, [wh, 7_000_000]));
    measure_registers_wh(readings)[0]
}

/// Measures 100 s of full power. `distort` maps the second and the true value to the shown one.
fn measure_wh(start_wh: i64, distort: impl Fn(i64, i64) -> i64) -> i64 {
    let samples = (0..=100).map(|second| (second, distort(second, start_wh + 200 * second)));
    measure_samples_wh(samples, POWER_W)
}

#[test]
fn glitch_of_any_duration_changes_nothing() {
    for start_wh in [100, 5_000_000] {
        for glitch_wh in [0, 1, i64::from(u32::MAX), i64::MAX, -1] {
            for seconds in [10..11, 10..14, 10..70, 90..101] {
                let distort = |second, wh| {
                    if seconds.contains(&second) {
                        glitch_wh
                    } else {
                        wh
                    }
                };
                let measured_wh = measure_wh(start_wh, distort);
                assert_eq!(measured_wh, 20_000, "{start_wh} {glitch_wh} {seconds:?}");
            }
        }
    }
}

#[test]
fn zero_baseline_books_no_jump_even_after_a_day() {
    let samples = (0..86_400).map(|second| (second, if second < 2 { 0 } else { 5_000_000 }));
    assert_eq!(measure_samples_wh(samples, 0), 0);
}

#[test]
fn rollover_is_exact_although_the_power_reading_is_not() {
    for modulus in [1 << 16, 1 << 32, 100_000_000] {
        let samples = (0..=100).map(|second| (second, (modulus - 4_050 + 200 * second) % modulus));
        assert_eq!(measure_samples_wh(samples.clone(), 705_000), 20_000);
        let with_outage = samples.filter(|(second, _)| !(10..40).contains(second));
        // The 2,250 Wh before a short register wraps cannot be told from a reset.
        let expected_wh = if modulus == 1 << 16 {
            20_000 - 2_250
        } else {
            20_000
        };
        assert_eq!(measure_samples_wh(with_outage, 705_000), expected_wh);
    }
}

#[test]
fn reset_loses_nothing() {
    for start_wh in [100, 5_000_000] {
        for reset_s in [3, 50] {
            let distort = |second, wh| match second - reset_s {
                ..0 => wh,
                age_s => 150 + 200 * age_s,
            };
            assert_eq!(
                measure_wh(start_wh, distort),
                20_000,
                "{start_wh} {reset_s}"
            );
        }
        let reset_behind_zeros = (0..=100).map(|second| match second {
            ..10 => (second, POWER_W, [start_wh + 200 * second, 7_000_000]),
            10..60 => (second, POWER_W, [0, 0]),
            _ => (second, POWER_W, [200 * (second - 15), 0]),
        });
        assert_eq!(measure_registers_wh(reset_behind_zeros), [20_000, 0]);
    }
}

#[test]
fn reset_during_an_outage_counts_from_zero() {
    for old_wh in (5_000_000..5_100_000).step_by(7_001) {
        let samples = [(0, old_wh)]
            .into_iter()
            .chain((60..70).map(|second| (second, 900)));
        assert_eq!(measure_samples_wh(samples, 0), 900, "{old_wh}");
    }
}

#[test]
fn restart_before_a_reset_is_confirmed_keeps_its_count() {
    let samples = [(0, 5_000_000), (60, 900), (61, 900), (65, 900), (66, 900)];
    assert_eq!(measure_samples_wh(samples, 0), 900);
}

#[test]
fn reset_during_an_outage_is_no_rollover_and_no_step_back() {
    assert_eq!(measure_samples_wh([(0, 60_000), (60, 500)], 0), 500);
    assert_eq!(measure_samples_wh([(0, 9_000), (60, 5_000)], 0), 5_000);
}

#[test]
fn new_register_that_counts_behind_zero_readings_loses_nothing() {
    assert_eq!(
        measure_wh(0, |second, wh| if second < 80 { 0 } else { wh }),
        20_000
    );
}

#[test]
fn power_reading_does_not_override_a_register_that_continues() {
    for power_w in [0, 360_000, 1_000_000, -POWER_W, i64::MAX, i64::MIN] {
        let samples = (0..=100).map(|second| (second, 5_000_000 + 200 * second));
        assert_eq!(measure_samples_wh(samples, power_w), 20_000);
    }
    assert_eq!(measure_wh(0, |_, wh| wh / 1_000 * 1_000), 20_000);
}

#[test]
fn step_back_counts_no_range_twice() {
    for step_wh in [201, 250, 900, 4_000] {
        let distort = |second, wh| if second > 50 { wh - step_wh } else { wh };
        assert_eq!(measure_wh(5_000_000, distort), 20_000 - step_wh);
        let stale_reading = |second, wh| if second == 50 { wh - step_wh } else { wh };
        assert_eq!(measure_wh(5_000_000, stale_reading), 20_000);
    }
}

#[test]
fn replaced_meter_books_no_jump() {
    for jump_wh in [-5_005_000, -3_000_000, 3_000_000] {
        let distort = |second, wh| if second > 50 { wh + jump_wh } else { wh };
        assert_eq!(measure_wh(5_000_000, distort), 20_000);
    }
}

/// Feeds `(second, power_w, [discharged_wh, charged_wh])`, with a restart before each gap of over 3 s.
fn measure_registers_wh(readings: impl IntoIterator<Item = (i64, i64, [i64; 2])>) -> [i64; 2] {
    let mut bill = None;
    for (second, power_w, values_wh) in readings {
        let (time, reading) = (
            FleetTime(second as u64 * 1_000),
            build_reading(power_w, values_wh),
        );
        let charge = build_unknown_charge(time.0);
        let bill = bill
            .get_or_insert_with(|| Bill::new(build_sample(time, &reading, charge), build_limits()));
        bill.restart_before(time);
        bill.handle_reading(time, &reading, charge);
    }
    bill.unwrap().total.to_array()
}

fn build_reading(power_w: i64, [discharged_wh, charged_wh]: [i64; 2]) -> BatteryReading {
    BatteryReading {
        power: Power(power_w),
        discharged_energy: Energy(discharged_wh),
        charged_energy: Energy(charged_wh),
        ..BatteryReading::default()
    }
}

#[test]
fn register_replaces_the_estimate_after_restarts_during_zero_readings() {
    let seconds = (0..30).chain(90..100).chain(104..=120);
    let readings = seconds.map(|second| match second {
        10..110 => (second, 700_000, [0, 0]),
        _ => (second, 700_000, [5_000_000 + 200 * second, 7_000_000]),
    });
    assert_eq!(measure_registers_wh(readings), [24_000, 0]);
}

#[test]
fn zero_readings_of_a_new_meter_are_no_reset_although_the_power_reads_high() {
    let readings = (0..=50).map(|second| match second {
        2..40 => (second, 740_000, [0, 0]),
        _ => (second, 740_000, [200 * second, 0]),
    });
    assert_eq!(measure_registers_wh(readings), [10_000, 0]);
}

#[test]
fn zeros_are_a_reset_only_if_they_end_when_the_battery_starts_to_move() {
    for (first_value_s, offset_wh) in [(20, 0), (23, 60)] {
        let readings = (0..30).map(|second| {
            let power_w = if second < 20 { 0 } else { POWER_W };
            let value_wh = match second {
                0 => 60,
                _ if second < first_value_s => 0,
                _ => offset_wh + 100 + 200 * (second - 20),
            };
            (second, power_w, [value_wh, 0])
        });
        assert_eq!(measure_registers_wh(readings), [1_900, 0], "{offset_wh}");
    }
}

#[test]
fn count_from_zero_to_the_old_value_is_a_reset_although_the_charge_level_is_constant() {
    let baseline = Sample::new(FleetTime(0), [60, 0].into(), MaskedCharge(0));
    let mut bill = Bill::new(baseline, build_limits());
    for (time_ms, power_w, value_wh) in [(1_000, 0, 0), (2_000, POWER_W, 60)] {
        let reading = build_reading(power_w, [value_wh, 0]);
        bill.handle_reading(FleetTime(time_ms), &reading, MaskedCharge(0));
    }
    assert_eq!(bill.total.discharged_wh, 60);
}

#[test]
fn decrease_of_one_register_reveals_the_reset_of_the_other() {
    for charged_wh in [0, 300] {
        let later = (60..80).map(|second| (second, 0, [9_000, charged_wh]));
        let readings = [(0, 0, [6_000, 4_000])].into_iter().chain(later);
        assert_eq!(measure_registers_wh(readings), [9_000, charged_wh]);
    }
}

#[test]
fn one_zero_register_after_a_long_outage_is_no_reset_of_the_other() {
    let later = (0..20).map(|second| (10_000_000 + second, 0, [5_000_100, 0]));
    let readings = [(0, 0, [5_000_000, 6_000_000])].into_iter().chain(later);
    assert_eq!(measure_registers_wh(readings), [100, 0]);
}

#[test]
fn register_that_stays_zero_after_a_reset_counts_from_zero_after_a_restart() {
    let after_reset = (1..10).map(|second| (second, POWER_W, [200 * second, 0]));
    let readings = ([(0, POWER_W, [50_000, 2_500])]
        .into_iter()
        .chain(after_reset))
    .chain([(60, 0, [1_800, 5_000])]);
    assert_eq!(measure_registers_wh(readings), [1_800, 5_000]);
}

#[test]
fn reset_during_a_reversal_is_not_counted_again_after_a_restart() {
    let charging = (2..20).map(|second| (second, -POWER_W, [4, 200 * (second - 1)]));
    let readings = [(0, POWER_W, [15, 0]), (1, 20_000, [4, 0])]
        .into_iter()
        .chain(charging)
        .chain([(60, 0, [4, 3_700])]);
    assert_eq!(measure_registers_wh(readings)[1], 3_700);
}

#[test]
fn reset_bills_no_energy_that_only_a_late_power_reading_has_shown() {
    // The battery reverses at 5 s, and the power register shows that 2 s later.
    let readings = (0..30).map(|second| {
        let power_w = if second < 7 { -POWER_W } else { POWER_W / 10 };
        let values_wh = match second {
            ..=5 => [5_000_000, 7_000_000 + 200 * second],
            6..20 => [5_000_000 + 20 * (second - 5), 7_001_000],
            _ => [20 * (second - 19), 0],
        };
        (second, power_w, values_wh)
    });
    assert_eq!(measure_registers_wh(readings), [480, 1_000]);
}

#[test]
fn count_after_a_reset_is_no_return_to_a_small_former_value() {
    let readings = [
        (0, 0, [400, 50]),
        (1, 0, [0, 0]),
        (2, -POWER_W / 3, [0, 10]),
        (3, -POWER_W, [0, 205]),
        (4, -POWER_W, [0, 405]),
    ];
    assert_eq!(measure_registers_wh(readings), [0, 405]);
}

#[test]
fn noisy_power_bills_nothing_to_a_register_that_has_never_counted() {
    let readings = (0..=100).map(|second| (second, 8_000 * (second % 2), [0, 50 + second]));
    assert_eq!(measure_registers_wh(readings), [0, 100]);
}

#[test]
fn rollover_that_fits_the_power_is_preferred_to_a_reset_that_needs_a_peak() {
    let power = Power(28_800_000);
    let limits = Limits::new(&Nameplate {
        capacity: Energy(38_500_000),
        max_charge: power,
        max_discharge: power,
    });
    let baseline = Sample::new(
        FleetTime(0),
        [203_000, 9_000].into(),
        build_unknown_charge(0),
    );
    let mut bill = Bill::new(baseline, limits);
    for (time_ms, value_wh) in [(0, 203_000), (1_000, 211_000), (2_000, 219_000 % 65_536)] {
        let reading = build_reading(power.0, [value_wh, 9_000]);
        bill.handle_reading(FleetTime(time_ms), &reading, build_unknown_charge(time_ms));
    }
    assert_eq!(bill.total.discharged_wh, 16_000);
}

/// Measures 20 minutes without readings, in which the stored energy decreases by `decrease_wh`.
fn measure_gap_wh(start_wh: [i64; 2], end_wh: [i64; 2], decrease_wh: i64) -> [i64; 2] {
    let baseline = Sample::new(FleetTime(0), start_wh.into(), mask_level(0));
    measure_gap_after_wh(baseline, end_wh, decrease_wh)
}

fn mask_level(decrease_wh: i64) -> MaskedCharge {
    ChargeMask::from_secret(&SecretKey::from_bytes([7; 32])).mask_charge(
        OffsetCharge::from_percent(50.0 - decrease_wh as f64 / 7_200.0),
    )
}

fn measure_gap_after_wh(baseline: Sample, end_wh: [i64; 2], decrease_wh: i64) -> [i64; 2] {
    let mut bill = Bill::new(baseline, build_limits());
    for second in 1_200..1_210 {
        let (time, reading) = (FleetTime(second * 1_000), build_reading(0, end_wh));
        bill.handle_reading(time, &reading, mask_level(decrease_wh));
    }
    bill.total.to_array()
}

/// The same for registers of which the site has seen one roll over.
fn measure_narrow_gap_wh(start_wh: [i64; 2], end_wh: [i64; 2], decrease_wh: i64) -> [i64; 2] {
    let baseline = Sample::new(FleetTime(0), [65_500, 9].into(), mask_level(0));
    let mut bill = Bill::new(baseline, build_limits());
    for (time_ms, value_wh) in [(0, 65_500), (1_000, 164)] {
        let reading = build_reading(POWER_W, [value_wh, 9]);
        bill.handle_reading(FleetTime(time_ms), &reading, mask_level(0));
    }
    let mut sample = bill.meter.get_sample();
    (0..2).for_each(|index| sample.registers[index].value_wh = start_wh[index]);
    measure_gap_after_wh(sample, end_wh, decrease_wh)
}

#[test]
fn charge_level_distinguishes_an_unobserved_rollover_from_a_reset() {
    assert_eq!(measure_gap_wh([50_000, 0], [9_000, 0], 26_000), [24_536, 0]);
    assert_eq!(measure_gap_wh([50_000, 0], [9_000, 0], 10_000), [9_000, 0]);
    let (start_wh, end_wh) = ([7_000, 46_000], [37_000, 25_000]);
    assert_eq!(measure_gap_wh(start_wh, end_wh, -11_000), [30_000, 44_536]);
    assert_eq!(measure_gap_wh(start_wh, end_wh, 15_000), end_wh);
}

#[test]
fn unobserved_rollovers_are_exact_for_any_energy_and_efficiency() {
    for energy_wh in (1_000..240_000).step_by(3_571) {
        let end_wh = (20_000 + energy_wh) % 65_536;
        for efficiency_percent in [92, 98] {
            let decrease_wh = energy_wh * 100 / efficiency_percent;
            let measured_wh = measure_narrow_gap_wh([20_000, 300], [end_wh, 300], decrease_wh);
            assert_eq!(measured_wh, [energy_wh, 0]);
            let increase_wh = energy_wh * efficiency_percent / 100;
            let measured_wh = measure_narrow_gap_wh([300, 20_000], [300, end_wh], -increase_wh);
            assert_eq!(measured_wh, [0, energy_wh]);
        }
    }
}

/// The increase of 4,464 Wh is plausible too. The stored sample lacks the width, like one of an earlier release.
#[test]
fn first_rollover_of_a_16_bit_register_in_an_outage_is_exact() {
    let baseline = Sample::new(FleetTime(0), [20_000, 300].into(), mask_level(0));
    let mut bill = Bill::new(baseline, build_limits());
    let reading = BatteryReading {
        has_narrow_energy_registers: true,
        ..build_reading(0, [24_464, 300])
    };
    bill.handle_reading(FleetTime(1_200_000), &reading, mask_level(73_000));
    assert_eq!(bill.total.to_array(), [70_000, 0]);

    // A process with an empty disk reads the meter first, and gets the baseline later.
    let increase = Meter::measure_gap(baseline, bill.meter.get_sample(), build_limits());
    assert_eq!(increase.billed.to_array(), [70_000, 0]);
}

/// The readings equal those of `level_jump_in_an_outage_adds_no_rollover_to_low_counts`.
#[test]
#[should_panic(expected = "left: [4464, 0]")]
fn known_issue_first_rollover_of_a_register_that_is_declared_wide() {
    assert_eq!(
        measure_gap_wh([20_000, 300], [24_464, 300], 73_000),
        [70_000, 0]
    );
}

#[test]
fn charge_level_adds_no_rollover_to_a_wide_or_constant_register() {
    for decrease_wh in [69_000, -62_000, 360_000] {
        let measured_wh = measure_gap_wh([70_000, 80_000], [70_100, 80_100], decrease_wh);
        assert_eq!(measured_wh, [100, 100]);
        assert_eq!(measure_gap_wh([500, 300], [500, 300], decrease_wh), [0, 0]);
    }
}

#[test]
fn self_discharge_does_not_turn_a_step_back_into_a_reset() {
    let measured_wh = measure_gap_wh([200_000, 200_000], [199_900, 199_900], 20_500);
    assert_eq!(measured_wh, [0, 0]);
}

#[test]
fn charge_change_beyond_the_rating_adds_no_rollover() {
    assert_eq!(
        measure_narrow_gap_wh([500, 300], [600, 300], 690_000),
        [100, 0]
    );
}

#[test]
fn coarse_charge_level_adds_no_rollover() {
    let mut baseline = Sample::new(FleetTime(0), [600, 0].into(), mask_level(0));
    (baseline.registers[0].is_narrow, baseline.charge_step) = (true, 10_000_000);
    assert_eq!(measure_gap_after_wh(baseline, [700, 0], 30_000), [100, 0]);
}

/// A reset gives 30,000 Wh and a rollover 35,536 Wh. The level is 4 kWh off, which is within its step.
#[test]
#[should_panic(expected = "left: [30000, 0]")]
fn unobserved_rollover_is_exact_although_a_reset_fits_the_level_too() {
    assert_eq!(
        measure_gap_wh([60_000, 0], [30_000, 0], 33_400),
        [35_536, 0]
    );
}

/// A pulse between two power readings moves 7 Wh. A register that restarts at 7 Wh gives the same readings.
#[test]
#[should_panic(expected = "left: [0, 0]")]
fn known_issue_few_wh_after_zeros_when_a_pulse_follows_a_reset() {
    let readings = [
        (0, 0, [360, 0]),
        (1, 0, [0, 0]),
        (2, 0, [0, 0]),
        (3, -300, [0, 7]),
    ];
    assert_eq!(measure_registers_wh(readings), [0, 7]);
}

/// The count from zero passes the former value while the power register is late, and is taken for that value's return.
#[test]
#[should_panic(expected = "left: [7, 0]")]
fn known_issue_few_wh_after_zeros_when_a_new_meter_is_reset() {
    let values_wh = [[19, 2], [0, 0], [0, 0], [6, 0], [16, 0], [26, 0]];
    let readings = (0..).zip(values_wh).map(|(second, wh)| (second, -600, wh));
    assert_eq!(measure_registers_wh(readings), [26, 0]);
}

/// The battery is idle, and the register returns to its value. The noise of the power readings explains a count from zero.
#[test]
#[should_panic(expected = "left: [0, 2]")]
fn known_issue_few_wh_after_zeros_when_the_power_is_noisy() {
    let readings = [
        (0, 0, [0, 2]),
        (1, 300, [0, 0]),
        (2, -4_500, [0, 0]),
        (3, 8_000, [0, 2]),
    ];
    assert_eq!(measure_registers_wh(readings), [0, 0]);
}
