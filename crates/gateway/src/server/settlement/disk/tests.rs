mod row_buffer;

use super::super::scrubber::Scrubber;
use super::*;
use nexbridge_fleet::files::read_manifest;
use nexbridge_log::DamagedCommand;
use nexbridge_settlement::gateway::Pool;
use nexbridge_types::{Instant, NodeId};
use std::process::Command;
use std::sync::Arc;

/// Panics after any other error, which would stop the pool.
fn find_damage(store: &DiskStore, index: u64) -> Option<DamagedCommand> {
    Some(store.read_command(index).err()?.downcast().unwrap())
}

#[test]
fn only_committed_writes_survive_and_ranges_exclude_their_end() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    (1..=5).for_each(|byte| store.put(&[byte], &[byte]).unwrap());
    store.delete_range(&[2]..&[4]).unwrap();
    store.commit().unwrap();
    store.put(&[2], &[9]).unwrap();
    assert_eq!(store.scan(&[1]..&[5], 9).unwrap(), [[1], [9], [4]]);
    drop(store);
    let store = DiskStore::open(directory.path()).unwrap();
    assert_eq!(store.scan(&[1]..&[6], 2).unwrap(), [[1], [4]]);
    assert_eq!(store.read_state().unwrap(), DurableState::default());
}

#[test]
fn archived_commands_stay_readable_and_a_changed_one_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    for index in 1..=400 {
        store.write_command(index, &index.to_le_bytes()).unwrap();
        store.commit().unwrap();
        store
            .archive_commands(index as Period / 150, index)
            .unwrap()
            .unwrap();
    }
    let count_rows = |connection: &Connection| {
        connection
            .query_row("SELECT count(*) FROM commands", [], |row| {
                row.get::<_, i64>(0)
            })
            .unwrap()
    };
    let archive = Connection::open(directory.path().join("archive/period-1.sqlite")).unwrap();
    assert_eq!(
        (count_rows(&archive), count_rows(&store.connection)),
        (150, 100)
    );
    for index in 1..=400 {
        assert_eq!(store.read_command(index).unwrap(), index.to_le_bytes());
    }
    archive
        .execute(
            "UPDATE commands SET content = zeroblob(16) WHERE log_index = 200",
            [],
        )
        .unwrap();
    assert_eq!(
        find_damage(&store, 200),
        Some(DamagedCommand {
            index: 200,
            file_indexes: 151..301
        })
    );
}

#[test]
fn flipped_bit_in_a_key_or_value_is_never_a_wrong_or_absent_row() {
    let directory = tempfile::tempdir().unwrap();
    let build_row = |index: u8| ([0xAB, 0xCD, index], [0xEF, index]);
    let mut store = DiskStore::open(directory.path()).unwrap();
    for (key, value) in (0..15).map(build_row) {
        store.put(&key, &value).unwrap();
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
            match DiskStore::open(directory.path()).and_then(|store| store.get(&key)) {
                Ok(stored) => assert_eq!(stored, Some(value.to_vec()), "bit {bit_index}"),
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::InvalidData),
            }
        }
    }
}

/// Applies 400 commands, `step_length` at a time, in periods of 150.
fn fill_store(directory: &Path, step_length: u64) -> DiskStore {
    let mut store = DiskStore::open(directory).unwrap();
    for index in 1..=400_u64 {
        store.write_command(index, &[index as u8; 100]).unwrap();
        if index % step_length == 0 {
            store.commit().unwrap();
            (0..4).for_each(|_| {
                store
                    .archive_commands(index as Period / 150, index)
                    .unwrap()
                    .unwrap()
            });
        }
    }
    store
}

#[test]
fn repair_of_a_damaged_archive_changes_no_existing_file() {
    let damage_functions: [fn(&Path); 4] = [
        |path| fs::write(path, &fs::read(path).unwrap()[..8192]).unwrap(),
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, [7; 4096]).unwrap(),
        |path| {
            let mut content = fs::read(path).unwrap();
            let offset = content.windows(100).position(|bytes| bytes == [70; 100]);
            content[offset.unwrap()] ^= 1;
            fs::write(path, content).unwrap();
        },
    ];
    for damage_file in damage_functions {
        let directory = tempfile::tempdir().unwrap();
        drop(fill_store(directory.path(), 50));
        let path = directory.path().join("archive/period-0.sqlite");
        damage_file(&path);
        let damaged_content = fs::read(&path).ok();
        let mut store = DiskStore::open(directory.path()).unwrap();
        assert_eq!(find_damage(&store, 70).unwrap().file_indexes, 1..151);
        for index in (70..=150).chain(1..70) {
            if find_damage(&store, index).is_some() {
                store.write_command(index, &[index as u8; 100]).unwrap();
            }
            if index % 10 == 9 {
                store.commit().unwrap();
                store.archive_commands(2, 400).unwrap().unwrap();
            }
        }
        assert_has_all_commands(&store);
        assert!(damaged_content.is_none_or(|content| content == fs::read(&path).unwrap()));
    }
}

