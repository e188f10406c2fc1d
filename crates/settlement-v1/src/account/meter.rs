//! Filters the two cumulative meter registers, so that a glitch, reset, rollback or rollover neither
//! books phantom energy nor loses any.

use super::estimate::{Estimate, Integral, PowerIntegrator};
use super::plausibility::{Plausibility, RegisterSpan};
use nexbridge_types::{BatteryReading, Instant};
use std::time::Duration;

/// How long a register must count consistently from an implausible value before that is believed.
const RESET_CONFIRMATION_TIME: Duration = Duration::from_secs(5);

/// Discharged and charged energy in watt-hours.
pub(super) type Registers = [i64; 2];

#[derive(Clone, Copy)]
struct Sample {
    reading_index: u64,
    time: Instant,
    value_wh: i64,
    /// Whether both registers read zero.
    is_blank: bool,
    /// Whether the other register has fallen to half or less since this one's accepted sample.
    has_other_fallen: bool,
    /// The power in the register's direction, integrated up to `time`.
    integral: Integral,
}

struct Register {
    first: Sample,
    accepted: Sample,
    /// The first and the latest of a run of consistent values that contradict `accepted`.
    suspect_run: Option<(Sample, Sample)>,
    /// The first sample after `accepted` that read zero.
    first_zero: Option<Sample>,
    /// Whether any sample after `accepted` has seen the other register fall.
    has_other_fallen: bool,
    /// Whether a second value has confirmed `first`.
    is_confirmed: bool,
    /// When `accepted` last took a higher value.
    raised_at: Option<Instant>,
    total_wh: i64,
}

impl Register {
    fn new(sample: Sample) -> Self {
        Self {
            first: sample,
            accepted: sample,
            suspect_run: None,
            first_zero: None,
            has_other_fallen: false,
            is_confirmed: false,
            raised_at: (sample.value_wh > 0).then_some(sample.time),
            total_wh: 0,
        }
    }

    fn compute_increase_wh(&self, sample: Sample, limits: Plausibility) -> i64 {
        limits.get_increase_wh(RegisterSpan {
            from_wh: self.accepted.value_wh,
            to_wh: sample.value_wh,
            elapsed: sample.time - self.accepted.time,
            estimate: (sample.integral - self.accepted.integral).to_estimate(),
            estimate_since_zero: (self.first_zero)
                .filter(|zero| zero.reading_index < sample.reading_index)
                .map(|zero| (sample.integral - zero.integral).to_estimate()),
            has_other_fallen: sample.has_other_fallen,
        })
    }

    /// Whether the register can have counted the sample's value from zero since the accepted one.
    fn may_follow_reset(&self, sample: Sample) -> bool {
        let estimate = (sample.integral - self.accepted.integral).to_estimate();
        !sample.is_blank && sample.value_wh <= *estimate.get_range_wh().end()
    }

    /// The newest usable sample and the total up to it. A suspect run that a reset explains counts
    /// before it is confirmed. If it was a glitch, the estimate bridges the jump back.
    fn get_latest(&self, limits: Plausibility) -> (Sample, i64) {
        match (self.suspect_run).filter(|(start, _)| self.may_follow_reset(*start)) {
            Some((start, latest)) => {
                let increase_wh =
                    self.compute_increase_wh(start, limits) + latest.value_wh - start.value_wh;
                (latest, self.total_wh + increase_wh)
            }
            None => (self.accepted, self.total_wh),
        }
    }

