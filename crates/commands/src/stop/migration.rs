//! The orders of the versions up to 0.3.0, in which an order ended the stops with a lower sequence and no later date.
//!
//! A node can return with such a stop at any time after the upgrade, so the newest of those orders stay in the register,
//! even a stop that has been released since. They end no stop that a gateway has accepted after the upgrade.

use super::dated_claim::DatedClaim;
use super::entry::{Claim, Countersignature, Entry};
use super::order::{Order, StopOrder};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signature;
use nexbridge_types::{Encoded, FleetTime, Signed};
use serde::Deserialize;

/// A file without it is one signed order, as the versions up to 0.2.0 stored it.
const PREFIX: &[u8] = b"nexbridge stop orders v2\n";

#[derive(Deserialize)]
struct DatedEntry {
    order: Signed<StopOrder>,
    endorsements: Vec<(DatedClaim, SignerKey, Signature)>,
    is_certified: bool,
}

/// Returns the entries of an earlier version's file, unverified, each with whether it was valid without its key.
pub fn decode_dated_entries(content: &[u8]) -> postcard::Result<Vec<(Entry, bool)>> {
    let entries = match content.strip_prefix(PREFIX) {
        Some(content) => postcard::take_from_bytes(content)?.0,
        None => vec![DatedEntry {
            order: postcard::from_bytes(content)?,
            endorsements: Vec::new(),
            is_certified: true,
        }],
    };
    let convert_endorsement = |(claim, gateway_key, signature)| Countersignature {
        claim: Claim::Dated(claim),
        gateway_key,
        signature,
    };
    let convert_entry = |dated: DatedEntry| {
        let order = Order::Stop(Encoded::new(dated.order.value));
        let countersignatures = dated.endorsements.into_iter().map(convert_endorsement);
        let entry = Entry::new(order, dated.order.signature, countersignatures.collect());
        (entry, dated.is_certified)
    };
    Ok(entries.into_iter().map(convert_entry).collect())
}

/// Reads the field after the entries. The later ones served only to correct dates.
pub fn decode_undated_stop(content: &[u8]) -> Option<StopOrder> {
    let content = content.strip_prefix(PREFIX)?;
    let ((_, stop), _): ((Vec<DatedEntry>, Option<Signed<StopOrder>>), _) =
        postcard::take_from_bytes(content).ok()?;
    Some(stop?.value)
}

/// Whether an earlier version has stored the order.
pub fn is_dated(entry: &Entry) -> bool {
    entry.order.get_dated_release().is_some()
        || (entry.get_countersignatures().iter())
            .any(|own| own.claim == Claim::Dated(DatedClaim::Countersigned))
}

fn find_date(entry: &Entry) -> Option<FleetTime> {
    let Order::Stop(order) = &entry.order else {
        return None;
    };
    let corrections = (entry.get_countersignatures().iter()).filter_map(|own| match own.claim {
        Claim::Dated(DatedClaim::AcceptedAt(time)) => Some(time),
        _ => None,
    });
    Some(corrections.fold(order.issued_at, Ord::max))
}

/// `successor` must be dated.
pub fn is_ended_by_date(stop: &Entry, successor: &Entry) -> bool {
    stop.iterate_acceptances().next().is_none()
        && stop.order.get_sequence() < successor.order.get_sequence()
        && find_date(stop) <= find_date(successor)
}
