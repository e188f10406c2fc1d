//! Returns a site's records and statements of release 0.1.0 from its neighbors, after a lost or old disk.
//!
//! A site that holds such copies offers them at the start of a session, so a fleet that never ran that release
//! sends nothing. The owner accepts only what it has signed or sealed itself, and only appends. The opening receipt does
//! not wait for this: [`super::MigrationState`] compares it with the result.

mod pending;
mod tables;
#[cfg(test)]
mod tests;

pub(crate) use pending::mark_pending_records;
pub(crate) use tables::{has_started_empty, read_complete_peers};

use super::read_summary;
use super::view::STATEMENT_SUBJECT;
use crate::database::{Identity, RESTORED_TABLE};
use crate::error::ErrorKind;
use nexbridge_migration::ledger::{Backup, Keyring, SavedRecord, Summary};
use nexbridge_settlement::{Interval, decode, encode};
use nexbridge_types::{NodeId, NodeManifest, SecretKey, ServiceEvent};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tables::Cursor;

/// The first byte of a payload. The settlement's own messages share the channel.
const RECOVERY_TAG: u8 = 3;

/// The newest copies that the sender holds for the recipient.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    record_interval: Option<Interval>,
    statement_interval: Option<Interval>,
    sealed_keys: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    /// That of the request.
    first_interval: Interval,
    next_interval: Interval,
    is_last: bool,
    /// The link's, in order.
    records: Vec<Vec<u8>>,
    /// The recipient's statements and its records with other sites, in order.
    backups: Vec<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Offer(Offer),
    Request { first_interval: Interval },
    Batch(Batch),
}

pub(crate) enum Event {
    NewSession,
    Message(Message),
}

impl Event {
    /// Returns `None` unless `event` concerns a recovery.
    pub fn from_service_event(event: &ServiceEvent) -> Option<(NodeId, Self)> {
        let (peer, event) = match event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            } => (peer, Self::NewSession),
            ServiceEvent::Message { peer, payload } => (
                peer,
                Self::Message(decode(payload.strip_prefix(&[RECOVERY_TAG])?)?),
            ),
            _ => return None,
        };
        (!peer.is_gateway()).then_some((*peer, event))
    }

    /// An event replaces an unhandled one of the same peer and kind.
    pub fn get_kind(&self) -> u8 {
        match self {
            Self::NewSession => 0,
            Self::Message(Message::Offer(_)) => 1,
            Self::Message(Message::Request { .. }) => 2,
            Self::Message(Message::Batch(_)) => 3,
        }
    }
}

pub(crate) struct Recovery {
    identity: Identity,
    neighbors: Vec<u32>,
    keyring: Keyring,
    /// The first interval of the outstanding request to each neighbor.
    requests: BTreeMap<u32, Interval>,
    /// Their offers had nothing newer than the ledger. They offer again only in their next session.
    unneeded_peers: BTreeSet<u32>,
    /// The neighbors that have had a session with this process.
    session_peers: BTreeSet<u32>,
}

impl Recovery {
    pub fn new(secret: &SecretKey, manifest: &NodeManifest) -> Self {
        let ids = manifest.neighbors.iter().map(|neighbor| neighbor.id);
        let neighbors = ids.filter(|id| !id.is_gateway()).map(|id| id.0).collect();
        Self::with_neighbors(secret, Identity::new(manifest), neighbors)
    }

    fn with_neighbors(secret: &SecretKey, identity: Identity, neighbors: Vec<u32>) -> Self {
        Self {
            identity,
            neighbors,
            keyring: Keyring::new(secret),
            requests: BTreeMap::new(),
            unneeded_peers: BTreeSet::new(),
            session_peers: BTreeSet::new(),
        }
    }

