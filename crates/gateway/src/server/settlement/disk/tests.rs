use super::*;
use nexbridge_fleet::files::read_manifest;
use nexbridge_settlement::gateway::Pool;
use nexbridge_types::{Instant, NodeId};
use std::process::Command;
use std::sync::Arc;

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
        store.read_command(200).unwrap_err().kind(),
        io::ErrorKind::InvalidData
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
        let store = DiskStore::open(directory.path()).unwrap();
        for (key, value) in (0..15).map(build_row) {
            match store.get(&key) {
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
            });
        }
    }
    store
}

#[test]
fn truncated_or_deleted_archive_does_not_mark_the_store_as_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let store = fill_store(directory.path(), 50);
    let file = File::options()
        .write(true)
        .open(directory.path().join("archive/period-0.sqlite"));
    let file = file.unwrap();
    fs::remove_file(directory.path().join("archive/period-1.sqlite")).unwrap();
    for (index, file_length) in [(150, 8192), (300, 8192), (150, 0)] {
        file.set_len(file_length).unwrap();
        assert_eq!(
            store.read_command(index).unwrap_err().kind(),
            io::ErrorKind::Other
        );
    }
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
fn store_maps_no_shared_memory_file() {
    let directory = tempfile::tempdir().unwrap();
    let _store = fill_store(directory.path(), 400);
    assert!(!directory.path().join("pool.sqlite-shm").exists());
}

#[test]
fn store_of_release_0_2_0_opens_with_all_periods_receipts_and_prices() {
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
    let manifest = Arc::new(
        read_manifest(&directory.path().join("fleet.manifest"))
            .unwrap()
            .value,
    );
    // The second pass opens the migrated store.
    for _ in 0..2 {
        let store = DiskStore::open(&directory.path().join("settlement")).unwrap();
        let (id, secret) = (
            NodeId::from_gateway_index(0),
            nexbridge_fixtures::OPERATOR_SECRET,
        );
        let mut pool =
            Pool::new(Instant(0), manifest.clone(), id, &secret, [0; 32], store).unwrap();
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
        store.put(STATE_KEY, state).unwrap();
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

/// A known issue: only a scan of the whole file would notice it.
#[test]
#[should_panic(expected = "a row has vanished")]
fn lowered_cell_count_of_a_page_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    (1..=3).for_each(|byte| store.put(&[byte], &[byte]).unwrap());
    store.commit().unwrap();
    drop(store);
    let path = directory.path().join("pool.sqlite");
    let mut content = fs::read(&path).unwrap();
    // `pool_rows` is the second page, and its count ends at offset 4.
    assert_eq!(std::mem::replace(&mut content[4096 + 4], 2), 3);
    fs::write(&path, content).unwrap();
    let row = DiskStore::open(directory.path()).and_then(|store| store.get(&[3]));
    assert!(!matches!(row, Ok(None)), "a row has vanished");
}
