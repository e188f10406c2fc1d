//! The signals after which a process must idle its battery and exit.

use signal_hook::consts::{SIGHUP, TERM_SIGNALS};
use std::ffi::c_int;

/// Includes SIGHUP unless the process was started to ignore it, as by `nohup`.
pub fn list_termination_signals() -> Vec<c_int> {
    let is_hangup_ignored = read_ignored_mask().is_some_and(|mask| mask & 1 << (SIGHUP - 1) != 0);
    let mut signals = TERM_SIGNALS.to_vec();
    signals.extend((!is_hangup_ignored).then_some(SIGHUP));
    signals
}

fn read_ignored_mask() -> Option<u128> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let mask = status
        .lines()
        .find_map(|line| line.strip_prefix("SigIgn:"))?;
    u128::from_str_radix(mask.trim(), 16).ok()
}
