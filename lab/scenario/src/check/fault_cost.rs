//! P1: a fault costs only the lost sites' share.

use super::losses::{Loss, has_dense_snapshots, is_heavy_loss, list_losses};
use super::response::Deviation;
use super::samples::Snapshot;
use super::{DISPATCH_DEADLINE_S, Rule, Run, Verdict};
use std::ops::Range;

/// The rules of this file. They judge every sample after a setpoint's settling time, while the other
/// rules of P1 allow 3 or 10 s.
pub const FAULT_COST_RULES: [&str; 4] = [
    "calm_tolerance",
    "lost_share",
    "survivors_follow",
    "no_early_takeover",
];

/// A sample after the settling time, with the sites that count as lost then.
struct Judgement<'a> {
    run: &'a Run<'a>,
    sample: &'a Deviation,
    /// Clamped to the fleet's ratings.
    command_w: f64,
    losses: Vec<&'a Loss>,
}

pub(super) fn check_fault_cost(run: &Run, deviations: &[Deviation]) -> [Rule; 4] {
    if run.is_degraded {
        let reason = "the links are slower than mobile ones or the mesh fails `fleet check`";
        return FAULT_COST_RULES.map(|name| Rule::new(name, reason));
    }
    let [calm_name, share_name, survivors_name, takeover_name] = FAULT_COST_RULES;
    let mut calm_rule = Rule::new(calm_name, "no period had 10 s without a fault");
    let mut share_rule = Rule::new(share_name, "the run has no fault");
    let mut survivors_rule = Rule::new(survivors_name, "no setpoint change followed a loss");
    let mut takeover_rule = Rule::new(takeover_name, "no site was lost");
    let losses = list_losses(run);
    let slow_periods = list_slow_link_periods(run);
    let mut later_losses = losses.iter().peekable();
    let mut current_losses = Vec::new();
    let cap_reductions = run.list_cap_reductions();
    for sample in deviations.iter().filter(|sample| !sample.is_settling()) {
        let time_s = sample.time_s;
        while let Some(loss) = later_losses.next_if(|loss| loss.start_s <= time_s) {
            current_losses.push(loss);
        }
        current_losses.retain(|loss| time_s < loss.get_end_s());
        if run.find_lie_deadline_s(time_s).is_some()
            || cap_reductions.iter().any(|period| period.contains(&time_s))
            || slow_periods.iter().any(|period| period.contains(&time_s))
        {
            continue;
        }
        let active_losses = current_losses.iter().filter(|loss| loss.is_active(time_s));
        let judgement = Judgement {
            run,
            sample,
            command_w: run.expected.clamp_to_ratings(run.get_command_w(time_s)),
            losses: active_losses.copied().collect(),
        };
        if !judgement.losses.is_empty() {
            judgement.check_error(&mut share_rule);
            judgement.check_takeover(&mut takeover_rule);
            if let [snapshot] = run.get_snapshots(time_s - 1e-3, time_s + 1e-3) {
                judgement.check_survivors(snapshot, &mut survivors_rule);
            }
        } else if run.has_fault_event(time_s - DISPATCH_DEADLINE_S, time_s) {
            judgement.check_error(&mut share_rule);
        } else {
            judgement.check_error(&mut calm_rule);
        }
    }
    if !losses.is_empty() && !has_dense_snapshots(run) {
        for rule in [&mut share_rule, &mut survivors_rule, &mut takeover_rule] {
            if rule.verdict == Verdict::Pass {
                let reason = "batteries.csv is thinned, so only the lost sites' ratings were known";
                *rule = Rule::new(rule.name, reason);
            }
        }
    }
    [calm_rule, share_rule, survivors_rule, takeover_rule]
}

/// The periods in which a fault makes the links of a gateway, or of half of the sites, lossier than mobile ones, with their
/// deadlines. Fewer such sites count as lost.
fn list_slow_link_periods(run: &Run) -> Vec<Range<f64>> {
    let faults = run.traces.faults.iter().filter(|fault| {
        is_heavy_loss(fault)
            && (fault.nodes.iter().any(|id| id.is_gateway())
                || 2 * fault.nodes.len() >= run.scenario.sites.len())
    });
    faults
        .map(|fault| fault.time_s..fault.get_end_s() + DISPATCH_DEADLINE_S)
        .collect()
}

