//! A non-blocking Modbus TCP connection that carries one batch of requests at a time.
//!
//! A send costs far more CPU time than anything else in the driver, so the requests of a batch share
//! one segment if the device allows it. See journal/battery-driver.md.

use super::pacing::Pacer;
use crate::DeviceError;
use crate::modbus::{FrameBuffer, Header, Request, Response};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use nexbridge_types::Instant;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::time::Duration;

/// The request timeout is three latencies within these bounds, and doubles with each repetition.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The connection is closed once batches have failed for this long. That also bounds the age of a
/// setpoint which the kernel may retransmit.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(3);
/// The same before the first response. Some devices lose the first requests of a connection.
const MAX_START_DURATION: Duration = Duration::from_secs(6);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(10);
/// After this many busy responses the batch fails, and its owner builds it again from newer values.
const MAX_BUSY_COUNT: u32 = 6;
/// The device's own response time is the shortest of this many batches. The others include the host's load.
const RESPONSE_TIME_COUNT: usize = 4;

/// Whether a device answers requests that were sent before its previous response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pipelining {
    Untested,
    Supported,
    Unsupported,
}

pub(super) enum BatchResult {
    /// Each request's response, and the time at which it arrived.
    Complete(Vec<(Response, Instant)>),
    /// The device may or may not have executed the requests.
    Failed,
}

struct Transaction {
    request: Request,
    /// Present while the request is in flight.
    id: Option<u16>,
    response: Option<(Response, Instant)>,
}

pub(super) struct Link {
    stream: TcpStream,
    input: FrameBuffer,
    /// The bytes that the socket has not accepted, as while it is connecting.
    output: Vec<u8>,
    interest: Option<Interest>,
    header: Header,
    pipelining: Pipelining,
    pub pacer: Pacer,
    batch: Vec<Transaction>,
    is_pipelined: bool,
    busy_count: u32,
    /// The time of the latest send.
    pub sent_at: Instant,
    /// The time of the latest send or response.
    active_at: Instant,
    /// When the requests in flight time out or, without any, when the next one is sent.
    deadline: Instant,
    latency: Option<Duration>,
    /// The time for which the batch has waited for its responses, and the means per response of the newest batches.
    batch_latency: Duration,
    response_times: VecDeque<Duration>,
    /// The sum of the waits since the latest complete batch. A pause of this process is not in it.
    failure_duration: Duration,
}

