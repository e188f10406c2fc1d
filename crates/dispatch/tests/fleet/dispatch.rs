use crate::*;
use nexbridge_types::Energy;

#[test]
fn large_fleet_holds_zero_while_gigawatts_circulate() {
    let mut fleet = create_fleet(&generate_sites(4000, &[], &NEAR_BAND, 1));
    // The start of balancing takes 19 s.
    hold_command(&mut fleet, Power::ZERO, 20);
    let throughput: i64 = (0..4000)
        .map(|index| fleet.get_battery(index).get_power().0.abs())
        .sum();
    assert!(throughput > 2_000_000_000, "{throughput} W circulate");
    hold_command(&mut fleet, Power::ZERO, 110);
    assert_within_tolerance(&fleet);
    assert_balanced_in_time(&fleet);
}

#[test]
fn balanced_fleet_is_accurate_and_fast_at_every_size() {
    for site_count in [2, 5, 20] {
        let mut fleet = create_balanced_fleet(&generate_level_sites(site_count, 50.0));
        let peak = site_count as i64 * PEAK_POWER_PER_SITE;
        vary_command(&mut fleet, Power(peak), 600);
        assert_within_tolerance(&fleet);
        assert!(fleet.measurement.get_response_time_s(1.0) < 0.6);
        fleet.run_setpoint(Power(peak));
        let error = fleet.measurement.setpoints.last().unwrap().final_error;
        assert!(
            error <= 1e-4 * peak as f64,
            "{site_count} sites are off by {error} W"
        );
    }
}

#[test]
fn commands_up_to_and_beyond_capability_are_met() {
    let mut fleet = create_fleet(&generate_sites(
        200,
        &[],
        &InitialCharge::Percent(20.0..=80.0),
        1,
    ));
    vary_command(&mut fleet, Power(400_000_000), 600);
    assert_within_tolerance(&fleet);
}

#[test]
fn no_site_is_commanded_past_empty_or_full() {
    for (percent, sign) in [(4.0, 1), (96.0, -1)] {
        for (power, delay_epoch_count) in [(1_000_000_000, 2), (1_000_000_000, 16), (5_000_000, 2)]
        {
            let timing = MeshTiming {
                delay_epoch_count,
                ..MeshTiming::default()
            };
            let mut fleet = Fleet::new(&generate_level_sites(50, percent), timing, 1);
            hold_command(&mut fleet, Power(sign * power), 3600);
            assert_eq!(fleet.measurement.violation_count, 0);
            for index in 0..50 {
                let level = fleet.get_battery(index).get_charge().expose_percent();
                assert!(
                    level.min(100.0 - level) <= 1.51,
                    "site {index} stopped at {level}%"
                );
            }
            if delay_epoch_count == 2 {
                assert_within_tolerance(&fleet);
            }
        }
    }
}

#[test]
fn uneven_sites_follow_the_command() {
    let mut sites = generate_sites(100, &[], &InitialCharge::Percent(45.0..=55.0), 1);
    for (index, site) in sites.iter_mut().enumerate() {
        let nameplate = &mut site.battery.nameplate;
        match index {
            0..2 => {
                (
                    nameplate.capacity,
                    nameplate.max_charge,
                    nameplate.max_discharge,
                ) = (Energy(100_000_000), Power(50_000_000), Power(50_000_000))
            }
            2..10 => nameplate.max_charge = Power::ZERO,
            10..18 => nameplate.max_discharge = Power::ZERO,
            18..22 => (nameplate.max_charge, nameplate.max_discharge) = (Power::ZERO, Power::ZERO),
            _ => {}
        }
    }
    let mut fleet = create_fleet(&sites);
    vary_command(&mut fleet, Power(10_000_000), 1500);
    hold_command(&mut fleet, Power::ZERO, 100);
    assert_within_tolerance(&fleet);
    let throughput: i64 = (0..100)
        .map(|index| fleet.get_battery(index).get_power().0.abs())
        .sum();
    assert!(throughput < 20_000, "{throughput} W still circulate");
}

#[test]
fn restarted_sites_join_without_a_dip_or_spike() {
    // The largest command needs the restarted sites' power from their first result on.
    for command in [0, 100 * PEAK_POWER_PER_SITE, 90_000_000].map(Power) {
        let mut fleet = create_fleet(&generate_sites(
            100,
            &[],
            &InitialCharge::Percent(30.0..=70.0),
            1,
        ));
        (0..10).for_each(|index| fleet.stop_site(index));
        hold_command(&mut fleet, command, 120);
        fleet.measurement.setpoints.clear();
        (0..10).for_each(|index| fleet.restart_site(index));
        hold_command(&mut fleet, command, 120);
        assert_within_tolerance(&fleet);
        assert!((0..10).all(|index| fleet.get_battery(index).get_power() != Power::ZERO));
    }
}

#[test]
fn tiny_fleets_hold_zero_while_they_brake() {
    for (site_count, seed) in [3, 5]
        .into_iter()
        .flat_map(|count| (0..10).map(move |seed| (count, seed)))
    {
        let mut fleet = create_fleet(&generate_sites(site_count, &[], &NEAR_BAND, seed));
        hold_command(&mut fleet, Power::ZERO, 600);
        assert_within_tolerance(&fleet);
    }
}

#[test]
fn late_sites_cause_no_error_while_the_last_idle_offers_are_in_use() {
    for seed in 0..10 {
        let mut fleet = Fleet::new(
            &generate_sites(200, &[], &NEAR_BAND, seed),
            MeshTiming::default(),
            seed,
        );
        fleet.run_setpoint(Power::ZERO);
        assert_within_tolerance(&fleet);
    }
}
