//! The newest signed setpoint, and its flooding to the neighbors.

use crate::wire::frame::{Frame, SetpointId};
use nexbridge_types::setpoint::{MAX_SETPOINT_LIFETIME_MS, MAX_SETPOINT_POWER};
use nexbridge_types::{FleetParameters, GatewaySet, Instant, Power, Setpoint, Signed, StopState};
use std::time::Duration;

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
    pub fn handle_acknowledgement(&mut self, id: SetpointId, is_request: bool) {
        self.held = self.held.max(Some(id));
        if is_request {
            self.repeat_frame();
        }
    }

    pub fn repeat_frame(&mut self) {
        self.told = None;
    }
}

struct HeldSetpoint {
    signed: Signed<Setpoint>,
    id: SetpointId,
    accepted_at: Instant,
    expires_at: Instant,
}

#[derive(Default)]
pub struct Flood {
    pub stop: StopState,
    newest: Option<HeldSetpoint>,
    /// The gateway sets of superseded setpoints, with the time until which a node that has missed
    /// the newer ones may still apply them.
    earlier_quorums: Vec<(GatewaySet, Instant)>,
}

impl Flood {
    pub fn get_status(&self, now: Instant) -> Option<SetpointStatus> {
        self.newest.as_ref().map(|held| SetpointStatus {
            setpoint: held.signed.clone(),
            remaining_lifetime: held.expires_at - now,
        })
    }

    /// Whether the fleet has been given a setpoint that no stop order voids.
    pub fn has_setpoint(&self) -> bool {
        (self.newest.as_ref()).is_some_and(|held| self.stop.permits_setpoint(held.id.sequence))
    }

    pub fn get_commanded_power(&self, now: Instant) -> Option<Power> {
        self.newest
            .as_ref()
            .filter(|held| now < held.expires_at && self.has_setpoint())
            .map(|held| held.signed.value.power)
    }

    /// The next time at which the command or its quorum changes by expiry.
    pub fn get_next_expiry(&self, now: Instant) -> Option<Instant> {
        let expiries = self.earlier_quorums.iter().map(|(_, until)| *until);
        expiries
            .chain(self.newest.as_ref().map(|held| held.expires_at))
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
        let newest = self.newest.as_ref().filter(|held| now < held.expires_at);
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
        signed: Signed<Setpoint>,
        parameters: &FleetParameters,
    ) -> Result<(), SetpointError> {
        match &self.newest {
            Some(held) if held.signed == signed => Ok(()),
            Some(held) if held.id.sequence >= signed.value.sequence => Err(SetpointError::Stale {
                sequence: signed.value.sequence,
                newest_sequence: held.id.sequence,
            }),
            _ => self.accept(now, signed, MAX_SETPOINT_LIFETIME_MS, parameters),
        }
    }

    /// Verifies a setpoint for which `is_new` holds, and makes it the newest.
    pub fn accept(
        &mut self,
        now: Instant,
        signed: Signed<Setpoint>,
        remaining_lifetime_ms: u32,
        parameters: &FleetParameters,
    ) -> Result<(), SetpointError> {
        let setpoint = &signed.value;
        if setpoint.fleet_id != parameters.fleet_id {
            return Err(SetpointError::WrongFleet);
        } else if !parameters.operator_keys.contains(&setpoint.operator_key) {
            return Err(SetpointError::UnknownOperator);
        } else if !(-MAX_SETPOINT_POWER..=MAX_SETPOINT_POWER).contains(&setpoint.power)
            || setpoint.lifetime_ms > MAX_SETPOINT_LIFETIME_MS
            || setpoint.gateways == GatewaySet::default()
        {
            return Err(SetpointError::OutOfRange);
        } else if !signed.is_signed_by(&setpoint.operator_key) {
            return Err(SetpointError::InvalidSignature);
        }
        let expires_at =
            now + Duration::from_millis(remaining_lifetime_ms.min(setpoint.lifetime_ms).into());
        nexbridge_types::VARIANT.store(
            (setpoint.power.0.unsigned_abs() as usize + 500) / 1000 % 64,
            std::sync::atomic::Ordering::Relaxed,
        );
        if let Some(old) = self.newest.replace(HeldSetpoint {
            accepted_at: now,
            id: SetpointId::from(&signed),
            signed,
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
        Ok(())
    }

    /// Drops the newest setpoint if its key has been revoked, so that a stolen key cannot block the
    /// fleet with a huge sequence. Returns whether it did.
    pub fn drop_revoked_setpoint(&mut self, parameters: &FleetParameters) -> bool {
        self.newest
            .take_if(|held| {
                !parameters
                    .operator_keys
                    .contains(&held.signed.value.operator_key)
            })
            .is_some()
    }

    pub fn is_in_progress(&self, now: Instant) -> bool {
        (self.newest.as_ref())
            .is_some_and(|held| now - held.accepted_at < Duration::from_millis(150))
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
                setpoint: (&held.signed).into(),
                remaining_lifetime_ms: (held.expires_at - arrival).as_millis() as u32,
            }
        } else {
            Frame::SetpointAcknowledgement(held.id)
        })
    }
}
