//! The bodies that concern limits on power.

use crate::quantity::{format_quantity, format_time};
use crate::request::{convert_field, define_request};
use nexbridge_commands::{LimitOrder, LimitRelease, OrderId};
use nexbridge_types::limit::{self, Limit};
use nexbridge_types::zone::{Direction, ZoneName};
use nexbridge_types::{FleetTime, Power};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The quantity that a limit bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LimitKind {
    /// The power that the fleet's sites move into each other.
    #[default]
    Circulating,
    /// The net discharge power of the zone with this name.
    #[schema(value_type = String)]
    Export(ZoneName),
    /// Its net charge power.
    #[schema(value_type = String)]
    Import(ZoneName),
}

/// What a limit bounds, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitTerms {
    /// The bounded quantity.
    pub kind: LimitKind,
    /// Its largest magnitude, from 0.
    pub power_w: i64,
    /// The fleet time by which it binds. Null means at once.
    #[serde(default)]
    pub starts_at_ms: Option<u64>,
    /// The fleet time at which it ends. Null means at its release.
    #[serde(default)]
    pub ends_at_ms: Option<u64>,
}

impl LimitTerms {
    /// Whether it bounds the circulating power, and no zone.
    pub fn is_cap(&self) -> bool {
        self.kind == LimitKind::Circulating
    }
}

impl std::fmt::Display for LimitTerms {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let power = format_quantity(self.power_w, "W");
        match self.kind {
            LimitKind::Circulating => write!(formatter, "{power} circulating")?,
            LimitKind::Export(name) => write!(formatter, "{power} export from {name}")?,
            LimitKind::Import(name) => write!(formatter, "{power} import into {name}")?,
        }
        for (word, time_ms) in [("from", self.starts_at_ms), ("until", self.ends_at_ms)] {
            if let Some(time_ms) = time_ms {
                write!(formatter, " {word} {}", format_time(time_ms))?;
            }
        }
        Ok(())
    }
}

impl From<Limit> for LimitTerms {
    fn from(limit: Limit) -> Self {
        Self {
            kind: match limit.kind {
                limit::LimitKind::Circulating => LimitKind::Circulating,
                limit::LimitKind::Zone(name, Direction::Export) => LimitKind::Export(name),
                limit::LimitKind::Zone(name, Direction::Import) => LimitKind::Import(name),
            },
            power_w: limit.power.0,
            starts_at_ms: limit.starts_at.map(|time| time.0),
            ends_at_ms: limit.ends_at.map(|time| time.0),
        }
    }
}

impl From<LimitTerms> for Limit {
    fn from(terms: LimitTerms) -> Self {
        Self {
            kind: match terms.kind {
                LimitKind::Circulating => limit::LimitKind::Circulating,
                LimitKind::Export(name) => limit::LimitKind::Zone(name, Direction::Export),
                LimitKind::Import(name) => limit::LimitKind::Zone(name, Direction::Import),
            },
            power: Power(terms.power_w),
            starts_at: terms.starts_at_ms.map(FleetTime),
            ends_at: terms.ends_at_ms.map(FleetTime),
        }
    }
}

define_request! {
    /// A limit, and the operator's Ed25519 signature over it.
    LimitRequest for LimitOrder at "v1/limits" {
        /// A number below 2^63 that no earlier limit has had, such as a random one. A repeated limit has no effect.
        nonce: u64 => nonce,
        /// What it bounds, and when.
        limit: LimitTerms => limit,
    }
}

/// The ID of a limit, in hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct LimitId(#[serde(with = "hex")] pub [u8; 16]);

convert_field!(LimitId, OrderId, |id| LimitId(id.0), OrderId(id.0));
convert_field!(LimitTerms, Limit, |limit| (*limit).into(), limit.into());

define_request! {
    /// A release of limits, and the operator's Ed25519 signature over it.
    LimitReleaseRequest for LimitRelease at "v1/limits/release" {
        /// The limits that it ends, from the status's `limits`. From 1 to 256.
        limit_ids: Vec<LimitId> => limit_ids,
    }
}

/// How far a limit has taken effect, as one gateway knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LimitState {
    /// It starts later.
    Scheduled,
    /// Some sites may still exceed it.
    #[default]
    Pending,
    /// It binds at the reachable sites. Others have been unreachable since before the fleet had any limit, and may
    /// balance among themselves.
    Partial,
    /// It binds at every site, reachable or not.
    Delivered,
    /// Its time is over.
    Expired,
    /// A release has ended it that no gateway majority has confirmed yet.
    Released,
}

/// A limit that a gateway holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveLimit {
    /// The name of the limit in a release.
    pub id: LimitId,
    /// Those of its request.
    pub limit: LimitTerms,
    /// How far it has taken effect.
    pub state: LimitState,
    /// The key that has signed it, in hexadecimal.
    pub operator_key: String,
    /// Whether the manifest no longer lists `operator_key`. The limit holds nevertheless.
    pub is_key_removed: bool,
}

impl ActiveLimit {
    pub fn applies(&self) -> bool {
        use LimitState::*;
        matches!(self.state, Pending | Partial | Delivered)
    }
}
