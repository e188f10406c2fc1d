//! The messages and the schedule of the refill, between the history's thread and the other gateways.

use super::HistoryWriter;
use super::refill::{self, Message};
use anyhow::Result;
use nexbridge_api::Status;
use nexbridge_types::{GatewaySet, NodeId};

/// Without a reply, the next gateway is asked after this many statuses, which is 10 s.
const REPLY_TIMEOUT_STATUS_COUNT: u32 = 20;

/// A recipient and an encoded [`Message`].
pub(in crate::server) type Envelope = (NodeId, Vec<u8>);

fn encode_message(recipient: NodeId, message: &Message) -> Result<Option<Envelope>> {
    Ok(Some((recipient, postcard::to_stdvec(message)?)))
}

/// Has at most one request in flight, and sends at most one for each status.
#[derive(Default)]
pub(in crate::server) struct RefillExchange {
    /// Selects the gateways in turn.
    turn_count: usize,
    remaining_status_count: u32,
}

impl RefillExchange {
    pub fn poll_request(
        &mut self,
        writer: &mut HistoryWriter,
        status: &Status,
    ) -> Result<Option<Envelope>> {
        self.remaining_status_count = self.remaining_status_count.saturating_sub(1);
        // Until this gateway has the fleet's time, its open gaps may end too late.
        if self.remaining_status_count > 0 || !status.holds_command {
            return Ok(None);
        }
        let peers = (GatewaySet(status.gateway_mask.unwrap_or(0)).iterate_indexes())
            .map(NodeId::from_gateway_index)
            .filter(|id| id.to_string() != status.gateway);
        let peers = Vec::from_iter(peers);
        let mut reachable_peers = peers.clone();
        reachable_peers.retain(|id| status.reachable_gateways.contains(&id.to_string()));
        self.turn_count += 1;
        let Some(index) = self.turn_count.checked_rem(reachable_peers.len()) else {
            return Ok(None);
        };
        let (peer, peers) = (reachable_peers[index], GatewaySet::from_iter(peers));
        let Some(gap) =
            writer.run_with_repair(|connection| refill::select_gap(connection, peers, peer))?
        else {
            return Ok(None);
        };
        self.remaining_status_count = REPLY_TIMEOUT_STATUS_COUNT;
        encode_message(peer, &Message::Request(gap))
    }

    /// Takes a message from the gateway `peer`, and returns the reply.
    pub fn handle_message(
        &mut self,
        writer: &mut HistoryWriter,
        (peer, payload): Envelope,
    ) -> Result<Option<Envelope>> {
        match postcard::from_bytes(&payload)? {
            Message::Request(gap) => {
                let page =
                    writer.run_query(|connection| refill::read_page(connection, gap.clone()))?;
                encode_message(peer, &Message::Reply(page))
            }
            Message::Reply(page) => {
                writer.run_with_repair(|connection| refill::store_page(connection, peer, &page))?;
                self.remaining_status_count = 0;
                Ok(None)
            }
        }
    }
}
