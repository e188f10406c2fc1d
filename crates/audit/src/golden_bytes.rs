//! The audit's messages.

use crate::{channel, message, query, verdict};
use nexbridge_fixtures::GoldenBytes;

/// The shortest valid encoding of a range proof.
const RANGE_PROOF_LENGTH: usize = 288;

#[test]
fn messages_are_unchanged() {
    GoldenBytes::with_byte_count(RANGE_PROOF_LENGTH)
        .add_type::<channel::Message>("message")
        .add_signable::<message::Request>()
        .add_signable::<message::Report>()
        .add_signable::<query::Query>()
        .add_signable::<query::Answer>()
        .add_signable::<verdict::Verdict>()
        .assert_unchanged("messages");
}
