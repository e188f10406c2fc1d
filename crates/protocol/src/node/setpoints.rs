//! How a setpoint enters a node, and how far it has spread among the gateways.

use super::Node;
use crate::flood::PeerFloodState;
use crate::wire::setpoint::CompactSetpoint;
use crate::{BaselineStatus, CommandState, ControlChange, SetpointError, SetpointStatus};
use nexbridge_types::baseline::HeldBaseline;
use nexbridge_types::{GatewaySet, Instant, MeshTime, Power, Setpoint, SetpointTimes, Signed};

/// A sequence in fleet time that exceeds that of the same command by less than this renews it.
const MAX_RENEWAL_STEP: u64 = MeshTime::RANKS_PER_MS / 2;
/// A client signs a new command at most this long after the time in its sequence.
const MAX_SIGNING_DELAY_MS: u64 = 100;

impl Node {
    /// The newest setpoint that the node has seen, expired or not.
    pub fn get_setpoint(&self, now: Instant) -> Option<SetpointStatus> {
        self.command.flood.get_status(now)
    }

    /// `None` unless a setpoint is in force or the baseline runs.
    pub fn get_commanded_power(&self, now: Instant) -> Option<Power> {
        self.command.flood.get_commanded_power(now)
    }

    /// Returns the highest rank of a setpoint that this gateway knows of.
    pub fn get_highest_rank(&self) -> u64 {
        self.command.flood.get_highest_rank()
    }

    /// Returns the highest rank of a plain setpoint that this gateway knows of.
    pub fn get_plain_rank(&self) -> u64 {
        self.command.flood.get_plain_rank()
    }

    /// For a gateway: returns the rank of the hand-back, unless a manual setpoint has control.
    pub fn get_hand_back_rank(&self) -> Option<u64> {
        let control = self.command.flood.get_control();
        (!control.is_manual).then_some(control.rank)
    }

    /// For a gateway: whether [`Self::get_plain_rank`] covers the ranks from `rank` up to the highest. That takes an offset
    /// with the highest rank which a gateway majority has acknowledged, because each acknowledgement comes with its sender's ranks.
    pub fn is_plain_rank_complete(&self, now: Instant, rank: u64) -> bool {
        let is_acknowledged = |newest: SetpointStatus| {
            newest.setpoint.value.is_offset
                && newest.times.rank == self.get_highest_rank()
                && self.has_quorum(now, self.list_setpoint_holders(newest.times))
        };
        self.get_setpoint(now).is_some_and(is_acknowledged)
            && !self.command.flood.is_unverified(rank)
    }

    /// For a gateway: whether remote setpoints are locked out. A hand-back ends that with the next announcement.
    pub fn is_control_manual(&self) -> bool {
        let flood = &self.command.flood;
        flood.get_control().is_manual || flood.ranks.announced_lockout.is_remote()
    }

    /// For a gateway: whether offsets are locked out. That ends with the first announcement after the plain setpoint.
    pub fn is_overridden(&self, now: Instant) -> bool {
        let flood = &self.command.flood;
        flood.get_lockout(now).is_offset() || flood.ranks.announced_lockout.is_offset()
    }

    pub fn get_baseline(&self, now: Instant) -> BaselineStatus {
        let flood = &self.command.flood;
        (flood.baseline).build_status(flood.stop, self.get_stated_time(now))
    }

    pub(super) fn apply_baseline(&mut self, now: Instant, held: HeldBaseline) {
        self.command.flood.baseline.set_order(now, held);
        self.review_setpoint(now);
    }

    /// Gives a gateway the operator's hand-back with `rank`. Returns false if a later manual setpoint has control.
    pub fn hand_back_control(&mut self, rank: u64) -> bool {
        let flood = &mut self.command.flood;
        let change = ControlChange {
            rank,
            is_manual: false,
        };
        flood.ranks.merge_control(change, flood.get_time());
        !flood.get_control().is_manual
    }

    /// A gateway's neighbor stores its state while a gateway is absent, because one old disk could then hide a rank from a majority.
    pub fn must_store_command_state(&self) -> bool {
        let lacks_gateway = (self.command.get_newest_lease()).is_some_and(|lease| {
            lease.has_quorum && lease.gateways != self.manifest.parameters.gateways
        });
        self.manifest.member.id.is_gateway()
            || (lacks_gateway
                && (self.neighbors.iter()).any(|other| other.link.peer.id.is_gateway()))
    }

    pub fn get_command_state(&self) -> CommandState {
        self.command.flood.ranks.state
    }

    /// Takes that of an earlier process, so that no setpoint returns which was superseded then.
    pub fn restore_command_state(&mut self, state: CommandState) {
        let ranks = &mut self.command.flood.ranks;
        ranks.state = state;
        // A site takes a floor only from a gateway's signature.
        if self.manifest.member.id.is_gateway() {
            ranks.raise_floor(state.confirmed_rank, None);
        }
    }

