//! The messages with which neighbors replicate updates.

use nexbridge_types::service::MAX_MESSAGE_LENGTH;
use nexbridge_types::{NodeId, ServiceOutput};
use serde::{Deserialize, Serialize};

/// Leaves room for the other fields of `Message::Chunk`.
pub(super) const CHUNK_LENGTH: usize = MAX_MESSAGE_LENGTH - 32;

#[derive(Serialize, Deserialize)]
pub(super) enum Message<'a> {
    Announce {
        revision: u64,
    },
    /// Like `Announce`, but never answered.
    Acknowledge {
        revision: u64,
    },
    Request {
        revision: u64,
        index: u8,
    },
    /// A chunk shorter than `CHUNK_LENGTH` is the last.
    Chunk {
        revision: u64,
        index: u8,
        data: &'a [u8],
    },
}

pub(super) fn encode_message(peer: NodeId, message: &Message) -> ServiceOutput {
    let payload = postcard::to_stdvec(message).expect("encoding into a Vec is infallible");
    ServiceOutput::Send { peer, payload }
}
