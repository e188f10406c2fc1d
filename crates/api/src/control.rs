//! The bodies that concern who has control.

use crate::request::define_request;
use nexbridge_commands::HandBack;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    /// Every client may command the power.
    #[default]
    Remote,
    /// A setpoint without `is_remote` has locked out those with it, such as the IEC 104 station's, until a hand-back.
    Manual,
}

define_request! {
    /// A hand-back of control, and the operator's Ed25519 signature over it.
    HandBackRequest for HandBack at "v1/hand-back" {
        /// A ticket's `mesh_time_ms` times 1,000, and above its `highest_rank`.
        sequence: u64 => sequence,
    }
}