/// Also checks that only those of the running period are in `pool.sqlite`.
#[track_caller]
fn assert_has_all_commands(store: &DiskStore) {
    for index in 1..=400 {
        assert_eq!(store.read_command(index).unwrap(), [index as u8; 100]);
    }
    let first_index =
        store
            .connection
            .query_row("SELECT min(log_index) FROM commands", [], |row| row.get(0));
    assert_eq!(first_index, Ok(301));
}

#[test]
fn archive_disk_that_is_unmounted_for_a_while_costs_no_command() {
    let directory = tempfile::tempdir().unwrap();
    let [link_path, disk_path] = ["archive", "disk"].map(|name| directory.path().join(name));
    std::os::unix::fs::symlink(&disk_path, &link_path).unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    for index in 1..=400 {
        store.write_command(index, &[index as u8; 100]).unwrap();
    }
    store.commit().unwrap();
    store.archive_commands(1, 300).unwrap().unwrap_err();
    assert_eq!(store.read_command(1).unwrap(), [1; 100]);
    fs::create_dir(&disk_path).unwrap();
    store.archive_commands(1, 400).unwrap().unwrap();
    assert_has_all_commands(&store);
}

#[test]
fn no_archive_is_written_below_the_mount_point_of_the_earlier_ones() {
    let directory = tempfile::tempdir().unwrap();
    let [mount_path, disk_path] = ["archive", "disk"].map(|name| directory.path().join(name));
    let mut store = fill_store(directory.path(), 50);
    fs::rename(&mount_path, &disk_path).unwrap();
    fs::create_dir(&mount_path).unwrap();
    store.archive_commands(3, 400).unwrap().unwrap_err();
    fs::rename(&disk_path, &mount_path).unwrap();
    assert_has_all_commands(&store);

    // With peers, an empty directory is as good as a new disk.
    fs::rename(&mount_path, &disk_path).unwrap();
    fs::create_dir(&mount_path).unwrap();
    store.set_has_peers(true);
    store.archive_commands(3, 400).unwrap().unwrap();
    assert!(mount_path.join("period-2.sqlite").exists());
}

#[test]
fn salvaged_store_keeps_the_intact_commands_and_no_row() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let mut store = fill_store(path, 50);
    // The term, the last index, no markers, no incarnations and `is_recovered`.
    let state: DurableState = decode(&encode(&(2_u64, 400_u64, 0_u8, 0_u8, true))).unwrap();
    store.write_state(&state).unwrap();
    store.put(&[1], &[1]).unwrap();
    store.commit().unwrap();
    let damage = "UPDATE pool_rows SET value = x'02';
        UPDATE commands SET content = zeroblob(108) WHERE log_index = 350";
    store.connection.execute_batch(damage).unwrap();
    drop(store);

    // A failure of the disk must leave the log for the next attempt.
    let error = salvage_log(path, "missing/corrupt.sqlite").unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::NotFound);
    salvage_log(path, "corrupt.sqlite").unwrap();
    assert!(path.join("corrupt.sqlite").exists());
    let mut store = DiskStore::open(path).unwrap();
    assert_eq!(store.read_state().unwrap(), state);
    assert_eq!(store.get(&[1]).unwrap(), None);
    assert_eq!(find_damage(&store, 350).unwrap().file_indexes, 350..351);
    store.write_command(350, &[350_u64 as u8; 100]).unwrap();
    assert_has_all_commands(&store);
    let error = store.write_command(10, b"of another log").unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

#[test]
fn replay_leaves_the_finished_archives_of_an_earlier_store_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    drop(fill_store(directory.path(), 50));
    let read_files = || {
        [0, 1].map(|period| {
            fs::read(
                directory
                    .path()
                    .join(format!("archive/period-{period}.sqlite")),
            )
            .unwrap()
        })
    };
    let expected = read_files();
    fs::remove_file(directory.path().join("pool.sqlite")).unwrap();
    let store = fill_store(directory.path(), 200);
    assert!(read_files() == expected, "a finished file has changed");
    assert_has_all_commands(&store);
}

#[test]
fn store_maps_no_shared_memory_file() {
    let directory = tempfile::tempdir().unwrap();
    let _store = fill_store(directory.path(), 400);
    assert!(!directory.path().join("pool.sqlite-shm").exists());
}

fn extract_release_0_2_0_gateway() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/fixtures/release-0.2.0-gateway.tar.gz"
    );
    let status = Command::new("tar")
        .args(["-xzf", archive, "-C"])
        .arg(directory.path())
        .status();
    assert!(status.unwrap().success());
    directory
}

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
    Pool::new(Instant(0), manifest, id, &secret, [0; 32], store).unwrap()
}