    /// Returns the mesh times of `setpoint`, or `None` if it has fleet times and the node has no time. A renewal
    /// follows the rank of its command, whatever anchor has been set since.
    pub fn find_setpoint_times(&self, now: Instant, setpoint: &Setpoint) -> Option<SetpointTimes> {
        let (sequence, issued_at_ms) = (setpoint.sequence, setpoint.issued_at_ms);
        if let Some(times) = SetpointTimes::from_signed_fields(sequence, issued_at_ms) {
            return Some(times);
        }
        let held = self.get_setpoint(now);
        if let Some(held) = held
            .as_ref()
            .filter(|held| held.setpoint.value == *setpoint)
        {
            return Some(held.times);
        }
        let renewed_rank = held.and_then(|held| {
            let step = sequence.checked_sub(held.setpoint.value.sequence)?;
            (step < MAX_RENEWAL_STEP && held.setpoint.value.has_same_command(setpoint))
                .then(|| held.times.rank.saturating_add(step))
        });
        let utc = self.get_stated_time(now)?.utc;
        let lag = MeshTime(utc.lag_ms);
        // A fleet time that occurs twice ranks only a command that is given now. Any other may be of the first pass.
        let given_ms = MeshTime::from_rank(sequence).0;
        let is_ambiguous = given_ms < utc.repeated_until.0
            && given_ms.saturating_add(MAX_SIGNING_DELAY_MS) < issued_at_ms;
        let converted_rank = if is_ambiguous {
            0
        } else {
            sequence.saturating_add(lag.to_rank())
        };
        Some(SetpointTimes {
            rank: renewed_rank.unwrap_or(converted_rank),
            issued_at: MeshTime(issued_at_ms.saturating_add(lag.0)),
        })
    }

    /// Verifies the operator's setpoint and floods it. Only a gateway takes one with fleet times. Repeating the
    /// newest one succeeds and renews nothing.
    pub fn submit_setpoint(
        &mut self,
        now: Instant,
        signed: Signed<Setpoint>,
    ) -> Result<(), SetpointError> {
        self.detect_pause(now);
        if (self.get_setpoint(now)).is_some_and(|held| held.setpoint == signed) {
            return Ok(());
        }
        let mut compact = CompactSetpoint::new(&signed, &[]);
        if compact.get_id().is_none()
            && let Some(times) = self.find_setpoint_times(now, &signed.value)
            && let Some(index) = self.manifest.member.id.get_gateway_index()
            && let Some(secret) = &self.rounds.secret
        {
            compact.add_conversion(times, index, secret);
        }
        let flood = &mut self.command.flood;
        let is_unverified = (compact.get_id()).is_some_and(|id| flood.is_unverified(id.times.rank));
        let outcome = if is_unverified {
            Err(SetpointError::UnverifiedRank)
        } else {
            flood.accept(now, signed, &compact, &self.manifest.parameters)
        };
        match outcome {
            Ok(()) => self.handle_new_setpoint(now),
            Err(_) => self.counters.rejected_setpoints += 1,
        }
        outcome
    }

    /// Must follow every change of the mesh time, the floor, the lease, the baseline or the manifest.
    pub(super) fn review_setpoint(&mut self, now: Instant) {
        let (flood, parameters) = (&mut self.command.flood, &self.manifest.parameters);
        flood.clock = self.rounds.clock.get_time(now).map(|time| (time, now));
        if flood.drop_invalid_setpoint(parameters) {
            for neighbor in &mut self.neighbors {
                neighbor.flood = PeerFloodState::default();
            }
        }
        (flood.baseline).update_power(now, self.rounds.clock.get_stated_time(now));
        if flood.take_clock_effect(now) {
            let is_baseline_running = flood.baseline.get_power(flood.stop).is_some();
            self.command.handle_setpoint(now);
            if is_baseline_running {
                (self.rounds).handle_command(now, &self.command, parameters);
            }
        }
        self.confirm_rank(now);
    }

    pub(super) fn confirm_rank(&mut self, now: Instant) {
        let lease = self.command.get_newest_lease();
        let Some(lease) = lease.filter(|lease| lease.has_quorum && now < lease.get_end()) else {
            return;
        };
        let (id, parameters) = (self.manifest.member.id, &self.manifest.parameters);
        let has_most_sites = id.is_gateway() && lease.counts_most_sites(parameters);
        self.command.flood.confirm_newest_rank();
        if id.is_gateway() {
            (self.command.flood).confirm_own_state(id, parameters.gateways, has_most_sites);
        }
    }

    /// Whether a component with the gateways `present` may deliver this node's newest setpoint.
    pub fn has_quorum(&self, now: Instant, present: GatewaySet) -> bool {
        (self.command.flood).has_quorum(now, present, &self.manifest.parameters)
    }

    /// Returns this gateway and its neighbors that have acknowledged the setpoint with `times`, or a later one.
    pub fn list_setpoint_holders(&self, times: SetpointTimes) -> GatewaySet {
        (self.neighbors.iter())
            .filter(|neighbor| neighbor.flood.holds_setpoint(times))
            .map(|neighbor| neighbor.link.peer.id)
            .chain([self.manifest.member.id])
            .collect()
    }
}
