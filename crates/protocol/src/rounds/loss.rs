//! What the sites of one loss still deliver, and until when. `journal/takeover.md` has the reasoning.
//!
//! A dead, a paused and a cut-off site all hold their last power until about one revert timeout after the last
//! renewal that an announcement has confirmed. So the survivors need not tell them apart: each loss is a [`Hold`].

use super::finished_epoch::{FinishedEpoch, get_capacity, is_major_loss};
use super::history::{FaultWindow, History, widen_range};
use super::ramp_down::LostRamps;
use super::silences::Silence;
use crate::command::HeldLease;
use crate::wire::lanes::MissingPower;
use nexbridge_dispatch::{Hold, INSTANT_MARGIN, LeaseTiming, MAX_TRANSIENT};
use nexbridge_types::{Energy, Instant, Power};

/// An initiator without a gateway majority stops its side within a period and this many latencies of the last
/// announcement that both sides have heard. They cover an epoch that meets the split, and the flood of its result.
const SUCCESSION_LATENCY_COUNT: u32 = 3;

#[derive(Clone, Copy)]
pub struct PreviousResult {
    capacity: Energy,
    membership_digest: i32,
    pub window: FaultWindow,
}

pub struct Loss {
    pub hold: Hold,
    /// What the leases assign to the sites.
    pub missing_power: MissingPower,
    /// The lowest and the highest command whose power they may hold.
    held_commands: [Power; 2],
    /// The last one that all of them have certainly followed.
    followed_command: Power,
    capacity_share: f64,
    /// `None` for a hold of an earlier term, which keeps its stated ramp.
    ramps: Option<LostRamps>,
    /// When the grid meter has given the power.
    pub metered_at: Option<Instant>,
    /// Whether that differs from the power that the commands give.
    is_corrected: bool,
    /// The announcement of the first result that omits the sites.
    pub leased_at: Option<Instant>,
    /// Whether the sites have a gateway or have only withdrawn. Only the old result allows for both answers.
    pub may_hear_commands: bool,
    /// The result before the loss. `None` if the loss is that of the command.
    pub previous: Option<PreviousResult>,
    /// Whether a change of the command needs a switch at once. It is public, so it may affect an announcement's time.
    pub is_major: bool,
    /// Whether the sites' power endangers the tolerance. It depends on charge levels.
    is_significant: bool,
    /// An upper bound of the hold's end. Unlike that, it depends on no charge level.
    pub ended_at: Instant,
    /// Whether a later total has counted exactly the sites of `previous`.
    pub has_returned: bool,
    /// As announced.
    pub switch_at: Option<Instant>,
}

impl Loss {
    /// Returns the loss of the sites of `basis` that `epoch` omits.
    pub fn from_total(epoch: &FinishedEpoch, basis: &HeldLease, evidence: &Evidence) -> Self {
        let (history, gathered) = (evidence.history, &epoch.gathered);
        let window = estimate_fault_window(epoch, evidence);
        let has_only_withdrawn = epoch.explains_by_withdrawals(0);
        // Sites that have withdrawn follow every command.
        let followed_until = if has_only_withdrawn {
            window.silent_from
        } else {
            // A setpoint reaches a site no later than an epoch that starts after it.
            (window.heard_until - epoch.get_flood_time()).max(evidence.confirmed_at)
        };
        let (commanded_at, command) = history.find_command(window.silent_from);
        let last_write = (history.find_last_write(window))
            .max(commanded_at + epoch.get_flood_time())
            .min(window.silent_from);
        let lease_ends =
            (history.find_lease_ends(window)).unwrap_or(basis.times.end..=basis.times.end);
        let renewal =
            (history.find_lease(window.heard_until).unwrap_or(basis)).get_confirmed_renewal();
        // The previous total has the timers of the lost sites too. Without one, the survivors' timers stand for them.
        let previous_classes = (evidence.previous).map(|previous| previous.gathered.timer_classes);
        let revert_window = gathered
            .timer_classes
            .find_window(previous_classes.unwrap_or_default());
        let mut lease_end = *lease_ends.end();
        if basis.has_quorum && epoch.lacks_initiator_of(basis) {
            // It may be running, and renews its side's leases until it has a result.
            let LeaseTiming { period, latency } = basis.timing;
            lease_end =
                lease_end.max(basis.announced_at + period + latency * SUCCESSION_LATENCY_COUNT);
        }
        let final_ramp_duration = basis.times.final_ramp_duration;
        let last_step = lease_end + final_ramp_duration.saturating_sub(basis.times.step_interval);
        let mut hold = Hold {
            id: (gathered.result.sequence % u32::from(u8::MAX)) as u8 + 1,
            command,
            earliest_end: (renewal + revert_window.earliest).min(*lease_ends.start()),
            latest_end: (last_write + revert_window.latest).max(last_step),
            ..Hold::default()
        };
        let mut ended_at =
            (window.silent_from + revert_window.latest).max(lease_end + final_ramp_duration);
        if has_only_withdrawn && let Some(lease) = history.get_newest_lease() {
            // They hear the lease that omits them, so any instant that it reaches in time is certain.
            ended_at = lease.times.end;
            (hold.earliest_end, hold.latest_end) = (ended_at, ended_at);
        }
        let (totals, membership_digest) =
            (evidence.previous).map_or((&basis.totals, basis.membership_digest), |previous| {
                let result = &previous.gathered.result;
                (&result.totals, result.membership_digest)
            });
        let lost_gateway_count = (basis.gateways.0 & !gathered.result.gateways.0).count_ones();
        let mut loss = Self {
            hold,
            missing_power: MissingPower::default(),
            followed_command: history.find_command(followed_until).1,
            held_commands: history.find_command_range(followed_until..=window.silent_from),
            capacity_share: epoch.compute_lost_share(),
            ramps: (evidence.previous).map(|previous| LostRamps::from_totals(previous, epoch)),
            metered_at: None,
            is_corrected: false,
            leased_at: None,
            may_hear_commands: lost_gateway_count > 0 || has_only_withdrawn,
            previous: Some(PreviousResult {
                capacity: get_capacity(totals),
                membership_digest,
                window,
            }),
            is_major: true,
            is_significant: true,
            ended_at,
            has_returned: false,
            switch_at: None,
        };
        loss.set_missing_power(epoch.measure_missing_power(basis));
        loss
    }