/// Runs the scrubber for two passes, and returns the damaged entry that it has found.
fn scrub_pool(pool: &mut Pool<DiskStore>) -> io::Result<Option<u64>> {
    let mut scrubber = Scrubber::default();
    for time_s in 0..45 {
        scrubber.run_due_step(Instant(time_s * 1_000_000), pool)?;
    }
    Ok(pool.get_status(Instant(0)).damaged_index)
}

#[test]
fn scrubber_finds_damage_in_an_archive_that_nothing_else_reads() {
    let directory = extract_release_0_2_0_gateway();
    let mut pool = open_pool(directory.path());
    assert_eq!(scrub_pool(&mut pool).unwrap(), None);
    let archive = Connection::open(directory.path().join("settlement/archive/period-0.sqlite"));
    let damage = "UPDATE commands SET content = zeroblob(16)
        WHERE log_index = (SELECT max(log_index) FROM commands) RETURNING log_index";
    let index: i64 = (archive.unwrap().query_row(damage, [], |row| row.get(0))).unwrap();
    assert_eq!(scrub_pool(&mut pool).unwrap(), Some(index.cast_unsigned()));
}

#[test]
fn scrubber_finds_a_damaged_row_behind_the_page_cache() {
    let directory = extract_release_0_2_0_gateway();
    let mut pool = open_pool(directory.path());
    let store = pool.get_store_mut();
    store.put(&[0xFE; 3], &[0xA7; 64]).unwrap();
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
fn archive_of_the_log_before_a_rebuild_is_neither_read_nor_extended() {
    let directories = [2, (1 << 32) + 2].map(|term| {
        let directory = tempfile::tempdir().unwrap();
        let mut store = DiskStore::open(directory.path()).unwrap();
        store.write_state(&build_state(term)).unwrap();
        for index in 2..=400 {
            store.write_command(index, &term.to_le_bytes()).unwrap();
        }
        store.commit().unwrap();
        let last_index = if term == 2 { 100 } else { 200 };
        store.archive_commands(1, last_index).unwrap().unwrap();
        directory
    });
    let [old_path, new_path] =
        (directories.each_ref()).map(|directory| directory.path().join("archive/period-0.sqlite"));
    let mut store = DiskStore::open(directories[1].path()).unwrap();
    let command = store.read_command(50).unwrap();
    drop(store);
    fs::copy(old_path, new_path).unwrap();
    store = DiskStore::open(directories[1].path()).unwrap();
    for index in [150, 50] {
        assert_eq!(find_damage(&store, index).unwrap().file_indexes, 1..201);
        store.write_command(index, &command).unwrap();
        store.commit().unwrap();
        store.archive_commands(1, 400).unwrap().unwrap();
        assert_eq!(store.read_command(index).unwrap(), command);
    }
}

#[test]
fn start_completes_a_salvage_that_a_crash_has_interrupted() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = fill_store(directory.path(), 50);
    store.write_state(&build_state(2)).unwrap();
    store.put(&[1], &[1]).unwrap();
    store.commit().unwrap();
    let journal_path = directory.path().join("pool.sqlite-wal");
    let journal = fs::read(&journal_path).unwrap();
    drop(store);
    salvage::prepare_salvaged_database(directory.path(), "corrupt.sqlite").unwrap();
    // It remains if its checkpoint fails.
    fs::write(journal_path, journal).unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    assert_eq!(store.read_state().unwrap(), build_state(2));
    assert_eq!(store.get(&[1]).unwrap(), None);
    assert_has_all_commands(&store);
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
        store.write_own_row(STATE_KEY, state).unwrap();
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
    (1..=3).for_each(|byte| store.put(&[byte], &[byte]).unwrap());
    store.commit().unwrap();
    drop(store);
    let path = directory.path().join("pool.sqlite");
    let mut content = fs::read(&path).unwrap();
    // `pool_rows` is the fifth page, and its count ends at offset 4. It includes the state's row.
    assert_eq!(std::mem::replace(&mut content[4 * 4096 + 4], 3), 4);
    fs::write(&path, content).unwrap();
    let row = DiskStore::open(directory.path()).and_then(|store| store.get(&[3]));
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
        store.put(&key, &value).unwrap();
        expected.insert(key, value);
    }
    store.delete_range(&[1, 20]..&[1, 25]).unwrap();
    expected.retain(|key, _| !(20..25).contains(&key[1]));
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
                match store.get(&key) {
                    Ok(value) => assert_eq!(value.as_ref(), expected.get(&key)),
                    Err(_) => error_count += 1,
                }
            }
            if let Ok(values) = store.scan(&[1]..&[2], usize::MAX) {
                assert!(values.iter().eq(expected.values()));
            }
        }
    }
    assert!(error_count > 1_000);
}
