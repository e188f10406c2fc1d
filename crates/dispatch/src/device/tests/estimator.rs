use super::*;
use crate::OwnerLimits;
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::inverter::{Cause, Derate};

/// P1's deadline, less the time in which the fleet covers for a site's new offer.
const DEADLINE_S: f64 = 8.5;

fn get_discharge_derate(bench: &Bench) -> Option<Derate> {
    match bench.get_condition() {
        BatteryCondition::InService {
            discharge_derate, ..
        } => discharge_derate,
        other => panic!("expected a site in service, but it is {other:?}"),
    }
}

/// The time in which the inverter's ramp covers `share` of its rating.
fn compute_ramp_time_s(inverter: &Inverter, share: f64) -> f64 {
    100.0 * share / inverter.ramp_limit_percent_per_s
}

#[test]
fn working_inverters_deliver_their_share_and_stay_in_service_with_or_without_a_profile() {
    for inverter in INVERTERS {
        for profile in [Some(measure_profile(inverter)), None] {
            let mut bench = Bench::new(build_parameters(inverter, 2), profile);
            for (index, share) in [0.3, -0.3, 0.03, 0.0, -0.9, 0.9, -0.03]
                .repeat(2)
                .into_iter()
                .enumerate()
            {
                let ramp_time_s =
                    compute_ramp_time_s(&inverter, (share - bench.share / RATING).abs());
                bench.set_share(share);
                let mut is_in_service = true;
                let time_s = bench.measure_time_until(20.0 + ramp_time_s, |bench| {
                    is_in_service &= bench.get_condition() == IN_SERVICE;
                    (bench.get_power() / RATING - share).abs() <= 0.004 + 0.01 * share.abs()
                });
                let deadline_s = ramp_time_s + if profile.is_some() { 4.0 } else { 10.0 };
                assert!(
                    is_in_service && time_s < deadline_s,
                    "step {index} took {time_s} s: {inverter:?}, {profile:?}"
                );
            }
        }
    }
}

#[test]
fn gain_error_and_offset_are_corrected_in_time_without_a_profile() {
    for (gain, offset_percent) in [(0.97, 0.0), (1.03, 0.0), (1.0, 0.3)] {
        for share in [0.03, 0.33] {
            let inverter = Inverter {
                gain,
                offset_percent,
                ..Inverter::IDEAL
            };
            let mut bench = Bench::new(build_parameters(inverter, 1), None);
            for share in [share, -share, share] {
                bench.set_share(share);
                let time_s = bench.measure_response(10.0, share, 0.01 * share.abs());
                assert!(time_s < 9.0, "{time_s} s for {share} with {inverter:?}");
            }
        }
    }
}

#[test]
fn gain_that_differs_from_the_profile_is_corrected_and_is_no_limit() {
    for inverter in INVERTERS {
        let changed = Inverter {
            gain: inverter.gain - 0.03,
            ..inverter
        };
        let mut bench = Bench::new(
            build_parameters(changed, 1),
            Some(measure_profile(inverter)),
        );
        bench.set_share(0.5);
        let time_s = bench.measure_response(120.0, 0.5, 0.005);
        println!("gain step: {time_s} s for {inverter:?}");
        let deadline_s = 10.0 + 5.0 * inverter.reading_refresh_s;
        assert!(time_s < deadline_s, "{time_s} s for {inverter:?}");
        assert_eq!(bench.get_condition(), IN_SERVICE);
    }
}

#[test]
fn derate_is_offered_in_time_keeps_its_value_and_is_lifted() {
    for inverter in INVERTERS {
        for percent in [20.0, 47.0] {
            let mut bench = Bench::commission(inverter);
            bench.set_share(0.5);
            bench.run(15.0);
            let (derate, limit) = (Misbehavior::Derate { percent }, percent / 100.0);
            bench.set_misbehavior(derate, true);
            let time_s = bench.measure_response(300.0, limit, 0.006);
            println!("derate to {percent}%: {time_s} s for {inverter:?}");
            // A shortfall that a gain could explain needs a trial, which takes a second settling time.
            let deadline_s = if percent < 40.0 {
                DEADLINE_S
            } else {
                DEADLINE_S + 5.0 * inverter.reading_refresh_s
            };
            assert!(time_s < deadline_s, "{time_s} s for {inverter:?}");
            assert_eq!(
                get_discharge_derate(&bench).unwrap().cause,
                Cause::HiddenLimit
            );
            bench.set_misbehavior(derate, false);
            let time_s = bench.measure_response(30.0, 0.5, 0.006);
            println!("  lifted after {time_s} s");
            assert!(time_s < 10.0, "{time_s} s for {inverter:?}");
            assert_eq!(bench.get_condition(), IN_SERVICE);
        }
    }
}

