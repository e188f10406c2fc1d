//! Recoveries between the ledgers of `tests/fixtures/README.md`.

use super::*;
use crate::database::{LedgerReader, LedgerWriter, Owner, mark_restored, repair_ledger};
use crate::{LEDGER_FILE_NAME, back_up_ledger};
use nexbridge_fleet::read_secret_key;
use nexbridge_migration::ledger::read_summary;
use nexbridge_migration::ledger::recovery::{Batch, Event, Message, Offer, read_complete_peers};
use nexbridge_settlement::Interval;
use nexbridge_settlement::store::StoreRequest;
use nexbridge_types::NodeId;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

const SITE: u32 = 1;
const PEERS: [u32; 4] = [0, 2, 3, 4];
/// Site 7 has joined after the upgrade.
const NEIGHBORS: [u32; 5] = [0, 2, 3, 4, 7];
const BACKUP_PATH: &str = "backup-1/ledger-backup.sqlite";

/// The ledger of `SITE` is in `root`.
struct Fixture {
    root: TempDir,
    owner: Owner,
    writer: LedgerWriter,
    recovery: Recovery,
    /// The recipients of the offers that `SITE` has sent.
    offered_peers: Vec<u32>,
}

impl Fixture {
    /// Starts with a copy of the ledger at `source`, or with an empty one.
    fn new(source: Option<&str>) -> Self {
        let root = tempfile::tempdir().unwrap();
        let archive = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../tests/fixtures/release-0.1.0.tar.gz"
        );
        let mut command = Command::new("tar");
        command.args(["-xzf", archive, "-C"]).arg(root.path());
        assert!(command.status().unwrap().success());
        let path = root.path();
        let secret = read_secret_key(&path.join("fleet/keys/1.key")).unwrap();
        let reader = LedgerReader::open(&path.join(BACKUP_PATH)).unwrap();
        let owner = Owner {
            identity: reader.get_identity(),
            signing_key: secret.derive_public_keys().signing,
        };
        if let Some(source) = source {
            back_up_ledger(&path.join(source), &path.join(LEDGER_FILE_NAME)).unwrap();
        }
        let (mut writer, _) = LedgerWriter::open(path, owner, Price(0)).unwrap();
        writer.execute_request(&StoreRequest::default()).unwrap();
        let recovery = Recovery::new(
            &secret,
            build_empty_summary(owner.identity),
            NEIGHBORS.into(),
        );
        Self {
            root,
            owner,
            writer,
            recovery,
            offered_peers: Vec::new(),
        }
    }

    fn get_data_path(&self, site: u32) -> PathBuf {
        self.root.path().join(format!("fleet/data/{site}"))
    }

    fn open_connection(&self) -> Connection {
        Connection::open(self.root.path().join(LEDGER_FILE_NAME)).unwrap()
    }

    fn read_summary(&self) -> Option<Summary> {
        read_summary(&self.open_connection()).unwrap()
    }

    fn read_complete_peers(&self) -> Option<Vec<u32>> {
        let peers = read_complete_peers(&self.open_connection()).unwrap();
        peers.map(Vec::from_iter)
    }

    /// Returns the answer of `SITE`.
    fn send_message(&mut self, peer: u32, message: Message) -> Option<Message> {
        self.deliver_event(peer, &Event::Message(message))
    }

    fn deliver_event(&mut self, peer: u32, event: &Event) -> Option<Message> {
        let payloads = (self.writer).handle_recovery_event(&mut self.recovery, NodeId(peer), event);
        let mut answer = None;
        for (recipient, bytes) in payloads.unwrap() {
            match Message::from_payload(&bytes).unwrap() {
                Message::Offer(_) => self.offered_peers.push(recipient.0),
                message => answer = Some(message),
            }
        }
        answer
    }

    fn run_session(&mut self, peer: u32) {
        let path = self.get_data_path(peer).join(LEDGER_FILE_NAME);
        let mut connection = Connection::open(path).unwrap();
        // A holder of copies needs neither its key nor its neighbors.
        let mut holder = Recovery::new(
            &SecretKey::from_bytes([0; 32]),
            Summary::default(),
            Vec::new(),
        );
        let mut event = Some(Event::NewSession);
        while let Some(request) = event {
            let payloads = holder.handle_event(&mut connection, false, NodeId(SITE), &request);
            let message = Message::from_payload(&payloads.unwrap()[0].1).unwrap();
            event = self.send_message(peer, message).map(Event::Message);
        }
    }

    fn run_sessions(&mut self) {
        PEERS.into_iter().for_each(|peer| self.run_session(peer));
    }
}

