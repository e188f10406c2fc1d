//! The driver against the battery server and its transport faults, over loopback TCP.

use mio::{Events, Poll, Token};
use nexbridge_battery::{
    Battery, BatteryDriver, BatteryEvent, BlockingDriver, ChargeOffset, DEFAULT_BATTERY_DEVICE,
    DeviceAddress, DeviceDescription, DriverOptions, PowerSign,
};
use nexbridge_battery_simulator::{
    BatteryModel, BatteryParameters, BatteryServer, Misbehavior, TransportFaults,
};
use nexbridge_scenario::{Inverter, Site};
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, NodeId, Power, SecretKey};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

const RATING: Power = Power(1_000_000);
const SITE: Site = Site {
    id: NodeId(5),
    nameplate: Nameplate {
        capacity: Energy(2_000_000),
        max_charge: RATING,
        max_discharge: RATING,
    },
    initial_soc_percent: 61.237,
    round_trip_efficiency_percent: 90.0,
};
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(50);

fn read_clock() -> Instant {
    static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    Instant(0) + START.elapsed()
}

fn create_offset() -> ChargeOffset {
    ChargeOffset::from_secret(&SecretKey::from_bytes([3; 32]))
}

fn start_server(sites: &[Site], address: SocketAddr) -> BatteryServer {
    BatteryServer::start(sites, &[], address, NonZeroUsize::new(2).unwrap()).unwrap()
}

fn build_options(address: SocketAddr, unit_id: u8) -> DriverOptions {
    let battery = DeviceAddress {
        address,
        host: None,
        unit_id,
        description: DeviceDescription::load(DEFAULT_BATTERY_DEVICE).unwrap(),
    };
    DriverOptions {
        battery,
        meter: None,
    }
}

/// Forwards the first request of each segment to `server`. Further ones are lost, or close the connection.
fn start_sequential_proxy(server: SocketAddr, closes_connection: bool) -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let forward_frames = move |mut client: TcpStream| -> io::Result<()> {
        let mut server = TcpStream::connect(server)?;
        let mut bytes = [0; 1024];
        loop {
            let length = client.read(&mut bytes)?;
            let frame_length = 6 + usize::from(bytes[5]);
            if length == 0 || (closes_connection && length != frame_length) {
                return Ok(());
            }
            server.write_all(&bytes[..frame_length])?;
            let length = server.read(&mut bytes)?;
            client.write_all(&bytes[..length])?;
        }
    };
    thread::spawn(move || {
        for client in listener.incoming().take(3) {
            client.and_then(forward_frames).ok();
        }
    });
    address
}

struct Fixture {
    server: BatteryServer,
    driver: BatteryDriver,
    poll: Poll,
    /// Added to the driver's clock, as if its process had been paused.
    pause_duration: Duration,
}

impl Fixture {
    fn start(faults: TransportFaults) -> Self {
        Self::start_with_options(faults, |_| {})
    }

    fn start_with_options(faults: TransportFaults, edit: impl FnOnce(&mut DeviceAddress)) -> Self {
        let server = start_server(&[SITE], (Ipv4Addr::LOCALHOST, 0).into());
        server.set_transport_faults(SITE.id, faults).unwrap();
        Self::connect_driver(server, edit)
    }

    fn connect_driver(server: BatteryServer, edit: impl FnOnce(&mut DeviceAddress)) -> Self {
        let mut options = build_options(server.get_devices()[0].address, 1);
        edit(&mut options.battery);
        let poll = Poll::new().unwrap();
        let driver = BatteryDriver::new(options, create_offset(), poll.registry(), Token(0));
        Self {
            server,
            driver: driver.unwrap(),
            poll,
            pause_duration: Duration::ZERO,
        }
    }

    fn read_clock(&self) -> Instant {
        read_clock() + self.pause_duration
    }

    fn set_misbehavior(&self, misbehavior: Misbehavior, is_active: bool) {
        (self.server.set_misbehavior(SITE.id, misbehavior, is_active)).unwrap();
    }

