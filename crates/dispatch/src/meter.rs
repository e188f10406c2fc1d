//! The metered power that a site reports.
//!
//! Sites poll their batteries at different times. While large balancing flows start or ramp, the sum
//! of their readings is a power that the fleet never had. A site therefore reports the deviation of
//! its reading from its assignments, plus its assignment under the newest result, which all sites of
//! an epoch share. The assignment is for the target that the reading has settled on, so a new command is
//! reported only once it is metered. At constant power, the report equals the reading.

use crate::history::History;
use crate::limits::PowerRange;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// An inverter with a lag of 50 ms is within 0.01% of a step after this time. What a slower one has
/// not delivered by then counts as a deviation.
const SETTLING_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
struct Write {
    assigned: f64,
    /// Differs from `assigned` if a limit binds.
    written: f64,
}

pub(crate) struct MeterAligner {
    writes: History<Write>,
    targets: History<Power>,
    deviation: f64,
    metered_target: Option<Power>,
}

impl MeterAligner {
    pub(crate) fn new() -> Self {
        Self {
            writes: History::new(SETTLING_TIME),
            targets: History::new(SETTLING_TIME),
            deviation: 0.0,
            metered_target: None,
        }
    }

    /// Takes the fleet power that the site follows, or `None` while no result counts the site.
    pub(crate) fn handle_target(&mut self, now: Instant, target: Option<Power>) {
        match target {
            Some(target) => self.targets.push_value(now, target),
            None => {
                self.targets.clear();
                self.metered_target = None;
            }
        }
    }

    pub(crate) fn handle_write(&mut self, now: Instant, assigned: f64, written: f64) {
        self.writes.push_value(now, Write { assigned, written });
    }

    /// `range` holds the powers that the battery is known to deliver.
    pub(crate) fn handle_reading(&mut self, now: Instant, metered: f64, range: PowerRange) {
        let expected = self.writes.list_values(now).map_or(0.0, |writes| {
            let written = PowerRange::from_points(writes.clone().map(|write| write.written));
            // A known limit is a deviation too. Like the target, it is that of the settled write.
            let shortfall = (writes.clone().next())
                .map_or(0.0, |write| write.assigned - range.clamp(write.written));
            range.clamp(written.clamp(metered)) + shortfall
        });
        self.deviation = metered - expected;
        self.metered_target = (self.targets.list_values(now)).and_then(|mut values| values.next());
    }

    /// Returns the part of the newest reading that the recent assignments do not explain.
    pub(crate) fn get_deviation(&self) -> f64 {
        self.deviation
    }

    pub(crate) fn get_metered_target(&self) -> Option<Power> {
        self.metered_target
    }
}