impl Judgement<'_> {
    /// Whether the command has changed since the snapshot that shows the lost sites' prior power.
    fn has_new_command(&self, loss: &Loss) -> bool {
        self.sample.settling_end_s > loss.prior_state.map_or(loss.start_s, |prior| prior.time_s)
    }

    /// The lost sites' largest net power in the direction of `sign` since the fault, plus twice their share of a command
    /// whose settling time has ended since.
    fn compute_cost_w(&self, loss: &Loss, sign: f64) -> f64 {
        let power_w = loss.get_bounds(self.sample.time_s).get_extreme_w(sign);
        if self.sample.settling_end_s > loss.start_s {
            power_w + 2.0 * loss.capacity_share * self.command_w.abs()
        } else {
            power_w
        }
    }

    fn count_lost_sites(&self) -> usize {
        (self.losses.iter().map(|loss| loss.site_indexes.len())).sum()
    }

    fn check_error(&self, rule: &mut Rule) {
        let Deviation {
            time_s,
            power_w,
            expected_w,
            tolerance_w,
            ..
        } = *self.sample;
        // Groups stop at different times, so only those with the same sign add up.
        let [charging_w, discharging_w] = [-1.0, 1.0].map(|sign| {
            (self.losses.iter()).fold(0.0, |sum_w, loss| sum_w + self.compute_cost_w(loss, sign))
        });
        let cost_w = f64::max(charging_w, discharging_w);
        let is_bounded = self.sample.get_error_w().abs() <= tolerance_w + cost_w;
        rule.expect_during((time_s, time_s), is_bounded, || {
            let allowance = match self.count_lost_sites() {
                0 => String::new(),
                count => format!(" plus {cost_w:.0} W for {count} lost sites"),
            };
            format!(
                "power is {power_w:.0} W at {time_s:.2} s, expected {expected_w:.0} W within {tolerance_w:.0} W{allowance}"
            )
        });
    }

    /// How much more the lost sites can deliver in the direction of `sign` than the survivors had
    /// counted on. Whatever exceeds that, the survivors have taken over while the lost sites still
    /// delivered it.
    fn compute_unavoidable_excess_w(&self, loss: &Loss, sign: f64) -> f64 {
        let time_s = self.sample.time_s;
        let Some(prior) = loss.prior_state.filter(|_| time_s < loss.first_return_s) else {
            return (self.compute_cost_w(loss, -1.0)).max(self.compute_cost_w(loss, 1.0));
        };
        // If they offset more than the share of a new command, they must know that the lost sites have missed it.
        let counted_w = sign
            * if self.has_new_command(loss) {
                prior.balancing_flow_w + loss.capacity_share * self.command_w
            } else {
                prior.power_w
            };
        // The survivors continue a balancing ramp that the lost sites no longer mirror.
        let ramp_w = prior.flow_change_w_per_s.abs() * (time_s - prior.time_s);
        (loss.get_bounds(time_s).get_extreme_w(sign) - counted_w).max(0.0) + ramp_w
    }

    /// A takeover at an uncertain instant errs toward the lower absolute power.
    fn check_takeover(&self, rule: &mut Rule) {
        let (time_s, power_w) = (self.sample.time_s, self.sample.power_w);
        let excesses_w = (self.losses.iter())
            .map(|loss| self.compute_unavoidable_excess_w(loss, power_w.signum()));
        let tolerance_w = self.run.tolerance.compute_w(time_s, self.command_w);
        let limit_w = self.command_w.abs() + tolerance_w + excesses_w.sum::<f64>();
        rule.expect_during((time_s, time_s), power_w.abs() <= limit_w, || {
            format!(
                "power is {power_w:.0} W at {time_s:.2} s under a command of {:.0} W; the {} lost sites \
                 explain a magnitude of at most {limit_w:.0} W",
                self.command_w,
                self.count_lost_sites()
            )
        });
    }

    /// How much less than their capacity share the survivors may deliver in `direction`, because
    /// the lost sites had a balancing flow in that direction, or deliver more than their own share.
    fn compute_balancing_flow_w(&self, loss: &Loss, snapshot: &Snapshot, direction: f64) -> f64 {
        let Some(prior) = loss.prior_state else {
            return loss.get_bounds(snapshot.time_s).get_extreme_w(direction);
        };
        let ramp_w = prior.flow_change_w_per_s * (snapshot.time_s - prior.time_s);
        let flows_w = [
            prior.balancing_flow_w,
            prior.balancing_flow_w + ramp_w,
            snapshot.sum_power_w(&loss.site_indexes) - loss.capacity_share * self.command_w,
        ];
        (flows_w.iter().map(|flow_w| direction * flow_w)).fold(0.0, f64::max)
    }

    /// The survivors follow a new command with at least their own capacity share.
    fn check_survivors(&self, snapshot: &Snapshot, rule: &mut Rule) {
        let (run, time_s) = (self.run, self.sample.time_s);
        if (self.losses.iter()).all(|loss| self.sample.settling_end_s <= loss.start_s) {
            return;
        }
        let mut is_survivor = run.topology.get_segment(time_s).expand_connected();
        for index in self.losses.iter().flat_map(|loss| &loss.site_indexes) {
            is_survivor[*index] = false;
        }
        let survivors: Vec<_> = (0..is_survivor.len())
            .filter(|index| is_survivor[*index])
            .collect();
        if survivors.is_empty() {
            return;
        }
        let share_w = run.compute_capacity_share(&survivors) * self.command_w;
        let direction = (self.command_w - self.sample.previous_w).signum();
        // Their limits may bind, and they also carry the share of the sites that were lost long ago.
        let lost_share: f64 = self.losses.iter().map(|loss| loss.capacity_share).sum();
        let remainder_w = (1.0 - lost_share).max(0.0) * self.command_w;
        let deliverable_w = run.expected.clamp_command(time_s, share_w).required_w;
        let required_w = (direction * deliverable_w).min(direction * remainder_w);
        let flows_w = (self.losses.iter())
            .map(|loss| self.compute_balancing_flow_w(loss, snapshot, direction));
        let allowance_w = self.sample.tolerance_w + flows_w.sum::<f64>();
        let power_w = snapshot.sum_power_w(&survivors);
        let is_following = direction * power_w >= required_w - allowance_w;
        rule.expect_during((time_s, time_s), is_following, || {
            format!(
                "the {} survivors deliver {power_w:.0} W at {time_s:.2} s; their share of the new command \
                 is {share_w:.0} W, and tolerance and balancing flows allow {allowance_w:.0} W",
                survivors.len()
            )
        });
    }
}
