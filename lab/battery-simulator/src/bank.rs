//! Many battery models and their summed power.
//!
//! All inverters have the same lag, so the sum of their responses is one such response. Each change
//! of a model is added to the first sample that it affects, and a sample costs one multiplication,
//! whatever the number of models.

use crate::model::{Response, compute_decay};
use crate::{BatteryModel, Misbehavior};
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

pub const POWER_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLE_INTERVAL_US: u64 = POWER_SAMPLE_INTERVAL.as_micros() as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PowerSample {
    pub time: Instant,
    pub total_power: Power,
}

struct PowerSampler {
    next_sample_time: Instant,
    /// The summed response at `next_sample_time`, without `changes`.
    total: Response,
    /// One entry per sample from `next_sample_time` on.
    changes: VecDeque<Response>,
}

impl PowerSampler {
    fn record_change(&mut self, time: Instant, previous: Response, current: Response) {
        if previous == current {
            return;
        }
        let index = time
            .0
            .saturating_sub(self.next_sample_time.0)
            .div_ceil(SAMPLE_INTERVAL_US);
        let sample_time = Instant(self.next_sample_time.0 + index * SAMPLE_INTERVAL_US);
        let index = index as usize;
        if self.changes.len() <= index {
            self.changes.resize(index + 1, Response::default());
        }
        let change = &mut self.changes[index];
        change.target += current.target - previous.target;
        change.residual_w +=
            (current.residual_w - previous.residual_w) * compute_decay(sample_time - time);
    }

    fn take_sample(&mut self) -> PowerSample {
        let change = self.changes.pop_front().unwrap_or_default();
        self.total.target += change.target;
        self.total.residual_w += change.residual_w;
        let total_power = Power(self.total.get_power_w().round() as i64);
        let sample = PowerSample {
            time: self.next_sample_time,
            total_power,
        };
        self.total.apply_decay(compute_decay(POWER_SAMPLE_INTERVAL));
        self.next_sample_time += POWER_SAMPLE_INTERVAL;
        sample
    }
}

/// Battery models, addressed by index, whose summed power can be sampled every 10 ms.
pub struct BatteryBank {
    models: Vec<BatteryModel>,
    sampler: Option<PowerSampler>,
}

impl BatteryBank {
    pub fn new(models: Vec<BatteryModel>) -> Self {
        Self {
            models,
            sampler: None,
        }
    }

    /// Starts power samples at `origin`. Each undrained sample then occupies 16 bytes.
    ///
    /// `origin` may precede an earlier call's `now` only if the models were idle in between.
    pub fn start_sampling(&mut self, origin: Instant) {
        let mut sampler = PowerSampler {
            next_sample_time: origin,
            total: Response::default(),
            changes: VecDeque::new(),
        };
        for model in &self.models {
            sampler.record_change(model.get_time(), Response::default(), model.get_response());
        }
        self.sampler = Some(sampler);
    }

    /// Advances one model to `now` and returns it for reading.
    pub fn advance_model(&mut self, index: usize, now: Instant) -> &BatteryModel {
        self.models[index].advance_with(now, |time, previous, current| {
            if let Some(sampler) = &mut self.sampler {
                sampler.record_change(time, previous, current);
            }
        });
        &self.models[index]
    }

    /// Advances every model to `now` and returns them for reading.
    pub fn advance_all(&mut self, now: Instant) -> &[BatteryModel] {
        for index in 0..self.models.len() {
            self.advance_model(index, now);
        }
        &self.models
    }

    /// See [`BatteryModel::set_power`].
    pub fn set_power(&mut self, index: usize, now: Instant, power: Power) {
        self.update_model(index, now, |model| model.set_power(now, power));
    }

    pub fn set_misbehavior(
        &mut self,
        index: usize,
        now: Instant,
        misbehavior: Misbehavior,
        is_active: bool,
    ) {
        self.update_model(index, now, |model| {
            model.set_misbehavior(now, misbehavior, is_active)
        });
    }

    /// `update` must not advance the model beyond `now`.
    pub(crate) fn update_model(
        &mut self,
        index: usize,
        now: Instant,
        update: impl FnOnce(&mut BatteryModel),
    ) {
        let previous = self.advance_model(index, now).get_response();
        let model = &mut self.models[index];
        update(model);
        if let Some(sampler) = &mut self.sampler {
            sampler.record_change(model.get_time(), previous, model.get_response());
        }
    }

    /// Removes the samples up to and including `now`; there are none before `start_sampling`.
    ///
    /// This advances every model, so call it about once a second, not once per sample.
    pub fn drain_power_samples(&mut self, now: Instant) -> Vec<PowerSample> {
        self.advance_all(now);
        let mut samples = Vec::new();
        if let Some(sampler) = &mut self.sampler {
            while sampler.next_sample_time <= now {
                samples.push(sampler.take_sample());
            }
        }
        samples
    }
}
