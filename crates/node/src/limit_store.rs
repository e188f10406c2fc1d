//! Keeps the limits that a site has learned about its battery in its data directory.

use crate::state_file::StateFile;
use nexbridge_protocol::Node;
use nexbridge_types::battery::LearnedLimits;
use std::path::Path;

const FILE_NAME: &str = "battery-limits.json";

pub(crate) struct LimitStore {
    file: StateFile,
    saved: LearnedLimits,
}

impl LimitStore {
    pub fn open(data_directory: &Path) -> Self {
        let file = StateFile::new(data_directory.join(FILE_NAME));
        let saved = file.read_value().unwrap_or_default();
        Self { file, saved }
    }

    pub fn restore_node(&self, node: &mut Node) {
        node.restore_limits(self.saved);
    }

    /// Call it after each battery reading, which repeats a write that had to wait.
    pub fn save_limits(&mut self, limits: LearnedLimits) {
        if self.file.poll_ready() && limits != self.saved {
            self.file.write_value(&limits);
            self.saved = limits;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::Power;

    #[test]
    fn limits_outlast_the_store_and_a_damaged_file_gives_none() {
        let directory = tempfile::tempdir().unwrap();
        let limits = LearnedLimits {
            max_discharge_w: Some(Power(500_000)),
            ..LearnedLimits::default()
        };
        let mut store = LimitStore::open(directory.path());
        store.save_limits(limits);
        while !store.file.poll_ready() {
            std::thread::yield_now();
        }
        assert_eq!(LimitStore::open(directory.path()).saved, limits);
        std::fs::write(directory.path().join(FILE_NAME), "{").unwrap();
        assert_eq!(
            LimitStore::open(directory.path()).saved,
            LearnedLimits::default()
        );
    }
}
