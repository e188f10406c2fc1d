//! Tells when the bytes of a pipe were written, which may be long before a paused process reads them.

use nexbridge_commands::CONCURRENCY_WINDOW_MS;
use nexbridge_types::Instant;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::time::Duration;

const POLL_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 50_000_000,
};
/// A longer time between two polls means that the process was paused or its machine suspended. A shorter
/// pause changes no order, because commands that are so close are concurrent.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(CONCURRENCY_WINDOW_MS);

pub struct TimedInput<F> {
    input: F,
    clock: fn() -> Instant,
    polled_at: Instant,
    /// The number of unread bytes that have waited through a pause.
    delayed_length: u64,
    /// Of the bytes of the newest read. For those that have waited through a pause, it is the pause's start.
    pub written_at: Instant,
}

impl<F: AsFd> TimedInput<F> {
    /// `clock` must count a suspend.
    pub fn new(input: F, clock: fn() -> Instant) -> Self {
        Self {
            input,
            clock,
            polled_at: clock(),
            delayed_length: 0,
            written_at: clock(),
        }
    }
}

impl<F: AsFd> Read for TimedInput<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.delayed_length == 0 {
            let mut descriptors = [PollFd::new(&self.input, PollFlags::IN)];
            let is_readable = poll(&mut descriptors, Some(&POLL_TIMEOUT))? > 0;
            let now = (self.clock)();
            let polled_at = std::mem::replace(&mut self.polled_at, now);
            if now - polled_at > MAX_POLL_INTERVAL {
                // Only a device such as /dev/null does not count its bytes.
                self.delayed_length = rustix::io::ioctl_fionread(&self.input).unwrap_or(0);
                self.written_at = polled_at;
            } else if is_readable {
                self.written_at = now;
                return Ok(rustix::io::read(&self.input, buffer)?);
            }
        }
        let max_length = buffer.len().min(self.delayed_length as usize);
        let length = rustix::io::read(&self.input, &mut buffer[..max_length])?;
        self.delayed_length -= length as u64;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader, Write};
    use std::sync::atomic::{AtomicU64, Ordering};

    #[test]
    fn lines_that_waited_through_a_pause_date_from_its_start() {
        static TIME_MS: AtomicU64 = AtomicU64::new(0);
        let (reader, mut writer) = io::pipe().unwrap();
        let read_clock = || Instant(TIME_MS.load(Ordering::Relaxed) * 1000);
        let mut input = BufReader::with_capacity(3, TimedInput::new(reader, read_clock));
        for (time_ms, text, expected_line, expected_ms) in [
            (100, "1MW\n", "1MW\n", 100),
            (25_000, "2MW\n3MW\n", "2MW\n", 100),
            (25_001, "4MW\n", "3MW\n", 100),
            (25_002, "", "4MW\n", 25_002),
            (25_500, "5MW\n", "5MW\n", 25_002),
        ] {
            TIME_MS.store(time_ms, Ordering::Relaxed);
            writer.write_all(text.as_bytes()).unwrap();
            let mut line = String::new();
            input.read_line(&mut line).unwrap();
            let written_at_ms = input.get_ref().written_at.0 / 1000;
            assert_eq!((&*line, written_at_ms), (expected_line, expected_ms));
        }
    }
}