    /// Returns the payloads to send, each with its recipient. `connection` is that of the site's ledger.
    pub fn handle_event(
        &mut self,
        connection: &mut Connection,
        peer: NodeId,
        event: &Event,
    ) -> Result<Vec<(NodeId, Vec<u8>)>, ErrorKind> {
        let (peer, summary) = (peer.0, read_summary(connection)?);
        self.session_peers.insert(peer);
        let mut messages = Vec::new();
        let answer = match (event, summary) {
            (Event::NewSession, Some(summary)) => build_offer(&summary, peer).map(Message::Offer),
            (Event::Message(Message::Request { first_interval }), Some(summary)) => {
                Some(Message::Batch(tables::read_batch(
                    connection,
                    &summary,
                    peer,
                    *first_interval,
                )?))
            }
            (Event::NewSession | Event::Message(Message::Request { .. }), None) => None,
            (Event::Message(Message::Offer(offer)), summary) => {
                self.handle_offer(connection, summary.unwrap_or_default(), peer, offer)?
            }
            (Event::Message(Message::Batch(batch)), _)
                if self.requests.get(&peer) != Some(&batch.first_interval) =>
            {
                None
            }
            (Event::Message(Message::Batch(batch)), summary) => {
                let summary = summary.unwrap_or_else(|| self.build_empty_summary());
                self.handle_batch(connection, summary, peer, batch, &mut messages)?
            }
        };
        if let Some(Message::Request { first_interval }) = answer {
            self.requests.insert(peer, first_interval);
        }
        messages.extend(answer.map(|message| (peer, message)));
        let encode_message = |(id, message)| (NodeId(id), encode(&(RECOVERY_TAG, message)));
        Ok(messages.into_iter().map(encode_message).collect())
    }

    fn build_empty_summary(&self) -> Summary {
        let mut summary = Summary::default();
        let Identity {
            fleet_id,
            site,
            schedule,
        } = self.identity;
        (summary.fleet_id, summary.site) = (fleet_id, site.0);
        (summary.origin_ms, summary.interval_ms) = (schedule.origin.0, schedule.interval_ms);
        summary
    }

    fn handle_offer(
        &mut self,
        connection: &Connection,
        summary: Summary,
        peer: u32,
        offer: &Offer,
    ) -> Result<Option<Message>, ErrorKind> {
        if let Some(sealed) = &offer.sealed_keys {
            self.keyring.add_former_keys(sealed);
        }
        let cursor = tables::read_cursor(connection, peer)?;
        // Release 0.1.0 sent a statement before it committed it, so an intact ledger can lack the newest.
        let uncommitted_count = Interval::from(!connection.table_exists(None, RESTORED_TABLE)?);
        let is_behind = offer.statement_interval
            > (summary.last_statement).map(|last| last + uncommitted_count)
            || offer.record_interval > find_recorded_interval(&summary, peer);
        let first_interval =
            (cursor.as_ref()).map_or(find_first_interval(&summary), |cursor| cursor.next_interval);
        if is_behind || cursor.is_some_and(|cursor| !cursor.is_complete) {
            self.unneeded_peers.remove(&peer);
            return Ok(Some(Message::Request { first_interval }));
        }
        self.unneeded_peers.insert(peer);
        Ok(None)
    }

