//! A gateway's responses to a command. They are also bodies of the HTTP API.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a client needs in order to rank a command. It adds the time that has passed on its own monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ticket {
    /// The gateway's mesh time, which has no relation to UTC.
    pub mesh_time_ms: u64,
    /// Of the setpoints and releases that the gateway knows of. It exceeds 2^53.
    pub highest_rank: u64,
}

/// The gateway has forwarded the command, or had already received it from the mesh.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    /// The gateway's name, such as `g0`.
    pub gateway: String,
    /// That of the request.
    pub sequence: u64,
    /// The gateway's fleet time.
    pub fleet_time_ms: u64,
    /// That of the status.
    #[serde(default)]
    pub ticket: Option<Ticket>,
    /// 0 for a stop or a release, which does not expire.
    pub expires_in_ms: u64,
    /// Whether the gateway's component has the gateway majority, without which no setpoint is delivered.
    /// For a stop or a release, whether it is stored, and a gateway majority and a site have confirmed it.
    pub holds_command: bool,
    /// Why `holds_command` is false for a stop or a release.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unconfirmed_reason: Option<String>,
    /// That of the status.
    #[serde(default)]
    pub manifest_revision: u64,
    /// Of that revision, in hexadecimal.
    #[serde(default)]
    pub operator_keys: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    /// The request cannot be decoded, or a value is out of range.
    InvalidRequest,
    /// The access token is missing or wrong.
    Unauthenticated,
    /// The signature is invalid, or the key or fleet is not the manifest's.
    Forbidden,
    /// A later command has superseded it, or it was given before a blackout.
    StaleSequence,
    /// `issued_at_ms` or `sequence` is too far from the gateway's time.
    StaleTime,
    /// `gateway_mask` is not that of the manifest.
    StaleGateways,
    /// The power is more than ten times the fleet's rating.
    ExceedsRating,
    /// The fleet is stopped, and takes no setpoint until the release.
    Stopped,
    /// The gateway holds 256 limits, so some must be released first.
    TooManyLimits,
    /// The setpoint has `is_remote`, and a manual one has taken control.
    ManualControl,
    /// The setpoint has `is_offset`, and a plain one holds.
    Overridden,
    /// The setpoint is a plain one, and only offsets have followed it. Keep renewing it, and see `may_resume`.
    Interrupted,
    RateLimited,
    /// The request's body did not arrive in time.
    Timeout,
    Unavailable,
}

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The cause, for programs.
    pub code: RefusalCode,
    /// The cause, as text for the operator.
    pub message: String,
    /// The highest sequence of a command, or of a price list for a price request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highest_sequence: Option<u64>,
    /// That of the status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet_time_ms: Option<u64>,
    /// That of the status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holds_command: Option<bool>,
    /// That of the status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ticket: Option<Box<Ticket>>,
    /// That of the status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub manifest_revision: Option<u64>,
    /// That of the status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway_mask: Option<u16>,
    /// The operator key, in hexadecimal, of the stop in force, or else of the command with `highest_sequence`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub superseding_key: Option<Box<str>>,
    /// For `interrupted`: whether the client may sign the setpoint again, with the highest rank or sequence plus 1.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_resume: bool,
}

impl Refusal {
    pub fn new(code: RefusalCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            highest_sequence: None,
            fleet_time_ms: None,
            holds_command: None,
            ticket: None,
            manifest_revision: None,
            gateway_mask: None,
            superseding_key: None,
            may_resume: false,
        }
    }
}
