//! Protocol levels, through which two adjacent releases share one mesh. See `docs/contributing.md`.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Selects the formats and the behavior that all nodes of a fleet must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    pub const FIRST: Self = Self(1);
    const NEWEST: Self = Self::FIRST;
    const TEST: Self = Self(Self::NEWEST.0 + 1);

    /// Whether this is a test build, and the further level that only such a build has. It adds a lane, a frame, a
    /// signed field, a log command and a column of the ledger.
    pub fn is_test(self) -> bool {
        IS_TEST_BUILD && self == Self::TEST
    }
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The levels that a release supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LevelRange {
    pub lowest: Level,
    pub highest: Level,
}

impl LevelRange {
    pub fn contains(self, level: Level) -> bool {
        (self.lowest..=self.highest).contains(&level)
    }
}

impl fmt::Display for LevelRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.lowest == self.highest {
            return self.lowest.fmt(formatter);
        }
        write!(formatter, "{} to {}", self.lowest, self.highest)
    }
}

/// Such a build stands in for the next release in the test of a rolling upgrade. See `journal/protocol-levels.md`.
pub const IS_TEST_BUILD: bool = cfg!(feature = "test-level");

pub const SUPPORTED_LEVELS: LevelRange = LevelRange {
    lowest: Level::FIRST,
    highest: if IS_TEST_BUILD {
        Level::TEST
    } else {
        Level::NEWEST
    },
};
