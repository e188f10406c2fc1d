//! The first interval to which a price applies.

use nexbridge_settlement::{Interval, Schedule};
use nexbridge_types::FleetTime;

/// Feeds start a period up to a second after its boundary, or stamp it when they publish it. The delay is shorter than
/// a minute, which is what operators type, and than this part of the interval.
const MAX_DELAY_MS: u64 = 59_999;
const MAX_DELAY_DIVISOR: u64 = 10;

/// Returns the interval that starts at `time` or just before it, or else the next one.
pub fn find_first_interval(schedule: Schedule, time: FleetTime) -> Result<Interval, &'static str> {
    let max_delay_ms = MAX_DELAY_MS.min(schedule.interval_ms / MAX_DELAY_DIVISOR);
    Some(schedule.get_first_interval_from(FleetTime(time.0.saturating_sub(max_delay_ms))))
        .filter(|interval| *interval < Interval::MAX)
        .ok_or("is after the fleet's last interval; check the year")
}
