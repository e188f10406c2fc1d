//! The month and the periods that a close covers, which its output names for a later `--previous`.

use super::Basis;
use crate::selection::Selection;
use nexbridge_settlement::Period;
use serde::{Serialize, Serializer};
use std::fmt;

const OPEN_SUFFIX: &str = "(open)";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    pub month: Selection,
    /// The first and the last. A month of release 0.1.0 has none.
    pub periods: Option<[Period; 2]>,
    /// Whether the evidence ends within the last of `periods`.
    pub is_open: bool,
    /// That of one member's line.
    pub basis: Basis,
}

impl Scope {
    pub(super) fn parse_text(text: &str) -> Option<Self> {
        let mut words = Vec::from_iter(text.split_whitespace());
        let is_basis = |word: &&str| word.starts_with('(') && *word != OPEN_SUFFIX;
        let basis_index = words.iter().position(is_basis).unwrap_or(words.len());
        let basis = Basis::parse_words(&words.split_off(basis_index))?;
        let is_open = words.pop_if(|word| *word == OPEN_SUFFIX).is_some();
        let periods = match words.get(1..)? {
            ["release", "0.1.0"] => None,
            ["period", period] => Some([period.parse().ok()?; 2]),
            ["periods", first, "to", last] => Some([first.parse().ok()?, last.parse().ok()?]),
            _ => return None,
        };
        let month = Selection::parse_month(words[0]).ok()?;
        Some(Self {
            month,
            periods,
            is_open,
            basis,
        })
    }

    /// Whether `self` covers a period, or the end of one, that `other` does not.
    pub(super) fn exceeds(self, other: Self) -> bool {
        match (self.periods, other.periods) {
            (Some([first, last]), Some([other_first, other_last])) => {
                first < other_first || (last, !self.is_open) > (other_last, !other.is_open)
            }
            (periods, _) => periods.is_some(),
        }
    }

    pub(super) fn has_period(self, period: Period) -> bool {
        (self.periods).is_some_and(|[first, last]| (first..=last).contains(&period))
    }
}

/// A month never stands alone, because a spreadsheet would convert it into a date.
impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let month = self.month;
        match self.periods {
            None => write!(formatter, "{month} release 0.1.0"),
            Some([first, last]) if first == last => write!(formatter, "{month} period {first}"),
            Some([first, last]) => write!(formatter, "{month} periods {first} to {last}"),
        }?;
        if self.is_open {
            write!(formatter, " {OPEN_SUFFIX}")?;
        }
        self.basis.fmt(formatter)
    }
}

impl Serialize for Scope {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
