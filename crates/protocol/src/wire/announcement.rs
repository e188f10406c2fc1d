//! The announcement of an epoch, and the lease that it carries.

use super::DatagramError;
use super::lanes::Layout;
use super::lease::{AnnouncedLease, CoarsePower, Milliseconds};
use super::record::{decode_value, encode_value};
use crate::StatedTime;
use crate::baseline::AnnouncedBaseline;
use bytes::BufMut;
use nexbridge_dispatch::{INSTANT_MARGIN, LaneUnit, LeaseTiming, Topic};
use nexbridge_types::setpoint::SetpointFlags;
use nexbridge_types::signed::{Signature, is_valid_signature, sign_bytes};
use nexbridge_types::zone::{ZoneEpoch, ZoneQuery};
use nexbridge_types::{Encoded, FleetParameters, Instant, NodeId, Power, SecretKey};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// Frozen. With it and with the most lanes, an epoch frame still fits a datagram.
pub const MAX_STATEMENT_LENGTH: usize = 768;
/// The encoded length of an announcement without that of its statement.
const ANNOUNCEMENT_OVERHEAD: usize = 71;
/// Slow epochs stretch a shorter period of the manifest up to this one.
pub(crate) const MAX_STRETCHED_PERIOD: Duration = Duration::from_secs(3);
const SIGNATURE_DOMAIN: &[u8] = b"nexbridge announcement v2\0";

/// Identifies one node's term as initiator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub u32);

impl Rank {
    const SITE_FLAG: u32 = 1 << 31;

    pub fn new(initiator: NodeId, lottery: u32) -> Self {
        if initiator.is_gateway() {
            Self(lottery & !Self::SITE_FLAG)
        } else {
            Self(lottery | Self::SITE_FLAG)
        }
    }

    pub fn is_gateway_term(self) -> bool {
        self.0 & Self::SITE_FLAG == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochId {
    pub rank: Rank,
    pub sequence: u32,
}

impl fmt::Display for EpochId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:08x}:{}", self.rank.0, self.sequence)
    }
}

/// The result whose sites an epoch counts separately, to tell whether any of them is missing.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every statement has a lease"
)]
pub enum Basis {
    None,
    /// That of an earlier term, until this term has a result.
    Inherited {
        result_id: EpochId,
        /// The new end of that term's newest lease, from the start of the announced epoch. Only a gateway's counts.
        renewed_end: Option<Milliseconds>,
    },
    Lease(AnnouncedLease),
}

/// What the fleet follows besides its setpoints.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub enum Operation {
    #[default]
    SetpointsOnly,
    /// With the sequence of the initiator's newest release.
    Stopped(u64),
    Baseline(AnnouncedBaseline),
    /// The initiator has a baseline order under which the batteries balance, but it does not run, or the initiator is a site.
    PendingBaseline,
}

/// A fault that the initiator suspects.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Suspicion {
    #[default]
    None,
    /// A neighbor has just fallen silent, so many other sites may have.
    LostSites,
    /// Its own: the term has had no total for this time, so another gateway is to take over.
    OverdueTotal(Milliseconds),
}

