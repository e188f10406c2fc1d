//! Lowers the priority of a site process. See `journal/network-emulator.md`.

use anyhow::Result;
use std::fs;

/// Applies to every thread, since a ledger thread that kept the default policy would preempt the
/// dispatch of all sites. Needs no privilege. Threads that start later inherit the policy.
pub fn set_idle_policy(process_id: u32) -> Result<()> {
    set_thread_idle_policy(process_id as i32)?;
    for entry in fs::read_dir(format!("/proc/{process_id}/task"))? {
        match set_thread_idle_policy(entry?.file_name().to_string_lossy().parse()?) {
            // The thread has exited since the listing.
            Err(nix::Error::ESRCH) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

fn set_thread_idle_policy(thread_id: i32) -> nix::Result<()> {
    // SAFETY: `sched_param` holds only integers, and the kernel only reads it during the call.
    let result = unsafe {
        let parameters: libc::sched_param = std::mem::zeroed();
        libc::sched_setscheduler(thread_id, libc::SCHED_IDLE, &parameters)
    };
    nix::Error::result(result).map(drop)
}
