//! The newest signed setpoint, and its flooding to the neighbors.

use crate::baseline::{Baseline, add_layers};
use crate::ranks::{CommandState, ControlChange, Ranks, is_rank_ahead};
use crate::wire::frame::Frame;
use crate::wire::setpoint::{CompactSetpoint, SetpointId};
use nexbridge_types::setpoint::{MAX_SETPOINT_LIFETIME_MS, MAX_SETPOINT_POWER, SetpointFlags};
use nexbridge_types::signed::{Signable, is_valid_signature};
use nexbridge_types::{
    FleetParameters, GatewaySet, Instant, MeshTime, NodeId, Power, Setpoint, SetpointTimes, Signed,
    StopState,
};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetpointError {
    #[error("the setpoint is for another fleet")]
    WrongFleet,
    #[error("the setpoint's operator_key is not in the manifest")]
    UnknownOperator,
    #[error("the setpoint's signature is invalid")]
    InvalidSignature,
    #[error("a manual setpoint has taken control")]
    ManualControl,
    #[error("a plain setpoint overrides the offsets while it holds")]
    Overridden,
    #[error("a newer setpoint has superseded it")]
    Stale,
    #[error(
        "it was given before a blackout, and too few gateways have returned with their data to show that it is the newest"
    )]
    UnverifiedRank,
    #[error(
        "the setpoint has no mesh times that a gateway vouches for, or they are ahead of this node's"
    )]
    InvalidTimes,
    #[error(
        "power must be within ±10 TW, lifetime_ms at most {MAX_SETPOINT_LIFETIME_MS}, and gateways a nonempty set"
    )]
    OutOfRange,
}

#[derive(Clone, Debug)]
pub struct SetpointStatus {
    pub setpoint: Signed<Setpoint>,
    pub times: SetpointTimes,
    /// Whether a stop, a release or the floor voids it.
    pub is_void: bool,
    /// Zero once the setpoint has expired, and while the node has no mesh time.
    pub remaining_lifetime: Duration,
}

/// What one neighbor is known to hold, and what it has been told.
#[derive(Default)]
pub struct PeerFloodState {
    held: Option<SetpointId>,
    told: Option<SetpointId>,
}

impl PeerFloodState {
    /// Takes the peer's statement that it holds no setpoint.
    pub fn handle_request(&mut self) {
        if self.held.take().is_some() {
            self.repeat_frame();
        }
    }

    /// Whether the neighbor has acknowledged the setpoint with `times`, or a later one.
    pub fn holds_setpoint(&self, times: SetpointTimes) -> bool {
        self.held.is_some_and(|id| id.times >= times)
    }

    pub fn repeat_frame(&mut self) {
        self.told = None;
    }
}

struct HeldSetpoint {
    signed: Signed<Setpoint>,
    compact: CompactSetpoint,
    id: SetpointId,
}

#[derive(Default)]
pub struct Flood {
    pub stop: StopState,
    /// That of the newest setpoint when the node was stopped.
    rank_at_stop: u64,
    /// The `stop.sequence` of the gateway that starts the epochs, while that is stopped. It also stops a site that
    /// cannot verify the stop yet, unless the site has a later release.
    pub announced_stop_sequence: Option<u64>,
    newest: Option<HeldSetpoint>,
    /// The gateway sets of superseded setpoints, with the time until which a node that has missed
    /// the newer ones may still apply them.
    earlier_quorums: Vec<(GatewaySet, Instant)>,
    /// A reading of the mesh time, and when it was taken.
    pub clock: Option<(MeshTime, Instant)>,
    pub ranks: Ranks,
    pub baseline: Baseline,
    has_dropped_setpoint: bool,
    /// The results of `is_active` and `get_commanded_power` that the controller has been told of.
    reported_effect: (bool, Option<Power>),
}

impl Flood {
    pub fn get_status(&self, now: Instant) -> Option<SetpointStatus> {
        self.newest.as_ref().map(|held| SetpointStatus {
            setpoint: held.signed.clone(),
            times: held.id.times,
            is_void: !self.permits_newest(),
            remaining_lifetime: self.compute_expiry(held) - now,
        })
    }

