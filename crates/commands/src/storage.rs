//! The contract between a service and the file that outlasts its process.

use crate::StopService;
use nexbridge_types::Service;

/// The caller writes the contents of [`Self::poll_store`] to the file, and reports each success.
pub trait StoredService: Service {
    /// Returns the next content of the file. The first has version 1, and each further one the next version.
    fn poll_store(&mut self) -> Option<Vec<u8>>;

    /// Takes the `version` of the newest content that is on the disk.
    fn handle_stored(&mut self, version: u64);

    fn has_unstored_content(&self) -> bool;
}

impl StoredService for StopService {
    fn poll_store(&mut self) -> Option<Vec<u8>> {
        self.poll_store()
    }

    fn handle_stored(&mut self, version: u64) {
        self.handle_stored(version);
    }

    fn has_unstored_content(&self) -> bool {
        self.check_storage().is_err()
    }
}
