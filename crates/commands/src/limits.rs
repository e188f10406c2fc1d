//! The limits on commands that clients and gateways must agree on.

use std::time::Duration;

/// Bounds how long gateways that are cut off can deliver a setpoint that the others have not seen.
pub const MAX_LIFETIME: Duration = Duration::from_secs(30);
/// A client waits longer than this for an answer, so no gateway accepts a command after its client
/// has given up, however long the request has waited in a socket.
pub const MAX_COMMAND_AGE: Duration = Duration::from_secs(2);
/// Commands that are closer than this are concurrent, because clients know the mesh time no better.
pub const CONCURRENCY_WINDOW_MS: u64 = 200;
