//! How a finding names its receipt.

use nexbridge_settlement::{Interval, Sequence};
use nexbridge_types::NodeId;

pub(super) type ReceiptKey = (NodeId, Sequence);

pub(super) fn describe_problem(
    (site, sequence): ReceiptKey,
    interval: Interval,
    problem: &str,
) -> String {
    format!("site {site}, receipt {sequence}, interval {interval}: {problem}")
}