    pub fn get_time(&self) -> Option<MeshTime> {
        self.clock.map(|(time, _)| time)
    }

    fn compute_expiry(&self, held: &HeldSetpoint) -> Instant {
        let end_ms =
            (held.id.times.issued_at.0).saturating_add(held.signed.value.lifetime_ms.into());
        self.clock.map_or(Instant::default(), |(time, read_at)| {
            read_at + Duration::from_millis(end_ms.saturating_sub(time.0))
        })
    }

    fn get_newest_rank(&self) -> u64 {
        self.newest.as_ref().map_or(0, |held| held.id.times.rank)
    }

    fn discard_rank_ahead(&self, rank: u64) -> u64 {
        if is_rank_ahead(rank, self.get_time()) {
            0
        } else {
            rank
        }
    }

    /// Returns the lowest rank that neither the floor nor a release voids.
    fn get_min_rank(&self) -> u64 {
        (self.ranks.get_floor(self.get_time())).max(self.discard_rank_ahead(self.stop.sequence))
    }

    pub fn get_highest_rank(&self) -> u64 {
        let confirmed_rank = self.discard_rank_ahead(self.ranks.state.confirmed_rank);
        confirmed_rank
            .max(self.ranks.get_floor(self.get_time()))
            .max(self.get_newest_rank())
    }

    /// Returns the highest rank of a plain setpoint.
    pub fn get_plain_rank(&self) -> u64 {
        let plain = (self.newest.as_ref()).filter(|held| !held.signed.value.is_offset);
        (self.discard_rank_ahead(self.ranks.state.plain_rank))
            .max(plain.map_or(0, |held| held.id.times.rank))
    }

    /// For a node that holds the command. What it has taken while it was cut off has superseded nothing.
    pub fn confirm_newest_rank(&mut self) {
        let time = self.get_time();
        self.ranks.confirm_rank(self.get_newest_rank(), time);
        self.ranks.confirm_plain_rank(self.get_plain_rank(), time);
    }

    /// For a gateway that holds the command.
    /// Most sites have the newest setpoint, and one that was issued in this era covers the ranks of earlier eras.
    pub fn confirm_own_state(&mut self, id: NodeId, voters: GatewaySet, has_most_sites: bool) {
        let state = CommandState {
            control: self.get_control(),
            ..self.ranks.state
        };
        self.ranks.merge_state(id, state, voters, self.get_time());
        let issue_era = (self.newest.as_ref()).map(|held| held.id.times.issued_at.get_era());
        if let Some(time) = self.get_time().filter(|time| time.is_established())
            && has_most_sites
            && issue_era == Some(time.get_era())
        {
            self.ranks.state.verified_era = time.get_era();
        }
    }

    /// Whether a higher rank than `rank` may have been confirmed before a blackout.
    pub fn is_unverified(&self, rank: u64) -> bool {
        let is_renewed = rank == self.get_newest_rank()
            && self.ranks.state.verified_era == self.get_time().map_or(0, MeshTime::get_era);
        !is_renewed && (self.get_time()).is_some_and(|time| self.ranks.is_unverified(rank, time))
    }

    /// For a gateway. A manual setpoint counts while it is the newest, and for good once it is confirmed.
    pub fn get_control(&self) -> ControlChange {
        let manual = (self.newest.as_ref()).filter(|held| !held.signed.value.is_remote);
        let change = manual.map(|held| ControlChange {
            rank: held.id.times.rank,
            is_manual: true,
        });
        self.ranks.state.control.max(change.unwrap_or_default())
    }

    /// For a gateway.
    pub fn get_lockout(&self, now: Instant) -> SetpointFlags {
        let is_overridden = (self.get_setpoint_in_force(now)).is_some_and(|held| !held.is_offset);
        SetpointFlags::new(self.get_control().is_manual, is_overridden)
    }

    /// A gateway that was cut off may have taken such a setpoint without knowing of the one that locks it out.
    fn check_lockout(&self, setpoint: &Setpoint, id: SetpointId) -> Result<(), SetpointError> {
        let lockout = self.ranks.announced_lockout;
        if id.times.rank <= self.ranks.get_floor(self.get_time()) {
            Ok(())
        } else if setpoint.is_remote && lockout.is_remote() {
            Err(SetpointError::ManualControl)
        } else if setpoint.is_offset && lockout.is_offset() {
            Err(SetpointError::Overridden)
        } else {
            Ok(())
        }
    }

