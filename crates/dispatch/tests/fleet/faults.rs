use crate::*;
use nexbridge_battery::TrueCharge;
use nexbridge_battery_simulator::Misbehavior;
use nexbridge_types::{Energy, Nameplate};

const SITE_COUNT: usize = 50;
const FAULTY_COUNT: usize = 10;
const COMMAND: Power = Power(10_000_000);

fn set_fault(fleet: &mut Fleet, misbehavior: Misbehavior, is_active: bool) {
    (0..FAULTY_COUNT).for_each(|index| fleet.set_misbehavior(index, misbehavior, is_active));
}

#[test]
fn fleet_covers_for_faulty_batteries_and_takes_them_back_within_tolerance() {
    for misbehavior in [
        Misbehavior::Trip,
        Misbehavior::Derate { percent: 5.0 },
        Misbehavior::IgnoreSetpoint,
        Misbehavior::StopAnswering,
    ] {
        let mut fleet = create_balanced_fleet(&generate_level_sites(SITE_COUNT, 50.0));
        fleet.run_setpoint(COMMAND);
        set_fault(&mut fleet, misbehavior, true);
        fleet.run_setpoint(COMMAND);
        assert!(
            fleet.measurement.get_peak_error() > 1.0,
            "{misbehavior:?} had no effect"
        );
        let recovery_s = fleet.measurement.get_response_time_s(1.0);
        println!("{misbehavior:?}: recovery in {recovery_s} s");
        assert!(
            recovery_s < 8.0,
            "{misbehavior:?}: recovery in {recovery_s} s"
        );

        // The fault causes no further error when the command first calls for the other direction.
        fleet.measurement.setpoints.clear();
        hold_command(&mut fleet, -COMMAND, 10);
        vary_command(&mut fleet, COMMAND, 60);
        hold_command(&mut fleet, Power::ZERO, 20);
        assert_within_tolerance(&fleet);
        set_fault(&mut fleet, misbehavior, false);
        hold_command(&mut fleet, COMMAND, 60);
        hold_command(&mut fleet, -COMMAND, 60);
        assert_within_tolerance(&fleet);
        hold_command(&mut fleet, Power(1_000_000_000), 20);
        hold_command(&mut fleet, Power(-1_000_000_000), 20);
        let error = fleet.measurement.setpoints.last().unwrap().peak_error;
        assert!(error <= 1.0, "{misbehavior:?}: the full rating is not back");
    }
}

#[test]
fn reading_glitches_do_not_disturb_dispatch_or_balance() {
    for misbehavior in [
        Misbehavior::ZeroCharge,
        Misbehavior::ZeroMeter,
        Misbehavior::MeterReset,
        Misbehavior::MeterRollover,
    ] {
        let mut fleet = create_balanced_fleet(&generate_level_sites(SITE_COUNT, 50.0));
        hold_command(&mut fleet, COMMAND, 1000);
        let powers: Vec<_> = (0..FAULTY_COUNT)
            .map(|index| fleet.get_battery(index).get_power().0 as f64)
            .collect();
        for is_active in [true, false] {
            set_fault(&mut fleet, misbehavior, is_active);
            hold_command(&mut fleet, COMMAND, 20);
            for (index, expected) in powers.iter().enumerate() {
                let ratio = fleet.get_battery(index).get_power().0 as f64 / expected;
                assert!(
                    (0.9..1.1).contains(&ratio),
                    "{misbehavior:?} changed site {index} by a factor of {ratio}"
                );
            }
        }
        assert_within_tolerance(&fleet);
    }
}

#[test]
fn charge_stuck_at_zero_neither_overcharges_nor_unbalances() {
    let mut fleet = create_balanced_fleet(&generate_level_sites(SITE_COUNT, 97.0));
    set_fault(&mut fleet, Misbehavior::ZeroCharge, true);
    vary_command(&mut fleet, COMMAND, 900);
    assert_within_tolerance(&fleet);
    assert_eq!(fleet.measurement.balance_time_s, 0);
}

