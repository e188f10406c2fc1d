use super::super::scrubber::Scrubber;
use super::*;
use nexbridge_fleet::files::read_manifest;

use super::super::archiver::list_archivable_segments;
use nexbridge_log::Position;
use nexbridge_settlement::AcknowledgedReceipt;
use nexbridge_settlement::GatewayKeys;
use nexbridge_settlement::gateway::Pool;
use nexbridge_types::{Instant, NodeId};
use std::process::Command;
use std::sync::Arc;

/// Panics after any other error, which would stop the pool.
fn find_damage(store: &DiskStore, index: u64) -> Option<DamagedCommand> {
    Some(store.read_command(index).err()?.downcast().unwrap())
}

#[test]
fn only_committed_rows_survive() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    store.write_row(&[1], &[1]).unwrap();
    store.commit().unwrap();
    store.write_row(&[2], &[9]).unwrap();
    assert_eq!(store.read_row(&[2]).unwrap(), Some(vec![9]));
    drop(store);
    let store = DiskStore::open(directory.path()).unwrap();
    assert_eq!(
        [1, 2].map(|key| store.read_row(&[key]).unwrap()),
        [Some(vec![1]), None]
    );
    assert_eq!(store.read_state().unwrap(), DurableState::default());
}

#[test]
fn damaged_or_torn_bundle_costs_no_other_and_unneeded_files_are_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let contents = [1, 2, 3, 4].map(|byte| [byte; 100]);
    let ids = contents.map(|content| BundleId::compute(&content));
    let mut store = DiskStore::open(directory.path()).unwrap();
    for (id, content) in ids.iter().zip(&contents) {
        store.write_bundle(*id, content).unwrap();
    }
    drop(store);
    let path = directory.path().join("bundles/0.bundles");
    let intact = fs::read(&path).unwrap();
    let record_length = intact.len() / 4;
    // The header and the first bytes of the second record.
    for offset in record_length..record_length + 30 {
        let mut content = intact[..intact.len() - 1].to_vec();
        content[offset] ^= 0x10;
        fs::write(&path, content).unwrap();
        let store = DiskStore::open(directory.path()).unwrap();
        let expected = [Some(vec![1; 100]), None, Some(vec![3; 100]), None];
        assert_eq!(ids.map(|id| store.read_bundle(id, 0..100)), expected);
    }
    let mut store = DiskStore::open(directory.path()).unwrap();
    store.write_bundle(ids[1], &contents[1]).unwrap();
    store.retain_bundles(&|id| id == ids[1]).unwrap();
    assert!(!path.exists());
    assert_eq!(store.read_bundle(ids[1], 0..100), Some(vec![2; 100]));
}

#[test]
fn flipped_bit_in_a_key_or_value_is_never_a_wrong_or_absent_row() {
    let directory = tempfile::tempdir().unwrap();
    let build_row = |index: u8| ([0xAB, 0xCD, index], [0xEF, index]);
    let mut store = DiskStore::open(directory.path()).unwrap();
    for (key, value) in (0..15).map(build_row) {
        store.write_row(&key, &value).unwrap();
    }
    store.commit().unwrap();
    drop(store);
    let path = directory.path().join("pool.sqlite");
    let intact = fs::read(&path).unwrap();
    let offset = intact
        .windows(5)
        .position(|bytes| bytes == [0xAB, 0xCD, 7, 0xEF, 7])
        .unwrap();
    for bit_index in 0..5 * 8 {
        let mut content = intact.clone();
        content[offset + bit_index / 8] ^= 1 << (bit_index % 8);
        fs::write(&path, content).unwrap();
        for (key, value) in (0..15).map(build_row) {
            match DiskStore::open(directory.path()).and_then(|store| store.read_row(&key)) {
                Ok(stored) => assert_eq!(stored, Some(value.to_vec()), "bit {bit_index}"),
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::InvalidData),
            }
        }
    }
}

fn build_snapshot(index: u64) -> Snapshot {
    Snapshot {
        position: Position { term: 2, index },
        content: vec![7],
    }
}

/// Returns a store with 400 commands, a row, and snapshots at 150 and 300.
fn fill_store(directory: &Path) -> DiskStore {
    let mut store = DiskStore::open(directory).unwrap();
    for index in 1..=400 {
        store.write_command(index, &[index as u8; 100]).unwrap();
        if index % 150 == 0 {
            store.compact_log(build_snapshot(index)).unwrap();
        }
    }
    store.write_state(&build_state(2)).unwrap();
    store.write_row(&[1], &[1]).unwrap();
    store.commit().unwrap();
    store
}

