//! Runs the production client's tasks on virtual time, and collects their requests.

use super::plan::ClientPlan;
use crate::clock::{NEVER, TimeBase};
use futures_util::future::BoxFuture;
use nexbridge_api::{Acknowledgement, Status};
use nexbridge_client::{ClientError, Environment, Reply};
use nexbridge_types::{FleetTime, Instant, NodeId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Wake, Waker};
use std::time::Duration;
use tokio::sync::oneshot;

/// Dropping it breaks the connection.
pub type ReplySender<T> = oneshot::Sender<Result<T, ClientError>>;

pub enum Request {
    Status(ReplySender<Status>),
    Command {
        path: &'static str,
        body: Vec<u8>,
        sender: ReplySender<Acknowledgement>,
    },
}

pub struct SentRequest {
    pub gateway_id: NodeId,
    pub arrives_at: Instant,
    pub request: Request,
}

struct State {
    now: Instant,
    rng: ChaCha8Rng,
    timers: Vec<(Instant, oneshot::Sender<()>)>,
    new_tasks: Vec<BoxFuture<'static, ()>>,
    requests: Vec<SentRequest>,
}

#[derive(Clone)]
struct SharedState(Arc<Mutex<State>>);

impl SharedState {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.lock_state();
        let deadline = state.now + duration;
        state.timers.push((deadline, sender));
        Box::pin(async { drop(receiver.await) })
    }
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// It polls all tasks in the order of their creation, so the order of the wake-ups has no effect.
pub struct Executor {
    state: SharedState,
    tasks: Vec<BoxFuture<'static, ()>>,
    flag: Arc<WakeFlag>,
}

impl Executor {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            state: SharedState(Arc::new(Mutex::new(State {
                now: Instant(0),
                rng,
                timers: Vec::new(),
                new_tasks: Vec::new(),
                requests: Vec::new(),
            }))),
            tasks: Vec::new(),
            flag: Arc::default(),
        }
    }

    pub fn create_environment(
        &self,
        plan: ClientPlan,
        time_base: TimeBase,
    ) -> Arc<dyn Environment> {
        Arc::new(ClientMachine {
            connected_at: self.state.lock_state().now + plan.outage,
            state: self.state.clone(),
            plan,
            time_base,
        })
    }

    pub fn set_time(&mut self, now: Instant) {
        self.state.lock_state().now = now;
    }

    /// Runs the tasks until all of them wait, and returns their new requests.
    pub fn run_tasks(&mut self) -> Vec<SentRequest> {
        let waker = Waker::from(self.flag.clone());
        loop {
            let mut state = self.state.lock_state();
            let now = state.now;
            // Dropping the sender ends the timer.
            (state.timers).retain(|(deadline, sender)| now < *deadline && !sender.is_closed());
            if !self.flag.0.swap(false, Ordering::Relaxed) && state.new_tasks.is_empty() {
                return std::mem::take(&mut state.requests);
            }
            self.tasks.append(&mut state.new_tasks);
            drop(state);
            let context = &mut Context::from_waker(&waker);
            (self.tasks).retain_mut(|task| task.as_mut().poll(context).is_pending());
        }
    }

    pub fn get_next_deadline(&self) -> Instant {
        let state = self.state.lock_state();
        let deadlines = state.timers.iter().map(|timer| timer.0);
        deadlines.min().unwrap_or(NEVER)
    }
}

/// The machine of one client. Its monotonic clock is virtual time.
struct ClientMachine {
    state: SharedState,
    plan: ClientPlan,
    time_base: TimeBase,
    connected_at: Instant,
}

impl ClientMachine {
    fn send_request<T: Send + 'static>(
        &self,
        gateway_index: usize,
        build_request: impl FnOnce(ReplySender<T>) -> Request,
    ) -> Reply<T> {
        let now = self.read_clock();
        if now < self.connected_at {
            return Box::pin(async { Err(ClientError::Unreachable("no route".into())) });
        }
        let (sender, receiver) = oneshot::channel();
        let (state, latency) = (self.state.clone(), self.plan.latency);
        state.lock_state().requests.push(SentRequest {
            gateway_id: self.plan.gateways[gateway_index],
            arrives_at: now + latency,
            request: build_request(sender),
        });
        Box::pin(async move {
            let reply = receiver.await;
            state.start_timer(latency).await;
            reply.unwrap_or_else(|_| Err(ClientError::Transport("connection reset".into())))
        })
    }
}

impl Environment for ClientMachine {
    fn get_gateway_count(&self) -> usize {
        self.plan.gateways.len()
    }

    fn read_clock(&self) -> Instant {
        self.state.lock_state().now
    }

    fn read_wall_clock(&self) -> FleetTime {
        (self.time_base).read_wall_clock(self.read_clock(), self.plan.clock_offset_s)
    }

    fn draw_random_number(&self) -> u64 {
        self.state.lock_state().rng.random()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.state.start_timer(duration)
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.state.lock_state().new_tasks.push(task);
    }

    fn fetch_status(&self, gateway_index: usize) -> Reply<Status> {
        self.send_request(gateway_index, Request::Status)
    }

    fn post_command(
        &self,
        gateway_index: usize,
        path: &'static str,
        body: Vec<u8>,
        _source: &str,
    ) -> Reply<Acknowledgement> {
        self.send_request(gateway_index, |sender| Request::Command {
            path,
            body,
            sender,
        })
    }
}
