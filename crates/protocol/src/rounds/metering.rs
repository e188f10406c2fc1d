//! Measures holds with the grid meter, each one once. See `journal/metered-holds.md`.
//!
//! A reading depends on charge levels. So it changes only the powers and the start that a lease states, never which result
//! is leased, or when.

use super::grid_readings::{GridReadings, SteadyError};
use super::history::{History, widen_range};
use super::loss::Loss;
use nexbridge_dispatch::FleetTotals;
use nexbridge_types::{Instant, Power};
use std::collections::VecDeque;
use std::time::Duration;

/// A site that dies while it speeds up a step holds at most this share of the step beyond its final value.
const MAX_OVERSHOOT_SHARE: f64 = 0.5;
/// A switch or the end of a hold starts to move a prompt meter's readings within this time.
const READING_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct HoldMeter {
    pub readings: GridReadings,
    /// By how much the meter has last exceeded the command while no hold was in force.
    offset: Option<Power>,
    /// When the last hold of a major loss has ended.
    disturbed_until: Instant,
}

impl HoldMeter {
    /// Takes the `losses` after the total of an epoch that has `started_at`, which shows all faults until then.
    pub fn update_offset(
        &mut self,
        started_at: Instant,
        losses: &VecDeque<Loss>,
        history: &History,
        totals: &FleetTotals,
    ) {
        let major_losses = losses.iter().filter(|loss| loss.is_major);
        self.disturbed_until = major_losses.fold(self.disturbed_until, |time, loss| {
            time.max(loss.get_idle_time())
        });
        let calm_period = self.disturbed_until + READING_DELAY..=started_at;
        let steady =
            (self.readings).find_steady_error(|time| calm_period.contains(&time), history, totals);
        self.offset = steady.map(|steady| steady.error).or(self.offset);
    }

    /// Returns until when a lease of `losses` waits for steady readings. It depends on no reading's value.
    pub fn find_wait_end(
        &self,
        now: Instant,
        losses: &VecDeque<Loss>,
        history: &History,
    ) -> Option<Instant> {
        let unleased = losses.iter().filter(|loss| loss.leased_at.is_none());
        let fault_time = unleased.filter_map(find_measurable_start).max()?;
        self.readings.find_steady_time(now, fault_time, history)
    }

    /// Corrects the hold that best explains the newest steady reading, before an announcement that is sent `now`.
    pub fn measure_hold(
        &self,
        now: Instant,
        losses: &mut VecDeque<Loss>,
        history: &History,
        totals: &FleetTotals,
    ) -> Option<()> {
        let offset = self.offset?;
        let candidates = losses.iter().enumerate().filter(|(_, loss)| {
            find_measurable_start(loss).is_some()
                && loss.metered_at.is_none()
                && now < loss.hold.earliest_end
        });
        let (index, _) = candidates.max_by_key(|(_, loss)| loss.may_hold_partial_step())?;
        let start = losses.iter().filter_map(find_measurable_start).max()?;
        let is_usable =
            |time| time >= start && (losses.iter()).all(|loss| is_predictable(loss, time));
        let steady = (self.readings).find_steady_error(is_usable, history, totals)?;
        let excess = steady.error - offset - predict_error(losses, steady);
        correct_hold(&mut losses[index], now, excess, steady.command, totals);
        Some(())
    }
}

/// Returns from when readings show the power of the sites of `loss`, if that is large and follows no command.
fn find_measurable_start(loss: &Loss) -> Option<Instant> {
    let is_measurable = loss.is_major && !loss.may_hear_commands && !loss.has_returned;
    Some(loss.previous.filter(|_| is_measurable)?.window.silent_from)
}

/// Whether [`predict_error`] has the term of `loss` in a reading at `time`.
fn is_predictable(loss: &Loss, time: Instant) -> bool {
    if !loss.is_major || time >= loss.get_idle_time() + READING_DELAY {
        return true;
    }
    let has_switched = (loss.switch_at).is_some_and(|start| time >= start + READING_DELAY);
    time < loss.hold.earliest_end
        && (has_switched || loss.leased_at.is_none() && !loss.may_hear_commands)
}

/// Returns the error of the fleet's power if all holds are as presumed. The survivors offset only the leased ones.
fn predict_error(losses: &VecDeque<Loss>, steady: SteadyError) -> Power {
    let presume_power = |loss: &Loss| {
        loss.hold
            .compute_presumed_power(steady.time, steady.command)
    };
    let leased = losses.iter().filter(|loss| loss.leased_at.is_some());
    let remainder = steady.command - leased.map(presume_power).sum::<Power>();
    let unleased = losses.iter().filter(|loss| loss.leased_at.is_none());
    (unleased.map(|loss| presume_power(loss) - loss.missing_power.interpolate(remainder))).sum()
}

/// Adds `excess` to the power that `loss` is presumed to hold under `command`. The sites may have lost their batteries
/// too, or hold any part of a step. A reading that is far from all those powers has another cause.
fn correct_hold(
    loss: &mut Loss,
    now: Instant,
    excess: Power,
    command: Power,
    totals: &FleetTotals,
) {
    let presumed = loss.hold.compute_presumed_power(now, command);
    let [first, second] = loss.list_step_powers();
    let overshoot = Power((MAX_OVERSHOOT_SHARE * (second - first).0 as f64) as i64);
    let [lowest, highest] = [first - overshoot, second + overshoot]
        .into_iter()
        .fold([Power::ZERO; 2], widen_range);
    let power = (presumed + excess).clamp(lowest, highest);
    let correction = power - presumed;
    if !totals.is_significant_error(excess, command) {
        loss.metered_at = Some(now);
    } else if (excess - correction).0.abs() <= correction.0.abs() / 2 {
        loss.set_metered_power(now, power);
    }
}