fn list_intact_indexes(store: &DiskStore) -> Vec<u64> {
    let is_intact = |index: &u64| {
        find_damage(store, *index).is_none()
            && store.read_command(*index).unwrap() == [*index as u8; 100]
    };
    (1..=400).filter(is_intact).collect()
}

#[test]
fn own_snapshot_keeps_the_commands_since_the_previous_one_and_anothers_does_not() {
    let directory = tempfile::tempdir().unwrap();
    drop(fill_store(directory.path()));
    let mut store = DiskStore::open(directory.path()).unwrap();
    assert_eq!(store.get_snapshot(), Some(&build_snapshot(300)));
    assert_eq!(list_intact_indexes(&store), Vec::from_iter(151..=400));
    store.write_snapshot(build_snapshot(350)).unwrap();
    assert_eq!(list_intact_indexes(&store), Vec::from_iter(351..=400));
}

#[test]
fn salvaged_store_keeps_the_snapshot_and_the_intact_commands_and_no_row() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let store = fill_store(path);
    let damage = "UPDATE pool_rows SET value = x'02';
        UPDATE entries SET content = zeroblob(108) WHERE log_index = 400";
    store.connection.execute_batch(damage).unwrap();
    drop(store);

    // A failure of the disk must leave the log for the next attempt.
    let error = salvage_log(path, "missing/corrupt.sqlite").unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::NotFound);
    salvage_log(path, "corrupt.sqlite").unwrap();
    assert!(path.join("corrupt.sqlite").exists());
    let store = DiskStore::open(path).unwrap();
    assert_eq!(store.read_state().unwrap(), build_state(2));
    assert_eq!(store.get_snapshot(), Some(&build_snapshot(300)));
    assert_eq!(store.read_row(&[1]).unwrap(), None);
    assert_eq!(list_intact_indexes(&store), Vec::from_iter(301..400));
}

#[test]
fn only_gateway_reads_a_damaged_command_from_its_copy_but_never_a_replaced_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    store.has_peers = false;
    (1..=2).for_each(|index| store.write_command(index, b"old").unwrap());
    store.has_peers = true;
    store.write_command(2, b"new").unwrap();
    (store
        .connection
        .execute_batch("UPDATE entries SET content = zeroblob(11)"))
    .unwrap();
    assert_eq!(store.read_command(1).unwrap(), b"old");
    assert!(find_damage(&store, 2).is_some());
}

#[test]
fn store_maps_no_shared_memory_file() {
    let directory = tempfile::tempdir().unwrap();
    let _store = fill_store(directory.path());
    assert!(!directory.path().join("pool.sqlite-shm").exists());
}