#[test]
fn derate_during_an_interruption_of_a_ramp_limited_inverter_is_offered_in_time() {
    let mut bench = Bench::commission(RAMP_LIMITED);
    bench.set_share(0.9);
    bench.run(30.0);
    bench.set_misbehavior(Misbehavior::Derate { percent: 70.0 }, true);
    // The process is paused for longer than the revert timeout.
    bench.now += Duration::from_millis(1_100);
    let time_s = bench.measure_response(30.0, 0.7, 0.006);
    assert!(time_s < DEADLINE_S - 1.1, "{time_s} s");
}

#[test]
fn slow_ramp_into_a_hidden_limit_learns_it_and_keeps_the_gain() {
    for inverter in INVERTERS {
        let mut bench = Bench::commission(Inverter {
            hidden_limit_percent: 40.0,
            ..inverter
        });
        for step in 0..=600 {
            bench.share = f64::from(step) * 1e-3 * RATING;
            bench.run(0.2);
        }
        assert_eq!(bench.measure_response(5.0, 0.4, 0.004), 0.0, "{inverter:?}");
        bench.set_share(0.1);
        assert!(
            bench.measure_response(20.0, 0.1, 0.002) < 4.0,
            "{inverter:?}"
        );
    }
}

#[test]
fn ignored_or_overridden_setpoint_is_named_and_its_power_is_offered_until_it_ends() {
    for inverter in INVERTERS {
        for is_overridden in [false, true] {
            let mut bench = Bench::commission(inverter);
            bench.set_share(0.1);
            bench.run(10.0);
            bench.set_misbehavior(Misbehavior::IgnoreSetpoint, !is_overridden);
            bench.alter_write = |_| Power(-300_000);
            bench.run(20.0);
            let cause = Cause::IgnoresSetpoint;
            assert_eq!(
                bench.get_condition(),
                BatteryCondition::OutOfService { cause },
                "{inverter:?}"
            );
            let power = bench.get_power() / RATING;
            assert_eq!(
                bench.measure_response(100.0, power, 0.004),
                0.0,
                "{inverter:?}"
            );
            bench.set_misbehavior(Misbehavior::IgnoreSetpoint, false);
            bench.alter_write = |power| power;
            let time_s = bench.measure_response(60.0, 0.1, 0.003);
            println!("overridden {is_overridden}: back after {time_s} s for {inverter:?}");
            assert!(time_s < 30.0, "{time_s} s for {inverter:?}");
        }
    }
}

#[test]
fn reversed_sign_and_wrapping_register_latch_the_site_off_until_the_owner_clears_it() {
    type AlterReading = fn(&mut BatteryReading);
    type AlterWrite = fn(Power) -> Power;
    let cases: [(AlterWrite, AlterReading); 3] = [
        (|power| -power, |_| {}),
        (|power| power, |reading| reading.power = -reading.power),
        (
            |power| power,
            |reading| reading.power = Power(i64::from((reading.power.0 / 10) as i16) * 10),
        ),
    ];
    let latched = BatteryCondition::Latched {
        cause: Cause::MovesAgainstSetpoint,
    };
    for inverter in [Inverter::IDEAL, STANDARD] {
        for profile in [Some(measure_profile(inverter)), None] {
            for (index, (alter_write, alter_reading)) in cases.into_iter().enumerate() {
                let mut bench = Bench::new(build_parameters(inverter, 1), profile);
                (bench.alter_write, bench.alter_reading) = (alter_write, alter_reading);
                bench.set_share(0.4);
                let time_s =
                    bench.measure_time_until(60.0, |bench| bench.get_condition() == latched);
                println!(
                    "case {index}, profile {}: latched after {time_s} s",
                    profile.is_some()
                );
                assert!(time_s < 30.0, "case {index}: {inverter:?}, {profile:?}");
                assert_eq!(bench.device.written.setpoint, Power::ZERO);

                let mut restarted = Bench::new(build_parameters(inverter, 1), profile);
                restarted
                    .device
                    .restore_limits(bench.device.get_learned_limits());
                restarted.set_share(0.4);
                assert_eq!(
                    restarted.measure_time_until(10.0, |bench| bench.get_condition() == latched),
                    0.0
                );
                assert_eq!(restarted.device.written.setpoint, Power::ZERO);
                restarted.device.clear_latch();
                assert!(restarted.measure_response(20.0, 0.4, 0.01) < 10.0);
            }
        }
    }
}

