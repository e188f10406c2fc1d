//! The names of the immutable files.

use crate::Period;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileKind {
    /// The receipts that were decided between two checkpoints. `period` was open at the first.
    Segment { index: u32, period: Period },
    /// The state at a checkpoint.
    State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName {
    pub kind: FileKind,
    /// Differs between any two files with different contents, also of different logs.
    pub(super) id: [u8; 16],
    /// Without the checksums and the padding.
    pub(super) content_length: u64,
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = u128::from_be_bytes(self.id);
        match self.kind {
            FileKind::Segment { index, period } => {
                write!(formatter, "period-{period}.{index:06}-{id:032x}.segment")
            }
            FileKind::State => write!(formatter, "{id:032x}.state"),
        }
    }
}
