//! Protocol levels, through which two adjacent releases share one mesh. See `docs/contributing.md`.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Selects the formats and the behavior that all nodes of a fleet must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    pub const FIRST: Self = Self(1);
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

pub const SUPPORTED_LEVELS: LevelRange = LevelRange {
    lowest: Level::FIRST,
    highest: Level::FIRST,
};