#[test]
fn inverter_with_a_deadband_returns_to_service_and_stays() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.alter_write = |power| {
        if power.0.abs() < 15_000 {
            Power::ZERO
        } else {
            power
        }
    };
    bench.set_share(0.002);
    assert!(bench.measure_time_until(200.0, |bench| bench.get_condition() == IN_SERVICE) < 10.0);
    bench.set_share(-0.2);
    assert!(bench.measure_response(5.0, -0.2, 0.001) < 3.0);
}

#[test]
fn late_write_is_no_fault() {
    // A device's own write interval, and a host or a network that is congested for a moment.
    for (usual_ms, late_ms) in [(2_000, 2_000), (0, 2_000)] {
        let mut bench = Bench::commission(Inverter::IDEAL);
        let take_reading = |bench: &mut Bench, interval_ms| {
            let reading = bench
                .model
                .get_reading(bench.offset)
                .map(|reading| BatteryReading {
                    write_interval: Duration::from_millis(interval_ms),
                    ..reading
                });
            bench.device.handle_reading(bench.now, reading);
            assert_eq!(
                bench.get_condition(),
                IN_SERVICE,
                "usual interval {usual_ms} ms"
            );
        };
        for index in 0..12 + late_ms / 250 {
            let assigned = Power(if index < 12 { 0 } else { 500_000 });
            bench.device.poll_write(bench.now, assigned, true);
            if index < 12 || usual_ms > 0 {
                take_reading(&mut bench, usual_ms);
            }
            bench.now += Duration::from_millis(250);
            bench.model.advance(bench.now);
        }
        // The poll that follows the write precedes the response of the power.
        take_reading(&mut bench, late_ms);
        bench.share = 500_000.0;
        assert!(bench.measure_response(5.0, 0.5, 0.005) < 1.0);
    }
}

#[test]
fn single_false_reading_changes_nothing() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.set_share(0.5);
    bench.run(5.0);
    for power in [0, 490_000, -900_000, i64::MAX] {
        let reading = bench.model.get_reading(bench.offset).unwrap();
        (bench.device).handle_reading(
            bench.now,
            Some(BatteryReading {
                power: Power(power),
                ..reading
            }),
        );
        assert_eq!(bench.measure_response(3.0, 0.5, 1e-6), 0.0, "{power} W");
    }
}

#[test]
fn constant_share_needs_no_writes_beyond_the_renewals() {
    for inverter in INVERTERS {
        let mut bench = Bench::commission(inverter);
        bench.set_share(0.2);
        bench.run(10.0);
        bench.write_count = 0;
        bench.run(300.0);
        assert!(
            bench.write_count <= 801,
            "{} writes: {inverter:?}",
            bench.write_count
        );
    }
}

#[test]
fn lowest_limit_binds_the_writes_and_names_its_cause() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.alter_reading = |reading| reading.max_discharge = Some(Power(600_000));
    bench.run(2.0);
    bench.set_share(1.0);
    for (owner_limit, limit, cause) in [
        (700_000, 600_000, Cause::ReportedLimit),
        (300_000, 300_000, Cause::OwnerLimit),
    ] {
        let limits = OwnerLimits {
            max_discharge_power: Some(Power(owner_limit)),
            ..OwnerLimits::default()
        };
        bench.device.set_owner_limits(limits).unwrap();
        assert_eq!(
            bench.measure_time_until(3.0, |bench| bench.device.written.setpoint == Power(limit)),
            0.0
        );
        assert_eq!(
            get_discharge_derate(&bench),
            Some(Derate {
                limit_w: Some(Power(limit)),
                cause
            })
        );
    }
}

