//! The checks of all receipts of one site, or of the sites that share a file.

use super::Audit;
use super::chain::{Chain, check_predecessor, find_unsaved_interval};
use super::copies::{Copies, RecordCopy};
use super::problem::{ReceiptKey, describe_problem};
use super::receipt::{CheckedReceipt, check_entry, check_rows};
use crate::export::RecordRow;
use crate::findings::Findings;
use crate::receipts::OpenedEntry;
use nexbridge_settlement::Interval;
use nexbridge_types::NodeId;
use rayon::prelude::*;
use std::collections::BTreeMap;

type Verdict = (ReceiptKey, Interval, Result<CheckedReceipt, String>);

/// A site's ledger and its exports must each be complete, and agree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Ledger,
    Export,
}

pub(super) struct SiteAudit<'a> {
    pub audit: &'a Audit<'a>,
    chains: BTreeMap<(NodeId, Source), Chain>,
    pub findings: Findings,
}

impl<'a> SiteAudit<'a> {
    pub fn new(audit: &'a Audit<'a>) -> Self {
        Self {
            audit,
            chains: BTreeMap::new(),
            findings: Findings::default(),
        }
    }

    pub fn add_entries(&mut self, site: NodeId, entries: &[OpenedEntry]) {
        let verdicts = entries.par_iter().map(|opened| {
            let key = (site, opened.entry.get_sequence());
            (key, opened.interval, check_entry(self.audit.keys, opened))
        });
        self.add_verdicts(Source::Ledger, verdicts.collect());
    }

    pub fn add_rows(&mut self, mut rows: Vec<RecordRow>) {
        let get_key = |row: &RecordRow| (row.holder, row.sequence);
        rows.sort_by_key(get_key);
        let receipts = rows.par_chunk_by_mut(|left, right| get_key(left) == get_key(right));
        let verdicts = receipts.map(|rows| {
            (
                get_key(&rows[0]),
                rows[0].interval,
                check_rows(self.audit.keys, rows),
            )
        });
        self.add_verdicts(Source::Export, verdicts.collect());
    }

    fn add_verdicts(&mut self, source: Source, verdicts: Vec<Verdict>) {
        for (key, interval, result) in verdicts {
            if self.audit.intervals.contains(&interval) {
                self.findings.holders.insert(key.0);
            }
            let problems = &mut self.findings.problems;
            if let Err(problem) = &result {
                problems.push(describe_problem(key, interval, problem));
            }
            let chain = self.chains.entry((key.0, source)).or_default();
            if chain.insert(key.1, result.ok()).is_some() {
                problems.push(describe_problem(key, interval, "it occurs twice"));
            }
        }
    }

    /// Also returns the link records of the selected receipts that have passed their own checks.
    pub fn check_chains(mut self) -> (Findings, Copies) {
        let problems = &mut self.findings.problems;
        let mut selected = BTreeMap::<ReceiptKey, &CheckedReceipt>::new();
        for (&(site, _), chain) in &self.chains {
            for (&sequence, checked) in chain {
                let Some(checked) = checked else { continue };
                let key = (site, sequence);
                if let Err(problem) =
                    check_predecessor(chain, sequence, checked, &self.audit.intervals)
                {
                    problems.push(describe_problem(key, checked.interval, &problem));
                }
                if !self.audit.intervals.contains(&checked.interval) {
                    continue;
                }
                let known = selected.entry(key).or_insert(checked);
                match (known.acknowledgement, checked.acknowledgement) {
                    (None, _) => *known = checked,
                    (Some(first), Some(second)) if first != second => {
                        problems.push(describe_problem(
                            key,
                            checked.interval,
                            "the export and the ledger differ",
                        ));
                    }
                    _ => {}
                }
            }
            if self.audit.has_ended
                && !self.audit.keys.forcibly_removed_sites.contains(&site)
                && let Some(interval) =
                    find_unsaved_interval(chain, self.audit.keys.removed_sites.contains(&site))
                && interval <= *self.audit.intervals.end()
            {
                problems.push(format!(
                    "site {site}: the receipts from interval {interval} on are missing or not saved"
                ));
            }
        }
        self.findings.record_count = selected.values().map(|checked| checked.record_count).sum();
        let mut copies = Copies::new();
        for ((site, sequence), checked) in selected {
            copies.extend(
                checked
                    .link_records
                    .iter()
                    .map(|&(peer, amount, is_matched)| RecordCopy {
                        site,
                        sequence,
                        interval: checked.interval,
                        peer,
                        amount,
                        is_saved: checked.acknowledgement.is_some(),
                        is_matched,
                    }),
            );
        }
        (self.findings, copies)
    }
}
