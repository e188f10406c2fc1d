//! Usage: `cargo run --release -p nexbridge-battery-simulator --example benchmark -- bank|server|driver [DEVICE]`.

use mio::{Events, Poll, Token};
use nexbridge_battery::{
    Battery, BatteryDriver, BatteryEvent, ChargeOffset, DEFAULT_BATTERY_DEVICE, DeviceAddress,
    DeviceDescription, DriverOptions,
};
use nexbridge_battery_simulator::{BatteryBank, BatteryModel, BatteryParameters, BatteryServer};
use nexbridge_scenario::Site;
use nexbridge_types::{Energy, Instant, Nameplate, NodeId, Power, SecretKey};
use std::error::Error;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::{self, Duration};
use std::{fs, thread};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const DEVICE_COUNT: u32 = 4_000;
const BURST_DURATION: Duration = Duration::from_millis(100);
const BURST_COUNT: u32 = 10;
const CLIENT_THREAD_COUNT: usize = 4;

fn create_site(index: u32) -> Site {
    let max_power = Power(1_000_000);
    let nameplate = Nameplate {
        capacity: Energy(2_000_000),
        max_charge: max_power,
        max_discharge: max_power,
    };
    Site {
        id: NodeId(index),
        nameplate,
        initial_soc_percent: 50.0,
        round_trip_efficiency_percent: 90.0,
    }
}

fn start_server(site_count: u32, thread_count: usize) -> Result<BatteryServer> {
    let sites: Vec<_> = (0..site_count).map(create_site).collect();
    Ok(BatteryServer::start(
        &sites,
        &[],
        (Ipv4Addr::LOCALHOST, 0).into(),
        thread_count.try_into()?,
    )?)
}

fn measure_bank() {
    const MODEL_COUNT: usize = 400_000;
    const SECOND_COUNT: u64 = 10;
    let model = BatteryModel::new(BatteryParameters::from(&create_site(0)));
    let mut bank = BatteryBank::new(vec![model; MODEL_COUNT]);
    bank.start_sampling(Instant(0));
    let start = time::Instant::now();
    for round in 0..2 * SECOND_COUNT {
        for index in 0..MODEL_COUNT {
            let power = Power(100_000 + 1_000 * round as i64);
            bank.set_power(index, Instant(round * 500_000 + index as u64), power);
        }
        if round % 2 == 1 {
            assert!(
                bank.drain_power_samples(Instant((round + 1) * 500_000))
                    .len()
                    >= 100
            );
        }
    }
    println!(
        "bank: {:.1?} per simulated second for {MODEL_COUNT} models of {} bytes",
        start.elapsed() / SECOND_COUNT as u32,
        size_of::<BatteryModel>()
    );
}

fn read_thread_cpu_time() -> Result<Duration> {
    let statistics = fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(
        statistics.split(' ').next().unwrap_or_default().parse()?,
    ))
}

/// Writes every 375 ms to the device that `device_file` describes.
fn measure_driver(device_file: &str) -> Result<()> {
    const DURATION: Duration = Duration::from_secs(20);
    let server = start_server(1, 1)?;
    let device = server.get_devices()[0];
    let mut poll = Poll::new()?;
    let offset = ChargeOffset::from_secret(&SecretKey::from_bytes([0; 32]));
    let battery = DeviceAddress {
        address: device.address,
        host: None,
        unit_id: device.unit_id,
        description: DeviceDescription::load(device_file)?,
    };
    let options = DriverOptions {
        battery,
        meter: None,
    };
    let mut driver = BatteryDriver::new(options, offset, poll.registry(), Token(0))?;
    let mut events = Events::with_capacity(4);
    let (start, initial_cpu_time) = (time::Instant::now(), read_thread_cpu_time()?);
    let (mut tick_time, mut wake_count, mut write_latencies) = (Instant(0), 0, Vec::new());
    while start.elapsed() < DURATION {
        let now = Instant(0) + start.elapsed();
        if !events.is_empty() {
            driver.handle_ready();
        }
        if let Some(BatteryEvent::Reading(Some(reading))) = driver.poll_event(now) {
            write_latencies.push(reading.write_interval);
        }
        let power = (now >= tick_time).then_some(Power(100_000));
        if power.is_some() {
            tick_time += Duration::from_millis(375);
        }
        driver.send_requests(now, power, None);
        let timeout = driver.poll_timeout().min(tick_time);
        poll.poll(&mut events, Some(timeout - now))?;
        wake_count += 1;
    }
    write_latencies.sort();
    let median_latency = write_latencies[write_latencies.len() / 2];
    println!(
        "{device_file}: {:.4}% of a core, {wake_count} wake-ups in {DURATION:?}, write latency {median_latency:?}",
        100.0 * (read_thread_cpu_time()? - initial_cpu_time).div_duration_f64(DURATION)
    );
    Ok(())
}

