//! The control law on a fleet model: dispatch, balance, battery faults and owner controls.

mod balance;
mod dispatch;
mod faults;
mod model;
mod offsets;
mod owner;
mod sustain;

use model::{Fleet, InitialCharge, MeshTiming, SiteParameters, generate_sites};
use nexbridge_types::Power;

/// The reference fleet's peak command per site.
const PEAK_POWER_PER_SITE: i64 = 45_000;
const NEAR_BAND: InitialCharge = InitialCharge::SecondsFromBand(36.0);

fn create_fleet(sites: &[SiteParameters]) -> Fleet {
    Fleet::new(sites, MeshTiming::default(), 1)
}

/// Returns a fleet that has finished balancing at a command of zero, with no setpoints on record.
fn create_balanced_fleet(sites: &[SiteParameters]) -> Fleet {
    let mut fleet = create_fleet(sites);
    hold_command(&mut fleet, Power::ZERO, 500);
    fleet.measurement.setpoints.clear();
    fleet
}

fn generate_level_sites(site_count: usize, percent: f64) -> Vec<SiteParameters> {
    generate_sites(
        site_count,
        &[],
        &InitialCharge::Percent(percent..=percent),
        1,
    )
}

fn hold_command(fleet: &mut Fleet, command: Power, duration_s: usize) {
    (0..duration_s / model::SETPOINT_PERIOD_S).for_each(|_| fleet.run_setpoint(command));
}

/// Issues commands that vary irregularly within ±`peak`.
fn vary_command(fleet: &mut Fleet, peak: Power, duration_s: usize) {
    for index in 0..duration_s / model::SETPOINT_PERIOD_S {
        fleet.run_setpoint(Power((peak.0 as f64 * (index as f64 * 2.4).cos()) as i64));
    }
}

#[track_caller]
fn assert_within_tolerance(fleet: &Fleet) {
    let peak_error = fleet.measurement.get_peak_error();
    assert!(
        peak_error <= 1.0,
        "the error reached {peak_error:.2} tolerances"
    );
    assert_eq!(fleet.measurement.violation_count, 0);
}

#[track_caller]
fn assert_balanced_in_time(fleet: &Fleet) {
    let measurement = &fleet.measurement;
    let (central_s, deadline_s) = measurement
        .compute_balance_deadline()
        .expect("the band is reachable");
    let time_s = measurement.balance_time_s as f64;
    assert!(
        time_s < deadline_s,
        "outside the band at {time_s} s; a central dispatcher needs {central_s} s"
    );
}
