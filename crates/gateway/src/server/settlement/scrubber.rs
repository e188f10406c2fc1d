//! Reads the whole store in the background, so that damage is repaired while another copy is still intact.

use super::disk::DiskStore;
use nexbridge_settlement::gateway::Pool;
use nexbridge_types::Instant;
use std::io;
use std::ops::Range;
use std::time::Duration;

/// A step reads about `MAX_STEP_LENGTH` bytes, which makes 1 MiB/s.
const STEP_PERIOD: Duration = Duration::from_millis(250);
const MAX_STEP_LENGTH: usize = 256 << 10;
/// What the lookup of one entry or row counts as.
const MIN_READ_LENGTH: usize = 256;
/// From the end of a pass to the start of the next.
const PASS_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    /// The values wrap around at `entry_count`. They start at random, so frequent restarts skip no entry for good.
    Entries {
        offsets: Range<u64>,
        entry_count: u64,
    },
    Rows {
        next_key: Vec<u8>,
    },
}

#[derive(Default)]
pub(super) struct Scrubber {
    phase: Phase,
    deadline: Instant,
    /// Fetching all periods of an unmounted disk would fill the one below it, so the scrubber waits.
    pub is_archive_unmounted: bool,
}

impl Scrubber {
    /// The pool fetches a damaged entry from another gateway. A damaged row is an `InvalidData` error.
    pub fn run_due_step(&mut self, now: Instant, pool: &mut Pool<DiskStore>) -> io::Result<()> {
        if now < self.deadline {
            return Ok(());
        }
        self.is_archive_unmounted = pool.get_store().is_archive_unmounted()?;
        if self.is_archive_unmounted {
            self.phase = Phase::Idle;
        } else {
            self.read_batch(now, pool)?;
        }
        let is_idle = matches!(self.phase, Phase::Idle);
        self.deadline = now + if is_idle { PASS_DELAY } else { STEP_PERIOD };
        Ok(())
    }

    fn read_batch(&mut self, now: Instant, pool: &mut Pool<DiskStore>) -> io::Result<()> {
        let status = pool.get_status(now);
        let mut step_length = 0;
        while step_length < MAX_STEP_LENGTH {
            let mut length = 0;
            match &mut self.phase {
                Phase::Idle => {
                    pool.get_store().evict_cached_pages()?;
                    let entry_count = status.applied_index;
                    let first_offset = rand::random_range(0..=entry_count);
                    self.phase = Phase::Entries {
                        offsets: first_offset..first_offset + entry_count,
                        entry_count,
                    };
                }
                Phase::Entries {
                    offsets,
                    entry_count,
                } => match offsets.next() {
                    Some(offset) => length = pool.verify_log_entry(offset % *entry_count + 1)?,
                    // Rows are repaired by a replay, which would stop at an unreadable entry.
                    None if pool.get_status(now).damaged_index.is_some() => {
                        self.phase = Phase::Idle;
                        break;
                    }
                    None => {
                        self.phase = Phase::Rows {
                            next_key: Vec::new(),
                        }
                    }
                },
                Phase::Rows { next_key } => {
                    (length, *next_key) = pool.get_store().verify_row(next_key)?;
                    if next_key.is_empty() {
                        self.phase = Phase::Idle;
                        break;
                    }
                }
            }
            step_length += length.max(MIN_READ_LENGTH);
        }
        Ok(())
    }
}