    fn wait_for_event(&mut self) {
        let timeout = self.driver.poll_timeout() - self.read_clock();
        let mut events = Events::with_capacity(1);
        self.poll.poll(&mut events, Some(timeout)).unwrap();
        if !events.is_empty() {
            self.driver.handle_ready();
        }
    }

    /// Writes `power` once, and polls at once.
    fn wait_for_reading(&mut self, mut power: Option<Power>) -> Option<BatteryReading> {
        let start = self.read_clock();
        loop {
            (self.driver).send_requests(self.read_clock(), power.take(), Some(start));
            self.wait_for_event();
            if let Some(BatteryEvent::Reading(reading)) = self.driver.poll_event(self.read_clock())
            {
                return reading;
            }
        }
    }

    /// Renews `setpoint` until the metered power equals `expected`.
    fn wait_until_power(&mut self, setpoint: Option<Power>, expected: Power) -> BatteryReading {
        let deadline = read_clock() + TEST_TIMEOUT;
        loop {
            let reading = self.wait_for_reading(setpoint);
            if let Some(reading) = reading.filter(|reading| reading.power == expected) {
                return reading;
            }
            assert!(
                read_clock() < deadline,
                "read {reading:?}, expected {expected:?}"
            );
            thread::sleep(RENEWAL_INTERVAL);
        }
    }

    fn follow_reversal(&mut self) -> BatteryReading {
        self.wait_until_power(Some(Power(654_321)), Power(654_300));
        self.wait_until_power(Some(Power(-200_000)), Power(-200_000))
    }
}

#[test]
fn reading_equals_the_reading_of_the_model_with_its_ratings() {
    let model_reading =
        BatteryModel::new(BatteryParameters::from(&SITE)).get_reading(create_offset());
    let expected = BatteryReading {
        max_charge: Some(RATING),
        max_discharge: Some(RATING),
        capacity: Some(SITE.nameplate.capacity),
        revert_timeout: Some(Duration::from_secs(3)),
        ..model_reading.unwrap()
    };
    for max_read_count in [None, Some(100), Some(4)] {
        let mut fixture = Fixture::start(TransportFaults {
            max_read_count,
            ..Default::default()
        });
        let reading = fixture.wait_until_power(None, Power::ZERO);
        // Only the driver measures this time, which is that of a poll until the first write.
        let write_interval = reading.write_interval;
        assert!(!write_interval.is_zero());
        // Only a serial number proves a meter's identity, and it has 16 registers.
        assert_eq!(
            reading.meter_id.compare_meters(reading.meter_id),
            (max_read_count != Some(4)).then_some(true)
        );
        assert_eq!(
            reading,
            BatteryReading {
                write_interval,
                request_cycle: reading.request_cycle,
                latency: reading.latency,
                meter_id: reading.meter_id,
                ..expected
            }
        );
    }
}

#[test]
fn battery_follows_setpoints_with_the_other_sign_convention() {
    let mut fixture = Fixture::start_with_options(Default::default(), |device| {
        device.description =
            (device.description.clone()).with_setpoint_sign(PowerSign::ChargePositive);
    });
    fixture.wait_until_power(Some(Power(300_000)), Power(-300_000));
}

#[test]
fn battery_follows_setpoints_through_all_transport_faults_at_once() {
    let mut fixture = Fixture::start(TransportFaults {
        busy_percent: 20.0,
        response_delay_ms: 5,
        lost_start_ms: 1_200,
        max_read_count: Some(40),
        setpoint_scale: 2,
        refuses_unimplemented: true,
        ignores_revert_timer: false,
    });
    let reading = fixture.follow_reversal();
    assert!(reading.discharged_energy.min(reading.charged_energy) > Energy::ZERO);
    for _ in 0..30 {
        assert!(
            fixture
                .wait_for_reading(Some(Power(1_000)))
                .unwrap()
                .is_operating
        );
    }
}

