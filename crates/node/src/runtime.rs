//! The single-threaded loop that connects a node to its socket, battery, services and timers.

use crate::background::build_background_executor;
use crate::clock::DeadlineTimer;
use crate::handle::Job;
use crate::machine::LocalMachine;
use crate::service_manager::ServiceManager;
use crate::signals::list_termination_signals;
use crate::socket::MeshSocket;
use crate::stored_service::{BaselineHandle, StopHandle};
use crate::{EventLoop, Peripherals, RuntimeHandle, read_clock, read_wall_clock};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use nexbridge_battery::{BatteryDriver, BlockingDriver, ChargeOffset, DeviceStatus, DriverOptions};
use nexbridge_protocol::{EventLog, Node};
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{Instant, NodeManifest, SecretKey, Service};
use rand::TryRngCore;
use rand::rngs::OsRng;
use signal_hook::consts::SIGTERM;
use signal_hook_mio::v1_0::Signals;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const SOCKET_TOKEN: Token = Token(0);
const BATTERY_TOKEN: Token = Token(1);
const WAKER_TOKEN: Token = Token(2);
const SIGNAL_TOKEN: Token = Token(3);
const TIMER_TOKEN: Token = Token(4);
const LISTENER_TOKEN: Token = Token(5);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(60);

type BatteryObserver = Box<dyn FnMut(Instant, &mut Node, &DeviceStatus)>;
type PassObserver = Box<dyn FnMut(Instant, &Node)>;

pub struct RuntimeOptions {
    pub secret: SecretKey,
    pub manifest: NodeManifest,
    pub listen: SocketAddr,
    /// `None` at a gateway.
    pub battery: Option<(DriverOptions, ChargeOffset)>,
    /// `None` at a gateway, and at a site that has not been commissioned.
    pub profile: Option<InverterProfile>,
    pub data_directory: PathBuf,
    /// For tests: a file with the seconds to add to the wall clock.
    pub clock_offset_path: Option<PathBuf>,
}