    /// For a step that the sites may have missed, the survivors count on no more than those sites' capacity share, since
    /// P1 has them follow it with at least their own.
    pub fn set_missing_power(&mut self, missing_power: MissingPower) {
        let followed_power = missing_power.interpolate(self.followed_command);
        let powers = self.held_commands.map(|command| {
            let step = (command - self.followed_command).0.abs() as f64;
            let max_change = Power((self.capacity_share * step) as i64);
            (missing_power.interpolate(command))
                .clamp(followed_power - max_change, followed_power + max_change)
        });
        (self.missing_power, self.hold) = (missing_power, self.hold.with_powers(powers));
        (self.metered_at, self.is_corrected) = (None, false);
    }

    /// Returns the powers at the lowest and the highest command that the sites may hold.
    pub fn list_step_powers(&self) -> [Power; 2] {
        (self.held_commands).map(|command| self.missing_power.interpolate(command))
    }

    /// Whether the command has changed at about the time of the fault.
    pub fn may_hold_partial_step(&self) -> bool {
        self.held_commands[0] != self.held_commands[1]
    }

    /// Takes the `power` that the grid meter shows, which needs a switch of its own.
    pub fn set_metered_power(&mut self, now: Instant, power: Power) {
        self.hold = self.hold.with_powers([power; 2]);
        (self.metered_at, self.is_corrected, self.switch_at) = (Some(now), true, None);
        self.is_significant = true;
        self.update_ramp_down();
    }

    fn update_ramp_down(&mut self) {
        if let Some(ramps) = &self.ramps {
            self.hold.ramp_down = ramps.compute_ramp_down(self.hold.get_magnitude());
        }
    }

    /// Returns from when the sites deliver nothing. It depends on charge levels.
    pub fn get_idle_time(&self) -> Instant {
        self.ended_at.max(self.hold.get_idle_time())
    }

    /// Adds the uncertainty of `other`, whose sites have replaced some of this loss's.
    pub fn include_loss(&mut self, other: &Self) {
        self.hold.latest_end = self.hold.latest_end.max(other.hold.latest_end);
        self.ended_at = self.ended_at.max(other.ended_at);
        self.held_commands = other
            .held_commands
            .into_iter()
            .fold(self.held_commands, widen_range);
    }

    /// Returns the loss of the gateway majority. The component then stops before the majority can take over.
    pub fn from_minority(epoch: &FinishedEpoch, evidence: &Evidence) -> Self {
        let window = estimate_fault_window(epoch, evidence);
        let ends = evidence.history.find_lease_ends(window);
        let end = ends.map_or(epoch.started_at, |ends| *ends.start());
        let hold = Hold {
            earliest_end: end,
            latest_end: end,
            ..Hold::default()
        };
        Self {
            leased_at: None,
            is_major: true,
            is_significant: true,
            switch_at: None,
            ..Self::from_hold(hold, end)
        }
    }

