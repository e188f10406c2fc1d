//! Selects the timeout that the driver writes to a device's revert timer.

use crate::DeviceDescription;
use crate::description::MAX_WATCHDOG_S;
use nexbridge_types::Instant;
use nexbridge_types::battery::{MAX_RENEWAL_INTERVAL, RevertWindow, TimerTolerance};
use std::collections::VecDeque;
use std::time::Duration;

/// The timer outlasts this many request cycles, so that one write may be lost.
const CYCLE_COUNT: u32 = 2;
/// It also outlasts this multiple of the time between two writes, of which the driver keeps this many.
const WRITE_PERIOD_FACTOR: f64 = 1.5;
const WRITE_PERIOD_COUNT: usize = 16;
/// A refused timeout is tried again after a delay that doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

pub(super) struct Watchdog {
    configured_s: u16,
    tolerance: TimerTolerance,
    min_write_interval: Duration,
    /// The least timeouts for the device's request cycle and for the time between its writes.
    cycle_bound_s: u16,
    period_bound_s: u16,
    /// Twice the longest refused timeout, and when that bound expires. No register states a device's minimum.
    refusal_bound: Option<(u16, Instant)>,
    retry_delay: Duration,
    written_at: Option<Instant>,
    write_periods: VecDeque<Duration>,
}

impl Watchdog {
    pub fn new(description: &DeviceDescription) -> Self {
        let mut watchdog = Self {
            configured_s: description.get_watchdog_s(),
            tolerance: description.get_timer_tolerance(),
            min_write_interval: description.get_min_write_interval(),
            cycle_bound_s: 0,
            period_bound_s: 0,
            refusal_bound: None,
            retry_delay: MIN_RETRY_DELAY,
            written_at: None,
            write_periods: VecDeque::new(),
        };
        watchdog.set_request_cycle(Duration::ZERO);
        watchdog
    }

    pub fn get_timeout_s(&self) -> u16 {
        (self.refusal_bound.map_or(0, |(bound_s, _)| bound_s))
            .max(self.cycle_bound_s)
            .max(self.period_bound_s)
            .clamp(self.configured_s, MAX_WATCHDOG_S)
    }

    pub fn get_window(&self) -> RevertWindow {
        (self.tolerance).compute_window(Duration::from_secs(self.get_timeout_s().into()))
    }

    fn select_timeout_s(&self, write_gap: Duration) -> u16 {
        let timeout_s = self.tolerance.select_timeout(write_gap).as_secs();
        timeout_s.min(MAX_WATCHDOG_S.into()) as u16
    }

    pub fn set_request_cycle(&mut self, cycle: Duration) {
        self.cycle_bound_s =
            self.select_timeout_s(CYCLE_COUNT * cycle.max(self.min_write_interval));
    }

    /// Takes a refusal of the current timeout. Returns whether a longer one remains to be tried.
    pub fn handle_refusal(&mut self, now: Instant) -> bool {
        let timeout_s = self.get_timeout_s();
        if timeout_s == MAX_WATCHDOG_S {
            self.retry_delay = MIN_RETRY_DELAY;
        }
        self.refusal_bound = Some((2 * timeout_s, now + self.retry_delay));
        timeout_s < MAX_WATCHDOG_S
    }

    /// Takes the response to a setpoint that has waited for `latency`.
    pub fn handle_write(&mut self, now: Instant, latency: Duration, is_refused: bool) {
        if let Some(previous) = self.written_at.replace(now) {
            // A longer pause is not caused by the device.
            (self.write_periods).push_front((now - previous).min(latency + MAX_RENEWAL_INTERVAL));
            self.write_periods.truncate(WRITE_PERIOD_COUNT);
        }
        let mut bounds_s = Vec::from_iter(
            (self.write_periods.iter())
                .map(|period| self.select_timeout_s(period.mul_f64(WRITE_PERIOD_FACTOR))),
        );
        bounds_s.sort_unstable();
        // One long period does not raise the timeout, but keeps it from falling.
        if let [.., second_largest, largest] = bounds_s[..] {
            self.period_bound_s = self.period_bound_s.clamp(second_largest, largest);
        }
        if (self
            .refusal_bound
            .take_if(|(_, expires_at)| now >= *expires_at))
        .is_some()
        {
            self.retry_delay = (2 * self.retry_delay).min(MAX_RETRY_DELAY);
        }
        // A device that refuses setpoints too shows nothing about its minimum.
        if is_refused {
            self.retry_delay = MIN_RETRY_DELAY;
            if let Some((_, expires_at)) = &mut self.refusal_bound {
                *expires_at = (*expires_at).min(now + MIN_RETRY_DELAY);
            }
        }
    }
}
