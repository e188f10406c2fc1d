//! What a site's event loop needs from a battery, whether real or simulated.

use nexbridge_types::{BatteryReading, Instant, Power};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BatteryEvent {
    /// About once a second. `None` if the device did not answer or a required point was invalid.
    Reading(Option<BatteryReading>),
}

/// Each pass of the loop drains `poll_event` and then calls `send_requests`.
pub trait Battery {
    fn poll_event(&mut self, now: Instant) -> Option<BatteryEvent>;

    /// Writes `power`, if present, and starts any poll that is due. `poll_time` asks for a poll
    /// sooner than usual, unless one has started since.
    fn send_requests(&mut self, now: Instant, power: Option<Power>, poll_time: Option<Instant>);

    /// Takes whether the power of the newest reading is an old value, which integrated energy then omits.
    fn set_power_stale(&mut self, _is_stale: bool) {}

    /// Whether the newest power has yet to be sent, as while its scale factor is read.
    fn has_unsent_power(&self) -> bool {
        false
    }

    /// The latest time of the next pass.
    fn poll_timeout(&self) -> Instant;
}
