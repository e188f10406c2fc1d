//! Returns a site's records and statements of release 0.1.0 from its neighbors, after a lost or old disk.
//!
//! A site that holds such copies offers them at the start of a session, so a fleet that never ran that release
//! sends nothing. The owner accepts only what it has signed or sealed itself, and only appends. The opening receipt does
//! not wait for this: `nexbridge_ledger::v1::MigrationState` compares it with the result.

mod pending;
mod tables;

pub use pending::mark_pending_records;
pub use tables::{has_started_empty, read_complete_peers};

use super::tables::STATEMENT_SUBJECT;
use super::{Backup, Interval, Keyring, SavedRecord, Summary, TableError, read_summary};
use nexbridge_types::{NodeId, SecretKey, ServiceEvent};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tables::Cursor;

/// The first byte of a payload. The settlement's own messages share the channel.
const RECOVERY_TAG: u8 = 3;

/// The newest copies that the sender holds for the recipient.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub record_interval: Option<Interval>,
    pub statement_interval: Option<Interval>,
    pub sealed_keys: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// That of the request.
    pub first_interval: Interval,
    pub next_interval: Interval,
    pub is_last: bool,
    /// The link's, in order.
    pub records: Vec<Vec<u8>>,
    /// The recipient's statements and its records with other sites, in order.
    pub backups: Vec<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Offer(Offer),
    Request { first_interval: Interval },
    Batch(Batch),
}

impl Message {
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        let (message, rest) =
            postcard::take_from_bytes(payload.strip_prefix(&[RECOVERY_TAG])?).ok()?;
        rest.is_empty().then_some(message)
    }

    fn to_payload(&self) -> Vec<u8> {
        postcard::to_stdvec(&(RECOVERY_TAG, self)).expect("encoding into a Vec is infallible")
    }
}

pub enum Event {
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
            ServiceEvent::Message { peer, payload } => {
                (peer, Self::Message(Message::from_payload(payload)?))
            }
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

pub struct Recovery {
    /// It has only the site, its fleet and its schedule.
    empty_summary: Summary,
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
    pub fn new(secret: &SecretKey, empty_summary: Summary, neighbors: Vec<u32>) -> Self {
        Self {
            empty_summary,
            neighbors,
            keyring: Keyring::new(secret),
            requests: BTreeMap::new(),
            unneeded_peers: BTreeSet::new(),
            session_peers: BTreeSet::new(),
        }
    }

    /// Returns the payloads to send, each with its recipient. `connection` is that of the site's ledger, and
    /// `is_restored` tells whether that is from a backup.
    pub fn handle_event(
        &mut self,
        connection: &mut Connection,
        is_restored: bool,
        peer: NodeId,
        event: &Event,
    ) -> Result<Vec<(NodeId, Vec<u8>)>, TableError> {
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
            (Event::Message(Message::Offer(offer)), summary) => self.handle_offer(
                connection,
                is_restored,
                summary.unwrap_or_default(),
                peer,
                offer,
            )?,
            (Event::Message(Message::Batch(batch)), _)
                if self.requests.get(&peer) != Some(&batch.first_interval) =>
            {
                None
            }
            (Event::Message(Message::Batch(batch)), summary) => {
                let summary = summary.unwrap_or_else(|| self.empty_summary.clone());
                self.handle_batch(connection, summary, peer, batch, &mut messages)?
            }
        };
        if let Some(Message::Request { first_interval }) = answer {
            self.requests.insert(peer, first_interval);
        }
        messages.extend(answer.map(|message| (peer, message)));
        let encode_message = |(id, message): (u32, Message)| (NodeId(id), message.to_payload());
        Ok(messages.into_iter().map(encode_message).collect())
    }

    fn handle_offer(
        &mut self,
        connection: &Connection,
        is_restored: bool,
        summary: Summary,
        peer: u32,
        offer: &Offer,
    ) -> Result<Option<Message>, TableError> {
        if let Some(sealed) = &offer.sealed_keys {
            self.keyring.add_former_keys(sealed);
        }
        let cursor = tables::read_cursor(connection, peer)?;
        // Release 0.1.0 sent a statement before it committed it, so an intact ledger can lack the newest.
        let uncommitted_count = Interval::from(!is_restored);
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
    ) -> Result<Option<Message>, TableError> {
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
        let site = self.empty_summary.site;
        let open_record = |bytes: &Vec<u8>| {
            let saved: SavedRecord = borsh::from_slice(bytes).ok()?;
            let record = &saved.signed.record;
            let is_own = record.fleet_id == self.empty_summary.fleet_id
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
