//! Offline checks of receipts: signatures, commitments, their sequence, and the counterparties' copies.

mod chain;
mod receipt;

use crate::export::RecordRow;
use crate::findings::Findings;
use crate::keys::FleetKeys;
use crate::receipts::OpenedEntry;
use chain::{Chain, check_predecessor, find_unsaved_interval};
use nexbridge_settlement::{Interval, Sequence};
use nexbridge_types::NodeId;
use rayon::prelude::*;
use receipt::{CheckedReceipt, check_entry, check_rows};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

type ReceiptKey = (NodeId, Sequence);
type Verdict = (ReceiptKey, Interval, Result<CheckedReceipt, String>);

/// A site's ledger and its exports must each be complete, and agree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Ledger,
    Export,
}

pub struct Audit<'a> {
    keys: &'a FleetKeys,
    intervals: RangeInclusive<Interval>,
    /// Whether all of `intervals` are past, so that each site's receipts must reach their end.
    pub has_ended: bool,
    chains: BTreeMap<(NodeId, Source), Chain>,
    findings: Findings,
}

fn describe_problem((site, sequence): ReceiptKey, interval: Interval, problem: &str) -> String {
    format!("site {site}, receipt {sequence}, interval {interval}: {problem}")
}

impl<'a> Audit<'a> {
    /// A receipt whose records are billed outside `intervals` must be genuine, but is neither counted nor compared.
    pub fn new(keys: &'a FleetKeys, intervals: RangeInclusive<Interval>) -> Self {
        Self {
            keys,
            intervals,
            has_ended: false,
            chains: BTreeMap::new(),
            findings: Findings::default(),
        }
    }

    pub fn add_ledger(&mut self, site: NodeId, entries: &[OpenedEntry]) {
        self.findings.holders.insert(site);
        let verdicts = entries.par_iter().map(|opened| {
            let key = (site, opened.entry.get_sequence());
            (key, opened.interval, check_entry(self.keys, opened))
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
                check_rows(self.keys, rows),
            )
        });
        self.add_verdicts(Source::Export, verdicts.collect());
    }

    fn add_verdicts(&mut self, source: Source, verdicts: Vec<Verdict>) {
        for (key, interval, result) in verdicts {
            if self.intervals.contains(&interval) {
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

    pub fn check_receipts(mut self) -> Findings {
        let problems = &mut self.findings.problems;
        let mut selected = BTreeMap::<ReceiptKey, &CheckedReceipt>::new();
        for (&(site, _), chain) in &self.chains {
            for (&sequence, checked) in chain {
                let Some(checked) = checked else { continue };
                let key = (site, sequence);
                if let Err(problem) = check_predecessor(chain, sequence, checked, &self.intervals) {
                    problems.push(describe_problem(key, checked.interval, &problem));
                }
                if !self.intervals.contains(&checked.interval) {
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
            if self.has_ended
                && !self.keys.forcibly_removed_sites.contains(&site)
                && let Some(interval) =
                    find_unsaved_interval(chain, self.keys.removed_sites.contains(&site))
                && interval <= *self.intervals.end()
            {
                problems.push(format!(
                    "site {site}: the receipts from interval {interval} on are missing or not saved"
                ));
            }
        }
        self.findings.record_count = selected.values().map(|checked| checked.record_count).sum();
        compare_copies(&selected, &mut self.findings);
        self.findings
    }
}

fn compare_copies(receipts: &BTreeMap<ReceiptKey, &CheckedReceipt>, findings: &mut Findings) {
    let mut copies = BTreeMap::new();
    for (&(site, _), checked) in receipts {
        for &(peer, amount, is_matched) in &checked.link_records {
            let is_with_pool = checked.acknowledgement.is_some() && !is_matched;
            copies.insert((site, peer, checked.interval), (amount, is_with_pool));
        }
    }
    for (&key, checked) in receipts {
        for &(peer, amount, is_matched) in &checked.link_records {
            if !is_matched || !findings.holders.contains(&peer) {
                continue;
            }
            findings.compared_count += 1;
            findings.sum_mwh += i128::from(amount.energy_mwh);
            let problem = match copies.get(&(peer, key.0, checked.interval)) {
                None => format!("the record with site {peer} is missing at site {peer}"),
                Some((other, _)) if *other != -amount => {
                    format!("site {peer} has a different record")
                }
                Some((_, true)) => {
                    format!("site {peer} has saved the record with the pool as its counterparty")
                }
                Some(_) => continue,
            };
            (findings.problems).push(describe_problem(key, checked.interval, &problem));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_settlement::CommitmentSum;
    use nexbridge_types::{Member, NodeManifest, SecretKey};

    /// A known issue: the checks between receipts start only after all have been read.
    #[test]
    #[should_panic(expected = "the audit retains")]
    fn memory_of_an_audit_is_independent_of_its_selection() {
        let public_keys = SecretKey::from_bytes([1; 32]).derive_public_keys();
        let keys = FleetKeys::from_node_manifest(&NodeManifest {
            parameters: Default::default(),
            member: Member::new(NodeId(0), public_keys, None, Default::default()),
            neighbors: Vec::new(),
        });
        let count_retained_receipts = |interval_count: Interval| {
            let mut audit = Audit::new(&keys, 0..=interval_count);
            for interval in 0..interval_count {
                let checked = CheckedReceipt {
                    interval,
                    intervals: interval..interval + 1,
                    acknowledgement: None,
                    is_final: false,
                    weight_kwh: None,
                    commitment_sum: CommitmentSum::default(),
                    record_count: 1,
                    link_records: Vec::new(),
                };
                let key = (NodeId(0), interval + 1);
                audit.add_verdicts(Source::Ledger, vec![(key, interval, Ok(checked))]);
            }
            audit.chains.values().map(Chain::len).sum::<usize>()
        };
        let [day_count, month_count] = [288, 31 * 288].map(count_retained_receipts);
        assert!(
            month_count <= day_count,
            "the audit retains {month_count} receipts for a month and {day_count} for a day"
        );
    }
}
