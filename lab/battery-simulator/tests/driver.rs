//! The driver against the battery server, over loopback TCP.

use mio::{Events, Poll, Token};
use nexbridge_battery::{BatteryDriver, ChargeOffset, DeviceClient, SetpointSign};
use nexbridge_battery_simulator::{BatteryModel, BatteryParameters, BatteryServer, Misbehavior};
use nexbridge_scenario::Site;
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, NodeId, Power, SecretKey};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::thread;
use std::time::Duration;

const SITE: Site = Site {
    id: NodeId(5),
    nameplate: Nameplate {
        capacity: Energy(2_000_000),
        max_charge: Power(1_000_000),
        max_discharge: Power(1_000_000),
    },
    initial_soc_percent: 61.237,
    round_trip_efficiency_percent: 90.0,
};
const TEST_TIMEOUT: Duration = Duration::from_secs(20);

fn create_offset() -> ChargeOffset {
    ChargeOffset::from_secret(&SecretKey::from_bytes([3; 32]))
}

fn start_server(address: SocketAddr) -> BatteryServer {
    BatteryServer::start(&[SITE], &[], address, NonZeroUsize::MIN).unwrap()
}

/// Forwards one request at a time to `server`, and closes a connection that pipelines requests.
fn start_sequential_proxy(server: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let forward_frames = move |mut client: TcpStream| -> io::Result<()> {
        let mut server = TcpStream::connect(server)?;
        let mut bytes = [0; 1024];
        loop {
            let length = client.read(&mut bytes)?;
            if length != 6 + usize::from(bytes[5]) {
                return Ok(());
            }
            server.write_all(&bytes[..length])?;
            let length = server.read(&mut bytes)?;
            client.write_all(&bytes[..length])?;
        }
    };
    thread::spawn(move || {
        listener
            .incoming()
            .take(2)
            .map(|client| forward_frames(client?))
            .collect::<Vec<_>>()
    });
    address
}

/// A driver and a server. The driver's clock moves only when a test advances it, so a slow
/// machine causes no timeouts.
struct Fixture {
    server: BatteryServer,
    driver: BatteryDriver,
    poll: Poll,
    now: Instant,
}

impl Fixture {
    fn start(sign: SetpointSign) -> Self {
        Self::start_with_route(sign, |address| address)
    }

    fn start_with_route(sign: SetpointSign, route: fn(SocketAddr) -> SocketAddr) -> Self {
        let server = start_server((Ipv4Addr::LOCALHOST, 0).into());
        let device = server.get_devices()[0];
        let poll = Poll::new().unwrap();
        let mut driver = BatteryDriver::new(route(device.address), device.unit_id, create_offset())
            .with_setpoint_sign(sign);
        driver.register(poll.registry(), Token(9)).unwrap();
        Self {
            server,
            driver,
            poll,
            now: Instant(0),
        }
    }

    fn connect() -> Self {
        let mut fixture = Self::start(SetpointSign::default());
        fixture.fire_timeout();
        fixture.wait_for_reading().unwrap();
        fixture
    }

    fn connect_without_pipelining() -> Self {
        let mut fixture = Self::start_with_route(SetpointSign::default(), start_sequential_proxy);
        fixture.fire_timeout();
        // The failed pipelining test schedules a reconnect after 100 ms.
        while fixture.driver.poll_timeout() != Some(Instant(100_000)) {
            fixture.wait_for_event();
            fixture.driver.handle_ready(fixture.now);
        }
        fixture.fire_timeout();
        fixture.wait_for_reading().unwrap();
        fixture
    }

    fn fire_timeout(&mut self) {
        self.now = self.now.max(self.driver.poll_timeout().unwrap());
        self.driver.handle_timeout(self.now);
    }

    fn wait_for_event(&mut self) {
        let mut events = Events::with_capacity(1);
        self.poll.poll(&mut events, Some(TEST_TIMEOUT)).unwrap();
        assert!(
            !events.is_empty(),
            "no socket event within {TEST_TIMEOUT:?}"
        );
    }

    fn wait_for_reading(&mut self) -> Option<BatteryReading> {
        loop {
            if let Some(reading) = self.driver.poll_reading() {
                return reading;
            }
            self.wait_for_event();
            self.driver.handle_ready(self.now);
        }
    }

