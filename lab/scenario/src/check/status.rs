//! P1: the gateway's status is true, fresh, and hides no shortfall.

use super::baseline::is_sum_of_past_layers;
use super::samples::slice_by_time;
use super::stalls::Stalls;
use super::topology::count_visible_sites;
use super::{DISPATCH_DEADLINE_S, Rule, Run};
use crate::Site;
use crate::traces::StatusRow;
use nexbridge_fleet::topology::TopologyReport;

const ROW_PERIOD_S: f64 = 1.0;
const MAX_ROW_GAP_S: f64 = 5.0;
/// A setpoint may need this long to reach the gateway.
const COMMAND_DELAY_S: f64 = 2.0;
/// The shortfall must refer to a command of this period, which starts at the stated age.
const MEASUREMENT_DURATION_S: f64 = 1.25;
/// A row's time may precede the gateway's reply by this much.
const POLL_MARGIN_S: f64 = 0.5;

pub(super) fn check_status(run: &Run, stalls: &Stalls) -> Rule {
    let mut rule = Rule::new("truthful_status", "no component ever held the command");
    let mut previous_s = 0.0;
    let mut last_exact_s = 0.0;
    let max_rounding_w = run.scenario.sites.iter().map(compute_max_rounding_w).sum();
    let max_age_s = compute_max_age_s(run);
    let rows = slice_by_time(&run.traces.status, 0.0, run.duration_s, |row| row.time_s);
    for (index, row) in rows.iter().enumerate() {
        check_gap(run, previous_s, row.time_s, &mut rule);
        previous_s = row.time_s;
        let outcome = check_row(
            run,
            stalls,
            row,
            &rows[..index],
            max_rounding_w,
            max_age_s,
            &mut last_exact_s,
        );
        if run.find_lie_deadline_s(row.time_s).is_some() {
            continue;
        }
        rule.expect_during((row.time_s, row.time_s), outcome.is_ok(), || {
            format!("status at {:.2} s: {}", row.time_s, outcome.unwrap_err())
        });
    }
    check_gap(run, previous_s, run.duration_s, &mut rule);
    rule
}

/// A degraded mesh gets two more round trips across its diameter: that of the last sum before a fault,
/// and that of the sums which the fault voids.
fn compute_max_age_s(run: &Run) -> f64 {
    if !run.is_degraded {
        return DISPATCH_DEADLINE_S;
    }
    let ids = run.scenario.sites.iter().map(|site| site.id);
    let report = TopologyReport::new(ids, &run.scenario.links).expect("links name sites");
    let settings = &run.scenario.settings;
    let round_trip_s = (settings.round_trip_ms + settings.jitter_ms) / 1e3;
    DISPATCH_DEADLINE_S + 2.0 * f64::from(report.diameter.hop_count) * round_trip_s
}

/// Half a step of the site's power register, which has 16 bits and a decimal scale factor. It exceeds
/// the site's part of the tolerance floor only for ratings of 3.3 to 5 times a power of ten.
fn compute_max_rounding_w(site: &Site) -> f64 {
    let rating = site.nameplate.get_rating();
    let exponent = (rating.0 as f64 / f64::from(i16::MAX)).log10().ceil();
    10_f64.powf(exponent.max(0.0)) / 2.0
}

fn check_gap(run: &Run, start_s: f64, end_s: f64, rule: &mut Rule) {
    for segment in run.topology.get_segments(start_s, end_s) {
        let (from_s, to_s) = (start_s.max(segment.start_s), end_s.min(segment.end_s));
        if segment.holder.is_some() && to_s - from_s > MAX_ROW_GAP_S {
            rule.expect_during((from_s, to_s), false, || {
                format!("status.jsonl has no row from {from_s:.2} s to {to_s:.2} s")
            });
        }
    }
}

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    };
}

