//! A commit must survive the loss of everything that was not synchronized.
//!
//! SQLite is linked statically, so the `fsync` and `fdatasync` defined here replace the C library's.
//! They copy the file into a second directory, which is then what a power loss would leave.

use crate::books::{Books, Clearing};
use nexbridge_ledger::LedgerWriter;
use nexbridge_settlement::store::{MemoryStore, StoreRequest};
use nexbridge_settlement::{Entry, Price};
use std::ffi::c_int;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// The directory in use, and the one with its synchronized files.
static DIRECTORIES: OnceLock<[PathBuf; 2]> = OnceLock::new();

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
    let name = path.file_name().unwrap_or_default();
    let Some([live, durable]) = DIRECTORIES.get() else {
        return 0;
    };
    // A rollback journal is used once, to switch to WAL mode, and is then deleted.
    if path.parent() == Some(live) && !name.to_string_lossy().ends_with("-journal") {
        fs::copy(&path, durable.join(name)).unwrap();
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

fn copy_directory(source: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

#[test]
fn every_acknowledged_commit_survives_power_loss() {
    let [live, durable] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    DIRECTORIES
        .set([&live, &durable].map(|d| d.path().canonicalize().unwrap()))
        .unwrap();
    let mut books = Books::new(&[1000; 3]);
    // Enough commits for the log to be checkpointed and restarted.
    for _ in 0..60 {
        books.add_clearing(&Clearing {
            metered_kwh: [(0, 1)].into(),
            ..Clearing::default()
        });
    }
    let mut writer = books.open_writer(0, live.path());
    let mut reference = MemoryStore::default();
    for saved in &books.entries[0] {
        let pending = Entry {
            acknowledgement: None,
            ..saved.clone()
        };
        for entry in [pending, saved.clone()] {
            let request = StoreRequest {
                entries: vec![entry],
                ..StoreRequest::default()
            };
            writer.execute_request(&request).unwrap();
            reference.execute_request(request);

            let survivor = copy_directory(durable.path());
            let (_, state) =
                LedgerWriter::open(survivor.path(), books.get_owner(0), Price(0)).unwrap();
            let expected = reference.read_state();
            assert_eq!(state.last_saved, expected.last_saved);
            assert_eq!(state.pending, expected.pending);
        }
    }
    let database_length = fs::metadata(durable.path().join("ledger.sqlite"))
        .unwrap()
        .len();
    assert!(database_length > 4096, "the log was never checkpointed");
}
