//! Offline checks of receipts: signatures, commitments, their sequence, and the counterparties' copies.

use crate::export::RecordRow;
use crate::findings::Findings;
use crate::keys::FleetKeys;
use crate::receipts::OpenedEntry;
use nexbridge_settlement::{
    Acknowledgement, Amount, Certified, CommitmentSum, Counterparty, Interval, Receipt,
    RecordSecret, Sequence, decode,
};
use nexbridge_types::{NodeId, Signed};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// What the checks between receipts need of one that has passed its own.
struct CheckedReceipt {
    interval: Interval,
    intervals: Range<Interval>,
    acknowledgement: Option<Acknowledgement>,
    commitment_sum: CommitmentSum,
    record_count: usize,
    /// Each with its peer, and whether that is its saved counterparty.
    link_records: Vec<(NodeId, Amount, bool)>,
}

type ReceiptKey = (NodeId, Sequence);
type Verdict = (ReceiptKey, Interval, Result<CheckedReceipt, String>);

pub struct Audit<'a> {
    keys: &'a FleetKeys,
    intervals: RangeInclusive<Interval>,
    /// `None` for a receipt that has failed its own checks.
    receipts: BTreeMap<ReceiptKey, Option<CheckedReceipt>>,
    findings: Findings,
}

fn require(condition: bool, problem: &str) -> Result<(), String> {
    condition.then_some(()).ok_or_else(|| problem.to_owned())
}

fn describe_problem((site, sequence): ReceiptKey, interval: Interval, problem: &str) -> String {
    format!("site {site}, receipt {sequence}, interval {interval}: {problem}")
}

/// Checks the signatures. The caller has checked that `amounts` open the commitments.
fn check_receipt(
    keys: &FleetKeys,
    signed: &Signed<Receipt>,
    certified: Option<&Certified<Acknowledgement>>,
    amounts: Vec<Amount>,
) -> Result<CheckedReceipt, String> {
    let receipt = &signed.value;
    require(receipt.fleet_id == keys.fleet_id, "it is of another fleet")?;
    require(
        keys.is_signed_by(signed, receipt.site),
        "altered; the manifest has no key that made the site's signature",
    )?;
    require(
        certified.is_none_or(|certified| {
            keys.is_certified(certified) && certified.value.receipt_hash == receipt.compute_hash()
        }),
        "altered; the gateways have not acknowledged it",
    )?;
    let acknowledgement = certified.map(|certified| certified.value);
    let is_matched = |index| acknowledgement.is_some_and(|value| value.is_matched(index));
    let links = receipt.links.iter().zip(&amounts).enumerate();
    let opening_interval = acknowledgement.map_or(0, |value| value.next_interval);
    Ok(CheckedReceipt {
        interval: receipt.get_last_interval().unwrap_or(opening_interval),
        intervals: receipt.intervals.clone(),
        acknowledgement,
        commitment_sum: receipt.sum_commitments().ok_or("a commitment is invalid")?,
        record_count: amounts.len(),
        link_records: links
            .map(|(index, (link, amount))| (link.peer, *amount, is_matched(index)))
            .collect(),
    })
}

/// A ledger also has the headers, the readings and the peers' signatures.
fn check_entry(keys: &FleetKeys, opened: &OpenedEntry) -> Result<CheckedReceipt, String> {
    let entry = &opened.entry;
    entry.verify_contents().map_err(|error| error.to_string())?;
    require(
        entry.headers.iter().all(|header| keys.is_certified(header)),
        "altered; the gateways have not signed a header",
    )?;
    for (peer, signed) in entry.list_signed_link_records() {
        if !keys.is_signed_by(&signed, peer) {
            return Err(format!(
                "altered; the manifest has no key that made the signature of site {peer}"
            ));
        }
    }
    let amounts = opened.list_records().iter().map(|r| r.amount).collect();
    check_receipt(
        keys,
        &entry.receipt,
        entry.acknowledgement.as_ref(),
        amounts,
    )
}

/// `rows` are those of one receipt, in any order.
fn check_rows(keys: &FleetKeys, rows: &mut [RecordRow]) -> Result<CheckedReceipt, String> {
    rows.sort_by_key(|row| (row.peer.is_none(), row.peer));
    let last = &rows[rows.len() - 1];
    require(last.peer.is_none(), "its record with the pool is missing")?;
    let signed: Signed<Receipt> = decode(&last.receipt).ok_or("altered; it is malformed")?;
    let certified: Option<Certified<Acknowledgement>> = decode(&last.acknowledgement);
    let receipt = &signed.value;
    require(receipt.is_well_formed(), "altered; it is malformed")?;
    let peers = receipt.links.iter().map(|link| Some(link.peer));
    require(
        rows.iter().map(|row| row.peer).eq(peers.chain([None])),
        "a record is missing or occurs twice",
    )?;
    let mut amounts = Vec::new();
    for (index, row) in rows.iter().enumerate() {
        let secret = RecordSecret {
            amount: Amount {
                energy_mwh: row.energy_mwh.max(-i64::MAX),
                money_picos: row.money_picos.max(-i128::MAX),
            },
            blinding_seed: row.blinding_seed,
        };
        let (opening, commitment) = match receipt.links.get(index) {
            Some(link) => (
                secret.to_link_opening(row.holder, link.peer),
                link.commitment,
            ),
            None => (secret.to_residual_opening(), receipt.residual),
        };
        let is_matched = (certified.as_ref()).is_none_or(|signed| signed.value.is_matched(index));
        let peer = row.peer.filter(|_| is_matched);
        let counterparty = peer.map_or(Counterparty::Pool, Counterparty::Site);
        if opening.compute_commitment() != commitment || row.counterparty != counterparty {
            return Err(format!(
                "altered; the record with {counterparty} is not the signed one"
            ));
        }
        amounts.push(secret.amount);
    }
    let checked = check_receipt(keys, &signed, certified.as_ref(), amounts)?;
    let expected = (
        receipt.site,
        receipt.sequence,
        checked.interval,
        certified.is_some(),
    );
    require(
        (rows.iter()).all(|row| (row.holder, row.sequence, row.interval, row.is_saved) == expected),
        "altered; holder, sequence, interval or is_saved is not the signed one",
    )?;
    Ok(checked)
}

