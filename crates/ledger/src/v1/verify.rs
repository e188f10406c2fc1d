//! Offline checks of signatures, hash chains, matching copies and the zero sum.

use super::LedgerView;
use super::export::RecordRow;
use crate::findings::Findings;
use crate::keys::FleetKeys;
use nexbridge_settlement::{Amount, Interval};
use nexbridge_types::NodeId;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub struct Audit {
    intervals: RangeInclusive<Interval>,
    holders: BTreeSet<u32>,
    /// By holder, counterparty and interval.
    copies: BTreeMap<(u32, u32, Interval), RecordRow>,
    problems: Vec<String>,
}

fn name_copy(row: &RecordRow) -> String {
    let RecordRow {
        holder,
        site_a,
        site_b,
        interval,
        ..
    } = row;
    format!("site {holder}, link {site_a}-{site_b}, interval {interval}")
}

fn check_signatures(row: &RecordRow, keys: &FleetKeys) -> Option<String> {
    let (record, name) = (row.to_record(), name_copy(row));
    if row.fleet_id != keys.fleet_id || ![row.site_a, row.site_b].contains(&row.holder) {
        return Some(format!(
            "{name}: the record is from another fleet or between other sites"
        ));
    }
    let signatures = [
        (row.site_a, &row.signature_a),
        (row.site_b, &row.signature_b),
    ];
    signatures
        .into_iter()
        .find_map(|(site, signature)| match keys.keys.get(&NodeId(site)) {
            None => Some(format!("{name}: the manifest has no key for site {site}")),
            Some(keys) if keys.iter().any(|key| record.is_signed_by(key, signature)) => None,
            Some(_) => Some(format!(
                "{name}: altered; the signature of site {site} is invalid"
            )),
        })
}

impl Audit {
    /// Ignores records outside `intervals`.
    pub fn new(intervals: RangeInclusive<Interval>) -> Self {
        Self {
            intervals,
            holders: BTreeSet::new(),
            copies: BTreeMap::new(),
            problems: Vec::new(),
        }
    }

    /// Also compares the entries with the ledger's summary, which exposes a truncated chain and an
    /// altered statement. `view` must cover the audited intervals.
    pub fn add_ledger(&mut self, view: &LedgerView) {
        let site = view.summary.site;
        self.holders.insert(site);
        self.add_rows(view.build_record_rows());
        for (&peer, chain) in &view.summary.chains {
            let Some(head) = (chain.saved_record).filter(|r| self.intervals.contains(&r.interval))
            else {
                continue;
            };
            let problem = match self.copies.get(&(site, peer, head.interval)) {
                None => "missing",
                Some(row) if row.to_record() != head => "it differs from the ledger's summary",
                Some(_) => continue,
            };
            self.problems.push(format!(
                "site {site}, link {}-{}, interval {}: {problem}",
                head.site_a, head.site_b, head.interval
            ));
        }
        let difference_wh = view.opening_balance_wh;
        if *self.intervals.start() == 0 && difference_wh != 0 {
            self.problems.push(format!(
                "site {site}: statements and records differ from their totals by {difference_wh} Wh"
            ));
        }
    }

    pub fn add_rows(&mut self, rows: Vec<RecordRow>) {
        let mut added_keys = BTreeSet::new();
        for row in rows
            .into_iter()
            .filter(|row| self.intervals.contains(&row.interval))
        {
            let (record, name) = (row.to_record(), name_copy(&row));
            self.holders.insert(row.holder);
            let key = (
                row.holder,
                record.get_counterparty(row.holder),
                row.interval,
            );
            // A site's ledger and its export may both be supplied.
            let known = self.copies.entry(key).or_insert_with(|| row.clone());
            if !added_keys.insert(key) || *known != row {
                self.problems
                    .push(format!("{name}: the record occurs twice"));
            }
        }
    }

    pub fn check_records(mut self, keys: &FleetKeys) -> Findings {
        let invalid = self
            .copies
            .par_iter()
            .filter_map(|(_, row)| check_signatures(row, keys));
        self.problems.par_extend(invalid);
        self.check_chains();
        let mut findings = Findings {
            holders: self.holders.iter().copied().map(NodeId).collect(),
            record_count: self.copies.len(),
            problems: self.problems,
            ..Findings::default()
        };
        for (&(holder, peer, interval), row) in &self.copies {
            let other = self.copies.get(&(peer, holder, interval));
            if !self.holders.contains(&peer) || (other.is_none() && !row.is_saved) {
                continue;
            }
            findings.compared_count += 1;
            let energy_wh = row.to_record().get_receivable_wh(holder);
            findings.sum_mwh += i128::from(energy_wh) * i128::from(Amount::MWH_PER_WH);
            let name = name_copy(row);
            match other {
                None => findings
                    .problems
                    .push(format!("{name}: missing at site {peer}")),
                Some(other) if holder < peer && other.to_record() != row.to_record() => {
                    findings
                        .problems
                        .push(format!("{name}: site {peer} has a different record"));
                }
                Some(_) => {}
            }
        }
        findings
    }

    /// Returns the problems that show without any key: those of the ledgers' own consistency.
    pub(crate) fn find_damage(mut self) -> Vec<String> {
        self.check_chains();
        self.problems
    }

    fn check_chains(&mut self) {
        let mut previous: Option<((u32, u32), &RecordRow)> = None;
        for (&(holder, peer, _), row) in &self.copies {
            let predecessor = previous.filter(|(link, _)| *link == (holder, peer));
            let problem = match predecessor {
                Some((_, last)) if last.to_record().compute_hash() != row.previous_hash => {
                    Some(if last.interval + 1 < row.interval {
                        format!(
                            "records from interval {} on are missing before it",
                            last.interval + 1
                        )
                    } else {
                        "its previous_hash does not match the preceding record".into()
                    })
                }
                None if *self.intervals.start() == 0 && row.previous_hash != [0; 32] => {
                    Some("the records before it are missing".into())
                }
                _ => None,
            };
            self.problems
                .extend(problem.map(|problem| format!("{}: {problem}", name_copy(row))));
            previous = Some(((holder, peer), row));
        }
    }
}
