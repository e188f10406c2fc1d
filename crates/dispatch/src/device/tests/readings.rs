//! Registers that freeze or are coarse, and setpoints that have no effect.

use super::*;
use crate::offer::{CENTER_KNOT, LaneUnit};
use crate::{Controller, LeaseTiming, OfferRequest};
use nexbridge_types::inverter::Cause;
use nexbridge_types::{MeterSource, OffsetCharge};

/// Returns a site without a profile that has learned its inverter's timing.
fn build_ideal_bench() -> Bench {
    let mut bench = Bench::new(build_parameters(Inverter::IDEAL, 1), None);
    for share in [0.9, -0.9] {
        bench.set_share(share);
        bench.run(10.0);
    }
    bench
}

#[test]
fn frozen_meter_counts_as_no_reading_until_it_recovers() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.8);
    bench.run(10.0);
    bench.alter_reading = |reading| {
        reading.power = Power(800_000);
        (reading.discharged_energy, reading.charged_energy) = (Energy(2_000), Energy::ZERO);
    };
    bench.set_share(0.5);
    assert!(bench.measure_response(60.0, 0.0, 0.001) < 10.0);
    let cause = Cause::FrozenMeter;
    assert_eq!(
        bench.get_condition(),
        BatteryCondition::OutOfService { cause }
    );
    assert!(!bench.device.is_idle(bench.now));
    bench.alter_reading = |_| {};
    assert!(bench.measure_response(30.0, 0.5, 0.005) < 10.0);
}

fn freeze_energy_and_charge(reading: &mut BatteryReading) {
    (reading.discharged_energy, reading.charged_energy) = (Energy(2_000), Energy::ZERO);
    reading.charge = OffsetCharge::from_percent(49.0);
}

#[test]
fn frozen_device_leaves_service_under_a_constant_command() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.8);
    bench.run(10.0);
    bench.alter_reading = |reading| {
        freeze_energy_and_charge(reading);
        reading.power = Power(800_000);
    };
    let time_s = bench.measure_time_until(120.0, |bench| bench.device.is_power_stale());
    assert!(time_s < 7.0, "{time_s} s");
    bench.alter_reading = |_| {};
    assert!(bench.measure_response(30.0, 0.8, 0.005) < 10.0);
}

#[test]
fn stalled_energy_alone_keeps_a_constant_power_in_service() {
    let mut bench = Bench::new(build_parameters(Inverter::IDEAL, 1), None);
    bench.alter_reading = round_charge;
    bench.set_share(0.8);
    bench.run(200.0);
    bench.alter_reading = |reading| {
        round_charge(reading);
        reading.discharged_energy = Energy(2_000);
    };
    let time_s = bench.measure_time_until(400.0, |bench| bench.get_condition() == IN_SERVICE);
    assert_eq!(time_s, 0.0);
}

#[test]
fn current_power_beside_stalled_energy_and_charge_leaves_service_only_once() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.8);
    bench.run(10.0);
    bench.alter_reading = freeze_energy_and_charge;
    let time_s = bench.measure_time_until(60.0, |bench| bench.get_condition() == IN_SERVICE);
    assert!(time_s < 12.0, "{time_s} s");
}

#[test]
fn rounding_to_a_coarse_setpoint_step_is_no_fault() {
    let mut bench = build_ideal_bench();
    bench.alter_reading = |reading| reading.power_step = Power(20_000);
    bench.run(12.0);
    bench.alter_write = |power| Power(power.0 / 20_000 * 20_000);
    for share in [0.015, 0.43, -0.43, 0.0, 0.91] {
        bench.set_share(share);
        let time_s = bench.measure_time_until(12.0, |bench| bench.get_condition() == IN_SERVICE);
        assert_eq!(time_s, 0.0, "share {share}");
    }
}

#[test]
fn limit_within_a_deadband_is_lifted() {
    let mut bench = build_ideal_bench();
    bench.alter_write = |power| Power(power.0 * i64::from(power.0.abs() >= 15_000));
    let mut limits = bench.device.get_learned_limits();
    limits.max_discharge_w = Some(Power::ZERO);
    bench.device.restore_limits(limits);
    bench.set_share(0.9);
    let time_s = bench.measure_response(60.0, 0.9, 0.005);
    assert!(time_s < 30.0, "{time_s} s");
}