fn build_statement_offer(statement_interval: Option<Interval>) -> Message {
    Message::Offer(Offer {
        record_interval: None,
        statement_interval,
        sealed_keys: None,
    })
}

#[test]
fn intact_ledger_is_not_written() {
    let mut fixture = Fixture::new(Some("fleet/data/1"));
    let expected = fixture.read_summary().unwrap().encode();
    fixture.run_sessions();
    assert_eq!(fixture.read_summary().unwrap().encode(), expected);
    assert_eq!(fixture.read_complete_peers(), None);
}

#[test]
fn uncommitted_statement_is_requested_only_after_a_restore() {
    let mut fixture = Fixture::new(Some("fleet/data/1"));
    let next_interval = fixture.read_summary().unwrap().last_statement.unwrap() + 1;
    let build_offer = || build_statement_offer(Some(next_interval));
    assert!(fixture.send_message(0, build_offer()).is_none());
    mark_restored(&fixture.open_connection()).unwrap();
    (fixture.writer, _) = LedgerWriter::open(fixture.root.path(), fixture.owner, Price(0)).unwrap();
    assert!(fixture.send_message(0, build_offer()).is_some());
}

#[test]
fn offer_without_copies_creates_no_tables() {
    let mut fixture = Fixture::new(None);
    let request = fixture.send_message(0, build_statement_offer(Some(5)));
    assert!(request.is_some());
    let batch = Batch {
        first_interval: 0,
        next_interval: 0,
        is_last: true,
        records: Vec::new(),
        backups: Vec::new(),
    };
    fixture.send_message(0, Message::Batch(batch));
    assert!(fixture.read_summary().is_none());
}

#[test]
fn earlier_offer_without_newer_copies_counts_as_complete() {
    let mut fixture = Fixture::new(Some(BACKUP_PATH));
    fixture.send_message(4, build_statement_offer(Some(0)));
    fixture.run_session(0);
    assert_eq!(fixture.read_complete_peers(), Some(vec![0, 4]));
}

#[test]
fn neighbor_that_joined_after_the_upgrade_is_no_link() {
    let mut fixture = Fixture::new(None);
    fixture.run_session(0);
    let summary = fixture.read_summary().unwrap();
    assert_eq!(Vec::from_iter(summary.links.into_keys()), PEERS);
}

#[test]
fn recovered_summary_of_an_empty_ledger_is_not_migrated() {
    let mut fixture = Fixture::new(None);
    fixture.run_sessions();
    let (_, state) = LedgerWriter::open(fixture.root.path(), fixture.owner, Price(0)).unwrap();
    assert!(state.migration.is_none());
}

#[test]
fn repair_keeps_the_cursors() {
    let mut fixture = Fixture::new(Some(BACKUP_PATH));
    fixture.run_session(0);
    repair_ledger(fixture.root.path(), fixture.owner).unwrap();
    assert_eq!(fixture.read_complete_peers(), Some(vec![0]));
}

#[test]
fn recovered_third_copies_are_offered_to_their_counterparty() {
    let mut fixture = Fixture::new(None);
    for peer in PEERS {
        fixture.deliver_event(peer, &Event::NewSession);
    }
    fixture.run_session(0);
    let chains = fixture.read_summary().unwrap().chains;
    let expected = Vec::from_iter(chains.into_keys().filter(|peer| *peer != 0));
    assert!(!expected.is_empty());
    assert_eq!(fixture.offered_peers, expected);
}
