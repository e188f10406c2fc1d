//! The messages with which neighbors replicate updates.

use nexbridge_types::{NodeId, ServiceOutput};
use serde::{Deserialize, Serialize};

/// It takes 0.5 s at 64 kbit/s.
pub(super) const CHUNK_LENGTH: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
pub(super) enum Message<'a> {
    /// The newest revision that the sender has stored.
    Announce { revision: u64 },
    /// The recipient sends nothing if the update is longer than `max_length`.
    Request { revision: u64, max_length: usize },
    /// All but the last chunk of an update have `CHUNK_LENGTH`.
    Chunk {
        revision: u64,
        total_length: usize,
        offset: usize,
        content: &'a [u8],
    },
    /// A revision has removed this link, and the sender no longer needs it.
    Release,
}

pub(super) fn encode_message(peer: NodeId, message: &Message) -> ServiceOutput {
    let payload = postcard::to_stdvec(message).expect("encoding into a Vec is infallible");
    ServiceOutput::SendReliable { peer, payload }
}
