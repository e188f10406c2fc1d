//! P3 and P4: each site's statements against its records and the battery models' meters.
//!
//! The comparisons are cumulative, because corrections go into later intervals.

use super::ledger::{SAVE_DEADLINE_S, orient_record};
use super::meters::{BOUNDARY_ERROR_S, Meters};
use super::shares::{
    ExpectedShare, accrue_fair_shares, bound_boundary_share, bound_unreported_share,
};
use super::unassigned::UnassignedEnergy;
use super::{DISPATCH_DEADLINE_S, Figures, Rule, Run};
use crate::traces::StatementRow;
use petgraph::unionfind::UnionFind;
use std::collections::BTreeMap;

const MAX_CARRIED_FRACTION: f64 = 0.001;

#[derive(Clone, Default)]
struct Account {
    statements: BTreeMap<u64, StatementRow>,
    /// By interval, the energy for which the site is paid, saved and pending.
    recorded_wh: BTreeMap<u64, i128>,
    is_restarted: bool,
    /// The site lost its disk, and some link has not had time to catch up.
    is_recovering: bool,
    /// Sums of the statements up to the current interval.
    metered_wh: f64,
    fair_share_wh: f64,
}

/// Returns the rules of P3, and the rule of P4 on the energy of restarted sites.
pub(super) fn check_statements(run: &Run, figures: &mut Figures) -> (Vec<Rule>, Rule) {
    let mut identity = Rule::new("position_identity", "there are no statements");
    let mut metered = Rule::new(
        "metered_energy",
        "no site was connected at the end of an interval",
    );
    let mut fair_share = Rule::new(
        "fair_share",
        "no site was connected at the end of an interval",
    );
    let mut carried = Rule::new(
        "carried_balance",
        "the sites were never all connected for an interval and 30 s",
    );
    let mut restarted = Rule::new(
        "restart_counts_energy_once",
        "no restarted site has a later statement",
    );
    let mut accounts = build_accounts(run, &mut identity);
    for account in &accounts {
        figures.carried_wh = account
            .statements
            .values()
            .last()
            .map_or(0, |last| last.carried_wh.saturating_abs())
            .saturating_add(figures.carried_wh);
    }
    check_identities(run, &accounts, &mut identity);

    let meters = Meters::new(run);
    let mut unassigned = UnassignedEnergy::new(run);
    let mut shares = vec![ExpectedShare::default(); accounts.len()];
    let (mut moved_wh, mut unreported_share) = (0.0, 0.0);
    for interval in (0..).take_while(|interval| run.get_interval_end_s(*interval) <= run.duration_s)
    {
        let end_s = run.get_interval_end_s(interval);
        let start_s = end_s - f64::from(run.scenario.settings.settlement_interval_s);
        let is_due = end_s + SAVE_DEADLINE_S <= run.duration_s;
        accrue_fair_shares(run, start_s, end_s, &mut shares);
        // The first clearing that every site takes part in corrects the shares.
        let is_complete = (0..accounts.len()).all(|index| {
            (run.topology).is_connected_throughout(
                index,
                end_s - DISPATCH_DEADLINE_S,
                end_s + SAVE_DEADLINE_S,
            )
        });
        unassigned.add_interval(run, start_s, end_s, is_complete);
        let [from_s, to_s] = [start_s, end_s].map(|time_s| time_s + BOUNDARY_ERROR_S);
        unreported_share = match is_complete {
            true => 0.0,
            false => unreported_share + bound_unreported_share(run, &meters, from_s, to_s),
        };
        let boundary_share = bound_boundary_share(run, &meters, end_s) + unreported_share;
        for pair in run.get_snapshots(start_s, end_s).windows(2) {
            let rows = pair[0].rows.iter().zip(pair[1].rows.iter());
            moved_wh += rows
                .map(|(before, after)| (after.net_energy_wh - before.net_energy_wh).abs())
                .sum::<f64>();
        }
        let mut carried_wh = Some(0.0).filter(|_| is_due);
        for (index, (account, site)) in accounts.iter_mut().zip(&run.scenario.sites).enumerate() {
            let statement = account.statements.get(&interval);
            account.metered_wh += statement.map_or(0.0, |statement| statement.metered_wh as f64);
            account.fair_share_wh +=
                statement.map_or(0.0, |statement| statement.fair_share_wh as f64);
            let is_connected_since = |from_s| {
                !account.is_recovering
                    && run
                        .topology
                        .is_connected_throughout(index, from_s, end_s + SAVE_DEADLINE_S)
            };
            carried_wh = carried_wh
                .zip(statement)
                .filter(|_| is_connected_since(start_s))
                .map(|(sum_wh, statement)| sum_wh + (statement.carried_wh as f64).abs());
            if !is_connected_since(end_s - DISPATCH_DEADLINE_S) || statement.is_none() && !is_due {
                continue;
            }
            let id = site.id;
            if statement.is_none() {
                metered.expect(false, || {
                    format!("site {id} has no statement for interval {interval}")
                });
                continue;
            }
            let Account {
                metered_wh,
                fair_share_wh,
                ..
            } = *account;
            let share = shares[index];
            let expected_share_wh = share.energy_wh
                + unassigned.find_nearest_part_wh(index, fair_share_wh - share.energy_wh);
            let tolerance_wh =
                share.tolerance_wh + boundary_share * site.nameplate.capacity.0 as f64;
            fair_share.expect((fair_share_wh - expected_share_wh).abs() <= tolerance_wh, || {
                format!("site {id} states a fair share of {fair_share_wh} Wh up to interval {interval}, expected {expected_share_wh:.0} Wh within {tolerance_wh:.0} Wh")
            });
            let Some((expected_wh, tolerance_wh)) = meters.read_meter(index, end_s) else {
                continue;
            };
            let is_correct = (metered_wh - expected_wh).abs() <= tolerance_wh;
            let describe = || {
                format!(
                    "site {id} states {metered_wh} Wh up to interval {interval}, but its meter shows {expected_wh:.0} Wh within {tolerance_wh:.0} Wh"
                )
            };
            metered.expect(is_correct, describe);
            if account.is_restarted && !run.topology.is_connected_throughout(index, 0.0, end_s) {
                restarted.expect(is_correct, describe);
            }
        }
        if let Some(carried_wh) = carried_wh {
            let carried_wh = carried_wh - compute_unclearable_wh(run, &accounts, interval);
            carried.expect(carried_wh <= MAX_CARRIED_FRACTION * moved_wh, || {
                format!("{carried_wh} Wh are carried after interval {interval}, more than 0.1% of the {moved_wh:.0} Wh that the fleet moved")
            });
        }
    }
    (vec![identity, metered, fair_share, carried], restarted)
}

