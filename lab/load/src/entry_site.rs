//! An entry site with the production node, which takes part in dispatch.

use crate::inlet::Floods;
use crate::relay::RelayService;
use anyhow::Result;
use nexbridge_node::{read_clock, read_wall_clock};
use nexbridge_protocol::{ClockReading, MAX_DATAGRAM_LENGTH, Node};
use nexbridge_types::{
    Channel, Instant, NodeManifest, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const CLOCK_READING_PERIOD: Duration = Duration::from_secs(1);
/// A socket rejects a timeout of zero.
const MIN_READ_TIMEOUT: Duration = Duration::from_micros(100);

struct EntryService {
    relay: RelayService,
    floods: Arc<Mutex<Floods>>,
}

/// The thread runs until the process exits.
pub fn spawn_entry_site(
    (manifest, secret): (NodeManifest, &SecretKey),
    socket: UdpSocket,
    relay: RelayService,
    floods: Arc<Mutex<Floods>>,
) -> Result<()> {
    let id = manifest.member.id;
    let node = Node::new(read_clock(), manifest, secret, StdRng::from_os_rng())?;
    std::thread::spawn(move || {
        if let Err(error) = run_node(node, EntryService { relay, floods }, &socket) {
            eprintln!("entry site {id} has failed: {error}");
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
                is_synchronized: false,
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
        if let Some((length, source)) = receive_datagram(socket, deadline, &mut buffer)? {
            // The node counts a dropped datagram.
            _ = node.handle_datagram(read_clock(), source, &buffer[..length]);
        }
    }
}

/// Returns `None` at `deadline`.
fn receive_datagram(
    socket: &UdpSocket,
    deadline: Instant,
    buffer: &mut [u8],
) -> io::Result<Option<(usize, SocketAddr)>> {
    socket.set_read_timeout(Some((deadline - read_clock()).max(MIN_READ_TIMEOUT)))?;
    match socket.recv_from(buffer) {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

impl Service for EntryService {
    fn get_channel(&self) -> Option<Channel> {
        self.relay.get_channel()
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        let previous_interval = self.relay.get_newest_interval();
        self.relay.handle_event(now, event);
        let interval = self.relay.get_newest_interval();
        let mut floods = self.floods.lock().expect("no holder of the lock panics");
        match event {
            ServiceEvent::Round(report) => floods.report = Some((now, *report)),
            ServiceEvent::Message { payload, .. }
                if interval > previous_interval.max(floods.interval) =>
            {
                (floods.interval, floods.header) = (interval, Some((now, payload.clone())));
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.relay.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.relay.poll_timeout()
    }
}
