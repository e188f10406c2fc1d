//! The bodies that concern the fleet time and its anchor.

use crate::request::define_request;
use nexbridge_commands::AnchorOrder;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How the fleet time compares with the wall clocks of the gateway and its neighbors. An error is the time of those
/// clocks minus the fleet time. A clock that is known to be wrong does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClockStatus {
    /// Whether agreeing clocks or the operator have set the fleet time. Until then it is an estimate, and no interval ends.
    pub is_anchored: bool,
    /// Null unless the clocks agree.
    pub agreed_error_ms: Option<i64>,
    /// The median of the gateways' clocks.
    pub gateway_error_ms: Option<i64>,
    /// The median of the sites' clocks.
    pub site_error_ms: Option<i64>,
}

define_request! {
    /// A new anchor of the fleet time, and the operator's Ed25519 signature over it.
    AnchorRequest for AnchorOrder at "v1/time" {
        /// The current mesh time, from a ticket.
        mesh_time_ms: u64 => mesh_time,
        /// The UTC of that instant.
        fleet_time_ms: u64 => fleet_time,
    }
}
