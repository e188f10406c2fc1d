//! Tells the end of a period, as in `2027-01-31 01:00-02:00`, from a negative UTC offset.

use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};
use std::collections::{BTreeMap, BTreeSet};

/// No time zone is further west.
const MIN_OFFSET_S: i32 = -12 * 3600;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Suffix {
    Offset,
    PeriodEnd,
    /// Has the start and the end that it would have as a period.
    Ambiguous([Time; 2]),
}

/// `text` has an ISO 8601 date. Returns `None` unless it ends like a negative UTC offset.
pub(super) fn classify_suffix(text: &str, zone: Option<&TimeZone>) -> Option<Suffix> {
    let (start_text, end_text) = text.rsplit_once('-')?;
    let (pieces, timestamp) = (Pieces::parse(text).ok()?, text.parse().ok()?);
    let (start, offset) = (pieces.time()?, pieces.to_numeric_offset()?);
    if offset.seconds() < MIN_OFFSET_S {
        return Some(Suffix::PeriodEnd);
    }
    if !end_text.chars().all(|c| c == ':' || c.is_ascii_digit()) {
        return None;
    }
    let end = Time::MIN.wrapping_sub(offset.duration_since(Offset::UTC));
    // Both ends of a period have the same format, and a space precedes them.
    let has_period_format = (start_text.rsplit_once(' '))
        .is_some_and(|(_, time_text)| time_text.len() == end_text.len());
    if has_period_format && zone.is_none_or(|zone| zone.to_offset(timestamp) != offset) {
        return Some(Suffix::Ambiguous([start, end]));
    }
    Some(Suffix::Offset)
}

/// Returns what the ambiguous suffixes of a column are, if its rows show only one meaning. Three starts of one day that
/// share their suffix show offsets. Two periods can: the one that ends a night, and the one that begins the next.
pub(super) fn infer_suffix(texts: impl Iterator<Item = String>) -> Option<Suffix> {
    let mut starts: BTreeMap<_, BTreeSet<Time>> = BTreeMap::new();
    let (mut has_offset, mut has_period) = (false, false);
    for text in texts {
        match classify_suffix(&text, None) {
            Some(Suffix::Ambiguous([start, end])) => {
                let date_text = text.rsplit_once(' ').map(|(date, _)| date.to_owned());
                let starts = starts.entry((date_text, end)).or_default();
                starts.insert(start);
                has_offset |= starts.len() > 2;
            }
            Some(Suffix::Offset) => has_offset = true,
            Some(Suffix::PeriodEnd) => has_period = true,
            None => {}
        }
    }
    match (has_offset, has_period) {
        (true, false) => Some(Suffix::Offset),
        (false, true) => Some(Suffix::PeriodEnd),
        _ => None,
    }
}