    fn permits_newest(&self) -> bool {
        self.newest.is_some()
            && !self.stop.is_stopped
            && self.get_newest_rank() >= self.get_min_rank()
    }

    /// Whether the fleet has been given a setpoint that no stop, release or floor voids.
    pub fn has_setpoint(&self) -> bool {
        self.permits_newest() && self.announced_stop_sequence < Some(self.stop.sequence)
    }

    /// Whether the batteries follow a command, which may be 0 W, and balance.
    pub fn is_active(&self) -> bool {
        self.has_setpoint()
            || (self.baseline.activates_fleet(self.stop)
                && self.announced_stop_sequence < Some(self.stop.sequence))
    }

    /// Returns whether the command has changed since the last call.
    pub fn take_clock_effect(&mut self, now: Instant) -> bool {
        let effect = (self.is_active(), self.get_commanded_power(now));
        std::mem::replace(&mut self.reported_effect, effect) != effect
    }

    pub fn apply_stop(&mut self, state: StopState) {
        if !self.stop.is_stopped {
            self.rank_at_stop = self.get_newest_rank();
        } else if !state.is_stopped && is_rank_ahead(state.sequence, self.get_time()) {
            // A release of another era hides the rank of this one.
            self.ranks
                .raise_floor(self.rank_at_stop + 1, self.get_time());
        }
        self.stop = state;
    }

    /// Whether any node may be following a setpoint. One that has reached this node during its stop shows that
    /// others have a release which this node lacks.
    pub fn may_be_active(&self, now: Instant) -> bool {
        self.newest.as_ref().is_some_and(|held| {
            let rank = held.id.times.rank;
            let follows_stop = rank > self.rank_at_stop && now < self.compute_expiry(held);
            rank >= self.get_min_rank() && (!self.stop.is_stopped || follows_stop)
        })
    }

    fn get_setpoint_in_force(&self, now: Instant) -> Option<&Setpoint> {
        self.newest
            .as_ref()
            .filter(|held| now < self.compute_expiry(held) && self.has_setpoint())
            .map(|held| &held.signed.value)
    }

    pub fn get_commanded_power(&self, now: Instant) -> Option<Power> {
        add_layers(
            self.baseline.get_power(self.stop),
            self.get_setpoint_in_force(now),
        )
    }

    /// The next time at which the command or its quorum changes by expiry.
    pub fn get_next_expiry(&self, now: Instant) -> Option<Instant> {
        let expiries = self.earlier_quorums.iter().map(|(_, until)| *until);
        expiries
            .chain(self.newest.as_ref().map(|held| self.compute_expiry(held)))
            .filter(|expiry| *expiry > now)
            .min()
    }

    /// Whether a component with the gateways `present` may deliver the command. It needs a majority
    /// under every setpoint that may still be in force somewhere. A provisional time ends as soon as the manifest's
    /// majority meets, so it holds the command only for a setpoint that names other gateways.
    pub fn has_quorum(
        &self,
        now: Instant,
        present: GatewaySet,
        parameters: &FleetParameters,
    ) -> bool {
        let newest = self
            .newest
            .as_ref()
            .filter(|held| now < self.compute_expiry(held));
        (newest.is_some() || self.get_time().is_none_or(MeshTime::is_established))
            && present.is_majority_of(
                newest.map_or(parameters.gateways, |held| held.signed.value.gateways),
            )
            && self
                .earlier_quorums
                .iter()
                .all(|(voters, until)| now >= *until || present.is_majority_of(*voters))
    }

    pub fn is_new(&self, id: SetpointId) -> bool {
        self.newest.as_ref().is_none_or(|held| id > held.id)
    }

