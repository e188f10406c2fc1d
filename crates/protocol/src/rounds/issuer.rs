//! Decides which result an initiator leases next, and from when. `journal/leases.md` has the reasoning.
//!
//! A result that keeps every site of the previous one replaces it gradually. One that has lost sites
//! waits until they have stopped, and then replaces it quickly. Meanwhile the previous one is renewed.
//! If they may be cut off instead of dead, their share of the command stays reserved until their lease has ended.

use super::election::MAX_EPOCHS_PER_PERIOD;
use super::latency::{LatencyEstimator, MAX_AGE_FACTOR};
use crate::command::HeldLease;
use crate::wire::announcement::{AnnouncedLease, EpochResult, build_timing};
use crate::wire::lanes::Gathered;
use nexbridge_dispatch::{LeaseTiming, Reservation};
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::{FleetParameters, Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// A result is renewed for this many leases after the last total. Later, the initiator may have lost its
/// gateway majority without knowing.
const RENEWED_LEASE_COUNT: u32 = 2;
/// While totals arrive that the ratings rule out, the last good result is renewed for this long.
const MAX_RESULT_AGE: Duration = Duration::from_secs(60);
/// A burst of loss omits a few sites for up to this time. Taking over from them would move power twice, so
/// such a loss counts only once it has lasted longer, unless it is under 1% of the sites.
const BURST_DURATION: Duration = Duration::from_millis(1_300);
const MAX_BURST_SITE_COUNT: u32 = 16;
/// A host that stalls omits its sites from one epoch, so a smaller loss than this needs a second one.
const MAX_STALLED_PERCENT: u32 = 5;
/// Crashes between two epochs lose at most about this many sites. If they waited, their errors would merge.
const MAX_CRASH_SITE_COUNT: u32 = 2;
/// Covers an epoch that meets the split, the lead of its result and the ramp.
const SUCCESSION_LATENCY_COUNT: u32 = 3;
/// Bounds the queues. Both cover more than one lease at any latency.
const MAX_QUEUE_LENGTH: usize = 32;

/// An epoch of the issuer's term that has finished.
pub struct FinishedEpoch {
    pub gathered: Gathered,
    pub started_at: Instant,
    pub has_quorum: bool,
    /// Whether the initiator's links lose datagrams in bursts.
    pub has_loss_bursts: bool,
    /// The nodes that the total omits although they are running and connected.
    pub withdrawn_count: u32,
}

impl FinishedEpoch {
    fn get_site_count(&self) -> u32 {
        self.gathered.result.totals.get_site_count()
    }

    /// A lower bound, since other sites may have joined.
    fn count_lost_sites(&self, lease: &HeldLease) -> u32 {
        lease.site_count.saturating_sub(self.get_site_count())
    }

    /// Counts the sites of `lease` that the total omits, or that have restarted.
    fn count_missing_sites(&self, lease: &HeldLease) -> u32 {
        let kept_count = (self.get_site_count()).saturating_sub(self.gathered.idle_site_count);
        lease.site_count.saturating_sub(kept_count)
    }

    /// Whether withdrawals explain every node of `lease` that is missing.
    fn omits_only_withdrawn_nodes(&self, lease: &HeldLease) -> bool {
        let missing_gateways = lease.gateways.0 & !self.gathered.result.gateways.0;
        let missing_count = self.count_missing_sites(lease) + missing_gateways.count_ones();
        self.withdrawn_count > 0 && missing_count <= self.withdrawn_count
    }

    fn has_same_sites(&self, other: &Self) -> bool {
        self.gathered.result.membership_digest == other.gathered.result.membership_digest
    }
}

struct Candidate {
    epoch: FinishedEpoch,
    /// When the sites that it has lost, if any, have stopped.
    handover_at: Instant,
    /// The start of the first epoch that its lost sites have missed.
    missed_at: Instant,
    /// When its takeover starts even if no later epoch has confirmed the loss.
    deadline: Instant,
    /// Until when its lost sites may deliver the command, if they are cut off and `handover_at` does not cover that.
    reserved_until: Option<Instant>,
}

pub struct Issuer {
    is_gateway: bool,
    pub latency: LatencyEstimator,
    /// Results that are newer than `leased`, oldest first.
    candidates: VecDeque<Candidate>,
    leased: Option<FinishedEpoch>,
    /// The newest leases, oldest first. The first may be that of the previous term.
    history: VecDeque<HeldLease>,
    /// Each with its end. Their powers depend on charge levels, so they affect neither an entry's existence nor its end.
    reservations: VecDeque<(Reservation, Instant)>,
    renewable_until: Instant,
    announced_at: Instant,
    /// When a probe of the initiator last found a neighbor silent.
    silence_found_at: Option<Instant>,
    /// Whether the newest lease is the first since sites were lost or restarted, or since the command has moved.
    pub has_changed_sites: bool,
}

impl Issuer {
    /// `inherited` is the newest lease of any earlier term.
    pub fn new(is_gateway: bool, inherited: Option<HeldLease>) -> Self {
        Self {
            is_gateway,
            latency: (inherited.map(|lease| LatencyEstimator::from_latency(lease.timing.latency)))
                .unwrap_or_default(),
            candidates: VecDeque::new(),
            leased: None,
            reservations: VecDeque::new(),
            history: inherited.into_iter().collect(),
            renewable_until: Instant::default(),
            announced_at: Instant::default(),
            silence_found_at: None,
            has_changed_sites: false,
        }
    }

    fn get_usual_timing(&self, parameters: &FleetParameters) -> LeaseTiming {
        let duration = self.latency.get_duration();
        build_timing(parameters, duration, self.latency.limit_latency(duration))
    }

    /// Takes the lease that this node holds after each of its announcements.
    pub fn record_lease(&mut self, lease: HeldLease) {
        push_bounded(&mut self.history, lease, MAX_QUEUE_LENGTH);
    }

    /// Takes the time at which a silent neighbor has hastened the next epoch.
    pub fn record_silence(&mut self, now: Instant) {
        self.silence_found_at = Some(now);
    }

    /// Returns whether the total is one that the manifest allows. A failed link has been silent for at
    /// least twice `reply_timeout`.
    pub fn handle_total(
        &mut self,
        now: Instant,
        epoch: FinishedEpoch,
        reply_timeout: Duration,
        parameters: &FleetParameters,
        peak_rating: Power,
    ) -> bool {
        // The epochs of a much smaller component say nothing about this one.
        if self.is_merge(&epoch) {
            self.latency = LatencyEstimator::default();
        }
        (self.latency).add_sample(
            now - epoch.started_at,
            epoch.gathered.mean_age,
            reply_timeout,
        );
        let timing = self.get_usual_timing(parameters);
        self.renewable_until =
            now + timing.get_length().max(self.latency.get_duration()) * RENEWED_LEASE_COUNT;
        let EpochResult {
            sequence, totals, ..
        } = epoch.gathered.result;
        if !totals.is_plausible_for_peak(parameters, peak_rating) {
            return false;
        }
        let newest =
            (self.candidates.back().map(|candidate| &candidate.epoch)).or(self.leased.as_ref());
        if newest.is_some_and(|newest| newest.gathered.result.sequence > sequence) {
            return true;
        }
        let newest_started_at = newest.map(|newest| newest.started_at);
        let same_index = self.candidates.iter().position(|candidate| {
            candidate.epoch.has_same_sites(&epoch) && candidate.epoch.has_quorum == epoch.has_quorum
        });
        // The results in between have omitted sites that are back.
        let same = same_index.and_then(|index| self.candidates.drain(index..).next());
        let candidate = match same {
            Some(same) => Candidate { epoch, ..same },
            None => {
                let mut candidate = self.build_candidate(now, epoch, reply_timeout * 2, timing);
                // The epochs since the newest total have not finished, probably because of the same fault.
                if let Some(started_at) = newest_started_at {
                    let deadline = started_at + timing.period + timing.get_takeover_deadline();
                    candidate.deadline = candidate.deadline.min(deadline);
                    if timing.ends_within_transient() {
                        candidate.handover_at = candidate.handover_at.min(deadline);
                    }
                }
                candidate
            }
        };
        push_bounded(&mut self.candidates, candidate, MAX_QUEUE_LENGTH);
        true
    }

    /// A peer has heard nothing for `detection_time` when a node finds it silent.
    fn build_candidate(
        &self,
        now: Instant,
        epoch: FinishedEpoch,
        detection_time: Duration,
        timing: LeaseTiming,
    ) -> Candidate {
        let silent_since = now - detection_time;
        let last_heard = (self.history.iter()).rfind(|lease| lease.announced_at <= silent_since);
        let Some(last_heard) = last_heard else {
            return Candidate {
                handover_at: epoch.started_at,
                missed_at: epoch.started_at,
                reserved_until: None,
                deadline: epoch.started_at + timing.get_takeover_deadline(),
                epoch,
            };
        };
        // A new term counts from the epoch that it has missed, as the other side of the split does.
        let missed_at = (epoch.started_at).min(last_heard.announced_at + last_heard.timing.period);
        // Over a link that has failed in one direction, a cut-off site hears an epoch that it has missed.
        let first_missed_at = if self.is_gateway {
            missed_at
        } else {
            missed_at.min(last_heard.announced_at)
        };
        let deadline = first_missed_at + timing.get_takeover_deadline();
        let mut handover_at = missed_at + timing.get_revert_delay(last_heard.site_count);
        // The fault that has hastened this epoch preceded it, and so did the lost sites' last writes.
        if let Some(found_at) = self.silence_found_at
            && (found_at..=found_at + timing.period / MAX_EPOCHS_PER_PERIOD).contains(&missed_at)
        {
            handover_at = handover_at.min(found_at - detection_time + REVERT_TIMEOUT);
        }
        // Cut-off sites stop when they have a result of their own, and at the latest when their lease
        // ends. A gateway without a quorum never waits, because the majority cannot know of the leases
        // that it has issued.
        let moves_command = if self.is_gateway {
            epoch.has_quorum
        } else {
            last_heard.has_quorum
        };
        let mut reserved_until = None;
        if moves_command {
            let mut stopped_at = last_heard.get_end();
            // The previous initiator may be such a gateway, which renews until it has a result.
            if self.is_gateway && self.leased.is_none() && last_heard.has_quorum {
                let LeaseTiming { period, latency } = last_heard.timing;
                let displaced_at = missed_at + period + latency * SUCCESSION_LATENCY_COUNT;
                stopped_at = stopped_at.max(displaced_at);
            }
            // A fast mesh replaces the balancing flows of dead sites sooner than their lease ends.
            if !timing.ends_within_transient() {
                handover_at = handover_at.max(stopped_at);
            } else if self.is_gateway && last_heard.has_quorum {
                reserved_until = Some(stopped_at + last_heard.timing.get_switch_duration());
            }
        }
        Candidate {
            epoch,
            handover_at,
            missed_at,
            deadline,
            reserved_until,
        }
    }

    /// Whether every site of the newest lease is in `epoch`, and still follows that lease.
    fn keeps_sites(&self, epoch: &FinishedEpoch) -> bool {
        // The newest lease may have sites that the basis lacked.
        let keeps_basis = epoch.gathered.result.keeps_basis
            && (self.history.back())
                .is_some_and(|lease| epoch.get_site_count() >= lease.site_count);
        // Under bursts, every epoch of a large fleet omits a few other sites, which hear its lease.
        // Sites that have restarted do not lower the count, but deliver nothing either.
        let is_noise = epoch.has_loss_bursts
            && (self.history.back()).is_some_and(|lease| {
                is_insignificant(epoch.count_lost_sites(lease) + MAX_BURST_SITE_COUNT, lease)
                    && is_insignificant(epoch.gathered.idle_site_count, lease)
            });
        keeps_basis
            || is_noise
            || (self.leased.as_ref()).is_some_and(|leased| leased.has_same_sites(epoch))
    }

    fn changes_quorum(&self, epoch: &FinishedEpoch) -> bool {
        (self.history.back()).is_none_or(|lease| lease.has_quorum != epoch.has_quorum)
    }

    fn interrupts_lease(&self, epoch: &FinishedEpoch) -> bool {
        !self.keeps_sites(epoch) || self.changes_quorum(epoch) || self.is_merge(epoch)
    }

    /// Whether the sites may no longer sum to the newest lease's target. They do if `epoch` only lacks proofs that
    /// were late, in which case a quick switch would cause errors for nothing. It depends on charge levels.
    fn misses_power(&self, epoch: &FinishedEpoch) -> bool {
        let keeps_power = (self.history.back()).is_some_and(|lease| {
            lease.has_quorum
                && epoch.count_lost_sites(lease) == 0
                && epoch.gathered.idle_site_count == 0
        }) && epoch.has_quorum
            && epoch.gathered.reservation.is_empty();
        !keeps_power || self.is_merge(epoch)
    }

    /// Whether `epoch` can replace the newest lease without waiting for anyone to stop.
    fn loses_nothing(&self, epoch: &FinishedEpoch) -> bool {
        self.keeps_sites(epoch) && (epoch.has_quorum || !self.changes_quorum(epoch))
    }

    /// Whether most sites of `epoch` have followed another lease or none, so that their sum is unknown.
    fn is_merge(&self, epoch: &FinishedEpoch) -> bool {
        (self.history.back()).is_some_and(|lease| epoch.get_site_count() > lease.site_count * 2)
    }

    fn is_significant_loss(&self, epoch: &FinishedEpoch, lease: &HeldLease) -> bool {
        !is_insignificant(epoch.count_lost_sites(lease), lease) || self.changes_quorum(epoch)
    }

    /// Returns how long the loss in `epoch` must last before it counts, since it may be transient.
    fn get_confirmation_delay(&self, epoch: &FinishedEpoch, lease: &HeldLease) -> Duration {
        let lost_count = epoch.count_lost_sites(lease);
        // Restarted sites are counted, but the lease misses their power too.
        let missing_count = lost_count.saturating_add(epoch.gathered.idle_site_count);
        let may_be_burst = lost_count.min(epoch.get_site_count()) <= MAX_BURST_SITE_COUNT;
        // Such an island moves only its own power by stopping too early.
        let is_small_island = !self.is_gateway && is_insignificant(epoch.get_site_count(), lease);
        if epoch.omits_only_withdrawn_nodes(lease) && self.is_significant_loss(epoch, lease) {
            // They follow the renewals, so nothing is lost by waiting for a total that counts them.
            lease.timing.get_length()
        } else if may_be_burst && self.is_significant_loss(epoch, lease) && !is_small_island {
            BURST_DURATION
        } else if lost_count > MAX_CRASH_SITE_COUNT && may_be_stall(missing_count, lease) {
            self.latency.get_duration()
        } else {
            Duration::ZERO
        }
    }

    /// Whether `epoch` has lost more sites than a burst or a stall explains. The fleet's power is then wrong
    /// already, so a common start gains nothing, and each site switches when the lease arrives.
    fn is_outage(&self, epoch: &FinishedEpoch) -> bool {
        self.history.back().is_some_and(|lease| {
            !may_be_stall(epoch.count_lost_sites(lease), lease)
                && self.get_confirmation_delay(epoch, lease).is_zero()
        })
    }

    /// Returns the earliest start of an epoch that confirms the loss of `candidate`, if none has yet.
    fn find_confirmation_time(&self, candidate: &Candidate) -> Option<Instant> {
        let epoch = &candidate.epoch;
        let lease = (self.history.back()).filter(|lease| epoch.started_at < lease.get_end())?;
        // Other sites may keep coming and going, so the delay counts from the first loss.
        let time = self.candidates.front()?.missed_at + self.get_confirmation_delay(epoch, lease);
        (epoch.started_at < time).then_some(time)
    }

    /// Whether the newest total omits sites that may still deliver, so that its metered power may be wrong.
    pub fn awaits_confirmation(&self) -> bool {
        self.candidates.back().is_some_and(|candidate| {
            !self.loses_nothing(&candidate.epoch)
                && self.find_confirmation_time(candidate).is_some()
        })
    }

    /// `None` while the candidate awaits confirmation and has no deadline.
    fn get_earliest_start(&self, candidate: &Candidate) -> Option<Instant> {
        if self.loses_nothing(&candidate.epoch) {
            return Some(Instant::default());
        }
        if self.find_confirmation_time(candidate).is_none() {
            return Some(candidate.handover_at);
        }
        // Only the newest result can show that the sites are still lost.
        let is_newest = std::ptr::eq(candidate, self.candidates.back()?);
        let deadline = self.find_deadline(candidate).filter(|_| is_newest)?;
        Some(candidate.handover_at.max(deadline))
    }

    /// Returns when the takeover of `candidate` starts at the latest. Sites that have withdrawn still deliver.
    fn find_deadline(&self, candidate: &Candidate) -> Option<Instant> {
        let (epoch, lease) = (&candidate.epoch, self.history.back()?);
        let is_significant = self.is_significant_loss(epoch, lease)
            || !is_insignificant(epoch.count_missing_sites(lease), lease);
        (is_significant && !epoch.omits_only_withdrawn_nodes(lease))
            .then_some(self.candidates.front()?.deadline)
    }

    /// Returns when to start an epoch that should not wait for the next period. Whether a site withholds
    /// power depends on its charge level, so that never affects the time.
    pub fn find_urgent_time(&self, parameters: &FleetParameters) -> Option<Instant> {
        let lead = self.get_usual_timing(parameters).get_lead();
        let urgent = self.candidates.iter().filter(|Candidate { epoch, .. }| {
            self.leased.is_none() || self.interrupts_lease(epoch)
        });
        let times = urgent.flat_map(|candidate| {
            [
                (self.get_earliest_start(candidate)).map(|start| start - lead),
                (self.find_confirmation_time(candidate)).filter(|time| self.announced_at < *time),
            ]
        });
        let releases = self.reservations.iter().map(|(_, end)| *end - lead);
        times.flatten().chain(releases).min()
    }

    /// Returns the lease for an announcement that is sent `now` and states `timing`.
    pub fn issue_lease(
        &mut self,
        now: Instant,
        timing: LeaseTiming,
        command: Power,
    ) -> Option<AnnouncedLease> {
        (self.announced_at, self.has_changed_sites) = (now, false);
        let (urgent_start, regular_start) =
            (now + timing.get_lead(), now + timing.get_regular_lead());
        let previous_end = self.history.back().map_or(now, HeldLease::get_end);
        let mut is_interrupted = previous_end < urgent_start;
        // Unlike `is_interrupted`, it does not depend on a charge level, so it may affect the times of announcements.
        let mut is_takeover = is_interrupted;
        let mut start = if is_interrupted {
            urgent_start
        } else {
            regular_start.min(previous_end)
        };
        // The next announcement can follow no sooner than after the least gap.
        let horizon = urgent_start + timing.period / MAX_EPOCHS_PER_PERIOD;
        let is_ready = |candidate: &Candidate| {
            self.get_earliest_start(candidate)
                .is_some_and(|start| start <= horizon)
        };
        if let Some(index) = self.candidates.iter().rposition(is_ready) {
            let earliest_start = self.get_earliest_start(&self.candidates[index])?;
            let deadline = self.find_deadline(&self.candidates[index]);
            let candidate = self.candidates.drain(..=index).next_back()?;
            let epoch = &candidate.epoch;
            is_takeover |= self.interrupts_lease(epoch);
            self.has_changed_sites = self.interrupts_lease(epoch)
                && (self.changes_quorum(epoch)
                    || (self.history.back())
                        .is_some_and(|lease| epoch.count_missing_sites(lease) > 0));
            if self.interrupts_lease(epoch) || epoch.gathered.has_withholding_site {
                is_interrupted |= epoch.gathered.has_withholding_site || self.misses_power(epoch);
                // A site that hears a lease after its start switches on arrival.
                let latest_start = if previous_end <= now {
                    None
                } else if self.is_outage(epoch) {
                    Some(now)
                } else {
                    // An earlier start would not complete the takeover any sooner.
                    let heard_at = now + epoch.gathered.mean_age * MAX_AGE_FACTOR;
                    (deadline.filter(|_| !self.keeps_sites(epoch))).map(|time| time.max(heard_at))
                };
                start = latest_start
                    .map_or(urgent_start, |time| time.clamp(now, urgent_start))
                    .max(earliest_start);
            }
            self.reserve_share(&candidate);
            self.leased = Some(candidate.epoch);
        }
        // A takeover keeps its start. Any other lease starts when the due reservations end.
        let ends = self.reservations.iter().map(|(_, end)| *end);
        let due_end = ends.filter(|end| !is_takeover && *end <= horizon).max();
        start = due_end.map_or(start, |end| urgent_start.max(end));
        if is_takeover || due_end.is_some() {
            self.reservations.retain(|(reservation, end)| {
                is_interrupted |= *end <= start && !reservation.is_empty();
                start < *end
            });
        }
        let empty = Reservation {
            command,
            ..Reservation::default()
        };
        let reservation =
            (self.reservations.iter()).fold(empty, |sum, (other, _)| sum.merge(other));
        let leased = self.leased.as_ref()?;
        let is_renewable = now < self.renewable_until.min(leased.started_at + MAX_RESULT_AGE);
        is_renewable.then(|| AnnouncedLease {
            result: leased.gathered.result,
            start_ms: (start - now).as_millis().try_into().unwrap_or(u16::MAX),
            is_interrupted,
            reservation,
        })
    }

    /// Must precede the lease of `candidate`. Sites that have withdrawn hear that lease, and stop at its start.
    fn reserve_share(&mut self, candidate: &Candidate) {
        let epoch = &candidate.epoch;
        if let Some((end, lease)) = candidate.reserved_until.zip(self.history.back())
            && !self.keeps_sites(epoch)
            && !epoch.omits_only_withdrawn_nodes(lease)
        {
            push_bounded(
                &mut self.reservations,
                (epoch.gathered.reservation, end),
                MAX_QUEUE_LENGTH,
            );
        }
    }
}

fn is_insignificant(site_count: u32, lease: &HeldLease) -> bool {
    site_count.saturating_mul(100) < lease.site_count
}

fn may_be_stall(lost_count: u32, lease: &HeldLease) -> bool {
    lost_count.saturating_mul(100) < lease.site_count.max(1) * MAX_STALLED_PERCENT
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}
