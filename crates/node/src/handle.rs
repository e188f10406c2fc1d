//! Access to a running node from other threads.

use crate::pause::BackgroundPause;
use nexbridge_protocol::Node;
use nexbridge_types::Instant;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};

const MAX_QUEUED_JOB_COUNT: usize = 64;

pub(crate) type Job = Box<dyn FnOnce(&mut Node, Instant) + Send>;

#[derive(Debug, thiserror::Error)]
pub enum QueueError {
    #[error("the node has {MAX_QUEUED_JOB_COUNT} requests waiting")]
    Full,
    #[error("the node has stopped")]
    Stopped,
}

struct Shared {
    waker: mio::Waker,
    is_stopped: AtomicBool,
    pause: BackgroundPause,
}

#[derive(Clone)]
pub struct RuntimeHandle {
    shared: Arc<Shared>,
    jobs: SyncSender<Job>,
}

impl RuntimeHandle {
    pub(crate) fn new(waker: mio::Waker) -> (Self, Receiver<Job>) {
        let (jobs, receiver) = sync_channel(MAX_QUEUED_JOB_COUNT);
        (
            Self {
                shared: Arc::new(Shared {
                    waker,
                    is_stopped: AtomicBool::new(false),
                    pause: BackgroundPause::default(),
                }),
                jobs,
            },
            receiver,
        )
    }

    /// Makes the loop poll its services.
    pub fn wake(&self) {
        self.shared
            .waker
            .wake()
            .expect("the waker's descriptor stays open");
    }

    /// Ends the loop at once, without draining the site.
    pub fn stop(&self) {
        self.shared.is_stopped.store(true, Ordering::Release);
        self.wake();
    }

    /// Runs `job` on the loop's thread. It must not block.
    pub fn submit(
        &self,
        job: impl FnOnce(&mut Node, Instant) + Send + 'static,
    ) -> Result<(), QueueError> {
        self.jobs
            .try_send(Box::new(job))
            .map_err(|error| match error {
                TrySendError::Full(_) => QueueError::Full,
                TrySendError::Disconnected(_) => QueueError::Stopped,
            })?;
        self.wake();
        Ok(())
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.shared.is_stopped.load(Ordering::Acquire)
    }

    pub(crate) fn pause_background_threads(&self) {
        self.shared.pause.start_pause();
    }

    /// Blocks for the short time in which the loop follows a new setpoint. Background threads call it before they work.
    pub fn wait_for_dispatch(&self) {
        self.shared.pause.wait_for_end();
    }
}
