//! Measures the network emulator: one thread per node receives, and bursts are sent twice a second.

use clap::Parser;
use nexbridge_runner::emulator::{Emulator, LinkModel};
use nexbridge_scenario::Delivery;
use rand::Rng;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

const BURST_PERIOD: Duration = Duration::from_millis(500);
const BURST_DURATION: Duration = Duration::from_millis(100);
const SENDER_COUNT: usize = 8;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4000)]
    nodes: usize,
    /// Datagrams per burst of 100 ms
    #[arg(long, default_value_t = 60_000)]
    burst_size: usize,
    #[arg(long, default_value_t = 10)]
    bursts: u32,
    #[arg(long)]
    threads: Option<usize>,
}

#[derive(Clone)]
struct ReferenceDelay;

impl LinkModel for ReferenceDelay {
    fn route_datagram(&mut self, _: Instant, _: usize, _: usize) -> Delivery {
        let delay_us = rand::rng().random_range(20_000..25_000);
        Delivery::Once(Duration::from_micros(delay_us))
    }
}

/// Sums the run time of the relay threads.
fn read_relay_cpu_time() -> anyhow::Result<Duration> {
    let mut total_ns = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        if std::fs::read_to_string(path.join("comm")).is_ok_and(|name| name == "relay\n") {
            let text = std::fs::read_to_string(path.join("schedstat"))?;
            total_ns += text.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(total_ns))
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let node_count = arguments.nodes;
    let thread_count = (arguments.threads).unwrap_or(Emulator::choose_thread_count(node_count));
    let mut emulator = Emulator::start(node_count, vec![ReferenceDelay; thread_count], None)?;
    let addresses = emulator.get_addresses();
    let mut sockets = Vec::new();
    for index in 0..node_count {
        let socket = Arc::new(UdpSocket::bind(addresses.get_listen_address(index))?);
        sockets.push(Arc::clone(&socket));
        std::thread::spawn(move || while socket.recv(&mut [0; 256]).is_ok() {});
    }
    let start = Instant::now() + BURST_PERIOD;
    let count_per_sender = (arguments.burst_size / SENDER_COUNT) as u32;
    let send_bursts = || {
        for burst in 0..arguments.bursts {
            for index in 0..count_per_sender {
                let due = start + BURST_PERIOD * burst + BURST_DURATION * index / count_per_sender;
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let [source, destination] = [(); 2].map(|()| rand::random_range(0..node_count));
                (sockets[source].send_to(&[0; 200], addresses.get_relay_address(destination)))
                    .expect("loopback accepts datagrams");
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..SENDER_COUNT {
            scope.spawn(send_bursts);
        }
    });
    std::thread::sleep(BURST_PERIOD);
    let statistics = emulator.take_statistics()?;
    let cpu_time_us = read_relay_cpu_time()?.as_secs_f64() * 1e6 / statistics.received_count as f64;
    println!("{thread_count} threads, {cpu_time_us:.1} us of CPU per datagram: {statistics}");
    Ok(())
}
