//! Verifies what sites send, and holds it until it is in the log.

use super::bundle::BundleId;
use super::bundler::{Bundler, Submission};
use super::claim::{Claim, PeriodSums};
use super::command::Item;
use super::exclusion_list::ExclusionList;
use crate::codec::compute_encoded_length;
use crate::transport::call::compute_retry_period;
use crate::{
    AcknowledgedReceipt, Certified, Commitment, GatewayKeys, Header, Receipt, ReceiptHash, Sequence,
};
use nexbridge_types::signed::{Signable, SignedBytes, verify_signatures};
use nexbridge_types::{Instant, Manifest, NodeId, Signed};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// After this many of a site's retry periods, a poll makes it send its receipt again.
const PENDING_RETRY_COUNT: u32 = 5;
/// Of the items and their bundle.
const MAX_BATCH_LENGTH: usize = 64 << 10;
/// Bounds the queue, with the number of sites, while no leader takes it.
const MAX_SPARE_ITEM_COUNT: usize = 10_000;

/// A longer batch of signatures saves little more, and one invalid signature makes all of a batch be verified singly.
pub(super) const VERIFICATION_BATCH_LENGTH: usize = 64;

/// Items for the leader.
pub(super) struct Batch {
    pub items: Vec<Item>,
    /// Of the encoded items.
    pub length: usize,
    /// The bodies that no earlier bundle has.
    pub bundle: Option<(BundleId, Vec<u8>)>,
}

struct PendingReceipt {
    hash: ReceiptHash,
    expires_at: Instant,
    /// The claim, from its way to the leader until it is in the log.
    forwarded: Option<Box<Item>>,
}

/// A site has at most one receipt here, so none can crowd out another.
#[derive(Default)]
pub(super) struct Inbox {
    unverified_receipts: Vec<Signed<Receipt>>,
    pending: FxHashMap<NodeId, PendingReceipt>,
    queue: VecDeque<Submission>,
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
        self.queue.extend(
            forwarded
                .into_iter()
                .map(|(_, item)| Submission::from(*item)),
        );
    }

    pub fn handle_logged(&mut self, claim: &Claim) {
        if let Some(pending) = self.pending.get_mut(&claim.site)
            && pending.hash == claim.receipt_hash
        {
            pending.forwarded = None;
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
        submission: Submission,
    ) {
        let claim = submission.item.get_claim().expect("it is a receipt");
        let (site, hash) = (claim.site, claim.receipt_hash);
        if self.has_room(manifest) && self.find_pending_hash(now, site).is_none() {
            let retry_period = compute_retry_period(manifest.parameters.site_count);
            let pending = PendingReceipt {
                hash,
                expires_at: now + PENDING_RETRY_COUNT * retry_period,
                forwarded: None,
            };
            self.pending.insert(site, pending);
            self.queue.push_back(submission);
        }
    }

    /// Takes what another gateway has verified.
    pub fn push_forwarded(&mut self, manifest: &Manifest, items: Vec<Item>) {
        if self.has_room(manifest) {
            self.queue.extend(items.into_iter().map(Submission::from));
        }
    }

    pub fn push_report(
        &mut self,
        manifest: &Manifest,
        site: NodeId,
        last_sequence: Option<Sequence>,
    ) {
        if self.has_room(manifest) {
            self.queue
                .push_back(Item::Report(site, last_sequence).into());
        }
    }

    pub fn push_restored_header(&mut self, manifest: &Manifest, header: &Certified<Header>) {
        if self.has_room(manifest) && is_genuine_header(manifest, header) {
            self.queue
                .push_back(Item::RestoredHeader(header.value).into());
        }
    }

    pub fn push_exclusion_list(&mut self, manifest: &Manifest, list: ExclusionList) {
        if self.has_room(manifest) {
            self.queue
                .push_back(Item::RestoredExclusionList(list).into());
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
            let build_item = |claim| Item::RestoredReceipt(claim, acknowledgement);
            self.queue
                .push_back(Submission::new(&restored.receipt, build_item));
        }
        is_genuine
    }

    fn has_room(&self, manifest: &Manifest) -> bool {
        self.queue.len() < manifest.members.len() + MAX_SPARE_ITEM_COUNT
    }

    pub fn take_batch(&mut self) -> Option<Batch> {
        let (mut bundler, mut length) = (Bundler::default(), 0);
        // A report must not reach the log without the list that precedes it.
        while (length + bundler.get_bundle_length() < MAX_BATCH_LENGTH
            || matches!(
                bundler.get_items().last(),
                Some(Item::RestoredExclusionList(_))
            ))
            && let Some(submission) = self.queue.pop_front()
        {
            length += compute_encoded_length(&submission.item);
            bundler.push_submission(submission);
        }
        let (items, bundle) = bundler.finish();
        for item in &items {
            if let Item::Receipt(claim, _) = item
                && let Some(pending) = self.pending.get_mut(&claim.site)
            {
                pending.forwarded = Some(Box::new(item.clone()));
            }
        }
        (length > 0).then_some(Batch {
            items,
            length,
            bundle,
        })
    }
}

/// Returns the valid ones of `receipts`, each of which has the period's sum that it is expected to continue.
pub(super) fn verify_receipts(
    manifest: &Manifest,
    receipts: &[(Signed<Receipt>, Commitment)],
) -> Vec<Submission> {
    let (mut indexes, mut signatures) = (Vec::new(), Vec::new());
    for (index, (Signed { value, signature }, _)) in receipts.iter().enumerate() {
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
    let mut submissions = Vec::new();
    for (index, is_signed) in indexes.into_iter().zip(verify_signatures(&signatures)) {
        let (receipt, previous_sum) = &receipts[index];
        if is_signed
            && let Some(sum) = receipt.value.sum_commitments()
            && let Some(sums) = PeriodSums::compute(*previous_sum, sum)
        {
            submissions.push(Submission::new(receipt, |claim| Item::Receipt(claim, sums)));
        }
    }
    submissions
}

pub(super) fn is_genuine_header(manifest: &Manifest, header: &Certified<Header>) -> bool {
    header.value.fleet_id == manifest.parameters.fleet_id
        && header.was_certified_by(&GatewayKeys::list_history(manifest))
}
