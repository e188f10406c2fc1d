use super::*;
use crate::gateway::bundle::{BundledBody, compute_short_hash};
use crate::{Acknowledgement, Commitment, encode};
use nexbridge_log::Position;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

type Key = (NodeId, Sequence);

const SITE_COUNT: u32 = 150;
const SEQUENCE_COUNT: Sequence = 24;

fn build_body(key: Key) -> Vec<u8> {
    encode(&key).repeat(20 + key.1 as usize)
}

fn insert_receipt(database: &mut Database<MemoryStore>, key: Key, is_decided: bool) {
    let content = build_body(key);
    let bundle = BundleId::compute(&content);
    database.write_bundle(bundle, &content).unwrap();
    database.state.insert_receipt(ReceiptRow {
        body: BodyLocation::Bundle(BundledBody {
            bundle,
            offset: 0,
            length: content.len() as u32,
            checksum: compute_short_hash(&content),
        }),
        acknowledgement: Acknowledgement {
            fleet_id: [0; 16],
            site: key.0,
            sequence: key.1,
            receipt_hash: [0; 32],
            matched_links: 0,
            period: key.1 / 5,
            period_sum: Commitment::default(),
            next_interval: 2 * key.1,
            next_weight_kwh: 0,
        },
        decision: is_decided.then_some(DecisionId {
            log_index: database.last_log_index + 1,
            acknowledgement_index: 0,
        }),
    });
}

fn finish_checkpoints(database: &mut Database<MemoryStore>) {
    while database.continue_checkpoints().unwrap() {
        database.commit().unwrap();
    }
    database.commit().unwrap();
}

/// Inserts receipts in any order, as a restoration does, between checkpoints of which several may be pending.
/// Returns whether each is decided.
fn fill_database(database: &mut Database<MemoryStore>, seed: u64) -> BTreeMap<Key, bool> {
    let (mut rng, mut receipts) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
    for index in 1..=20 {
        for _ in 0..rng.random_range(0..500) {
            let site = NodeId(rng.random_range(0..SITE_COUNT));
            let key = (site, rng.random_range(0..SEQUENCE_COUNT));
            if receipts.get(&key) != Some(&true) {
                let is_decided = rng.random_bool(0.9);
                insert_receipt(database, key, is_decided);
                receipts.insert(key, is_decided);
            }
        }
        database.last_log_index = index;
        database.begin_checkpoint(Position { term: 1, index }, index as u32 / 4);
        if index < 18 && rng.random_bool(0.5) {
            finish_checkpoints(database);
        }
    }
    receipts
}

/// Returns the number of the decided `receipts` that are unavailable.
fn check_receipts(database: &Database<MemoryStore>, receipts: &BTreeMap<Key, bool>) -> usize {
    let mut unavailable_count = 0;
    for site in (0..SITE_COUNT).map(NodeId) {
        for sequence in 0..SEQUENCE_COUNT {
            let result = database
                .read_decided_receipt(site, sequence)
                .and_then(|row| {
                    let read_body = |row: ReceiptRow| database.read_body_bytes(row.body);
                    Ok(row.zip(row.map(read_body).transpose()?))
                });
            let Some(found) = Unavailable::catch(result).unwrap() else {
                unavailable_count += 1;
                continue;
            };
            let expected = (receipts.get(&(site, sequence)) == Some(&true))
                .then(|| (site, sequence, build_body((site, sequence))));
            let actual = found
                .map(|(row, body)| (row.acknowledgement.site, row.acknowledgement.sequence, body));
            assert_eq!(actual, expected);
        }
    }
    unavailable_count
}

#[test]
fn receipts_in_any_order_are_found_before_and_after_their_checkpoints() {
    for seed in 0..3 {
        let mut database = Database::open(MemoryStore::default()).unwrap();
        let receipts = fill_database(&mut database, seed);
        assert!(database.count_pending_checkpoints() >= 3);
        assert_eq!(check_receipts(&database, &receipts), 0);
        finish_checkpoints(&mut database);
        database.disk.bundles.clear();
        let database = Database::open(database.disk).unwrap();
        assert_eq!(check_receipts(&database, &receipts), 0);
        for (&site, chain) in database.state.get_chains() {
            let last_sequence = receipts
                .range(..(NodeId(site.0 + 1), 0))
                .next_back()
                .unwrap()
                .0
                .1;
            let missing =
                (0..last_sequence).rfind(|sequence| !receipts.contains_key(&(site, *sequence)));
            assert_eq!(chain.find_missing_sequence(), missing);
        }
    }
}

#[test]
fn missing_segment_hides_only_its_own_receipts() {
    let mut database = Database::open(MemoryStore::default()).unwrap();
    let receipts = fill_database(&mut database, 3);
    finish_checkpoints(&mut database);
    for index in 0..19 {
        let segment = database.state.segments[index];
        let content = database.disk.files.remove(&segment.name).unwrap();
        let unavailable_count = check_receipts(&database, &receipts);
        assert!(unavailable_count as u64 <= segment.receipt_count);
        assert_eq!(database.find_damaged_file(|_| true), Some(segment.name));
        database.disk.files.insert(segment.name, content);
        database.clear_file_damage(segment.name);
    }
}

#[test]
fn flipped_bit_in_a_segment_is_never_a_wrong_or_absent_receipt() {
    let mut database = Database::open(MemoryStore::default()).unwrap();
    let receipts = fill_database(&mut database, 4);
    finish_checkpoints(&mut database);
    let name = database.state.segments[9].name;
    let intact = database.disk.files[&name].clone();
    let mut unavailable_count = 0;
    for offset in (0..intact.len()).step_by(intact.len() / 5) {
        let mut content = intact.to_vec();
        content[offset] ^= 1;
        database.disk.files.insert(name, Arc::new(content));
        unavailable_count += check_receipts(&database, &receipts);
    }
    assert!(unavailable_count > 0);
}

#[test]
fn state_survives_damage_to_one_of_its_copies() {
    let mut database = Database::open(MemoryStore::default()).unwrap();
    fill_database(&mut database, 5);
    finish_checkpoints(&mut database);
    let name = database.get_snapshot_files().unwrap().unwrap().state;
    let mut disk = database.disk.clone();
    Arc::make_mut(disk.files.get_mut(&name).unwrap())[100] ^= 1;
    assert!(encode(&Database::open(disk.clone()).unwrap().state) == encode(&database.state));
    *Arc::make_mut(disk.files.get_mut(&name).unwrap())
        .last_mut()
        .unwrap() ^= 1;
    let error = Database::open(disk).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}
