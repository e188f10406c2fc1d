//! Verifies what sites send, and holds it until it is in the log.

use super::command::Item;
use crate::{AcknowledgedReceipt, Certified, GatewayKeys, Header, Receipt, ReceiptHash, encode};
use nexbridge_types::{Instant, Manifest, NodeId, Signed};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// After this long, a poll makes the site send its receipt again.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BATCH_LENGTH: usize = 256 << 10;
/// Bounds the queue, with the number of sites, while no leader takes it.
const MAX_SPARE_ITEM_COUNT: usize = 10_000;

/// A site has at most one receipt here, so none can crowd out another.
#[derive(Default)]
pub(super) struct Inbox {
    /// Each with its arrival time.
    pending: BTreeMap<NodeId, (ReceiptHash, Instant)>,
    queue: VecDeque<Item>,
}

impl Inbox {
    pub fn is_pending(&self, now: Instant, site: NodeId, hash: &ReceiptHash) -> bool {
        self.pending
            .get(&site)
            .is_some_and(|(pending, time)| pending == hash && now - *time < PENDING_TIMEOUT)
    }

    /// What was forwarded may be lost. Polls then bring the receipts in again.
    pub fn forget_forwarded(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        for item in &self.queue {
            if let Item::Receipt(receipt) = item {
                self.pending
                    .extend(pending.get_key_value(&receipt.value.site));
            }
        }
    }

    pub fn handle_decided(&mut self, site: NodeId) {
        self.pending.remove(&site);
    }

    pub fn push_receipt(&mut self, now: Instant, manifest: &Manifest, receipt: Signed<Receipt>) {
        let (site, hash) = (receipt.value.site, receipt.value.compute_hash());
        if self
            .pending
            .get(&site)
            .is_some_and(|(_, time)| now - *time < PENDING_TIMEOUT)
        {
            return;
        }
        let is_valid = self.has_room(manifest)
            && receipt.value.fleet_id == manifest.parameters.fleet_id
            && receipt.value.is_well_formed()
            && manifest
                .find_member(site)
                .is_some_and(|member| receipt.is_signed_by(&member.keys.signing))
            && receipt.value.sum_commitments().is_some();
        if is_valid {
            self.pending.insert(site, (hash, now));
            self.queue.push_back(Item::Receipt(receipt));
        }
    }

    /// Takes what another gateway has verified.
    pub fn push_forwarded(&mut self, manifest: &Manifest, items: Vec<Item>) {
        if self.has_room(manifest) {
            self.queue.extend(items);
        }
    }

    pub fn push_restored_header(&mut self, manifest: &Manifest, header: &Certified<Header>) {
        if self.has_room(manifest) && is_genuine_header(manifest, header) {
            self.queue.push_back(Item::RestoredHeader(header.value));
        }
    }

    pub fn push_restored_receipt(&mut self, manifest: &Manifest, restored: AcknowledgedReceipt) {
        let acknowledgement = restored.acknowledgement.value;
        if self.has_room(manifest)
            && acknowledgement.fleet_id == manifest.parameters.fleet_id
            && acknowledgement.receipt_hash == restored.receipt.value.compute_hash()
            && restored
                .acknowledgement
                .was_certified_by(&GatewayKeys::list_history(manifest))
        {
            self.queue
                .push_back(Item::RestoredReceipt(restored.receipt, acknowledgement));
        }
    }

    fn has_room(&self, manifest: &Manifest) -> bool {
        self.queue.len() < manifest.members.len() + MAX_SPARE_ITEM_COUNT
    }

    /// Returns the next items for the leader, and their length in bytes.
    pub fn take_batch(&mut self) -> Option<(Vec<Item>, usize)> {
        let (mut items, mut length) = (Vec::new(), 0);
        while length < MAX_BATCH_LENGTH
            && let Some(item) = self.queue.pop_front()
        {
            length += encode(&item).len();
            items.push(item);
        }
        (length > 0).then_some((items, length))
    }
}

pub(super) fn is_genuine_header(manifest: &Manifest, header: &Certified<Header>) -> bool {
    header.value.fleet_id == manifest.parameters.fleet_id
        && header.was_certified_by(&GatewayKeys::list_history(manifest))
}