#[test]
fn battery_that_is_overridden_from_the_start_never_enters_service() {
    let mut controller = Controller::new(build_parameters(Inverter::IDEAL, 1).nameplate);
    controller.handle_setpoint(Instant(0));
    let mut center_w = 0;
    // The site writes nothing for one revert timeout.
    for step in 20..40 {
        let now = Instant(step * 500_000);
        let reading = BatteryReading {
            power: Power(if step == 20 { 500_000 } else { 700_000 }),
            discharged_energy: Energy(100 * step as i64),
            ..BatteryReading::default()
        };
        controller.handle_reading(now, Some(reading));
        let request = OfferRequest {
            unit: LaneUnit { exponent: 0 },
            timing: LeaseTiming::new(Duration::from_secs(1), Duration::ZERO),
            started_at: now,
            continuity_until: now,
            is_permitted: true,
        };
        let offer = controller.build_offer(now, request, Power::ZERO);
        controller.poll_write(now, Power::ZERO);
        assert!(!offer.is_in_service(), "step {step}");
        center_w = offer.lanes[CENTER_KNOT];
    }
    assert!(controller.get_device().is_stuck());
    assert_eq!(center_w, 700_000);
}

fn round_charge(reading: &mut BatteryReading) {
    reading.charge = OffsetCharge::from_percent(reading.charge.get_percent().round());
}

#[test]
fn last_power_of_a_tripped_inverter_is_not_offered_and_not_idle() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.5);
    bench.run(10.0);
    bench.set_misbehavior(Misbehavior::Trip, true);
    bench.alter_reading = |reading| {
        round_charge(reading);
        (reading.power, reading.meter_id) = (Power(500_000), MeterSource::Integrator.into());
    };
    let time_s = bench.measure_time_until(400.0, |bench| {
        let device = &bench.device;
        bench.get_assignment() == 0.0 && device.is_power_stale() && !device.is_idle(bench.now)
    });
    assert!(time_s < 1.2, "{time_s} s");
}

#[test]
fn power_that_continues_under_local_control_is_offered_once_it_is_confirmed() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.5);
    bench.run(10.0);
    bench.alter_write = |_| Power(500_000);
    bench.alter_reading = |reading| reading.is_operating = false;
    assert!(bench.measure_response(30.0, 0.5, 0.001) < 3.0);
}

#[test]
fn slow_energy_registers_do_not_contradict_a_constant_override() {
    let mut device = Device::new(build_parameters(Inverter::IDEAL, 1).nameplate);
    for time_s in 0..140_i64 {
        let (now, refreshed_s) = (Instant(time_s as u64 * 1_000_000), time_s / 60 * 60);
        let reading = BatteryReading {
            power: Power(if time_s < 20 { 200_000 } else { 800_000 }),
            discharged_energy: Energy(refreshed_s * 800_000 / 3_600),
            ..BatteryReading::default()
        };
        device.handle_reading(now, Some(reading));
        device.poll_write(now, Power(200_000), true);
        assert!(!device.is_power_stale(), "at {time_s} s");
    }
}

#[test]
fn fine_charge_level_shows_a_frozen_meter_without_energy_registers() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.8);
    bench.run(10.0);
    bench.alter_reading = |reading| {
        (reading.power, reading.meter_id) = (Power(800_000), MeterSource::Integrator.into());
    };
    bench.set_share(0.2);
    assert!(bench.measure_response(60.0, 0.0, 0.001) < 10.0);
}

#[test]
fn cause_ends_with_an_override_during_a_stop() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.2);
    bench.alter_write = |_| Power(700_000);
    bench.run(10.0);
    bench.device.handle_stop();
    bench.run(5.0);
    assert!(bench.device.is_stuck());
    bench.alter_write = |power| power;
    let time_s = bench.measure_time_until(20.0, |bench| bench.get_condition() == IN_SERVICE);
    assert!(time_s < 5.0, "{time_s} s");
}

#[test]
fn power_that_passes_through_zero_has_not_stayed_idle() {
    let mut device = Device::new(build_parameters(Inverter::IDEAL, 1).nameplate);
    for (time_s, power_kw) in (10..).zip([300, 0, -300, 0, 0, 0, 0, 0]) {
        let now = Instant(time_s * 1_000_000);
        let reading = BatteryReading {
            power: Power(power_kw * 1_000),
            is_operating: false,
            ..BatteryReading::default()
        };
        device.handle_reading(now, Some(reading));
        assert_eq!(device.has_stayed_idle(now), time_s == 17, "at {time_s} s");
    }
}

