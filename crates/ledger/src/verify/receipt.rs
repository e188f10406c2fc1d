//! The checks of one receipt: its signatures and its commitments.

use crate::adjustment::check_approval;
use crate::export::RecordRow;
use crate::keys::FleetKeys;
use crate::receipts::OpenedEntry;
use nexbridge_settlement::{
    Acknowledgement, Amount, Certified, CommitmentSum, Counterparty, Interval, Receipt,
    RecordSecret, decode,
};
use nexbridge_types::{NodeId, Signed};
use std::ops::Range;

/// What the checks between receipts need of one that has passed its own.
pub(super) struct CheckedReceipt {
    pub interval: Interval,
    pub intervals: Range<Interval>,
    pub acknowledgement: Option<Acknowledgement>,
    pub is_final: bool,
    /// The weight with which the site has computed its positions. An export has none.
    pub weight_kwh: Option<u32>,
    pub commitment_sum: CommitmentSum,
    pub record_count: usize,
    /// Each with its peer, and whether that is its saved counterparty.
    pub link_records: Vec<(NodeId, Amount, bool)>,
}

pub(super) fn require(condition: bool, problem: &str) -> Result<(), String> {
    condition.then_some(()).ok_or_else(|| problem.to_owned())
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
        is_final: receipt.is_final,
        weight_kwh: None,
        commitment_sum: receipt.sum_commitments().ok_or("a commitment is invalid")?,
        record_count: amounts.len(),
        link_records: links
            .map(|(index, (link, amount))| (link.peer, *amount, is_matched(index)))
            .collect(),
    })
}

/// A ledger also has the headers, the readings and the peers' signatures.
pub(super) fn check_entry(
    keys: &FleetKeys,
    opened: &OpenedEntry,
) -> Result<CheckedReceipt, String> {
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
    if let Some(approval) = &opened.statement.approval {
        check_approval(approval, keys).map_err(|error| error.to_string())?;
    }
    let site = entry.receipt.value.site;
    require(
        (opened.list_adjustments().iter())
            .all(|adjustment| keys.is_within_rating(site, adjustment)),
        "an adjustment exceeds what the site's rating allows in its intervals",
    )?;
    let amounts = opened.list_records().iter().map(|r| r.amount).collect();
    Ok(CheckedReceipt {
        weight_kwh: Some(opened.statement.weight_kwh),
        ..check_receipt(
            keys,
            &entry.receipt,
            entry.acknowledgement.as_ref(),
            amounts,
        )?
    })
}

/// `rows` are those of one receipt, in any order.
pub(super) fn check_rows(
    keys: &FleetKeys,
    rows: &mut [RecordRow],
) -> Result<CheckedReceipt, String> {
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
