//! Verifies what sites send, and holds it until it is in the log.

use super::book::ExclusionList;
use super::command::Item;
use crate::transport::call::compute_retry_period;
use crate::{
    AcknowledgedReceipt, Certified, Commitment, GatewayKeys, Header, Receipt, ReceiptHash,
    Sequence, encode,
};
use nexbridge_types::signed::{Signable, SignedBytes, verify_signatures};
use nexbridge_types::{Instant, Manifest, NodeId, Signed};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// After this many of a site's retry periods, a poll makes it send its receipt again.
const PENDING_RETRY_COUNT: u32 = 5;
const MAX_BATCH_LENGTH: usize = 256 << 10;
/// Bounds the queue, with the number of sites, while no leader takes it.
const MAX_SPARE_ITEM_COUNT: usize = 10_000;

/// A longer batch of signatures saves little more, and one invalid signature makes all of a batch be verified singly.
pub(super) const VERIFICATION_BATCH_LENGTH: usize = 64;

/// What [`verify_receipts`] computes.
pub(super) struct Verified {
    hash: ReceiptHash,
    sum: Commitment,
}

struct PendingReceipt {
    hash: ReceiptHash,
    expires_at: Instant,
    /// The receipt, from its way to the leader until it is in the log.
    forwarded: Option<Box<Item>>,
}

/// A site has at most one receipt here, so none can crowd out another.
#[derive(Default)]
pub(super) struct Inbox {
    unverified_receipts: Vec<Signed<Receipt>>,
    pending: FxHashMap<NodeId, PendingReceipt>,
    queue: VecDeque<Item>,
}

impl Inbox {
    pub fn is_pending(&self, now: Instant, site: NodeId, hash: &ReceiptHash) -> bool {
        self.find_pending_hash(now, site) == Some(hash)
    }

    fn find_pending_hash(&self, now: Instant, site: NodeId) -> Option<&ReceiptHash> {
        let pending = self.pending.get(&site)?;
        (now < pending.expires_at).then_some(&pending.hash)
    }

    /// Queues the forwarded receipts again, because a new leader or session may lack them.
    pub fn requeue_forwarded(&mut self, now: Instant) {
        self.pending.retain(|_, pending| now < pending.expires_at);
        let mut forwarded = Vec::from_iter(
            (self.pending.iter_mut())
                .filter_map(|(site, pending)| Some((*site, pending.forwarded.take()?))),
        );
        forwarded.sort_unstable_by_key(|(site, _)| *site);
        self.queue
            .extend(forwarded.into_iter().map(|(_, item)| *item));
    }

    pub fn handle_logged(&mut self, receipt: &Signed<Receipt>) {
        if let Some(pending) = self.pending.get_mut(&receipt.value.site) {
            let is_same = |item: &mut Box<Item>| matches!(&**item, Item::Receipt(own, _) if own.signature == receipt.signature);
            pending.forwarded.take_if(is_same);
        }
    }

    pub fn handle_decided(&mut self, site: NodeId) {
        self.pending.remove(&site);
    }

    pub fn push_receipt(&mut self, now: Instant, receipt: Signed<Receipt>) {
        if self.find_pending_hash(now, receipt.value.site).is_none() {
            self.unverified_receipts.push(receipt);
        }
    }

    pub fn take_unverified_receipts(&mut self) -> Vec<Signed<Receipt>> {
        std::mem::take(&mut self.unverified_receipts)
    }

    pub fn push_verified_receipt(
        &mut self,
        now: Instant,
        manifest: &Manifest,
        receipt: Signed<Receipt>,
        Verified { hash, sum }: Verified,
    ) {
        let site = receipt.value.site;
        if self.has_room(manifest) && self.find_pending_hash(now, site).is_none() {
            let retry_period = compute_retry_period(manifest.parameters.site_count);
            let pending = PendingReceipt {
                hash,
                expires_at: now + PENDING_RETRY_COUNT * retry_period,
                forwarded: None,
            };
            self.pending.insert(site, pending);
            self.queue.push_back(Item::Receipt(receipt, sum));
        }
    }

