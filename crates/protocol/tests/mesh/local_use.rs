//! A battery under local control that moves more power than it is enrolled with.

use crate::network::{Network, build_ring_manifest};
use nexbridge_types::{Power, ServiceOutput};

const GATEWAY_INDEX: usize = 8;

/// Site 3 charges at four times its rating, under a command of 2 MW.
fn run_local_use(host_index: usize, output: ServiceOutput) -> Network {
    let mut network = Network::start(build_ring_manifest(8, 1));
    network.hosts[host_index].observer.output = Some(output);
    network.submit_setpoint(GATEWAY_INDEX, network.build_setpoint(1, 2_000_000, 60_000));
    network.run_for(5.0);
    network.machines[3].local_power = Some(Power(-4_000_000));
    network.run_for(10.0);
    network
}

#[test]
fn other_sites_cover_a_power_within_an_earlier_rating() {
    let network = run_local_use(
        GATEWAY_INDEX,
        ServiceOutput::SetPeakRating(Power(11_000_000)),
    );
    network.assert_power([0, 1, 2, 4, 5, 6, 7], 6_000_000);
}

#[test]
fn capped_site_reports_only_the_power_that_it_can_prove() {
    let network = run_local_use(3, ServiceOutput::CapReportedPower(true));
    network.assert_power([0, 1, 2, 4, 5, 6, 7], 3_250_000);
}

#[test]
#[should_panic(expected = "the metered power omits the excess")]
fn known_issue_metered_power_includes_the_excess_of_a_capped_site() {
    let network = run_local_use(3, ServiceOutput::CapReportedPower(true));
    let report = network.hosts[GATEWAY_INDEX].observer.round.unwrap();
    let others_w: i64 = [0, 1, 2, 4, 5, 6, 7]
        .map(|index| network.hosts[index].power.0)
        .iter()
        .sum();
    assert!(
        (report.metered_power.0 - (others_w - 4_000_000)).abs() <= 20_000,
        "the metered power omits the excess"
    );
}
