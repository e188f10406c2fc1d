//! What a statement keeps of the readings of one interval. The encoding has a fixed length.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CorrectionKind {
    /// No outage from an earlier interval has ended.
    #[default]
    None,
    /// The register holds the energy of each interval of the outage.
    Exact,
    /// It holds only their sum, or nothing.
    Estimated,
}

/// The end of a register's outage that began in an earlier interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    pub kind: CorrectionKind,
    /// What the earlier intervals lack.
    #[serde(with = "postcard::fixint::le")]
    pub energy_wh: i64,
}

impl Correction {
    pub fn new(energy_wh: i64, is_estimated: bool) -> Self {
        let kind = if is_estimated {
            CorrectionKind::Estimated
        } else {
            CorrectionKind::Exact
        };
        Self { kind, energy_wh }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterEvidence {
    /// The last valid value at the interval's end.
    #[serde(with = "postcard::fixint::le")]
    pub value_wh: i64,
    /// The integrated power. It counts the billed energy where the power readings say nothing.
    #[serde(with = "postcard::fixint::le")]
    pub integrated_wh: i32,
    /// The interval's part in the outage that the register is in at its end: the estimated watt-hours, plus
    /// the energy of 3 s at the rating for each gap in the readings that starts in it.
    #[serde(with = "postcard::fixint::le")]
    pub weight: u32,
    pub correction: Correction,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Of the discharge register and the charge register.
    pub registers: [RegisterEvidence; 2],
    /// The decrease of the stored energy, according to the charge level.
    #[serde(with = "postcard::fixint::le")]
    pub level_decrease_wh: i32,
    /// Whether the interval was closed without a reading of its end.
    pub is_in_gap: bool,
}