impl<'a> Audit<'a> {
    /// Ignores receipts whose records are billed outside `intervals`.
    pub fn new(keys: &'a FleetKeys, intervals: RangeInclusive<Interval>) -> Self {
        Self {
            keys,
            intervals,
            receipts: BTreeMap::new(),
            findings: Findings::default(),
        }
    }

    pub fn add_ledger(&mut self, site: NodeId, entries: &[OpenedEntry]) {
        self.findings.holders.insert(site);
        let verdicts = entries.par_iter().map(|opened| {
            let key = (site, opened.entry.get_sequence());
            (key, opened.interval, check_entry(self.keys, opened))
        });
        self.add_verdicts(verdicts.collect());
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
        self.add_verdicts(verdicts.collect());
    }

    fn add_verdicts(&mut self, verdicts: Vec<Verdict>) {
        for (key, interval, result) in verdicts {
            if !self.intervals.contains(&interval) {
                continue;
            }
            self.findings.holders.insert(key.0);
            let problems = &mut self.findings.problems;
            match &result {
                Ok(checked) => self.findings.record_count += checked.record_count,
                Err(problem) => problems.push(describe_problem(key, interval, problem)),
            }
            if self.receipts.insert(key, result.ok()).is_some() {
                problems.push(describe_problem(key, interval, "it occurs twice"));
            }
        }
    }

    pub fn check_receipts(mut self) -> Findings {
        self.check_sequences();
        self.compare_copies();
        self.findings
    }

    fn check_sequences(&mut self) {
        let mut previous: Option<(ReceiptKey, Option<Acknowledgement>)> = None;
        for (&key, checked) in &self.receipts {
            let (site, sequence) = key;
            let acknowledgement = checked.as_ref().and_then(|checked| checked.acknowledgement);
            let predecessor = previous.replace((key, acknowledgement));
            let Some(checked) = checked else { continue };
            let problem = match predecessor.filter(|((holder, _), _)| *holder == site) {
                None if sequence > 0 && *self.intervals.start() == 0 => {
                    Some("the receipts before it are missing".into())
                }
                Some(((_, last), _)) if last + 1 < sequence => Some(format!(
                    "the receipts from {} on are missing before it",
                    last + 1
                )),
                Some((_, Some(last))) => check_succession(&last, checked).err(),
                _ => None,
            };
            let problem = problem.map(|problem| describe_problem(key, checked.interval, &problem));
            self.findings.problems.extend(problem);
        }
    }

    fn compare_copies(&mut self) {
        let receipts =
            (self.receipts.iter()).filter_map(|(key, checked)| Some((*key, checked.as_ref()?)));
        let mut copies = BTreeMap::new();
        for ((site, _), checked) in receipts.clone() {
            for &(peer, amount, _) in &checked.link_records {
                copies.insert((site, peer, checked.interval), amount);
            }
        }
        let findings = &mut self.findings;
        for (key, checked) in receipts {
            for &(peer, amount, is_matched) in &checked.link_records {
                if !is_matched || !findings.holders.contains(&peer) {
                    continue;
                }
                findings.compared_count += 1;
                findings.sum_mwh += i128::from(amount.energy_mwh);
                let problem = match copies.get(&(peer, key.0, checked.interval)) {
                    None => format!("the record with site {peer} is missing at site {peer}"),
                    Some(other) if *other != -amount => {
                        format!("site {peer} has a different record")
                    }
                    Some(_) => continue,
                };
                (findings.problems).push(describe_problem(key, checked.interval, &problem));
            }
        }
    }
}

/// No interval may be billed twice or skipped, and the gateways' sum must be that of the receipts.
fn check_succession(last: &Acknowledgement, next: &CheckedReceipt) -> Result<(), String> {
    require(
        next.intervals.start == last.next_interval,
        "it does not start where its predecessor ends",
    )?;
    let Some(acknowledgement) = next.acknowledgement else {
        return Ok(());
    };
    let earlier_sum = (last.period == acknowledgement.period).then_some(last.period_sum);
    let earlier_sum = earlier_sum.and_then(|sum| sum.decompress());
    require(
        (earlier_sum.unwrap_or_default() + next.commitment_sum).compress()
            == acknowledgement.period_sum,
        "the gateways' sum for its period is not that of the receipts",
    )
}
