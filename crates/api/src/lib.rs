//! The JSON bodies of the HTTP API. Positive power means discharge. Times that end in `_ms` are
//! milliseconds since the Unix epoch on the fleet clock, unless they are durations.

pub mod baseline;
mod control;
mod error_response;
mod host;
mod limit;
pub mod mesh;
pub mod quantity;
pub mod releases;
mod request;
pub mod settlement;
mod stop;
mod time;
pub mod zone;

pub use control::{Control, HandBackRequest};
pub use error_response::ErrorResponse;
pub use host::is_loopback_host;
pub use limit::{
    ActiveLimit, LimitId, LimitKind, LimitReleaseRequest, LimitRequest, LimitState, LimitTerms,
};
pub use nexbridge_commands::{Acknowledgement, Refusal, RefusalCode, Ticket};
pub use request::OperatorRequest;
pub use stop::{ActiveStop, ReleaseRequest, StopId, StopRequest};
pub use time::{AnchorRequest, ClockStatus};

use nexbridge_types::Setpoint;
use request::define_request;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

define_request! {
    /// A setpoint and the operator's Ed25519 signature over it.
    SetpointRequest for Setpoint at "v1/setpoints" {
        /// When the command was given, in microseconds of the clock of `issued_at_ms`. The highest one wins.
        sequence: u64 => sequence,
        /// The fleet's total power. Positive is discharge.
        power_w: i64 => power,
        /// The time of signing: the mesh time of a ticket, or the fleet time.
        issued_at_ms: u64 => issued_at_ms,
        /// Validity from `issued_at_ms`, at most 30,000.
        lifetime_ms: u32 => lifetime_ms,
        /// Bit `i` is gateway `g<i>`. The component with a majority of these delivers the command.
        /// Must equal the status's `gateway_mask`, unless `overrides_gateways` is true.
        gateway_mask: u16 => gateways,
        /// Whether it is that of a remote client, which a manual setpoint locks out.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_remote: bool => is_remote,
        /// Whether `power_w` adds to the schedule and the recovery. It is refused while a plain setpoint holds.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_offset: bool => is_offset,
    }
    unsigned {
        /// Whether the operator has chosen a subset of the manifest's gateways. It is not signed.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        overrides_gateways: bool,
        /// Has no effect.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        given_at_ms: Option<u64>,
    }
}

/// Returns the JSON string of a variant without fields.
pub fn get_variant_name(variant: impl Serialize) -> String {
    let name = serde_json::json!(variant);
    name.as_str().expect("the variant has no fields").into()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BalancingState {
    /// There are no fresh figures, no site is in service, or sites have only just entered service.
    #[default]
    Unknown,
    /// The batteries do not balance before the first setpoint, nor from a stop until the first
    /// setpoint after its release.
    Idle,
    Balanced,
    /// Some sites are outside the band and approach it as fast as their power allows.
    LimitedByPower,
    /// They approach it as fast as the cap on circulating power allows.
    LimitedByCap,
    /// Some approach it only as fast as their shares of their zones' limits allow.
    LimitedByZones,
}

/// The unexpired setpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveSetpoint {
    /// That of its request.
    pub sequence: u64,
    /// When its command was given, in microseconds of mesh time.
    #[serde(default)]
    pub rank: u64,
    /// The remaining lifetime.
    pub expires_in_ms: u64,
    /// The gateways of its `gateway_mask`, such as `g0`.
    pub gateways: Vec<String>,
}

