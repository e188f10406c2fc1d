//! Collects what members and gateways state about a month, and checks every signature and opening.

use super::CloseOptions;
use super::claim::{Claim, Disclosure, Item, NOT_CERTIFIED, build_claim};
use super::files::read_statement_file;
use crate::adjustment::{check_approval, read_register};
use crate::keys::FleetKeys;
use crate::selection::Selection;
use crate::supplement::{LedgerEnd, MigrationStatement, Supplement, UnfiledSpan};
use crate::v1::{LinkEnd, MigrationState, MonthlyStatement};
use nexbridge_settlement::{
    AcknowledgedReceipt, Acknowledgement, AdjustmentRequest, Approval, ApprovalId, Certified,
    Header, Interval, LinkRecord, Period,
};
use nexbridge_types::{Manifest, NodeId, SecretKey, Signed};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

pub struct Evidence<'a> {
    keys: &'a FleetKeys,
    /// The newest of each period.
    pub(super) headers: BTreeMap<Period, Header>,
    /// The same for the periods that the gateways know, but whose receipts were not added.
    pub(super) omitted_headers: BTreeMap<Period, Header>,
    pub(super) interval_headers: BTreeMap<Interval, Header>,
    pub(super) claims: BTreeMap<(NodeId, Period), Vec<Claim>>,
    pub(super) approved_requests: BTreeMap<(NodeId, ApprovalId), AdjustmentRequest>,
    pub(super) ledger_ends: BTreeMap<NodeId, LedgerEnd>,
    /// Those of all files of each site, not only of the newest.
    pub(super) unfiled_spans: BTreeMap<NodeId, Vec<UnfiledSpan>>,
    /// The interval after each site's newest known receipt of any period.
    next_intervals: BTreeMap<NodeId, Interval>,
    /// The acknowledgements of removed members whose newest receipt at the gateways is final.
    final_acknowledgements: BTreeMap<NodeId, Acknowledgement>,
    pub(super) opening_periods: BTreeMap<NodeId, Period>,
    /// By signer. The signatures are not verified.
    link_records: BTreeMap<NodeId, Vec<Signed<LinkRecord>>>,
    pub(super) v1_statements: BTreeMap<NodeId, MonthlyStatement>,
    pub(super) migrations: BTreeMap<NodeId, MigrationStatement>,
    /// The members that have a valid file, other than one of release 0.1.0.
    pub(super) signers: BTreeSet<NodeId>,
    pub(super) has_supplement: bool,
    /// Whether the gateways were asked.
    pub(super) has_log: bool,
    /// Whether their receipts of period 0 were added.
    has_first_receipts: bool,
    /// The manifest revision of the gateways, or zero.
    pub gateway_revision: u64,
    /// The interval that is running now, if it is known.
    pub current_interval: Option<Interval>,
}

/// Inserts `value`, unless `map` has one of at least its rank.
fn insert_highest<K: Ord, V, R: Ord>(
    map: &mut BTreeMap<K, V>,
    key: K,
    value: V,
    get_rank: impl Fn(&V) -> R,
) {
    if map
        .get(&key)
        .is_none_or(|known| get_rank(known) < get_rank(&value))
    {
        map.insert(key, value);
    }
}

/// Ranks confirmed records first, then the longer chains, then a ledger that has more than its opening receipt.
fn rank_migration(migration: &MigrationStatement) -> (bool, u64, bool) {
    let intervals = (migration.link_ends.values()).filter_map(LinkEnd::get_newest_interval);
    (
        migration.records.is_some(),
        intervals.map(|interval| u64::from(interval) + 1).sum(),
        matches!(migration.state, MigrationState::Omitted(_)),
    )
}

