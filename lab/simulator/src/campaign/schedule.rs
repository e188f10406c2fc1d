//! Draws a schedule whose steps meet the faults. The scenario's setpoints become its offsets.

use super::faults::round_to_ms;
use super::fleet::choose_item;
use nexbridge_scenario::{FaultAction, MIN_STEP_TIME_S, Scenario, SetpointRow};
use nexbridge_types::Power;
use rand::Rng;

/// Leaves the time for which P1 bounds the response to each step.
const MIN_STEP_DISTANCE_S: f64 = 2.0;

pub fn add_schedule(scenario: &mut Scenario, rng: &mut impl Rng) {
    // A schedule follows the fleet time, which wrong clocks can hold back. The command campaign has those.
    (scenario.faults).retain(|fault| fault.action != FaultAction::ClockSkew);
    let mut times_s =
        Vec::from_iter((0..3).map(|_| rng.random_range(0.0..scenario.settings.duration_s)));
    for fault in &scenario.faults {
        times_s.extend(
            rng.random_bool(0.5)
                .then(|| fault.time_s + rng.random_range(-0.5..3.0)),
        );
    }
    times_s.retain(|time_s| *time_s >= MIN_STEP_TIME_S);
    times_s.sort_by(f64::total_cmp);
    times_s.dedup_by(|later, earlier| *later - *earlier < MIN_STEP_DISTANCE_S);
    // The two layers share the range of the general campaign's commands.
    let powers = Vec::from_iter(scenario.setpoints.iter().map(|row| Power(row.power.0 / 2)));
    let rows = times_s.into_iter().map(|time_s| SetpointRow {
        time_s: round_to_ms(time_s),
        power: choose_item(&powers, rng),
    });
    scenario.schedule = rows.collect();
    for row in &mut scenario.setpoints {
        row.power = Power(row.power.0 / 2);
    }
    if rng.random_bool(0.3) {
        scenario.setpoints.clear();
    }
}
