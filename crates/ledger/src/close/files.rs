//! Reads the files of `ledger sign`, and checks every signature and opening in them.

use super::claim::{Claim, Disclosure, Item, NOT_CERTIFIED, build_claim};
use crate::keys::FleetKeys;
use crate::member_statement::{MemberStatement, PeriodStatement};
use crate::selection::Selection;
use crate::supplement::Supplement;
use crate::v1::MonthlyStatement;
use nexbridge_types::{NodeId, Signed};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// A period takes about 2 kB of a statement.
const MAX_FILE_LENGTH: u64 = 16 << 20;
/// A terawatt-hour, below which no product with a price overflows.
const MAX_UNFILED_WH: u128 = 10u128.pow(12);

/// A file has one statement per line.
pub(super) fn read_statement_file(
    path: &Path,
    keys: &FleetKeys,
    month: Selection,
) -> Result<Vec<Item>, String> {
    let read_bytes = || -> io::Result<_> {
        let mut bytes = Vec::new();
        (File::open(path)?.take(MAX_FILE_LENGTH)).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    let bytes = read_bytes().map_err(|error| format!("it cannot be read: {error}"))?;
    // A shell's redirection may write UTF-16 or a byte order mark.
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let mut items = Vec::new();
    for line in text.lines().filter(|line| !line.trim().is_empty()) {
        if let Ok(signed) = serde_json::from_str(line) {
            items.extend(check_statement(&signed, keys, month)?);
        } else if let Ok(signed) = serde_json::from_str(line) {
            items.push(check_v1_statement(signed, keys, month)?);
        } else {
            return Err("it is not the output of `ledger sign`".into());
        }
    }
    if items.is_empty() {
        return Err("it is empty".into());
    }
    Ok(items)
}

fn check_signer(
    is_signed: bool,
    site: NodeId,
    stated: &str,
    month: Selection,
) -> Result<(), String> {
    if !is_signed || site.is_gateway() {
        return Err(format!("it is not signed by site {site} of this fleet"));
    }
    if stated != month.to_string() {
        return Err(format!(
            "it is for {:.20}, not {month}",
            stated.escape_debug().to_string()
        ));
    }
    Ok(())
}

fn check_v1_statement(
    signed: Signed<MonthlyStatement>,
    keys: &FleetKeys,
    month: Selection,
) -> Result<Item, String> {
    let (statement, site) = (&signed.value, NodeId(signed.value.site_id));
    let is_signed = statement.fleet_id == keys.fleet_id && keys.is_signed_by(&signed, site);
    check_signer(is_signed, site, &statement.month, month)?;
    if !statement.is_in_range() {
        return Err("an amount is out of range".into());
    }
    Ok(Item::V1Statement(signed.value))
}

fn check_statement(
    signed: &Signed<MemberStatement>,
    keys: &FleetKeys,
    month: Selection,
) -> Result<Vec<Item>, String> {
    let (statement, site) = (&signed.value, signed.value.site_id);
    let is_signed = statement.fleet_id == keys.fleet_id && keys.is_signed_by(signed, site);
    check_signer(is_signed, site, &statement.month, month)?;
    let mut claims = BTreeMap::new();
    for stated in &statement.periods {
        let PeriodStatement {
            acknowledgement,
            header,
            ..
        } = stated;
        if acknowledgement.value.site != site {
            return Err(format!("it holds a receipt that is not of site {site}"));
        }
        let claim = Claim {
            is_final: stated.is_final,
            approvals: (statement.supplement.as_ref())
                .and_then(|supplement| {
                    supplement
                        .approvals
                        .get(&acknowledgement.value.period)
                        .copied()
                })
                .unwrap_or_default(),
            chain_start: statement.supplement.as_ref().and_then(|supplement| {
                supplement
                    .chain_starts
                    .get(&acknowledgement.value.period)
                    .copied()
            }),
            weights_kwh: statement.supplement.as_ref().and_then(|supplement| {
                (supplement.weights_kwh.get(&acknowledgement.value.period)).copied()
            }),
            ..build_claim(keys, acknowledgement, header.as_ref(), Some(stated.opening))?
        };
        claims.insert(acknowledgement.value.period, claim);
    }
    if let Some(unfiled) = statement.unfiled {
        let without_receipts = Claim {
            disclosure: Disclosure::Opened,
            ..Claim::default()
        };
        let claim = claims.entry(unfiled.period).or_insert(without_receipts);
        claim.unfiled = Some(unfiled.amount);
    }
    let to_item = |(period, claim)| Item::Claim(site, period, Box::new(claim));
    let mut items = Vec::from_iter(claims.into_iter().map(to_item));
    items.push(Item::Signer(site));
    if let Some(supplement) = &statement.supplement {
        check_supplement(supplement, site, keys)?;
        items.push(Item::Supplement(site, Box::new(supplement.clone())));
    }
    Ok(items)
}

/// The signatures of `link_records` are checked only when one is used.
fn check_supplement(supplement: &Supplement, site: NodeId, keys: &FleetKeys) -> Result<(), String> {
    let end = supplement.end.as_ref();
    for certified in supplement
        .opening
        .iter()
        .chain(end.map(|end| &end.acknowledgement))
    {
        if certified.value.site != site {
            return Err(format!("it holds a receipt that is not of site {site}"));
        }
        if certified.value.fleet_id != keys.fleet_id || !keys.is_certified(certified) {
            return Err(NOT_CERTIFIED.into());
        }
    }
    let mut headers = supplement
        .previous_header
        .iter()
        .chain(&supplement.pending_headers);
    if !headers.all(|header| keys.is_fleet_header(header))
        || supplement
            .opening
            .as_ref()
            .is_some_and(|opening| opening.value.sequence > 0)
    {
        return Err(NOT_CERTIFIED.into());
    }
    let spans = end.iter().flat_map(|end| &end.unfiled);
    let energies_wh = spans.flat_map(|span| [span.metered.discharged_wh, span.metered.charged_wh]);
    let unfiled_wh: u128 = energies_wh.map(|wh| u128::from(wh.unsigned_abs())).sum();
    let records = supplement
        .migration
        .as_ref()
        .and_then(|migration| migration.records.as_ref());
    if unfiled_wh > MAX_UNFILED_WH || records.is_some_and(|records| !records.is_in_range()) {
        return Err("an amount is out of range".into());
    }
    if records.is_some_and(|records| records.site_id != site.0) {
        return Err(format!("it holds records that are not of site {site}"));
    }
    Ok(())
}
