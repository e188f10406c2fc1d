//! The thread that runs the links to the other gateways and to the inlets on the bulk socket.

use super::input_queue::InputQueue;
use mio::{Events, Poll, Token, Waker};
use nexbridge_node::{RuntimeHandle, UdpPort, read_clock};
use nexbridge_protocol::MAX_DATAGRAM_LENGTH;
use nexbridge_settlement::gateway::PeerLinks;
use nexbridge_types::{Manifest, ServiceEvent, ServiceOutput};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

const SOCKET_TOKEN: Token = Token(0);
const WAKER_TOKEN: Token = Token(1);
/// Reads per pass of the loop, so that acknowledgements keep flowing.
const MAX_READ_COUNT: usize = 256;

pub(super) enum LinkInput {
    MeshEvent(Box<ServiceEvent>),
    /// See [`PeerLinks::restart_sessions`].
    PoolRestarted,
    /// See [`PeerLinks::set_pool_blocked`].
    PoolBlocked(bool),
    /// What one step of the pool sends.
    Step {
        manifest: Arc<Manifest>,
        outputs: Vec<ServiceOutput>,
        awaits_gateways: bool,
    },
}

#[derive(Clone)]
pub(super) struct LinkHandle {
    inputs: Sender<LinkInput>,
    waker: Arc<Waker>,
}

impl LinkHandle {
    pub fn send_input(&self, input: LinkInput) {
        // The receiver is gone only if the gateway stops.
        let _ = self.inputs.send(input);
        self.waker
            .wake()
            .expect("the waker's descriptor stays open");
    }
}

/// The receiving end of a [`LinkHandle`].
pub(super) struct LinkInputs {
    poll: Poll,
    receiver: Receiver<LinkInput>,
}

pub(super) fn create_link_channel() -> io::Result<(LinkHandle, LinkInputs)> {
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
    let (inputs, receiver) = mpsc::channel();
    Ok((LinkHandle { inputs, waker }, LinkInputs { poll, receiver }))
}

pub(super) struct LinkThread {
    pub peer_links: PeerLinks,
    pub socket: UdpPort,
    pub inputs: LinkInputs,
    pub pool_inputs: InputQueue,
    pub mesh_outputs: Sender<ServiceOutput>,
    pub node: RuntimeHandle,
}

impl LinkThread {
    /// Returns only after an error of the poll.
    pub fn run(mut self) -> io::Result<()> {
        let registry = self.inputs.poll.registry();
        self.socket.register(registry, SOCKET_TOKEN)?;
        let mut events = Events::with_capacity(2);
        loop {
            self.handle_inputs();
            let is_readable = self.receive_datagrams();
            self.flush_outputs();
            if is_readable {
                continue;
            }
            let timeout = (self.peer_links.poll_timeout()).map(|time| time - read_clock());
            match self.inputs.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
    }

    fn handle_inputs(&mut self) {
        let (now, mut has_output) = (read_clock(), false);
        for input in self.inputs.receiver.try_iter() {
            match input {
                LinkInput::MeshEvent(event) => self.peer_links.handle_mesh_event(now, &event),
                LinkInput::PoolRestarted => self.peer_links.restart_sessions(now),
                LinkInput::PoolBlocked(is_blocked) => {
                    self.peer_links.set_pool_blocked(now, is_blocked)
                }
                LinkInput::Step {
                    manifest,
                    outputs,
                    awaits_gateways,
                } => {
                    self.peer_links.set_awaits_gateways(awaits_gateways);
                    self.peer_links.set_fleet(now, &manifest);
                    for output in outputs {
                        if let Some(output) = self.peer_links.send_output(now, output) {
                            has_output |= self.mesh_outputs.send(output).is_ok();
                        }
                    }
                }
            }
        }
        if has_output {
            self.node.wake();
        }
    }

    /// Returns whether the socket may have more.
    fn receive_datagrams(&mut self) -> bool {
        let handle_datagram = |now, source, datagram: &[u8]| {
            (self.peer_links).handle_datagram(now, Some(source), datagram);
            true
        };
        (self
            .socket
            .receive_datagrams(MAX_READ_COUNT, handle_datagram))
        .inspect_err(|error| log::debug!("cannot receive a bulk datagram: {error}"))
        .unwrap_or(true)
    }

    fn flush_outputs(&mut self) {
        let (now, mut buffer) = (read_clock(), [0; MAX_DATAGRAM_LENGTH]);
        while let Some(transmit) = self.peer_links.poll_transmit(now, &mut buffer) {
            // It counts as lost. The mesh's socket warns of an unreachable address.
            if let Err(error) =
                (self.socket).send_datagram(now, transmit.destination, &buffer[..transmit.length])
            {
                log::debug!("cannot send a bulk datagram to {}: {error}", transmit.peer);
            }
        }
        let mut has_output = false;
        while let Some(output) = self.peer_links.poll_mesh_output() {
            has_output |= self.mesh_outputs.send(output).is_ok();
        }
        if has_output {
            self.node.wake();
        }
        while let Some(event) = self.peer_links.poll_event() {
            self.pool_inputs.send_event(now, event);
        }
    }
}
