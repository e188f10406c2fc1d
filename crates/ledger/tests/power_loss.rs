//! A commit must survive the loss of everything that was not synchronized.
//!
//! SQLite is linked statically, so the `fsync` and `fdatasync` defined here replace the C library's.
//! They copy the file into a second directory, which is then what a power loss would leave.
#![cfg(target_os = "linux")]

use nexbridge_ledger::LedgerWriter;
use nexbridge_settlement_v1::store::{Commit, Entry, Read, Series};
use nexbridge_settlement_v1::{Identity, Schedule, Summary};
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
    let [live, durable] = DIRECTORIES.get().unwrap();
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
    let schedule = Schedule {
        origin_ms: 0,
        interval_ms: 1,
    };
    let mut summary = Summary::new(Identity {
        fleet_id: [1; 16],
        site: 2,
        schedule,
    });
    let (mut writer, _) = LedgerWriter::open(live.path()).unwrap();
    let series = Series::Records { peer: 3 };
    // Enough commits for the log to be checkpointed and restarted.
    for interval in 0..150 {
        summary.last_statement = Some(interval);
        let entry = Entry {
            interval,
            bytes: vec![interval as u8; 300],
        };
        let entries = vec![(series, entry.clone())];
        writer
            .write_commit(&Commit {
                summary: summary.clone(),
                entries,
            })
            .unwrap();

        let survivor = copy_directory(durable.path());
        let (reopened, stored) = LedgerWriter::open(survivor.path()).unwrap();
        assert_eq!(stored.as_ref(), Some(&summary));
        let read = Read {
            series,
            intervals: interval..=interval,
        };
        assert_eq!(reopened.read_entries(&read).unwrap(), [entry]);
    }
}
