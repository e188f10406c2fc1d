//! The metered power that a site reports.
//!
//! Sites poll their batteries at different times. While large balancing flows start or ramp, the sum
//! of their readings is a power that the fleet never had. A site therefore reports the deviation of
//! its reading from its writes, plus its assignment under the newest result, which all sites of an
//! epoch share. The assignment is for the target that the reading has settled on, so a new command is
//! reported only once it is metered. What a known limit of the site or the fleet withholds is
//! subtracted as of the offer, whose time all sites share too. At constant power, the report equals
//! the reading.

use crate::history::History;
use crate::limits::PowerRange;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// An inverter with a lag of 50 ms is within 0.01% of a step after this time. What a slower one has
/// not delivered by then counts as a deviation.
const SETTLING_TIME: Duration = Duration::from_millis(500);

pub(crate) struct MeterAligner {
    writes: History<f64>,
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

    pub(crate) fn handle_write(&mut self, now: Instant, power: f64) {
        self.writes.push_value(now, power);
    }

    /// `range` holds the powers that the battery is known to deliver.
    pub(crate) fn handle_reading(&mut self, now: Instant, metered: f64, range: PowerRange) {
        let expected = self.writes.list_values(now).map_or(0.0, |writes| {
            range.clamp(PowerRange::from_points(writes).clamp(metered))
        });
        self.deviation = metered - expected;
        self.metered_target = (self.targets.list_values(now)).and_then(|mut values| values.next());
    }

    /// Returns the part of the newest reading that the recent writes do not explain.
    pub(crate) fn get_deviation(&self) -> f64 {
        self.deviation
    }

    pub(crate) fn get_metered_target(&self) -> Option<Power> {
        self.metered_target
    }
}
