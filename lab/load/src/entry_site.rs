//! An entry site that relays for its virtual sites.

use crate::report::Save;
use crate::virtual_site::VirtualSite;
use anyhow::Result;
use nexbridge_node::{read_clock, read_wall_clock};
use nexbridge_protocol::{ClockReading, MAX_DATAGRAM_LENGTH, Node};
use nexbridge_settlement::transport::{Event, Uplink};
use nexbridge_types::{
    Channel, Instant, NodeId, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::Sender;
use std::time::Duration;

/// The relay knows a virtual site by this number plus its index. No generated site has such an id.
const FIRST_ALIAS: u32 = 1 << 30;
const CLOCK_READING_PERIOD: Duration = Duration::from_secs(1);
/// A socket rejects a timeout of zero.
const MIN_READ_TIMEOUT: Duration = Duration::from_micros(100);

struct EntryService {
    id: NodeId,
    uplink: Uplink,
    sites: Vec<VirtualSite>,
    /// Each with the index of its site. An outdated one only causes a needless poll.
    timers: BTreeSet<(Instant, usize)>,
    is_started: bool,
    saves: Sender<Save>,
}

/// The thread runs until the process exits.
pub fn spawn_entry_site(
    (manifest, secret): (NodeManifest, &SecretKey),
    listen: SocketAddr,
    sites: Vec<VirtualSite>,
    saves: Sender<Save>,
) -> Result<()> {
    let mut uplink = Uplink::new(&manifest, rand::random());
    uplink.set_history(Instant::default(), None, &[]);
    let service = EntryService {
        id: manifest.member.id,
        uplink,
        sites,
        timers: BTreeSet::new(),
        is_started: false,
        saves,
    };
    let node = Node::new(read_clock(), manifest, secret, StdRng::from_os_rng())?;
    let socket = UdpSocket::bind(listen)?;
    std::thread::spawn(move || {
        if let Err(error) = run_node(node, service, &socket) {
            eprintln!("the entry site at {listen} has failed: {error}");
        }
    });
    Ok(())
}

/// The event loop of a site without a battery or a data directory.
fn run_node(mut node: Node, mut service: EntryService, socket: &UdpSocket) -> io::Result<()> {
    let mut buffer = [0; MAX_DATAGRAM_LENGTH];
    let mut next_clock_reading_at = read_clock();
    loop {
        let now = read_clock();
        if now >= next_clock_reading_at {
            next_clock_reading_at = now + CLOCK_READING_PERIOD;
            let reading = ClockReading {
                wall_time: read_wall_clock(None),
                boot_id: 0,
                uptime_ms: now.0 / 1_000,
            };
            node.handle_clock_reading(now, reading);
        }
        if now >= node.poll_timeout() {
            node.handle_timeout(now);
        }
        node.poll_power(now);
        node.drive_services(now, &mut [&mut service as &mut dyn Service]);
        while let Some(transmit) = node.poll_transmit(now, &mut buffer) {
            socket.send_to(&buffer[..transmit.length], transmit.destination)?;
        }
        let deadline = (service.poll_timeout().into_iter())
            .fold(node.poll_timeout().min(next_clock_reading_at), Instant::min);
        socket.set_read_timeout(Some((deadline - read_clock()).max(MIN_READ_TIMEOUT)))?;
        match socket.recv_from(&mut buffer) {
            // The node counts a dropped datagram.
            Ok((length, source)) => {
                _ = node.handle_datagram(read_clock(), source, &buffer[..length])
            }
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error),
        }
    }
}

impl EntryService {
    /// Passes the site's requests to the relay.
    fn poll_site(&mut self, now: Instant, index: usize) {
        let site = &mut self.sites[index];
        if let Some(save) = site.advance(now) {
            // The receiver is gone only while the process exits.
            let _ = self.saves.send(save);
        }
        let peer = NodeId(FIRST_ALIAS + index as u32);
        while let Some(payload) = site.poll_payload(now) {
            (self.uplink).handle_event(now, &ServiceEvent::Message { peer, payload });
        }
        (self.timers).extend(site.poll_timeout().map(|time| (time, index)));
    }

    fn poll_all_sites(&mut self, now: Instant) {
        (0..self.sites.len()).for_each(|index| self.poll_site(now, index));
    }
}

impl Service for EntryService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.uplink.handle_event(now, event);
        if matches!(event, ServiceEvent::Round(report) if report.holds_command) && !self.is_started
        {
            self.is_started = true;
            self.sites.iter_mut().for_each(|site| site.start(now));
            self.poll_all_sites(now);
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.uplink.take_unstored_replicas();
        self.uplink.handle_stored_replicas();
        while let Some(event) = self.uplink.poll_event() {
            if let Event::Header(header) = event {
                (self.sites.iter_mut()).for_each(|site| site.handle_header(now, &header.value));
                self.poll_all_sites(now);
            }
        }
        while let Some(&(time, index)) = self.timers.first()
            && time <= now
        {
            self.timers.pop_first();
            self.poll_site(now, index);
        }
        loop {
            match self.uplink.poll_output(now)? {
                ServiceOutput::SendReliable { peer, payload }
                    if !peer.is_gateway() && peer.0 >= FIRST_ALIAS =>
                {
                    let index = (peer.0 - FIRST_ALIAS) as usize;
                    let peer = self.id;
                    self.sites[index].handle_event(now, &ServiceEvent::Message { peer, payload });
                    self.poll_site(now, index);
                }
                output => return Some(output),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let site_timeout = self.timers.first().map(|(time, _)| *time);
        (site_timeout.into_iter().chain(self.uplink.poll_timeout())).min()
    }
}
