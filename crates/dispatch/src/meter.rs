//! The metered power that a site reports.
//!
//! Sites poll their batteries at different times. While they ramp against each other, the sum of their
//! readings would show a shortfall that does not exist, so each adds the change that it has written
//! since its reading. The step to a new command is not added: it is reported only once it is metered.

use nexbridge_types::Instant;

/// The assumed first-order lag of the inverter.
const INVERTER_LAG_S: f64 = 0.05;

#[derive(Default)]
pub(crate) struct MeterAligner {
    written: f64,
    written_at: Instant,
    /// The part of the added changes that the inverter had not made by `written_at`.
    unsettled: f64,
    change_since_reading: f64,
    is_step_expected: bool,
}

impl MeterAligner {
    /// Marks the next write as the step to a new command.
    pub(crate) fn expect_step(&mut self) {
        self.is_step_expected = true;
    }

    pub(crate) fn handle_write(&mut self, now: Instant, power: f64) {
        let is_step = std::mem::take(&mut self.is_step_expected);
        let change = if is_step { 0.0 } else { power - self.written };
        self.change_since_reading += change;
        self.unsettled = self.compute_unsettled(now) + change;
        (self.written, self.written_at) = (power, now);
    }

    pub(crate) fn handle_reading(&mut self, now: Instant) {
        self.change_since_reading = self.compute_unsettled(now);
    }

    pub(crate) fn get_write_time(&self) -> Instant {
        self.written_at
    }

    pub(crate) fn align_power(&self, now: Instant, metered: f64) -> f64 {
        metered + self.change_since_reading - self.compute_unsettled(now)
    }

    fn compute_unsettled(&self, now: Instant) -> f64 {
        self.unsettled * (-(now - self.written_at).as_secs_f64() / INVERTER_LAG_S).exp()
    }
}
