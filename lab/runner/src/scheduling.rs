//! Reduces the interference between site processes that share a core. See `journal/network-emulator.md`.

use anyhow::Result;
use nix::Error;
use nix::sys::personality::{self, Persona};
use std::fs;

const MAX_NICE: i32 = 19;

/// Gives all processes that are started later the same addresses, so that a core's branch predictor
/// stays trained from one site to the next. See `journal/cpu-per-site.md`.
pub fn disable_address_randomization() {
    // The setting belongs to the spawning thread. A container may refuse it, which only costs time.
    let disable_for_thread = || personality::set(personality::get()? | Persona::ADDR_NO_RANDOMIZE);
    if disable_for_thread().is_ok() {
        rayon::broadcast(|_| disable_for_thread());
    }
}

/// Gives the main thread `SCHED_IDLE`, and the other threads the next higher priority. With their
/// default one, the ledger threads of all sites starve dispatch during a settlement; with
/// `SCHED_IDLE`, they save late on a saturated host. The settlement thread computes, and on a
/// real site ranks below dispatch, so it gets `SCHED_IDLE` too. Needs no privilege.
pub fn lower_site_priority(process_id: u32) -> Result<()> {
    // The site makes this request itself, but the kernel ignores it once the policy is `SCHED_IDLE`.
    nexbridge_node::request_short_time_slice(process_id)?;
    set_policy(process_id, libc::SCHED_IDLE | libc::SCHED_RESET_ON_FORK)?;
    for entry in fs::read_dir(format!("/proc/{process_id}/task"))? {
        let entry = entry?;
        let thread_id = entry.file_name().to_string_lossy().parse()?;
        let name = fs::read_to_string(entry.path().join("comm")).unwrap_or_default();
        let outcome = if name.trim_end() == "settlement" {
            set_policy(thread_id, libc::SCHED_IDLE)
        } else {
            lower_thread_priority(thread_id)
        };
        match outcome {
            // The thread has exited since the listing.
            Err(Error::ESRCH) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

/// A thread that has inherited `SCHED_IDLE` keeps it, because leaving it needs a privilege.
fn lower_thread_priority(thread_id: u32) -> nix::Result<()> {
    // SAFETY: The call takes and returns only integers.
    if Error::result(unsafe { libc::sched_getscheduler(thread_id as i32) })? == libc::SCHED_IDLE {
        return Ok(());
    }
    set_policy(thread_id, libc::SCHED_BATCH)?;
    // SAFETY: The call takes and returns only integers.
    Error::result(unsafe { libc::setpriority(libc::PRIO_PROCESS, thread_id, MAX_NICE) }).map(drop)
}

fn set_policy(thread_id: u32, policy: i32) -> nix::Result<()> {
    // SAFETY: `sched_param` holds only integers, and the kernel only reads it during the call.
    let result = unsafe {
        let parameters: libc::sched_param = std::mem::zeroed();
        libc::sched_setscheduler(thread_id as i32, policy, &parameters)
    };
    Error::result(result).map(drop)
}
