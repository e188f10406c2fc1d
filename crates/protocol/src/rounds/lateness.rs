//! Detects that announcements reach a site too late to renew its leases.
//!
//! The length of a lease follows the mean delay of the mesh. A site that is far slower is still counted, but its
//! power falls to 0 W between leases while the others rely on it. It must therefore offer none.

use nexbridge_dispatch::LeaseTiming;
use std::time::Duration;

/// A site offers power again with this many timely announcements in a row.
const RECOVERY_COUNT: u8 = 3;

#[derive(Default)]
pub struct LatenessDetector {
    was_previous_late: bool,
    missing_timely_count: u8,
    /// The time by which the newest announcements arrived after a regular lease's start, newest first.
    ramp_delays: [Duration; 2],
}

impl LatenessDetector {
    /// Takes the `age` at which the announcement of a lease has arrived. One late announcement is no reason to
    /// move a site's power, so it counts only if the site `is_idle` anyway.
    pub fn add_sample(&mut self, age: Duration, timing: LeaseTiming, is_idle: bool) {
        self.ramp_delays = [
            age.saturating_sub(timing.get_regular_lead()),
            self.ramp_delays[0],
        ];
        // The next one is a period later. The margin covers jitter, and a period that grows with the delay.
        let is_late = age + timing.period + timing.period / 4 > timing.get_length()
            // A returning site would resume its whole power in one ramp, whose start it would miss. After a
            // time out of service it resumes within the slew limit.
            || is_idle && age > timing.get_regular_lead();
        let was_previous_late = std::mem::replace(&mut self.was_previous_late, is_late);
        if !is_late {
            self.missing_timely_count = self.missing_timely_count.saturating_sub(1);
        } else if was_previous_late || is_idle || self.is_late() {
            self.missing_timely_count = RECOVERY_COUNT;
        }
    }

    /// Returns the time by which the site lastingly starts its ramps after the others.
    pub fn get_ramp_delay(&self) -> Duration {
        self.ramp_delays[0].min(self.ramp_delays[1])
    }

    pub fn is_late(&self) -> bool {
        self.missing_timely_count > 0
    }
}