    fn handle_sample(&mut self, mut sample: Sample, limits: Plausibility) {
        // The other register may confirm its reset long before this one counts again.
        self.has_other_fallen |= sample.has_other_fallen;
        sample.has_other_fallen = self.has_other_fallen;
        let is_reachable = |earlier: Sample, limits: Plausibility| {
            limits.is_plausible(
                earlier.value_wh,
                sample.value_wh,
                sample.time - earlier.time,
            )
        };
        let follows = |earlier| is_reachable(earlier, limits);
        // A register that was reset at a low value soon counts past that value again. A glitch
        // returns to it faster than the battery's power explains.
        let has_overtaken = follows(self.accepted)
            && (self.suspect_run).is_some_and(|(_, latest)| {
                latest.value_wh > 0 && is_reachable(latest, limits.ignore_resolution())
            });
        if follows(self.accepted) && !has_overtaken {
            self.is_confirmed |= sample.value_wh != 0;
            // The power between two readings is arbitrary, so it cannot refute consecutive values.
            // A fall of the other register can, because it indicates a reset of both.
            self.total_wh += match sample.reading_index - self.accepted.reading_index {
                1 if !sample.has_other_fallen => sample.value_wh - self.accepted.value_wh,
                _ => self.compute_increase_wh(sample, limits),
            };
            return self.accept_sample(sample);
        }
        if sample.value_wh == 0 {
            self.first_zero.get_or_insert(sample);
        }
        // Blank readings interrupt the count after a reset without ending it.
        let is_counting_from_reset = (self.suspect_run)
            .is_some_and(|(start, latest)| latest.value_wh > 0 && self.may_follow_reset(start));
        if sample.is_blank && is_counting_from_reset {
            return;
        }
        // A zero starts no run, because it may hide any value.
        let start = match self.suspect_run {
            Some((start, latest)) if latest.value_wh != 0 && follows(latest) => start,
            _ => sample,
        };
        self.suspect_run = Some((start, sample));
        // A register that stays at one value is indistinguishable from a stuck read, and waiting
        // loses nothing, because it has counted nothing.
        let has_counted = sample.value_wh != start.value_wh;
        let has_lasted = sample.time - start.time >= RESET_CONFIRMATION_TIME;
        if !self.is_confirmed && sample.time > start.time && !self.may_follow_reset(start) {
            self.first = start;
        } else if has_overtaken || (has_counted && has_lasted) {
            self.total_wh += self.compute_increase_wh(start, limits);
        } else {
            return;
        }
        self.total_wh += sample.value_wh - start.value_wh;
        self.is_confirmed = true;
        self.accept_sample(sample);
    }

    fn accept_sample(&mut self, sample: Sample) {
        if sample.value_wh > self.accepted.value_wh {
            self.raised_at = Some(sample.time);
        }
        (self.accepted, self.suspect_run, self.first_zero) = (sample, None, None);
        self.has_other_fallen = false;
    }
}

/// The energy up to a register's first `sample`, which follows a blank reading by `elapsed`. It is the
/// register's value if that can be a count from zero, and otherwise the estimate.
fn compute_initial_wh(sample: Sample, elapsed: Duration, limits: Plausibility) -> i64 {
    let estimate = sample.integral.to_estimate();
    let range_wh = estimate.get_range_wh();
    let has_counted_from_zero = range_wh.contains(&sample.value_wh)
        || (limits.ignore_resolution()).is_plausible(*range_wh.end(), sample.value_wh, elapsed);
    match has_counted_from_zero {
        true => sample.value_wh,
        false => estimate.energy_wh.into(),
    }
}

/// The registers at one end of a process's readings.
pub(super) struct MeterEnd {
    /// The time and the power of the first or the last reading.
    pub reading_time: Instant,
    pub power_w: i64,
    /// The time from that reading to the register value that is furthest from it.
    pub distance: Duration,
    pub registers: Registers,
    /// Per register, the energy between its value and the reading.
    pub estimates: [Estimate; 2],
}

/// The energy metered since the first reading of this process.
pub(super) struct Meter {
    pub power: PowerIntegrator,
    limits: Plausibility,
    reading_count: u64,
    /// `None` until a reading in which a register is not zero.
    registers: Option<[Register; 2]>,
    /// The net energy from the first reading to the first one that is not blank, or to the last
    /// reading while `registers` is `None`.
    initial_wh: i64,
}

impl Meter {
    pub fn new(now: Instant, limits: Plausibility) -> Self {
        Self {
            limits,
            reading_count: 0,
            power: PowerIntegrator::new(now, 0),
            registers: None,
            initial_wh: 0,
        }
    }

    pub fn handle_reading(&mut self, now: Instant, reading: &BatteryReading, limits: Plausibility) {
        self.limits = limits;
        let elapsed = now - self.power.last_time;
        (self.power).handle_power(now, limits.filter_power_w(reading.power.0));
        let values = [reading.discharged_energy, reading.charged_energy];
        let is_blank = values.iter().all(|value| value.0 <= 0);
        let samples = [0, 1].map(|index| Sample {
            reading_index: self.reading_count,
            time: now,
            is_blank,
            has_other_fallen: self.registers.as_ref().is_some_and(|registers| {
                let [own, other] = [index, 1 - index].map(|index| registers[index].accepted);
                !is_blank
                    && other.reading_index >= own.reading_index
                    && super::has_register_fallen(other.value_wh, values[1 - index].0)
            }),
            value_wh: values[index].0.max(0),
            integral: self.power.integrals[index],
        });
        self.reading_count += 1;
        let Some(registers) = &mut self.registers else {
            let [discharged_wh, charged_wh] = samples.map(|sample| match is_blank {
                true => sample.integral.to_estimate().energy_wh.into(),
                false => compute_initial_wh(sample, elapsed, limits),
            });
            self.initial_wh = discharged_wh - charged_wh;
            self.registers = (!is_blank).then(|| samples.map(Register::new));
            return;
        };
        for (register, sample) in registers.iter_mut().zip(samples) {
            // A blank reading does not confirm a register at zero, which may be counting meanwhile.
            if !is_blank || register.accepted.value_wh != 0 {
                register.handle_sample(sample, limits);
            }
        }
    }

