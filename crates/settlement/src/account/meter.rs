//! Filters the two cumulative meter registers, so that a glitch, reset, rollback or rollover books no
//! energy.

use super::READING_TIMEOUT;
use nexbridge_types::{BatteryReading, Instant, Nameplate};
use std::time::Duration;

/// The coarsest register step that is accepted regardless of the elapsed time.
const MAX_RESOLUTION_WH: i64 = 10_000;
/// How long a register must count consistently from an implausible value before that is believed.
const RESET_CONFIRMATION_TIME: Duration = Duration::from_secs(5);

/// Discharged and charged energy in watt-hours.
pub(super) type Registers = [i64; 2];

/// The largest increase of a register that the battery can have caused.
#[derive(Clone, Copy)]
pub(super) struct Plausibility {
    max_power_w: i64,
    resolution_wh: i64,
}

impl Plausibility {
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            max_power_w: nameplate.max_charge.max(nameplate.max_discharge).0 * 3 / 2,
            resolution_wh: (nameplate.capacity.0 / 100).clamp(1_000, MAX_RESOLUTION_WH),
        }
    }

    fn is_plausible(self, from_wh: i64, to_wh: i64, elapsed: Duration) -> bool {
        let limit_wh = i128::from(self.max_power_w) * elapsed.as_millis() as i128 / 3_600_000;
        let increase_wh = i128::from(to_wh) - i128::from(from_wh);
        (0..=limit_wh + i128::from(self.resolution_wh)).contains(&increase_wh)
    }

    fn ignore_resolution(self) -> Self {
        Self {
            resolution_wh: 0,
            ..self
        }
    }

    /// The limits for a jump between two samples. If they are consecutive readings, their power shows
    /// more closely than the rating how much a register can have counted from zero.
    fn narrow_to_samples(self, from: Sample, to: Sample) -> Self {
        let observed_w = match to.time - from.time <= READING_TIMEOUT {
            true => from.power_w.max(to.power_w).saturating_mul(2),
            false => i64::MAX,
        };
        Self {
            max_power_w: self.max_power_w.min(observed_w),
            ..self
        }
    }

    /// The energy between two trusted values.
    ///
    /// After a reset or rollover, only the part that the register has counted from zero is known. A
    /// meter that loses power rolls back to its last stored value. Up to `resolution_wh`, that yields
    /// a negative result, because the register counts the same range again. If both explain a
    /// decrease, `to_wh` continues from whichever of zero and `from_wh` is nearer.
    pub fn get_increase_wh(self, from_wh: i64, to_wh: i64, elapsed: Duration) -> i64 {
        if self.is_plausible(from_wh, to_wh, elapsed) {
            to_wh - from_wh
        } else if to_wh <= from_wh / 2 {
            let is_reset = self.ignore_resolution().is_plausible(0, to_wh, elapsed);
            if is_reset { to_wh } else { 0 }
        } else if (0..=self.resolution_wh).contains(&(from_wh - to_wh)) {
            to_wh - from_wh
        } else {
            0
        }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    value_wh: i64,
    /// The magnitude of the battery's power in the same reading.
    power_w: i64,
}

struct Register {
    first_wh: i64,
    accepted: Sample,
    /// The first and the latest of a run of consistent values that contradict `accepted`.
    suspect_run: Option<(Sample, Sample)>,
    /// Whether a second value has confirmed `first_wh`.
    is_confirmed: bool,
    total_wh: i64,
}

impl Register {
    fn new(sample: Sample) -> Self {
        Self {
            first_wh: sample.value_wh,
            accepted: sample,
            suspect_run: None,
            is_confirmed: false,
            total_wh: 0,
        }
    }