pub struct Runtime {
    event_loop: EventLoop,
    machine: LocalMachine,
    poll: Poll,
    socket: MeshSocket,
    battery: Option<BatteryDriver>,
    battery_observer: BatteryObserver,
    pass_observer: PassObserver,
    services: Vec<Box<dyn Service>>,
    signals: Signals,
    handle: RuntimeHandle,
    stop_handle: StopHandle,
    baseline_handle: BaselineHandle,
    jobs: Receiver<Job>,
    listener_handler: Box<dyn FnMut()>,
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
            battery,
            profile,
            data_directory,
            clock_offset_path,
        }: RuntimeOptions,
    ) -> io::Result<Self> {
        let now = read_clock();
        let parameters = manifest.parameters.clone();
        let id = manifest.member.id;
        let mut services: Vec<Box<dyn Service>> = Vec::new();
        if EventLog::is_enabled() {
            services.push(Box::new(EventLog {
                id: manifest.member.id,
                origin: (now, read_wall_clock(None).0 as f64 / 1e3),
            }));
        }
        let mut node =
            Node::new(now, manifest, &secret, OsRng.unwrap_err()).map_err(io::Error::other)?;
        if let (Some(controller), Some(profile)) = (node.get_controller_mut(), profile) {
            controller.get_device_mut().set_profile(profile);
        }
        let mut machine = LocalMachine::open(&mut node, &data_directory, clock_offset_path)?;
        let stop_handle = StopHandle::open(
            &data_directory,
            &parameters,
            id.is_gateway().then_some(secret),
        );
        services.push(Box::new(stop_handle.clone()));
        let baseline_handle = BaselineHandle::open(&data_directory, node.get_manifest());
        services.push(Box::new(baseline_handle.clone()));
        let event_loop = EventLoop::start(now, node, &mut machine);
        let poll = Poll::new()?;
        let socket = MeshSocket::bind(listen, poll.registry(), SOCKET_TOKEN)?;
        let battery = battery
            .map(|(options, offset)| {
                BatteryDriver::new(options, offset, poll.registry(), BATTERY_TOKEN)
            })
            .transpose()?;
        let mut signals = Signals::new(list_termination_signals())?;
        poll.registry()
            .register(&mut signals, SIGNAL_TOKEN, Interest::READABLE)?;
        let (handle, jobs) = RuntimeHandle::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        Ok(Self {
            event_loop,
            machine,
            poll,
            socket,
            battery,
            battery_observer: Box::new(|_, _, _| {}),
            pass_observer: Box::new(|_, _| {}),
            services,
            signals,
            handle,
            stop_handle,
            baseline_handle,
            jobs,
            listener_handler: Box::new(|| {}),
            drain_handler: None,
            drain_deadline: None,
        })
    }

    pub fn add_service(&mut self, service: Box<dyn Service>) {
        self.services.push(service);
    }

    /// Returns a socket on the node's port that receives the datagrams of [`nexbridge_protocol::bulk`] instead of the node.
    pub fn open_bulk_socket(&mut self) -> io::Result<crate::UdpPort> {
        self.socket.port.split_bulk_port()
    }

    pub fn get_sum_history(&self) -> nexbridge_protocol::SumHistory {
        self.event_loop.node.get_sum_history()
    }

    pub fn get_grid_readings(&self) -> nexbridge_protocol::GridReadings {
        self.event_loop.node.get_grid_readings()
    }

    pub fn get_handle(&self) -> RuntimeHandle {
        self.handle.clone()
    }

    pub fn get_stop_handle(&self) -> StopHandle {
        self.stop_handle.clone()
    }

    pub fn get_baseline_handle(&self) -> BaselineHandle {
        self.baseline_handle.clone()
    }

    /// Makes the first SIGTERM call `handler` and drain the site before the loop ends, so that
    /// stopping it causes no dip in the fleet's power.
    pub fn set_drain_handler(&mut self, handler: impl FnOnce() + 'static) {
        self.drain_handler = Some(Box::new(handler));
    }

    /// Makes the loop call `observer` after each battery reading. It must not block.
    pub fn set_battery_observer(
        &mut self,
        observer: impl FnMut(Instant, &mut Node, &DeviceStatus) + 'static,
    ) {
        self.battery_observer = Box::new(observer);
    }

    /// Makes the loop call `observer` after each pass, once its datagrams are sent. It must not block.
    pub fn set_pass_observer(&mut self, observer: impl FnMut(Instant, &Node) + 'static) {
        self.pass_observer = Box::new(observer);
    }

    /// Serves the connections of `listener` in order, on a thread that exists only meanwhile.
    pub fn serve_connections(
        &mut self,
        listener: UnixListener,
        handle_connection: impl FnMut(UnixStream) + Send + 'static,
    ) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let descriptor = listener.as_raw_fd();
        (self.poll.registry()).register(
            &mut SourceFd(&descriptor),
            LISTENER_TOKEN,
            Interest::READABLE,
        )?;
        let server = Arc::new((listener, Mutex::new(handle_connection)));
        let mut queue_job = build_background_executor(self.get_handle());
        self.listener_handler = Box::new(move || {
            let server = server.clone();
            queue_job(Box::new(move || {
                let (listener, handler) = &*server;
                let mut handler = handler.lock().expect("the handler does not panic");
                listener
                    .incoming()
                    .map_while(Result::ok)
                    .for_each(&mut *handler);
            }));
        });
        Ok(())
    }

    /// Runs until a signal or [`RuntimeHandle::stop`], and then writes 0 W.
    pub fn run(mut self) -> io::Result<()> {
        let mut service_manager = ServiceManager::report_ready(read_clock());
        let result = self.run_loop(&mut service_manager);
        service_manager.report_stopping();
        if let Some(battery) = self.battery.filter(BatteryDriver::may_be_active) {
            let mut driver = BlockingDriver::from_driver(battery, self.poll, read_clock);
            if let Err(error) = driver.idle_battery() {
                log::warn!("{error}; only its watchdog will stop it");
            }
        }
        self.stop_handle.close_file();
        self.baseline_handle.close_file();
        result
    }

    fn run_loop(&mut self, service_manager: &mut ServiceManager) -> io::Result<()> {
        let mut events = Events::with_capacity(6);
        let mut timer = DeadlineTimer::new(self.poll.registry(), TIMER_TOKEN)?;
        let mut deadline = read_clock();
        while !self.handle.is_stopped() {
            let timeout = if self.socket.is_readable || deadline <= read_clock() {
                Some(Duration::ZERO)
            } else {
                timer.set_deadline(deadline)?;
                None
            };
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
            let now = read_clock();
            let mut is_woken = false;
            for event in &events {
                match (event.token(), &mut self.battery) {
                    (SOCKET_TOKEN, _) => self.socket.is_readable = true,
                    (BATTERY_TOKEN, Some(battery)) => battery.handle_ready(),
                    (WAKER_TOKEN, _) => is_woken = true,
                    (LISTENER_TOKEN, _) => (self.listener_handler)(),
                    (SIGNAL_TOKEN, _) => self.handle_signals(now),
                    _ => {}
                }
            }
            deadline = self.run_pass(now, is_woken);
            deadline = deadline.min(service_manager.report_alive(now).unwrap_or(deadline));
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
                self.event_loop.node.get_controller_mut(),
            ) {
                (SIGTERM, Some(handler), Some(controller)) => {
                    handler();
                    controller.set_drained(true);
                    self.drain_deadline = Some(now + MAX_DRAIN_DURATION);
                    // An idle site exits after this pass, which must send the notice of its drain.
                    self.event_loop.wake_services(now);
                }
                _ => self.handle.stop(),
            }
        }
    }

    /// Whether the fleet does not rely on this site's power.
    fn is_idle(&mut self, now: Instant) -> bool {
        let node = &self.event_loop.node;
        (node.get_setpoint(now).is_none() && node.get_commanded_power(now).is_none())
            || self
                .event_loop
                .node
                .get_controller_mut()
                .is_none_or(|controller| controller.is_drained())
    }

    /// Returns the time of the next pass.
    fn run_pass(&mut self, mut now: Instant, is_woken: bool) -> Instant {
        let node = &mut self.event_loop.node;
        if self.socket.is_readable {
            let previous_power = node.get_commanded_power(now);
            self.socket.receive_datagrams(node);
            if node.get_commanded_power(now) != previous_power {
                self.handle.pause_background_threads();
            }
            now = read_clock();
        }
        if is_woken {
            self.jobs.try_iter().for_each(|job| job(node, now));
            self.event_loop.wake_services(now);
        }
        if let Some(battery) = &mut self.battery {
            battery.set_nameplate(self.event_loop.node.get_manifest().member.nameplate);
        }
        let peripherals = Peripherals {
            socket: &mut self.socket,
            battery: self.battery.as_mut(),
            machine: &mut self.machine,
        };
        let deadline = (self.event_loop).run_pass(now, peripherals, &mut self.services);
        if let Some(status) = self.battery.as_mut().and_then(BatteryDriver::poll_status) {
            (self.battery_observer)(now, &mut self.event_loop.node, status);
        }
        (self.pass_observer)(now, &self.event_loop.node);
        deadline
    }
}
