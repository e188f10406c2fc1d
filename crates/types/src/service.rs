//! The contract between a node and the protocols that share its links, such as settlement.

use crate::baseline::HeldBaseline;
use crate::limit::{CirculationReport, LimitSet};
use crate::stop::KeyHistory;
use crate::zone::{ZoneEpoch, ZoneGrant, ZoneSchedule, ZoneSums};
use crate::{
    BatteryReading, Energy, FleetTime, GatewaySet, Instant, NodeId, NodeManifest, Power, StopState,
};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// Largest `payload` of a message, chosen so that a datagram fits a 1,280-byte path MTU.
pub const MAX_MESSAGE_LENGTH: usize = 1150;
/// Largest `payload` of [`ServiceOutput::SendReliable`].
pub const MAX_RELIABLE_MESSAGE_LENGTH: usize = 1 << 20;
/// More unacknowledged bytes than this, for one peer and channel, end the session.
pub const MAX_RELIABLE_BACKLOG: usize = 4 << 20;

/// Largest `payload` of [`ServiceOutput::SendSealed`].
pub const MAX_SEALED_MESSAGE_LENGTH: usize = 1100;

/// A node that is reached without a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    /// A sender only claims it.
    pub id: NodeId,
    pub link_key: [u8; 32],
    /// `None` selects the source of the newest handshake that has failed with the neighbor `id`.
    pub address: Option<SocketAddr>,
}

/// Selects the service that receives a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub enum Channel {
    Settlement,
    Manifest,
    Membership,
    Stop,
    /// Between sites and gateways.
    Pool,
    /// The gateways' replicated log.
    Log,
    Audit,
    /// Between gateways, to refill a damaged history.
    History,
    Zones,
    Baseline,
    /// That of a later release. A node discards its messages.
    Unknown(u8),
}

impl Channel {
    /// The known ones. The index is the channel's id on the wire.
    pub const ALL: &[Channel] = &[
        Self::Settlement,
        Self::Manifest,
        Self::Membership,
        Self::Stop,
        Self::Pool,
        Self::Log,
        Self::Audit,
        Self::History,
        Self::Zones,
        Self::Baseline,
    ];

    /// Whether a link carries it only if both ends support the fleet's protocol level. A level may change the
    /// messages of such a channel freely. Those of the others reach outdated nodes too.
    pub fn needs_active_level(self) -> bool {
        !matches!(
            self,
            Self::Manifest | Self::Membership | Self::Stop | Self::Audit
        )
    }
}

impl From<u8> for Channel {
    fn from(id: u8) -> Self {
        (Channel::ALL.get(usize::from(id)).copied()).unwrap_or(Self::Unknown(id))
    }
}

impl From<Channel> for u8 {
    fn from(channel: Channel) -> Self {
        if let Channel::Unknown(id) = channel {
            return id;
        }
        let index = Channel::ALL.iter().position(|known| *known == channel);
        index.expect("ALL lists every channel") as u8
    }
}

/// A direction and a duration for which the fleet reports the power that it can sustain. Successive
/// epochs sum one each, so that the four figures share one group of lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SustainedPeriod {
    Discharge15Minutes,
    Charge15Minutes,
    Discharge60Minutes,
    Charge60Minutes,
}

impl SustainedPeriod {
    pub const ALL: [Self; 4] = [
        Self::Discharge15Minutes,
        Self::Charge15Minutes,
        Self::Discharge60Minutes,
        Self::Charge60Minutes,
    ];

    pub fn is_discharge(self) -> bool {
        matches!(self, Self::Discharge15Minutes | Self::Discharge60Minutes)
    }

    pub fn get_duration(self) -> Duration {
        match self {
            Self::Discharge15Minutes | Self::Charge15Minutes => Duration::from_secs(15 * 60),
            Self::Discharge60Minutes | Self::Charge60Minutes => Duration::from_secs(60 * 60),
        }
    }
}

/// The totals of one finished dispatch epoch, as one node sees them. It contains no site's charge level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoundReport {
    /// `None` until the node has had a time that a gateway signed, and at a site while that time is provisional.
    pub fleet_time: Option<FleetTime>,
    /// Whether a gateway has signed a time without an anchor, which may still be corrected by any amount.
    pub is_time_provisional: bool,
    /// Time since the epoch started, which is the age of the totals.
    pub age: Duration,
    /// The age at which results usually arrive on this mesh.
    pub usual_age: Duration,
    /// The node that starts the component's epochs. It changes only after a fault.
    pub initiator: Option<NodeId>,
    /// The next hop toward `initiator` in this epoch. `None` at the initiator.
    pub parent: Option<NodeId>,
    pub gateways: GatewaySet,
    /// Whether the component has the gateway majority that delivering a command requires.
    pub holds_command: bool,
    /// Whether a gateway started the epoch, and this node has that gateway's revision of the manifest.
    pub is_manifest_current: bool,
    /// Whether this site is counted with a working battery and is not drained. False at a gateway.
    pub is_in_service: bool,
    /// The command, if any, regardless of `holds_command`.
    pub commanded_power: Option<Power>,
    /// What the component aims to deliver: zero, or the setpoint clamped to the limits below.
    pub expected_power: Power,
    pub metered_power: Power,
    /// The sum of the magnitudes of the sites' metered powers.
    pub gross_power: Power,
    /// The ratings of the sites whose batteries may deliver a power that `metered_power` lacks.
    pub unmetered_rating: Power,
    /// The magnitude that the sites can sustain for `sustained_period`.
    pub sustainable_power: Power,
    /// The part of it from the sites that last that long at full power. It has no privacy noise.
    pub continuous_power: Power,
    /// `None` if the epoch has summed another figure, in which case the two powers above are zero.
    pub sustained_period: Option<SustainedPeriod>,
    /// A magnitude.
    pub available_charge: Power,
    pub available_discharge: Power,
    /// Sites in the component, in service or not.
    pub site_count: u32,
    /// Nameplate capacity of the sites in the component.
    pub reachable_capacity: Energy,
    pub in_service_capacity: Energy,
    /// Only at a gateway: the mean level, rounded so that it hides each site's, times `in_service_capacity`.
    pub stored_energy: Option<Energy>,
    /// Sites that are outside the balance band and therefore limited by their power rating.
    pub unbalanced_site_count: u32,
    /// Sites that balance toward the mean from ratio consensus. The others use the gathered mean.
    pub ratio_mean_site_count: u32,
    /// The cap on circulating power under which the sites have made their offers.
    pub circulation_cap: Option<Power>,
    /// `None` if the epoch has summed another figure.
    pub circulation: Option<CirculationReport>,
    /// `None` unless the fleet has zones, and a gateway has started the epoch.
    pub zones: Option<ZoneEpoch>,
    /// `None` if the epoch has summed another figure.
    pub zone_sums: Option<ZoneSums>,
    /// That of the summed offer curve. Only a leased one can come from ratio consensus.
    pub curve_source: TotalsSource,
}

