//! Reads the whole store in the background, so that damage is repaired while another copy is still intact.

use super::disk::DiskStore;
use nexbridge_settlement::gateway::{FileName, Pool};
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
    /// Those after the snapshot, with their bundles.
    Entries {
        indexes: Range<u64>,
    },
    /// Last first. They start at random, so frequent restarts skip no file for good.
    Files {
        names: Vec<FileName>,
        chunk_index: u64,
    },
    Rows {
        next_key: Vec<u8>,
    },
}

#[derive(Default)]
pub(super) struct Scrubber {
    phase: Phase,
    deadline: Instant,
}

impl Scrubber {
    /// The pool fetches a damaged entry, bundle or file from another gateway. A damaged row is an `InvalidData` error.
    pub fn run_due_step(&mut self, now: Instant, pool: &mut Pool<DiskStore>) -> io::Result<()> {
        if now < self.deadline {
            return Ok(());
        }
        self.read_batch(now, pool)?;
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
                    self.phase = Phase::Entries {
                        indexes: status.snapshot_index + 1..status.applied_index + 1,
                    };
                }
                Phase::Entries { indexes } => match indexes.next() {
                    Some(index) => length = pool.verify_log_entry(index)?,
                    None => {
                        let mut names = pool.list_files();
                        let first_index = rand::random_range(0..=names.len());
                        names.rotate_left(first_index);
                        self.phase = Phase::Files {
                            names,
                            chunk_index: 0,
                        };
                    }
                },
                Phase::Files { names, chunk_index } => match names.last() {
                    Some(&name) => {
                        if *chunk_index == 0 {
                            pool.get_store().evict_file(name);
                        }
                        if let Some(chunk_length) = pool.verify_chunk(name, *chunk_index) {
                            length = chunk_length;
                            *chunk_index += 1;
                        } else {
                            names.pop();
                            *chunk_index = 0;
                        }
                    }
                    // A damaged row makes the gateway start again, which would stop at an unreadable entry.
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
