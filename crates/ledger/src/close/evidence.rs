//! Collects what members and gateways state about a month, and checks every signature and opening.

use crate::keys::FleetKeys;
use crate::member_statement::{MemberStatement, PeriodStatement};
use crate::selection::Selection;
use crate::v1::MonthlyStatement;
use nexbridge_settlement::{
    AcknowledgedReceipt, Acknowledgement, Amount, Certified, Header, Opening, Period, Sequence,
};
use nexbridge_types::{NodeId, SecretKey, Signed};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// A period takes about 2 kB of a statement.
const MAX_FILE_LENGTH: u64 = 16 << 20;

/// What is known of the sum of a member's records. The order is that of preference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Disclosure {
    #[default]
    Absent,
    /// The member has stated an amount that is not the one to which it had committed.
    Contradicted,
    Opened,
}

/// One member's records of one period, up to some receipt.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claim {
    pub disclosure: Disclosure,
    /// Zero unless `disclosure` is `Opened`.
    pub net: Amount,
    pub sequence: Sequence,
    /// That of the last interval that `net` covers, if it covers any.
    pub header: Option<Header>,
    pub is_final: bool,
    pub unfiled: Option<Amount>,
}

enum Item {
    Claim(NodeId, Period, Box<Claim>),
    V1Statement(MonthlyStatement),
}

pub struct Evidence<'a> {
    keys: &'a FleetKeys,
    /// The newest of each period.
    pub(super) headers: BTreeMap<Period, Header>,
    pub(super) claims: BTreeMap<(NodeId, Period), Claim>,
    pub(super) v1_statements: BTreeMap<NodeId, MonthlyStatement>,
    /// Whether the gateways were asked, so that a member without a claim has filed no receipt.
    pub(super) has_log: bool,
}

impl<'a> Evidence<'a> {
    pub fn new(keys: &'a FleetKeys) -> Self {
        Self {
            keys,
            headers: BTreeMap::new(),
            claims: BTreeMap::new(),
            v1_statements: BTreeMap::new(),
            has_log: false,
        }
    }

    /// Adds the files of `ledger sign`, and returns why each other file was ignored.
    pub fn add_files(
        &mut self,
        paths: &[impl AsRef<Path> + Sync],
        month: Selection,
    ) -> Vec<String> {
        let read_items = |path: &Path| {
            read_statement_file(path, self.keys, month)
                .map_err(|reason| format!("{}: ignored, because {reason}", path.display()))
        };
        let results = paths.par_iter().map(|path| read_items(path.as_ref()));
        self.add_results(results.collect())
    }

    /// Adds the gateways' newest header of a period and each site's newest receipt in it. Returns why
    /// any was ignored. Sites send no statement for an open period, so it counts only if a file that was
    /// added earlier covers it.
    pub fn add_log_period(
        &mut self,
        header: &Certified<Header>,
        receipts: &[AcknowledgedReceipt],
        treasurer_secret: &SecretKey,
    ) -> Vec<String> {
        let period = header.value.period;
        if header.value.fleet_id != self.keys.fleet_id || !self.keys.is_certified(header) {
            return vec![format!("period {period}: ignored, because {NOT_CERTIFIED}")];
        }
        self.has_log = true;
        if !header.value.is_period_end && !self.headers.contains_key(&period) {
            return vec![format!(
                "period {period}: ignored, because it has not ended; `fleet end-period` ends it now"
            )];
        }
        self.add_header(header.value);
        let check_receipt = |saved: &AcknowledgedReceipt| {
            let site = saved.acknowledgement.value.site;
            build_log_claim(self.keys, saved, treasurer_secret)
                .map(|item| vec![item])
                .map_err(|reason| format!("the receipt of site {site}: ignored, because {reason}"))
        };
        self.add_results(receipts.par_iter().map(check_receipt).collect())
    }

    fn add_results(&mut self, results: Vec<Result<Vec<Item>, String>>) -> Vec<String> {
        let mut reasons = Vec::new();
        for result in results {
            match result {
                Ok(items) => items.into_iter().for_each(|item| self.add_item(item)),
                Err(reason) => reasons.push(reason),
            }
        }
        reasons
    }

    fn add_item(&mut self, item: Item) {
        match item {
            Item::Claim(site, period, claim) => {
                claim.header.inspect(|header| self.add_header(*header));
                let get_rank = |c: &Claim| (c.disclosure, c.sequence, c.unfiled.is_some());
                let best = self.claims.entry((site, period)).or_insert(*claim);
                if get_rank(&claim) > get_rank(best) {
                    *best = *claim;
                }
            }
            Item::V1Statement(statement) => {
                let site = NodeId(statement.site_id);
                let known = self.v1_statements.get(&site);
                if known.is_none_or(|known| !known.is_final) {
                    self.v1_statements.insert(site, statement);
                }
            }
        }
    }

    fn add_header(&mut self, header: Header) {
        let newest = self.headers.entry(header.period).or_insert(header);
        if header.interval > newest.interval {
            *newest = header;
        }
    }
}

const NOT_CERTIFIED: &str = "the gateways of this fleet have not signed it";

fn build_claim(
    keys: &FleetKeys,
    certified: &Certified<Acknowledgement>,
    header: Option<&Certified<Header>>,
    opening: Option<Opening>,
) -> Result<Claim, String> {
    let acknowledgement = certified.value;
    let is_own_header = |header: &Certified<Header>| {
        keys.is_certified(header)
            && header.value.fleet_id == keys.fleet_id
            && header.value.interval.checked_add(1) == Some(acknowledgement.next_interval)
    };
    if acknowledgement.fleet_id != keys.fleet_id
        || !keys.is_certified(certified)
        || !header.map_or(acknowledgement.sequence == 0, is_own_header)
    {
        return Err(NOT_CERTIFIED.into());
    }
    let (disclosure, net) = match opening {
        None => (Disclosure::Absent, Amount::ZERO),
        Some(opening) if opening.compute_commitment() == acknowledgement.period_sum => {
            (Disclosure::Opened, opening.amount)
        }
        Some(_) => (Disclosure::Contradicted, Amount::ZERO),
    };
    Ok(Claim {
        disclosure,
        net,
        sequence: acknowledgement.sequence,
        header: header.map(|header| header.value),
        ..Claim::default()
    })
}

fn build_log_claim(
    keys: &FleetKeys,
    saved: &AcknowledgedReceipt,
    treasurer_secret: &SecretKey,
) -> Result<Item, String> {
    let (receipt, acknowledgement) = (&saved.receipt.value, &saved.acknowledgement);
    if acknowledgement.value.receipt_hash != receipt.compute_hash() {
        return Err(NOT_CERTIFIED.into());
    }
    let sealed = receipt.period_opening.as_ref();
    let opened = sealed.and_then(|sealed| sealed.open(treasurer_secret));
    let opening = opened.map(|opened| opened.opening);
    let claim = Claim {
        is_final: receipt.is_final,
        ..build_claim(keys, acknowledgement, saved.headers.last(), opening)?
    };
    let period = acknowledgement.value.period;
    Ok(Item::Claim(receipt.site, period, Box::new(claim)))
}

/// A file has one statement per line: two in the month of a migration.
fn read_statement_file(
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
    Ok(claims.into_iter().map(to_item).collect())
}
