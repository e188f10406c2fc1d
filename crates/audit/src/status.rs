//! What a gateway's audit service shares with its other threads.

use crate::{Suspicion, Verdict};
use nexbridge_types::Power;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Debug, Default)]
pub struct AuditStatus {
    /// A suspicion that no recovery from a fault explains.
    pub alarm: Option<Suspicion>,
    /// Those in force, oldest first.
    pub verdicts: Vec<Verdict>,
    pub has_grid_meter: bool,
    /// `None` without a grid meter, or while it does not answer.
    pub grid_power: Option<Power>,
    /// The audits that this process has finished.
    pub audit_count: u64,
}

/// Clones share it.
#[derive(Clone, Default)]
pub struct AuditHandle(Arc<Mutex<AuditStatus>>);

impl AuditHandle {
    pub(crate) fn lock_status(&self) -> MutexGuard<'_, AuditStatus> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn get_status(&self) -> AuditStatus {
        self.lock_status().clone()
    }

    /// Takes each poll of the meter at the grid connection, at least once a second. Export is positive, and
    /// `None` means that the meter does not answer.
    pub fn set_grid_power(&self, power: Option<Power>) {
        let mut status = self.lock_status();
        (status.has_grid_meter, status.grid_power) = (true, power);
    }
}