/// Gateways hold no records, so groups of sites without a link between them cannot pay each other.
/// Only credits and debits that such payments would cancel count as unclearable.
fn compute_unclearable_wh(run: &Run, accounts: &[Account], interval: u64) -> f64 {
    let mut groups = UnionFind::new(accounts.len());
    for (a, b) in &run.scenario.links {
        if let [Some(a), Some(b)] = [a, b].map(|id| run.scenario.find_site_index(*id)) {
            groups.union(a, b);
        }
    }
    let mut sums_wh = BTreeMap::<_, f64>::new();
    for (index, account) in accounts.iter().enumerate() {
        *sums_wh.entry(groups.find(index)).or_default() +=
            account.statements[&interval].carried_wh as f64;
    }
    sums_wh.values().map(|sum_wh| sum_wh.abs()).sum::<f64>() - sums_wh.values().sum::<f64>().abs()
}

fn build_accounts(run: &Run, identity: &mut Rule) -> Vec<Account> {
    let Run {
        scenario, traces, ..
    } = run;
    let mut accounts = vec![Account::default(); scenario.sites.len()];
    for row in &traces.statements {
        let index = scenario.find_site_index(row.site_id);
        if index.is_none_or(|index| {
            accounts[index]
                .statements
                .insert(row.interval, *row)
                .is_some()
        }) {
            identity.expect(false, || format!("the statement of site {} for interval {} is a duplicate, or the site is unknown", row.site_id, row.interval));
        }
    }
    for row in &traces.records {
        let record = orient_record(
            row.holder,
            (row.site_a, row.site_b),
            row.interval,
            row.energy_wh,
        );
        if let Some((index, (_, energy_wh))) = scenario.find_site_index(row.holder).zip(record) {
            *accounts[index].recorded_wh.entry(row.interval).or_default() += i128::from(energy_wh);
        }
    }
    let killed = traces
        .faults
        .iter()
        .filter(|fault| fault.action.is_kill())
        .flat_map(|fault| &fault.nodes);
    for index in killed.filter_map(|id| scenario.find_site_index(*id)) {
        accounts[index].is_restarted = true;
    }
    let disk_losses = run.list_disk_losses();
    for ends in scenario.links.iter().flat_map(|&(a, b)| [[a, b], [b, a]]) {
        if let Some((end_s, index)) = disk_losses
            .get(&ends[0])
            .zip(scenario.find_site_index(ends[0]))
        {
            accounts[index].is_recovering |=
                run.find_save_deadline_s(&ends, *end_s) > run.duration_s;
        }
    }
    accounts
}

/// After each statement, exactly: positions = saved records + pending records + carried balance.
fn check_identities(run: &Run, accounts: &[Account], rule: &mut Rule) {
    for (account, site) in accounts
        .iter()
        .zip(&run.scenario.sites)
        .filter(|(account, _)| !account.is_recovering)
    {
        let (mut position_wh, mut recorded_wh) = (0, 0);
        let mut records = account.recorded_wh.iter().peekable();
        for (interval, statement) in &account.statements {
            position_wh += i128::from(statement.metered_wh) - i128::from(statement.fair_share_wh);
            while let Some((_, energy_wh)) = records.next_if(|(other, _)| *other <= interval) {
                recorded_wh += energy_wh;
            }
            rule.expect(position_wh == recorded_wh + i128::from(statement.carried_wh), || {
                format!(
                    "site {} up to interval {interval}: positions are {position_wh} Wh, but records are {recorded_wh} Wh and {} Wh are carried",
                    site.id, statement.carried_wh
                )
            });
        }
        if let Some((interval, energy_wh)) = records.find(|(_, energy_wh)| **energy_wh != 0) {
            rule.expect(false, || format!("site {} has records of {energy_wh} Wh but no statement for interval {interval}", site.id));
        }
    }
}
