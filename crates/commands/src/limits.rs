//! The limits on commands that clients and gateways must agree on.

use nexbridge_types::FleetTime;
use std::time::Duration;

/// Bounds how long gateways that are cut off can deliver a setpoint that the others have not seen.
pub const MAX_LIFETIME: Duration = Duration::from_secs(30);
/// A client waits longer than this for an answer, so no gateway accepts a command after its client
/// has given up, however long the request has waited in a socket.
pub const MAX_COMMAND_AGE: Duration = Duration::from_secs(2);
/// A command advances the sequence by at least this and a renewal by 1, so that the renewals of a
/// superseded client do not overtake a newer command.
pub const SEQUENCE_STRIDE: u64 = 1_000;
/// Commands that are closer than this are concurrent, because clients know the fleet time no better.
pub const CONCURRENCY_WINDOW_MS: u64 = 200;
/// As much as `issued_at_ms` may be ahead.
const MAX_SEQUENCE_LEAD_US: u64 = 5_000_000;

/// A higher sequence would outrank the commands that other clients give after it.
pub fn compute_max_sequence(time: FleetTime, highest_sequence: u64) -> u64 {
    (highest_sequence.max(time.0.saturating_mul(1000))).saturating_add(MAX_SEQUENCE_LEAD_US)
}
