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
    /// The powers of the zones that the announcement names.
    pub const ZONES: Self = Self(6);

    /// Returns the topic that an initiator announces for the epoch `epoch_sequence` of its term. A cap on circulating
    /// power takes every second epoch, and zones every second of the others.
    pub fn select_for_epoch(epoch_sequence: u32, has_cap: bool, has_zones: bool) -> Self {
        let mut index = epoch_sequence as usize;
        for (is_used, topic) in [(has_cap, Self::CIRCULATION), (has_zones, Self::ZONES)] {
            if is_used && index.is_multiple_of(2) {
                return topic;
            }
            index >>= u32::from(is_used);
        }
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