#[test]
fn slow_device_gets_a_longer_watchdog_and_reports_its_write_latency() {
    let mut fixture = Fixture::start(TransportFaults {
        response_delay_ms: 300,
        ..Default::default()
    });
    let reading = fixture.follow_reversal();
    assert!(reading.write_interval >= Duration::from_millis(600));
    assert!(fixture.driver.poll_status().unwrap().watchdog >= Some(Duration::from_secs(6)));
}

#[test]
fn device_without_pipelining_gets_one_request_at_a_time() {
    for closes_connection in [false, true] {
        let mut fixture = Fixture::start_with_options(Default::default(), |device| {
            device.address = start_sequential_proxy(device.address, closes_connection);
        });
        fixture.follow_reversal();
    }
}

#[test]
fn no_write_exceeds_a_rating_whatever_the_scale_factor_and_the_setpoint() {
    let mut fixture = Fixture::start(Default::default());
    fixture.wait_until_power(Some(Power(5_000_000)), RATING);
    for setpoint_scale in [1, 0, 4, 2, 0, 3] {
        let faults = TransportFaults {
            setpoint_scale,
            ..Default::default()
        };
        fixture
            .server
            .set_transport_faults(SITE.id, faults)
            .unwrap();
        let power = Power(-900_000 - 10_000 * i64::from(setpoint_scale));
        fixture.wait_until_power(Some(power), power);
    }
    assert_eq!(fixture.server.get_violations().power_count, 0);
}

#[test]
fn late_setpoint_is_written_once_and_then_reverts() {
    let mut fixture = Fixture::start(TransportFaults {
        lost_start_ms: 800,
        ..Default::default()
    });
    fixture.wait_for_reading(Some(Power(100_000)));
    fixture.wait_until_power(None, Power(100_000));
    fixture.wait_until_power(None, Power::ZERO);
}

#[test]
fn setpoint_that_is_replaced_while_it_waits_is_never_written() {
    // The setpoints wait for a connection, for their scale factor, or for a device that answers.
    for (is_connected, is_silent) in [(false, false), (true, false), (true, true)] {
        let mut fixture = Fixture::start(Default::default());
        if is_connected {
            fixture.wait_until_power(None, Power::ZERO);
        }
        fixture.set_misbehavior(Misbehavior::StopAnswering, is_silent);
        (fixture.driver).send_requests(fixture.read_clock(), Some(RATING), None);
        if is_silent {
            assert_eq!(fixture.wait_for_reading(None), None);
        }
        // After a pause, the node's first power is 0 W.
        fixture.pause_duration = Duration::from_secs(30);
        fixture.driver.poll_event(fixture.read_clock());
        fixture.set_misbehavior(Misbehavior::StopAnswering, false);
        let (mut power, mut reading_count) = (Some(Power::ZERO), 0);
        let deadline = read_clock() + TEST_TIMEOUT;
        while reading_count < 3 {
            let now = fixture.read_clock();
            fixture.driver.send_requests(now, power.take(), Some(now));
            assert!(!fixture.driver.may_be_active() && read_clock() < deadline);
            fixture.wait_for_event();
            let event = fixture.driver.poll_event(fixture.read_clock());
            reading_count += usize::from(matches!(event, Some(BatteryEvent::Reading(Some(_)))));
        }
    }
}

#[test]
fn exit_writes_zero_to_a_device_that_ignores_its_revert_timer() {
    let mut fixture = Fixture::start(TransportFaults {
        ignores_revert_timer: true,
        ..Default::default()
    });
    fixture.wait_until_power(Some(Power(400_000)), Power(400_000));
    assert!(fixture.driver.may_be_active());
    let mut driver = BlockingDriver::from_driver(fixture.driver, fixture.poll, read_clock);
    driver.idle_battery().unwrap();
    let deadline = read_clock() + TEST_TIMEOUT;
    while driver.wait_for_reading().unwrap().power != Power::ZERO {
        assert!(read_clock() < deadline);
    }
    drop(fixture.server);
    let error = driver.idle_battery().unwrap_err();
    assert!(error.to_string().starts_with("cannot write 0 W"), "{error}");
}

