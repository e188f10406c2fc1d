//! A member's signed month of version 1 records.

use super::LedgerView;
use crate::money::{Cents, PICOS_PER_NANO};
use crate::selection::Selection;
use nexbridge_migration::ledger::Chain;
use nexbridge_settlement::Interval;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Far beyond any real amount, and small enough that no sum overflows.
const MAX_AMOUNT_NANOS: u128 = 1 << 80;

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
    pub site_id: u32,
    pub month: String,
    /// Whether every current link has saved the month's last interval.
    pub is_final: bool,
    /// By counterparty.
    pub links: BTreeMap<u32, LinkNet>,
}

/// The intervals of one end's newest records of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkEnd {
    pub saved_interval: Option<Interval>,
    pub pending_interval: Option<Interval>,
}

impl LinkEnd {
    pub(crate) fn get_newest_interval(&self) -> Option<Interval> {
        self.saved_interval.max(self.pending_interval)
    }
}

impl Signable for MonthlyStatement {
    const DOMAIN: &'static str = "nexbridge monthly statement v1\0";
}

impl MonthlyStatement {
    /// `view` must cover exactly `month`, which ends with `last_interval`.
    pub(crate) fn new(view: &LedgerView, month: Selection, last_interval: Interval) -> Self {
        let site_id = view.summary.site;
        let mut links = BTreeMap::<_, LinkNet>::new();
        for record in view
            .intervals
            .values()
            .flat_map(|view| view.iterate_saved())
        {
            let net = links.entry(record.get_counterparty(site_id)).or_default();
            net.amount_nanos += record.get_receivable_nanos(site_id);
            net.last_hash = record.compute_hash();
        }
        Self {
            fleet_id: view.summary.fleet_id,
            site_id,
            month: month.to_string(),
            is_final: view.summary.get_saved_interval() >= Some(last_interval),
            links,
        }
    }

    pub(crate) fn is_in_range(&self) -> bool {
        (self.links.values()).all(|net| net.amount_nanos.unsigned_abs() <= MAX_AMOUNT_NANOS)
    }

    pub(crate) fn sum_picos(&self) -> i128 {
        self.iterate_link_picos().sum()
    }

    /// Rounds each link, as release 0.1.0 did, so that a month that it closed keeps its amounts.
    pub(crate) fn sum_rounded_links(&self) -> Cents {
        self.iterate_link_picos().map(Cents::from_picos).sum()
    }

    fn iterate_link_picos(&self) -> impl Iterator<Item = i128> {
        (self.links.values()).map(|net| net.amount_nanos * PICOS_PER_NANO)
    }

    /// Whether both ends state the same of their link, or neither states it.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        let mirrored = self.links.get(&other.site_id).map(|net| LinkNet {
            amount_nanos: -net.amount_nanos,
            ..*net
        });
        other.links.get(&self.site_id) == mirrored.as_ref()
    }
}

impl LedgerView {
    pub(crate) fn list_link_ends(&self) -> BTreeMap<u32, LinkEnd> {
        let build_end = |chain: &Chain| LinkEnd {
            saved_interval: chain.get_saved_interval(),
            pending_interval: chain.get_pending_record().map(|record| record.interval),
        };
        self.summary
            .chains
            .iter()
            .map(|(peer, chain)| (*peer, build_end(chain)))
            .collect()
    }

    /// Whether `key` made the site's own signature on its newest record, or there is no record.
    pub(crate) fn has_signed_with(&self, key: &SignerKey) -> bool {
        let newest = (self.intervals.values().rev()).find(|view| !view.saved.is_empty());
        newest.is_none_or(|view| {
            view.saved.iter().any(|signed| {
                let is_site_a = signed.record.site_a == self.summary.site;
                let signature = if is_site_a {
                    &signed.signature_a
                } else {
                    &signed.signature_b
                };
                signed.record.is_signed_by(key, signature)
            })
        })
    }
}
