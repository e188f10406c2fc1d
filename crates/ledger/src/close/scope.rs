//! The month and the periods that a close covers, which its output names for a later `--previous`.

use crate::selection::Selection;
use nexbridge_settlement::Period;
use serde::{Serialize, Serializer};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    pub month: Selection,
    /// The first and the last. A month of release 0.1.0 has none.
    pub periods: Option<[Period; 2]>,
}

impl Scope {
    pub(super) fn parse_text(text: &str) -> Option<Self> {
        let words = Vec::from_iter(text.split_whitespace());
        let periods = match words.get(1..)? {
            ["release", "0.1.0"] => None,
            ["period", period] => Some([period.parse().ok()?; 2]),
            ["periods", first, "to", last] => Some([first.parse().ok()?, last.parse().ok()?]),
            _ => return None,
        };
        let month = Selection::parse_month(words[0]).ok()?;
        Some(Self { month, periods })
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
        }
    }
}

impl Serialize for Scope {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
