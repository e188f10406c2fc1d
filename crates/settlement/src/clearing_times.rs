//! When the steps of a clearing happen. The sites and the gateways derive the same times from the manifest.
//!
//! A clearing takes as long as P3 and the interval allow, so that its load disturbs no setpoint on shared
//! hosts, links and gateways. See `journal/spread-clearing.md`.

use crate::site::EXCHANGE_COUNT;
use nexbridge_types::FleetParameters;
use std::ops::Range;
use std::time::Duration;

/// Intervals up to the first length in seconds have `SHORTEST_TIMES`, and those from the second `LONGEST_TIMES`.
const STRETCHED_INTERVALS_S: Range<u32> = 30..60;

/// Few and slow exchanges keep the datagram rate near that of dispatch. See `journal/clearing-masks.md`.
const SHORTEST_TIMES: ClearingTimes = ClearingTimes {
    exchange_period: Duration::from_millis(320),
    max_last_exchange_delay: Duration::from_millis(640),
    filing_duration: Duration::from_millis(1_280),
    match_timeout: Duration::from_secs(15),
    census_delay: Duration::from_secs(10),
};
/// The last receipt is filed 14 s after the header, which leaves the gateways 5 s for a save within 20 s.
/// A site that waits for the deadline still saves within 30 s.
const LONGEST_TIMES: ClearingTimes = ClearingTimes {
    exchange_period: Duration::from_millis(480),
    max_last_exchange_delay: Duration::from_millis(1_500),
    filing_duration: Duration::from_millis(6_260),
    match_timeout: Duration::from_secs(20),
    census_delay: Duration::from_secs(22),
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClearingTimes {
    pub exchange_period: Duration,
    /// The last exchange costs several others, so each site delays it by a random time of at most this.
    pub max_last_exchange_delay: Duration,
    filing_duration: Duration,
    /// From a header to its deadline in the log.
    pub match_timeout: Duration,
    /// From an interval's end until the status counts the sites that have saved it. Without faults, all have by then.
    pub census_delay: Duration,
}

impl ClearingTimes {
    pub fn new(parameters: &FleetParameters) -> Self {
        let Range { start, end } = STRETCHED_INTERVALS_S;
        let excess_s = parameters.settlement_interval_s.clamp(start, end) - start;
        let interpolate = |get_time: fn(&Self) -> Duration| {
            let (shortest, longest) = (get_time(&SHORTEST_TIMES), get_time(&LONGEST_TIMES));
            shortest + (longest - shortest) * excess_s / (end - start)
        };
        Self {
            exchange_period: interpolate(|times| times.exchange_period),
            max_last_exchange_delay: interpolate(|times| times.max_last_exchange_delay),
            filing_duration: interpolate(|times| times.filing_duration),
            match_timeout: interpolate(|times| times.match_timeout),
            census_delay: interpolate(|times| times.census_delay),
        }
    }

    /// Counts from the header, and starts with the last site's last exchange. Each site files at a random time in it.
    pub fn get_filing_window(&self) -> Range<Duration> {
        let start = self.exchange_period * EXCHANGE_COUNT.into() + self.max_last_exchange_delay;
        start..start + self.filing_duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filing_ends_within_the_interval_and_5_s_before_the_deadline() {
        for settlement_interval_s in 7..=400 {
            let times = ClearingTimes::new(&FleetParameters {
                settlement_interval_s,
                ..FleetParameters::default()
            });
            let filing_end = times.get_filing_window().end;
            assert!(filing_end < Duration::from_secs(settlement_interval_s.into()));
            assert!(filing_end + Duration::from_secs(5) <= times.match_timeout);
        }
    }
}
