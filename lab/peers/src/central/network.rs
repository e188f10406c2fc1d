//! Two private network namespaces, joined by TUN devices and a relay that delays and drops IP packets.
//!
//! The namespaces have no other interface, so no packet leaves this process's own network.

use anyhow::{Context, Result, ensure};
use nexbridge_scenario::{NetworkModel, Settings};
use nexbridge_types::NodeId;
use nix::sched::{CloneFlags, setns, unshare};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tun_rs::{DeviceBuilder, SyncDevice};

/// From the benchmarking range of RFC 2544.
pub const BROKER_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const SITE_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
const DEVICE_NAME: &str = "relay";
const MTU: u16 = 1500;
/// Relay threads per direction. A write to a TUN device runs the receiver's TCP stack.
const QUEUE_COUNT: usize = 4;
const MAX_QUEUED_PACKET_COUNT: usize = 16_384;
/// The relay polls, because waking it would add to the cost of each of the broker's writes.
const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// A packet that the relay delivers this long after its time shows that the host is overloaded.
pub const LATENESS_THRESHOLD: Duration = Duration::from_millis(5);

pub struct Namespace {
    file: File,
    queues: Vec<Arc<SyncDevice>>,
}

impl Namespace {
    fn create(address: Ipv4Addr, peer_address: Ipv4Addr, min_rto_ms: Option<u32>) -> Result<Self> {
        run_on_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("cannot create a network namespace, which needs root")?;
            let builder = DeviceBuilder::new().name(DEVICE_NAME).mtu(MTU);
            let device = builder.multi_queue(true).build_sync()?;
            let clones = (1..QUEUE_COUNT).map(|_| device.try_clone());
            let mut queues = clones.collect::<Result<Vec<_>, _>>()?;
            queues.push(device);
            (queues.iter()).try_for_each(|queue| queue.set_nonblocking(true))?;
            run_ip_command("link set lo up")?;
            run_ip_command(&format!(
                "link set {DEVICE_NAME} txqueuelen {MAX_QUEUED_PACKET_COUNT} up"
            ))?;
            run_ip_command(&format!("address add {address}/32 dev {DEVICE_NAME}"))?;
            let mut route = format!("route add {peer_address}/32 dev {DEVICE_NAME} congctl cubic");
            if let Some(min_rto_ms) = min_rto_ms {
                // A delayed acknowledgement would arrive after the shortened timeout.
                route += &format!(" rto_min {min_rto_ms}ms quickack 1");
                fs::write("/proc/sys/net/ipv4/tcp_thin_linear_timeouts", "1")?;
            }
            run_ip_command(&route)?;
            Ok(Self {
                file: File::open("/proc/thread-self/ns/net")?,
                queues: queues.into_iter().map(Arc::new).collect(),
            })
        })
    }

    /// Runs `job` on a thread in this namespace. The threads and processes that it starts inherit it.
    pub fn run_job<T: Send>(&self, job: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        run_on_new_thread(|| {
            setns(&self.file, CloneFlags::CLONE_NEWNET)?;
            job()
        })
    }
}

