//! The newest signed setpoint, and its flooding to the neighbors.

use crate::wire::frame::{Frame, SetpointId};
use crate::wire::setpoint::CompactSetpoint;
use nexbridge_types::setpoint::{MAX_SETPOINT_LIFETIME_MS, MAX_SETPOINT_POWER};
use nexbridge_types::signed::{Signable, is_valid_signature};
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, Power, Setpoint, Signed, StopState,
};
use std::cmp::Ordering;
use std::time::Duration;

/// Honest nodes disagree about a setpoint's expiry by less than this, which covers unmeasured delays.
const MAX_EXPIRY_ERROR: Duration = Duration::from_secs(1);
/// The other neighbors' copies of a setpoint arrive within this time after the first. Its expiry is then final.
const EXPIRY_CORRECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds the lifetime of every setpoint that a gateway admits.
const SUPERSESSION_DURATION_MS: u64 = 60_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetpointError {
    #[error("the setpoint is for another fleet")]
    WrongFleet,
    #[error("the setpoint's operator_key is not in the manifest")]
    UnknownOperator,
    #[error("the setpoint's signature is invalid")]
    InvalidSignature,
    #[error("sequence {sequence} does not exceed the newest sequence, {newest_sequence}")]
    Stale { sequence: u64, newest_sequence: u64 },
    #[error(
        "power must be within ±10 TW, lifetime_ms at most {MAX_SETPOINT_LIFETIME_MS}, and gateways a nonempty set"
    )]
    OutOfRange,
}

#[derive(Clone, Debug)]
pub struct SetpointStatus {
    pub setpoint: Signed<Setpoint>,
    /// Zero once the setpoint has expired.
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

    /// Whether the neighbor has acknowledged a setpoint with at least `sequence`.
    pub fn holds_sequence(&self, sequence: u64) -> bool {
        self.held.is_some_and(|id| id.sequence >= sequence)
    }

    pub fn repeat_frame(&mut self) {
        self.told = None;
    }
}

struct HeldSetpoint {
    signed: Signed<Setpoint>,
    /// See [`CompactSetpoint::extension`].
    extension: Vec<u8>,
    id: SetpointId,
    accepted_at: Instant,
    /// By the lifetime that the neighbors state. It omits the time that a copy has spent in queues.
    expires_at: Instant,
}

#[derive(Default)]
pub struct Flood {
    pub stop: StopState,
    /// That of the newest setpoint when the node was stopped.
    sequence_at_stop: u64,
    /// The `stop.sequence` of the gateway that starts the epochs, while that is stopped. It also stops a site that
    /// cannot verify the stop yet, unless the site has a later release.
    pub announced_stop_sequence: Option<u64>,
    newest: Option<HeldSetpoint>,
    /// The gateway sets of superseded setpoints, with the time until which a node that has missed
    /// the newer ones may still apply them.
    earlier_quorums: Vec<(GatewaySet, Instant)>,
    /// A reading of the fleet clock, and when it was taken.
    pub clock: Option<(FleetTime, Instant)>,
    /// Whether most sites have used the time of `clock`.
    pub is_clock_established: bool,
    /// The newest setpoint of this gateway's previous process, until the node holds any.
    stored: Option<Signed<Setpoint>>,
    /// When the latest setpoint that the node has dropped with its key was issued.
    dropped_time: Option<FleetTime>,
    /// As the gateway that starts the epochs states it. Setpoints that were issued earlier have expired.
    pub superseded_before: Option<FleetTime>,
}

/// Returns the lifetime that `setpoint` has left at `time`. A node that introduces a setpoint into the mesh must
/// state no more, because a node without the fleet time knows only the lifetime that its neighbors state.
fn compute_remaining_ms(setpoint: &Setpoint, time: FleetTime) -> u32 {
    let age_ms = time.0.saturating_sub(setpoint.issued_at.0);
    u64::from(setpoint.lifetime_ms).saturating_sub(age_ms) as u32
}

impl Flood {
    pub fn get_status(&self, now: Instant) -> Option<SetpointStatus> {
        self.newest.as_ref().map(|held| SetpointStatus {
            setpoint: held.signed.clone(),
            remaining_lifetime: self.compute_expiry(held) - now,
        })
    }

    /// The signed times cover any delay. The stated lifetime covers a fleet time that is unknown or set back.
    fn compute_expiry(&self, held: &HeldSetpoint) -> Instant {
        let setpoint = &held.signed.value;
        if Some(setpoint.issued_at) < self.superseded_before {
            return held.accepted_at;
        }
        let end_ms = (setpoint.issued_at.0).saturating_add(setpoint.lifetime_ms.into());
        self.clock.map_or(held.expires_at, |(time, read_at)| {
            let remaining = Duration::from_millis(end_ms.saturating_sub(time.0));
            (read_at + remaining.min(held.expires_at - read_at)).min(held.expires_at)
        })
    }

