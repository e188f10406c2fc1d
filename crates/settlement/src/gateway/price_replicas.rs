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
    /// The newest replica that a site has returned, if it was ahead of the applied state.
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
        let sequence = book.progress.price_sequence;
        let Some(cursor) = book.progress.cursor.filter(|_| sequence > 0) else {
            return Ok(None);
        };
        if let Some((replica, first_interval)) = &self.own
            && replica.sequence == sequence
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
        manifest: &Manifest,
        replica: &LogReplica,
    ) {
        let returned_sequence = self.returned.as_ref().map_or(0, |list| list.value.sequence);
        if replica.sequence > returned_sequence.max(book.progress.price_sequence)
            && let Some(list) = decode::<Signed<PriceList>>(&replica.body)
            && list.value.sequence == replica.sequence
            && list.value.fleet_id == manifest.parameters.fleet_id
            && list.value.is_replica(manifest)
            && list.is_signed_by(&list.value.operator_key)
        {
            self.returned = Some(list);
        }
    }

    /// Returns the prices that the applied state lacks. If it only lags, proposing them changes nothing.
    pub fn find_lost_prices(&self, book: &Book) -> Option<&Signed<PriceList>> {
        (self.returned.as_ref()).filter(|list| list.value.sequence > book.progress.price_sequence)
    }
}
