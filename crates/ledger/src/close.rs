//! Members' signed monthly statements, and their netting into one amount per member.

use crate::Period;
use crate::report::{format_cents, round_to_cents};
use crate::verify::Directory;
use nexbridge_settlement_v1::view::LedgerView;
use nexbridge_settlement_v1::{Interval, SiteId};
use nexbridge_types::Signed;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A month of one link's saved records, positive if the signer is paid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkNet {
    pub amount_nanos: i128,
    /// The hash of the month's last record, which commits to all earlier ones.
    #[serde(with = "hex")]
    pub last_hash: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonthlyStatement {
    #[serde(with = "hex")]
    pub fleet_id: [u8; 16],
    pub site_id: SiteId,
    pub month: String,
    /// Whether every current link has saved the month's last interval.
    pub is_final: bool,
    /// By counterparty.
    pub links: BTreeMap<SiteId, LinkNet>,
}

impl Signable for MonthlyStatement {
    const DOMAIN: &'static str = "nexbridge monthly statement v1\0";
}

impl MonthlyStatement {
    /// `view` must cover exactly `month`, which ends with `last_interval`.
    pub fn new(view: &LedgerView, month: Period, last_interval: Interval) -> Self {
        let (summary, site_id) = (&view.summary, view.summary.identity.site);
        let mut links = BTreeMap::<_, LinkNet>::new();
        for saved in view.intervals.values().flat_map(|entries| &entries.saved) {
            let record = &saved.signed.record;
            let net = links.entry(record.get_counterparty(site_id)).or_default();
            net.amount_nanos += record.get_receivable_nanos(site_id);
            net.last_hash = record.compute_hash();
        }
        Self {
            fleet_id: summary.identity.fleet_id,
            site_id,
            month: month.to_string(),
            is_final: summary.get_saved_interval() >= Some(last_interval),
            links,
        }
    }

    /// Returns why the statement cannot be used for `month`, if it cannot.
    pub fn find_defect(
        signed: &Signed<Self>,
        directory: &Directory,
        month: Period,
    ) -> Option<String> {
        let Self {
            fleet_id,
            site_id,
            month: stated,
            links,
            ..
        } = &signed.value;
        let mut keys = directory.keys.get(site_id).into_iter().flatten();
        if *fleet_id != directory.fleet_id || !keys.any(|key| signed.is_signed_by(key)) {
            Some(format!("it is not signed by site {site_id} of this fleet"))
        } else if *stated != month.to_string() {
            Some(format!("it is for {}, not {month}", stated.escape_debug()))
        } else if links
            .values()
            .any(|net| net.amount_nanos.unsigned_abs() > 1 << 100)
        {
            Some("an amount is out of range".into())
        } else {
            None
        }
    }
}

#[derive(Debug, Serialize)]
pub struct NetRow {
    pub site_id: SiteId,
    /// In currency units. Positive means that the member is paid.
    pub amount: String,
    /// `final`, `provisional`, `missing` or `disputed`.
    pub status: &'static str,
}

pub struct Closing {
    /// The amounts sum to exactly zero.
    pub rows: Vec<NetRow>,
    pub problems: Vec<String>,
}

/// Each link's net is rounded to cents once and booked at both ends. A link of which only one end has
/// reported counts as reported; one whose ends disagree is left out. `members` must all report.
pub fn close_month(
    statements: &BTreeMap<SiteId, MonthlyStatement>,
    members: &BTreeSet<SiteId>,
) -> Closing {
    let sites = members.iter().chain(statements.keys());
    let mut cents: BTreeMap<_, i128> = sites.map(|site| (*site, 0)).collect();
    let mut disputes = BTreeSet::new();
    for (&site, statement) in statements {
        for (&peer, net) in &statement.links {
            let amount = round_to_cents(net.amount_nanos);
            let mirrored = LinkNet {
                amount_nanos: -net.amount_nanos,
                ..*net
            };
            match statements.get(&peer) {
                Some(other) if other.links.get(&site) != Some(&mirrored) => {
                    disputes.insert([site.min(peer), site.max(peer)]);
                    continue;
                }
                Some(_) => {}
                None => *cents.entry(peer).or_default() -= amount,
            }
            *cents.entry(site).or_default() += amount;
        }
    }
    let mut problems: Vec<_> = (disputes.iter())
        .map(|[a, b]| format!("sites {a} and {b} disagree on their link, which is left out"))
        .collect();
    let disputed: BTreeSet<_> = disputes.into_iter().flatten().collect();
    let rows = cents.into_iter().map(|(site_id, cents)| {
        let status = match statements.get(&site_id) {
            None => "missing",
            Some(_) if disputed.contains(&site_id) => "disputed",
            Some(statement) if statement.is_final => "final",
            Some(_) => "provisional",
        };
        if status == "missing" {
            problems.push(format!(
                "site {site_id} has no statement; its neighbors' figures stand in"
            ));
        }
        NetRow {
            site_id,
            amount: format_cents(cents),
            status,
        }
    });
    Closing {
        rows: rows.collect(),
        problems,
    }
}