fn run_on_new_thread<T: Send>(job: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(job).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn run_ip_command(arguments: &str) -> Result<()> {
    let status = Command::new("ip").args(arguments.split(' ')).status();
    let status = status.context("cannot run `ip`; install iproute2")?;
    ensure!(status.success(), "`ip {arguments}` ended with {status}");
    Ok(())
}

/// The packets of one direction.
#[derive(Default)]
pub struct RelayCounters {
    pub packet_count: AtomicU64,
    pub byte_count: AtomicU64,
    pub dropped_count: AtomicU64,
    pub late_count: AtomicU64,
}

impl RelayCounters {
    pub fn reset(&self) {
        self.packet_count.store(0, Relaxed);
        self.byte_count.store(0, Relaxed);
        self.dropped_count.store(0, Relaxed);
        self.late_count.store(0, Relaxed);
    }
}

/// One queue of one direction.
struct Relay {
    input: Arc<SyncDevice>,
    output: Arc<SyncDevice>,
    model: NetworkModel,
    rng: ChaCha8Rng,
    counters: Arc<RelayCounters>,
    is_stopped: Arc<AtomicBool>,
}

impl Relay {
    fn forward_packets(mut self) -> std::io::Result<()> {
        let mut delayed_packets = BinaryHeap::new();
        let mut buffer = [0; MTU as usize];
        while !self.is_stopped.load(Relaxed) {
            while delayed_packets.len() < MAX_QUEUED_PACKET_COUNT {
                let length = match self.input.recv(&mut buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    result => result?,
                };
                // Without faults and loss bursts, the outcome depends on neither time nor nodes.
                let delivery =
                    (self.model).route_datagram(&mut self.rng, 0.0, NodeId(0), NodeId(0));
                let is_dropped = delivery.into_iter().next().is_none();
                self.counters.packet_count.fetch_add(1, Relaxed);
                self.counters.byte_count.fetch_add(length as u64, Relaxed);
                (self.counters.dropped_count).fetch_add(is_dropped.into(), Relaxed);
                for delay in delivery {
                    let packet = buffer[..length].to_vec();
                    delayed_packets.push(Reverse((Instant::now() + delay, packet)));
                }
            }
            let now = Instant::now();
            while let Some(Reverse((due_at, packet))) = delayed_packets.peek()
                && *due_at <= now
            {
                self.output.send(packet)?;
                let is_late = due_at.elapsed() > LATENESS_THRESHOLD;
                self.counters.late_count.fetch_add(is_late.into(), Relaxed);
                delayed_packets.pop();
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

pub struct Network {
    pub broker_namespace: Namespace,
    pub site_namespace: Namespace,
    /// From the broker to the sites.
    pub downlink: Arc<RelayCounters>,
    pub uplink: Arc<RelayCounters>,
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<std::io::Result<()>>>,
}

impl Network {
    /// With `min_rto_ms` of `None`, TCP has the kernel's default timers.
    pub fn start(settings: &Settings, min_rto_ms: Option<u32>, seed: u64) -> Result<Self> {
        ensure!(
            settings.loss_burst_s == 0.0,
            "loss_burst_s is {}, but the relay drops packets independently",
            settings.loss_burst_s
        );
        let mut network = Self {
            broker_namespace: Namespace::create(BROKER_ADDRESS, SITE_ADDRESS, min_rto_ms)?,
            site_namespace: Namespace::create(SITE_ADDRESS, BROKER_ADDRESS, min_rto_ms)?,
            downlink: Arc::default(),
            uplink: Arc::default(),
            is_stopped: Arc::default(),
            threads: Vec::new(),
        };
        let mut seed_rng = ChaCha8Rng::seed_from_u64(seed);
        let broker_queues = network.broker_namespace.queues.iter();
        for (broker_queue, site_queue) in broker_queues.zip(&network.site_namespace.queues) {
            for (input, output, counters) in [
                (broker_queue, site_queue, &network.downlink),
                (site_queue, broker_queue, &network.uplink),
            ] {
                let relay = Relay {
                    input: input.clone(),
                    output: output.clone(),
                    model: NetworkModel::new(settings, &[], seed),
                    rng: ChaCha8Rng::from_rng(&mut seed_rng),
                    counters: counters.clone(),
                    is_stopped: network.is_stopped.clone(),
                };
                (network.threads).push(thread::spawn(|| relay.forward_packets()));
            }
        }
        Ok(network)
    }

    /// Returns the error of a relay thread that ended early.
    pub fn stop(&mut self) -> Result<()> {
        self.is_stopped.store(true, Relaxed);
        for thread in self.threads.drain(..) {
            let result = thread.join().expect("a relay thread panicked");
            result.context("the packet relay failed")?;
        }
        Ok(())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
    }
}