    /// Takes what another gateway has verified.
    pub fn push_forwarded(&mut self, manifest: &Manifest, items: Vec<Item>) {
        if self.has_room(manifest) {
            self.queue.extend(items);
        }
    }

    pub fn push_report(
        &mut self,
        manifest: &Manifest,
        site: NodeId,
        last_sequence: Option<Sequence>,
    ) {
        if self.has_room(manifest) {
            self.queue.push_back(Item::Report(site, last_sequence));
        }
    }

    pub fn push_restored_header(&mut self, manifest: &Manifest, header: &Certified<Header>) {
        if self.has_room(manifest) && is_genuine_header(manifest, header) {
            self.queue.push_back(Item::RestoredHeader(header.value));
        }
    }

    pub fn push_exclusion_list(&mut self, manifest: &Manifest, list: ExclusionList) {
        if self.has_room(manifest) {
            self.queue.push_back(Item::RestoredExclusionList(list));
        }
    }

    /// Returns whether `restored` is genuine.
    pub fn push_restored_receipt(
        &mut self,
        manifest: &Manifest,
        restored: AcknowledgedReceipt,
    ) -> bool {
        let acknowledgement = restored.acknowledgement.value;
        let is_genuine = acknowledgement.fleet_id == manifest.parameters.fleet_id
            && acknowledgement.receipt_hash == restored.receipt.value.compute_hash()
            && restored
                .acknowledgement
                .was_certified_by(&GatewayKeys::list_history(manifest));
        if is_genuine && self.has_room(manifest) {
            self.queue
                .push_back(Item::RestoredReceipt(restored.receipt, acknowledgement));
        }
        is_genuine
    }

    fn has_room(&self, manifest: &Manifest) -> bool {
        self.queue.len() < manifest.members.len() + MAX_SPARE_ITEM_COUNT
    }

    /// Returns the next items for the leader, and their length in bytes.
    pub fn take_batch(&mut self) -> Option<(Vec<Item>, usize)> {
        let (mut items, mut length) = (Vec::new(), 0);
        // A report must not reach the log without the list that precedes it.
        while (length < MAX_BATCH_LENGTH
            || matches!(items.last(), Some(Item::RestoredExclusionList(_))))
            && let Some(item) = self.queue.pop_front()
        {
            length += encode(&item).len();
            if let Item::Receipt(receipt, _) = &item
                && let Some(pending) = self.pending.get_mut(&receipt.value.site)
            {
                pending.forwarded = Some(Box::new(item.clone()));
            }
            items.push(item);
        }
        (length > 0).then_some((items, length))
    }
}

/// Returns `None` for each of `receipts` that is invalid.
pub(super) fn verify_receipts(
    manifest: &Manifest,
    receipts: &[Signed<Receipt>],
) -> Vec<Option<Verified>> {
    let (mut indexes, mut signatures) = (Vec::new(), Vec::new());
    for (index, Signed { value, signature }) in receipts.iter().enumerate() {
        if let Some(member) = manifest.find_member(value.site)
            && value.fleet_id == manifest.parameters.fleet_id
            && value.is_well_formed()
        {
            indexes.push(index);
            signatures.push(SignedBytes {
                signature: *signature,
                signer: member.keys.signing,
                bytes: value.to_signed_bytes(),
            });
        }
    }
    let mut verdicts = Vec::from_iter(receipts.iter().map(|_| None));
    for (index, is_signed) in indexes.into_iter().zip(verify_signatures(&signatures)) {
        let receipt = &receipts[index].value;
        if is_signed && let Some(sum) = receipt.sum_commitments() {
            verdicts[index] = Some(Verified {
                hash: receipt.compute_hash(),
                sum: sum.compress(),
            });
        }
    }
    verdicts
}

pub(super) fn is_genuine_header(manifest: &Manifest, header: &Certified<Header>) -> bool {
    header.value.fleet_id == manifest.parameters.fleet_id
        && header.was_certified_by(&GatewayKeys::list_history(manifest))
}