/// How a total of the fleet was computed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TotalsSource {
    /// The exact sum of an epoch.
    #[default]
    Gather,
    /// Ratio consensus.
    Ratio,
}

#[derive(Clone, Debug)]
pub enum ServiceEvent {
    /// The link works in both directions. `is_new_session` is true, at both ends, at first and after
    /// a restart of either process or an overflow of [`MAX_RELIABLE_BACKLOG`]. Reliable messages that
    /// were sent before it may be lost, and none of them arrives after it.
    LinkUp {
        peer: NodeId,
        is_new_session: bool,
    },
    /// The peer has stopped answering, perhaps only for a burst of loss. The session continues.
    LinkDown {
        peer: NodeId,
    },
    /// For [`Channel::Membership`]: the path drops datagrams above this length in bytes, or no longer does. A new session has no limit.
    PathLimit {
        peer: NodeId,
        max_datagram_length: Option<u16>,
    },
    /// An authenticated message on the service's own channel.
    Message {
        peer: NodeId,
        payload: Vec<u8>,
    },
    /// A message for [`Channel::Manifest`] from anybody who knows this node's public key. It may be a replay.
    SealedMessage {
        sender: Contact,
        payload: Vec<u8>,
    },
    /// The peer has received every reliable message that this service has sent to it.
    Drained {
        peer: NodeId,
    },
    /// The node has adopted a result that counts it. Until the next `Round` or `RoundExpired`, it
    /// dispatches on that result.
    Round(RoundReport),
    /// An epoch that this gateway initiated has finished with a quorum. On a slow mesh its `Round` follows
    /// many seconds later, if at all.
    Total(RoundReport),
    /// The node has no usable result, so its battery idles.
    RoundExpired,
    /// The anchored fleet time, about once a second while the node has no recent result.
    TimeEstimate(FleetTime),
    /// About once a second at a site. `None` if the battery does not answer.
    Battery(Option<BatteryReading>),
    ManifestChanged(Box<NodeManifest>),
    /// It precedes the `ManifestChanged` of its revision.
    OperatorKeyHistory(KeyHistory),
}

#[derive(Clone, Debug)]
pub enum ServiceOutput {
    /// Sends an encrypted message that may be lost or reordered, but is never duplicated.
    Send { peer: NodeId, payload: Vec<u8> },
    /// Sends an encrypted message that arrives exactly once, in order, unless the session ends first.
    /// It waits while the link is down.
    SendReliable { peer: NodeId, payload: Vec<u8> },
    /// Sends an encrypted message that needs no link, and may be lost.
    SendSealed {
        recipient: Contact,
        payload: Vec<u8>,
    },
    /// Makes the node use a new manifest, which the service has verified and stored.
    ApplyManifest(Box<NodeManifest>),
    /// Gives all services a [`ServiceEvent::OperatorKeyHistory`].
    PublishOperatorKeyHistory(KeyHistory),
    /// The newest revision whose update the node can send. Its installed manifest may be newer.
    SetPublishedRevision(u64),
    /// Makes the node follow the stops and releases, which the service has verified.
    ApplyStop(StopState),
    /// The same for the limits.
    ApplyLimits(LimitSet),
    /// Gives a site its envelope in a plan that the service has verified.
    ApplyZoneGrant(ZoneGrant),
    /// Replaces what a gateway announces about the zones.
    ScheduleZones(ZoneSchedule),
    /// The same for the baseline order.
    ApplyBaseline(HeldBaseline),
    /// While true, the site relays and is counted, but stays out of service.
    HoldPower(bool),
    /// Drops all datagrams from these neighbors, so that their links go down. It replaces the earlier list.
    BlockPeers(Vec<NodeId>),
    /// While true, the site adds no power to the fleet's sums that its nameplate rules out.
    CapReportedPower(bool),
    /// Gives a gateway the sum of the highest ratings that the sites have been enrolled with.
    SetPeakRating(Power),
}

/// A protocol that runs on a node's links. No method may block.
pub trait Service {
    /// `None` for a service that only observes events.
    fn get_channel(&self) -> Option<Channel>;

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent);

    /// Called until it returns `None` after every event, timeout and wake request of any service.
    /// It must be cheap when there is nothing to do.
    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput>;

    /// The time at which `poll_output` must next be called.
    fn poll_timeout(&self) -> Option<Instant>;
}