/// Sends one write per connection in each burst, evenly spread, and returns the delay of each
/// response from the write's scheduled time. That includes any lateness of this client.
fn run_bursts(
    mut connections: Vec<(TcpStream, u8)>,
    start: time::Instant,
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    let spacing = BURST_DURATION / connections.len() as u32;
    for burst_index in 0..BURST_COUNT {
        let mut due_time = start + 3 * BURST_DURATION * burst_index;
        thread::sleep(due_time.saturating_duration_since(time::Instant::now()));
        for batch in connections.chunks_mut(10) {
            while time::Instant::now() < due_time {
                std::hint::spin_loop();
            }
            for (stream, unit_id) in &mut *batch {
                // Transaction 1 writes 4 registers from 704.WSetEna, as the driver does.
                let header = [1, 0, 15, u16::from_be_bytes([*unit_id, 16]), 40_299, 4];
                let values = [1_u16, 1, 0, 50_000];
                let mut frame = header.map(u16::to_be_bytes).concat();
                frame.push(8);
                frame.extend(values.map(u16::to_be_bytes).as_flattened());
                stream.write_all(&frame)?;
            }
            for (stream, _) in &mut *batch {
                stream.read_exact(&mut [0; 12])?;
                latencies.push(due_time.elapsed());
            }
            due_time += spacing * batch.len() as u32;
        }
    }
    Ok(latencies)
}

fn measure_server(thread_count: usize) -> Result<()> {
    let server = start_server(DEVICE_COUNT, thread_count)?;
    let mut groups: [Vec<_>; CLIENT_THREAD_COUNT] = Default::default();
    for index in 0..DEVICE_COUNT as usize {
        // A stride that is coprime to the device count spreads each batch over the ports.
        let device = server.get_devices()[index * 1_237 % DEVICE_COUNT as usize];
        let stream = TcpStream::connect(device.address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(Duration::from_secs(5)))?;
        groups[index % CLIENT_THREAD_COUNT].push((stream, device.unit_id));
    }
    let start = time::Instant::now() + Duration::from_millis(200);
    let mut latencies = Vec::new();
    for client in groups.map(|connections| thread::spawn(move || run_bursts(connections, start))) {
        latencies.extend(client.join().expect("the client does not panic")?);
    }
    latencies.sort();
    let [median, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "server, {thread_count} threads: round trip median {median:.1?}, p99 {p99:.1?}, max {max:.1?}"
    );
    Ok(())
}

fn main() -> Result<()> {
    match std::env::args().nth(1).as_deref() {
        Some("bank") => {
            measure_bank();
            Ok(())
        }
        Some("server") => [1, 2, 4, 8].into_iter().try_for_each(measure_server),
        Some("driver") => measure_driver(
            std::env::args()
                .nth(2)
                .as_deref()
                .unwrap_or(DEFAULT_BATTERY_DEVICE),
        ),
        _ => Err("expected one argument: bank, server or driver".into()),
    }
}
