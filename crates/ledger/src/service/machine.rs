//! The thread that drives the settlement state machine.

use super::WaitForDispatch;
use crate::adjustment::APPROVAL_FILE_NAME;
use nexbridge_migration::ledger::recovery;
use nexbridge_settlement::store::{StoreRequest, StoreResponse};
use nexbridge_settlement::{Approval, Interval, SiteSettlement};
use nexbridge_types::{Instant, NodeId, RoundReport, Service, ServiceEvent, ServiceOutput, Signed};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Duration;

/// A disk that hangs returns no error, so a store that takes longer than this is reported here.
const STORE_WARNING_DELAY: Duration = Duration::from_secs(10);

/// A reading of the node's clock, from which this thread extrapolates.
#[derive(Clone, Copy)]
struct ClockSample {
    node_time: Instant,
    taken_at: std::time::Instant,
}

pub(super) struct TimedEvent {
    clock: ClockSample,
    event: ServiceEvent,
}

impl TimedEvent {
    pub fn new(node_time: Instant, event: ServiceEvent) -> Self {
        let clock = ClockSample {
            node_time,
            taken_at: std::time::Instant::now(),
        };
        Self { clock, event }
    }
}

/// Restates the times in `event` for an instant that is `delay` after its own. The node's thread may stall before it
/// sends an event, while this one goes on.
fn delay_event(event: &mut ServiceEvent, delay: Duration) {
    match event {
        ServiceEvent::Battery(Some(reading)) => reading.latency += delay,
        ServiceEvent::Round(RoundReport {
            fleet_time: Some(time),
            ..
        })
        | ServiceEvent::TimeEstimate(time) => {
            time.0 += delay.as_millis() as u64;
        }
        _ => {}
    }
}

pub(super) enum Input {
    Event(Box<TimedEvent>),
    Stored(Box<StoreResponse>),
    /// A job of the recovery has ended, with these outputs.
    Recovered(Vec<ServiceOutput>),
    /// The owner has submitted it.
    Approval(Box<Signed<Approval>>),
    Stop,
}

pub(super) struct MachineThread {
    pub settlement: SiteSettlement,
    pub inputs: Receiver<Input>,
    /// The `Instant` before which periodic events do not unpark this thread.
    pub deferral_deadline: Arc<AtomicU64>,
    pub outputs: Sender<ServiceOutput>,
    pub requests: Sender<Job>,
    pub queued_event_count: Arc<AtomicUsize>,
    pub wait_for_dispatch: WaitForDispatch,
    pub wake: Box<dyn Fn() + Send>,
    pub observe_saved_interval: Box<dyn Fn(Interval) + Send>,
    pub observe_meter_fault: Box<dyn Fn(Option<&'static str>) + Send>,
}

/// What the thread keeps between two inputs.
struct Progress {
    clock: ClockSample,
    /// The time of the newest call of the state machine. It never decreases.
    now: Instant,
    is_store_busy: bool,
    /// When the busy store is reported, unless it has been.
    store_warning_time: Option<Instant>,
    /// By peer and kind. They wait until the settlement does not need the store.
    recovery_events: BTreeMap<(NodeId, u8), recovery::Event>,
    recovery_outputs: Vec<ServiceOutput>,
    is_stopping: bool,
    saved_interval: Option<Interval>,
    meter_fault: Option<&'static str>,
}

impl Progress {
    fn advance_time(&mut self) -> Instant {
        self.now = (self.now).max(self.clock.node_time + self.clock.taken_at.elapsed());
        self.now
    }
}

impl MachineThread {
    /// Returns once the service has been dropped and the last request is stored.
    pub fn run(mut self) -> Option<()> {
        // The state machine needs a time, which only the node's first event brings.
        let mut early_inputs = Vec::new();
        let clock = loop {
            match self.inputs.recv().ok()? {
                Input::Stop => return None,
                Input::Event(timed) => {
                    let clock = timed.clock;
                    early_inputs.push(Input::Event(timed));
                    break clock;
                }
                opened => early_inputs.push(opened),
            }
        };
        let mut progress = Progress {
            clock,
            now: clock.node_time,
            is_store_busy: true,
            store_warning_time: Some(clock.node_time + STORE_WARNING_DELAY),
            recovery_events: BTreeMap::new(),
            recovery_outputs: Vec::new(),
            is_stopping: false,
            saved_interval: None,
            meter_fault: None,
        };
        for input in early_inputs {
            self.handle_input(&mut progress, input);
        }
        loop {
            (self.wait_for_dispatch)();
            // A timeout must not overtake the events that precede it, so those in the queue go first.
            // Besides them, the queue holds at most a store response, an approval and `Input::Stop`.
            for _ in 0..self.queued_event_count.load(Ordering::Relaxed) + 3 {
                match self.inputs.try_recv() {
                    Ok(input) => self.handle_input(&mut progress, input),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return None,
                }
            }
            self.flush_outputs(&mut progress)?;
            if progress.is_stopping && !progress.is_store_busy {
                return Some(());
            }
            let deadline = self.settlement.get_deferral_deadline().unwrap_or_default();
            self.deferral_deadline.store(deadline.0, Ordering::Relaxed);
            match self.settlement.poll_timeout() {
                Some(time) => thread::park_timeout(time - progress.advance_time()),
                None => thread::park(),
            }
        }
    }