    /// Renews `setpoint` until the metered power equals `expected`.
    fn wait_until_power(&mut self, setpoint: Power, expected: Power) -> BatteryReading {
        let start = std::time::Instant::now();
        loop {
            self.now += Duration::from_secs(1);
            self.driver.set_power(self.now, setpoint);
            let reading = self.wait_for_reading().unwrap();
            if reading.power == expected {
                return reading;
            }
            assert!(
                start.elapsed() < TEST_TIMEOUT,
                "metered {:?}, expected {expected:?}",
                reading.power
            );
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// The server counts every write beyond the ratings, so such values trace single writes.
    fn get_excessive_write_count(&self) -> u64 {
        self.server.get_violations().power_count
    }
}

const EXCESSIVE_POWER: Power = Power(5_000_000);

#[test]
fn reading_equals_the_reading_of_the_model() {
    let mut fixture = Fixture::start(SetpointSign::default());
    fixture.fire_timeout();
    let expected = BatteryModel::new(BatteryParameters::from(&SITE)).get_reading(create_offset());
    assert!(expected.is_some());
    assert_eq!(fixture.wait_for_reading(), expected);
}

#[test]
fn battery_follows_setpoints_with_either_sign_convention() {
    for (sign, factor) in [
        (SetpointSign::DischargePositive, 1),
        (SetpointSign::ChargePositive, -1),
    ] {
        let mut fixture = Fixture::start(sign);
        fixture.fire_timeout();
        fixture.wait_for_reading().unwrap();
        fixture.wait_until_power(Power(654_321), Power(factor * 654_300));
        let reading = fixture.wait_until_power(Power(-200_000), Power(factor * -200_000));
        assert!(reading.discharged_energy.min(reading.charged_energy) > Energy::ZERO);
    }
}

#[test]
fn regular_writes_poll_once_a_second_without_a_timeout() {
    for mut fixture in [Fixture::connect(), Fixture::connect_without_pipelining()] {
        for round in 1..=10 {
            fixture.now += Duration::from_millis(500);
            assert!(fixture.driver.poll_timeout().unwrap() > fixture.now);
            fixture.driver.set_power(fixture.now, EXCESSIVE_POWER);
            if round % 2 == 0 {
                assert!(fixture.wait_for_reading().is_some());
                assert_eq!(fixture.get_excessive_write_count(), round);
            } else {
                fixture.wait_for_event();
                fixture.driver.handle_ready(fixture.now);
                assert_eq!(fixture.driver.poll_reading(), None);
            }
        }
    }
}

#[test]
fn requested_poll_starts_early_and_only_once() {
    for mut fixture in [Fixture::connect(), Fixture::connect_without_pipelining()] {
        let time = fixture.now + Duration::from_millis(200);
        fixture.driver.request_poll(Some(time));
        assert_eq!(fixture.driver.poll_timeout(), Some(time));
        fixture.fire_timeout();
        assert!(fixture.wait_for_reading().is_some());
        let expected = time + Duration::from_millis(1_250);
        assert_eq!(fixture.driver.poll_timeout(), Some(expected));
    }
}

#[test]
fn only_the_newest_queued_setpoint_is_written_and_never_renewed() {
    let mut fixture = Fixture::connect();
    fixture.now += Duration::from_secs(1);
    for power in [Power(1), Power(2), Power(3), EXCESSIVE_POWER] {
        fixture.driver.set_power(fixture.now, power);
    }
    fixture.wait_for_reading().unwrap();
    // Once the second write is acknowledged, only the poll timer remains.
    fixture.driver.handle_ready(fixture.now);
    while fixture.driver.poll_timeout() != Some(fixture.now + Duration::from_millis(1_250)) {
        fixture.wait_for_event();
        fixture.driver.handle_ready(fixture.now);
    }
    for _ in 0..3 {
        fixture.fire_timeout();
        fixture.wait_for_reading().unwrap();
        assert_eq!(fixture.get_excessive_write_count(), 1);
    }
}

#[test]
fn setpoint_is_written_between_the_reads_of_a_poll() {
    let mut fixture = Fixture::connect_without_pipelining();
    fixture.fire_timeout();
    fixture.driver.set_power(fixture.now, EXCESSIVE_POWER);
    for _ in 0..2 {
        fixture.wait_for_event();
        fixture.driver.handle_ready(fixture.now);
    }
    assert_eq!(
        (
            fixture.get_excessive_write_count(),
            fixture.driver.poll_reading()
        ),
        (1, None)
    );
    assert!(fixture.wait_for_reading().is_some());
}

#[test]
fn pause_discards_the_queued_setpoint_and_the_reading_in_flight() {
    let mut fixture = Fixture::connect();
    fixture.fire_timeout();
    fixture.driver.set_power(fixture.now, EXCESSIVE_POWER);
    fixture.wait_for_event();
    fixture
        .server
        .set_misbehavior(SITE.id, Misbehavior::Trip, true)
        .unwrap();
    fixture.now += Duration::from_secs(30);
    fixture.fire_timeout();
    assert!(!fixture.wait_for_reading().unwrap().is_operating);
    assert_eq!(fixture.get_excessive_write_count(), 0);
}

#[test]
fn silent_device_is_reported_about_once_a_second() {
    let mut fixture = Fixture::connect();
    fixture
        .server
        .set_misbehavior(SITE.id, Misbehavior::StopAnswering, true)
        .unwrap();
    let mut missing_count = 0;
    while fixture.now < Instant(20_000_000) {
        fixture.fire_timeout();
        if let Some(reading) = fixture.driver.poll_reading() {
            assert_eq!(reading, None);
            missing_count += 1;
        }
    }
    assert!(
        (14..=20).contains(&missing_count),
        "{missing_count} reports in 20 s"
    );
}

#[test]
fn setpoint_queued_before_a_reconnect_is_dropped() {
    let mut fixture = Fixture::connect();
    fixture
        .server
        .set_misbehavior(SITE.id, Misbehavior::StopAnswering, true)
        .unwrap();
    fixture.driver.set_power(fixture.now, Power(1));
    fixture.now += Duration::from_millis(900);
    fixture.driver.set_power(fixture.now, EXCESSIVE_POWER);
    fixture.fire_timeout();
    assert_eq!(fixture.driver.poll_reading(), Some(None));
    fixture
        .server
        .set_misbehavior(SITE.id, Misbehavior::StopAnswering, false)
        .unwrap();
    fixture.fire_timeout();
    assert!(fixture.wait_for_reading().is_some());
    assert_eq!(fixture.get_excessive_write_count(), 0);
}

#[test]
fn setpoint_set_during_discovery_is_written_only_while_fresh() {
    for (discovery_ms, expected_count) in [(400, 1), (600, 0)] {
        let mut fixture = Fixture::start(SetpointSign::default());
        fixture.fire_timeout();
        fixture.driver.set_power(fixture.now, EXCESSIVE_POWER);
        fixture.now += Duration::from_millis(discovery_ms);
        assert!(fixture.wait_for_reading().is_some());
        assert_eq!(fixture.get_excessive_write_count(), expected_count);
    }
}

#[test]
fn driver_reconnects_to_a_restarted_server() {
    let Fixture {
        server,
        mut driver,
        poll,
        mut now,
    } = Fixture::connect();
    let address = server.get_devices()[0].address;
    drop(server);
    driver.handle_ready(now);
    assert_eq!(driver.poll_reading(), Some(None));
    now += Duration::from_millis(100);
    let mut fixture = Fixture {
        server: start_server(address),
        driver,
        poll,
        now,
    };
    fixture.fire_timeout();
    fixture.wait_for_reading().unwrap();
    fixture.wait_until_power(Power(300_000), Power(300_000));
}

#[test]
fn every_unit_of_several_ports_is_a_distinct_device() {
    let sites: Vec<_> = (0..500)
        .map(|index| Site {
            id: NodeId(3 * index),
            ..SITE
        })
        .collect();
    let server = BatteryServer::start(
        &sites,
        &[],
        (Ipv4Addr::LOCALHOST, 0).into(),
        NonZeroUsize::new(2).unwrap(),
    )
    .unwrap();
    assert_eq!(server.get_devices().len(), sites.len());
    for (device, site) in server.get_devices().iter().zip(&sites) {
        let info = DeviceClient::connect(device.address, device.unit_id)
            .unwrap()
            .read_info()
            .unwrap();
        assert_eq!(info.serial_number, format!("site-{}", site.id));
        assert_eq!(info.capacity, Some(SITE.nameplate.capacity));
    }
}
