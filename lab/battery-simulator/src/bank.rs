//! Many battery models and their summed power.

use crate::model::Response;
use crate::{BatteryModel, Misbehavior};
use nexbridge_types::zone::ZoneId;
use nexbridge_types::{Instant, Power};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub const POWER_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLE_INTERVAL_US: u64 = POWER_SAMPLE_INTERVAL.as_micros() as u64;
const MAX_IGNORED_TRANSIENT_W: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PowerSample {
    pub time: Instant,
    pub total_power: Power,
    /// The sum of the magnitudes.
    pub gross_power: Power,
}

struct PowerSampler {
    next_sample_time: Instant,
    /// The net and the gross sum in W over the models that have reached each sample, from `next_sample_time` on.
    totals: VecDeque<(f64, f64)>,
}

impl PowerSampler {
    fn new(origin: Instant) -> Self {
        Self {
            next_sample_time: origin,
            totals: VecDeque::new(),
        }
    }

    fn drain_samples(&mut self, now: Instant) -> Vec<PowerSample> {
        std::iter::from_fn(|| (self.next_sample_time <= now).then(|| self.take_sample())).collect()
    }

    /// Adds one model's power to the samples after `start`, up to and including `end`.
    fn add_segment(&mut self, start: Instant, end: Instant, response: &Response) {
        let first_us = self.next_sample_time.0;
        let count_samples = |time: Instant| {
            (time.0.checked_sub(first_us))
                .map_or(0, |span| (span / SAMPLE_INTERVAL_US) as usize + 1)
        };
        let indexes = count_samples(start)..count_samples(end);
        if self.totals.len() < indexes.end {
            self.totals.resize(indexes.end, (0.0, 0.0));
        }
        let is_steady = response.input_w_per_s == 0.0
            && response.compute_transient_bound_w() < MAX_IGNORED_TRANSIENT_W;
        for ((total, gross), index) in self.totals.range_mut(indexes.clone()).zip(indexes) {
            let power_w = if is_steady {
                response.input_w
            } else {
                let elapsed_us = first_us + index as u64 * SAMPLE_INTERVAL_US - start.0;
                response.advance(elapsed_us as f64 / 1e6).power_w
            };
            *total += power_w;
            *gross += power_w.abs();
        }
    }

    fn take_sample(&mut self) -> PowerSample {
        let (total_w, gross_w) = self.totals.pop_front().unwrap_or_default();
        let sample = PowerSample {
            time: self.next_sample_time,
            total_power: Power(total_w.round() as i64),
            gross_power: Power(gross_w.round() as i64),
        };
        self.next_sample_time += POWER_SAMPLE_INTERVAL;
        sample
    }
}

/// Battery models, addressed by index, whose summed power can be sampled every 10 ms.
pub struct BatteryBank {
    models: Vec<BatteryModel>,
    sampler: Option<PowerSampler>,
    /// By the index of the model. Empty unless zones are sampled.
    zone_ids: Vec<Option<ZoneId>>,
    zone_samplers: BTreeMap<ZoneId, PowerSampler>,
}

impl BatteryBank {
    pub fn new(models: Vec<BatteryModel>) -> Self {
        Self {
            models,
            sampler: None,
            zone_ids: Vec::new(),
            zone_samplers: BTreeMap::new(),
        }
    }

    /// Starts power samples at `origin`. Each undrained sample then occupies 16 bytes.
    ///
    /// `origin` may precede an earlier call's `now` only if the models were idle in between.
    pub fn start_sampling(&mut self, origin: Instant) {
        self.sampler = Some(PowerSampler::new(origin));
    }

    /// The same for the sum of each zone. `zone_ids` has the zone of each model.
    pub fn start_zone_sampling(&mut self, origin: Instant, zone_ids: Vec<Option<ZoneId>>) {
        self.zone_samplers = (zone_ids
            .iter()
            .flatten()
            .map(|id| (*id, PowerSampler::new(origin))))
        .collect();
        self.zone_ids = zone_ids;
    }

    /// Advances one model to `now` and returns it for reading.
    pub fn advance_model(&mut self, index: usize, now: Instant) -> &BatteryModel {
        let zone_id = self.zone_ids.get(index).copied().flatten();
        let mut zone_sampler = zone_id.and_then(|id| self.zone_samplers.get_mut(&id));
        self.models[index].advance_with(now, |start, end, response| {
            for sampler in self.sampler.iter_mut().chain(zone_sampler.as_deref_mut()) {
                sampler.add_segment(start, end, response);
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
        self.advance_model(index, now);
        update(&mut self.models[index]);
    }

    /// Removes the samples up to and including `now`; there are none before `start_sampling`.
    ///
    /// This advances every model, so call it about once a second, not once per sample.
    pub fn drain_power_samples(&mut self, now: Instant) -> Vec<PowerSample> {
        self.advance_all(now);
        (self.sampler.as_mut()).map_or(Vec::new(), |sampler| sampler.drain_samples(now))
    }

    /// The same for each zone. It must follow [`Self::drain_power_samples`].
    pub fn drain_zone_samples(
        &mut self,
        now: Instant,
    ) -> impl Iterator<Item = (ZoneId, Vec<PowerSample>)> {
        (self.zone_samplers.iter_mut()).map(move |(id, sampler)| (*id, sampler.drain_samples(now)))
    }
}
