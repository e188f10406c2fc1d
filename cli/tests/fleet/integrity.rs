//! The grid meter and the audit, on real processes.

use crate::harness::{TestFleet, wait_until};
use nexbridge_battery::{
    BlockingDriver, DEFAULT_BATTERY_DEVICE, DEFAULT_METER_DEVICE, DeviceAddress, DeviceDescription,
    DriverOptions, MeterReader,
};
use nexbridge_battery_simulator::BatteryServer;
use nexbridge_client::{ClientOptions, GatewayClient};
use nexbridge_fleet::ProcessSet;
use nexbridge_fleet::host::HostPlan;
use nexbridge_node::read_clock;
use nexbridge_types::Power;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;

/// Returns batteries that belong to no running fleet, and the address of their grid meter.
fn start_other_batteries(fleet: &TestFleet, offset: Power) -> (BatteryServer, SocketAddr) {
    let sites = nexbridge_scenario::read_sites(&fleet.get_path("sites.csv")).unwrap();
    let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    let server = BatteryServer::start(&sites, &[], listen, NonZeroUsize::MIN).unwrap();
    let address = server
        .start_grid_meter(listen.ip(), &sites, offset)
        .unwrap();
    (server, address)
}

fn build_device(address: SocketAddr, name: &str) -> DeviceAddress {
    DeviceAddress {
        address,
        host: None,
        unit_id: 1,
        description: DeviceDescription::load(name).unwrap(),
    }
}

#[test]
fn grid_meter_shows_the_batteries_power_and_fails_without_them() {
    const POWER: Power = Power(-700_000);
    const OFFSET: Power = Power(200_000);
    let fleet = TestFleet::create_empty();
    fleet.write_sites("sites.csv", 0..3);
    let (server, address) = start_other_batteries(&fleet, OFFSET);
    let options = DriverOptions {
        battery: build_device(server.get_devices()[0].address, DEFAULT_BATTERY_DEVICE),
        meter: None,
    };
    let mut driver = BlockingDriver::open(options, read_clock).unwrap();
    let mut reader =
        MeterReader::open(build_device(address, DEFAULT_METER_DEVICE), read_clock).unwrap();
    wait_until("the meter shows the battery's power", || {
        driver.run_pass(Some(POWER), None, read_clock()).unwrap();
        driver.wait_for_reading().is_ok()
            && reader
                .read_power()
                .is_ok_and(|power| power == POWER + OFFSET)
    });
    drop(server);
    assert!(reader.read_power().is_err());
}

#[test]
fn mismatch_with_the_grid_meter_raises_an_alarm_and_an_audit_that_accuses_nobody() {
    let fleet = TestFleet::create(5, "");
    let (_server, address) = start_other_batteries(&fleet, Power::ZERO);
    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    for name in ["g0", "g1", "g2"] {
        plan.processes.get_mut(name).unwrap().extra_arguments =
            vec!["--grid-meter".into(), address.to_string()];
    }
    plan.save(&fleet.get_directory()).unwrap();
    fleet.run("fleet up");
    let mut operator = ProcessSet::new().unwrap();
    let command = fleet.build_command("setpoint 2MW --hold 10min");
    operator.spawn("operator", command).unwrap();
    let status = fleet.wait_for_status("status has an alarm about the grid meter", |status| {
        (status.alarms.iter()).any(|alarm| alarm.message.contains("grid meter contradicts"))
    });
    assert_eq!(status.grid_meter_w, Some(0));
    // `status` may choose another gateway, whose alarm starts later.
    wait_until("`status` prints the alarm about the grid meter", || {
        let output = fleet.build_command("status").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("grid meter contradicts")
    });

    let ports = fleet.first_port..fleet.first_port + 3;
    let options = ClientOptions {
        urls: ports
            .map(|port| format!("http://127.0.0.1:{port}"))
            .collect(),
        ..ClientOptions::default()
    };
    let client = GatewayClient::new(&options).unwrap();
    // A gap in the evidence would suspend a site at the end of the second audit.
    wait_until("the initiator has finished two audits", || {
        (client.fetch_all_statuses().into_iter().flatten()).any(|status| status.audit_count >= 2)
    });
    assert_eq!(fleet.wait_for_power(2_000_000).exclusions, []);
}