/// What an initiator states. No other node changes it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Statement {
    /// It stays the first field, because it tells a node whether it can read the others.
    pub layout: Layout,
    pub topic: Topic,
    pub initiator: NodeId,
    pub unit_exponent: u8,
    /// As of the start of the epoch. Only a gateway states one.
    pub time: Option<StatedTime>,
    /// That of the initiator's manifest.
    pub manifest_revision: u64,
    /// Whether the initiator holds a setpoint that no stop or release voids, so that the sites move power.
    pub is_fleet_active: bool,
    /// Of a site's, only `PendingBaseline` counts.
    pub operation: Operation,
    /// Setpoints with a lower rank are superseded. Only a gateway's counts.
    pub floor: u64,
    /// A manual setpoint locks out the remote ones, and a plain one in force the offsets. Only a gateway's counts.
    pub lockout: SetpointFlags,
    /// Whether the sites start an instance of ratio consensus that does not wait for the epochs.
    pub starts_fast_instance: bool,
    /// Only a gateway's counts.
    pub suspicion: Suspicion,
    /// Extends the least timeout of every link, because hosts stall. Only a gateway's counts.
    pub tolerated_stall: Milliseconds,
    /// Whether so many hosts stall that their sites must keep their shares. Only a gateway's counts.
    pub is_stall_common: bool,
    /// The measured duration of an epoch.
    pub duration_ms: u16,
    /// That duration, as far as it shows how long an announcement travels.
    pub latency_ms: u16,
    /// That of the initiator's manifest, or a longer one while epochs are slow.
    pub period: Milliseconds,
    /// The epoch sums the power that its basis assigns to the omitted sites at these two commands.
    pub held_commands: [CoarsePower; 2],
    pub basis: Basis,
    /// The lowest limit on circulating power that applies at the initiator. Only a gateway's counts.
    pub circulation_cap: Option<Power>,
    /// `None` unless the fleet has zones. Only a gateway's counts.
    pub zones: Option<ZoneQuery>,
}

/// What a node needs in order to join an epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Announcement {
    /// A node verifies and forwards the bytes that the initiator has encoded.
    pub statement: Encoded<Statement>,
    /// Only a gateway signs.
    pub signature: Option<Signature>,
    /// Time since the start of the epoch. The receiver adds the transit time.
    #[serde(with = "milliseconds")]
    pub age: Duration,
    /// An upper bound of the true age, whatever the delays of each hop and direction.
    #[serde(with = "milliseconds")]
    pub max_age: Duration,
}

impl Statement {
    pub fn get_unit(&self) -> LaneUnit {
        LaneUnit {
            exponent: self.unit_exponent,
        }
    }

    pub fn get_lease(&self) -> Option<AnnouncedLease> {
        match self.basis {
            Basis::Lease(lease) => Some(lease),
            Basis::None | Basis::Inherited { .. } => None,
        }
    }

    pub(crate) fn get_zone_epoch(&self) -> Option<ZoneEpoch> {
        // Only a gateway states a time.
        let (time, query) = (self.time?.time, self.zones?);
        Some(ZoneEpoch { time, query })
    }

    pub(crate) fn get_duration(&self) -> Duration {
        Duration::from_millis(self.duration_ms.into()).min(LeaseTiming::MAX_LATENCY)
    }

    pub(crate) fn get_timing(&self, parameters: &FleetParameters) -> LeaseTiming {
        let (period, base_period) = (Duration::from(self.period), parameters.get_epoch_period());
        let period = if self.initiator.is_gateway() {
            period.max(INSTANT_MARGIN)
        } else {
            period.min(MAX_STRETCHED_PERIOD).max(base_period)
        };
        let latency = Duration::from_millis(self.latency_ms.into());
        LeaseTiming::new(period, latency.min(self.get_duration()))
    }
}

/// Shows no total that depends on a charge level.
impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "latency {} ms", self.latency_ms)?;
        if self.tolerated_stall.0 > 0 {
            write!(formatter, ", stalls of {} ms", self.tolerated_stall.0)?;
        }
        if let Suspicion::OverdueTotal(time) = self.suspicion {
            write!(formatter, ", no total for {} ms", time.0)?;
        }
        let Some(AnnouncedLease { result, times, .. }) = self.get_lease() else {
            return Ok(());
        };
        write!(
            formatter,
            ", result {} with {} sites and gateways {:b} from {} ms in {} ms until {} ms",
            result.sequence,
            result.totals.get_site_count(),
            result.gateways.0,
            times.start.0,
            times.ramp_duration.0,
            times.end.0
        )
    }
}

impl Announcement {
    /// `secret` is that of the initiator, if it is a gateway.
    pub fn new(
        id: EpochId,
        statement: Statement,
        parameters: &FleetParameters,
        secret: Option<&SecretKey>,
    ) -> Self {
        let extension: &[u8] = if statement.layout.level.is_test() {
            b"test field"
        } else {
            &[]
        };
        Self::from_encoded(
            id,
            Encoded::with_extension(statement, extension),
            parameters,
            secret,
        )
    }

