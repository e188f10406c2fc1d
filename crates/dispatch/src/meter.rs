//! The metered power that a site reports.
//!
//! Sites poll their batteries at different times. While they ramp against each other, the sum of their
//! readings would show a shortfall that does not exist, so each adds the ramp that it has written since
//! its reading. The step of a new setpoint is never added: it is reported only once it is metered.

#[derive(Default)]
pub(crate) struct MeterAligner {
    written: f64,
    ramp_since_reading: f64,
    is_step_expected: bool,
}

impl MeterAligner {
    pub(crate) fn handle_setpoint(&mut self) {
        self.is_step_expected = true;
    }

    pub(crate) fn handle_write(&mut self, power: f64) {
        if !std::mem::take(&mut self.is_step_expected) {
            self.ramp_since_reading += power - self.written;
        }
        self.written = power;
    }

    pub(crate) fn handle_reading(&mut self) {
        self.ramp_since_reading = 0.0;
    }

    pub(crate) fn align_power(&self, metered: f64) -> f64 {
        metered + self.ramp_since_reading
    }
}
