//! The messages between a site and its neighbors, gateways included.

use super::backlog::BacklogNotice;
use super::gateway_routes::Beacon;
use super::log_replicas::{Inventory, LogReplica, LogReplicaKey};
use crate::{
    AcknowledgedReceipt, Acknowledgement, Certified, Header, Interval, Receipt, ReceiptHash,
    Sequence, decode, encode,
};
use nexbridge_types::{NodeId, ServiceOutput, Signed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The first byte of a payload. A clearing's payloads, on the same channel, start with 0.
pub(crate) const TRANSPORT_TAG: u8 = 1;
/// Holds the largest receipt with its headers, each signed by 16 gateways.
pub(crate) const MAX_BODY_LENGTH: usize = 64 << 10;
pub(crate) const MAX_HEADER_BATCH_COUNT: usize = 32;

/// Random, so that no site can claim the reply to another's request in advance.
pub(crate) type RequestId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The sender's hop count to a gateway.
    Distance(u32),
    /// The newest header that the sender has.
    Header(Certified<Header>),
    Request {
        id: RequestId,
        route: Route,
        /// An encoded [`Request`].
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
    },
    Reply {
        id: RequestId,
        /// An encoded [`Reply`].
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
    },
    /// Between a gateway and its neighbors only, like the following ones.
    Replica(LogReplica),
    ReplicaRequest(LogReplicaKey),
    /// These replicas have become durable at the site.
    ReplicasStored(Inventory),
    /// The site answers with its prices, its exclusion list and then its `Evidence`, once its store is open.
    EvidenceRequest,
    Evidence {
        /// Of the site's manifest.
        revision: u64,
        /// The newest that the site knows.
        header: Option<Certified<Header>>,
        /// The site's newest.
        acknowledgement: Option<Certified<Acknowledgement>>,
        inventory: Inventory,
    },
    /// An exclusion list that a returning entry site stores, and has its neighbors store.
    WitnessRequest(LogReplica),
    /// The list that such a neighbor has stored. The entry site passes it on to its gateways.
    Witness {
        site: NodeId,
        sequence: u64,
    },
    /// Every site floods it.
    Beacon(Signed<Beacon>),
    /// From one gateway to another, along the route of that one's beacons.
    Tunnel {
        destination_index: u8,
        remaining_hop_count: u32,
        #[serde(with = "serde_bytes")]
        packet: Vec<u8>,
    },
    /// The request with this id, or its reply, may not arrive. It goes back like a reply.
    PathFailed(RequestId),
    /// It goes back to every site that awaits a reply from the sender.
    Backlog(Signed<BacklogNotice>),
}

/// Equal routes take the same path while the distances do not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Route {
    /// Selects among the neighbors at each hop.
    pub seed: u32,
    /// This many further hops ignore the distances, to get away from a site that lies about its own.
    pub detour_hop_count: u8,
    /// Whether it follows the tree of the dispatch epochs, which leads to a gateway while the distances are wrong.
    pub follows_tree: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Request {
    Headers {
        first_interval: Interval,
    },
    Submit(Signed<Receipt>),
    /// Repeats a `Submit` without its receipt.
    Poll {
        site: NodeId,
        sequence: Sequence,
        receipt_hash: ReceiptHash,
    },
    /// Asks for the newest acknowledged receipt.
    Acknowledgement {
        site: NodeId,
    },
    /// Asks for the newest `max_count` receipts in `gaps`, which are sorted from the newest to the oldest.
    History {
        site: NodeId,
        gaps: Vec<Range<Sequence>>,
        max_count: u8,
    },
    /// Tells a new generation of the log what the site holds.
    Report {
        site: NodeId,
        generation: u32,
        last_sequence: Option<Sequence>,
        headers: Vec<Certified<Header>>,
        /// If they fit. Otherwise the site returns them only to a neighboring gateway.
        prices: Option<LogReplica>,
        /// That of the prices that the site returns in either way, or 0.
        price_sequence: u64,
        exclusions: Option<LogReplica>,
    },
    Restore(AcknowledgedReceipt),
    /// The site lacks the receipt that the log has asked for.
    Skip {
        site: NodeId,
        sequence: Sequence,
    },
    /// Returns another site's receipt from a site that no gateway can ask for it.
    Replica {
        generation: u32,
        replica: LogReplica,
    },
}

impl Request {
    /// Returns the `first_interval` if `body` is an encoded `Headers`. It decodes no receipt.
    pub fn decode_first_header_interval(body: &[u8]) -> Option<Interval> {
        /// The variant's index and the interval. Each varint may be padded to 5 bytes.
        const MAX_LENGTH: usize = 10;
        if body.len() > MAX_LENGTH {
            return None;
        }
        match decode(body)? {
            Self::Headers { first_interval } => Some(first_interval),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The newest header, then consecutive ones from the requested interval.
    Headers(Vec<Certified<Header>>),
    /// The submitted receipt is the site's newest.
    Accepted(Certified<Acknowledgement>),
    Acknowledged {
        receipt: Box<AcknowledgedReceipt>,
        /// Whether the gateway's log is current, so that there is no later receipt.
        is_newest: bool,
    },
    /// From the newest to the oldest. It is empty only if the current log has none of the receipts.
    History(Vec<AcknowledgedReceipt>),
    /// The gateway does not have the polled receipt, or has none of the site.
    Missing,
    /// The next receipt that the log lacks, if any.
    NextRestore(Option<Sequence>),
    /// The log was rebuilt, and lacks the `Report` of the site.
    ReportRequired,
    /// The log lacks this predecessor of the submitted receipt.
    SavedReceiptRequired(Sequence),
    /// The log has the replica's receipt, or does not need it.
    ReplicaAccepted,
}

/// Returns the value of a payload that starts with `tag`.
pub(crate) fn decode_tagged<T: DeserializeOwned>(tag: u8, payload: &[u8]) -> Option<T> {
    decode(payload.strip_prefix(&[tag])?)
}

pub(crate) fn encode_tagged(tag: u8, value: &impl Serialize) -> Vec<u8> {
    encode(&(tag, value))
}

impl Message {
    pub fn build_output(&self, peer: NodeId) -> ServiceOutput {
        let payload = encode_tagged(TRANSPORT_TAG, self);
        match self {
            Self::Beacon(_) | Self::Tunnel { .. } => ServiceOutput::Send { peer, payload },
            _ => ServiceOutput::SendReliable { peer, payload },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A gateway relies on it to withhold headers from an inlet.
    #[test]
    fn request_for_headers_is_recognized_with_padded_varints() {
        let body = [0x80, 0x80, 0x80, 0x80, 0, 0x87, 0x80, 0x80, 0x80, 0];
        assert_eq!(decode(&body), Some(Request::Headers { first_interval: 7 }));
        assert_eq!(Request::decode_first_header_interval(&body), Some(7));
    }
}