#[test]
fn pause_discards_the_responses_in_flight_and_is_no_timeout_of_the_device() {
    let mut fixture = Fixture::start(Default::default());
    fixture.wait_until_power(None, Power::ZERO);
    let now = fixture.read_clock();
    fixture.driver.send_requests(now, None, Some(now));
    fixture.wait_for_event();
    fixture.set_misbehavior(Misbehavior::Trip, true);
    fixture.pause_duration = Duration::from_secs(30);
    assert!(!fixture.wait_for_reading(None).unwrap().is_operating);
    let problem = fixture.driver.poll_status().unwrap().problem.clone();
    assert_eq!(
        problem.unwrap(),
        "the inverter reports a fault (701.InvSt is 6)"
    );
}

#[test]
fn noise_that_overflows_the_power_register_does_not_reverse_the_reading() {
    let (mut site, rating) = (SITE, Power(327_600));
    site.nameplate.max_charge = rating;
    site.nameplate.max_discharge = rating;
    let inverter = Inverter {
        reading_noise_percent: 0.2,
        ..Inverter::IDEAL
    };
    let address = (Ipv4Addr::LOCALHOST, 0).into();
    let server = BatteryServer::start(&[site], &[inverter], address, NonZeroUsize::MIN).unwrap();
    let mut fixture = Fixture::connect_driver(server, |_| {});
    let deadline = read_clock() + TEST_TIMEOUT;
    let mut overflow_count = 0;
    // About one overflow in 80 is the code for "not implemented".
    while overflow_count < 1_000 {
        let power = fixture.wait_for_reading(Some(rating)).unwrap().power;
        assert!(power > Power(-10_000), "read {power:?}");
        assert!(read_clock() < deadline, "{overflow_count} overflows");
        overflow_count += u32::from(power > Power(327_680));
    }
}

#[test]
fn silent_device_is_reported_and_returns_to_service() {
    let mut fixture = Fixture::start(Default::default());
    fixture.wait_until_power(None, Power::ZERO);
    fixture.set_misbehavior(Misbehavior::StopAnswering, true);
    for _ in 0..4 {
        assert_eq!(fixture.wait_for_reading(None), None);
    }
    let problem = fixture.driver.poll_status().unwrap().problem.clone();
    assert!(
        problem
            .unwrap()
            .ends_with("unit 1: the device does not answer")
    );
    fixture.set_misbehavior(Misbehavior::StopAnswering, false);
    fixture.follow_reversal();
}

#[test]
fn driver_reconnects_to_a_restarted_server() {
    let mut fixture = Fixture::start(Default::default());
    fixture.follow_reversal();
    let address = fixture.server.get_devices()[0].address;
    drop(fixture.server);
    fixture.server = start_server(&[SITE], address);
    fixture.wait_until_power(Some(Power(300_000)), Power(300_000));
    // The new device got its revert timer too.
    fixture.wait_until_power(None, Power::ZERO);
}

#[test]
fn every_unit_of_several_ports_is_a_distinct_device() {
    let sites = Vec::from_iter((0..500).map(|index| Site {
        id: NodeId(3 * index),
        ..SITE
    }));
    let server = start_server(&sites, (Ipv4Addr::LOCALHOST, 0).into());
    assert_eq!(server.get_devices().len(), sites.len());
    for (device, site) in server.get_devices().iter().zip(&sites) {
        let options = build_options(device.address, device.unit_id);
        let mut driver = BlockingDriver::open(options, read_clock).unwrap();
        driver.wait_for_reading().unwrap();
        assert_eq!(
            driver.get_identity().serial_number,
            format!("site-{}", site.id)
        );
        assert_eq!(
            driver.get_status().ratings.capacity,
            Some(SITE.nameplate.capacity)
        );
    }
}
