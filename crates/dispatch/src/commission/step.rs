//! One step of the setpoint: its readings, and the time at which they have settled.

use std::f64::consts::GOLDEN_RATIO;

/// The longest refresh period of a power register that commissioning supports.
pub(super) const MAX_REFRESH_S: f64 = 4.0;
/// The resolution of a sample's time. A slow register needs it most, because its few samples average nothing out.
pub(super) const POLL_INTERVAL_S: f64 = 0.01;
/// A register that is constant for this time has no noise. Two noisy samples may be equal by chance.
const MIN_NOISELESS_TIME_S: f64 = 2.5 * MAX_REFRESH_S;
/// A device that has not moved after this time ignores the step.
const MAX_ONSET_S: f64 = 10.0;
/// The wait after the last visible movement is as long as the movement, up to this time.
const MAX_TAIL_S: f64 = 4.0;
/// The settled power is averaged over this many refresh periods, and at least for this time.
const PLATEAU_SAMPLE_COUNT: f64 = 6.0;
const MIN_PLATEAU_S: f64 = 0.3;
/// The samples at 0 W from which the noise is first estimated.
const IDLE_SAMPLE_COUNT: usize = 24;

/// A reading that differs from the previous one, so that the register was refreshed between the two.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    /// Since the step's write.
    pub time_s: f64,
    pub power_w: f64,
}

/// What the readings so far show about the power register.
#[derive(Clone, Copy)]
pub(super) struct Register {
    pub noise_w: f64,
    pub step_w: f64,
    /// An upper bound.
    pub refresh_s: f64,
    /// The longest time from a write to the first movement.
    pub onset_s: Option<f64>,
}

impl Register {
    /// Returns the least difference between two readings that is no noise.
    pub fn get_threshold_w(&self) -> f64 {
        7.0 * self.noise_w + 1.5 * self.step_w
    }
}

pub(super) struct Step {
    pub setpoint_w: f64,
    /// The first one is the reading before the write.
    pub samples: Vec<Sample>,
    /// The newest sample that differed from its predecessor in this role by more than the noise.
    anchor: Sample,
    pub onset_s: Option<f64>,
    /// The samples from this index on are settled.
    plateau_index: usize,
}

impl Step {
    pub fn new(setpoint_w: f64, power_w: f64) -> Self {
        let anchor = Sample {
            time_s: 0.0,
            power_w,
        };
        Self {
            setpoint_w,
            samples: vec![anchor],
            anchor,
            onset_s: None,
            plateau_index: 0,
        }
    }

    fn get_last_sample(&self) -> Sample {
        self.samples[self.samples.len() - 1]
    }

    pub fn add_sample(&mut self, sample: Sample, register: &Register) {
        self.samples.push(sample);
        if (sample.power_w - self.anchor.power_w).abs() > register.get_threshold_w() {
            self.anchor = sample;
            self.onset_s.get_or_insert(sample.time_s);
        }
    }

    /// Ends the step if its power has been settled long enough at `time_s`. The end follows the last
    /// refresh by a share of the period that varies with `step_index`, so that the next step is sampled
    /// at other times than this one.
    pub fn poll_settled(&mut self, time_s: f64, register: &Register, step_index: usize) -> bool {
        let dither_s = (step_index as f64 * GOLDEN_RATIO).fract() * register.refresh_s;
        let time_s = time_s - dither_s;
        let plateau_start_s = match self.onset_s {
            Some(onset_s) => {
                let tail_s = self.anchor.time_s - onset_s + register.refresh_s;
                self.anchor.time_s
                    + (tail_s.min(MAX_TAIL_S) / register.refresh_s).ceil() * register.refresh_s
            }
            None => (register.onset_s).map_or(MAX_ONSET_S, |onset_s| 2.0 * onset_s),
        };
        // A register without noise needs no average.
        let is_constant = register.noise_w == 0.0
            && time_s - self.get_last_sample().time_s > 2.0 * register.refresh_s + MIN_PLATEAU_S;
        let plateau_s = (PLATEAU_SAMPLE_COUNT * register.refresh_s).max(MIN_PLATEAU_S);
        if time_s < plateau_start_s + if is_constant { 0.0 } else { plateau_s } {
            return false;
        }
        let index = (self.samples).partition_point(|sample| sample.time_s < plateau_start_s);
        self.plateau_index = index.min(self.samples.len() - 1);
        if is_constant {
            self.plateau_index = self.samples.len() - 1;
        }
        true
    }

    /// Ends the first step, to 0 W, once its samples show the noise.
    pub fn poll_idle(&mut self, time_s: f64) -> bool {
        // A register that has moved must be constant for that much longer: a coarse one can repeat a noisy value.
        if time_s - self.get_last_sample().time_s > MIN_NOISELESS_TIME_S + self.anchor.time_s {
            self.plateau_index = self.samples.len() - 1;
            return true;
        }
        let index = self.samples.len().saturating_sub(IDLE_SAMPLE_COUNT);
        self.plateau_index = index;
        // The first samples may show the power from before the test.
        time_s > MAX_REFRESH_S && index > 2
    }

    pub fn get_plateau(&self) -> &[Sample] {
        &self.samples[self.plateau_index..]
    }

    pub fn get_transient(&self) -> &[Sample] {
        &self.samples[1..self.plateau_index.max(1)]
    }

    pub fn compute_settled_power(&self) -> f64 {
        let plateau = self.get_plateau();
        plateau.iter().map(|sample| sample.power_w).sum::<f64>() / plateau.len() as f64
    }
}

/// Returns the standard deviation of the settled readings, from the differences of successive ones.
pub(super) fn estimate_noise(steps: &[Step]) -> f64 {
    let pairs = steps.iter().flat_map(|step| step.get_plateau().windows(2));
    let square_sum: f64 = (pairs.clone())
        .map(|pair| (pair[1].power_w - pair[0].power_w).powi(2))
        .fold(0.0, |sum, square| sum + square);
    (square_sum / (2 * pairs.count()).max(1) as f64).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noisy_register_that_repeats_a_value_does_not_end_the_idle_step() {
        let register = Register {
            noise_w: 0.0,
            step_w: 1_000.0,
            refresh_s: 3.0,
            onset_s: None,
        };
        assert!(Step::new(0.0, 0.0).poll_idle(11.0));
        let mut step = Step::new(0.0, 0.0);
        for (time_s, power_w) in [(3.0, 7_000.0), (6.0, -4_000.0)] {
            step.add_sample(Sample { time_s, power_w }, &register);
        }
        assert!(!step.poll_idle(6.0 + 11.0));
    }
}