    /// Takes the newest setpoint of an earlier process. It commands nothing unless an older one appears.
    pub fn restore_setpoint(&mut self, signed: Signed<Setpoint>) {
        self.stored = Some(signed);
    }

    /// Whether the fleet has been given a setpoint that no stop or release voids.
    pub fn has_setpoint(&self) -> bool {
        (self.newest.as_ref()).is_some_and(|held| self.stop.permits_setpoint(held.id.sequence))
            && self.announced_stop_sequence < Some(self.stop.sequence)
    }

    pub fn apply_stop(&mut self, state: StopState) {
        if !self.stop.is_stopped {
            self.sequence_at_stop = self.newest.as_ref().map_or(0, |held| held.id.sequence);
        }
        self.stop = state;
    }

    /// Whether any node may be following a setpoint. One that has reached this node during its stop shows that
    /// others have a release which this node lacks.
    pub fn may_be_active(&self, now: Instant) -> bool {
        self.newest.as_ref().is_some_and(|held| {
            let follows_stop =
                held.id.sequence > self.sequence_at_stop && now < self.compute_expiry(held);
            held.id.sequence >= self.stop.sequence && (!self.stop.is_stopped || follows_stop)
        })
    }

    pub fn get_commanded_power(&self, now: Instant) -> Option<Power> {
        self.newest
            .as_ref()
            .filter(|held| now < self.compute_expiry(held) && self.has_setpoint())
            .map(|held| held.signed.value.power)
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
    /// under every setpoint that may still be in force somewhere.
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
        present
            .is_majority_of(newest.map_or(parameters.gateways, |held| held.signed.value.gateways))
            && self
                .earlier_quorums
                .iter()
                .all(|(voters, until)| now >= *until || present.is_majority_of(*voters))
    }

    pub fn is_new(&self, id: SetpointId) -> bool {
        self.newest.as_ref().is_none_or(|held| id > held.id)
    }

    /// Accepts a setpoint from the operator. Repeating the newest one succeeds and renews nothing.
    pub fn submit(
        &mut self,
        now: Instant,
        time: Option<FleetTime>,
        signed: Signed<Setpoint>,
        parameters: &FleetParameters,
    ) -> Result<(), SetpointError> {
        let sequence = signed.value.sequence;
        if (self.newest.as_ref()).is_none_or(|held| held.id.sequence < sequence) {
            let remaining_ms = compute_remaining_ms(&signed.value, time.unwrap_or_default());
            self.accept(now, signed.clone(), &[], remaining_ms, parameters)?;
        }
        match self.newest.as_ref().filter(|held| held.signed != signed) {
            Some(held) => Err(SetpointError::Stale {
                sequence,
                newest_sequence: held.id.sequence,
            }),
            None => Ok(()),
        }
    }

