//! What a pool needs from its disk.

use super::file_name::FileName;
use crate::gateway::bundle::BundleId;
use nexbridge_log::{Snapshot, Storage};
use std::io;
use std::ops::Range;

/// Reads see the earlier writes. A crash may drop any write since the last `commit`, and drops those to the log and
/// the rows together.
///
/// A read of a bundle or a file returns `None` after any failure, and need not notice damage.
pub trait Disk: Storage {
    /// The rows are this gateway's own, such as signatures. They are in no snapshot.
    fn read_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    fn write_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()>;

    /// Takes this gateway's own new snapshot. It drops only the commands that the previous one covers, so that a
    /// gateway that is slightly behind needs no snapshot.
    fn compact_log(&mut self, snapshot: Snapshot) -> io::Result<()>;

    fn get_bundle_length(&self, id: BundleId) -> Option<usize>;

    fn read_bundle(&self, id: BundleId, offsets: Range<usize>) -> Option<Vec<u8>>;

    /// Replaces any earlier copy.
    fn write_bundle(&mut self, id: BundleId, content: &[u8]) -> io::Result<()>;

    /// May delete the other bundles at once.
    fn retain_bundles(&mut self, is_needed: &dyn Fn(BundleId) -> bool) -> io::Result<()>;

    fn find_file(&self, name: FileName) -> Presence;

    fn read_file(&self, name: FileName, offsets: Range<u64>) -> Option<Vec<u8>>;

    /// Writes to a new version of the file, which no read sees before [`Self::finish_file`].
    fn write_file(&mut self, name: FileName, offset: u64, content: &[u8]) -> io::Result<()>;

    /// Makes the new version durable, and replaces any earlier one with it.
    fn finish_file(&mut self, name: FileName) -> io::Result<()>;

    /// Deletes the other files of [`super::FileKind::State`] at once.
    fn retain_state_files(&mut self, names: &[FileName]) -> io::Result<()>;

    /// Returns once the writes are durable. It is cheap if there are none.
    fn commit(&mut self) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Present,
    Missing,
    /// The operator has moved the file away, or its disk is not mounted. The gateway does not fetch it.
    Offline,
}