#[test]
fn no_setpoint_passes_empty_or_full_with_the_largest_offset_and_coarse_registers() {
    let offsets = (0_u16..).map(|index| {
        let mut bytes = [0; 32];
        bytes[..2].copy_from_slice(&index.to_le_bytes());
        ChargeOffset::from_secret(&SecretKey::from_bytes(bytes))
    });
    for (sign, initial_percent) in [(1.0, 1.7), (-1.0, 98.3)] {
        let is_extreme = |offset: &ChargeOffset| {
            sign * offset.apply(TrueCharge::from_percent(0.0)).get_percent() > 0.749
        };
        let offset = offsets.clone().find(is_extreme).unwrap();
        for inverter in INVERTERS {
            for step_percent in [0.01, 1.0] {
                let parameters = BatteryParameters {
                    initial_charge: TrueCharge::from_percent(initial_percent),
                    round_trip_efficiency_percent: 86.0,
                    ..build_parameters(inverter, 1)
                };
                let mut bench = Bench::new(parameters, Some(measure_profile(inverter)));
                (bench.offset, bench.device.charge_filter) = (offset, None);
                bench.set_misbehavior(Misbehavior::CoarseCharge { step_percent }, true);
                bench.alter_reading = |reading| {
                    reading.energy_step = Energy(1_000);
                    reading.discharged_energy.0 -= reading.discharged_energy.0 % 1_000;
                    reading.charged_energy.0 -= reading.charged_energy.0 % 1_000;
                };
                bench.set_share(sign);
                bench.run(200.0);
                let headroom = 50.0 + sign * (bench.model.get_charge().expose_percent() - 50.0);
                let context =
                    format!("{headroom} points left at steps of {step_percent}: {inverter:?}");
                assert!(headroom > 0.0 && headroom < 0.2, "{context}");
                assert_eq!(
                    bench.model.get_violations(),
                    Default::default(),
                    "{context}"
                );
            }
        }
    }
}

#[test]
fn gain_error_is_corrected_without_a_profile_while_the_share_keeps_ramping() {
    for (reading_refresh_s, tolerance) in [(0.0, 0.003), (1.0, 0.008)] {
        for share_per_s in [-0.002, 0.002] {
            let inverter = Inverter {
                gain: 0.97,
                reading_refresh_s,
                ..Inverter::IDEAL
            };
            let mut bench = Bench::new(build_parameters(inverter, 1), None);
            bench.set_share(0.5);
            for step in 0..300 {
                bench.share += 0.1 * share_per_s * RATING;
                bench.run(0.1);
                let error = (bench.get_power() - bench.share) / RATING;
                assert!(
                    step < 80 || error.abs() < tolerance,
                    "error {error} at step {step}: {inverter:?}"
                );
            }
        }
    }
}

#[test]
fn gain_error_is_corrected_without_a_profile_by_a_site_that_only_balances() {
    for gain in [0.97, 1.0, 1.03] {
        let inverter = Inverter {
            gain,
            ..Inverter::IDEAL
        };
        let mut bench = Bench::new(build_parameters(inverter, 1), None);
        // The balancing power rises for 5 s and then decays, so the setpoint is never constant.
        for step in 0..400 {
            let share_per_s = if step < 100 { -0.14 } else { 0.02 };
            bench.share += 0.05 * share_per_s * RATING;
            bench.run(0.05);
            let error = (bench.get_power() - bench.share) / RATING;
            assert!(
                step < 160 || error.abs() < 0.004,
                "error {error} at step {step} with gain {gain}"
            );
        }
    }
}

const DELAYED_HIGH_GAIN: Inverter = Inverter {
    gain: 1.03,
    dead_time_s: 0.3,
    ..Inverter::IDEAL
};

#[test]
fn inverter_that_clips_a_high_gain_at_its_rating_stays_in_service_as_its_share_falls() {
    for sign in [-1.0, 1.0] {
        let mut bench = Bench::new(build_parameters(DELAYED_HIGH_GAIN, 1), None);
        bench.set_share(sign);
        bench.run(10.0);
        for step in 0..400 {
            bench.share -= sign * 1e-4 * RATING;
            bench.run(0.1);
            let error = (bench.get_power() - bench.share) / RATING;
            assert!(
                error.abs() < 0.01 && bench.get_condition() == IN_SERVICE,
                "error {error} at step {step}: {:?}",
                bench.get_condition()
            );
        }
    }
}

