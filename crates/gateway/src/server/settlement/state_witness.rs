//! Remembers the log's newest state in the machine's memory, which outlasts the process and is in no backup.

use nexbridge_settlement::FleetId;
use nexbridge_types::SecretKey;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

pub(super) const MEMORY_DIRECTORY: &str = "/dev/shm";

type StateHash = [u8; blake3::OUT_LEN];

type WitnessKey = [u8; blake3::KEY_LEN];

pub(super) fn derive_witness_key(fleet_id: FleetId, secret: &SecretKey) -> WitnessKey {
    let key_material = [&fleet_id[..], secret.derive_signing_key().as_bytes()].concat();
    blake3::derive_key("nexbridge v2 state witness", &key_material)
}

/// Its file holds the hashes of the two states that the disk may have. They differ only during a commit.
pub(super) struct StateWitness {
    file: File,
    /// Keeps the machine's other users from forging the file.
    key: [u8; blake3::KEY_LEN],
    committed_hash: StateHash,
}

impl StateWitness {
    /// Also returns whether `stored_state` is the one that the previous process on this machine left.
    /// `stored_key` differs from `key` at the first start after a rekey.
    pub fn open(
        directory: &Path,
        key: WitnessKey,
        stored_key: Option<WitnessKey>,
        stored_state: &[u8],
    ) -> io::Result<(Self, bool)> {
        let build_path = |key: WitnessKey| {
            directory.join(format!("nexbridge-{:.32}", blake3::hash(&key).to_hex()))
        };
        let path = build_path(key);
        let previous_key = stored_key.filter(|_| !path.exists()).unwrap_or(key);
        let previous_hashes = fs::read(build_path(previous_key)).unwrap_or_default();
        // If a file remains, `create_new` fails.
        let _ = fs::remove_file(build_path(previous_key));
        let file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
        let mut witness = Self {
            file,
            key,
            committed_hash: StateHash::default(),
        };
        let stored_hash: StateHash = blake3::keyed_hash(&previous_key, stored_state).into();
        let is_current = previous_hashes.as_chunks().0.contains(&stored_hash);
        if is_current {
            witness.committed_hash = witness.compute_hash(stored_state);
        }
        witness.write_hashes(witness.committed_hash)?;
        Ok((witness, is_current))
    }

    /// Runs `commit`, which makes `state` durable.
    pub fn record_commit(
        &mut self,
        state: &[u8],
        commit: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let next_hash = self.compute_hash(state);
        self.write_hashes(next_hash)?;
        commit()?;
        self.committed_hash = next_hash;
        self.write_hashes(next_hash)
    }

    fn compute_hash(&self, state: &[u8]) -> StateHash {
        blake3::keyed_hash(&self.key, state).into()
    }

    fn write_hashes(&self, next_hash: StateHash) -> io::Result<()> {
        let hashes = [self.committed_hash, next_hash];
        self.file.write_all_at(hashes.as_flattened(), 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_witness(directory: &Path, state: &str) -> (StateWitness, bool) {
        StateWitness::open(directory, [0; 32], None, state.as_bytes()).unwrap()
    }

    #[test]
    fn only_the_last_commit_and_an_interrupted_one_are_current() {
        for (state, is_expected) in [("old", false), ("last", true), ("interrupted", true)] {
            let directory = tempfile::tempdir().unwrap();
            let (mut witness, is_current) = open_witness(directory.path(), "");
            assert!(!is_current, "a reboot leaves no file");
            witness.record_commit(b"old", || Ok(())).unwrap();
            witness.record_commit(b"last", || Ok(())).unwrap();
            let fail_commit = || Err(io::ErrorKind::Interrupted.into());
            (witness.record_commit(b"interrupted", fail_commit)).unwrap_err();
            for _ in 0..2 {
                assert_eq!(open_witness(directory.path(), state).1, is_expected);
            }
        }
    }
}
