//! One server thread: an event loop over some listener ports and their connections.

use super::{SharedState, UNITS_PER_PORT};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use nexbridge_battery::modbus::FrameBuffer;
use nexbridge_types::Instant;
use slab::Slab;
use socket2::{SockRef, TcpKeepalive};
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

const STOP_TOKEN: Token = Token(usize::MAX);
/// Allows for a site, its connection from before a restart, and diagnostic clients.
const MAX_CONNECTIONS_PER_PORT: usize = 4 * UNITS_PER_PORT;
/// A machine that loses power closes no connection. Probes after this idle time free their slots.
const KEEPALIVE_TIME: Duration = Duration::from_secs(5);
/// A client with more delayed responses is disconnected.
const MAX_DELAYED_RESPONSE_COUNT: usize = 256;

struct Client {
    stream: TcpStream,
    input: FrameBuffer,
    shard_index: usize,
    connected_at: Instant,
    /// Each with the time at which it is due.
    delayed_responses: VecDeque<(Instant, Vec<u8>)>,
}

/// Tokens below `listeners.len()` are listeners, and the following ones are clients.
pub(super) struct Worker {
    state: Arc<SharedState>,
    poll: Poll,
    /// Each listener with the index of its shard.
    listeners: Vec<(usize, TcpListener)>,
    clients: Slab<Client>,
    output: Vec<u8>,
    /// When a delayed response is due, and the key of its client.
    timers: BTreeSet<(Instant, usize)>,
}

impl Worker {
    /// Returns the worker and a waker that stops it.
    pub fn new(
        state: Arc<SharedState>,
        mut listeners: Vec<(usize, TcpListener)>,
    ) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        for (index, (_, listener)) in listeners.iter_mut().enumerate() {
            poll.registry()
                .register(listener, Token(index), Interest::READABLE)?;
        }
        let waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        Ok((
            Self {
                state,
                poll,
                listeners,
                clients: Slab::new(),
                output: Vec::new(),
                timers: BTreeSet::new(),
            },
            waker,
        ))
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        loop {
            let timeout = self.send_delayed_responses();
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("polling a valid selector does not fail"),
            }
            for event in &events {
                if event.token() == STOP_TOKEN {
                    return;
                }
                match event.token().0.checked_sub(self.listeners.len()) {
                    None => self.accept_clients(event.token().0),
                    Some(key) => {
                        if self.serve_client(key).is_err() || event.is_read_closed() {
                            self.clients.try_remove(key);
                        }
                    }
                }
            }
        }
    }

    /// Returns the time until the next one is due.
    fn send_delayed_responses(&mut self) -> Option<Duration> {
        loop {
            let &(due_at, key) = self.timers.first()?;
            let now = self.state.get_time();
            if due_at > now {
                return Some(due_at - now);
            }
            self.timers.pop_first();
            while let Some(client) = self.clients.get_mut(key)
                && let Some((_, bytes)) = client
                    .delayed_responses
                    .pop_front_if(|(time, _)| *time <= now)
            {
                if client.stream.write_all(&bytes).is_err() {
                    self.clients.remove(key);
                }
            }
        }
    }

    fn accept_clients(&mut self, listener_index: usize) {
        loop {
            match self.accept_client(listener_index) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => return log::warn!("cannot accept a Modbus connection: {error}"),
            }
        }
    }

    fn accept_client(&mut self, listener_index: usize) -> io::Result<()> {
        let (shard_index, listener) = &self.listeners[listener_index];
        let (mut stream, _) = listener.accept()?;
        if self.clients.len() < MAX_CONNECTIONS_PER_PORT * self.listeners.len()
            && configure_stream(&stream).is_ok()
        {
            let token = Token(self.listeners.len() + self.clients.vacant_key());
            self.poll
                .registry()
                .register(&mut stream, token, Interest::READABLE)?;
            self.clients.insert(Client {
                stream,
                input: FrameBuffer::new(),
                shard_index: *shard_index,
                connected_at: self.state.get_time(),
                delayed_responses: VecDeque::new(),
            });
        }
        Ok(())
    }

    /// Fails on a malformed frame, and if unread responses have filled the client's socket buffer.
    fn serve_client(&mut self, key: usize) -> io::Result<()> {
        let Some(client) = self.clients.get_mut(key) else {
            return Ok(());
        };
        loop {
            let may_have_more = client.input.read_from(&mut client.stream)?;
            self.output.clear();
            while let Some(frame) = client.input.pop_frame().map_err(io::Error::other)? {
                let (mut shard, now) = self.state.lock_shard(client.shard_index);
                let faults = shard.get_transport_faults(frame.header.unit_id);
                if now - client.connected_at < Duration::from_millis(faults.lost_start_ms.into()) {
                    continue;
                }
                if faults.response_delay_ms == 0 {
                    shard.handle_frame(now, frame, &mut self.output);
                    continue;
                }
                let responses = &mut client.delayed_responses;
                if responses.len() == MAX_DELAYED_RESPONSE_COUNT {
                    return Err(io::Error::other("too many delayed responses"));
                }
                let started_at = responses.back().map_or(now, |(time, _)| now.max(*time));
                let due_at = started_at + Duration::from_millis(faults.response_delay_ms.into());
                let mut bytes = Vec::new();
                shard.handle_frame(now, frame, &mut bytes);
                responses.push_back((due_at, bytes));
                self.timers.insert((due_at, key));
            }
            client.stream.write_all(&self.output)?;
            if !may_have_more {
                return Ok(());
            }
        }
    }
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let keepalive = (TcpKeepalive::new().with_time(KEEPALIVE_TIME)).with_interval(KEEPALIVE_TIME);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)
}
