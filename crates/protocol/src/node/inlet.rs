//! An inlet's link to its gateway. Only the settlement service learns of it.

use super::{Node, Transmit};
use crate::bulk::{BulkLink, find_bulk_sender};
use crate::wire::{DatagramError, MAX_DATAGRAM_LENGTH};
use nexbridge_types::{Channel, Instant, NodeId, ServiceEvent};

impl Node {
    /// Opens, keeps or closes the link, as the manifest says.
    pub(super) fn update_inlet_link(&mut self, now: Instant) {
        // A retired or rekeyed site has no neighbors.
        let gateway =
            (self.manifest.find_inlet_gateway()).filter(|_| !self.manifest.neighbors.is_empty());
        let gateway_id = gateway.map(|gateway| gateway.id);
        if let Some(link) = (self.inlet_link).take_if(|link| Some(link.get_peer_id()) != gateway_id)
        {
            let peer = link.get_peer_id();
            (self.events).push_back((Some(Channel::Settlement), ServiceEvent::LinkDown { peer }));
        }
        if let Some(gateway) = gateway {
            let link = self.inlet_link.get_or_insert_with(|| {
                let identity = (&self.manifest, self.identity.link_secret);
                Box::new(BulkLink::with_link_secret(
                    now,
                    identity,
                    gateway,
                    &mut self.entropy,
                ))
            });
            let level = self.manifest.parameters.protocol_level;
            link.apply_manifest(now, gateway, level, &mut self.entropy);
        }
        self.collect_inlet_events();
    }

    pub(super) fn is_inlet_gateway(&self, peer: NodeId) -> bool {
        (self.inlet_link.as_ref()).is_some_and(|link| link.get_peer_id() == peer)
    }

    pub(super) fn is_inlet_datagram(&self, datagram: &[u8]) -> bool {
        self.inlet_link.is_some()
            && find_bulk_sender(datagram).is_some_and(|sender| self.is_inlet_gateway(sender))
    }

    pub(super) fn receive_inlet_datagram(
        &mut self,
        now: Instant,
        source: std::net::SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        let link = self.inlet_link.as_mut().ok_or(DatagramError::Forged)?;
        let outcome = link.handle_datagram(now, Some(source), datagram, &mut self.entropy);
        self.collect_inlet_events();
        outcome
    }

    pub(super) fn queue_inlet_message(&mut self, now: Instant, payload: &[u8]) {
        if let Some(link) = &mut self.inlet_link {
            link.send_reliable_message(now, payload, &mut self.entropy);
            self.collect_inlet_events();
        }
    }

    pub(super) fn handle_inlet_timeout(&mut self, now: Instant) {
        if let Some(link) = &mut self.inlet_link {
            link.handle_timeout(now, &mut self.entropy);
            self.collect_inlet_events();
        }
    }

    pub(super) fn poll_inlet_transmit(
        &mut self,
        now: Instant,
        datagram: &mut [u8; MAX_DATAGRAM_LENGTH],
    ) -> Option<Transmit> {
        let link = self.inlet_link.as_mut()?;
        let (destination, length) = link.poll_transmit(now, datagram)?;
        Some(Transmit {
            peer: link.get_peer_id(),
            destination: destination?,
            length,
        })
    }

    fn collect_inlet_events(&mut self) {
        while let Some(event) = self.inlet_link.as_mut().and_then(|link| link.poll_event()) {
            self.events.push_back((Some(Channel::Settlement), event));
        }
    }
}
