//! An inlet with the production link to its gateway. It has no mesh links, because thousands of nodes would take the gateways' cores.

use crate::relay::{RelayService, receive_datagram};
use nexbridge_node::read_clock;
use nexbridge_protocol::MAX_DATAGRAM_LENGTH;
use nexbridge_protocol::bulk::BulkLink;
use nexbridge_settlement::Interval;
use nexbridge_types::{
    Instant, NodeId, NodeManifest, RoundReport, SecretKey, Service, ServiceEvent, ServiceOutput,
};
use std::io;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};

/// What the mesh would bring to the inlets, each with the time at which an entry site has had it.
#[derive(Clone, Default)]
pub struct Floods {
    pub report: Option<(Instant, RoundReport)>,
    pub header: Option<(Instant, Vec<u8>)>,
    /// That of `header`.
    pub interval: Option<Interval>,
}

/// The thread runs until the process exits.
pub fn spawn_inlet(
    (manifest, secret): (&NodeManifest, &SecretKey),
    socket: UdpSocket,
    relay: RelayService,
    floods: Arc<Mutex<Floods>>,
) {
    let gateway = manifest.find_inlet_gateway().expect("the site is an inlet");
    let link = BulkLink::new(read_clock(), (manifest, secret), gateway, &mut rand::rng());
    let (id, neighbor) = (manifest.member.id, manifest.neighbors[0].id);
    std::thread::spawn(move || {
        if let Err(error) = run_inlet(link, relay, &socket, (&floods, neighbor)) {
            eprintln!("inlet {id} has failed: {error}");
        }
    });
}

/// The link's probes wake it every second, which is before any site files for a new header.
fn run_inlet(
    mut link: BulkLink,
    mut relay: RelayService,
    socket: &UdpSocket,
    (floods, neighbor): (&Mutex<Floods>, NodeId),
) -> io::Result<()> {
    let (mut buffer, mut rng) = ([0; MAX_DATAGRAM_LENGTH], rand::rng());
    loop {
        let now = read_clock();
        let floods = floods.lock().expect("no holder of the lock panics").clone();
        if let Some((time, report)) = floods.report {
            relay.handle_event(time, &ServiceEvent::Round(report));
        }
        let mut poll_times = vec![now];
        if let Some((time, payload)) = floods
            .header
            .filter(|_| floods.interval > relay.get_newest_interval())
        {
            let peer = neighbor;
            relay.handle_event(time, &ServiceEvent::Message { peer, payload });
            poll_times.insert(0, time);
        }
        link.handle_timeout(now, &mut rng);
        while let Some(event) = link.poll_event() {
            relay.handle_event(now, &event);
        }
        for time in poll_times {
            while let Some(output) = relay.poll_output(time) {
                if let ServiceOutput::SendReliable { payload, .. } = output {
                    link.send_reliable_message(now, &payload, &mut rng);
                }
            }
        }
        while let Some((Some(destination), length)) = link.poll_transmit(now, &mut buffer) {
            socket.send_to(&buffer[..length], destination)?;
        }
        let deadline = (relay.poll_timeout().into_iter()).fold(link.poll_timeout(), Instant::min);
        if let Some((length, source)) = receive_datagram(socket, deadline, &mut buffer)? {
            // A dropped datagram counts as lost.
            _ = link.handle_datagram(read_clock(), Some(source), &buffer[..length], &mut rng);
        }
    }
}