#[test]
fn coarse_charge_readings_balance_without_circulating() {
    for step_percent in [0.1, 0.5, 1.0] {
        let mut fleet = create_fleet(&generate_sites(
            SITE_COUNT,
            &[],
            &InitialCharge::Percent(45.0..=55.0),
            1,
        ));
        for index in 0..SITE_COUNT {
            fleet.set_misbehavior(index, Misbehavior::CoarseCharge { step_percent }, true);
        }
        vary_command(&mut fleet, COMMAND, 1500);
        hold_command(&mut fleet, COMMAND, 1000);
        assert_balanced_in_time(&fleet);
        assert_within_tolerance(&fleet);
        assert!(fleet.measurement.get_throughput_ratio().unwrap() <= 1.0);
    }
}

#[test]
fn site_that_started_with_a_zero_reading_offers_its_power_soon_after_the_sensor_recovers() {
    let mut fleet = create_balanced_fleet(&generate_level_sites(SITE_COUNT, 50.0));
    set_fault(&mut fleet, Misbehavior::ZeroCharge, true);
    (0..FAULTY_COUNT).for_each(|index| fleet.restart_site(index));
    hold_command(&mut fleet, Power::ZERO, 40);
    set_fault(&mut fleet, Misbehavior::ZeroCharge, false);
    fleet.measurement.setpoints.clear();
    fleet.run_setpoint(Power(1_000_000_000));
    let recovery_s = fleet.measurement.get_response_time_s(1.0);
    assert!(recovery_s < 8.0, "recovery in {recovery_s} s");
}

#[test]
fn sites_that_restart_with_a_zero_reading_do_not_unbalance_the_fleet() {
    let mut fleet = create_balanced_fleet(&generate_level_sites(SITE_COUNT, 50.0));
    set_fault(&mut fleet, Misbehavior::ZeroCharge, true);
    (0..FAULTY_COUNT).for_each(|index| fleet.restart_site(index));
    let get_levels = |fleet: &mut Fleet| -> [f64; SITE_COUNT] {
        std::array::from_fn(|index| fleet.get_battery(index).get_charge().expose_percent())
    };
    let initial_levels = get_levels(&mut fleet);
    hold_command(&mut fleet, Power::ZERO, 60);
    for (level, initial) in get_levels(&mut fleet).into_iter().zip(initial_levels) {
        assert!((level - initial).abs() < 0.1, "{level}% after {initial}%");
    }
}

#[test]
fn empty_site_that_restarts_returns_to_charging_at_full_power() {
    let mut sites = generate_level_sites(SITE_COUNT, 50.0);
    sites[0].battery.initial_charge = TrueCharge::from_percent(0.0);
    let mut fleet = create_fleet(&sites);
    fleet.restart_site(0);
    hold_command(&mut fleet, Power::ZERO, 90);
    // The model's offers count in units of 64 W.
    let expected = Power(-sites[0].battery.nameplate.max_charge.0 / 64 * 64);
    assert_eq!(fleet.get_battery(0).get_power(), expected);
}

#[test]
fn balancing_fleet_covers_for_a_derate_and_takes_the_power_back_without_a_ramp() {
    let charge = InitialCharge::Percent(48.0..=52.0);
    let mut fleet = create_fleet(&generate_sites(SITE_COUNT, &[], &charge, 1));
    let derate = Misbehavior::Derate { percent: 5.0 };
    fleet.run_setpoint(COMMAND);
    for (is_active, command) in [(true, COMMAND), (false, Power(1_000_000_000))] {
        set_fault(&mut fleet, derate, is_active);
        fleet.measurement.setpoints.clear();
        fleet.run_setpoint(command);
        let recovery_s = fleet.measurement.get_response_time_s(1.0);
        println!("derate {is_active}: recovery in {recovery_s} s");
        assert!(
            recovery_s < 4.0,
            "derate {is_active}: recovery in {recovery_s} s"
        );
    }
}

#[test]
fn saturated_fleet_lifts_the_limit_of_a_very_large_site_within_10_seconds() {
    let mut sites = generate_level_sites(5, 50.0);
    sites[0].battery.nameplate = Nameplate {
        capacity: Energy(300_000_000),
        max_charge: Power(300_000_000),
        max_discharge: Power(300_000_000),
    };
    let mut fleet = create_balanced_fleet(&sites);
    for is_active in [true, false] {
        fleet.set_misbehavior(0, Misbehavior::Derate { percent: 1.0 }, is_active);
        fleet.run_setpoint(Power(1_000_000_000));
    }
    let power = fleet.get_battery(0).get_power();
    assert_eq!(power, Power(300_000_000));
}
