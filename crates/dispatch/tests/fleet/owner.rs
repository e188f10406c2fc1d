use crate::*;
use nexbridge_dispatch::{OwnerLimits, OwnerLimitsError};

#[test]
fn drained_site_leaves_and_returns_without_a_dip() {
    for (site_count, command) in [
        (5, Power(5 * PEAK_POWER_PER_SITE)),
        (20, Power::ZERO),
        (200, Power(50_000_000)),
    ] {
        let mut fleet = create_balanced_fleet(&generate_level_sites(site_count, 50.0));
        fleet.run_setpoint(command);
        let capacity = fleet.totals.build_report(command).in_service_capacity;
        fleet.get_controller_mut(0).set_drained(true);
        assert!(!fleet.get_controller_mut(0).is_drained());
        hold_command(&mut fleet, command, 20);
        assert!(fleet.get_controller_mut(0).is_drained());
        assert_eq!(fleet.get_battery(0).get_power(), Power::ZERO);
        let report = fleet.totals.build_report(command);
        assert!(report.in_service_capacity < capacity && report.site_count as usize == site_count);

        fleet.get_controller_mut(0).set_drained(false);
        hold_command(&mut fleet, command, 20);
        assert_eq!(
            fleet.totals.build_report(command).in_service_capacity,
            capacity
        );
        assert_within_tolerance(&fleet);
    }
}

#[test]
fn owner_limits_hold_while_other_sites_cover() {
    let mut fleet = create_balanced_fleet(&generate_level_sites(30, 50.0));
    let limits = OwnerLimits {
        min_charge_percent: 47.0,
        max_charge_percent: 53.0,
        ..OwnerLimits::default()
    };
    fleet
        .get_controller_mut(0)
        .set_owner_limits(limits)
        .unwrap();
    let limits = OwnerLimits {
        max_discharge_power: Some(Power(10_000)),
        ..OwnerLimits::default()
    };
    fleet
        .get_controller_mut(1)
        .set_owner_limits(limits)
        .unwrap();
    fleet.run_setpoint(Power::ZERO);
    for (command, duration_s, expected_percent) in [
        (6_000_000, 2000, 47.0..=48.55),
        (-6_000_000, 5000, 51.45..=53.0),
    ] {
        hold_command(&mut fleet, Power(command), duration_s);
        let percent = fleet.get_battery(0).get_charge().expose_percent();
        assert!(
            expected_percent.contains(&percent),
            "the site stopped at {percent}%"
        );
        assert!(fleet.get_battery(1).get_power() <= Power(10_000));
    }
    assert_within_tolerance(&fleet);
}

#[test]
fn invalid_owner_limits_are_refused() {
    let defaults = OwnerLimits::default();
    for (min_charge_percent, max_charge_percent) in
        [(60.0, 40.0), (-1.0, 50.0), (0.0, 101.0), (f64::NAN, 50.0)]
    {
        let limits = OwnerLimits {
            min_charge_percent,
            max_charge_percent,
            ..defaults
        };
        assert!(matches!(
            limits.validate(),
            Err(OwnerLimitsError::ChargeRange(..))
        ));
    }
    let limits = OwnerLimits {
        max_charge_power: Some(Power(-5)),
        ..defaults
    };
    assert_eq!(
        limits.validate(),
        Err(OwnerLimitsError::NegativePower("max_charge_power", -5))
    );
}
