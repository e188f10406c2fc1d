//! The metered energy of one interval.

use crate::{Correction, CorrectionKind, Interval, Schedule};
use nexbridge_meter::{Increase, MAX_READING_GAP_MS, Registers, Sample};
use serde::{Deserialize, Serialize};

/// The energy between two samples, which is billed in `interval`.
///
/// An interval without a reading had no sample, and its energy is in a neighboring reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub interval: Interval,
    pub start: Sample,
    pub end: Sample,
    /// The counts of the registers, and the estimates of those that are in an outage at `end`.
    pub metered: Registers,
    /// The integrated power.
    pub integrated: Registers,
    /// For the outages that `start` is in.
    pub corrections: [Correction; 2],
    /// Whether a part of the energy is not a count of the registers, and no correction will replace it.
    pub is_estimated: bool,
}

impl Reading {
    pub fn new(interval: Interval, sample: Sample) -> Self {
        Self {
            interval,
            start: sample,
            end: sample,
            metered: Registers::default(),
            integrated: Registers::default(),
            corrections: Default::default(),
            is_estimated: false,
        }
    }

    /// Includes the energy of earlier intervals that this reading has found.
    pub fn sum_energy(&self) -> Registers {
        self.metered + self.corrections.map(|found| found.energy_wh).into()
    }

    /// Returns the weight that earlier intervals have in the current outage of the register with `index`.
    pub(crate) fn get_earlier_weight(&self, index: usize) -> i64 {
        match self.corrections[index].kind {
            CorrectionKind::None => self.start.registers[index].outage_weight,
            _ => 0,
        }
    }

    /// Extends the reading to `end`. A true-up is divided between it and the earlier intervals of its outage.
    pub(crate) fn add_increase(&mut self, increase: &Increase, end: Sample, schedule: Schedule) {
        let mut corrections_wh = [0; 2];
        for (index, true_up) in increase.true_ups.into_iter().enumerate() {
            let earlier_weight = self.get_earlier_weight(index);
            let Some(true_up) = true_up.filter(|_| earlier_weight > 0) else {
                continue;
            };
            let total_weight = true_up.outage_weight.max(earlier_weight);
            corrections_wh[index] = (i128::from(true_up.difference_wh) * i128::from(earlier_weight)
                / i128::from(total_weight)) as i64;
            // A reading of about the end of the gap's first interval leaves nothing to divide.
            let first_end_time = schedule.get_end_time(schedule.get_interval(self.start.time));
            let is_prompt = self.start.is_in_gap
                && self.start.registers[index].estimated_wh == 0
                && end.time.0 <= first_end_time.0 + MAX_READING_GAP_MS;
            let is_estimated = increase.is_estimated || true_up.is_estimated && !is_prompt;
            self.is_estimated |=
                is_estimated && (total_weight > earlier_weight || self.start.is_in_gap);
            self.corrections[index] = Correction::new(corrections_wh[index], is_estimated);
        }
        self.metered += increase.billed - corrections_wh.into();
        self.integrated += increase.integrated;
        if increase.is_after_gap {
            self.integrated += -Registers::from(corrections_wh);
        }
        self.is_estimated |= increase.is_estimated;
        self.end = end;
    }

    /// `next` is of the same interval, and starts at this reading's end.
    pub(crate) fn append_reading(&mut self, next: &Self) {
        let mut own_wh = [0; 2];
        for (index, correction) in next.corrections.into_iter().enumerate() {
            if self.get_earlier_weight(index) > 0 {
                self.corrections[index] = correction;
            } else {
                own_wh[index] = correction.energy_wh;
            }
        }
        self.metered += next.metered + own_wh.into();
        self.integrated += next.integrated;
        self.is_estimated |= next.is_estimated;
        self.end = next.end;
    }
}
