//! The slow figures that take turns in one group of lanes, instead of growing every sum.

use nexbridge_types::service::SustainedPeriod;
use serde::{Deserialize, Serialize};

/// Names the meaning of the `TOPIC_LANES` in one epoch. A site that does not know it leaves them zero, so
/// zeros must be safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic(pub u32);

impl Topic {
    /// The lanes are zero.
    pub const NONE: Self = Self(0);
    /// One for each of [`SustainedPeriod::ALL`].
    const FIRST_SUSTAINED: u32 = 1;
    /// The demand for circulating power, by which the sites split a cap.
    pub const CIRCULATION: Self = Self(5);

    /// Returns the topic that an initiator announces for the epoch `epoch_sequence` of its term. A cap on circulating
    /// power takes every second epoch.
    pub fn select_for_epoch(epoch_sequence: u32, has_cap: bool) -> Self {
        if has_cap && epoch_sequence.is_multiple_of(2) {
            return Self::CIRCULATION;
        }
        let index = (epoch_sequence >> u32::from(has_cap)) as usize;
        SustainedPeriod::ALL[index % SustainedPeriod::ALL.len()].into()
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
