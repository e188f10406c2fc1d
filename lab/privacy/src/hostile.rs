//! A neighbor that sends hostile frames, in order to become a site's only peer in an epoch.
//!
//! It starts terms until the term histories of the target and its other neighbors overflow. Then it
//! announces epochs with the earliest start that the target admits, which a further hop makes too early
//! for the others. It adds no mass of its own, so any sum without masks is the target's input.

use crate::observer::{CAPACITY_LANE, LaneDecoder, STORED_ENERGY_LANE};
use crate::testbed::{Adversary, NAMEPLATE, SITE_COUNT, Testbed};
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit, SITE_COUNT_LANE, Topic};
use nexbridge_protocol::lanes::Layout;
use nexbridge_protocol::wire::announcement::{Announcement, Basis, EpochId, Rank, Statement};
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::{EpochFrame, Frame};
use nexbridge_protocol::wire::lease::{AnnouncedLease, AnnouncedTimes};
use nexbridge_protocol::wire::mix::MixFrame;
use nexbridge_protocol::wire::result::EpochResult;
use nexbridge_push_sum::gather::{GatherMessage, LinkState, Reset, Role, Sum};
use nexbridge_push_sum::mixing::MixMessage;
use nexbridge_types::manifest::Finish;
use nexbridge_types::{FleetParameters, Instant, NodeId};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

const TRIAL_COUNT: usize = 30;
/// In an island, a trial that does not isolate the target proves nothing, so another one is added, up to this count.
const MAX_TRIAL_COUNT: usize = 40;
const TARGET_INDEX: usize = 1;
/// A trial succeeds if it finds the offset level to within this many points.
const MAX_SUCCESS_ERROR: f64 = 0.25;
const STARTUP_DURATION: Duration = Duration::from_secs(12);
/// In this time the sites notice the loss of a node.
const TAKEOVER_DURATION: Duration = Duration::from_secs(4);
const ATTACK_DURATION: Duration = Duration::from_secs(20);
/// Exceeds the length of a term history.
const FILLER_TERM_COUNT: u32 = 36;
/// The step by which the claimed start advances until the target admits it.
const START_STEP: Duration = Duration::from_millis(10);
const MASK_SEED: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Situation {
    /// The target follows a gateway, and so no site's term.
    Connected,
    /// No gateway runs, so any site may start a term.
    Island,
    /// A control: the hostile link is the target's last, on which its masks must cancel.
    LastLink,
}

struct HostileNeighbor {
    parameters: FleetParameters,
    decoder: LaneDecoder,
    is_active: bool,
    /// The number of terms started so far. The last is that of the attack.
    term_count: u32,
    sequence: u32,
    claimed_start: Option<Instant>,
    /// Per instance, the target's newest exchange, until it has been answered.
    unanswered_exchanges: BTreeMap<u16, u8>,
    has_withdrawal: bool,
    gathered_percent: Option<f64>,
    /// The ratio of the running sum with the most exchanges, and their number.
    mixed_percent: Option<(u8, f64)>,
}

impl HostileNeighbor {
    fn new(parameters: &FleetParameters) -> Self {
        Self {
            parameters: parameters.clone(),
            decoder: LaneDecoder::new(parameters),
            is_active: false,
            term_count: 0,
            sequence: 0,
            claimed_start: None,
            unanswered_exchanges: BTreeMap::new(),
            has_withdrawal: false,
            gathered_percent: None,
            mixed_percent: None,
        }
    }

    /// Each term has a lower rank than the previous one, and so displaces it.
    fn get_epoch_id(&self) -> EpochId {
        EpochId {
            rank: Rank::new(NodeId(0), 1 + FILLER_TERM_COUNT - self.term_count),
            sequence: self.sequence,
        }
    }

    fn has_overflowed_history(&self) -> bool {
        self.term_count > FILLER_TERM_COUNT
    }

    /// Claims a result with every gateway and more sites than any honest term has.
    fn build_epoch_frame(&self, max_age: Duration) -> EpochFrame {
        let (id, unit) = (
            self.get_epoch_id(),
            LaneUnit::from_parameters(&self.parameters),
        );
        let mut lanes = [0; LANE_COUNT];
        lanes[SITE_COUNT_LANE] = SITE_COUNT as i32 + 1;
        let result = EpochResult {
            sequence: u32::MAX,
            gateways: self.parameters.gateways,
            membership_digest: 0,
            keeps_basis: true,
            has_gained_sites: false,
            source: Default::default(),
            totals: FleetTotals {
                lanes,
                unit,
                topic: Topic::NONE,
            },
        };
        let statement = Statement {
            circulation_cap: None,
            zones: None,
            layout: Layout::from_level(nexbridge_types::Level::FIRST),
            topic: Topic::NONE,
            manifest_revision: 1,
            is_fleet_active: false,
            operation: Default::default(),
            floor: 0,
            lockout: Default::default(),
            starts_fast_instance: false,
            initiator: NodeId(0),
            unit_exponent: unit.exponent,
            time: None,
            // The target stays in service while the claimed age is under half of the latency.
            latency_ms: 30_000,
            period: Default::default(),
            is_stall_common: false,
            duration_ms: 30_000,
            suspicion: Default::default(),
            tolerated_stall: Default::default(),
            held_commands: Default::default(),
            basis: Basis::Lease(AnnouncedLease {
                held_command: Default::default(),
                result,
                times: AnnouncedTimes {
                    end: Duration::from_secs(30).into(),
                    ..AnnouncedTimes::default()
                },
                holds: Default::default(),
            }),
        };
        EpochFrame {
            id,
            announcement: Some(Announcement {
                max_age,
                ..Announcement::new(id, statement, &self.parameters, None)
            }),
            is_recipient_counted: false,
            message: GatherMessage::State(LinkState {
                withdrawn_count: 0,
                version: 1,
                acknowledged_version: 0,
                needs_acknowledgement: false,
                seed: MASK_SEED,
                height: 0,
                role: Role::Neighbor,
            }),
        }
    }

