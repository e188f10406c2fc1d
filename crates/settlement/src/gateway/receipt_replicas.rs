//! Keeps the receipts that a close needs at a gateway's neighbors, and fetches them for a rebuilt log
//! if their site cannot return them: it may be retired or absent, or have lost its disk too.

use super::book::Book;
use super::certificates::Certifier;
use super::links::Links;
use super::replica_pruning::{Admission, Pruner};
use super::replies::read_acknowledged_receipt;
use super::store::{PeriodReceipt, Store, Unavailable};
use super::tables::{HEADERS, UNRETURNED_SEQUENCES};
use crate::transport::log_replicas::{Inventory, LogReplica, LogReplicaKey};
use crate::transport::message::Message;
use crate::{Period, Sequence, encode};
use nexbridge_types::{Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// Per second and neighbor: the receipts that it gets or returns, and those that are considered.
const MAX_BATCH_COUNT: usize = 8;
const MAX_SCAN_COUNT: usize = 256;
/// This many of a gateway's neighbors store a member's receipt. All store a retired site's.
const HOLDER_COUNT: usize = 2;

/// How far a neighbor's inventory has been compared with the log.
struct Comparison {
    /// The first site whose receipt the neighbor may lack, by period.
    unsent: BTreeMap<Period, NodeId>,
    /// Of this second.
    scan_count: usize,
    sent_count: usize,
    /// The first replica that the log may lack.
    unrequested_key: Option<LogReplicaKey>,
    /// The first replica that was requested in this pass. The next pass starts there.
    requested_key: Option<LogReplicaKey>,
    pruner: Pruner,
}

#[derive(Default)]
pub(super) struct ReceiptReplicas {
    neighbor_ids: Vec<NodeId>,
    /// Includes the retiring ones.
    retired_sites: BTreeSet<NodeId>,
    comparisons: BTreeMap<NodeId, Comparison>,
    /// The first period with an interval whose deadline has not passed.
    open_period: Period,
}

impl ReceiptReplicas {
    pub fn apply_manifest(&mut self, manifest: &Manifest, own_id: NodeId) {
        let links = (manifest.links.iter()).filter(|(a, b)| !a.is_gateway() && *b == own_id);
        self.neighbor_ids = links.map(|(site, _)| *site).collect();
        let former_ids = (manifest.former_members.iter()).map(|former| former.member.id);
        let ids = former_ids.chain(manifest.members.iter().map(|member| member.id));
        self.retired_sites = ids.filter(|id| is_retired(manifest, *id)).collect();
        self.comparisons.clear();
    }

    /// `peer` has sent its whole inventory.
    pub fn restart_comparison(&mut self, peer: NodeId) {
        self.comparisons.remove(&peer);
    }

    pub fn handle_decided(&mut self, site: NodeId, period: Period, has_period_ended: bool) {
        if has_period_ended || self.retired_sites.contains(&site) {
            for comparison in self.comparisons.values_mut() {
                let first_site = comparison.unsent.entry(period).or_insert(site);
                *first_site = site.min(*first_site);
            }
        }
    }

    /// In an earlier period, the newest receipt of a member that is absent counts as its last.
    pub fn set_open_period(&mut self, open_period: Period) {
        for period in std::mem::replace(&mut self.open_period, open_period)..open_period {
            self.handle_decided(NodeId(0), period, true);
        }
    }

    /// Call it every second with the connected neighbors.
    pub fn renew_budget(&mut self, peer: NodeId, last_period: Period) {
        let comparison = self.comparisons.entry(peer).or_insert_with(|| Comparison {
            unsent: (0..=last_period)
                .map(|period| (period, NodeId(0)))
                .collect(),
            scan_count: 0,
            sent_count: 0,
            unrequested_key: Some(LogReplicaKey::Prices),
            requested_key: None,
            pruner: Pruner::default(),
        });
        (comparison.scan_count, comparison.sent_count) = (0, 0);
    }

    /// Returns the period and the first site with which `peer` continues, if its budget allows that.
    fn find_unsent_key(&self, peer: NodeId) -> Option<(Period, NodeId)> {
        let comparison = self.comparisons.get(&peer)?;
        let (period, site) = comparison.unsent.last_key_value()?;
        (comparison.scan_count < MAX_SCAN_COUNT && comparison.sent_count < MAX_BATCH_COUNT)
            .then_some((*period, *site))
    }

    fn is_holder(&self, peer: NodeId, site: NodeId) -> bool {
        let candidates = self.neighbor_ids.iter().filter(|id| **id != site);
        let first_index = site.0 as usize % candidates.clone().count().max(1);
        (candidates.cycle().skip(first_index).take(HOLDER_COUNT)).any(|id| *id == peer)
    }

    /// Sends `peer` some of the receipts that its `inventory` lacks, those of the newest period first. It
    /// stops at one whose signatures `certifier` lacks.
    pub fn send_replicas(
        &mut self,
        certifier: &mut Certifier<impl Store>,
        links: &mut Links,
        is_needed: impl Fn(LogReplicaKey, u64) -> io::Result<bool>,
        (peer, inventory): (NodeId, &mut Inventory),
    ) -> io::Result<()> {
        while let Some((period, first_site)) = self.find_unsent_key(peer) {
            let mut chains = certifier.store.get_state().get_chains().range(first_site..);
            let next = chains.next().map(|(site, _)| *site);
            let replica = match next {
                Some(site) => self.build_replica(certifier, peer, inventory, site, period),
                None => Ok(None),
            };
            let comparison = self.comparisons.get_mut(&peer).expect("it has a key");
            let Some(replica) = Unavailable::catch(replica)? else {
                // The next second tries again.
                comparison.scan_count = MAX_SCAN_COUNT;
                return Ok(());
            };
            comparison.scan_count += 1;
            if let Some(replica) = replica {
                if !certifier.incomplete_subjects.is_empty() {
                    return Ok(());
                }
                let admission = (comparison.pruner).admit_replica(
                    replica.key,
                    inventory,
                    &self.retired_sites,
                    &is_needed,
                )?;
                if let Admission::Replaces(key) = admission {
                    inventory.remove(&key);
                    links.send_to_site(peer, &Message::Replica(LogReplica::build_deletion(key)));
                }
                if admission != Admission::Refused {
                    inventory.insert(replica.key, replica.sequence);
                    links.send_to_site(peer, &Message::Replica(replica));
                    comparison.sent_count += 1;
                }
            }
            match next {
                Some(site) => comparison.unsent.insert(period, NodeId(site.0 + 1)),
                None => comparison.unsent.remove(&period),
            };
        }
        Ok(())
    }

    /// Returns `None` unless `peer` should hold the receipt of `site` in `period`, and lacks it.
    fn build_replica(
        &self,
        certifier: &mut Certifier<impl Store>,
        peer: NodeId,
        inventory: &Inventory,
        site: NodeId,
        period: Period,
    ) -> io::Result<Option<LogReplica>> {
        let is_retired = self.retired_sites.contains(&site);
        if !is_retired && !self.is_holder(peer, site) {
            return Ok(None);
        }
        let Some(newest) = find_period_receipt(certifier.store, site, period) else {
            return Ok(None);
        };
        let key = LogReplicaKey::Receipt(site, period);
        let sequence = newest.sequence.into();
        if inventory.get(&key) >= Some(&sequence)
            || !(is_retired || period < self.open_period || ends_period(certifier.store, newest)?)
        {
            return Ok(None);
        }
        let row = certifier
            .store
            .read_decided_receipt(site, newest.sequence)?;
        let receipt = read_acknowledged_receipt(certifier, row)?;
        Ok(receipt.map(|receipt| LogReplica {
            key,
            sequence,
            body: encode(&receipt),
        }))
    }

    /// Asks `peer` for some of the receipts in its `inventory` for which `is_needed` holds.
    pub fn request_replicas(
        &mut self,
        links: &mut Links,
        (peer, inventory): (NodeId, &Inventory),
        is_needed: impl Fn(LogReplicaKey, u64) -> io::Result<bool>,
    ) -> io::Result<()> {
        let Some(comparison) = self.comparisons.get_mut(&peer) else {
            return Ok(());
        };
        let first_key = comparison.unrequested_key.take();
        let Some(first_key) = first_key.or_else(|| comparison.requested_key.take()) else {
            return Ok(());
        };
        let mut request_count = 0;
        for (scan_count, (&key, &sequence)) in inventory.range(first_key..).enumerate() {
            if scan_count == MAX_SCAN_COUNT || request_count == MAX_BATCH_COUNT {
                comparison.unrequested_key = Some(key);
                break;
            }
            if is_needed(key, sequence)? {
                links.send_to_site(peer, &Message::ReplicaRequest(key));
                comparison.requested_key.get_or_insert(key);
                request_count += 1;
            }
        }
        Ok(())
    }
}

fn is_retired(manifest: &Manifest, site: NodeId) -> bool {
    (manifest.find_member(site)).is_none_or(|member| member.is_retiring)
}

fn find_period_receipt(store: &impl Store, site: NodeId, period: Period) -> Option<PeriodReceipt> {
    store
        .get_state()
        .find_chain(site)?
        .find_period_receipt(period)
}

fn ends_period(store: &impl Store, receipt: PeriodReceipt) -> io::Result<bool> {
    let header = HEADERS.get(store, [receipt.next_interval.wrapping_sub(1), 0])?;
    Ok(header.is_some_and(|header| header.is_period_end && header.period == receipt.period))
}

/// Whether a rebuilt log lacks the receipt with `key` and `sequence`, and its site may not return it.
pub(super) fn is_replica_needed(
    store: &impl Store,
    book: &Book,
    manifest: &Manifest,
    key: LogReplicaKey,
    sequence: u64,
) -> io::Result<bool> {
    let (LogReplicaKey::Receipt(site, period), Ok(sequence)) = (key, Sequence::try_from(sequence))
    else {
        return Ok(false);
    };
    if book.progress.generation == 0 || store.get_state().is_decided(site, sequence) {
        return Ok(false);
    }
    // A site that has lost the receipt too may have filed others with its sequence since the restoration.
    let last_sequence =
        (store.get_state().find_last_receipt(site)).map(|last| last.acknowledgement.sequence);
    let unreturned = UNRETURNED_SEQUENCES.get(store, [site.0, 0])?;
    // The site may fail before it gets to the receipt.
    let is_unreturned = unreturned.flatten() >= Some(sequence);
    let is_lost_at_site = unreturned.is_some_and(|unreturned| unreturned < Some(sequence))
        && (book.progress.is_restoring || last_sequence > Some(sequence));
    if !(is_unreturned
        || is_lost_at_site
        || is_retired(manifest, site)
        || book.lacks_report(store, site)?)
    {
        return Ok(false);
    }
    Ok(match find_period_receipt(store, site, period) {
        Some(newest) => newest.sequence < sequence && !ends_period(store, newest)?,
        None => true,
    })
}
