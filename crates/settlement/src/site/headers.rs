//! The headers that a site has received and not yet settled.

use crate::{Certified, ClearingTimes, Header, Interval, MAX_RECEIPT_INTERVAL_COUNT};
use nexbridge_types::Instant;
use std::collections::BTreeMap;
use std::time::Duration;

/// Enough for two receipts, so that a site fetches the next one's while it waits for an acknowledgement.
const MAX_HEADER_COUNT: usize = 2 * MAX_RECEIPT_INTERVAL_COUNT as usize;
/// By then the neighbors are about to give up on a site that has not started to mix.
const MAX_START_DELAY: Duration = Duration::from_millis(700);
/// A site saves an interval within 30 s, and this leaves time for the header and the acknowledgement.
const MAX_DEADLINE_DELAY: Duration = Duration::from_secs(26);

#[derive(Default)]
pub(super) struct HeaderBuffer {
    /// Each with the time of its first arrival.
    headers: BTreeMap<Interval, (Certified<Header>, Instant)>,
    /// The highest interval with a header, and when that arrived.
    newest: Option<(Interval, Instant)>,
    requested_interval: Option<Interval>,
}

pub(super) enum HeaderBatch {
    /// No interval is unsettled, or the missing headers have been asked for.
    Incomplete,
    /// The caller must fetch the headers from this interval on.
    Missing(Interval),
    Complete(Vec<Certified<Header>>),
}

impl HeaderBuffer {
    pub fn insert_header(&mut self, now: Instant, header: Certified<Header>) {
        let interval = header.value.interval;
        if self.newest.is_none_or(|(newest, _)| interval > newest) {
            self.newest = Some((interval, now));
        }
        self.requested_interval
            .take_if(|requested| *requested == interval);
        let arrival_time = self.headers.get(&interval).map_or(now, |(_, time)| *time);
        self.headers.insert(interval, (header, arrival_time));
        if self.headers.len() > MAX_HEADER_COUNT {
            self.headers.pop_last();
        }
    }

    /// Returns the headers of the receipt that starts at `first_interval`, and drops earlier ones.
    pub fn find_batch(&mut self, first_interval: Interval) -> HeaderBatch {
        (self.headers).retain(|&interval, _| interval >= first_interval);
        let Some((newest, _)) = self.newest.filter(|(newest, _)| *newest >= first_interval) else {
            return HeaderBatch::Incomplete;
        };
        let mut batch = Vec::new();
        for interval in (first_interval..=newest).take(MAX_RECEIPT_INTERVAL_COUNT as usize) {
            let Some((header, _)) = self.headers.get(&interval) else {
                if self.requested_interval.replace(interval) == Some(interval) {
                    return HeaderBatch::Incomplete;
                }
                return HeaderBatch::Missing(interval);
            };
            batch.push(header.clone());
            if header.value.is_period_end {
                break;
            }
        }
        HeaderBatch::Complete(batch)
    }

    /// Whether the neighbors are starting the clearing of `interval`, and the site's earlier unsettled
    /// intervals can wait for that clearing's deadline.
    pub fn is_clearing_open(&self, now: Instant, interval: Interval, times: ClearingTimes) -> bool {
        let deadline = now + times.match_timeout;
        (self.newest)
            .is_some_and(|(newest, time)| newest == interval && now - time <= MAX_START_DELAY)
            && (self.headers.values()).all(|(_, time)| deadline - *time <= MAX_DEADLINE_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::FleetParameters;

    #[test]
    fn site_with_an_overdue_interval_skips_the_clearing() {
        let times = ClearingTimes::new(&FleetParameters {
            settlement_interval_s: 300,
            ..FleetParameters::default()
        });
        for (age_s, is_expected) in [(1, true), (14, false)] {
            let mut buffer = HeaderBuffer::default();
            let now = Instant(0) + Duration::from_secs(age_s);
            for (interval, time) in [(0, Instant(0)), (1, now)] {
                let value = Header {
                    interval,
                    ..Header::default()
                };
                let signatures = Vec::new();
                buffer.insert_header(time, Certified::new(value, signatures));
            }
            assert_eq!(buffer.is_clearing_open(now, 1, times), is_expected);
        }
    }
}