#[test]
fn battery_that_stays_idle_after_a_trip_is_found_before_it_is_assigned_power() {
    for is_stuck in [false, true] {
        let mut bench = Bench::commission(Inverter::IDEAL);
        bench.set_share(0.5);
        bench.run(5.0);
        bench.set_misbehavior(Misbehavior::Trip, true);
        bench.run(3.0);
        bench.set_share(0.0);
        bench.run(1.0);
        bench.set_misbehavior(Misbehavior::IgnoreSetpoint, is_stuck);
        bench.set_misbehavior(Misbehavior::Trip, false);
        let is_small = |bench: &Bench| bench.get_power().abs() <= 0.001 * RATING;
        assert_eq!(bench.measure_time_until(4.0, is_small), 0.0);
        assert_eq!(bench.get_condition() != IN_SERVICE, is_stuck);
    }
}

#[test]
fn local_control_at_the_last_power_is_offered_without_energy_registers() {
    let mut bench = build_ideal_bench();
    bench.set_share(0.5);
    bench.run(10.0);
    bench.alter_write = |_| Power(500_000);
    bench.alter_reading = |reading| {
        round_charge(reading);
        (reading.is_operating, reading.meter_id) = (false, MeterSource::Integrator.into());
        reading.is_under_local_control = true;
    };
    let time_s = bench.measure_response(30.0, 0.5, 0.001);
    assert!(time_s < 3.0, "the power is offered after {time_s} s");
    assert!(!bench.device.is_power_stale());
    // The inverter trips, and its power register keeps the value.
    bench.alter_reading = |reading| {
        round_charge(reading);
        (reading.is_operating, reading.meter_id) = (false, MeterSource::Integrator.into());
        reading.power = Power(500_000);
    };
    bench.set_misbehavior(Misbehavior::Trip, true);
    bench.run(2.0);
    assert!(bench.device.is_power_stale());
}

/// The lanes of an offer are bounded by the enrolled ratings.
#[test]
#[should_panic(expected = "the offer covers")]
fn known_issue_local_control_above_the_enrolled_rating() {
    let mut bench = build_ideal_bench();
    bench.alter_write = |_| Power(RATING as i64);
    bench.alter_reading = |reading| {
        (reading.is_operating, reading.power.0) = (false, reading.power.0 * 3 / 2);
    };
    bench.run(15.0);
    let share = bench.get_assignment() / RATING;
    assert!(share > 1.49, "the offer covers {share} of 1.5 ratings");
}

#[test]
fn site_that_starts_drained_becomes_idle_despite_meter_noise_and_offset() {
    for inverter in INVERTERS {
        let mut bench = Bench::new(build_parameters(inverter, 1), None);
        bench.device = Device::new(*bench.device.get_nameplate());
        bench.device.set_drained(true);
        bench.alter_reading = |reading| reading.power.0 += 10_000;
        let mut is_confirmed = false;
        bench.measure_time_until(15.0, |bench| {
            is_confirmed |= bench.device.has_stayed_idle(bench.now);
            true
        });
        assert!(is_confirmed, "{inverter:?}");
    }
}

#[test]
#[should_panic(expected = "the battery is back in service after")]
fn known_issue_stuck_battery_with_a_deadband_returns_late() {
    for stuck_time_s in (10..70).step_by(4) {
        let mut bench = build_ideal_bench();
        bench.alter_write = |_| Power::ZERO;
        bench.set_share(0.5);
        bench.run(stuck_time_s.into());
        assert!(bench.device.is_stuck());
        bench.alter_write = |power| Power(power.0 * i64::from(power.0.abs() >= 5_000));
        let time_s = bench.measure_response(120.0, 0.5, 0.005);
        assert!(
            time_s < 30.0,
            "the battery is back in service after {time_s} s, at stuck_time_s = {stuck_time_s}"
        );
    }
}

#[test]
fn battery_under_local_control_has_not_stayed_idle() {
    let mut device = Device::new(build_parameters(Inverter::IDEAL, 1).nameplate);
    for time_s in 10..25 {
        let now = Instant(time_s * 1_000_000);
        let reading = BatteryReading {
            is_operating: false,
            is_under_local_control: time_s < 20,
            ..BatteryReading::default()
        };
        device.handle_reading(now, Some(reading));
        assert_eq!(device.is_idle(now), time_s >= 20, "at {time_s} s");
        assert_eq!(device.has_stayed_idle(now), time_s == 24, "at {time_s} s");
    }
}

