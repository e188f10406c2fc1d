//! Integrates a site's capacity share of the connected sites' metered power over its time in service.
//!
//! The rounds report a step in that power 0.5 to 3 s late, but the site knows when its target has
//! changed. It therefore integrates its share of the target exactly, and takes from the reports only
//! the deviation that no recent target explains.

use super::round_to_wh;
use nexbridge_types::{Instant, Nameplate, Power, RoundReport};
use std::collections::VecDeque;
use std::time::Duration;

/// How long the share accrues after the last event, as in a pause: the inverter's revert timeout.
const MAX_HOLD_TIME: Duration = Duration::from_secs(2);
/// How much older than its epoch a reported target can be: the settling time, the longest poll
/// interval and the setpoint's flood.
const MAX_METERING_DELAY: Duration = Duration::from_secs(2);
/// How long the other sites keep relying on the power of a site that follows no result.
const MAX_IDLE_TIME: Duration = Duration::from_secs(4);
/// Bounds the history at any rate of setpoints.
const MAX_TARGET_COUNT: usize = 64;

/// The adopted result, if it gives the site a share.
#[derive(Clone, Copy)]
struct Round {
    report: RoundReport,
    measured_at: Instant,
    adopted_at: Instant,
    /// When the site adopted the first result with these sites.
    members_since: Instant,
    capacity_wh: i128,
    target_share_w: i128,
    deviation_share_w: i128,
}

impl Round {
    fn compute_share_w(&self, fleet_power: Power) -> i128 {
        i128::from(fleet_power.0) * self.capacity_wh / i128::from(self.report.in_service_capacity.0)
    }
}

#[derive(Default)]
pub(super) struct Share {
    /// The share in W·µs and the service in Wh·µs, up to `updated_at`.
    integrals: [i128; 2],
    updated_at: Instant,
    round: Option<Round>,
    /// The process's start, the end of its last pause, or the expiry of its last result.
    idle_since: Instant,
    /// Whether the site follows a result that gives it no share, as in an island.
    has_result_without_share: bool,
    /// Earlier shares of the target in watts, each with the time at which it ended. Oldest first.
    former_targets: VecDeque<(Instant, i128)>,
}

impl Share {
    /// More than `MAX_HOLD_TIME` between two calls is a pause, which ends the round.
    pub fn advance_time(&mut self, now: Instant) {
        self.integrals = self.extrapolate_integrals(now, Duration::ZERO);
        if now - std::mem::replace(&mut self.updated_at, now) > MAX_HOLD_TIME {
            (self.round, self.idle_since) = (None, now);
        }
    }

    pub fn handle_target(&mut self, now: Instant, target: Power) {
        self.advance_time(now);
        let round = self.round.map(|round| {
            let report = &round.report;
            let target = (target.max(-report.available_charge)).min(report.available_discharge);
            Round {
                target_share_w: round.compute_share_w(target),
                ..round
            }
        });
        self.replace_round(now, round);
    }