    pub fn from_encoded(
        id: EpochId,
        statement: Encoded<Statement>,
        parameters: &FleetParameters,
        secret: Option<&SecretKey>,
    ) -> Self {
        let length = statement.get_bytes().len();
        assert!(
            length <= MAX_STATEMENT_LENGTH,
            "a statement of {length} bytes is too long"
        );
        Self {
            signature: secret
                .map(|secret| sign_bytes(&build_signed_bytes(id, &statement, parameters), secret)),
            statement,
            age: Duration::ZERO,
            max_age: Duration::ZERO,
        }
    }

    /// Whether a gateway of the manifest has signed the announcement of the epoch `id`, or else it claims
    /// nothing that takes a gateway and nothing that the manifest rules out.
    pub(crate) fn is_valid(&self, id: EpochId, parameters: &FleetParameters) -> bool {
        let statement = &self.statement;
        let result = statement.get_lease().map(|lease| lease.result);
        if !id.rank.is_gateway_term() {
            let unit = LaneUnit::from_parameters(parameters);
            return !statement.initiator.is_gateway()
                && statement.time.is_none()
                && statement.get_unit() == unit
                && result.is_none_or(|result| {
                    result.totals.unit == unit && result.totals.is_plausible(parameters)
                });
        }
        let index = statement.initiator.get_gateway_index();
        let key = index.and_then(|index| parameters.get_gateway_key(index));
        (self.signature.zip(key)).is_some_and(|(signature, key)| {
            is_valid_signature(
                build_signed_bytes(id, statement, parameters),
                signature,
                &key,
            )
        })
    }

    /// Returns a lower bound of the start of the epoch, for an announcement that arrives `now`.
    pub(crate) fn compute_earliest_start(&self, now: Instant) -> Instant {
        now - self.max_age
    }

    /// Returns the id of the epoch that produced the leased result, for an announcement of the epoch `id`.
    pub(crate) fn get_result_id(&self, id: EpochId) -> Option<EpochId> {
        let sequence = self.statement.get_lease()?.result.sequence;
        Some(EpochId { sequence, ..id })
    }

    pub(crate) fn get_basis_id(&self, id: EpochId) -> Option<EpochId> {
        match self.statement.basis {
            Basis::Inherited { result_id, .. } => Some(result_id),
            Basis::None | Basis::Lease(_) => self.get_result_id(id),
        }
    }

    /// Returns an upper bound of the encoded length.
    pub(crate) fn get_max_length(&self) -> usize {
        ANNOUNCEMENT_OVERHEAD + self.statement.get_bytes().len()
    }

    pub(super) fn encode(&self, output: &mut impl BufMut) {
        encode_value(self, output);
    }

    /// Returns `None` if this release cannot read its layout.
    pub(super) fn decode(input: &mut &[u8]) -> Result<Option<Self>, DatagramError> {
        let mut statement_bytes: &[u8] = decode_value(&mut &**input)?;
        if statement_bytes.len() > MAX_STATEMENT_LENGTH {
            return Err(DatagramError::Malformed);
        }
        let layout: Layout = decode_value(&mut statement_bytes)?;
        layout
            .is_readable()
            .then(|| decode_value(input))
            .transpose()
    }
}

fn build_signed_bytes(
    id: EpochId,
    statement: &Encoded<Statement>,
    parameters: &FleetParameters,
) -> Vec<u8> {
    let [rank, sequence] = [id.rank.0, id.sequence].map(u32::to_le_bytes);
    [
        SIGNATURE_DOMAIN,
        &parameters.fleet_id,
        &rank,
        &sequence,
        statement.get_bytes(),
    ]
    .concat()
}

/// Rounds to the nearest value and saturates.
mod milliseconds {
    use super::*;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(duration: &Duration, output: S) -> Result<S::Ok, S::Error> {
        Milliseconds::from(*duration).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
        Milliseconds::deserialize(input).map(Duration::from)
    }
}