/// Returns whether 20 s of a constant 400 kW under local control count as frozen. The energy registers stay constant.
fn detect_freeze_under_local_control(level_percent_per_s: f64) -> bool {
    let mut device = Device::new(build_parameters(Inverter::IDEAL, 1).nameplate);
    for time_s in 0..30_i64 {
        let (earlier_s, later_s) = (time_s.min(9), (time_s - 9).max(0));
        let reading = BatteryReading {
            power: Power(if later_s > 0 { 400_000 } else { 100_000 }),
            discharged_energy: Energy(28 * earlier_s),
            charge: OffsetCharge::from_percent(50.0 + level_percent_per_s * later_s as f64),
            meter_id: nexbridge_types::MeterId::from_registers("layout", ""),
            is_operating: false,
            is_under_local_control: true,
            ..BatteryReading::default()
        };
        device.handle_reading(Instant(time_s as u64 * 1_000_000), Some(reading));
    }
    device.is_power_stale()
}

#[test]
fn level_that_moves_against_a_frozen_power_does_not_confirm_it() {
    assert!(detect_freeze_under_local_control(0.02));
    assert!(!detect_freeze_under_local_control(-0.02));
}

/// Late energy registers and a level in whole points give the readings of a meter that has just frozen.
#[test]
#[should_panic(expected = "the power is discarded")]
fn known_issue_constant_power_with_late_registers() {
    assert!(
        !detect_freeze_under_local_control(0.0),
        "the power is discarded"
    );
}

/// Returns the first time in s at which a constant 400 kW counts as frozen, if it still does at 150 s. Local control
/// starts at `takeover_s`. The energy registers and the level move as for 400 kW times their signs.
fn measure_freeze_detection(
    takeover_s: i64,
    register_sign: Option<i64>,
    level_sign: f64,
) -> Option<i64> {
    let nameplate = build_parameters(Inverter::IDEAL, 1).nameplate;
    let mut device = Device::new(nameplate);
    let mut detected_s = None;
    for time_s in 0..=150_i64 {
        let energy_wh = 400_000 * time_s / 3_600;
        let net_wh = register_sign.unwrap_or(1) * energy_wh;
        let moved_percent = 100.0 * energy_wh as f64 / nameplate.capacity.0 as f64;
        let reading = BatteryReading {
            power: Power(400_000),
            discharged_energy: Energy(net_wh.max(0)),
            charged_energy: Energy((-net_wh).max(0)),
            charge: OffsetCharge::from_percent(50.0 - level_sign * moved_percent),
            meter_id: register_sign.map_or(MeterSource::Integrator.into(), |_| {
                nexbridge_types::MeterId::from_registers("layout", "")
            }),
            is_operating: time_s < takeover_s,
            is_under_local_control: time_s >= takeover_s,
            ..BatteryReading::default()
        };
        device.handle_reading(Instant(time_s as u64 * 1_000_000), Some(reading));
        detected_s = detected_s.or(device.is_power_stale().then_some(time_s));
    }
    assert_eq!(device.is_power_stale(), detected_s.is_some());
    detected_s
}

#[test]
fn opposite_registers_and_level_refute_a_power_under_local_control() {
    assert_eq!(measure_freeze_detection(1, Some(-1), -1.0), Some(5));
    // A power that is new under local control may precede late registers and a late level.
    assert_eq!(measure_freeze_detection(0, Some(-1), -1.0), Some(91));
}

#[test]
fn exchanged_registers_or_unmetered_charging_alone_refute_no_power() {
    for takeover_s in [0, 1] {
        assert_eq!(measure_freeze_detection(takeover_s, Some(-1), 1.0), None);
        assert_eq!(measure_freeze_detection(takeover_s, Some(1), -1.0), None);
    }
}

/// Charging that bypasses the meter gives the same readings.
#[test]
#[should_panic(expected = "the frozen power counts as current")]
fn known_issue_frozen_power_reverses_without_energy_registers() {
    assert!(
        measure_freeze_detection(1, None, -1.0).is_some(),
        "the frozen power counts as current"
    );
}

/// A new process has seen no reading from before the local control, so the registers and the level may be late.
#[test]
#[should_panic(expected = "detected_s = Some(91)")]
fn known_issue_restart_hides_an_opposed_frozen_power() {
    let detected_s = measure_freeze_detection(0, Some(-1), -1.0);
    assert!(
        detected_s.is_some_and(|time_s| time_s <= 10),
        "detected_s = {detected_s:?}"
    );
}
