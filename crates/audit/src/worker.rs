//! Runs cryptography outside the event loop.

use std::sync::mpsc::{Receiver, Sender, channel};

pub type Job = Box<dyn FnOnce() + Send>;

/// Runs each job, at once or on another thread, and then makes the node poll its services.
pub type Executor = Box<dyn FnMut(Job) + Send>;

/// The results of jobs. Their submitters bound their number.
pub struct ResultQueue<T> {
    sender: Sender<T>,
    receiver: Receiver<T>,
}

impl<T: Send + 'static> ResultQueue<T> {
    pub fn new() -> Self {
        let (sender, receiver) = channel();
        Self { sender, receiver }
    }

    pub fn submit_job(&self, executor: &mut Executor, job: impl FnOnce() -> T + Send + 'static) {
        let sender = self.sender.clone();
        // Sending fails only if the queue has been dropped.
        executor(Box::new(move || drop(sender.send(job()))));
    }

    pub fn poll_result(&self) -> Option<T> {
        self.receiver.try_recv().ok()
    }
}
