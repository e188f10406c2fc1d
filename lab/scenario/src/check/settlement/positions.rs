//! Each site's statements against its records, the headers and the battery models' meters.

use super::adjustments::compute_net_mwh;
use super::deadlines::SAVE_DEADLINE_S;
use super::meters::Meters;
use super::records::orient_record;
use crate::check::{DISPATCH_DEADLINE_S, Rule, Run};
use crate::traces::{AdjustmentCause, AdjustmentRow, Decimal, Money, StatementRow, WattHours};
use nexbridge_types::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

#[derive(Clone, Default)]
struct Account<'a> {
    /// Sorted by interval.
    statements: Vec<&'a StatementRow>,
    /// By interval, the sum of the saved and pending records.
    recorded: BTreeMap<u32, (WattHours, Money)>,
    adjustments: Vec<&'a AdjustmentRow>,
}

impl Account<'_> {
    /// Returns the energy and the money that the statements up to `interval` include, and that later records hold.
    fn sum_later_adjustments(&self, interval: u32) -> (i128, i128) {
        (self.adjustments.iter())
            .filter(|row| (row.interval..row.filing_interval).contains(&interval))
            .fold((0, 0), |(mwh, picos), row| {
                (mwh + compute_net_mwh(row), picos + row.money.0)
            })
    }

    /// Returns what the treasurer has added to the meter's energy in `interval`.
    fn sum_approved_wh(&self, interval: u32) -> f64 {
        (self.adjustments.iter())
            .filter(|row| row.interval == interval && row.cause == AdjustmentCause::Approval)
            .map(|row| (row.discharged_wh - row.charged_wh) as f64)
            .sum()
    }
}

pub(super) struct Accounts<'a> {
    run: &'a Run<'a>,
    recovering: &'a FxHashSet<NodeId>,
    /// By site index.
    accounts: Vec<Account<'a>>,
}

impl<'a> Accounts<'a> {
    pub fn new(run: &'a Run<'a>, recovering: &'a FxHashSet<NodeId>) -> Self {
        let (scenario, ledgers) = (run.scenario, &run.traces.ledgers);
        let mut accounts = vec![Account::default(); scenario.sites.len()];
        for row in &ledgers.statements {
            if let Some(index) = scenario.find_site_index(row.site_id) {
                accounts[index].statements.push(row);
            }
        }
        for row in &ledgers.adjustments {
            if let Some(index) = scenario.find_site_index(row.site_id) {
                accounts[index].adjustments.push(row);
            }
        }
        for account in &mut accounts {
            account.statements.sort_by_key(|row| row.interval);
        }
        for (key, due) in ledgers.records.iter().filter_map(orient_record) {
            if let Some(index) = scenario.find_site_index(key.holder) {
                let sum = accounts[index].recorded.entry(key.interval).or_default();
                sum.0 += due.energy_wh;
                sum.1 += due.money;
            }
        }
        Self {
            run,
            recovering,
            accounts,
        }
    }

    /// The accounts whose history must be complete, each with its site's index and id.
    fn iterate_complete(&self) -> impl Iterator<Item = (usize, NodeId, &Account<'a>)> {
        let sites = self
            .run
            .scenario
            .sites
            .iter()
            .zip(&self.accounts)
            .enumerate();
        sites
            .map(|(index, (site, account))| (index, site.id, account))
            .filter(|(_, id, _)| !self.recovering.contains(id))
    }

    /// After each receipt, a site's records sum to exactly its position, without the adjustments of later receipts.
    pub fn check_identities(&self) -> Rule {
        let mut rule = Rule::new("position_identity", "there are no statements");
        for (_, id, account) in self.iterate_complete() {
            let (mut balance_wh, mut balance_money) = (Decimal(0), Decimal(0));
            for (interval, row) in (0..).zip(&account.statements) {
                if row.interval != interval {
                    rule.expect(false, || {
                        format!(
                            "site {id} has a statement for interval {}, expected {interval}",
                            row.interval
                        )
                    });
                    break;
                }
                let recorded = account.recorded.get(&interval);
                let (recorded_wh, recorded_money) = recorded.copied().unwrap_or_default();
                balance_wh += row.metered_wh - row.fair_share_wh - recorded_wh;
                balance_money += row.money - recorded_money;
                let ends_receipt =
                    recorded.is_some() || interval as usize + 1 == account.statements.len();
                let is_cleared =
                    (balance_wh.0, balance_money.0) == account.sum_later_adjustments(interval);
                rule.expect(balance_wh == row.carried_wh && (is_cleared || !ends_receipt), || {
                    format!(
                        "site {id} after interval {interval}: its records leave {balance_wh} Wh and {balance_money} of its position, and it states {} Wh",
                        row.carried_wh
                    )
                });
            }
            if let Some((interval, _)) = account
                .recorded
                .range(account.statements.len() as u32..)
                .next()
            {
                rule.expect(false, || {
                    format!("site {id} has records but no statement for interval {interval}")
                });
            }
        }
        rule
    }

