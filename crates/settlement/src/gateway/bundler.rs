//! Collects the bodies of receipts in a bundle, and their claims in a log entry.

use super::bundle::{BundleId, BundledBody, compute_short_hash};
use super::claim::{Claim, PeriodSums};
use super::command::{Command, Item};
use crate::{Acknowledgement, Commitment, Receipt, decode, encode};
use nexbridge_types::{Level, Signed};

/// An item before its bundling.
pub(super) struct Submission {
    pub item: Item,
    /// The encoded receipt. It is empty if the item has none, or has been bundled before.
    body: Vec<u8>,
}

impl From<Item> for Submission {
    fn from(item: Item) -> Self {
        Self {
            item,
            body: Vec::new(),
        }
    }
}

impl Submission {
    /// `build_item` takes the claim of `signed`.
    pub fn new(signed: &Signed<Receipt>, build_item: impl FnOnce(Claim) -> Item) -> Self {
        let (receipt, body) = (&signed.value, encode(signed));
        let claim = Claim {
            site: receipt.site,
            sequence: receipt.sequence,
            intervals: receipt.intervals.clone(),
            links: receipt.links.clone(),
            is_final: receipt.is_final,
            receipt_hash: receipt.compute_hash(),
            body: BundledBody {
                length: body.len() as u32,
                checksum: compute_short_hash(&body),
                ..BundledBody::default()
            },
        };
        Self {
            item: build_item(claim),
            body,
        }
    }
}

/// Builds items, and one bundle with their bodies. A migration uses its public methods.
#[derive(Default)]
pub struct Bundler {
    items: Vec<Item>,
    /// The indexes of the items whose bodies are in `bundle`.
    bundled_indexes: Vec<usize>,
    bundle: Vec<u8>,
}

impl Bundler {
    pub(super) fn get_items(&self) -> &[Item] {
        &self.items
    }

    pub(super) fn get_bundle_length(&self) -> usize {
        self.bundle.len()
    }

    pub(super) fn push_submission(&mut self, Submission { mut item, body }: Submission) {
        if let Some(claim) = item.get_claim_mut().filter(|_| !body.is_empty()) {
            claim.body.offset = self.bundle.len() as u32;
            self.bundle.extend(body);
            self.bundled_indexes.push(self.items.len());
        }
        self.items.push(item);
    }

    /// The bundle is `None` if it would be empty.
    pub(super) fn finish(mut self) -> (Vec<Item>, Option<(BundleId, Vec<u8>)>) {
        let id = BundleId::compute(&self.bundle);
        for index in self.bundled_indexes {
            let claim = self.items[index].get_claim_mut().expect("it has a body");
            claim.body.bundle = id;
        }
        (
            self.items,
            (!self.bundle.is_empty()).then_some((id, self.bundle)),
        )
    }

    /// `sum` is its [`Receipt::sum_commitments`].
    pub fn push_receipt(&mut self, receipt: &Signed<Receipt>, sum: Commitment) {
        let sums = PeriodSums {
            previous: Commitment::default(),
            next: sum,
        };
        self.push_submission(Submission::new(receipt, |claim| Item::Receipt(claim, sums)));
    }

    pub fn push_restored_receipt(
        &mut self,
        receipt: &Signed<Receipt>,
        acknowledgement: Acknowledgement,
    ) {
        let build_item = |claim| Item::RestoredReceipt(claim, acknowledgement);
        self.push_submission(Submission::new(receipt, build_item));
    }

    /// Returns `None` unless `bytes` is an item without a receipt.
    pub fn push_encoded_item(&mut self, bytes: &[u8]) -> Option<()> {
        let item = decode::<Item>(bytes).filter(|item| item.get_claim().is_none())?;
        self.items.push(item);
        Some(())
    }

    /// Returns the log entry with the items, and their bundle.
    pub fn encode_entry(self, level: Level) -> (Vec<u8>, Option<(BundleId, Vec<u8>)>) {
        let (items, bundle) = self.finish();
        (Command::Items(items).encode_entry(level), bundle)
    }
}
