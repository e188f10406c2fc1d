//! The single-threaded loop that connects a node to its socket, battery, services and timers.

use crate::RuntimeHandle;
use crate::handle::Job;
use crate::host_clock::{HostClock, read_wall_clock};
use crate::limit_store::LimitStore;
use crate::socket::MeshSocket;
use mio::{Events, Interest, Poll, Token, Waker};
use nexbridge_battery::BatteryDriver;
use nexbridge_protocol::{EventLog, Node};
use nexbridge_types::{Instant, NodeManifest, SecretKey, Service};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::time::Duration;

const SOCKET_TOKEN: Token = Token(0);
const BATTERY_TOKEN: Token = Token(1);
const WAKER_TOKEN: Token = Token(2);
const SIGNAL_TOKEN: Token = Token(3);
/// The node's clock starts here instead of at zero, so that times before the start are representable.
const CLOCK_ORIGIN: Instant = Instant(3_600_000_000);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(60);

pub struct RuntimeOptions {
    pub secret: SecretKey,
    pub manifest: NodeManifest,
    pub listen: SocketAddr,
    /// `None` at a gateway.
    pub battery: Option<BatteryDriver>,
    pub data_directory: PathBuf,
    /// For tests: a file with the seconds to add to the wall clock.
    pub clock_offset_path: Option<PathBuf>,
}

pub struct Runtime {
    node: Node,
    host_clock: HostClock,
    limit_store: LimitStore,
    poll: Poll,
    socket: MeshSocket,
    battery: Option<BatteryDriver>,
    services: Vec<Box<dyn Service>>,
    /// The earliest timeout of the services when they last ran.
    service_deadline: Option<Instant>,
    signals: Signals,
    handle: RuntimeHandle,
    jobs: Receiver<Job>,
    started_at: std::time::Instant,
    drain_handler: Option<Box<dyn FnOnce()>>,
    /// Set while the site drains before it stops.
    drain_deadline: Option<Instant>,
}