impl<'a> Evidence<'a> {
    pub fn new(keys: &'a FleetKeys) -> Self {
        Self {
            keys,
            headers: BTreeMap::new(),
            claims: BTreeMap::new(),
            v1_statements: BTreeMap::new(),
            omitted_headers: BTreeMap::new(),
            interval_headers: BTreeMap::new(),
            approved_requests: BTreeMap::new(),
            ledger_ends: BTreeMap::new(),
            unfiled_spans: BTreeMap::new(),
            next_intervals: BTreeMap::new(),
            final_acknowledgements: BTreeMap::new(),
            opening_periods: BTreeMap::new(),
            link_records: BTreeMap::new(),
            migrations: BTreeMap::new(),
            signers: BTreeSet::new(),
            has_supplement: false,
            has_log: false,
            has_first_receipts: false,
            gateway_revision: 0,
            current_interval: None,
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

    /// Adds the approvals in `directory`, and returns why each other file was ignored.
    pub fn add_approvals(&mut self, directory: &Path) -> Vec<String> {
        let mut add_approval = |signed: Signed<Approval>| {
            let key = (signed.value.request.site, signed.value.request.compute_id());
            check_approval(&signed, self.keys)
                .map_err(|error| format!("approval {:08x} of site {}: {error}", key.1, key.0))?;
            self.approved_requests.insert(key, signed.value.request);
            Ok(())
        };
        (read_register(directory).into_iter())
            .filter_map(|file| {
                file.map_err(|error| error.to_string())
                    .and_then(&mut add_approval)
                    .err()
            })
            .map(|reason| format!("{reason}; it is ignored"))
            .collect()
    }

    /// Adds the gateways' newest header of every period, which show where each one starts.
    pub fn add_period_list(&mut self, headers: &[Certified<Header>]) {
        self.has_log = true;
        let certified = self.select_certified(headers).into_iter();
        self.omitted_headers
            .extend(certified.map(|header| (header.period, header)));
    }

    /// Returns the removed members whose files state the end of a ledger.
    fn list_removed_signers(&self, manifest: &Manifest) -> Vec<NodeId> {
        let sites = self.ledger_ends.keys().copied();
        sites
            .filter(|site| manifest.find_member(*site).is_none())
            .collect()
    }

    /// Returns the removed members whose newest receipt the close needs: those that have a file, and those
    /// that have a weight but no receipt in one of its periods.
    pub fn list_unproven_leavers(
        &self,
        manifest: &Manifest,
        options: &CloseOptions,
    ) -> BTreeSet<NodeId> {
        let lacks_claim = |site: NodeId| {
            self.headers.values().any(|header| {
                options.covers_period(header)
                    && manifest.get_weight_kwh(site, header.weight_revision) > 0
                    && !self.claims.contains_key(&(site, header.period))
            })
        };
        (manifest
            .former_members
            .iter()
            .map(|former| former.member.id))
        .filter(|site| manifest.find_member(*site).is_none() && lacks_claim(*site))
        .chain(self.list_removed_signers(manifest))
        .collect()
    }

    /// Adds a removed member's newest receipt at the gateways. No energy follows a final one.
    pub fn add_last_receipt(&mut self, saved: &AcknowledgedReceipt) {
        let (receipt, acknowledgement) = (&saved.receipt.value, saved.acknowledgement.value);
        self.add_acknowledgement(&saved.acknowledgement);
        if receipt.is_final
            && acknowledgement.receipt_hash == receipt.compute_hash()
            && acknowledgement.fleet_id == self.keys.fleet_id
            && self.keys.is_certified(&saved.acknowledgement)
        {
            self.final_acknowledgements
                .insert(acknowledgement.site, acknowledgement);
        }
    }

    /// Adds an acknowledgement of any period, if the gateways have signed it. A site's newest exposes an
    /// outdated file, and its first proves that it has no earlier receipt.
    pub fn add_acknowledgement(&mut self, certified: &Certified<Acknowledgement>) {
        let Acknowledgement {
            fleet_id,
            site,
            sequence,
            period,
            next_interval,
            ..
        } = certified.value;
        if fleet_id == self.keys.fleet_id && self.keys.is_certified(certified) {
            self.add_next_interval(site, next_interval);
            self.opening_periods
                .extend((sequence == 0).then_some((site, period)));
        }
    }

    fn add_next_interval(&mut self, site: NodeId, interval: Interval) {
        insert_highest(&mut self.next_intervals, site, interval, |interval| {
            *interval
        });
    }

    /// Returns the first interval that no known receipt of `site` covers.
    pub(super) fn get_next_interval(&self, site: NodeId) -> Interval {
        self.next_intervals.get(&site).copied().unwrap_or(0)
    }

    /// Returns the intervals whose prices the close needs and lacks. Call it after adding files and periods.
    pub fn list_unpriced_intervals(
        &self,
        manifest: &Manifest,
        options: &CloseOptions,
    ) -> BTreeSet<Interval> {
        let sites = self.list_removed_signers(manifest);
        let spans = Vec::from_iter(
            sites
                .iter()
                .flat_map(|site| &self.ledger_ends[site].unfiled),
        );
        (self
            .headers
            .values()
            .filter(|header| options.covers_period(header)))
        .flat_map(|header| header.totals.first_interval..=header.interval)
        .filter(|interval| !self.interval_headers.contains_key(interval))
        .filter(|interval| spans.iter().any(|span| span.intervals.contains(interval)))
        .collect()
    }

    /// Adds the prices of those `headers` that the gateways have signed.
    pub fn add_prices(&mut self, headers: &[Certified<Header>]) {
        let certified = self.select_certified(headers).into_iter();
        self.interval_headers
            .extend(certified.map(|header| (header.interval, header)));
    }

    fn select_certified(&self, headers: &[Certified<Header>]) -> Vec<Header> {
        let certified = headers
            .par_iter()
            .filter(|header| self.keys.is_fleet_header(header));
        certified.map(|header| header.value).collect()
    }

    /// Adds the gateways' newest header of a period and each site's newest receipt in it. Returns why
    /// any was ignored. Sites send no statement for an open period, so it counts only if each of those
    /// sites has a file for it, which was added earlier.
    pub fn add_log_period(
        &mut self,
        header: &Certified<Header>,
        receipts: &[AcknowledgedReceipt],
        treasurer_secret: &SecretKey,
    ) -> Vec<String> {
        let period = header.value.period;
        if !self.keys.is_fleet_header(header) {
            return vec![format!("period {period}: ignored, because {NOT_CERTIFIED}")];
        }
        self.has_log = true;
        let has_file = |saved: &AcknowledgedReceipt| {
            self.claims
                .contains_key(&(saved.receipt.value.site, period))
        };
        let is_stated = (self.headers.get(&period))
            .is_some_and(|stated| stated.is_period_end || receipts.iter().all(has_file));
        if !header.value.is_period_end && !is_stated {
            self.headers.remove(&period);
            self.omitted_headers.insert(period, header.value);
            let reason = if self.find_newest_period() > Some(period) {
                "the gateways have not restored its end yet"
            } else {
                "it has not ended; `fleet end-period` ends it now"
            };
            return vec![format!("period {period}: ignored, because {reason}")];
        }
        self.add_header(header.value);
        self.has_first_receipts |= period == 0;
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
            Item::Signer(site) => _ = self.signers.insert(site),
            Item::Claim(site, period, claim) => {
                if let Some(header) = claim.header {
                    self.add_header(header);
                    self.add_next_interval(site, header.interval + 1);
                }
                self.claims.entry((site, period)).or_default().push(*claim);
            }
            Item::Supplement(site, supplement) => self.add_supplement(site, *supplement),
            Item::V1Statement(statement) => {
                let site = NodeId(statement.site_id);
                let known = self.v1_statements.get(&site);
                if known.is_none_or(|known| !known.is_final) {
                    self.v1_statements.insert(site, statement);
                }
            }
        }
    }

    fn add_supplement(&mut self, site: NodeId, supplement: Supplement) {
        self.has_supplement = true;
        (self.opening_periods).extend(
            supplement
                .opening
                .map(|opening| (site, opening.value.period)),
        );
        if let Some(migration) = supplement.migration {
            insert_highest(&mut self.migrations, site, migration, rank_migration);
        }
        if let Some(end) = supplement.end {
            self.add_next_interval(site, end.acknowledgement.value.next_interval);
            (self.unfiled_spans.entry(site).or_default()).extend_from_slice(&end.unfiled);
            insert_highest(&mut self.ledger_ends, site, end, |end| {
                let read_time = end.unfiled.last().map(|span| span.end_time);
                (
                    end.acknowledgement.value.sequence,
                    end.next_interval,
                    read_time,
                    end.unfiled.len(),
                )
            });
        }
        if let Some(header) = supplement.previous_header {
            self.add_header(header.value);
        }
        for header in supplement.pending_headers {
            self.interval_headers
                .insert(header.value.interval, header.value);
        }
        for signed in supplement.link_records {
            let LinkRecord { site_a, site_b, .. } = signed.value;
            let peer = if site == site_a { site_b } else { site_a };
            self.link_records.entry(peer).or_default().push(signed);
        }
    }

    fn add_header(&mut self, header: Header) {
        self.interval_headers.insert(header.interval, header);
        insert_highest(&mut self.headers, header.period, header, |header| {
            header.interval
        });
    }

    pub(super) fn find_period_header(&self, period: Period) -> Option<&Header> {
        self.headers
            .get(&period)
            .or(self.omitted_headers.get(&period))
    }

    pub(super) fn find_newest_period(&self) -> Option<Period> {
        self.headers
            .keys()
            .chain(self.omitted_headers.keys())
            .max()
            .copied()
    }

    /// Returns what is known of the site's records of `period`, oldest first.
    pub(super) fn list_claims(&self, site: NodeId, period: Period) -> Vec<Claim> {
        let mut claims = self
            .claims
            .get(&(site, period))
            .cloned()
            .unwrap_or_default();
        let ledger_end = self.ledger_ends.get(&site);
        let newest = (ledger_end
            .map(|end| (end.acknowledgement.value, end.is_final))
            .into_iter())
        .chain(
            self.final_acknowledgements
                .get(&site)
                .map(|saved| (*saved, true)),
        );
        for (saved, is_final) in newest.filter(|(saved, _)| saved.period < period) {
            claims.push(Claim {
                disclosure: Disclosure::Opened,
                sequence: saved.sequence,
                is_final,
                ..Claim::default()
            });
        }
        if let Some(end) = ledger_end {
            for claim in claims
                .iter_mut()
                .filter(|claim| claim.disclosure == Disclosure::Absent)
            {
                if let Some(opening) = end.pending_opening
                    && claim.period_sum == Some(opening.compute_commitment())
                {
                    (claim.disclosure, claim.net) = (Disclosure::Opened, opening.amount);
                }
            }
        }
        claims.sort_by_key(|claim| {
            (
                claim.sequence,
                claim.disclosure,
                claim.is_final,
                claim.unfiled.is_some(),
            )
        });
        claims
    }

    /// Whether the site has stated records of release 0.1.0, and the gateways know no opening receipt.
    pub(super) fn is_unmigrated(&self, site: NodeId) -> bool {
        self.has_first_receipts
            && self.v1_statements.contains_key(&site)
            && !self.claims.contains_key(&(site, 0))
    }

    /// Whether a neighbor has saved a record with `site` in `first_interval` or later.
    pub(super) fn has_link_record_from(&self, site: NodeId, first_interval: Interval) -> bool {
        self.link_records
            .get(&site)
            .into_iter()
            .flatten()
            .any(|signed| {
                signed.value.interval >= first_interval
                    && signed.value.fleet_id == self.keys.fleet_id
                    && self.keys.is_signed_by(signed, site)
            })
    }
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
    let opening = opened.as_ref().map(|opened| opened.opening);
    let claim = Claim {
        is_final: receipt.is_final,
        chain_start: opened.as_ref().and_then(|opened| opened.chain_start),
        approvals: opened
            .as_ref()
            .map(|opened| opened.approvals)
            .unwrap_or_default(),
        weights_kwh: opened.and_then(|opened| opened.weights_kwh),
        ..build_claim(keys, acknowledgement, saved.headers.last(), opening)?
    };
    let period = acknowledgement.value.period;
    Ok(Item::Claim(receipt.site, period, Box::new(claim)))
}
