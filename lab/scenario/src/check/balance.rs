//! P2: time to balance, and staying in the band.

use super::group::Group;
use super::reference::CentralDispatcher;
use super::samples::{Snapshot, slice_by_time};
use super::throughput::check_throughput;
use super::topology::{STOPPED, Segment};
use super::{BalancePhase, DISPATCH_DEADLINE_S, Distribution, Figures, Rule, Run};
use crate::Site;
use nexbridge_types::manifest::Finish;
use nexbridge_types::zone::Direction;
use std::collections::BTreeMap;

pub(crate) const BAND_POINTS: f64 = 2.0;
const DEADLINE_S: f64 = 60.0;
/// The 60 s apply if the central dispatcher needs at most this time.
const MAX_FAST_REFERENCE_S: f64 = 50.0;
/// Under a command above this share of the rating, the reference dispatcher knows only offset levels.
const LARGE_COMMAND_FRACTION: f64 = 0.6;
/// P1 limits how fast unequal inverters may ramp.
const FIELD_INVERTER_DELAY_S: f64 = 20.0;
/// A site's share of a cap grows only once the others' power has certainly ended.
const SHARE_DELAY_S: f64 = 20.0;
/// A fleet that has just touched the edge of the band may exceed it by this much, but never
/// after its deadline.
const ENTRY_HYSTERESIS_POINTS: f64 = 0.05;

struct BalanceRules {
    time: Rule,
    band: Rule,
    throughput: Rule,
    status: Rule,
    phases: Vec<BalancePhase>,
}

pub(super) fn check_balance(run: &Run, figures: &mut Figures) -> Vec<Rule> {
    let mut rules = BalanceRules {
        time: Rule::new(
            "balance_time",
            "the run ended or the membership changed before the band or its deadline",
        ),
        band: Rule::new(
            "stay_in_band",
            "the fleet was never in the band with a command within its limits",
        ),
        throughput: Rule::new(
            "no_circulation",
            "the fleet was not in the band for 900 s with stable membership",
        ),
        status: Rule::new(
            "power_limited_status",
            "battery power never delayed balancing beyond 60 s",
        ),
        phases: Vec::new(),
    };
    // A fleet is idle until its first setpoint.
    let active_s = run
        .changes
        .first()
        .map_or(f64::INFINITY, |change| change.time_s.floor());
    for period in run.topology.segments.chunk_by(Segment::has_same_membership) {
        let snapshots = run.get_snapshots(
            period[0].start_s.max(active_s),
            period[period.len() - 1].end_s,
        );
        let is_same_period = |left: &Snapshot, right: &Snapshot| {
            run.get_cap_w(left.time_s) == run.get_cap_w(right.time_s)
                && !run.has_larger_envelope(left.time_s, right.time_s)
        };
        // Envelopes that grow add a deadline of their own, and end no earlier one.
        let approaches = snapshots.chunk_by(is_same_period).flat_map(|chunk| {
            let start_indexes = (0..chunk.len() - 1).filter(|index| {
                *index == 0
                    || run.has_larger_envelope(chunk[*index].time_s, chunk[*index - 1].time_s)
            });
            start_indexes.map(|index| &chunk[index..])
        });
        for snapshots in approaches {
            // An island does not balance in a fleet with zones. Nor does it under a cap, whose end it may have missed.
            let must_balance = |group: &Group| {
                group.holds_command
                    || run.envelopes.is_none()
                        && !run.may_island_hold_cap(&group.site_indexes, snapshots[0].time_s)
            };
            let sites = run.list_limited_sites(snapshots[0].time_s);
            for group in list_groups(run, &sites, &period[0]).filter(must_balance) {
                group.check_period(snapshots, &mut rules);
            }
        }
    }
    figures.balance_phases = rules.phases;
    let status_rows = slice_by_time(&run.traces.status, 0.0, run.duration_s, |row| row.time_s);
    let ratio_percents = status_rows.iter().filter_map(|row| {
        Some(
            100.0 * f64::from(row.ratio_mean_site_count?)
                / f64::from(row.reachable_site_count?.max(1)),
        )
    });
    figures.ratio_mean_percent =
        Distribution::new(ratio_percents.collect()).map(|percents| percents.mean);
    if run.scenario.settings.finish == Finish::Diffuse {
        let percents = status_rows
            .iter()
            .filter_map(|row| Some(100.0 * f64::from(row.is_curve_from_ratio?)));
        figures.ratio_curve_percent =
            Distribution::new(percents.collect()).map(|percents| percents.mean);
    }
    figures.final_spread_points = run.snapshots.last().and_then(|snapshot| {
        run.measure_connected_charge(snapshot)
            .map(|(lowest, highest)| highest.max(-lowest))
    });
    vec![rules.time, rules.band, rules.throughput, rules.status]
}

