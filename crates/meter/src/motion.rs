//! Turns consecutive power readings into energy.
//!
//! Two kinds of power may show energy that has not moved: one as low as the register's offset, and one that a
//! frozen meter repeats. The first counts only once the charge level confirms it, and the second until the level refutes it.

use super::charge::ChargeChange;
use super::estimate::{Estimate, MAX_READING_GAP_MS};
use super::{Limits, MaskedCharge, Registers};

/// What the power readings show between two consecutive readings.
#[derive(Clone, Copy, Default)]
pub(super) struct Motion {
    pub elapsed_ms: u64,
    /// False across a gap in the readings, or beside a power beyond the rating.
    pub is_observed: bool,
    /// The energy that may be billed.
    pub estimates: [Estimate; 2],
    /// Whether each direction has had more than the idle power at the newer reading.
    pub is_flowing: [bool; 2],
    /// Whether `estimates` are the integral of the two readings.
    pub is_conclusive: bool,
    /// The earlier energy of a repeated power, when the charge level refutes it.
    pub refuted_wh: [f64; 2],
}

/// The energy of consecutive readings, and the charge level before them.
#[derive(Clone, Copy)]
struct Run {
    start_charge: MaskedCharge,
    /// The discharge minus the charge.
    net_wh: f64,
    /// The part of `net_wh` that has been passed on.
    counted_wh: f64,
    is_refuted: bool,
}

impl Run {
    fn new(start_charge: MaskedCharge) -> Self {
        Self {
            start_charge,
            net_wh: 0.0,
            counted_wh: 0.0,
            is_refuted: false,
        }
    }
}

fn split_directions_wh(net_wh: f64) -> [f64; 2] {
    [net_wh.max(0.0), (-net_wh).max(0.0)]
}

#[derive(Clone, Copy)]
pub(super) struct PowerIntegrator {
    /// The newest reading's power, if it is within the rating, and its registers.
    previous: Option<(i64, Registers)>,
    repeated_run: Run,
    low_run: Run,
    charge: MaskedCharge,
    pub charge_step: u32,
}

impl PowerIntegrator {
    pub fn new(charge: MaskedCharge, charge_step: u32) -> Self {
        Self {
            previous: None,
            repeated_run: Run::new(charge),
            low_run: Run::new(charge),
            charge,
            charge_step,
        }
    }

    pub fn get_charge(&self) -> MaskedCharge {
        self.charge
    }

    pub fn measure_motion(
        &mut self,
        elapsed_ms: u64,
        (power_w, values): (i64, Registers),
        charge: MaskedCharge,
        limits: Limits,
    ) -> Motion {
        let current =
            (power_w.saturating_abs() <= limits.get_max_power_w()).then_some((power_w, values));
        let previous = std::mem::replace(&mut self.previous, current)
            .filter(|_| current.is_some() && elapsed_ms <= MAX_READING_GAP_MS);
        let previous_charge = std::mem::replace(&mut self.charge, charge);
        let Some((previous_power_w, previous_values)) = previous else {
            (self.repeated_run, self.low_run) = (Run::new(charge), Run::new(charge));
            return Motion {
                elapsed_ms,
                ..Motion::default()
            };
        };
        if charge != previous_charge {
            let step = charge.0.wrapping_sub(previous_charge.0).unsigned_abs();
            self.charge_step = step.try_into().unwrap_or(u32::MAX);
        }
        let idle_w = limits.get_max_idle_power_w();
        let is_low = power_w.abs().max(previous_power_w.abs()) <= idle_w;
        let mut motion = Motion {
            elapsed_ms,
            is_observed: true,
            estimates: [1, -1]
                .map(|sign| Estimate::new([sign * previous_power_w, sign * power_w], elapsed_ms)),
            is_flowing: [1, -1].map(|sign| sign * power_w > idle_w),
            is_conclusive: !is_low,
            refuted_wh: [0.0; 2],
        };
        if is_low || previous != current {
            self.repeated_run = Run::new(charge);
        } else {
            self.check_repeated_power(&mut motion, limits);
        }
        if is_low {
            self.withhold_low_power(&mut motion, limits);
        }
        if !is_low || values != previous_values {
            self.low_run = Run::new(charge);
        }
        motion
    }

    /// Clears the likely energy of `motion`, and returns its net value.
    fn take_net_wh(motion: &mut Motion) -> f64 {
        let [discharged_wh, charged_wh] = motion.estimates.map(|estimate| estimate.likely_wh);
        motion.estimates[0].subtract_energy(discharged_wh);
        motion.estimates[1].subtract_energy(charged_wh);
        discharged_wh - charged_wh
    }

    /// Returns the least and the most by which the level has moved in the direction of `run`.
    fn bound_level_movement_wh(&self, run: &Run, limits: Limits) -> Option<[f64; 2]> {
        let change = ChargeChange::new(run.start_charge, self.charge, self.charge_step, limits)?;
        let movement_wh = change.decrease_wh * run.net_wh.signum();
        Some([movement_wh - change.step_wh, movement_wh + change.step_wh])
    }

    fn check_repeated_power(&mut self, motion: &mut Motion, limits: Limits) {
        let mut run = self.repeated_run;
        run.net_wh += motion.estimates[0].likely_wh - motion.estimates[1].likely_wh;
        let excess_wh = run.net_wh.abs() - limits.get_delay_tolerance_wh() as f64;
        run.is_refuted |= (self.bound_level_movement_wh(&run, limits))
            .is_some_and(|[_, max_wh]| excess_wh > 2.0 * max_wh.max(0.0));
        if run.is_refuted {
            Self::take_net_wh(motion);
            motion.refuted_wh = split_directions_wh(std::mem::take(&mut run.counted_wh));
            (motion.is_flowing, motion.is_conclusive) = ([false; 2], false);
        } else {
            run.counted_wh = run.net_wh;
        }
        self.repeated_run = run;
    }

    fn withhold_low_power(&mut self, motion: &mut Motion, limits: Limits) {
        let mut run = self.low_run;
        run.net_wh += Self::take_net_wh(motion);
        if run.net_wh.abs() > limits.get_delay_tolerance_wh() as f64
            && (self.bound_level_movement_wh(&run, limits))
                .is_some_and(|[min_wh, _]| 2.0 * min_wh > run.net_wh.abs())
        {
            let added_wh = run.net_wh - std::mem::replace(&mut run.counted_wh, run.net_wh);
            for (estimate, energy_wh) in
                (motion.estimates.iter_mut()).zip(split_directions_wh(added_wh))
            {
                estimate.likely_wh = energy_wh;
            }
        }
        self.low_run = run;
    }
}
