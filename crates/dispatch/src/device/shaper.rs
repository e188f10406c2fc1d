//! Cancels the overshoot of an underdamped inverter: the first write of a step withholds as much as the
//! power will overshoot, and a second one adds it at the peak. This is posicast control.

use super::overdrive::Step;
use nexbridge_types::Instant;
use nexbridge_types::inverter::Overshoot;
use std::time::Duration;

pub(super) struct StepShaper {
    overshoot: Overshoot,
    /// The power that is withheld, and until when.
    withheld: Option<(f64, Instant)>,
}

impl StepShaper {
    pub fn new(overshoot: Overshoot) -> Self {
        Self {
            overshoot,
            withheld: None,
        }
    }

    pub fn start_step(&mut self, now: Instant, step: Step) {
        let Overshoot { share, peak_time_s } = self.overshoot;
        let power = (step.to - step.from) * share / (1.0 + share);
        self.withheld = Some((power, now + Duration::from_secs_f64(peak_time_s)));
    }

    /// Returns the power to add to a write at `now`.
    pub fn poll_extra(&mut self, now: Instant) -> f64 {
        self.withheld.take_if(|(_, end_at)| *end_at <= now);
        self.withheld.map_or(0.0, |(power, _)| -power)
    }

    pub fn get_end_time(&self) -> Option<Instant> {
        self.withheld.map(|(_, end_at)| end_at)
    }
}
