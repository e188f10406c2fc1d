//! Moves the segments of ended periods to the archive, beside the pool's thread.

use super::disk::DiskStore;
use nexbridge_settlement::Period;
use nexbridge_settlement::gateway::{FileKind, FileName, Pool};
use nexbridge_types::Instant;
use std::io;
use std::thread::JoinHandle;
use std::time::Duration;

const PASS_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Archiver {
    pass: Option<JoinHandle<Result<(), String>>>,
    deadline: Instant,
    /// Why the last pass has failed. The segments then stay where they are.
    pub error: Option<String>,
}

/// The newest segment stays, because the state and the next checkpoint read from it.
pub(super) fn list_archivable_segments(
    pool: &Pool<DiskStore>,
    current_period: Period,
) -> Vec<FileName> {
    let mut names = pool.list_files();
    names.retain(|name| name.kind != FileKind::State);
    names.pop();
    names.retain(
        |name| matches!(name.kind, FileKind::Segment { period, .. } if period < current_period),
    );
    names
}

impl Archiver {
    pub fn run_due_step(
        &mut self,
        now: Instant,
        pool: &Pool<DiskStore>,
        current_period: Period,
    ) -> io::Result<()> {
        if let Some(pass) = self.pass.take_if(|pass| pass.is_finished()) {
            let error = pass.join().expect("moving files does not panic").err();
            if let Some(message) = error.as_ref().filter(|_| error != self.error) {
                log::error!("{message}");
            }
            (self.error, self.deadline) = (error, now + PASS_DELAY);
        }
        if self.pass.is_none() && now >= self.deadline {
            let names = list_archivable_segments(pool, current_period);
            let archive = pool.get_store().get_archive().clone();
            let builder = std::thread::Builder::new().name("archiver".into());
            self.pass = Some(builder.spawn(move || archive.move_segments(&names))?);
        }
        Ok(())
    }
}
