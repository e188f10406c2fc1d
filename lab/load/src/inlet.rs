//! Inlets with the production link to their gateway, many to a thread. They run no dispatch, because thousands of
//! nodes would take the gateways' cores.
//!
//! Each has a link without delay to one inlet of every other gateway, so that its sites outlast the loss of its own.

use crate::relay::RelayService;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use nexbridge_node::read_clock;
use nexbridge_protocol::MAX_DATAGRAM_LENGTH;
use nexbridge_protocol::bulk::BulkLink;
use nexbridge_settlement::Interval;
use nexbridge_types::{
    Instant, NodeId, NodeManifest, RoundReport, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// No site files this soon after a header.
const FLOOD_POLL_PERIOD: Duration = Duration::from_secs(1);
const MAX_EVENT_COUNT: usize = 256;

/// What the mesh would bring to the inlets, each with the time at which an entry site has had it.
#[derive(Clone, Default)]
pub struct Floods {
    pub report: Option<(Instant, RoundReport)>,
    pub header: Option<(Instant, Vec<u8>)>,
    /// That of `header`.
    pub interval: Option<Interval>,
}

pub struct Inlet {
    id: NodeId,
    neighbor_ids: Vec<NodeId>,
    link: BulkLink,
    relay: RelayService,
    socket: UdpSocket,
    /// Its time in `InletThread::timers`.
    poll_at: Instant,
}

impl Inlet {
    /// The neighbors in `manifest` must be inlets of the same thread, and there must be one.
    pub fn new(
        (manifest, secret): (&NodeManifest, &SecretKey),
        listen: SocketAddr,
        mut relay: RelayService,
    ) -> io::Result<Self> {
        let now = read_clock();
        let gateway = manifest.find_inlet_gateway().expect("the site is an inlet");
        let neighbor_ids = Vec::from_iter(manifest.neighbors.iter().map(|member| member.id));
        for &peer in &neighbor_ids {
            let is_new_session = true;
            let event = ServiceEvent::LinkUp {
                peer,
                is_new_session,
            };
            relay.handle_event(now, &event);
        }
        Ok(Self {
            id: manifest.member.id,
            neighbor_ids,
            link: BulkLink::new(now, (manifest, secret), gateway, &mut rand::rng()),
            relay,
            socket: UdpSocket::bind(listen)?,
            poll_at: now,
        })
    }

    fn receive_datagrams(&mut self) -> io::Result<()> {
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        loop {
            let (length, source) = match self.socket.recv_from(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                outcome => outcome?,
            };
            let (datagram, rng) = (&buffer[..length], &mut rand::rng());
            // A dropped datagram counts as lost.
            _ = (self.link).handle_datagram(read_clock(), Some(source), datagram, rng);
        }
    }

    /// Does all work that is due, and returns the messages for its neighbors.
    fn advance(&mut self, now: Instant) -> io::Result<Vec<(NodeId, Vec<u8>)>> {
        let (mut buffer, mut rng) = ([0; MAX_DATAGRAM_LENGTH], rand::rng());
        self.link.handle_timeout(now, &mut rng);
        while let Some(event) = self.link.poll_event() {
            self.relay.handle_event(now, &event);
        }
        let mut messages = Vec::new();
        while let Some(output) = self.relay.poll_output(now) {
            match output {
                ServiceOutput::SendReliable { peer, payload } if peer.is_gateway() => {
                    self.link.send_reliable_message(now, &payload, &mut rng);
                }
                ServiceOutput::SendReliable { peer, payload } => messages.push((peer, payload)),
                _ => {}
            }
        }
        while let Some((Some(destination), length)) = self.link.poll_transmit(now, &mut buffer) {
            match self.socket.send_to(&buffer[..length], destination) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
        }
        Ok(messages)
    }

    fn apply_floods(&mut self, floods: &Floods) {
        if let Some((time, report)) = floods.report {
            self.relay.handle_event(time, &ServiceEvent::Round(report));
        }
        if let Some((time, payload)) = &floods.header
            && floods.interval > self.relay.get_newest_interval()
        {
            let (peer, payload) = (self.neighbor_ids[0], payload.clone());
            (self.relay).handle_event(*time, &ServiceEvent::Message { peer, payload });
            self.relay.handle_uplink_events(*time);
        }
    }
}

struct InletThread {
    inlets: BTreeMap<NodeId, Inlet>,
    /// When each inlet is next advanced.
    timers: BTreeSet<(Instant, NodeId)>,
    floods: Arc<Mutex<Floods>>,
}

/// The thread runs until the process exits.
pub fn spawn_inlet_thread(inlets: Vec<Inlet>, floods: Arc<Mutex<Floods>>) -> io::Result<()> {
    let thread = InletThread {
        timers: (inlets.iter().map(|inlet| (inlet.poll_at, inlet.id))).collect(),
        inlets: inlets.into_iter().map(|inlet| (inlet.id, inlet)).collect(),
        floods,
    };
    let run = move || {
        if let Err(error) = thread.run() {
            eprintln!("a thread of inlets has failed: {error}");
        }
    };
    let builder = std::thread::Builder::new().name("inlets".to_owned());
    builder.spawn(run).map(drop)
}

impl InletThread {
    fn run(mut self) -> io::Result<()> {
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(MAX_EVENT_COUNT));
        for (id, inlet) in &mut self.inlets {
            let token = Token(id.0 as usize);
            (poll.registry()).register(&mut inlet.socket, token, Interest::READABLE)?;
        }
        let mut flood_poll_at = read_clock();
        loop {
            let now = read_clock();
            if now >= flood_poll_at {
                flood_poll_at = now + FLOOD_POLL_PERIOD;
                let floods = (self.floods.lock().expect("no holder of the lock panics")).clone();
                for id in Vec::from_iter(self.inlets.keys().copied()) {
                    self.schedule_inlet(now, id).apply_floods(&floods);
                }
            }
            self.advance_due_inlets(now)?;
            let deadline = (self.timers.first()).map_or(flood_poll_at, |(time, _)| *time);
            match poll.poll(
                &mut events,
                Some(deadline.min(flood_poll_at) - read_clock()),
            ) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
            for event in &events {
                let id = NodeId(event.token().0 as u32);
                self.schedule_inlet(now, id).receive_datagrams()?;
            }
        }
    }

    /// Makes the returned inlet advance at `time`.
    fn schedule_inlet(&mut self, time: Instant, id: NodeId) -> &mut Inlet {
        let inlet = self.inlets.get_mut(&id).expect("this thread has the inlet");
        self.timers.remove(&(inlet.poll_at, id));
        self.timers.insert((time, id));
        inlet.poll_at = time;
        inlet
    }

    fn advance_due_inlets(&mut self, due_time: Instant) -> io::Result<()> {
        while let Some(&(_, id)) = self.timers.first().filter(|(time, _)| *time <= due_time) {
            let now = read_clock();
            let inlet = self.inlets.get_mut(&id).expect("a timer has an inlet");
            let messages = inlet.advance(now)?;
            let deadline = (inlet.relay.poll_timeout().into_iter())
                .fold(inlet.link.poll_timeout(), Instant::min);
            self.schedule_inlet(deadline.max(Instant(now.0 + 1)), id);
            for (recipient, payload) in messages {
                let event = ServiceEvent::Message { peer: id, payload };
                (self.schedule_inlet(due_time, recipient).relay).handle_event(now, &event);
            }
        }
        Ok(())
    }
}