    /// Verifies a setpoint for which `is_new` holds, and makes it the newest, unless the stored one is newer.
    pub fn accept(
        &mut self,
        now: Instant,
        signed: Signed<Setpoint>,
        extension: &[u8],
        remaining_lifetime_ms: u32,
        parameters: &FleetParameters,
    ) -> Result<(), SetpointError> {
        let setpoint = &signed.value;
        let signed_bytes = [&setpoint.to_signed_bytes(), extension].concat();
        if setpoint.fleet_id != parameters.fleet_id {
            return Err(SetpointError::WrongFleet);
        } else if !parameters.operator_keys.contains(&setpoint.operator_key) {
            return Err(SetpointError::UnknownOperator);
        } else if !(-MAX_SETPOINT_POWER..=MAX_SETPOINT_POWER).contains(&setpoint.power)
            || setpoint.lifetime_ms > MAX_SETPOINT_LIFETIME_MS
            || setpoint.gateways == GatewaySet::default()
        {
            return Err(SetpointError::OutOfRange);
        } else if !is_valid_signature(signed_bytes, signed.signature, &setpoint.operator_key) {
            return Err(SetpointError::InvalidSignature);
        }
        let mut remaining_lifetime = Duration::from_millis(remaining_lifetime_ms.into());
        // Otherwise a false lifetime would interrupt the power at each renewal, until a peer corrects it.
        if let Some(old) = &self.newest
            && old.signed.value.power == setpoint.power
            && old.signed.value.lifetime_ms <= setpoint.lifetime_ms
        {
            remaining_lifetime = remaining_lifetime.max(old.expires_at - now);
        }
        let expires_at =
            now + remaining_lifetime.min(Duration::from_millis(setpoint.lifetime_ms.into()));
        if let Some(old) = self.newest.replace(HeldSetpoint {
            id: SetpointId::from(&signed),
            signed,
            extension: extension.to_vec(),
            accepted_at: now,
            expires_at,
        }) {
            self.earlier_quorums.retain(|(_, until)| now < *until);
            match self
                .earlier_quorums
                .iter_mut()
                .find(|(voters, _)| *voters == old.signed.value.gateways)
            {
                Some((_, until)) => *until = old.expires_at.max(*until),
                None => self
                    .earlier_quorums
                    .push((old.signed.value.gateways, old.expires_at)),
            }
        }
        if let Some(stored) = self
            .stored
            .take()
            .filter(|stored| self.is_new(stored.into()))
        {
            let issued_at = stored.value.issued_at;
            // A provisional time may be slow, and then understates the age.
            let lifetime_ms = (self.clock)
                .map(|(time, read_at)| FleetTime(time.0 + (now - read_at).as_millis() as u64))
                .filter(|time| self.is_clock_established && issued_at <= *time)
                .map_or(0, |time| compute_remaining_ms(&stored.value, time));
            if self.accept(now, stored, &[], lifetime_ms, parameters)
                == Err(SetpointError::UnknownOperator)
            {
                self.record_dropped_time(issued_at);
            }
        }
        Ok(())
    }

    /// Compares a peer's expiry of the setpoint `id` with this node's, and adopts a later one. No signature
    /// covers `remaining_lifetime_ms`, so one relay could otherwise end the command for all nodes behind it.
    pub fn merge_expiry(
        &mut self,
        now: Instant,
        id: SetpointId,
        remaining_lifetime_ms: u32,
    ) -> Ordering {
        let is_correctable = |held: &&mut HeldSetpoint| {
            held.id == id && now - held.accepted_at <= EXPIRY_CORRECTION_TIMEOUT
        };
        let Some(held) = self.newest.as_mut().filter(is_correctable) else {
            return Ordering::Equal;
        };
        let lifetime = Duration::from_millis(held.signed.value.lifetime_ms.into());
        let peer_expiry = (now + Duration::from_millis(remaining_lifetime_ms.into()))
            .min(held.accepted_at + lifetime);
        if peer_expiry - held.expires_at.max(now) > MAX_EXPIRY_ERROR {
            held.expires_at = peer_expiry;
            Ordering::Greater
        } else if held.expires_at - peer_expiry > MAX_EXPIRY_ERROR {
            Ordering::Less
        } else {
            Ordering::Equal
        }
    }

    /// Drops the newest setpoint if its key has been revoked, so that a stolen key cannot block the
    /// fleet with a huge sequence. Returns whether it did.
    pub fn drop_revoked_setpoint(&mut self, parameters: &FleetParameters) -> bool {
        let is_revoked = |held: &mut HeldSetpoint| {
            !(parameters.operator_keys).contains(&held.signed.value.operator_key)
        };
        let Some(held) = self.newest.take_if(is_revoked) else {
            return false;
        };
        self.record_dropped_time(held.signed.value.issued_at);
        true
    }

    fn record_dropped_time(&mut self, issued_at: FleetTime) {
        let time = self
            .clock
            .map_or(issued_at, |(time, _)| time.min(issued_at));
        self.dropped_time = Some(time);
        // An earlier setpoint can arrive before the next announcement does.
        self.superseded_before = self.superseded_before.max(self.dropped_time);
    }

    /// Returns the `superseded_before` for a gateway to announce. The signature of a revoked key can no longer
    /// show that its setpoint has replaced the earlier ones.
    pub fn find_supersession_time(&self, time: FleetTime) -> Option<FleetTime> {
        let recent = FleetTime(time.0.saturating_sub(SUPERSESSION_DURATION_MS))..=time;
        let times = self.dropped_time.into_iter().chain(self.superseded_before);
        times.filter(|time| recent.contains(time)).max()
    }

    /// Whether every datagram must tell the neighbor that this node holds no setpoint.
    pub fn needs_setpoint(&self) -> bool {
        self.dropped_time.is_some() && self.newest.is_none()
    }

