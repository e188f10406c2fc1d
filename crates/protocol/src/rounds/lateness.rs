//! Detects that announcements reach a site too late to renew its leases, or to time its ramps.
//!
//! The length of a lease follows the mean delay of the mesh. A site that is far slower is still counted, but its
//! power falls to 0 W between leases while the others rely on it. It must therefore offer none.

use nexbridge_dispatch::LeaseTiming;
use std::collections::VecDeque;
use std::time::Duration;

/// A site offers power again with this many timely announcements in a row.
const RECOVERY_COUNT: usize = 3;
/// The shortest step of a ramp. On a local network, the rounding of ages alone can exceed the latency.
const MIN_AGE_ERROR: Duration = Duration::from_millis(50);
/// Half the longest round trip of a mobile link. A fleet must balance in time on those, so they slow no ramp.
const MAX_MOBILE_AGE_ERROR: Duration = Duration::from_millis(150);

/// The arrival of the announcement of a lease.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub age: Duration,
    /// The error of `age` if all of the path's delay is in one direction. No measurement shows that.
    pub max_age_error: Duration,
    /// Whether the site follows no lease of the term.
    pub is_idle: bool,
    /// Whether the newest lease omits the site. It stops with its hold, which may end before its last lease.
    pub is_omitted: bool,
}

impl Arrival {
    /// The slew budget allows for the asymmetry of ordinary paths, whose round trips the latency covers.
    fn has_uncertain_age(&self, timing: LeaseTiming) -> bool {
        self.max_age_error > MIN_AGE_ERROR.max(timing.latency / 2)
    }

    fn is_late(&self, timing: LeaseTiming) -> bool {
        // The next one is a period later. The margin covers jitter, and a period that grows with the delay.
        self.age + timing.period + timing.period / 4 > timing.get_length()
            // A returning site would resume its whole power in one ramp, whose start it would miss. After a
            // time out of service it resumes within the slew limit.
            || self.is_idle && (self.age > timing.get_regular_lead() || self.has_uncertain_age(timing))
            || self.is_omitted && self.age > timing.get_regular_lead()
    }

    fn compute_ramp_delay(&self, timing: LeaseTiming, has_slow_links: bool) -> Duration {
        let delay = self.age.saturating_sub(timing.get_regular_lead());
        if has_slow_links
            || self.has_uncertain_age(timing) && self.max_age_error > MAX_MOBILE_AGE_ERROR
        {
            delay + self.max_age_error
        } else {
            delay
        }
    }
}

#[derive(Default)]
pub struct LatenessDetector {
    /// Newest first.
    arrivals: VecDeque<Arrival>,
    is_late: bool,
    ramp_delay: Duration,
}

impl LatenessDetector {
    /// One late announcement is no reason to move a site's power, so it counts only if the site is idle anyway.
    /// Earlier arrivals are judged by the newest `timing`, which may have adapted to them.
    pub fn add_sample(&mut self, arrival: Arrival, timing: LeaseTiming, has_slow_links: bool) {
        self.arrivals.truncate(RECOVERY_COUNT - 1);
        self.arrivals.push_front(arrival);
        let is_late = |arrival: &Arrival| arrival.is_late(timing);
        self.is_late = if self.is_late {
            self.arrivals.iter().any(is_late)
        } else {
            is_late(&arrival) && (arrival.is_idle || self.arrivals.get(1).is_some_and(is_late))
        };
        let delays = (self.arrivals.iter().take(2))
            .map(|arrival| arrival.compute_ramp_delay(timing, has_slow_links));
        self.ramp_delay = delays.min().unwrap_or_default();
    }

    /// Returns the time by which the site's ramps may lastingly differ from the others'.
    pub fn get_ramp_delay(&self) -> Duration {
        self.ramp_delay
    }

    pub fn is_late(&self) -> bool {
        self.is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_path_beyond_a_mobile_link_slows_the_ramps_of_a_fast_mesh() {
        let timing = LeaseTiming::new(Duration::from_millis(750), Duration::from_millis(150));
        for (error_ms, expected_ms) in [(100, 0), (150, 0), (160, 160)] {
            let age = Duration::from_millis(error_ms);
            let arrival = Arrival {
                age,
                max_age_error: age,
                is_idle: false,
                is_omitted: false,
            };
            let mut detector = LatenessDetector::default();
            detector.add_sample(arrival, timing, false);
            assert_eq!(
                detector.get_ramp_delay(),
                Duration::from_millis(expected_ms)
            );
        }
    }
}