fn extract_fixture(name: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!(
        "{}/../../tests/fixtures/{name}.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    let status = Command::new("tar")
        .args(["-xzf", &archive, "-C"])
        .arg(directory.path())
        .status();
    assert!(status.unwrap().success());
    directory
}

fn extract_release_0_2_0_gateway() -> tempfile::TempDir {
    extract_fixture("release-0.2.0-gateway")
}

/// Returns once it has written its checkpoints.
fn open_pool(directory: &Path) -> Pool<DiskStore> {
    let manifest = Arc::new(
        read_manifest(&directory.join("fleet.manifest"))
            .unwrap()
            .value,
    );
    let store = DiskStore::open(&directory.join("settlement")).unwrap();
    let (id, secret) = (
        NodeId::from_gateway_index(0),
        nexbridge_fixtures::OPERATOR_SECRET,
    );
    let mut pool = Pool::new(Instant(0), manifest, id, &secret, [0; 32], store).unwrap();
    (0..4).for_each(|_| pool.run_step(Instant(0)).unwrap());
    pool
}

/// Runs the scrubber for two passes, and returns the damaged file that it has found.
fn scrub_pool(pool: &mut Pool<DiskStore>) -> io::Result<Option<FileName>> {
    let mut scrubber = Scrubber::default();
    for time_s in 0..45 {
        scrubber.run_due_step(Instant(time_s * 1_000_000), pool)?;
    }
    Ok(pool
        .get_status(Instant(0))
        .missing_files
        .map(|(_, name)| name))
}

/// Returns the segments of the ended periods, and the outcome of moving them.
fn archive_segments(pool: &Pool<DiskStore>) -> (Vec<FileName>, Result<(), String>) {
    let names = list_archivable_segments(pool, 2);
    assert!(!names.is_empty());
    let outcome = pool.get_store().get_archive().move_segments(&names);
    (names, outcome)
}

fn list_period_receipts(
    pool: &mut Pool<DiskStore>,
    period: u32,
) -> Option<Vec<AcknowledgedReceipt>> {
    let page = pool.run_query(|queries| queries.list_period_receipts(period, NodeId(0), 9));
    page.unwrap().map(|(receipts, _)| receipts)
}

#[test]
fn scrubber_finds_damage_in_an_archived_segment_that_nothing_else_reads() {
    let directory = extract_release_0_2_0_gateway();
    let mut pool = open_pool(directory.path());
    let (names, outcome) = archive_segments(&pool);
    outcome.unwrap();
    assert_eq!(scrub_pool(&mut pool).unwrap(), None);
    let path = pool.get_store().get_archive().get_path(names[0]);
    let mut content = fs::read(&path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    fs::write(path, content).unwrap();
    assert_eq!(scrub_pool(&mut pool).unwrap(), Some(names[0]));
}

#[test]
fn period_in_cold_storage_is_not_fetched_and_is_readable_after_its_return() {
    let directory = extract_release_0_2_0_gateway();
    let mut pool = open_pool(directory.path());
    let expected = list_period_receipts(&mut pool, 0).unwrap();
    let (names, _) = archive_segments(&pool);
    let path = pool.get_store().get_archive().get_path(names[0]);
    let cold_path = directory.path().join("cold");
    // The intervals are shorter than their deadlines, so the first segment also has receipts of period 1.
    fs::write(path.with_file_name("period-1.offline"), "").unwrap();
    fs::rename(&path, &cold_path).unwrap();
    drop(pool);
    let mut pool = open_pool(directory.path());
    assert_eq!(list_period_receipts(&mut pool, 0), None);
    assert_eq!(list_period_receipts(&mut pool, 2).unwrap().len(), 5);
    assert_eq!(scrub_pool(&mut pool).unwrap(), None);
    fs::rename(cold_path, path).unwrap();
    assert!(list_period_receipts(&mut pool, 0) == Some(expected));
}

#[test]
fn unmounted_archive_costs_no_segment_and_is_neither_fetched_nor_written() {
    let directory = extract_release_0_2_0_gateway();
    let mut pool = open_pool(directory.path());
    let [archive_path, disk_path] =
        ["settlement/archive", "disk"].map(|name| directory.path().join(name));
    fs::remove_dir_all(&archive_path).unwrap();
    std::os::unix::fs::symlink(&disk_path, &archive_path).unwrap();
    archive_segments(&pool).1.unwrap_err();
    assert!(list_period_receipts(&mut pool, 0).is_some());
    fs::create_dir(&disk_path).unwrap();
    let (names, outcome) = archive_segments(&pool);
    outcome.unwrap();
    assert!(disk_path.join(names[0].to_string()).exists());

    // The mount point of the disk.
    fs::remove_file(&archive_path).unwrap();
    fs::create_dir(&archive_path).unwrap();
    assert_eq!(scrub_pool(&mut pool).unwrap(), None);
    assert!(
        archive_segments(&pool)
            .1
            .unwrap_err()
            .contains("has lost its files")
    );
    fs::remove_dir(&archive_path).unwrap();
    assert_eq!(scrub_pool(&mut pool).unwrap(), Some(names[0]));
}

#[test]
fn emptied_store_keeps_its_segments_and_no_state() {
    let directory = extract_release_0_2_0_gateway();
    let pool = open_pool(directory.path());
    archive_segments(&pool).1.unwrap();
    let mut names = pool.list_files();
    drop(pool);
    let path = directory.path().join("settlement");
    empty_store(&path, &directory.path().join("corrupt")).unwrap();
    let store = DiskStore::open(&path).unwrap();
    assert_eq!(store.read_state().unwrap(), DurableState::default());
    assert!(path.join(USE_MARKER_NAME).exists());
    assert_eq!(store.find_file(names.pop().unwrap()), Presence::Missing);
    assert!(
        names
            .iter()
            .all(|name| store.find_file(*name) == Presence::Present)
    );
}

#[test]
fn scrubber_finds_a_damaged_row_behind_the_page_cache() {
    let directory = extract_release_0_2_0_gateway();
    let mut pool = open_pool(directory.path());
    let store = pool.get_store_mut();
    store.write_row(&[0xFE; 3], &[0xA7; 64]).unwrap();
    store.commit().unwrap();
    (store
        .connection
        .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)"))
    .unwrap();
    assert_eq!(scrub_pool(&mut pool).unwrap(), None);
    let path = directory.path().join("settlement/pool.sqlite");
    let mut content = fs::read(&path).unwrap();
    let offset = content.windows(64).position(|bytes| bytes == [0xA7; 64]);
    content[offset.unwrap()] ^= 1;
    fs::write(path, content).unwrap();
    let error = scrub_pool(&mut pool).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

/// Returns a state whose 400 entries are all of `term`.
fn build_state(term: u64) -> DurableState {
    // The term, the last index, one term marker, no incarnations and `is_recovered`.
    decode(&encode(&(
        term,
        400_u64,
        (1_u8, 1_u64, 0_u8, term),
        0_u8,
        true,
    )))
    .unwrap()
}

#[test]
fn start_completes_a_salvage_that_a_crash_has_interrupted() {
    let directory = tempfile::tempdir().unwrap();
    let store = fill_store(directory.path());
    let journal_path = directory.path().join("pool.sqlite-wal");
    let journal = fs::read(&journal_path).unwrap();
    drop(store);
    salvage::prepare_salvaged_database(directory.path(), "corrupt.sqlite", salvage::copy_log)
        .unwrap();
    // It remains if its checkpoint fails.
    fs::write(journal_path, journal).unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    assert_eq!(store.read_state().unwrap(), build_state(2));
    assert_eq!(store.read_row(&[1]).unwrap(), None);
    assert_eq!(list_intact_indexes(&store), Vec::from_iter(301..=400));
}

#[test]
fn store_of_release_0_2_0_opens_with_all_periods_receipts_and_prices() {
    let directory = extract_release_0_2_0_gateway();
    // The second pass opens the migrated store.
    for _ in 0..2 {
        let mut pool = open_pool(directory.path());
        let result = pool.run_query(|queries| {
            let periods = queries.list_periods()?;
            assert_eq!(
                Vec::from_iter(periods.iter().map(|header| header.value.interval)),
                [2, 4, 5]
            );
            for period in 0..3 {
                assert_eq!(
                    queries.list_period_receipts(period, NodeId(0), 9)?.0.len(),
                    5
                );
            }
            Ok(Vec::from_iter(queries.list_prices(9)?.iter().map(
                |change| (change.first_interval, change.energy_price.unwrap().0),
            )))
        });
        assert_eq!(result.unwrap(), Some(vec![(6, 500_000), (101, 700_000)]));
    }
}

#[test]
fn migration_waits_for_an_absent_archive_and_changes_nothing_until_then() {
    let directory = extract_release_0_2_0_gateway();
    let [path, cold_path] =
        ["settlement/archive/period-0.sqlite", "cold"].map(|name| directory.path().join(name));
    fs::rename(&path, &cold_path).unwrap();
    let error = DiskStore::open(&directory.path().join("settlement"))
        .err()
        .unwrap();
    assert_ne!(error.kind(), io::ErrorKind::InvalidData);
    assert!(error.to_string().contains("period-0.sqlite"), "{error}");
    fs::rename(cold_path, path).unwrap();
    assert_eq!(
        list_period_receipts(&mut open_pool(directory.path()), 0)
            .unwrap()
            .len(),
        5
    );
}

/// The old signatures are valid only if the new state machine derives the same acknowledgements.
#[test]
fn gateways_of_release_0_3_0_migrate_to_the_same_log_with_their_certified_receipts() {
    let directory = extract_fixture("release-0.3.0");
    let fleet_path = directory.path().join("fleet");
    let manifest = read_manifest(&fleet_path.join("fleet.manifest"))
        .unwrap()
        .value;
    let keys = GatewayKeys::new(&manifest.parameters);
    let mut entries = std::collections::BTreeMap::new();
    for name in ["g0", "g1", "g2"] {
        let path = fleet_path.join("data").join(name);
        fs::copy(
            fleet_path.join("fleet.manifest"),
            path.join("fleet.manifest"),
        )
        .unwrap();
        let mut pool = open_pool(&path);
        let receipts = list_period_receipts(&mut pool, 0).unwrap();
        assert_eq!(receipts.len(), 5);
        for saved in receipts {
            assert_eq!(
                saved.receipt.value.compute_hash(),
                saved.acknowledgement.value.receipt_hash
            );
            assert!(saved.acknowledgement.is_certified_by(&keys));
        }
        for index in 1..=pool.get_status(Instant(0)).applied_index {
            let entry = pool.get_store().read_command(index).ok();
            assert_eq!(*entries.entry(index).or_insert(entry.clone()), entry);
        }
    }
    assert!(entries.values().flatten().count() > 5);
}

#[test]
fn rebuilt_log_of_release_0_3_0_gives_the_same_receipts_after_its_migration() {
    let directory = extract_fixture("release-0.3.0-rebuilt");
    // The second pass has only the new files.
    for _ in 0..2 {
        let mut pool = open_pool(directory.path());
        assert!(pool.list_files().len() > 2);
        for period in 0..5 {
            let page = fs::read(directory.path().join(format!("expected/{period}"))).unwrap();
            let (expected, _): (Vec<AcknowledgedReceipt>, Option<NodeId>) = decode(&page).unwrap();
            assert_eq!(expected.len(), 5);
            assert!(
                list_period_receipts(&mut pool, period) == Some(expected),
                "period {period}"
            );
        }
        directory::remove_files(&directory.path().join("settlement/archive"), "sqlite", &[])
            .unwrap();
    }
}

#[test]
fn disk_stays_current_across_a_rekey_but_its_backup_does_not() {
    let [memory, directory, backup] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let open_store = |path: &Path, key_byte| {
        let mut store = DiskStore::open(path).unwrap();
        store
            .attach_witness(
                memory.path(),
                [0; 16],
                &SecretKey::from_bytes([key_byte; 32]),
            )
            .unwrap();
        store
    };
    let commit_state = |mut store: DiskStore, state: &[u8]| {
        store.write_row(STATE_KEY, state).unwrap();
        store.uncommitted_state = Some(state.to_vec());
        store.commit().unwrap();
    };
    commit_state(open_store(directory.path(), 1), b"old");
    fs::copy(
        directory.path().join("pool.sqlite"),
        backup.path().join("pool.sqlite"),
    )
    .unwrap();
    let store = open_store(directory.path(), 2);
    assert!(store.is_current());
    commit_state(store, b"new");
    assert!(!open_store(backup.path(), 2).is_current());
}

#[test]
fn lowered_cell_count_of_a_page_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    (1..=3).for_each(|byte| store.write_row(&[byte], &[byte]).unwrap());
    store.commit().unwrap();
    drop(store);
    let path = directory.path().join("pool.sqlite");
    let mut content = fs::read(&path).unwrap();
    // `pool_rows` is the fifth page, and its count ends at offset 4. It includes the state's row.
    assert_eq!(std::mem::replace(&mut content[4 * 4096 + 4], 3), 4);
    fs::write(&path, content).unwrap();
    let row = DiskStore::open(directory.path()).and_then(|store| store.read_row(&[3]));
    assert!(!matches!(row, Ok(None)), "a row has vanished");
}

#[test]
fn flipped_bit_in_a_page_header_changes_no_result() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    let mut expected = std::collections::BTreeMap::new();
    for step in 0..150_u32 {
        let (key, value) = (
            [1, (step * 37 % 61) as u8],
            vec![step as u8; 100 + step as usize],
        );
        store.write_row(&key, &value).unwrap();
        expected.insert(key, value);
    }
    store.commit().unwrap();
    drop(store);
    let path = directory.path().join("pool.sqlite");
    let intact = fs::read(&path).unwrap();
    let mut error_count = 0;
    // The header and the first cell pointers of each page of `pool_rows`.
    for page_offset in (4 * 4096..intact.len()).step_by(4096) {
        for bit_index in 0..16 * 8 {
            let mut content = intact.clone();
            content[page_offset + bit_index / 8] ^= 1 << (bit_index % 8);
            fs::write(&path, content).unwrap();
            let store = match DiskStore::open(directory.path()) {
                Ok(store) => store,
                Err(error) => {
                    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
                    continue;
                }
            };
            for key in (0..62).map(|byte| [1, byte]) {
                match store.read_row(&key) {
                    Ok(value) => assert_eq!(value.as_ref(), expected.get(&key)),
                    Err(_) => error_count += 1,
                }
            }
        }
    }
    assert!(error_count > 1_000);
}