    fn handle_sample(&mut self, sample: Sample, limits: Plausibility) {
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
            self.total_wh += sample.value_wh - self.accepted.value_wh;
            (self.accepted, self.suspect_run) = (sample, None);
            return;
        }
        let start = match self.suspect_run {
            Some((start, latest)) if follows(latest) => start,
            _ => sample,
        };
        self.suspect_run = Some((start, sample));
        // A register that stays at one value is indistinguishable from a stuck read, and waiting
        // loses nothing, because it has counted nothing.
        let has_counted = sample.value_wh != start.value_wh;
        let has_lasted = sample.time - start.time >= RESET_CONFIRMATION_TIME;
        if !self.is_confirmed && sample.time > start.time && sample.value_wh != 0 {
            self.first_wh = start.value_wh;
        } else if has_overtaken || (has_counted && has_lasted) {
            let elapsed = start.time - self.accepted.time;
            let limits = limits.narrow_to_samples(self.accepted, start);
            self.total_wh +=
                limits.get_increase_wh(self.accepted.value_wh, start.value_wh, elapsed);
        } else {
            return;
        }
        self.total_wh += sample.value_wh - start.value_wh;
        (self.accepted, self.suspect_run, self.is_confirmed) = (sample, None, true);
    }
}

/// The energy metered since the first reading of this process.
pub(super) struct Meter {
    registers: [Register; 2],
    pub first_time: Instant,
    pub last_time: Instant,
}

fn split_reading(time: Instant, reading: &BatteryReading) -> [Sample; 2] {
    [reading.discharged_energy, reading.charged_energy].map(|energy| Sample {
        time,
        value_wh: energy.0.max(0),
        power_w: reading.power.0.saturating_abs(),
    })
}

impl Meter {
    pub fn new(now: Instant, reading: &BatteryReading) -> Self {
        Self {
            registers: split_reading(now, reading).map(Register::new),
            first_time: now,
            last_time: now,
        }
    }

    pub fn handle_reading(&mut self, now: Instant, reading: &BatteryReading, limits: Plausibility) {
        let samples = split_reading(now, reading);
        let is_blank = samples.iter().all(|sample| sample.value_wh == 0);
        for (register, sample) in self.registers.iter_mut().zip(samples) {
            // A blank reading does not confirm a register at zero, which may be counting meanwhile.
            if !is_blank || register.accepted.value_wh != 0 {
                register.handle_sample(sample, limits);
            }
        }
        self.last_time = now;
    }

    /// Whether the latest value of a register contradicts the accepted one.
    pub fn has_suspect_value(&self) -> bool {
        (self.registers.iter()).any(|register| register.suspect_run.is_some())
    }

    /// Discards the energy so far.
    pub fn reset_total(&mut self) {
        self.first_time = self.last_time;
        for register in &mut self.registers {
            (register.first_wh, register.total_wh) = (register.accepted.value_wh, 0);
        }
    }

    pub fn get_net_wh(&self) -> i64 {
        self.registers[0].total_wh - self.registers[1].total_wh
    }

    pub fn get_first_registers(&self) -> Registers {
        self.registers.each_ref().map(|register| register.first_wh)
    }

    pub fn get_last_registers(&self) -> Registers {
        (self.registers.each_ref()).map(|register| register.accepted.value_wh)
    }