    fn handle_input(&mut self, progress: &mut Progress, input: Input) {
        match input {
            // An event keeps the node's time, because that dates a meter reading.
            Input::Event(mut timed) => {
                self.queued_event_count.fetch_sub(1, Ordering::Relaxed);
                if timed.clock.node_time >= progress.clock.node_time {
                    progress.clock = timed.clock;
                }
                progress.now = progress.now.max(timed.clock.node_time);
                delay_event(&mut timed.event, progress.now - timed.clock.node_time);
                self.settlement.handle_event(progress.now, &timed.event);
                if let Some((peer, event)) = recovery::Event::from_service_event(&timed.event) {
                    progress
                        .recovery_events
                        .insert((peer, event.get_kind()), event);
                }
            }
            Input::Recovered(outputs) => {
                (progress.is_store_busy, progress.store_warning_time) = (false, None);
                progress.recovery_outputs.extend(outputs);
            }
            Input::Stored(response) => {
                (progress.is_store_busy, progress.store_warning_time) = (false, None);
                (self.settlement).handle_store_response(progress.now, *response);
            }
            Input::Approval(approval) => {
                if !self.settlement.set_approval(*approval) {
                    log::error!(
                        "{APPROVAL_FILE_NAME} is ignored: the treasurer has not signed it for this site and its rating"
                    );
                }
            }
            Input::Stop => {
                progress.is_stopping = true;
                self.settlement.store_open_reading();
            }
        }
    }

    fn poll_job(&mut self, progress: &mut Progress) -> Option<Job> {
        if progress.is_store_busy {
            return None;
        }
        if let Some(request) = self.settlement.poll_store_request() {
            return Some(Job::Store(Box::new(request)));
        }
        let ((peer, _), event) = progress.recovery_events.pop_first()?;
        (!progress.is_stopping).then_some(Job::Recovery(peer, event))
    }

    fn flush_outputs(&mut self, progress: &mut Progress) -> Option<()> {
        let now = progress.advance_time();
        let mut has_output = false;
        while let Some(output) =
            (progress.recovery_outputs.pop()).or_else(|| self.settlement.poll_output(now))
        {
            self.outputs.send(output).ok()?;
            has_output = true;
        }
        if has_output {
            (self.wake)();
        }
        if let Some(job) = self.poll_job(progress) {
            progress.is_store_busy = true;
            progress.store_warning_time = Some(now + STORE_WARNING_DELAY);
            self.requests.send(job).expect("the ledger thread runs");
        }
        if (progress.store_warning_time.take_if(|time| now >= *time)).is_some() {
            log::error!(
                "settlement is suspended: the ledger has completed no request for {STORE_WARNING_DELAY:?}"
            );
        }
        let meter_fault = self.settlement.describe_meter_fault();
        if std::mem::replace(&mut progress.meter_fault, meter_fault) != meter_fault {
            (self.observe_meter_fault)(meter_fault);
        }
        if let Some(interval) = self.settlement.get_saved_interval()
            && progress.saved_interval.replace(interval) != Some(interval)
        {
            (self.observe_saved_interval)(interval);
        }
        Some(())
    }
}

/// One is outstanding at a time.
pub(super) enum Job {
    Store(Box<StoreRequest>),
    Recovery(NodeId, recovery::Event),
}
