//! Settlement at a real site. The node's thread only forwards events and outputs: the state machine
//! signs and verifies on a second thread, and SQLite waits for the disk on a third.

mod log_replicas;
mod machine;
mod scrubber;
mod store;

use crate::database::{Identity, Owner};
use crate::v1::recovery::build_recovery;
use machine::{Input, MachineThread, TimedEvent};
use nexbridge_settlement::site::{WakeFilter, is_replaceable_event};
use nexbridge_settlement::{Interval, Price, SiteSettlement, StatementRoot};
use nexbridge_types::{
    Channel, FleetTime, Instant, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, SystemTime};
use std::{io, thread};
use store::StoreThread;

/// Beyond this, only the events that no later one repeats are queued.
const MAX_QUEUED_EVENT_COUNT: usize = 4_096;
/// Beyond this, no message is. Only a neighbor that floods its link gets there.
const MAX_QUEUED_MESSAGE_COUNT: usize = 2 * MAX_QUEUED_EVENT_COUNT;
/// How long a stopping site waits for the disk to store its last reading.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const NICE_INCREMENT: i32 = 5;

type WaitForDispatch = Arc<dyn Fn() + Send + Sync>;

pub struct LedgerOptions {
    /// The caller holds its lock.
    pub data_directory: PathBuf,
    /// Those of the site's former secrets.
    pub statement_roots: Vec<StatementRoot>,
    /// For tests: a file to which each entry is appended when it is reported as saved.
    pub saved_trace_path: Option<PathBuf>,
    /// Called by each thread before it works. It blocks while dispatch needs the processor.
    pub wait_for_dispatch: WaitForDispatch,
    /// Called whenever [`Service::poll_output`] has work.
    pub wake: Box<dyn Fn() + Send>,
    /// Called whenever the newest saved interval changes.
    pub observe_saved_interval: Box<dyn Fn(Interval) + Send>,
    /// Called whenever the warning about the meter changes.
    pub observe_meter_fault: Box<dyn Fn(Option<&'static str>) + Send>,
}

pub struct LedgerService {
    inputs: Sender<Input>,
    /// Reads `inputs` when it is unparked or a timeout expires.
    machine_thread: thread::Thread,
    wake_filter: WakeFilter,
    deferral_deadline: Arc<AtomicU64>,
    outputs: Receiver<ServiceOutput>,
    queued_event_count: Arc<AtomicUsize>,
}

impl LedgerService {
    /// Errors of the disk are logged and retried.
    pub fn start(
        secret: &SecretKey,
        manifest: &NodeManifest,
        options: LedgerOptions,
    ) -> io::Result<Self> {
        let (input_sender, input_receiver) = channel();
        let (output_sender, output_receiver) = channel();
        let (request_sender, request_receiver) = channel();
        let queued_event_count = Arc::new(AtomicUsize::new(0));
        let deferral_deadline = Arc::new(AtomicU64::new(0));
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let wall_time = FleetTime(unix_time.as_millis() as u64);
        let mut settlement = SiteSettlement::new(secret, manifest, rand::random(), wall_time);
        settlement.add_statement_roots(&options.statement_roots);
        let machine = MachineThread {
            settlement,
            inputs: input_receiver,
            deferral_deadline: deferral_deadline.clone(),
            outputs: output_sender,
            requests: request_sender,
            queued_event_count: queued_event_count.clone(),
            wait_for_dispatch: options.wait_for_dispatch.clone(),
            wake: options.wake,
            observe_saved_interval: options.observe_saved_interval,
            observe_meter_fault: options.observe_meter_fault,
        };
        let machine_thread = spawn_background_thread("settlement", move || _ = machine.run())?;
        let response_thread = machine_thread.clone();
        let response_sender = input_sender.clone();
        let store = StoreThread {
            directory: options.data_directory,
            owner: Owner {
                identity: Identity::new(manifest),
                signing_key: manifest.member.keys.signing,
            },
            tariff: Price(manifest.parameters.tariff_micros_per_kwh),
            saved_trace_path: options.saved_trace_path,
            wait_for_dispatch: options.wait_for_dispatch,
            recovery: build_recovery(secret, manifest),
            requests: request_receiver,
            respond: Box::new(move |response| {
                _ = response_sender.send(response);
                response_thread.unpark();
            }),
        };
        spawn_background_thread("ledger", move || _ = store.run())?;
        Ok(Self {
            inputs: input_sender,
            machine_thread,
            wake_filter: WakeFilter::default(),
            deferral_deadline,
            outputs: output_receiver,
            queued_event_count,
        })
    }
}

fn spawn_background_thread(
    name: &str,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<thread::Thread> {
    let handle = thread::Builder::new().name(name.into()).spawn(move || {
        // On Linux this affects the calling thread only, so that dispatch wins a contended core.
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(NICE_INCREMENT)
        {
            log::debug!("cannot lower a thread's priority: {error}");
        }
        run();
    })?;
    Ok(handle.thread().clone())
}

impl Service for LedgerService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        let queued_count = self.queued_event_count.load(Ordering::Relaxed);
        if queued_count >= MAX_QUEUED_EVENT_COUNT && is_replaceable_event(event)
            || queued_count >= MAX_QUEUED_MESSAGE_COUNT
                && matches!(event, ServiceEvent::Message { .. })
        {
            return self.machine_thread.unpark();
        }
        self.queued_event_count.fetch_add(1, Ordering::Relaxed);
        let input = Input::Event(Box::new(TimedEvent::new(now, event.clone())));
        self.inputs.send(input).expect("the settlement thread runs");
        let deadline = Instant(self.deferral_deadline.load(Ordering::Relaxed));
        if self.wake_filter.requires_wake(now, event, deadline) {
            self.machine_thread.unpark();
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        self.outputs.try_recv().ok()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

impl Drop for LedgerService {
    /// Stores the meter's last reading. The thread closes the channel of outputs when it has.
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Stop);
        self.machine_thread.unpark();
        let deadline = std::time::Instant::now() + STOP_TIMEOUT;
        let compute_timeout = || deadline.saturating_duration_since(std::time::Instant::now());
        while self.outputs.recv_timeout(compute_timeout()).is_ok() {}
    }
}