#[test]
fn high_gain_is_found_at_the_rating_before_the_share_falls() {
    for sign in [-1.0, 1.0] {
        let mut bench = Bench::new(build_parameters(DELAYED_HIGH_GAIN, 1), None);
        bench.set_share(sign);
        assert!(bench.measure_response(15.0, sign, 0.01) < 1.0);
        bench.set_share(0.8 * sign);
        let time_s = bench.measure_response(10.0, 0.8 * sign, 0.002);
        assert!(time_s < 0.6, "{time_s} s");
    }
}

#[test]
fn noise_at_the_rating_causes_no_bias_and_no_derate() {
    for gain in [0.985, 0.99, 1.0, 1.03] {
        for sign in [-1.0, 1.0] {
            // A reading at the rating may be clipped, so it cannot correct an error of commissioning.
            let inverter = Inverter { gain, ..FAST };
            let profile = InverterProfile {
                gain,
                offset_w: FAST.offset_percent / 100.0 * RATING,
                ..measure_profile(inverter)
            };
            let mut bench = Bench::new(build_parameters(inverter, 1), Some(profile));
            bench.set_share(sign);
            bench.run(5.0);
            let (mut error_sum, mut tick_count) = (0.0, 0.0);
            let time_s = bench.measure_time_until(300.0, |bench| {
                error_sum += bench.get_power() - bench.get_assignment();
                tick_count += 1.0;
                bench.get_condition() == IN_SERVICE
            });
            let bias = error_sum / tick_count / RATING;
            assert!(
                time_s == 0.0 && bias.abs() < 0.0005,
                "gain {gain}, sign {sign}: bias {bias}, derated until {time_s} s"
            );
        }
    }
}

#[test]
fn stop_time_covers_the_ramp_from_the_rating_after_the_watchdog_expires() {
    let mut bench = Bench::commission(RAMP_LIMITED);
    bench.set_share(1.0);
    bench.run(15.0);
    let idle_at = bench.now + REVERT_TIMEOUT + bench.device.get_stop_time();
    for (time, expected) in [(idle_at - Duration::from_secs(1), false), (idle_at, true)] {
        bench.model.advance(time);
        assert_eq!(bench.get_power() < 0.01 * RATING, expected);
    }
}

#[test]
fn battery_that_stops_answering_during_a_test_is_not_polled_continuously() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.set_share(0.5);
    bench.set_misbehavior(Misbehavior::Derate { percent: 20.0 }, true);
    while bench.get_condition() == IN_SERVICE {
        bench.run_tick();
    }
    bench.set_misbehavior(Misbehavior::StopAnswering, true);
    let is_spaced = |bench: &Bench| {
        (bench.device.get_next_poll_time()).is_none_or(|time| time > bench.polled_at)
    };
    assert_eq!(bench.measure_time_until(5.0, is_spaced), 0.0);
}

#[test]
fn ideal_inverter_without_a_profile_stays_within_the_least_tolerance_at_its_rating() {
    for sign in [-1.0, 1.0] {
        let mut bench = Bench::new(build_parameters(Inverter::IDEAL, 1), None);
        for step in 1..=120 {
            bench.share = sign * RATING * f64::from(step) / 120.0;
            bench.run(0.05);
        }
        bench.run(0.5);
        for _ in 0..1_000 {
            bench.run(0.02);
            let error = (bench.get_power() - bench.share) / RATING;
            // The site's share of the tolerance, and one step of its meter.
            assert!(error.abs() < 2e-4, "error {error} at {:?}", bench.now);
        }
    }
}

#[test]
fn stopped_site_cancels_only_an_offset_that_exceeds_its_envelope() {
    // The offset is 3 kW.
    for (highest, expected_w) in [(RATING, 2_990.0..3_010.0), (0.0, -1_000.0..1_000.0)] {
        let mut bench = Bench::commission(FAST);
        bench.device.permitted_range = crate::limits::PowerRange {
            lowest: -RATING,
            highest,
        };
        bench.device.handle_stop();
        bench.run(5.0);
        let power_w = bench.get_power();
        assert!(expected_w.contains(&power_w), "{power_w} of {highest} W");
    }
}
