//! The messages with which neighbors replicate updates.

use nexbridge_types::{NodeId, ServiceOutput};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) enum Message<'a> {
    /// The newest revision that the sender has stored.
    Announce {
        revision: u64,
    },
    Request {
        revision: u64,
    },
    Update {
        revision: u64,
        content: &'a [u8],
    },
}

pub(super) fn encode_message(peer: NodeId, message: &Message) -> ServiceOutput {
    let payload = postcard::to_stdvec(message).expect("encoding into a Vec is infallible");
    ServiceOutput::SendReliable { peer, payload }
}
