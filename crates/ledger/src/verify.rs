//! Offline checks of signatures, hash chains, matching copies and the zero sum.

use crate::export::{RecordRow, build_record_rows};
use nexbridge_settlement_v1::view::LedgerView;
use nexbridge_settlement_v1::{Interval, SiteId};
use nexbridge_types::keys::SignerKey;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// What an auditor trusts: the contents of a manifest.
pub struct Directory {
    pub fleet_id: [u8; 16],
    /// Every key that each site has had.
    pub keys: BTreeMap<SiteId, Vec<SignerKey>>,
}

#[derive(Debug, Default)]
pub struct Findings {
    pub holder_count: usize,
    pub record_count: usize,
    /// Copies that were compared with the counterparty's, because its ledger was supplied too.
    pub compared_count: usize,
    /// The sum of the compared copies, each from its holder's side.
    pub sum_wh: i128,
    pub problems: Vec<String>,
}

pub struct Audit {
    intervals: RangeInclusive<Interval>,
    holders: BTreeSet<SiteId>,
    /// By holder, counterparty and interval.
    copies: BTreeMap<(SiteId, SiteId, Interval), RecordRow>,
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

fn check_signatures(row: &RecordRow, directory: &Directory) -> Option<String> {
    let (record, name) = (row.to_record(), name_copy(row));
    if row.fleet_id != directory.fleet_id || ![row.site_a, row.site_b].contains(&row.holder) {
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
        .find_map(|(site, signature)| match directory.keys.get(&site) {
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
        let site = view.summary.identity.site;
        self.holders.insert(site);
        self.add_rows(build_record_rows(view));
        for (&peer, chain) in &view.summary.chains {
            if let Some(interval) = chain.get_saved_interval()
                && self.intervals.contains(&interval)
                && !self.copies.contains_key(&(site, peer, interval))
            {
                let link = format!("{}-{}", site.min(peer), site.max(peer));
                (self.problems).push(format!(
                    "site {site}, link {link}, interval {interval}: missing"
                ));
            }
        }
        let difference_wh = view.get_opening_balance_wh();
        if *self.intervals.start() == 0 && difference_wh != 0 {
            self.problems.push(format!(
                "site {site}: statements and records differ from their totals by {difference_wh} Wh"
            ));
        }
    }

    pub fn add_rows(&mut self, rows: Vec<RecordRow>) {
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
            if self.copies.insert(key, row).is_some() {
                self.problems
                    .push(format!("{name}: the record occurs twice"));
            }
        }
    }

    pub fn check_records(mut self, directory: &Directory) -> Findings {
        let invalid = self
            .copies
            .par_iter()
            .filter_map(|(_, row)| check_signatures(row, directory));
        self.problems.par_extend(invalid);
        self.check_chains();
        let mut findings = Findings {
            holder_count: self.holders.len(),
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
            findings.sum_wh += i128::from(row.to_record().get_receivable_wh(holder));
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

    fn check_chains(&mut self) {
        let mut previous: Option<((SiteId, SiteId), &RecordRow)> = None;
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
