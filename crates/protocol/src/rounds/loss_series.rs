//! Whether sites are being lost in a series, as in a wave of restarts. See `journal/mobile-links.md`.
//!
//! An epoch has no total if a site dies between its offer and its sum, so during a series it must be short. A slow link
//! is then reset as soon as an offer is overdue. That would omit sites which stall briefly, and needs the announcement
//! on every link, so it does not apply at other times.

use crate::wire::announcement::{Statement, Suspicion};
use nexbridge_types::Instant;
use std::ops::Range;
use std::time::Duration;

/// A series lasts this long after its newest sign.
const SERIES_MEMORY: Duration = Duration::from_secs(5);
/// A sign is a fall of the site count by one in this many, and by at least [`MIN_LOST_SITE_COUNT`]. The sites that early
/// resets omit are fewer, so they cannot prolong a series.
const SITES_PER_LOST_SITE: u32 = 200;
const MIN_LOST_SITE_COUNT: u32 = 8;

#[derive(Default)]
pub struct LossSeries {
    site_count: Option<u32>,
    period: Range<Instant>,
}

impl LossSeries {
    /// Takes each statement of a gateway. No field that it reads depends on a charge level.
    pub fn handle_statement(&mut self, now: Instant, statement: &Statement) {
        let site_count = (statement.get_lease()).map(|lease| lease.result.totals.get_site_count());
        let has_fallen = (site_count.zip(self.site_count)).is_some_and(|(new, old)| {
            old.saturating_sub(new) >= (old / SITES_PER_LOST_SITE).max(MIN_LOST_SITE_COUNT)
        });
        self.site_count = site_count.or(self.site_count);
        let start = self.find_start(now);
        // While no epoch finishes, only the initiator's silent neighbors show that the series goes on.
        if has_fallen || statement.suspicion == Suspicion::LostSites && start.is_some() {
            self.period = start.unwrap_or(now)..now + SERIES_MEMORY;
        }
    }

    /// Returns since when the series has lasted, unless there is none.
    pub fn find_start(&self, now: Instant) -> Option<Instant> {
        Some(self.period.start).filter(|_| self.period.contains(&now))
    }
}
