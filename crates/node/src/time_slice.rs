//! Gets the event loop a processor soon after each wake-up, on a busy machine too.

use std::io;
use std::time::Duration;

/// About one pass of the loop.
const TIME_SLICE: Duration = Duration::from_micros(200);

/// From version 6.12, Linux runs the thread with the shorter slice first, and gives it no larger share
/// of the processor, so this needs no privilege. Earlier versions ignore the slice. Threads that are
/// started later do not inherit it. `thread_id` 0 is the calling thread. See `journal/time-slice.md`.
pub fn request_short_time_slice(thread_id: u32) -> io::Result<()> {
    // SAFETY: `sched_attr` holds only integers. The kernel accesses at most its size, during the calls.
    let has_failed = unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        if libc::syscall(
            libc::SYS_sched_getattr,
            thread_id,
            &raw mut attributes,
            size,
            0,
        ) != 0
        {
            return Err(io::Error::last_os_error());
        }
        attributes.sched_runtime = TIME_SLICE.as_nanos() as u64;
        attributes.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
        libc::syscall(libc::SYS_sched_setattr, thread_id, &raw const attributes, 0) != 0
    };
    if has_failed {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