/// The constant power that the sites in service could deliver for the whole period, as magnitudes with
/// three significant digits. Each figure is null unless a recent round has summed it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SustainablePower {
    /// The discharge power that lasts 15 minutes.
    pub discharge_15_min_w: Option<i64>,
    /// The charge power that lasts 15 minutes.
    pub charge_15_min_w: Option<i64>,
    /// The discharge power that lasts 60 minutes.
    pub discharge_60_min_w: Option<i64>,
    /// The charge power that lasts 60 minutes.
    pub charge_60_min_w: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionCount {
    /// A version of the software.
    pub version: String,
    /// Sites that run `version`.
    pub site_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The fleet does not follow commands, or the gateway cannot tell.
    Critical,
    Warning,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExclusionKind {
    /// The site has lied.
    Named,
    /// The site has not sent its sum or not proved its input, which a fault can cause.
    Suspended,
    /// The site or its peer is faulty, and only their link is cut.
    LinkCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Exclusion {
    /// What is cut off, and why.
    pub kind: ExclusionKind,
    /// The ID of the site in the manifest.
    pub site_id: u32,
    /// The other end of a cut link.
    pub peer_site_id: Option<u32>,
    /// The fleet time of the audit's verdict.
    pub issued_at_ms: u64,
    /// Null if it lasts until the authority replaces the site's key.
    pub expires_at_ms: Option<u64>,
}

/// A condition that needs the operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    /// How urgent the condition is.
    pub severity: Severity,
    /// The condition, as text for the operator.
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettlementProgress {
    /// The length of a settlement interval.
    pub interval_s: u32,
    /// The newest interval that had been over for 10 s when the sites were last counted.
    pub due_interval: Option<u64>,
    /// Sites that have saved `due_interval` on all of their links, reachable or not.
    pub saved_site_count: u32,
    /// The same plus the reachable sites that had not.
    pub counted_site_count: u32,
    /// The newest interval that every reachable site has saved on all of its links.
    pub newest_saved_interval: Option<u64>,
}

/// The gather supplies whatever ratio consensus does not. The shares, from 0 to 1, are of the last 10 minutes, as far as this gateway
/// has had results in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RatioConsensusStatus {
    /// Whether the summed offer curve in use comes from ratio consensus, which takes `finish = "diffuse"`.
    pub is_curve_from_ratio: Option<bool>,
    /// The share of the time for which it did.
    pub curve_share: Option<f64>,
    /// The share of the reachable sites' time in which they balanced toward the mean from ratio consensus.
    pub mean_share: Option<f64>,
}

/// One gateway's view of the fleet. Measured figures are null until the first round has finished,
/// and keep their last values while `is_fresh` is false.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The gateway's name, such as `g0`.
    pub gateway: String,
    /// The version of the gateway's software.
    pub gateway_version: String,
    /// The protocol level in the gateway's manifest.
    #[serde(default)]
    pub protocol_level: u8,
    /// Hexadecimal.
    pub fleet_id: String,
    /// The gateway's fleet time, which is UTC.
    pub fleet_time_ms: u64,
    /// Where the fleet time comes from.
    #[serde(default)]
    pub clocks: ClockStatus,
    /// Null for about a second after a reboot.
    #[serde(default)]
    pub ticket: Option<Ticket>,
    /// The revision of the manifest in use.
    pub manifest_revision: u64,
    /// The gateways of the manifest. Bit `i` is gateway `g<i>`.
    pub gateway_mask: Option<u16>,
    /// Whether the measured figures come from a recent round.
    pub is_fresh: bool,
    /// The age of the measured figures: every site whose battery answers its polls has read its meter since then.
    pub age_s: Option<f64>,
    /// No part of the measured figures is newer.
    pub min_age_s: Option<f64>,
    /// No part is older. It adds a failed poll and the longest commissioned refresh period of a power register
    /// to `age_s`. Null until the gateway has listed the sites.
    pub max_age_s: Option<f64>,
    /// Whether the figures are fresh and this gateway's component has the gateway majority.
    pub holds_command: bool,
    /// The most severe first.
    pub alarms: Vec<Alarm>,
    /// The newest stop in force. Null unless the fleet is stopped.
    pub stop: Option<ActiveStop>,
    /// The stops that a release must name, oldest first.
    #[serde(default)]
    pub stops: Vec<ActiveStop>,
    /// The limits on power that no confirmed release has ended, lowest first.
    #[serde(default)]
    pub limits: Vec<ActiveLimit>,
    /// Null unless the manifest has zones.
    #[serde(default)]
    pub zones: Option<zone::ZoneSummary>,
    /// Whether the IEC 104 station may command the power.
    #[serde(default)]
    pub control: Control,
    /// Null without an unexpired setpoint.
    pub setpoint: Option<ActiveSetpoint>,
    /// The fleet time in microseconds that the sequence of a new command must exceed.
    pub highest_sequence: u64,
    /// The unclamped command, or 0 without one.
    pub commanded_w: i64,
    /// The parts of `commanded_w`.
    #[serde(default)]
    pub layers: baseline::CommandLayers,
    /// The schedule and the charge target. Null if the fleet has never had either.
    #[serde(default)]
    pub baseline: Option<baseline::BaselineSummary>,
    /// The energy in the batteries that are in service. It is rounded so that it shows no single site's.
    #[serde(default)]
    pub stored_wh: Option<i64>,
    /// Summed metered power of the reachable sites.
    pub delivered_w: Option<i64>,
    /// The unclamped command that was in force when `delivered_w` was measured, minus `delivered_w`.
    pub shortfall_w: Option<i64>,
    /// Whether the shortfall has exceeded 1% of the command, and the meters' noise, for 10 s. Those of
    /// commands that were never met add up over 30 s.
    pub is_shortfall_persistent: bool,
    /// Whether the meters were read during a step between two commands that the fleet can deliver, so that
    /// `shortfall_w` may only show that their readings are not simultaneous.
    #[serde(default)]
    pub is_settling: bool,
    /// The power that flows from some sites into others, as while they balance.
    pub circulating_w: Option<i64>,
    /// The lowest limit on `circulating_w` that applies now. Null without one.
    #[serde(default)]
    pub circulating_limit_w: Option<i64>,
    /// What the fleet can deliver now, for at least 10 s, with three significant digits.
    pub available_discharge_w: Option<i64>,
    /// A magnitude.
    pub available_charge_w: Option<i64>,
    /// The power that lasts 15 and 60 minutes.
    pub sustainable: SustainablePower,
    /// Sites in the manifest.
    pub site_count: u32,
    /// The nameplate capacity of all sites in the manifest.
    pub total_capacity_wh: i64,
    /// Sites in this gateway's component.
    pub reachable_site_count: Option<u32>,
    /// Sites outside this gateway's component.
    pub unreachable_site_count: Option<u32>,
    /// The nameplate capacity of the unreachable sites.
    pub unreachable_capacity_wh: Option<i64>,
    /// The unreachable sites that have never connected, which is no fault.
    #[serde(default)]
    pub pending_site_count: u32,
    /// Their nameplate capacity.
    #[serde(default)]
    pub pending_capacity_wh: i64,
    /// The ratings of the unreachable sites and batteries that may still deliver power: they have no watchdog,
    /// it has not expired, or they are ramping to 0 W. Null until the sites are identified.
    pub uncontrolled_w: Option<i64>,
    /// Capacity that is reachable but drained or without a working battery.
    pub out_of_service_capacity_wh: Option<i64>,
    /// Gateways in the manifest.
    pub gateway_count: u32,
    /// The gateways in this gateway's component.
    pub reachable_gateways: Vec<String>,
    /// Whether the sites are within the balance band.
    pub balancing: BalancingState,
    /// Sites that are outside the balance band.
    pub unbalanced_site_count: Option<u32>,
    /// Sites that balance toward the mean from ratio consensus. The other reachable ones use the gathered mean.
    pub ratio_mean_site_count: Option<u32>,
    /// Which totals come from ratio consensus, and for what share of the time.
    #[serde(default)]
    pub ratio_consensus: RatioConsensusStatus,
    /// How far the sites have saved their intervals.
    pub settlement: SettlementProgress,
    /// The software of the reachable sites when they were last listed, oldest first.
    pub versions: Vec<VersionCount>,
    /// The age of the oldest record that the history has yet to store.
    #[serde(default)]
    pub history_lag_s: f64,
    /// The export at the grid connection. Null without a grid meter, or while it does not answer.
    pub grid_meter_w: Option<i64>,
    /// The audits that this gateway has finished since its start.
    pub audit_count: u64,
    /// The state of the links. Null until the gateway has listed the sites.
    #[serde(default)]
    pub mesh: Option<mesh::MeshSummary>,
    /// The sites and links that audits have cut off, oldest first.
    pub exclusions: Vec<Exclusion>,
}