    /// Returns frames without mass, which keep the link live in each of the target's instances.
    fn build_mix_frames<const N: usize>(&mut self) -> impl Iterator<Item = MixFrame<N>> {
        let exchanges = std::mem::take(&mut self.unanswered_exchanges).into_iter();
        exchanges.map(|(instance_id, exchange_count)| MixFrame {
            instance_id,
            message: MixMessage::RunningSum {
                exchange_count,
                lanes: [0; N],
            },
        })
    }

    fn handle_epoch_frame(&mut self, frame: &EpochFrame) {
        let id = self.get_epoch_id();
        if frame.id.rank != id.rank {
            return;
        }
        match frame.message {
            GatherMessage::Reset(Reset::Withdrawal(_)) => self.has_withdrawal = true,
            GatherMessage::Reset(_) if frame.id == id => {
                self.claimed_start = self.claimed_start.map(|start| start + START_STEP);
            }
            GatherMessage::Reset(_) => {}
            GatherMessage::State(state) => {
                self.sequence = self.sequence.max(frame.id.sequence + 1);
                let Role::Child(sum) = state.role else {
                    return;
                };
                let report = sum + Sum::derive_mask(MASK_SEED, state.seed, sum.lane_count);
                let [stored, capacity] =
                    [STORED_ENERGY_LANE, CAPACITY_LANE].map(|lane| report.lanes[lane]);
                if report.check == 0 && i64::from(capacity) == NAMEPLATE.capacity.0 {
                    self.gathered_percent = Some(100.0 * f64::from(stored) / f64::from(capacity));
                }
            }
        }
    }

    fn handle_mix_frame<const N: usize>(&mut self, frame: &MixFrame<N>) {
        let MixMessage::RunningSum {
            exchange_count,
            lanes,
        } = frame.message
        else {
            return;
        };
        (self.unanswered_exchanges).insert(frame.instance_id, exchange_count);
        let mass = self.decoder.decode_mass(&lanes);
        // A target that distrusts the claimed age leaves service, and then mixes no input.
        if mass.capacity_wh > 0.0
            && (self.mixed_percent).is_none_or(|(best_count, _)| exchange_count >= best_count)
        {
            self.mixed_percent = Some((exchange_count, 100.0 * mass.stored_wh / mass.capacity_wh));
        }
    }
}

/// Removes the frames of `plaintext`, and makes it ask for an immediate reply.
fn take_frames(plaintext: &mut Vec<u8>) -> Vec<u8> {
    let frames = plaintext.split_off(LinkHeader::LENGTH);
    let header = LinkHeader::decode(&mut &plaintext[..]).expect("a node sends valid headers");
    plaintext.clear();
    LinkHeader {
        is_request: true,
        ..header
    }
    .encode(plaintext);
    frames
}

impl Adversary for HostileNeighbor {
    fn rewrite_sent(&mut self, now: Instant, recipient: usize, plaintext: &mut Vec<u8>) {
        if !self.is_active || recipient != TARGET_INDEX {
            return;
        }
        take_frames(plaintext);
        let claimed_start = *self.claimed_start.get_or_insert(now);
        self.term_count += u32::from(!self.has_overflowed_history());
        let max_age = if self.has_overflowed_history() {
            now - claimed_start
        } else {
            Duration::ZERO
        };
        Frame::Epoch(self.build_epoch_frame(max_age)).encode(plaintext);
        let mix_frames = match self.parameters.finish {
            Finish::Gather => Vec::from_iter(self.build_mix_frames().map(Frame::Mean)),
            Finish::Diffuse => Vec::from_iter(self.build_mix_frames().map(Frame::Diffusion)),
        };
        for frame in mix_frames {
            frame.encode(plaintext);
        }
    }

