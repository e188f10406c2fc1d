//! The messages of `Channel::Audit`, in postcard encoding. All are sent reliably.

use crate::message::{Report, Request, SumId};
use crate::query::{Answer, Query};
use crate::verdict::Verdict;
use nexbridge_types::Signed;
use serde::{Deserialize, Serialize};

/// Exceeds the length of a report with 64 children.
pub const MAX_MESSAGE_LENGTH: usize = 10_000;

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// From a parent, about the sum that it has counted.
    Request {
        request: Signed<Request>,
        sum_id: SumId,
    },
    /// Each node passes it to its parent.
    Report(Box<Signed<Report>>),
    Verdict(Signed<Verdict>),
    Query(Signed<Query>),
    Answer(Signed<Answer>),
    /// The sender has new gateway keys, and asks for the verdicts that it may have refused.
    VerdictRequest,
}