fn list_groups<'a>(
    run: &'a Run,
    sites: &'a [Site],
    segment: &Segment,
) -> impl Iterator<Item = Group<'a>> {
    let mut labels = segment.expand_labels();
    for (site_index, _) in &segment.battery_faults {
        labels[*site_index] = STOPPED;
    }
    let mut indexes_by_label = BTreeMap::<_, Vec<_>>::new();
    for (site_index, label) in labels
        .into_iter()
        .enumerate()
        .filter(|(_, label)| *label != STOPPED)
    {
        indexes_by_label.entry(label).or_default().push(site_index);
    }
    let holder = segment.holder;
    let groups = indexes_by_label
        .into_iter()
        .map(move |(label, site_indexes)| Group {
            run,
            sites,
            site_indexes,
            holds_command: Some(label) == holder,
        });
    groups.filter(|group| group.holds_command || group.site_indexes.len() > 1)
}

impl Run<'_> {
    /// Whether any site is guaranteed a larger envelope at `time_s` than at `other_time_s`.
    fn has_larger_envelope(&self, time_s: f64, other_time_s: f64) -> bool {
        self.envelopes.as_ref().is_some_and(|envelopes| {
            Direction::ALL.into_iter().any(|direction| {
                let [powers_w, other_powers_w] = [time_s, other_time_s]
                    .map(|time_s| envelopes.list_guaranteed_powers_w(direction, time_s));
                std::iter::zip(powers_w, other_powers_w).any(|(power_w, other_w)| power_w > other_w)
            })
        })
    }

    /// The lowest and the highest charge of the connected sites, in points relative to their mean.
    pub(crate) fn measure_connected_charge(&self, snapshot: &Snapshot) -> Option<(f64, f64)> {
        let mut groups = list_groups(
            self,
            &self.effective_sites,
            self.topology.get_segment(snapshot.time_s),
        );
        groups
            .find(|group| group.holds_command)
            .map(|group| group.measure_deviations(snapshot))
    }
}

