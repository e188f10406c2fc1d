//! Keeps the receipts that a close needs of retired sites at a gateway's neighbors, and fetches them
//! for a rebuilt log. A retired site has no links to return them itself.

use super::certificates::Certifier;
use super::command::ReceiptReader;
use super::links::Links;
use super::replies::read_acknowledged_receipt;
use super::store::Store;
use super::tables::{PERIOD_RECEIPTS, RECEIPTS, read_decided_receipt};
use crate::transport::log_replicas::{Inventory, LogReplica, LogReplicaKey};
use crate::transport::message::Message;
use crate::{Period, Sequence, encode};
use nexbridge_types::{Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// Per call: the sites that are read, and the receipts that each neighbor gets or returns.
const MAX_BATCH_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct ReceiptReplicas {
    /// Includes the retiring ones.
    retired_sites: BTreeSet<NodeId>,
    /// Those whose stored receipts are not yet in `sequences`.
    unread_sites: BTreeSet<NodeId>,
    sequences: BTreeMap<(NodeId, Period), Sequence>,
}

impl ReceiptReplicas {
    pub fn apply_manifest(&mut self, manifest: &Manifest) {
        let former_ids = manifest
            .former_members
            .iter()
            .map(|former| former.member.id);
        let removed =
            former_ids.filter(|id| !id.is_gateway() && manifest.find_member(*id).is_none());
        let retiring = manifest.members.iter().filter(|member| member.is_retiring);
        for id in removed.chain(retiring.map(|member| member.id)) {
            if self.retired_sites.insert(id) {
                self.unread_sites.insert(id);
            }
        }
    }

    pub fn handle_decided(&mut self, site: NodeId, period: Period, sequence: Sequence) {
        if self.retired_sites.contains(&site) {
            let newest = self.sequences.entry((site, period)).or_default();
            *newest = sequence.max(*newest);
        }
    }

    pub fn read_sequences(&mut self, store: &impl Store, last_period: Period) -> io::Result<()> {
        for _ in 0..MAX_BATCH_COUNT {
            let Some(site) = self.unread_sites.pop_first() else {
                break;
            };
            for period in 0..=last_period {
                let Some((_, newest)) = PERIOD_RECEIPTS.get(store, [period, site.0])? else {
                    continue;
                };
                // Only a site's newest receipt can be undecided.
                for sequence in newest.saturating_sub(1)..=newest {
                    if let Some(row) = read_decided_receipt(store, site, sequence)? {
                        self.handle_decided(site, row.acknowledgement.period, sequence);
                    }
                }
            }
        }
        Ok(())
    }

    /// Sends `peer` some of the receipts that its `inventory` lacks.
    pub fn send_replicas(
        &self,
        certifier: &mut Certifier<impl Store>,
        links: &mut Links,
        peer: NodeId,
        inventory: &mut Inventory,
    ) -> io::Result<()> {
        let missing = self
            .sequences
            .iter()
            .filter(|&(&(site, period), &sequence)| {
                inventory.get(&LogReplicaKey::Receipt(site, period)) < Some(&sequence.into())
            });
        for (&(site, period), &sequence) in Vec::from_iter(missing.take(MAX_BATCH_COUNT)) {
            let row = RECEIPTS.get_existing(certifier.store, [sequence, site.0])?;
            let receipt =
                read_acknowledged_receipt(certifier, &mut ReceiptReader::default(), &row)?;
            if let Some(receipt) = receipt.filter(|_| certifier.incomplete_subjects.is_empty()) {
                let replica = LogReplica {
                    key: LogReplicaKey::Receipt(site, period),
                    sequence: sequence.into(),
                    body: encode(&receipt),
                };
                inventory.insert(replica.key, replica.sequence);
                links.send_to_site(peer, &Message::Replica(replica));
            }
            links
                .requested_subjects
                .extend(certifier.incomplete_subjects.drain(..));
        }
        Ok(())
    }

    /// Asks `peer` for some of the receipts in its `inventory` that the log lacks.
    pub fn request_replicas(&self, links: &mut Links, peer: NodeId, inventory: &Inventory) {
        let missing = inventory.iter().filter(|&(&key, &sequence)| {
            matches!(key, LogReplicaKey::Receipt(site, period)
                if self.retired_sites.contains(&site)
                    && !self.unread_sites.contains(&site)
                    && self.sequences.get(&(site, period)).is_none_or(|own| u64::from(*own) < sequence))
        });
        for (key, _) in missing.take(MAX_BATCH_COUNT) {
            links.send_to_site(peer, &Message::ReplicaRequest(*key));
        }
    }
}