    /// Continues a `hold` of an earlier term's lease of `announced_at`, whose switch is announced.
    pub fn from_hold(hold: Hold, announced_at: Instant) -> Self {
        Self {
            hold,
            missing_power: MissingPower::default(),
            held_commands: [hold.command; 2],
            followed_command: hold.command,
            capacity_share: 0.0,
            ramps: None,
            metered_at: None,
            is_corrected: false,
            leased_at: Some(announced_at),
            may_hear_commands: true,
            previous: None,
            is_major: false,
            is_significant: false,
            ended_at: hold.latest_end,
            has_returned: false,
            switch_at: Some(announced_at),
        }
    }

    pub fn is_leased_before(&self, epoch: &FinishedEpoch) -> bool {
        self.leased_at.is_some_and(|time| time <= epoch.started_at)
    }

    /// Takes the newest total, which may count the sites again.
    pub fn review_size(&mut self, epoch: &FinishedEpoch) {
        let totals = &epoch.gathered.result.totals;
        self.is_major &= match self.previous {
            None => !epoch.has_quorum,
            Some(previous) if self.is_leased_before(epoch) => {
                is_major_loss(previous.capacity, totals)
            }
            Some(_) => epoch.has_major_loss(),
        };
        if (self.previous).is_some_and(|previous| {
            previous.membership_digest == epoch.gathered.result.membership_digest
        }) {
            self.has_returned = true;
            self.set_missing_power(MissingPower::default());
        }
        if let Some(ramps) = &mut self.ramps {
            ramps.subtract_returned_sites(epoch);
        }
        self.update_ramp_down();
        let target = if epoch.has_quorum {
            self.hold.command
        } else {
            Power::ZERO
        };
        let powers = self.missing_power.powers.map(|power| Power(power.0.abs()));
        let power = (powers.into_iter().filter(|_| self.is_major))
            .fold(self.hold.get_magnitude(), Power::max);
        // The loss of the command has no power of its own.
        self.is_significant =
            self.is_major && self.previous.is_none() || totals.is_significant_error(power, target);
    }

    /// Returns the start of the switch that an announcement is to state for this loss. One that starts before
    /// `urgent_start` cannot be replaced in time. After a major loss the sum is far off by its due time, so each site
    /// then switches on arrival instead of waiting for the others.
    pub fn find_switch_time(
        &self,
        now: Instant,
        command: Power,
        urgent_start: Instant,
    ) -> Option<Instant> {
        let earliest = if self.is_major && self.is_significant {
            now
        } else {
            urgent_start
        };
        let time = self.find_due_time(now, command).max(earliest);
        // Sites that have returned switch with the others.
        let may_advance = self.hold.get_magnitude() != Power::ZERO || self.is_outdated(command);
        let is_replaced = |announced: Instant| {
            announced > urgent_start || may_advance && time + INSTANT_MARGIN < announced
        };
        (self.leased_at.is_some()
            && (self.is_major || self.is_significant)
            && self.switch_at.is_none_or(is_replaced))
        .then_some(time)
    }

    /// Returns from when the previous result gives the wrong sum.
    fn find_due_time(&self, now: Instant, command: Power) -> Instant {
        if self.is_corrected || self.is_outdated(command) {
            return now;
        }
        if !self.may_hear_commands {
            return self.hold.find_first_change(command);
        }
        // The previous result presumes that they have heard the command.
        let power = self.missing_power.interpolate(command);
        let end = self.hold.with_powers([power; 2]).get_end(command);
        // Either error then leaves the range of the commands, which must not outlast the transient of a fault.
        match self.previous {
            Some(previous) if power.0.abs() > command.0.abs() => {
                (end.min(previous.window.heard_until + MAX_TRANSIENT)).max(self.hold.earliest_end)
            }
            _ => end,
        }
    }

    /// Whether the previous result presumes that the lost sites have followed `command`, which they may not have heard.
    pub fn is_outdated(&self, command: Power) -> bool {
        !self.may_hear_commands && self.held_commands != [command; 2]
    }
}

/// What the initiator knows when a total arrives.
pub struct Evidence<'a> {
    pub history: &'a History,
    /// The previous total of the term.
    pub previous: Option<&'a FinishedEpoch>,
    /// The start of the newest epoch in which the sites of `previous` were running.
    pub confirmed_at: Instant,
    /// Empty while links lose datagrams in bursts, when silence shows nothing.
    pub silences: &'a [Silence],
}

fn estimate_fault_window(epoch: &FinishedEpoch, evidence: &Evidence) -> FaultWindow {
    let heard_until = evidence.confirmed_at;
    let window = FaultWindow {
        heard_until,
        silent_from: (epoch.started_at + epoch.get_flood_time()).max(heard_until),
    };
    window.narrow(evidence.silences)
}
