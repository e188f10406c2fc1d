//! Commits that are too large for a direct write.

use super::*;
use nexbridge_settlement::gateway::MemoryStore;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn draw_key(rng: &mut impl Rng) -> Vec<u8> {
    let mut key = vec![rng.random_range(0..4), rng.random_range(0..8), rng.random()];
    key.truncate(rng.random_range(2..=3));
    key
}

fn count_journal_records(store: &DiskStore) -> i64 {
    let query = "SELECT count(*) FROM row_journal";
    (store.connection.query_row(query, [], |row| row.get(0))).unwrap()
}

#[test]
fn store_equals_one_in_memory_across_bursts_merges_and_crashes() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    let mut committed = MemoryStore::default();
    let (mut replay_count, mut emptied_count) = (0, 0);
    for step in 0..150 {
        let mut expected = committed.clone();
        for _ in 0..[1, 30, 3_000][rng.random_range(0..3)] {
            let (key, value) = (draw_key(&mut rng), rng.random::<[u8; 4]>());
            if rng.random_bool(0.002) {
                let end = [key[0], key[1] + 1];
                store.delete_range(&key..&end).unwrap();
                expected.delete_range(&key..&end).unwrap();
            } else {
                store.put(&key, &value).unwrap();
                expected.put(&key, &value).unwrap();
            }
            let key = draw_key(&mut rng);
            assert_eq!(store.get(&key).unwrap(), expected.get(&key).unwrap());
        }
        if rng.random_bool(0.8) {
            store.commit().unwrap();
            committed = expected;
            let had_records = count_journal_records(&store) > 0;
            (0..rng.random_range(0..3)).for_each(|_| store.merge_rows().unwrap());
            emptied_count += u32::from(had_records && count_journal_records(&store) == 0);
        }
        if !store.connection.is_autocommit() || rng.random_bool(0.2) {
            drop(store);
            store = DiskStore::open(directory.path()).unwrap();
            replay_count += u32::from(store.has_unmerged_rows());
        }
        for (start, max_count) in [(vec![0], usize::MAX), (draw_key(&mut rng), 7)] {
            assert_eq!(
                store.scan(&start..&[4], max_count).unwrap(),
                committed.scan(&start..&[4], max_count).unwrap(),
                "step {step}"
            );
        }
    }
    assert!(replay_count > 5 && emptied_count > 5);
}

#[test]
fn changed_or_missing_record_of_the_journal_is_detected() {
    for damage in [
        "DELETE FROM row_journal WHERE record_index = 1",
        "DROP TABLE row_journal",
        "UPDATE row_journal SET content = substr(content, 2) WHERE record_index = 0",
        "UPDATE row_journal SET content = (SELECT content FROM row_journal WHERE record_index = 0)",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = DiskStore::open(directory.path()).unwrap();
        for value in 0..2 {
            (0..1_000_u32).for_each(|key| store.put(&key.to_be_bytes(), &[value]).unwrap());
            store.commit().unwrap();
        }
        assert_eq!(count_journal_records(&store), 2);
        store.connection.execute_batch(damage).unwrap();
        drop(store);
        let error = DiskStore::open(directory.path()).err();
        let expected = Some(io::ErrorKind::InvalidData);
        assert_eq!(error.map(|error| error.kind()), expected, "{damage}");
    }
}
