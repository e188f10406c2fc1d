//! How much of its scope a member's position states, so that a later close can compare its own evidence.

use nexbridge_settlement::Interval;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Statements cover the whole scope.
    Complete,
    Partial {
        /// No statement covers this interval or a later one.
        stated_end: Interval,
        /// Where the share starts that a forced close has billed until the end of the scope.
        share_start: Option<Interval>,
    },
    /// The amount is from an output without `scope`.
    Unknown {
        /// Whether it is known to lack the end of a period.
        is_partial: bool,
    },
}

impl Default for Basis {
    fn default() -> Self {
        Self::Unknown { is_partial: false }
    }
}

impl Basis {
    pub(super) const UNSTATED: Self = Self::Partial {
        stated_end: 0,
        share_start: None,
    };

    pub(super) fn parse_words(words: &[&str]) -> Option<Self> {
        let parse_interval = |word: &str| word.strip_suffix(')')?.parse().ok();
        Some(match words {
            [] => Self::Complete,
            ["(kept)"] => Self::Unknown { is_partial: false },
            ["(partial)"] => Self::Unknown { is_partial: true },
            ["(stated", "before", end, rest @ ..] => Self::Partial {
                stated_end: parse_interval(end)?,
                share_start: match rest {
                    [] => None,
                    ["(share", "from", start] => Some(parse_interval(start)?),
                    _ => return None,
                },
            },
            _ => return None,
        })
    }
}

/// Writes the suffix of a scope, with its leading space.
impl fmt::Display for Basis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Complete => Ok(()),
            Self::Unknown { is_partial: false } => write!(formatter, " (kept)"),
            Self::Unknown { is_partial: true } => write!(formatter, " (partial)"),
            Self::Partial {
                stated_end,
                share_start,
            } => {
                write!(formatter, " (stated before {stated_end})")?;
                share_start.map_or(Ok(()), |start| write!(formatter, " (share from {start})"))
            }
        }
    }
}
