//! A pool and its links to the other gateways on one thread, for simulations.

use super::peer_links::{PeerLinks, Recipient};
use super::{MemoryStore, Pool};
use nexbridge_protocol::{MAX_DATAGRAM_LENGTH, Transmit};
use nexbridge_types::{Channel, Instant, Service, ServiceEvent, ServiceOutput};
use std::collections::VecDeque;

/// The caller gives bulk datagrams to `peer_links`, and drains [`Self::poll_datagram`] after [`Service::poll_output`].
pub struct LinkedPool {
    pub pool: Pool<MemoryStore>,
    pub peer_links: PeerLinks,
    datagrams: VecDeque<(Transmit, Vec<u8>)>,
}

impl LinkedPool {
    pub fn new(pool: Pool<MemoryStore>, peer_links: PeerLinks) -> Self {
        Self {
            pool,
            peer_links,
            datagrams: VecDeque::new(),
        }
    }

    pub fn poll_datagram(&mut self) -> Option<(Transmit, Vec<u8>)> {
        self.datagrams.pop_front()
    }
}

impl Service for LinkedPool {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        let recipient = Recipient::select(event);
        if recipient != Recipient::Pool {
            self.peer_links.handle_mesh_event(now, event);
        }
        if recipient != Recipient::PeerLinks {
            self.pool.handle_event(now, event);
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.peer_links.set_fleet(now, self.pool.get_manifest());
        while let Some(event) = self.peer_links.poll_event() {
            self.pool.handle_event(now, &event);
        }
        while let Some(output) = self.pool.poll_output(now) {
            if let Some(output) = self.peer_links.send_output(now, output) {
                return Some(output);
            }
        }
        (self.peer_links).set_awaits_gateways(self.pool.awaits_gateways(now));
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        while let Some(transmit) = self.peer_links.poll_transmit(now, &mut buffer) {
            (self.datagrams).push_back((transmit, buffer[..transmit.length].to_vec()));
        }
        // A timeout may have taken a link down.
        while let Some(event) = self.peer_links.poll_event() {
            self.pool.handle_event(now, &event);
        }
        self.peer_links.poll_mesh_output()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let timeouts = self.peer_links.poll_timeout().into_iter();
        Some(timeouts.fold(self.pool.poll_timeout(), Instant::min))
    }
}