    /// Commits all of `batch` or nothing. Adds to `offers` one for each other neighbor whose link has gained
    /// records, because that neighbor may have lost them too.
    fn handle_batch(
        &self,
        connection: &mut Connection,
        mut summary: Summary,
        peer: u32,
        batch: &Batch,
        offers: &mut Vec<(u32, Message)>,
    ) -> Result<Option<Message>, ErrorKind> {
        let Some(backups) = self.open_batch(peer, batch) else {
            log::error!(
                "site {peer} holds records of release 0.1.0 that this ledger lacks, but those from interval {} on are damaged or need a former key",
                batch.first_interval
            );
            return Ok(None);
        };
        let transaction = connection.transaction()?;
        let cursor = tables::read_cursor(&transaction, peer)?;
        let is_first_batch = cursor.is_none();
        let first_interval =
            cursor.map_or(find_first_interval(&summary), |cursor| cursor.next_interval);
        if batch.first_interval != first_interval {
            return Ok(Some(Message::Request { first_interval }));
        }
        if is_first_batch && backups.is_empty() {
            return Ok(None);
        }
        if is_first_batch {
            tables::create_tables(&transaction, first_interval, &self.unneeded_peers)?;
        }
        let mut counterparties = BTreeSet::new();
        for backup in backups {
            match backup {
                Backup::Statement(statement) if summary.append_statement(&statement) => {
                    counterparties.extend(statement.flows_wh.iter().map(|(id, _)| *id));
                    tables::write_entry(
                        &transaction,
                        statement.interval,
                        STATEMENT_SUBJECT,
                        &statement,
                    )?;
                }
                Backup::Statement(_) => {}
                Backup::Record(saved) => {
                    let record = &saved.signed.record;
                    let counterparty = record.get_counterparty(summary.site);
                    if summary.append_record(record) {
                        counterparties.insert(counterparty);
                        tables::write_entry(
                            &transaction,
                            record.interval,
                            counterparty.into(),
                            &saved,
                        )?;
                    }
                }
            }
        }
        let (next_interval, is_complete) = (batch.next_interval, batch.is_last);
        // A link that was added after the upgrade would keep every old month from being final.
        (self.neighbors.iter())
            .filter(|id| counterparties.contains(id))
            .for_each(|id| summary.add_link(*id));
        tables::write_progress(
            &transaction,
            &summary,
            peer,
            Cursor {
                next_interval,
                is_complete,
            },
        )?;
        transaction.commit()?;
        for &id in (counterparties.intersection(&self.session_peers)).filter(|id| **id != peer) {
            offers.extend(build_offer(&summary, id).map(|offer| (id, Message::Offer(offer))));
        }
        if is_complete {
            log::info!(
                "site {peer} has returned its copies of this site's records of release 0.1.0"
            );
        }
        Ok((!is_complete).then_some(Message::Request {
            first_interval: next_interval,
        }))
    }

    /// Returns `None` unless this site has signed or sealed everything in `batch`.
    fn open_batch(&self, peer: u32, batch: &Batch) -> Option<Vec<Backup>> {
        let site = self.identity.site.0;
        let open_record = |bytes: &Vec<u8>| {
            let saved: SavedRecord = borsh::from_slice(bytes).ok()?;
            let record = &saved.signed.record;
            let is_own = record.fleet_id == self.identity.fleet_id
                && (record.site_a, record.site_b) == (site.min(peer), site.max(peer))
                && self.keyring.has_signed(site, &saved.signed);
            is_own.then(|| Backup::Record(Box::new(saved)))
        };
        (batch.records.iter().map(open_record))
            .chain(
                batch
                    .backups
                    .iter()
                    .map(|sealed| self.keyring.open_backup(sealed)),
            )
            .collect()
    }
}

fn build_offer(summary: &Summary, owner: u32) -> Option<Offer> {
    let held = summary.backups.get(&owner);
    let offer = Offer {
        record_interval: summary
            .chains
            .get(&owner)
            .and_then(|chain| chain.get_saved_interval()),
        statement_interval: held.and_then(|held| held.heads.get(&owner).copied()),
        sealed_keys: held.and_then(|held| Some(held.keyring.as_ref()?.2.clone())),
    };
    (offer.record_interval.or(offer.statement_interval)).map(|_| offer)
}

/// Returns the interval of the newest saved or pending record with `peer`.
fn find_recorded_interval(summary: &Summary, peer: u32) -> Option<Interval> {
    let chain = summary.chains.get(&peer)?;
    (chain.get_pending_record().map(|record| record.interval)).or(chain.get_saved_interval())
}

/// Returns the oldest interval of which the ledger may lack a statement or a record.
fn find_first_interval(summary: &Summary) -> Interval {
    (summary.get_saved_interval().min(summary.last_statement)).map_or(0, |interval| interval + 1)
}
