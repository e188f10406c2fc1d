use super::*;
use nexbridge_types::{Energy, Power};

/// The register counts 200 Wh a second at this power.
const POWER_W: i64 = 720_000;

fn build_limits() -> Limits {
    Limits::new(&Nameplate {
        capacity: Energy(720_000),
        max_charge: Power(POWER_W),
        max_discharge: Power(POWER_W),
    })
}

/// Feeds `(second, value)` to the discharge register. A restart precedes each gap of over 3 s.
fn measure_samples_wh(samples: impl IntoIterator<Item = (i64, i64)>, power_w: i64) -> i64 {
    let (mut meter, mut earlier_wh) = (None::<Meter>, 0);
    for (second, value_wh) in samples {
        let reading = BatteryReading {
            power: Power(power_w),
            discharged_energy: Energy(value_wh),
            charged_energy: Energy(7_000_000),
            ..BatteryReading::default()
        };
        let (time, registers) = (FleetTime(second as u64 * 1_000), read_registers(&reading));
        let meter = meter.get_or_insert_with(|| Meter::new(Sample { time, registers }));
        if time.0 > meter.time.0 + 3_000 {
            earlier_wh += meter.get_total().discharged_wh;
            *meter = Meter::new(meter.get_sample());
        }
        meter.handle_reading(time, &reading, build_limits());
    }
    earlier_wh + meter.unwrap().get_total().discharged_wh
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
        let reset_behind_zeros = |second, wh| match second {
            ..10 => wh,
            10..60 => 0,
            _ => 200 * (second - 15),
        };
        assert_eq!(measure_wh(start_wh, reset_behind_zeros), 20_000);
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
