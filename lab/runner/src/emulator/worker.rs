//! One relay thread: receive, drop or delay, send.

use super::socket::{BATCH_SIZE, Datagram, ReceiveBuffer, RelaySocket};
use super::{AddressPlan, Capture, LinkModel, Statistics};
use nexbridge_scenario::Delivery;
use nix::poll::{PollFd, PollFlags, poll};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// While datagrams are queued, the thread sleeps this long between batches instead of waiting on
/// its sockets, so a sender never pays for a wake-up. See journal/network-emulator.md.
const TICK: Duration = Duration::from_micros(500);
const STOP_POLL_PERIOD_MS: u16 = 50;
const MAX_QUEUED_BYTES: usize = 256 << 20;
const IP_AND_UDP_HEADER_SIZE: usize = 28;

/// The state that a worker shares with the emulator's handle.
pub struct WorkerState {
    pub sockets: Vec<RelaySocket>,
    pub statistics: Mutex<Statistics>,
    pub is_stopped: AtomicBool,
}

pub struct Worker<Model> {
    state: Arc<WorkerState>,
    addresses: AddressPlan,
    capture: Option<Arc<Capture>>,
    model: Model,
    /// Ordered by delivery time.
    queue: BinaryHeap<Reverse<(Instant, Datagram)>>,
    queued_bytes: usize,
}

impl<Model: LinkModel> Worker<Model> {
    pub fn new(
        state: Arc<WorkerState>,
        addresses: AddressPlan,
        capture: Option<Arc<Capture>>,
        model: Model,
    ) -> Self {
        Self {
            state,
            addresses,
            capture,
            model,
            queue: BinaryHeap::new(),
            queued_bytes: 0,
        }
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let state = Arc::clone(&self.state);
        let mut buffer = ReceiveBuffer::default();
        let mut arrivals = Vec::with_capacity(BATCH_SIZE);
        let mut poll_fds: Vec<_> = (state.sockets.iter())
            .map(|socket| PollFd::new(socket.as_fd(), PollFlags::POLLIN))
            .collect();
        while !state.is_stopped.load(Ordering::Relaxed) {
            let tick_start = Instant::now();
            let mut has_backlog = false;
            for socket in &state.sockets {
                let count = socket.receive_batch(&mut buffer, |datagram, time| {
                    arrivals.push((datagram, time))
                })?;
                has_backlog |= count == BATCH_SIZE;
                self.enqueue_datagrams(&mut arrivals)?;
            }
            if self.send_due_batch()? == BATCH_SIZE || has_backlog {
                continue;
            }
            if self.queue.is_empty() {
                match poll(&mut poll_fds, STOP_POLL_PERIOD_MS) {
                    Ok(_) | Err(nix::Error::EINTR) => {}
                    Err(error) => return Err(error.into()),
                }
            } else {
                std::thread::sleep(TICK.saturating_sub(tick_start.elapsed()));
            }
        }
        Ok(())
    }

    fn enqueue_datagrams(
        &mut self,
        arrivals: &mut Vec<(Datagram, SystemTime)>,
    ) -> anyhow::Result<()> {
        let (now, wall_now) = (Instant::now(), SystemTime::now());
        let mut statistics = self.state.statistics.lock().expect("no worker panics");
        for (datagram, arrival_time) in arrivals.drain(..) {
            let (Some(source), Some(destination), true) = (
                self.addresses.find_node_index(datagram.source_ip),
                self.addresses.find_node_index(datagram.destination_ip),
                datagram.peer_port == self.addresses.listen_port,
            ) else {
                continue;
            };
            let size = datagram.payload.len() + IP_AND_UDP_HEADER_SIZE;
            statistics.received_count += 1;
            statistics.sent_bytes[source] += size as u64;
            if let Some(capture) = &self.capture
                && capture.includes_link(source, destination)
            {
                let [source, destination] =
                    [source, destination].map(|index| self.addresses.get_relay_address(index));
                capture.write_datagram(arrival_time, source, destination, &datagram.payload)?;
            }
            // The delay runs from the kernel's timestamp, so the time in the socket buffer counts.
            let age = wall_now.duration_since(arrival_time).unwrap_or_default();
            let sent_at = now.checked_sub(age).unwrap_or(now);
            let delivery = self.model.route_datagram(sent_at, source, destination);
            statistics.lost_count += u64::from(delivery == Delivery::Drop);
            for delay in delivery {
                if self.queued_bytes + size > MAX_QUEUED_BYTES {
                    statistics.overflow_count += 1;
                    continue;
                }
                self.queued_bytes += size;
                // No address changes: the source port becomes the relay port, and `peer_port` is
                // the listen port in both directions.
                self.queue
                    .push(Reverse((sent_at + delay, datagram.clone())));
            }
        }
        Ok(())
    }

    /// Sends up to `BATCH_SIZE` datagrams that are due within half a tick; returns their number.
    fn send_due_batch(&mut self) -> anyhow::Result<usize> {
        let horizon = Instant::now() + TICK / 2;
        let (due_times, datagrams): (Vec<_>, Vec<_>) = std::iter::from_fn(|| {
            let is_due = self.queue.peek()?.0.0 <= horizon;
            is_due.then(|| self.queue.pop())?.map(|entry| entry.0)
        })
        .take(BATCH_SIZE)
        .unzip();
        let mut sent_count = 0;
        while sent_count < datagrams.len() {
            sent_count += self.state.sockets[0].send_batch(&datagrams[sent_count..])?;
        }
        let now = Instant::now();
        let mut statistics = self.state.statistics.lock().expect("no worker panics");
        for (due_time, datagram) in due_times.into_iter().zip(datagrams) {
            self.queued_bytes -= datagram.payload.len() + IP_AND_UDP_HEADER_SIZE;
            let error = now.max(due_time) - now.min(due_time);
            (statistics.timing_errors_us).saturating_record(error.as_micros() as u64);
        }
        Ok(sent_count)
    }
}
