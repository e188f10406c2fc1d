use crate::*;
use nexbridge_battery::TrueCharge;
use nexbridge_types::{Energy, Nameplate};

#[test]
fn narrow_start_balances_in_time_and_then_stops_circulating() {
    for peak in [0, 100 * PEAK_POWER_PER_SITE] {
        let mut fleet = create_fleet(&generate_sites(100, &[], &NEAR_BAND, 1));
        vary_command(&mut fleet, Power(peak), 1100);
        assert!(fleet.measurement.balance_time_s > 10);
        assert_balanced_in_time(&fleet);
        assert_within_tolerance(&fleet);
        assert!(fleet.measurement.get_throughput_ratio().unwrap() <= 1.0);
    }
}

#[test]
fn wide_start_balances_nearly_as_fast_as_a_central_dispatcher() {
    for seed in 0..4 {
        let mut fleet = create_fleet(&generate_sites(
            30,
            &[],
            &InitialCharge::Percent(20.0..=80.0),
            seed,
        ));
        vary_command(
            &mut fleet,
            Power(seed as i64 % 2 * 30 * PEAK_POWER_PER_SITE),
            4800,
        );
        assert_balanced_in_time(&fleet);
        assert_within_tolerance(&fleet);
    }
}

#[test]
fn slow_site_keeps_full_power_while_fast_sites_yield() {
    // The slow site is below the mean, but above the level at which the sites' ratings balance.
    let mut sites = generate_level_sites(40, 50.0);
    for (index, site) in sites.iter_mut().enumerate() {
        let (percent, rating) = match index {
            0 => (46.0, 120_000),
            1..20 => (42.0, 2_000_000),
            _ => (58.0, 500_000),
        };
        let rating = Power(rating);
        site.battery.nameplate = Nameplate {
            capacity: Energy(2_000_000),
            max_charge: rating,
            max_discharge: rating,
        };
        site.battery.initial_charge = TrueCharge::from_percent(percent);
    }
    let mut fleet = create_fleet(&sites);
    hold_command(&mut fleet, Power::ZERO, 1600);
    assert_balanced_in_time(&fleet);
    assert_within_tolerance(&fleet);
}

#[test]
fn fleet_stays_in_the_band_under_a_large_sustained_command() {
    let sites = generate_level_sites(50, 50.0);
    let capacity: Energy = sites
        .iter()
        .map(|site| site.battery.nameplate.capacity)
        .sum();
    let mut fleet = create_balanced_fleet(&sites);
    for c_rate in [0.245, -0.245, -0.15] {
        hold_command(&mut fleet, Power((c_rate * capacity.0 as f64) as i64), 3000);
    }
    assert_eq!(fleet.measurement.balance_time_s, 0);
    assert_within_tolerance(&fleet);
    assert!(fleet.measurement.get_throughput_ratio().unwrap() <= 1.0);
}

#[test]
fn batteries_too_fast_for_the_slew_limit_still_balance() {
    let rating = Power(30_000_000);
    let nameplate = Nameplate {
        capacity: Energy(1_000_000),
        max_charge: rating,
        max_discharge: rating,
    };
    let mut fleet = create_fleet(&generate_sites(
        30,
        &[nameplate],
        &InitialCharge::Percent(20.0..=80.0),
        1,
    ));
    vary_command(&mut fleet, Power(30_000_000), 1000);
    assert_balanced_in_time(&fleet);
    assert!(fleet.measurement.get_throughput_ratio().unwrap() <= 1.0);
}

#[test]
fn narrow_start_balances_in_time_under_commands_of_60_percent_of_the_rating() {
    for seed in 0..16 {
        let sites = generate_sites(50, &[], &NEAR_BAND, seed);
        let rating: Power = sites
            .iter()
            .map(|site| site.battery.nameplate.max_discharge)
            .sum();
        let mut fleet = create_fleet(&sites);
        vary_command(&mut fleet, Power(rating.0 * 3 / 5), 200);
        assert_balanced_in_time(&fleet);
        assert_within_tolerance(&fleet);
    }
}
