//! The metered energy of one interval.

use crate::Interval;
use nexbridge_meter::{Registers, Sample};
use serde::{Deserialize, Serialize};

/// The energy between two samples, which is billed in `interval`.
///
/// An interval without a reading had no sample, and its energy is in a neighboring reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub interval: Interval,
    pub start: Sample,
    pub end: Sample,
    /// `end` minus `start`, unless a register was discontinuous or miscounted in between.
    pub metered: Registers,
    /// Whether a part of the energy is not a count of the registers.
    pub is_estimated: bool,
}