impl Link {
    pub fn open(
        address: SocketAddr,
        unit_id: u8,
        pipelining: Pipelining,
        pacer: Pacer,
    ) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        // Closing must discard unacknowledged data. Otherwise the kernel keeps retransmitting an
        // old setpoint, and delivers it when the network recovers.
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        Ok(Self {
            stream,
            input: FrameBuffer::new(),
            output: Vec::new(),
            interest: None,
            header: Header {
                transaction_id: 0,
                unit_id,
            },
            pipelining,
            pacer,
            batch: Vec::new(),
            is_pipelined: false,
            busy_count: 0,
            sent_at: Instant(0),
            active_at: Instant(0),
            deadline: Instant(0),
            latency: None,
            batch_latency: Duration::ZERO,
            response_times: VecDeque::new(),
            failure_duration: Duration::ZERO,
        })
    }

    /// What the next connection should assume. A test that has not ended counts as failed.
    pub fn get_pipelining(&self) -> Pipelining {
        if self.is_testing_pipelining() {
            Pipelining::Unsupported
        } else {
            self.pipelining
        }
    }

    /// The device's response time and the pause after it.
    pub fn get_request_time(&self) -> Duration {
        self.response_times
            .iter()
            .min()
            .copied()
            .unwrap_or_default()
            + self.pacer.get_proven_pause()
    }

    /// `None` between batches.
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.batch.is_empty()).then_some(self.deadline)
    }

    pub fn start_batch(&mut self, now: Instant, requests: impl Iterator<Item = Request>) {
        assert!(self.batch.is_empty(), "a batch is in progress");
        self.batch.extend(requests.map(|request| Transaction {
            request,
            id: None,
            response: None,
        }));
        self.is_pipelined = self.batch.len() > 1
            && self.pipelining != Pipelining::Unsupported
            && self.pacer.get_pause().is_zero();
        (self.busy_count, self.batch_latency) = (0, Duration::ZERO);
        self.deadline = now;
    }

    /// Sends what is due, and registers the socket for the events that it then needs.
    pub fn send_requests(
        &mut self,
        now: Instant,
        (registry, token): &(Registry, Token),
    ) -> io::Result<()> {
        if !self.batch.is_empty() && !self.is_awaiting_response() && now >= self.deadline {
            let count = if self.is_pipelined { usize::MAX } else { 1 };
            let transactions = self.batch.iter_mut();
            for transaction in transactions
                .filter(|entry| entry.response.is_none())
                .take(count)
            {
                self.header.transaction_id = self.header.transaction_id.wrapping_add(1);
                transaction.id = Some(self.header.transaction_id);
                transaction.request.encode(self.header, &mut self.output);
            }
            (self.sent_at, self.active_at) = (now, now);
            self.pacer.handle_request(now);
            self.deadline = now + self.compute_timeout();
        }
        self.flush_output()?;
        let interest = if self.output.is_empty() {
            Interest::READABLE
        } else {
            Interest::READABLE | Interest::WRITABLE
        };
        match self.interest.replace(interest) {
            None => registry.register(&mut self.stream, *token, interest),
            Some(previous) if previous == interest => Ok(()),
            Some(_) => registry.reregister(&mut self.stream, *token, interest),
        }
    }

    /// Reads the socket if `is_readable`, and returns the result of a batch that has ended.
    pub fn poll_result(
        &mut self,
        now: Instant,
        is_readable: bool,
    ) -> Result<Option<BatchResult>, DeviceError> {
        // Requests and responses that waited through a pause of this process are out of date.
        if !self.batch.is_empty() && now >= self.deadline + MAX_REQUEST_TIMEOUT {
            self.abort_batch();
            self.receive_responses(now)?;
            return Ok(Some(BatchResult::Failed));
        }
        let is_overdue = |link: &Self| link.is_awaiting_response() && now >= link.deadline;
        if is_readable || is_overdue(self) {
            self.receive_responses(now)?;
        }
        if is_overdue(self) {
            if !self.pacer.handle_drop(now) {
                self.failure_duration += self.deadline - self.active_at;
            } else if !self.pacer.get_pause().is_zero() {
                // Only the pause was too short, and the whole batch would take long to repeat.
                self.batch.iter_mut().for_each(|entry| entry.id = None);
                (self.is_pipelined, self.deadline) = (false, self.pacer.get_send_time().max(now));
                return Ok(None);
            }
            let max_duration = self
                .latency
                .map_or(MAX_START_DURATION, |_| MAX_FAILURE_DURATION);
            if self.failure_duration >= max_duration {
                return Err(DeviceError::Timeout);
            }
            self.pipelining = self.get_pipelining();
        } else if self.busy_count < MAX_BUSY_COUNT || self.is_awaiting_response() {
            return Ok(self.take_responses().map(BatchResult::Complete));
        }
        self.abort_batch();
        Ok(Some(BatchResult::Failed))
    }

    pub fn abort_batch(&mut self) {
        self.batch.clear();
        self.is_pipelined = false;
        self.busy_count = 0;
    }

    fn take_responses(&mut self) -> Option<Vec<(Response, Instant)>> {
        if self.batch.is_empty() || self.batch.iter().any(|entry| entry.response.is_none()) {
            return None;
        }
        if std::mem::take(&mut self.is_pipelined) {
            self.pipelining = Pipelining::Supported;
        }
        self.failure_duration = Duration::ZERO;
        (self.response_times).push_front(self.batch_latency / self.batch.len() as u32);
        self.response_times.truncate(RESPONSE_TIME_COUNT);
        Some(
            self.batch
                .drain(..)
                .filter_map(|entry| entry.response)
                .collect(),
        )
    }

    pub fn is_awaiting_response(&self) -> bool {
        self.batch.iter().any(|entry| entry.id.is_some())
    }

    fn is_testing_pipelining(&self) -> bool {
        self.is_pipelined && self.pipelining == Pipelining::Untested
    }

    fn compute_timeout(&self) -> Duration {
        let latency = self.latency.filter(|_| !self.is_testing_pipelining());
        let timeout = latency.map_or(MAX_REQUEST_TIMEOUT, |latency| 3 * latency);
        (timeout.max(MIN_REQUEST_TIMEOUT) + self.failure_duration).min(MAX_REQUEST_TIMEOUT)
    }

    fn flush_output(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(&self.output) {
                Ok(byte_count) => drop(self.output.drain(..byte_count)),
                Err(error) => match error.kind() {
                    ErrorKind::WouldBlock | ErrorKind::NotConnected => break,
                    _ => return Err(error),
                },
            }
        }
        Ok(())
    }

    fn receive_responses(&mut self, now: Instant) -> Result<(), DeviceError> {
        let mut may_have_more = true;
        while may_have_more {
            may_have_more = self.input.read_from(&mut self.stream)?;
            while let Some(frame) = self.input.pop_frame()? {
                let header = Header {
                    unit_id: self.header.unit_id,
                    ..frame.header
                };
                let id = Some(header.transaction_id);
                if let Some(index) = self.batch.iter().position(|entry| entry.id == id) {
                    let response = frame.decode_response(header, &self.batch[index].request)?;
                    self.handle_response(now, index, response)?;
                } else {
                    // Any other id belongs to a request that has timed out.
                    self.pacer.handle_late_answer();
                }
            }
        }
        Ok(())
    }

    fn handle_response(
        &mut self,
        now: Instant,
        index: usize,
        response: Response,
    ) -> Result<(), DeviceError> {
        let latency = now - std::mem::replace(&mut self.active_at, now);
        if self.batch.iter().filter(|entry| entry.id.is_some()).count() == 1 && !self.is_pipelined {
            self.latency = Some(latency);
        }
        self.batch_latency += latency;
        self.batch[index].id = None;
        let mut delay = Duration::ZERO;
        match response {
            Err(exception) if exception.is_transient() => {
                // The device may be busy because of the other requests in flight.
                self.is_pipelined = false;
                self.pacer.handle_drop(now);
                self.busy_count += 1;
                delay = BUSY_RETRY_DELAY * self.busy_count;
                self.failure_duration += latency + delay;
                if self.failure_duration >= MAX_FAILURE_DURATION {
                    return Err(DeviceError::Unavailable(exception));
                }
            }
            response => {
                self.pacer.handle_answer(now);
                self.batch[index].response = Some((response, now));
            }
        }
        self.deadline = if self.is_awaiting_response() {
            now + self.compute_timeout()
        } else {
            (now + delay).max(self.pacer.get_send_time())
        };
        Ok(())
    }
}