    /// A site owes its enrolled capacity times the header's indexes, running or not.
    pub fn check_formula(&self) -> Rule {
        let mut rule = Rule::new("position_formula", "there are no statements");
        let (scenario, ledgers) = (self.run.scenario, &self.run.traces.ledgers);
        let headers: FxHashMap<_, _> = ledgers
            .headers
            .iter()
            .map(|row| (row.interval, row))
            .collect();
        for row in &ledgers.statements {
            let terms = scenario
                .find_site_index(row.site_id)
                .zip(headers.get(&row.interval));
            let is_correct = terms.is_some_and(|(index, header)| {
                let capacity_wh = scenario.sites[index].nameplate.capacity.0;
                let weight_kwh = i128::from(capacity_wh.unsigned_abs().div_ceil(1_000));
                let energy_value = (row.metered_wh - row.fair_share_wh).0 * header.price_per_mwh.0;
                let throughput_value = (row.throughput_wh - row.fair_throughput_wh).0
                    * header.throughput_price_per_mwh.0;
                let adjustments = self.accounts[index].adjustments.iter();
                let rounding_picos: i128 = (adjustments
                    .filter(|found| found.interval == row.interval))
                .map(|found| found.rounding.0)
                .sum();
                row.fair_share_wh.0 == weight_kwh * header.share_wh_per_kwh.0
                    && row.fair_throughput_wh.0 == weight_kwh * header.throughput_wh_per_kwh.0
                    && row.money.0 == energy_value + throughput_value + rounding_picos
            });
            rule.expect(is_correct, || {
                format!(
                    "{row:?} does not follow from {:?}",
                    headers.get(&row.interval)
                )
            });
        }
        rule
    }

    /// Returns the rule for all sites, and the one for those that have restarted.
    pub fn check_meters(&self) -> (Rule, Rule) {
        let mut metered = Rule::new(
            "metered_energy",
            "no site was connected at the end of an interval",
        );
        let mut restarted = Rule::new(
            "restart_counts_energy_once",
            "no restarted site has a later statement",
        );
        let run = self.run;
        let meters = Meters::new(run);
        let mut kill_times = FxHashMap::default();
        for fault in run
            .traces
            .faults
            .iter()
            .filter(|fault| fault.action.is_kill())
        {
            for id in &fault.nodes {
                kill_times.entry(*id).or_insert(fault.time_s);
            }
        }
        for (index, id, account) in self.iterate_complete() {
            let mut stated_wh = 0.0;
            let stated_end_s = account
                .statements
                .last()
                .map_or(0.0, |row| run.get_interval_end_s(row.interval));
            for interval in run.iterate_intervals() {
                let end_s = run.get_interval_end_s(interval);
                let row = account.statements.get(interval as usize);
                stated_wh += row.map_or(0.0, |row| row.metered_wh.to_f64())
                    - account.sum_approved_wh(interval);
                let (start_s, due_s) = (end_s - DISPATCH_DEADLINE_S, end_s + SAVE_DEADLINE_S);
                if !run.topology.is_connected_throughout(index, start_s, due_s)
                    || run.find_save_deadline_s(index, end_s) > due_s
                    || row.is_none() && due_s > run.duration_s
                {
                    continue;
                }
                let Some((expected_wh, tolerance_wh)) =
                    meters.read_meter(index, end_s, stated_end_s)
                else {
                    continue;
                };
                let missing_wh = expected_wh - stated_wh;
                let is_hidden_reset = |(hidden_wh, error_wh): (f64, f64)| {
                    let reading_error_wh = tolerance_wh - meters.bound_destroyed_wh(index, end_s);
                    (missing_wh - hidden_wh).abs() <= reading_error_wh + error_wh
                };
                let is_correct = row.is_some()
                    && (missing_wh.abs() <= tolerance_wh
                        || (meters.list_hidden_resets_wh(index, end_s).into_iter())
                            .any(is_hidden_reset));
                let describe = || {
                    format!(
                        "site {id} states {stated_wh} Wh up to interval {interval}, but its meter shows {expected_wh:.0} Wh within {tolerance_wh:.0} Wh"
                    )
                };
                metered.expect(is_correct, describe);
                if kill_times.get(&id).is_some_and(|time_s| *time_s < end_s) {
                    restarted.expect(is_correct, describe);
                }
            }
        }
        (metered, restarted)
    }
}
