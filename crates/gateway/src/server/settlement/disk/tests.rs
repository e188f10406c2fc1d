use super::*;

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
fn truncated_or_deleted_archive_counts_as_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let store = fill_store(directory.path(), 50);
    let file = File::options()
        .write(true)
        .open(directory.path().join("archive/period-0.sqlite"));
    file.unwrap().set_len(8192).unwrap();
    fs::remove_file(directory.path().join("archive/period-1.sqlite")).unwrap();
    for index in [150, 300] {
        assert_eq!(
            store.read_command(index).unwrap_err().kind(),
            io::ErrorKind::InvalidData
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
