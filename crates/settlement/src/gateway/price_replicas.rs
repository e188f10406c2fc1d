//! Replicates the published prices to the disks of a gateway's neighbors, which return them after the
//! loss of every gateway's disk. Headers hold only the prices of the past.

use super::book::Book;
use super::prices::{MAX_PRICE_CHANGE_COUNT, PriceList};
use super::store::Store;
use crate::transport::message::Message;
use crate::transport::{LogReplica, LogReplicaKey};
use crate::{FleetId, Interval, decode, encode};
use ed25519_dalek::{Signer, SigningKey};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{Manifest, Signed};
use std::io;

/// A replica of a longer schedule is renewed after half of the intervals that it covers at least.
const RENEWAL_INTERVAL_COUNT: Interval = MAX_PRICE_CHANGE_COUNT as Interval / 2;

#[derive(Default)]
pub(super) struct PriceReplicas {
    /// With the first interval that it covers.
    own: Option<(LogReplica, Interval)>,
    /// [`Book::price_replica_sequence`] when `own` was built.
    merged_sequence: Option<u64>,
    /// The newest replica that a site has returned, while the applied state lacks it.
    returned: Option<Signed<PriceList>>,
}

impl PriceReplicas {
    pub fn build_message(&self) -> Option<Message> {
        let (replica, _) = self.own.as_ref()?;
        Some(Message::Replica(replica.clone()))
    }

    /// Returns the message for all neighboring sites if their replica is outdated.
    pub fn renew_replica(
        &mut self,
        book: &Book,
        store: &impl Store,
        fleet_id: FleetId,
        signing_key: &SigningKey,
    ) -> io::Result<Option<Message>> {
        if let Some(list) = &self.returned
            && !book.lacks_prices(store, &list.value)?
        {
            self.returned = None;
        }
        let sequence = book.progress.price_sequence;
        let Some(cursor) = book.progress.cursor.filter(|_| sequence > 0) else {
            return Ok(None);
        };
        if let Some((replica, first_interval)) = &self.own
            && replica.sequence == sequence
            && self.merged_sequence == book.price_replica_sequence
            && cursor.interval < first_interval + RENEWAL_INTERVAL_COUNT
        {
            return Ok(None);
        }
        let value = PriceList {
            fleet_id,
            sequence,
            operator_key: SignerKey(signing_key.verifying_key().to_bytes()),
            changes: book.list_prices(store, MAX_PRICE_CHANGE_COUNT - 1)?,
        };
        let signature = signing_key.sign(&value.to_signed_bytes());
        let body = encode(&Signed { value, signature });
        self.merged_sequence = book.price_replica_sequence;
        self.own = Some((
            LogReplica {
                key: LogReplicaKey::Prices,
                sequence,
                body,
            },
            cursor.interval,
        ));
        Ok(self.build_message())
    }

    pub fn handle_returned_replica(
        &mut self,
        book: &Book,
        store: &impl Store,
        manifest: &Manifest,
        replica: &LogReplica,
    ) -> io::Result<()> {
        let returned_sequence = self.returned.as_ref().map_or(0, |list| list.value.sequence);
        if replica.sequence > returned_sequence
            && replica.sequence != book.progress.price_sequence
            && let Some(list) = decode::<Signed<PriceList>>(&replica.body)
            && list.value.sequence == replica.sequence
            && list.value.fleet_id == manifest.parameters.fleet_id
            && list.value.is_replica(manifest)
            && book.lacks_prices(store, &list.value)?
            && list.is_signed_by(&list.value.operator_key)
        {
            self.returned = Some(list);
        }
        Ok(())
    }

    /// Returns the prices that the applied state lacks. If it only lags, proposing them changes nothing.
    pub fn get_lost_prices(&self) -> Option<&Signed<PriceList>> {
        self.returned.as_ref()
    }

    /// Whether the lost prices follow every applied list.
    pub fn has_newer_prices(&self, book: &Book) -> bool {
        (self.get_lost_prices())
            .is_some_and(|list| list.value.sequence > book.progress.price_sequence)
    }
}