impl Status {
    /// Returns the number and the capacity in Wh of the unreachable sites that are not pending.
    pub fn count_lost_sites(&self) -> Option<(u32, i64)> {
        Some((
            (self.unreachable_site_count?).saturating_sub(self.pending_site_count),
            (self.unreachable_capacity_wh?).saturating_sub(self.pending_capacity_wh),
        ))
    }

    /// Returns the index and the status of the gateway that describes the fleet best. Unless that gateway
    /// holds the command, it may have missed the newest setpoint, which then comes from another one.
    pub fn select_best(statuses: &[Self]) -> Option<(usize, Self)> {
        let (index, best) = statuses.iter().enumerate().max_by_key(|(_, status)| {
            // The gateways that hold the command describe one component, so the newest figures win.
            let site_count = (status.reachable_site_count).filter(|_| !status.holds_command);
            let recency = (status.age_s).map(|age_s| std::cmp::Reverse((age_s * 1e3) as u64));
            (status.holds_command, status.is_fresh, site_count, recency)
        })?;
        let get_rank = |status: &Self| Some(status.setpoint.as_ref()?.rank);
        let newest = (statuses.iter())
            .filter(|status| !best.holds_command && get_rank(status) > get_rank(best))
            .max_by_key(|status| get_rank(status));
        let mut status = best.clone();
        if let Some(newest) = newest.filter(|_| best.stop.is_none()) {
            status.setpoint.clone_from(&newest.setpoint);
            status.highest_sequence = best.highest_sequence.max(newest.highest_sequence);
            (status.commanded_w, status.layers) = (newest.commanded_w, newest.layers);
            status.shortfall_w =
                (best.delivered_w).map(|power_w| newest.commanded_w.saturating_sub(power_w));
        }
        Some((index, status))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutageCause {
    /// The site was drained when it was last reachable.
    Maintenance,
    Fault,
    /// The release of the site lacks the fleet's protocol level.
    Outdated,
    /// The site has never connected.
    Pending,
}

/// A site that is unreachable, or reachable but not in service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outage {
    /// The ID of the site in the manifest.
    pub site_id: u32,
    /// The site's nameplate capacity.
    pub capacity_wh: i64,
    /// True for a site that is connected but not in service.
    pub is_reachable: bool,
    /// Why the site is not in service.
    pub cause: OutageCause,
    /// When the site entered this state, as this gateway, the site or its neighbors have observed it.
    pub since_ms: u64,
    /// Until then the site's battery may deliver unmetered power. The year 9999 means
    /// that it has no known watchdog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uncontrolled_until_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutageList {
    /// Whether the list agrees with every round since its census, and the newest is fresh. It lags a fault by seconds.
    pub is_current: bool,
    /// The number of outages, including those beyond the request's `limit`.
    pub outage_count: usize,
    /// Sorted by `site_id`.
    pub outages: Vec<Outage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    GatewayStarted,
    GatewayUnreachable,
    GatewayReachable,
    CertificateLoaded,
    ManifestChanged,
    Stopped,
    Released,
    SetpointChanged,
    SetpointExpired,
    FiguresStale,
    FiguresFresh,
    CommandLost,
    CommandHeld,
    ShortfallStarted,
    ShortfallGrew,
    ShortfallEnded,
    LinksDead,
    LinksRestored,
    SitesUnreachable,
    SitesOfflineForMaintenance,
    SitesDrained,
    SitesOutOfService,
    SitesInService,
    SitesOutdated,
    SitesPending,
    SitesStranded,
    LimitChanged,
    LimitDelivered,
    BalancingCapped,
    BalancingUncapped,
    ControlChanged,
    FleetTimeChanged,
    BaselineChanged,
}

/// An entry of the gateway's stored event log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// The fleet time of the event.
    pub time_ms: u64,
    /// The type of the event.
    pub kind: EventKind,
    /// The event, as text for the operator.
    pub message: String,
    /// The sites that it concerns. Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub site_ids: Vec<u32>,
}

/// The means of commanded and delivered power over one step of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PowerSample {
    /// The start of the step.
    pub time_ms: u64,
    /// The mean of the unclamped command.
    pub commanded_w: i64,
    /// Null if the gateway had no fresh figures or did not hold the command.
    pub delivered_w: Option<i64>,
    /// The seconds of the step without figures. They count as 0 W in `delivered_w`.
    #[serde(default)]
    pub unmeasured_s: u32,
}

/// How well the fleet followed its commands during one hour.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HourlyScore {
    /// The start of the hour.
    pub time_ms: u64,
    /// 1 minus `deviation_wh` over `commanded_wh`, and at least 0. Null without a command.
    pub score: Option<f64>,
    /// The integral of the command's magnitude.
    pub commanded_wh: i64,
    /// The integral of the shortfall's magnitude. Without figures, the whole command counts.
    pub deviation_wh: i64,
    /// The seconds for which the gateway ran, or was down during a command.
    pub recorded_s: u32,
    /// Those of them without figures.
    pub unmeasured_s: u32,
}

/// A table of the stored history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryTable {
    Power,
    Commands,
    Events,
    Scores,
    Zones,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ManifestReceipt {
    /// The newest revision that the gateway has stored.
    pub revision: u64,
}
