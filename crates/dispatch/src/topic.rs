//! The slow figures that take turns in one group of lanes, instead of growing every sum.

use nexbridge_types::service::SustainedPeriod;
use serde::{Deserialize, Serialize};

/// Names the meaning of the `TOPIC_LANES` in one epoch. A site that does not know it leaves them zero, so no
/// power may depend on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic(pub u32);

impl Topic {
    /// The lanes are zero.
    pub const NONE: Self = Self(0);
    /// One for each of [`SustainedPeriod::ALL`].
    const FIRST_SUSTAINED: u32 = 1;

    /// Returns the topic that an initiator announces for the epoch `epoch_sequence` of its term.
    pub fn select_for_epoch(epoch_sequence: u32) -> Self {
        SustainedPeriod::ALL[epoch_sequence as usize % SustainedPeriod::ALL.len()].into()
    }

    pub fn get_sustained_period(self) -> Option<SustainedPeriod> {
        let index = self.0.checked_sub(Self::FIRST_SUSTAINED)?;
        SustainedPeriod::ALL.get(index as usize).copied()
    }
}

impl From<SustainedPeriod> for Topic {
    fn from(period: SustainedPeriod) -> Self {
        Self(Self::FIRST_SUSTAINED + period as u32)
    }
}