    /// Verifies a setpoint, which `compact` encodes, and makes it the newest.
    pub fn accept(
        &mut self,
        now: Instant,
        signed: Signed<Setpoint>,
        compact: &CompactSetpoint,
        parameters: &FleetParameters,
    ) -> Result<(), SetpointError> {
        let setpoint = &signed.value;
        let id = (compact.get_id().filter(|id| !self.is_ahead(*id)))
            .ok_or(SetpointError::InvalidTimes)?;
        let signed_bytes = compact.extend_signed_bytes(setpoint.to_signed_bytes());
        if setpoint.fleet_id != parameters.fleet_id {
            return Err(SetpointError::WrongFleet);
        } else if !parameters.operator_keys.contains(&setpoint.operator_key) {
            return Err(SetpointError::UnknownOperator);
        } else if !(-MAX_SETPOINT_POWER..=MAX_SETPOINT_POWER).contains(&setpoint.power)
            || setpoint.lifetime_ms > MAX_SETPOINT_LIFETIME_MS
            || setpoint.gateways == GatewaySet::default()
        {
            return Err(SetpointError::OutOfRange);
        } else if !self.is_new(id) {
            return Err(SetpointError::Stale);
        }
        self.check_lockout(setpoint, id)?;
        if !is_valid_signature(signed_bytes, signed.signature, &setpoint.operator_key) {
            return Err(SetpointError::InvalidSignature);
        } else if !compact.is_conversion_valid(parameters) {
            return Err(SetpointError::InvalidTimes);
        }
        let compact = compact.clone();
        if let Some(old) = self.newest.replace(HeldSetpoint {
            signed,
            compact,
            id,
        }) {
            let (gateways, expires_at) = (old.signed.value.gateways, self.compute_expiry(&old));
            self.earlier_quorums.retain(|(_, until)| now < *until);
            match (self.earlier_quorums.iter_mut()).find(|(voters, _)| *voters == gateways) {
                Some((_, until)) => *until = expires_at.max(*until),
                None => self.earlier_quorums.push((gateways, expires_at)),
            }
        }
        self.take_clock_effect(now);
        Ok(())
    }

    fn is_ahead(&self, id: SetpointId) -> bool {
        is_rank_ahead(
            id.times.rank.max(id.times.issued_at.to_rank()),
            self.get_time(),
        )
    }

    /// Drops the newest setpoint if its key has been revoked, if it is locked out, or if it is ahead of a time that the
    /// node has taken since. Returns whether it did.
    pub fn drop_invalid_setpoint(&mut self, parameters: &FleetParameters) -> bool {
        let is_invalid = self.newest.as_ref().is_some_and(|held| {
            self.is_ahead(held.id)
                || self.check_lockout(&held.signed.value, held.id).is_err()
                || !(parameters.operator_keys).contains(&held.signed.value.operator_key)
        });
        self.has_dropped_setpoint |= is_invalid;
        self.newest.take_if(|_| is_invalid).is_some()
    }

    /// Whether every datagram must tell the neighbor that this node holds no setpoint.
    pub fn needs_setpoint(&self) -> bool {
        self.has_dropped_setpoint && self.newest.is_none()
    }

    /// Takes a peer's statement that it holds the setpoint `id`. One that this node has not verified may
    /// be of a revoked key, and then says nothing about the later setpoints with lower ranks.
    pub fn handle_acknowledgement(&self, peer: &mut PeerFloodState, id: SetpointId) {
        if !self.is_new(id) {
            peer.held = peer.held.max(Some(id));
        }
    }

    /// Whether the node holds a setpoint, and knows that the peer does too.
    pub fn is_shared_with(&self, peer: &PeerFloodState) -> bool {
        self.newest.is_some() && !self.is_awaiting_reply(peer)
    }

    pub fn is_awaiting_reply(&self, peer: &PeerFloodState) -> bool {
        self.newest
            .as_ref()
            .is_some_and(|held| peer.held < Some(held.id))
    }

    /// Returns the setpoint, or an acknowledgement if the peer already holds it.
    pub fn poll_frame(&self, peer: &mut PeerFloodState) -> Option<Frame<'static>> {
        let held = self
            .newest
            .as_ref()
            .filter(|held| peer.told != Some(held.id))?;
        peer.told = Some(held.id);
        Some(if self.is_awaiting_reply(peer) {
            Frame::Setpoint(held.compact.clone())
        } else {
            Frame::SetpointAcknowledgement(held.id)
        })
    }
}
