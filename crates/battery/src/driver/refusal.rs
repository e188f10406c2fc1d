//! Keeps a device that refuses its power, but accepts 0 W, from cycling in and out of service.

use crate::DeviceError;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

const MIN_HOLD_DURATION: Duration = Duration::from_secs(4);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(120);
/// A refusal within this time after the end of the previous one doubles the hold.
const REPETITION_WINDOW: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct SetpointRefusal {
    error: Option<DeviceError>,
    /// The time of the latest refusal.
    refused_at: Option<Instant>,
    /// For this time after a refusal, an accepted 0 W does not end it.
    hold_duration: Duration,
    /// When an accepted 0 W last ended a refusal.
    ended_at: Option<Instant>,
    /// The lowest and the highest power that the device has accepted since the latest refusal.
    accepted_range: (Power, Power),
}

impl SetpointRefusal {
    pub fn get_error(&self) -> Option<&DeviceError> {
        self.error.as_ref()
    }

    pub fn handle_response(&mut self, now: Instant, power: Power, error: Option<DeviceError>) {
        let (lowest, highest) = self.accepted_range;
        if error.is_some() {
            // The refusal of a power that the device has just accepted is a new fault.
            (self.ended_at)
                .take_if(|_| power != Power::ZERO && (lowest..=highest).contains(&power));
            self.accepted_range = Default::default();
            let is_repeated = (self.ended_at).is_some_and(|time| now - time < REPETITION_WINDOW);
            if power == Power::ZERO || !is_repeated {
                self.hold_duration = Duration::ZERO;
            } else if self.error.is_none() {
                self.hold_duration =
                    (2 * self.hold_duration).clamp(MIN_HOLD_DURATION, MAX_HOLD_DURATION);
            }
            (self.error, self.refused_at) = (error, Some(now));
        } else if power != Power::ZERO {
            (self.error, self.accepted_range) = (None, (lowest.min(power), highest.max(power)));
        } else if (self.refused_at).is_some_and(|time| now - time >= self.hold_duration)
            && self.error.take().is_some()
        {
            self.ended_at = Some(now);
        }
    }
}