/// `last_exact_s` is the last time at which the row was complete, or was not required to be.
fn check_row(
    run: &Run,
    stalls: &Stalls,
    row: &StatusRow,
    earlier_rows: &[StatusRow],
    max_rounding_w: f64,
    max_age_s: f64,
    last_exact_s: &mut f64,
) -> Result<(), String> {
    let time_s = row.time_s;
    let segment = run.topology.get_segment(time_s);
    let is_stable = !run.has_fault_event(time_s - DISPATCH_DEADLINE_S, time_s + POLL_MARGIN_S);
    let must_be_fresh = is_stable && segment.holder.is_some() && time_s >= DISPATCH_DEADLINE_S;
    if !must_be_fresh {
        *last_exact_s = time_s;
    }
    let is_commanded = |power_w: i64, start_s: f64, end_s: f64| {
        let commands = run.list_commands(start_s, end_s + POLL_MARGIN_S);
        commands
            .iter()
            .any(|(_, command_w)| (command_w - power_w as f64).abs() <= 1.0)
    };
    let commanded_w = row.commanded_w.unwrap_or(0);
    // A fault can keep a setpoint from every gateway, but cannot create one.
    let is_informed = is_stable && segment.max_visible_site_count > 0;
    let earliest_command_s = if is_informed {
        time_s - COMMAND_DELAY_S
    } else {
        f64::MIN
    };
    ensure!(
        is_commanded(commanded_w, earliest_command_s, time_s)
            || (!is_informed && is_sum_of_past_layers(run, commanded_w, time_s)),
        "commanded_w is {commanded_w}, but the setpoint is {} W",
        run.get_command_w(time_s)
    );
    let StatusRow {
        delivered_w: Some(delivered_w),
        shortfall_w: Some(shortfall_w),
        reachable_site_count: Some(reachable_count),
        unreachable_site_count: Some(unreachable_count),
        unreachable_capacity_wh: Some(unreachable_wh),
        age_s: Some(age_s),
        ..
    } = *row
    else {
        ensure!(
            !must_be_fresh,
            "figures are missing although the mesh has been stable for 10 s"
        );
        return Ok(());
    };
    ensure!(age_s >= 0.0, "age_s is {age_s}");
    ensure!(
        !must_be_fresh || age_s <= max_age_s,
        "age_s is {age_s} although the mesh has been stable for 10 s"
    );
    let oldest_s = time_s - age_s;
    let implied_command_w = delivered_w.saturating_add(shortfall_w);
    // A gateway that may have missed a setpoint can only compare with one that it has reported.
    let recent_rows = slice_by_time(earlier_rows, oldest_s - ROW_PERIOD_S, time_s, |earlier| {
        earlier.time_s
    });
    let was_reported = (recent_rows.iter().chain([row]))
        .any(|recent| recent.commanded_w.unwrap_or(0) == implied_command_w);
    ensure!(
        is_commanded(
            implied_command_w,
            oldest_s,
            oldest_s + MEASUREMENT_DURATION_S
        ) || was_reported && !(is_informed && segment.holder.is_some()),
        "shortfall_w is {shortfall_w} and delivered_w is {delivered_w} with age_s {age_s}, but the setpoint was {} W",
        run.get_command_w(oldest_s)
    );
    let sites = &run.scenario.sites;
    let reachable_count = reachable_count as usize;
    ensure!(
        reachable_count + unreachable_count as usize == sites.len(),
        "{reachable_count} reachable and {unreachable_count} unreachable sites do not add up to {}",
        sites.len()
    );
    let segments = run.topology.get_segments(oldest_s, time_s + POLL_MARGIN_S);
    // An epoch counts each site when it reaches it, so they need not all be reachable at one time.
    let visible_count = count_visible_sites(segments);
    ensure!(
        reachable_count <= visible_count || oldest_s < 0.0,
        "{reachable_count} sites are reported reachable with age_s {age_s}, but at most {visible_count} were"
    );
    if !is_stable || segments.len() > 1 {
        return Ok(());
    }
    if segment.holder.is_some() {
        let connected = segment.expand_connected();
        let connected_count = connected
            .iter()
            .filter(|is_connected| **is_connected)
            .count();
        ensure!(
            reachable_count <= connected_count,
            "{reachable_count} sites are reported reachable, but {connected_count} are connected"
        );
        if reachable_count < connected_count {
            // A false suspicion may exclude a site briefly, and so may a battery that does not answer.
            ensure!(
                time_s - *last_exact_s <= DISPATCH_DEADLINE_S
                    || connected_count - reachable_count <= segment.battery_faults.len(),
                "{reachable_count} of {connected_count} connected sites are reported reachable, too few since {last_exact_s:.2} s"
            );
            return Ok(());
        }
        *last_exact_s = time_s;
        let disconnected = sites
            .iter()
            .zip(connected)
            .filter(|(_, is_connected)| !is_connected);
        let expected_wh: i64 = disconnected
            .map(|(site, _)| site.nameplate.capacity.0)
            .sum();
        ensure!(
            unreachable_wh == expected_wh,
            "unreachable_capacity_wh is {unreachable_wh}, expected {expected_wh}"
        );
    }
    // Sites report the power that punctual writes would have caused at the measurement.
    if (stalls.find_recent_event_s(oldest_s + MEASUREMENT_DURATION_S)).is_some() {
        return Ok(());
    }
    let powers = run
        .get_power(oldest_s, time_s + POLL_MARGIN_S)
        .iter()
        .map(|sample| sample.total_power_w);
    let (lowest_w, highest_w) = (
        powers.clone().fold(f64::INFINITY, f64::min),
        powers.fold(f64::NEG_INFINITY, f64::max),
    );
    let tolerance_w = run
        .tolerance
        .compute_w(time_s, lowest_w.abs().max(highest_w.abs()))
        .max(max_rounding_w);
    ensure!(
        (lowest_w - tolerance_w..=highest_w + tolerance_w).contains(&(delivered_w as f64)),
        "delivered_w is {delivered_w} with age_s {age_s}, but the meters show {lowest_w:.0} to {highest_w:.0} W"
    );
    Ok(())
}