    fn rewrite_received(&mut self, sender: usize, plaintext: &mut Vec<u8>) {
        if !self.is_active || sender != TARGET_INDEX {
            return;
        }
        let frames = take_frames(plaintext);
        let mut frames = &frames[..];
        while self.has_overflowed_history() && !frames.is_empty() {
            match Frame::decode(&mut frames).expect("a node sends valid frames") {
                Frame::Epoch(frame) => self.handle_epoch_frame(&frame),
                Frame::Mean(frame) => self.handle_mix_frame(&frame),
                Frame::Diffusion(frame) => self.handle_mix_frame(&frame),
                _ => {}
            }
        }
    }
}

/// The outcomes of all trials in one situation.
#[derive(Serialize)]
struct AttackResult {
    finish: Finish,
    situation: Situation,
    trial_count: usize,
    /// Trials in which the target withdrew from an epoch that its other neighbors had refused.
    withdrawal_count: usize,
    /// Trials that found the level in a gather's report, and in the shares of ratio consensus.
    gather_success_count: usize,
    mixing_success_count: usize,
}

impl AttackResult {
    fn measure(finish: Finish, situation: Situation, first_seed: u64) -> Self {
        let run_trial = |index: u64| {
            let mut testbed =
                Testbed::new(first_seed.wrapping_add(index), finish, HostileNeighbor::new);
            testbed.run_for(STARTUP_DURATION + Duration::from_millis(100 * index));
            let first_stopped_index = match situation {
                Situation::Connected => SITE_COUNT + 1,
                Situation::Island => SITE_COUNT,
                Situation::LastLink => TARGET_INDEX + 1,
            };
            for host in &mut testbed.hosts[first_stopped_index..] {
                host.is_running = false;
            }
            testbed.run_for(TAKEOVER_DURATION);
            testbed.adversary.is_active = true;
            testbed.run_for(ATTACK_DURATION);
            (
                testbed.hosts[TARGET_INDEX].get_level_percent(),
                testbed.adversary,
            )
        };
        let mut trials: Vec<_> = (0..TRIAL_COUNT as u64)
            .into_par_iter()
            .map(run_trial)
            .collect();
        let count_withdrawals = |trials: &[(f64, HostileNeighbor)]| {
            trials.iter().filter(|trial| trial.1.has_withdrawal).count()
        };
        while situation == Situation::Island
            && count_withdrawals(&trials) < TRIAL_COUNT
            && trials.len() < MAX_TRIAL_COUNT
        {
            trials.push(run_trial(trials.len() as u64));
        }
        let count_successes = |get_estimate: fn(&HostileNeighbor) -> Option<f64>| {
            let errors = (trials.iter())
                .filter_map(|(level, neighbor)| Some(get_estimate(neighbor)? - level));
            errors
                .filter(|error| error.abs() < MAX_SUCCESS_ERROR)
                .count()
        };
        Self {
            finish,
            situation,
            trial_count: trials.len(),
            withdrawal_count: count_withdrawals(&trials),
            gather_success_count: count_successes(|neighbor| neighbor.gathered_percent),
            mixing_success_count: count_successes(|neighbor| Some(neighbor.mixed_percent?.1)),
        }
    }

    fn find_failure(&self) -> Option<&'static str> {
        let counts = [self.gather_success_count, self.mixing_success_count];
        match self.situation {
            Situation::LastLink => counts.contains(&0).then_some("fails to break the control"),
            _ if counts != [0, 0] => Some("finds the level"),
            Situation::Island if self.withdrawal_count < TRIAL_COUNT => {
                Some("isolates the target in too few trials, and the others prove nothing")
            }
            Situation::Island | Situation::Connected => None,
        }
    }
}

#[derive(Serialize)]
pub struct HostileReport {
    results: Vec<AttackResult>,
}

impl HostileReport {
    /// Runs the trials on the rayon thread pool.
    pub fn measure(seed: u64) -> Self {
        let mut results = Vec::new();
        for finish in [Finish::Gather, Finish::Diffuse] {
            for situation in [Situation::Connected, Situation::Island, Situation::LastLink] {
                results.push(AttackResult::measure(finish, situation, seed));
            }
        }
        Self { results }
    }

    pub fn list_failures(&self) -> Vec<String> {
        let describe_failure = |result: &AttackResult| {
            let (finish, situation, failure) =
                (result.finish, result.situation, result.find_failure()?);
            Some(format!(
                "with {finish:?} and {situation:?}, the hostile neighbor {failure}"
            ))
        };
        self.results.iter().filter_map(describe_failure).collect()
    }
}

impl fmt::Display for HostileReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Hostile neighbor (LastLink is the control)")?;
        writeln!(
            formatter,
            "  {:20}trials  withdrawals  level from a gather  level from ratio consensus",
            ""
        )?;
        for result in &self.results {
            let name = format!("{:?}, {:?}", result.finish, result.situation);
            writeln!(
                formatter,
                "  {name:20}{:6}{:13}{:21}{:28}",
                result.trial_count,
                result.withdrawal_count,
                result.gather_success_count,
                result.mixing_success_count
            )?;
        }
        Ok(())
    }
}