    /// Takes a peer's statement that it holds the setpoint `id`. One that this node has not verified may
    /// be of a revoked key, and then says nothing about the later setpoints with lower sequences.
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
    pub fn poll_frame(
        &self,
        arrival: Instant,
        peer: &mut PeerFloodState,
    ) -> Option<Frame<'static>> {
        let held = self
            .newest
            .as_ref()
            .filter(|held| peer.told != Some(held.id))?;
        peer.told = Some(held.id);
        Some(if self.is_awaiting_reply(peer) {
            Frame::Setpoint {
                setpoint: CompactSetpoint::new(&held.signed, &held.extension),
                remaining_lifetime_ms: (held.expires_at - arrival).as_millis() as u32,
            }
        } else {
            Frame::SetpointAcknowledgement(held.id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest, build_setpoint};

    fn get_stated_lifetime_ms(flood: &Flood, now: Instant) -> u32 {
        let Some(Frame::Setpoint {
            remaining_lifetime_ms,
            ..
        }) = flood.poll_frame(now, &mut PeerFloodState::default())
        else {
            panic!("the frame is no setpoint");
        };
        remaining_lifetime_ms
    }

    #[test]
    fn gateway_states_only_the_lifetime_that_a_submitted_setpoint_has_left() {
        let setpoint = build_setpoint(1, 0);
        let (mut flood, time) = (Flood::default(), FleetTime(setpoint.issued_at.0 + 7_000));
        let (now, signed) = (Instant(1_000_000), Signed::new(setpoint, &OPERATOR_SECRET));
        flood
            .submit(now, Some(time), signed, &build_manifest(0).parameters)
            .unwrap();
        assert_eq!(get_stated_lifetime_ms(&flood, now), 3_000);
    }

    #[test]
    fn restarted_gateway_states_only_the_lifetime_that_its_stored_setpoint_has_left() {
        let sign_setpoint = |sequence, power_w| {
            let setpoint = Setpoint {
                power: Power(power_w),
                ..build_setpoint(sequence, 50_000)
            };
            Signed::new(setpoint, &OPERATOR_SECRET)
        };
        for (time_ms, is_clock_established, expected_ms) in [
            (56_000, true, 3_000),
            (70_000, true, 0),
            (40_000, true, 0),
            (51_000, false, 0),
        ] {
            let mut flood = Flood {
                clock: Some((FleetTime(time_ms), Instant(0))),
                is_clock_established,
                ..Flood::default()
            };
            flood.restore_setpoint(sign_setpoint(2, 2));
            let (now, parameters) = (Instant(1_000_000), build_manifest(0).parameters);
            (flood.accept(now, sign_setpoint(1, 1), &[], 0, &parameters)).unwrap();
            assert_eq!(get_stated_lifetime_ms(&flood, now), expected_ms);
        }
    }

    /// A known issue: the setpoint is dropped while the fleet time is 60 s fast, and the time then steps back.
    #[test]
    #[should_panic(expected = "it ends the setpoints of the following minute")]
    fn key_removal_under_a_fast_time_ends_no_later_setpoint() {
        let mut flood = Flood {
            clock: Some((FleetTime(160_000), Instant(0))),
            ..Flood::default()
        };
        flood.record_dropped_time(FleetTime(159_000));
        flood.clock = Some((FleetTime(105_000), Instant(5_000_000)));
        let time = flood.find_supersession_time(FleetTime(160_000));
        assert!(
            time <= Some(FleetTime(105_000)),
            "it ends the setpoints of the following minute"
        );
    }

    #[test]
    fn peer_extends_an_expiry_only_on_arrival_and_within_the_signed_lifetime() {
        let signed = Signed::new(build_setpoint(1, 0), &OPERATOR_SECRET);
        let (id, parameters) = (SetpointId::from(&signed), build_manifest(0).parameters);
        for (first_ms, delay_ms, second_ms, expected_order, expected_ms) in [
            (0, 100, 9_900, Ordering::Greater, 9_900),
            (0, 100, u32::MAX, Ordering::Greater, 9_900),
            (10_000, 100, 0, Ordering::Less, 9_900),
            (10_000, 2_000, 10_000, Ordering::Equal, 8_000),
            (10_000, 10_000, 10_000, Ordering::Equal, 0),
            (0, 3_001, 10_000, Ordering::Equal, 0),
        ] {
            let mut flood = Flood::default();
            flood
                .accept(Instant(0), signed.clone(), &[], first_ms, &parameters)
                .unwrap();
            let now = Instant(0) + Duration::from_millis(delay_ms);
            let order = flood.merge_expiry(now, id, second_ms);
            let remaining_ms = flood
                .get_status(now)
                .unwrap()
                .remaining_lifetime
                .as_millis();
            assert_eq!((order, remaining_ms), (expected_order, expected_ms));
        }
    }
}
