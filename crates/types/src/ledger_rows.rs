//! Rows that a ledger contributes to a run's traces.

use crate::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RecordState {
    Saved,
    Pending,
}

/// A row of `records.csv`.
/// The copy of a flow record in the ledger of `holder`, at the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordRow {
    pub holder: NodeId,
    pub site_a: NodeId,
    pub site_b: NodeId,
    pub interval: u64,
    /// Positive means that `site_a` is paid.
    pub energy_wh: i64,
    pub state: RecordState,
}

/// A row of `statements.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementRow {
    pub site_id: NodeId,
    pub interval: u64,
    pub metered_wh: i64,
    pub fair_share_wh: i64,
    /// The balance after the records of this interval.
    pub carried_wh: i64,
}

/// A row of `saves.csv`.
/// Optional: `holder` reported a record as saved at `time_s`. A record may occur repeatedly.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SaveRow {
    pub time_s: f64,
    pub holder: NodeId,
    pub site_a: NodeId,
    pub site_b: NodeId,
    pub interval: u64,
    pub energy_wh: i64,
}