impl Group<'_> {
    /// Alternates between approaching the band and staying in it. Only a command beyond a site's
    /// limits permits a new approach.
    fn check_period(&self, mut snapshots: &[Snapshot], rules: &mut BalanceRules) {
        while let Some((entry_index, deadline_s)) = self.check_approach(snapshots, rules) {
            let strict_s = (snapshots[0].time_s + DEADLINE_S)
                .max(snapshots[entry_index].time_s + DISPATCH_DEADLINE_S)
                .min(snapshots[0].time_s + deadline_s);
            snapshots = &snapshots[entry_index..];
            let exit_index = snapshots.iter().position(|snapshot| {
                let margin = if snapshot.time_s < strict_s {
                    ENTRY_HYSTERESIS_POINTS
                } else {
                    0.0
                };
                self.measure_spread(snapshot) > BAND_POINTS + margin
            });
            let (inside, outside) = snapshots.split_at(exit_index.unwrap_or(snapshots.len()));
            check_throughput(self, inside, &mut rules.throughput);
            let Some(exit) = outside.first() else {
                if inside.len() > 1 {
                    rules.band.expect(true, String::new);
                }
                return;
            };
            if self.are_shares_within_limits(
                inside[inside.len() - 1].time_s - DISPATCH_DEADLINE_S,
                exit.time_s,
            ) {
                rules
                    .band
                    .expect_during((exit.time_s, exit.time_s), false, || {
                        format!(
                            "{} left the band at {} s, with a site {:.3} points from the mean",
                            self.format_name(),
                            exit.time_s,
                            self.measure_spread(exit)
                        )
                    });
            }
            snapshots = outside;
        }
    }

    /// Returns the index of the first snapshot in the band, and the time that the approach may take.
    fn check_approach(
        &self,
        snapshots: &[Snapshot],
        rules: &mut BalanceRules,
    ) -> Option<(usize, f64)> {
        let start_s = snapshots[0].time_s;
        let entry_index = snapshots
            .iter()
            .position(|snapshot| self.measure_spread(snapshot) <= BAND_POINTS);
        let Some(last_outside) = snapshots[..entry_index.unwrap_or(snapshots.len())].last() else {
            if self.holds_command {
                rules.time.expect(true, String::new);
            }
            return entry_index.zip(Some(self.compute_deadline_s(Some(0.0))));
        };
        let outside_s = last_outside.time_s - start_s;
        let balance_time_s = entry_index.map(|index| snapshots[index].time_s - start_s);
        // A reference time beyond the observed one cannot change the verdict.
        let max_time_s = 1.1 * balance_time_s.unwrap_or(outside_s) + 2.0;
        let cap_w = self.run.get_cap_w(start_s);
        let find_time = |dispatcher: CentralDispatcher| {
            (dispatcher.with_cap(cap_w)).find_balance_time(max_time_s, |time_s| {
                self.list_commands(start_s, start_s + time_s)
            })
        };
        let reference_time_s = find_time(CentralDispatcher::new(self.list_levels(&snapshots[0])));
        let mut deadline_s = self.compute_deadline_s(reference_time_s);
        let mut offset_reference_time_s = None;
        let is_cap_scarce = cap_w.is_some_and(|cap_w| cap_w < self.compute_max_circulating_w());
        // A cap or an envelope makes power scarce, as a large command does.
        if (is_cap_scarce
            || self.sites != self.run.effective_sites
            || self.has_large_command(start_s, (start_s + deadline_s).min(self.run.duration_s)))
            && let Some(dispatcher) = self.build_offset_dispatcher(&snapshots[0])
        {
            offset_reference_time_s = find_time(dispatcher);
            deadline_s = deadline_s.max(self.compute_deadline_s(offset_reference_time_s));
        }
        let share_delay_s = cap_w.map_or(0.0, |_| SHARE_DELAY_S);
        deadline_s += share_delay_s;
        if outside_s >= deadline_s
            || self.holds_command
                && balance_time_s.is_some_and(|time_s| time_s <= deadline_s.ceil())
        {
            rules.time.expect_during((start_s + deadline_s, start_s + outside_s), outside_s < deadline_s, || {
                format!(
                    "{}: a site is {:.3} points from the mean {outside_s:.0} s after {start_s} s; a central dispatcher \
                     needs {:.1} s, so the deadline is {deadline_s:.1} s",
                    self.format_name(),
                    self.measure_spread(last_outside),
                    (offset_reference_time_s.or(reference_time_s)).unwrap_or(f64::INFINITY)
                )
            });
        }
        if self.holds_command {
            let fast_deadline_s = self.compute_deadline_s(Some(0.0)) + share_delay_s;
            if deadline_s > fast_deadline_s && outside_s >= fast_deadline_s {
                self.check_limited_status(start_s, last_outside.time_s, &mut rules.status);
            }
            let initial_spread_points = self.measure_spread(&snapshots[0]);
            rules.phases.push(BalancePhase {
                start_s,
                initial_spread_points,
                balance_time_s,
                reference_time_s,
                offset_reference_time_s,
            });
        }
        entry_index.zip(Some(deadline_s))
    }

    fn compute_deadline_s(&self, reference_time_s: Option<f64>) -> f64 {
        let deadline_s = match reference_time_s {
            Some(time_s) if time_s <= MAX_FAST_REFERENCE_S => DEADLINE_S,
            Some(time_s) => 1.05 * time_s + 10.0,
            None => f64::INFINITY,
        };
        if !self.run.has_field_inverters {
            return deadline_s;
        }
        deadline_s + FIELD_INVERTER_DELAY_S
    }

    /// Returns the most that the sites can move into each other: either direction can have at most half of the ratings.
    fn compute_max_circulating_w(&self) -> f64 {
        let ratings_w = (self.site_indexes.iter())
            .map(|index| self.sites[*index].nameplate.get_rating().0 as f64);
        ratings_w.sum::<f64>() / 2.0
    }

    fn has_large_command(&self, start_s: f64, end_s: f64) -> bool {
        let (mut charge_w, mut discharge_w) = (0.0, 0.0);
        for index in &self.site_indexes {
            let nameplate = self.sites[*index].nameplate;
            charge_w += LARGE_COMMAND_FRACTION * nameplate.max_charge.0 as f64;
            discharge_w += LARGE_COMMAND_FRACTION * nameplate.max_discharge.0 as f64;
        }
        let mut commands = self.list_commands(start_s, end_s).into_iter();
        commands.any(|(_, command_w)| !(-charge_w..=discharge_w).contains(&command_w))
    }

    /// `None` if the traces lack an offset, so that the stricter comparison stays.
    fn build_offset_dispatcher(&self, snapshot: &Snapshot) -> Option<CentralDispatcher> {
        let offsets = &self.run.traces.offsets;
        let levels = self.list_levels(snapshot).map(|(site, level)| {
            let index = offsets.binary_search_by_key(&site.id, |row| row.site_id);
            Some((site, level + offsets[index.ok()?].offset_percent))
        });
        let levels: Vec<_> = levels.collect::<Option<_>>()?;
        Some(CentralDispatcher::from_offset_levels(levels.into_iter()))
    }

    /// Most status rows report the limit until the last 60 s of the approach.
    fn check_limited_status(&self, start_s: f64, end_s: f64, rule: &mut Rule) {
        let from_s = start_s + DISPATCH_DEADLINE_S;
        let to_s = (end_s - DEADLINE_S).max(from_s + DISPATCH_DEADLINE_S);
        let rows = slice_by_time(&self.run.traces.status, from_s, to_s, |row| row.time_s);
        let limited_count = rows
            .iter()
            .filter(|row| row.is_balancing_power_limited == Some(true))
            .count();
        rule.expect(2 * limited_count > rows.len(), || {
            format!("only {limited_count} of {} status rows from {from_s} s to {to_s} s say that balancing is limited by power", rows.len())
        });
    }
}