    /// Returns the share in W·µs that has accrued retroactively, for a time without a result.
    pub fn handle_report(
        &mut self,
        now: Instant,
        report: &RoundReport,
        nameplate: &Nameplate,
    ) -> i128 {
        if !report.holds_command || !report.is_in_service || report.in_service_capacity.0 <= 0 {
            self.handle_expiry(now);
            self.has_result_without_share = true;
            return 0;
        }
        self.advance_time(now);
        let same_members = (self.round)
            .filter(|previous| previous.report.reachable_capacity == report.reachable_capacity);
        let mut round = Round {
            report: *report,
            members_since: same_members.map_or(now, |previous| previous.members_since),
            measured_at: Instant(now.0.saturating_sub(report.age.as_micros() as u64)),
            adopted_at: now,
            capacity_wh: nameplate.capacity.0.into(),
            target_share_w: 0,
            deviation_share_w: 0,
        };
        round.target_share_w = round.compute_share_w(report.expected_power);
        let deviation_share_w = self.compute_deviation_share_w(&round);
        // Before that, the sites were exchanging power with others that the round does not count.
        if round.measured_at > round.members_since {
            round.deviation_share_w = deviation_share_w;
        }
        let mut idle_share = 0;
        if let Some(previous) = self.round {
            // Sites that have left since `previous` were still accruing, so they keep their part.
            let [former_wh, current_wh] =
                [&previous.report, report].map(|report| i128::from(report.in_service_capacity.0));
            let scale_share = |share_w| share_w * current_wh / former_wh.max(current_wh);
            // The deviation has changed halfway between the measurements.
            let duration = ((now - previous.measured_at) + report.age) / 2;
            self.integrals[0] += (scale_share(round.deviation_share_w)
                - previous.deviation_share_w)
                * duration.as_micros() as i128;
            if same_members.is_none() {
                // Batteries of stopped sites have reverted during a stall, but those of cut-off sites
                // have not. The site cannot tell which applies, and takes the mean.
                let stall = (now - previous.adopted_at).saturating_sub(MAX_HOLD_TIME);
                self.integrals[0] += scale_share(deviation_share_w) * stall.as_micros() as i128 / 2;
            }
        } else if !self.has_result_without_share {
            // If the others were still relying on this site, as after a quick restart, the fleet has
            // deviated since the site began to idle. That explains at most the site's rating.
            let limit_w = round.compute_share_w(nameplate.get_rating());
            let duration = (now - self.idle_since).min(MAX_IDLE_TIME);
            idle_share = deviation_share_w.clamp(-limit_w, limit_w) * duration.as_micros() as i128;
            self.integrals[0] += idle_share;
        }
        self.has_result_without_share = false;
        self.replace_round(now, Some(round));
        idle_share
    }

    pub fn handle_expiry(&mut self, now: Instant) {
        self.advance_time(now);
        (self.idle_since, self.has_result_without_share) = (now, false);
        self.replace_round(now, None);
    }

    /// The distance of the metered share from the range of the targets that `round` may have metered.
    fn compute_deviation_share_w(&self, round: &Round) -> i128 {
        let recent_targets_w = (self.former_targets.iter())
            .filter(|(ended_at, _)| *ended_at + MAX_METERING_DELAY > round.measured_at)
            .map(|(_, share_w)| *share_w)
            .chain([self.get_target_share_w()]);
        let (min_w, max_w) = recent_targets_w.fold(
            (round.target_share_w, round.target_share_w),
            |(min_w, max_w), share_w| (min_w.min(share_w), max_w.max(share_w)),
        );
        let metered_w = round.compute_share_w(round.report.metered_power);
        metered_w - metered_w.clamp(min_w, max_w)
    }

    fn get_target_share_w(&self) -> i128 {
        self.round.map_or(0, |round| round.target_share_w)
    }

    fn replace_round(&mut self, now: Instant, round: Option<Round>) {
        let former_w = self.get_target_share_w();
        self.round = round;
        if self.get_target_share_w() != former_w {
            if self.former_targets.len() == MAX_TARGET_COUNT {
                self.former_targets.pop_front();
            }
            self.former_targets.push_back((now, former_w));
        }
    }

    /// Discards what has accrued before `now`.
    pub fn reset_total(&mut self, now: Instant) {
        (self.integrals, self.updated_at) = ([0; 2], now);
    }

    fn extrapolate_integrals(&self, time: Instant, lead_time: Duration) -> [i128; 2] {
        let Some(round) = &self.round else {
            return self.integrals;
        };
        let [forward_us, backward_us] = [time - self.updated_at, self.updated_at - time]
            .map(|duration| duration.min(MAX_HOLD_TIME).as_micros() as i128);
        let duration_us = forward_us - backward_us + lead_time.as_micros() as i128;
        let share_w = round.target_share_w + round.deviation_share_w;
        [
            self.integrals[0] + share_w * duration_us,
            self.integrals[1] + round.capacity_wh * duration_us,
        ]
    }

    /// The accrued share in Wh and the service in kWh·s at `time`, plus `lead_time` at the current
    /// rates.
    pub fn get_totals(&self, time: Instant, lead_time: Duration) -> (i64, i64) {
        let [share, service] = self.extrapolate_integrals(time, lead_time);
        (round_to_wh(share), (service / 1_000_000_000) as i64)
    }
}

#[cfg(test)]
mod tests;
