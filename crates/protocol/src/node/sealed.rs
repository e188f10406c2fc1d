//! Messages without a link, through which a node gets the manifest updates that its links need.

use super::{Node, Transmit};
use crate::link::{open_message, seal_message};
use crate::wire::DatagramError;
use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::service::Contact;
use nexbridge_types::{Channel, Instant, NodeId, ServiceEvent};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

/// Anybody can send a message that costs two Diffie-Hellman operations, so their rate is limited.
const READ_INTERVAL: Duration = Duration::from_millis(10);
const BURST_COUNT: u32 = 100;

#[derive(Default)]
pub(super) struct SealedMessages {
    unsent: VecDeque<(Transmit, Vec<u8>)>,
    /// The theoretical arrival time of the generic cell rate algorithm.
    next_arrival: Instant,
}

impl SealedMessages {
    pub fn poll_transmit(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let (transmit, datagram) = self.unsent.pop_front()?;
        buffer[..transmit.length].copy_from_slice(&datagram);
        Some(transmit)
    }
}

impl Node {
    pub(super) fn queue_sealed_message(&mut self, recipient: Contact, payload: &[u8]) {
        let link = (self.find_link_index(recipient.id)).map(|index| &self.neighbors[index].link);
        let address = (recipient.address).or(link.and_then(|link| link.unverified_address));
        if let Some(destination) = address
            && self.sealed_messages.unsent.len() < MAX_LINK_COUNT
            && let Some(datagram) = seal_message(
                &self.identity,
                &recipient.link_key,
                payload,
                &mut self.entropy,
            )
        {
            let transmit = Transmit {
                peer: recipient.id,
                destination,
                length: datagram.len(),
            };
            self.sealed_messages.unsent.push_back((transmit, datagram));
        }
    }

    pub(super) fn receive_sealed_message(
        &mut self,
        now: Instant,
        id: NodeId,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        let next_arrival = &mut self.sealed_messages.next_arrival;
        if *next_arrival - now >= READ_INTERVAL * BURST_COUNT {
            return Err(DatagramError::Forged);
        }
        *next_arrival = now.max(*next_arrival) + READ_INTERVAL;
        let (link_key, payload) =
            open_message(&self.identity, datagram).ok_or(DatagramError::Forged)?;
        let sender = Contact {
            id,
            link_key,
            address: Some(source),
        };
        let event = ServiceEvent::SealedMessage { sender, payload };
        self.events.push_back((Some(Channel::Manifest), event));
        Ok(())
    }
}
