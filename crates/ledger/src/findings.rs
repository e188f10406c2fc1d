//! The result of verifying ledgers and exports.

use nexbridge_settlement::Amount;
use nexbridge_types::NodeId;
use std::collections::BTreeSet;
use std::fmt;

#[derive(Debug, Default)]
pub struct Findings {
    pub holders: BTreeSet<NodeId>,
    pub record_count: usize,
    /// Copies that were compared with the counterparty's, because its records were supplied too.
    pub compared_count: usize,
    /// The sum of the compared copies, each from its holder's side.
    pub sum_mwh: i128,
    pub problems: Vec<String>,
}

impl Findings {
    pub fn merge(&mut self, other: Self) {
        self.holders.extend(other.holders);
        self.record_count += other.record_count;
        self.compared_count += other.compared_count;
        self.sum_mwh += other.sum_mwh;
        self.problems.extend(other.problems);
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for problem in &self.problems {
            writeln!(formatter, "{problem}")?;
        }
        writeln!(
            formatter,
            "sites: {}, records: {}, compared with the counterparty's copy: {}, their sum: {} Wh, problems: {}",
            self.holders.len(),
            self.record_count,
            self.compared_count,
            self.sum_mwh as f64 / Amount::MWH_PER_WH as f64,
            self.problems.len()
        )
    }
}