impl Runtime {
    pub fn new(
        RuntimeOptions {
            secret,
            manifest,
            listen,
            mut battery,
            data_directory,
            clock_offset_path,
        }: RuntimeOptions,
    ) -> io::Result<Self> {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed)?;
        let started_at = std::time::Instant::now();
        let mut services: Vec<Box<dyn Service>> = Vec::new();
        if EventLog::is_enabled() {
            services.push(Box::new(EventLog {
                id: manifest.member.id,
                origin: (CLOCK_ORIGIN, read_wall_clock(None).0 as f64 / 1e3),
            }));
        }
        let mut node =
            Node::new(CLOCK_ORIGIN, manifest, &secret, seed).map_err(io::Error::other)?;
        let host_clock = HostClock::start(
            read_clock(started_at),
            &mut node,
            &data_directory,
            clock_offset_path,
        )?;
        let limit_store = LimitStore::open(&data_directory);
        limit_store.restore_node(&mut node);
        let poll = Poll::new()?;
        let socket = MeshSocket::bind(listen, poll.registry(), SOCKET_TOKEN)?;
        if let Some(battery) = &mut battery {
            battery.register(poll.registry(), BATTERY_TOKEN)?;
        }
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        poll.registry()
            .register(&mut signals, SIGNAL_TOKEN, Interest::READABLE)?;
        let (handle, jobs) = RuntimeHandle::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        Ok(Self {
            node,
            host_clock,
            limit_store,
            poll,
            socket,
            battery,
            services,
            service_deadline: Some(CLOCK_ORIGIN),
            signals,
            handle,
            jobs,
            started_at,
            drain_handler: None,
            drain_deadline: None,
        })
    }

    pub fn add_service(&mut self, service: Box<dyn Service>) {
        self.services.push(service);
    }

    pub fn get_handle(&self) -> RuntimeHandle {
        self.handle.clone()
    }

    /// Makes the first SIGTERM call `handler` and drain the site before the loop ends, so that
    /// stopping it causes no dip in the fleet's power.
    pub fn set_drain_handler(&mut self, handler: impl FnOnce() + 'static) {
        self.drain_handler = Some(Box::new(handler));
    }

    /// Runs until SIGTERM, SIGINT or [`RuntimeHandle::stop`].
    pub fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(4);
        while !self.handle.is_stopped() {
            let timeout = if self.socket.is_readable {
                Duration::ZERO
            } else {
                self.compute_deadline() - read_clock(self.started_at)
            };
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
            let now = read_clock(self.started_at);
            self.host_clock.update_node(now, &mut self.node);
            let mut is_woken = false;
            for event in &events {
                match (event.token(), &mut self.battery) {
                    (SOCKET_TOKEN, _) => self.socket.is_readable = true,
                    (BATTERY_TOKEN, Some(battery)) => battery.handle_ready(now),
                    (WAKER_TOKEN, _) => is_woken = true,
                    (SIGNAL_TOKEN, _) => self.handle_signals(now),
                    _ => {}
                }
            }
            self.run_pass(now, is_woken);
            if self
                .drain_deadline
                .is_some_and(|deadline| now >= deadline || self.is_idle(now))
            {
                break;
            }
        }
        Ok(())
    }

    fn handle_signals(&mut self, now: Instant) {
        for signal in self.signals.pending() {
            match (
                signal,
                self.drain_handler.take(),
                self.node.get_controller_mut(),
            ) {
                (SIGTERM, Some(handler), Some(controller)) => {
                    handler();
                    controller.set_drained(true);
                    self.drain_deadline = Some(now + MAX_DRAIN_DURATION);
                }
                _ => self.handle.stop(),
            }
        }
    }

    /// Whether the fleet does not rely on this site's power.
    fn is_idle(&mut self, now: Instant) -> bool {
        self.node.get_setpoint(now).is_none()
            || self
                .node
                .get_controller_mut()
                .is_none_or(|controller| controller.is_drained())
    }

    /// Touches only what the wake-up concerns, because the caches are cold after every sleep.
    fn run_pass(&mut self, mut now: Instant, is_woken: bool) {
        if self.socket.is_readable {
            let started_at = self.started_at;
            self.socket
                .receive_datagrams(|| read_clock(started_at), &mut self.node);
            now = read_clock(started_at);
        }
        while is_woken && let Ok(job) = self.jobs.try_recv() {
            job(&mut self.node, now);
        }
        if let Some(battery) = &mut self.battery {
            battery.handle_timeout(now);
            while let Some(reading) = battery.poll_reading() {
                self.node.handle_battery_reading(now, reading);
                self.limit_store.save_limits(self.node.get_learned_limits());
            }
        }
        if now >= self.node.poll_timeout() {
            self.node.handle_timeout(now);
        }
        // A setpoint is forwarded and applied before any service runs.
        self.socket.send_datagrams(now, &mut self.node);
        if let Some(battery) = &mut self.battery {
            if let Some(power) = self.node.poll_power(now) {
                battery.set_power(now, power);
            }
            battery.request_poll(self.node.get_battery_poll_time());
        }
        if is_woken
            || self.node.has_service_events()
            || self
                .service_deadline
                .is_some_and(|deadline| now >= deadline)
        {
            self.node.drive_services(now, &mut self.services);
            self.service_deadline = self
                .services
                .iter()
                .filter_map(|service| service.poll_timeout())
                .min();
            self.socket.send_datagrams(now, &mut self.node);
        }
    }

    fn compute_deadline(&self) -> Instant {
        let battery_timeout = self.battery.as_ref().and_then(BatteryDriver::poll_timeout);
        self.service_deadline
            .into_iter()
            .chain(battery_timeout)
            .fold(self.node.poll_timeout(), Instant::min)
    }
}

fn read_clock(started_at: std::time::Instant) -> Instant {
    CLOCK_ORIGIN + started_at.elapsed()
}
