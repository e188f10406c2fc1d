//! The inputs of the pool's thread, and the state that it shares with their senders.

use super::disk::DiskStore;
use nexbridge_settlement::gateway::{Pool, PoolStatus};
use nexbridge_types::{Instant, ServiceEvent};
use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard};

/// Beyond this many queued bytes, a site's message is dropped, and the site repeats it. A gateway's is
/// dropped beyond twice as many.
const MAX_QUEUED_LENGTH: usize = 64 << 20;

pub(super) type Job = Box<dyn FnOnce(&mut Pool<DiskStore>) -> io::Result<()> + Send>;

pub(super) enum Input {
    Event(Instant, Box<ServiceEvent>),
    Job(Job),
    /// The queue has dropped a gateway's message, which the log expects to arrive.
    Overflow,
}

/// One thread's end of the channel of inputs.
pub(super) struct InputQueue {
    shared: Arc<Shared>,
    sender: Sender<Input>,
    has_overflowed: bool,
}

impl InputQueue {
    pub fn new(shared: Arc<Shared>, sender: Sender<Input>) -> Self {
        Self {
            shared,
            sender,
            has_overflowed: false,
        }
    }

    pub fn send_event(&mut self, now: Instant, event: ServiceEvent) {
        if let ServiceEvent::Message { peer, payload } = &event {
            let max_length = MAX_QUEUED_LENGTH * (1 + usize::from(peer.is_gateway()));
            if self.shared.queued_length.load(Ordering::Relaxed) > max_length {
                if peer.is_gateway() && !std::mem::replace(&mut self.has_overflowed, true) {
                    self.send_input(Input::Overflow);
                }
                return;
            }
            self.has_overflowed = false;
            (self.shared.queued_length).fetch_add(payload.len(), Ordering::Relaxed);
        }
        self.send_input(Input::Event(now, Box::new(event)));
    }

    fn send_input(&self, input: Input) {
        (self.sender.send(input)).expect("the pool's thread outlives its senders");
    }
}

pub(super) struct Shared {
    /// The error while the pool is not running.
    pub status: Mutex<Result<PoolStatus, String>>,
    /// Why the last attempt to move segments to the archive has failed.
    pub archive_error: Mutex<Option<String>>,
    /// When the pool was last current, or the gateway started, as an [`Instant`].
    pub last_current_time: AtomicU64,
    /// When the pool last finished a step or failed, as an [`Instant`].
    pub last_step_time: AtomicU64,
    /// The bytes of the messages in the channel of inputs.
    pub queued_length: AtomicUsize,
}

impl Shared {
    pub fn lock_archive_error(&self) -> MutexGuard<'_, Option<String>> {
        (self.archive_error.lock()).expect("no holder of the archive error's lock panics")
    }
}