    /// The time of the older of the two values in [`Self::get_last_registers`].
    pub fn get_accepted_time(&self) -> Instant {
        (self.registers[0].accepted.time).min(self.registers[1].accepted.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Energy, OffsetCharge, Power};

    fn build_limits() -> Plausibility {
        Plausibility::new(&Nameplate {
            capacity: Energy(1_000_000),
            max_charge: Power(720_000),
            max_discharge: Power(720_000),
        })
    }

    /// Feeds one value per second to a 720 kW battery's register, which counts 200 Wh a second.
    fn measure_total_wh(values_wh: impl IntoIterator<Item = i64>) -> i64 {
        measure_total_at_power_wh(values_wh, 720_000)
    }

    fn measure_total_at_power_wh(values_wh: impl IntoIterator<Item = i64>, power_w: i64) -> i64 {
        let limits = build_limits();
        let mut samples = (values_wh.into_iter().zip(0..)).map(|(value_wh, second)| Sample {
            time: Instant(second * 1_000_000),
            value_wh,
            power_w,
        });
        let mut register = Register::new(samples.next().unwrap());
        samples.for_each(|sample| register.handle_sample(sample, limits));
        register.total_wh
    }

    fn count_from(start_wh: i64) -> impl Iterator<Item = (i64, i64)> {
        (0..=100).map(move |second| (second, start_wh + 200 * second))
    }

    #[test]
    fn glitch_of_any_duration_changes_nothing() {
        for start_wh in [100, 5_000_000] {
            for glitch_wh in [0, 1, i64::from(u32::MAX), i64::MAX, -1] {
                for duration_s in [1, 4, 60] {
                    let values = count_from(start_wh).map(|(second, value_wh)| {
                        let is_glitch = (10..10 + duration_s).contains(&second);
                        if is_glitch { glitch_wh } else { value_wh }
                    });
                    assert_eq!(measure_total_wh(values), 20_000, "{glitch_wh} {duration_s}");
                }
            }
        }
    }

    #[test]
    fn register_that_first_counts_while_the_meter_reads_zero_loses_nothing() {
        let build_reading = |discharged_wh, charged_wh| BatteryReading {
            charge: OffsetCharge::from_percent(50.0),
            power: Power(0),
            discharged_energy: Energy(discharged_wh),
            charged_energy: Energy(charged_wh),
            is_operating: true,
        };
        let mut meter = Meter::new(Instant(0), &build_reading(3_000, 0));
        for (second, charged_wh) in count_from(0).skip(1) {
            let reading = match second {
                ..80 => build_reading(0, 0),
                _ => build_reading(3_000, charged_wh),
            };
            meter.handle_reading(Instant(second as u64 * 1_000_000), &reading, build_limits());
        }
        assert_eq!(meter.get_net_wh(), -20_000);
    }

    #[test]
    fn glitch_in_first_reading_is_not_the_baseline() {
        let values =
            count_from(5_000_000).map(|(second, value_wh)| if second < 2 { 0 } else { value_wh });
        assert_eq!(measure_total_wh(values), 19_600);
    }

    #[test]
    fn rollover_loses_at_most_one_reading() {
        let modulus = 1 << 32;
        let values = count_from(modulus - 4_050).map(|(_, value_wh)| value_wh % modulus);
        assert_eq!(measure_total_wh(values), 20_000 - 50);
    }

    #[test]
    fn reset_loses_nothing_that_was_counted_after_it() {
        for reset_s in [3, 50] {
            let values = count_from(100).map(|(second, value_wh)| {
                if second < reset_s {
                    value_wh
                } else {
                    150 + 200 * (second - reset_s)
                }
            });
            assert_eq!(measure_total_wh(values), 20_000 - 50);
        }
    }

    #[test]
    fn rollback_counts_no_range_twice() {
        for start_wh in [0, 5_000_000] {
            for rollback_wh in [201, 250, 900, 4_000] {
                let values = count_from(start_wh)
                    .map(|(second, value_wh)| value_wh - if second > 50 { rollback_wh } else { 0 });
                assert_eq!(measure_total_wh(values), 20_000 - rollback_wh);
            }
        }
    }

    #[test]
    fn stale_reading_changes_nothing() {
        for start_wh in [0, 5_000_000] {
            for lag_wh in [201, 250, 900, 9_000] {
                let values = count_from(start_wh)
                    .map(|(second, value_wh)| value_wh - if second == 50 { lag_wh } else { 0 });
                assert_eq!(measure_total_wh(values), 20_000, "{start_wh} {lag_wh}");
            }
        }
    }

    #[test]
    fn fall_to_more_than_the_measured_power_explains_is_no_reset() {
        // At 36 kW the register counts 10 Wh a second. The rating would explain 250 Wh.
        let values = (0..=100).map(|second| match second {
            ..50 => 5_000_000 + 10 * second,
            _ => 250 + 10 * (second - 50),
        });
        assert_eq!(measure_total_at_power_wh(values, 36_000), 1_000 - 10);
    }

    #[test]
    fn replaced_meter_books_no_jump() {
        for jump_wh in [-5_005_000, -3_000_000, 3_000_000] {
            let values = count_from(5_000_000)
                .map(|(second, value_wh)| value_wh + if second > 50 { jump_wh } else { 0 });
            assert_eq!(measure_total_wh(values), 20_000 - 200);
        }
    }
}