    /// Whether the latest value of a register contradicts the accepted one.
    pub fn has_suspect_value(&self) -> bool {
        (self.registers.iter().flatten()).any(|register| register.suspect_run.is_some())
    }

    /// Whether any reading has had a register that is not zero.
    pub fn has_registers(&self) -> bool {
        self.registers.is_some()
    }

    /// If the last reading has raised the register of its power's direction, the time that this power
    /// needs to count that register's value from zero.
    pub fn compute_register_age(&self) -> Option<Duration> {
        let power_w = self.power.last_power_w;
        let register = &self.registers.as_ref()?[usize::from(power_w < 0)];
        let age_s = register.accepted.value_wh as f64 * 3600.0 / power_w.abs() as f64;
        (register.raised_at == Some(self.power.last_time))
            .then(|| Duration::try_from_secs_f64(age_s).ok())?
    }

    /// Discards the energy so far.
    pub fn reset_total(&mut self) {
        let discarded = std::mem::take(&mut self.power.integrals);
        (self.power.first_time, self.initial_wh) = (self.power.last_time, 0);
        self.power.first_power_w = self.power.last_power_w;
        for (register, discarded) in self.registers.iter_mut().flatten().zip(discarded) {
            register.accepted.integral = register.accepted.integral - discarded;
            if let Some(zero) = &mut register.first_zero {
                zero.integral = zero.integral - discarded;
            }
            (register.first, register.total_wh) = (register.accepted, 0);
        }
    }

    /// The energy up to the last values of [`Self::get_ends`].
    pub fn get_registered_wh(&self) -> i64 {
        (self.registers.as_ref()).map_or(0, |[discharged, charged]| {
            discharged.get_latest(self.limits).1 - charged.get_latest(self.limits).1
        })
    }

    /// The energy from the first to the last reading. What no register value covers is estimated.
    pub fn get_provisional_wh(&self) -> i64 {
        let registers = self.registers.iter().flatten().zip(self.power.integrals);
        let totals_wh = registers.map(|(register, integral)| {
            let (latest, total_wh) = register.get_latest(self.limits);
            total_wh + i64::from((integral - latest.integral).to_estimate().energy_wh)
        });
        let signed_wh = totals_wh
            .zip([1, -1])
            .map(|(total_wh, sign)| sign * total_wh);
        self.initial_wh + signed_wh.sum::<i64>()
    }

    /// Makes an earlier result of [`Self::get_provisional_wh`] relative to the first values of
    /// [`Self::get_ends`], because the gap to the previous segment covers the energy before those.
    pub fn rebase_provisional_wh(&self, provisional_wh: i64) -> i64 {
        (self.registers.as_ref()).map_or(0, |_| provisional_wh - self.initial_wh)
    }

    /// The first and the last usable values.
    pub fn get_ends(&self) -> Option<[MeterEnd; 2]> {
        let (registers, power) = (self.registers.as_ref()?, &self.power);
        let first = registers.each_ref().map(|register| register.first);
        let last = registers
            .each_ref()
            .map(|register| register.get_latest(self.limits).0);
        Some([
            MeterEnd {
                reading_time: power.first_time,
                power_w: power.first_power_w,
                distance: first[0].time.max(first[1].time) - power.first_time,
                registers: first.map(|sample| sample.value_wh),
                estimates: first.map(|sample| sample.integral.to_estimate()),
            },
            MeterEnd {
                reading_time: power.last_time,
                power_w: power.last_power_w,
                distance: power.last_time - last[0].time.min(last[1].time),
                registers: last.map(|sample| sample.value_wh),
                estimates: [0, 1]
                    .map(|index| (power.integrals[index] - last[index].integral).to_estimate()),
            },
        ])
    }
}

#[cfg(test)]
mod tests;
