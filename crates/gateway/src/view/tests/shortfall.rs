//! The shortfall and its alarm while the command changes.

use super::*;

const MEGAWATT: i64 = 1_000_000;

fn run_commands(commands_mw: &[i64], delays_ms: &[u64], max_power_mw: i64) -> Vec<Status> {
    run_periodic_commands(commands_mw, 2_000, delays_ms, max_power_mw)
}

/// Repeats `commands_mw`, `period_ms` each, for a minute to a fleet of 40 MW, and returns the status of every 100 ms from
/// 10 s on. Each equal part of the fleet reports a command after one of `delays_ms`.
fn run_periodic_commands(
    commands_mw: &[i64],
    period_ms: u64,
    delays_ms: &[u64],
    max_power_mw: i64,
) -> Vec<Status> {
    let mut view = build_view(4_000, Instant(0));
    let get_command_w =
        |time_ms: u64| MEGAWATT * commands_mw[(time_ms / period_ms) as usize % commands_mw.len()];
    let statuses = (0..60_000).step_by(100).map(|time_ms: u64| {
        let now = Instant(time_ms * 1000);
        if time_ms.is_multiple_of(period_ms) {
            set_power(&mut view, now, get_command_w(time_ms));
        }
        let powers_w = (delays_ms.iter()).map(|delay_ms| {
            get_command_w(time_ms.saturating_sub(400 + delay_ms)).min(max_power_mw * MEGAWATT)
        });
        let report = RoundReport {
            metered_power: Power(powers_w.sum::<i64>() / delays_ms.len() as i64),
            available_discharge: Power(40 * MEGAWATT),
            ..view.round.as_ref().unwrap().report
        };
        view.handle_event(now, &ServiceEvent::Round(report));
        view.detect_events(now);
        view.build_status(now)
    });
    Vec::from_iter(statuses).split_off(100)
}

#[test]
fn command_beyond_the_fleet_has_a_shortfall_for_as_long_as_it_was_in_force() {
    let statuses = run_commands(&[40, 80], &[530], 40);
    let short_statuses =
        (statuses[..400].iter()).filter(|status| status.shortfall_w == Some(40 * MEGAWATT));
    assert_eq!(short_statuses.count(), 200);
}

#[test]
fn delivered_steps_have_no_shortfall_whatever_the_delay_of_the_reports() {
    for delay_ms in [100, 530, 900, 1_200] {
        for status in run_commands(&[10, 30, 20], &[delay_ms], 40) {
            assert_eq!(status.shortfall_w, Some(0), "at a delay of {delay_ms} ms");
        }
    }
}

#[test]
fn readings_from_both_sides_of_a_step_are_marked_and_raise_no_alarm() {
    let statuses = run_commands(&[10, 30, 20], &[300, 1_200], 40);
    assert!(statuses.iter().any(|status| status.is_settling));
    for status in statuses {
        assert_eq!(status.is_settling, status.shortfall_w != Some(0));
        assert!(!status.is_shortfall_persistent);
    }
}

#[test]
fn met_command_between_missed_ones_does_not_restart_the_alarm_timer() {
    for (commands_mw, max_power_mw) in [
        (&[60, 80, 100, 70, 15][..], 40),
        (&[80, 40], 40),
        (&[30, 35, 15], 20),
    ] {
        let statuses = run_commands(commands_mw, &[530], max_power_mw);
        assert!(
            statuses[..150]
                .iter()
                .any(|status| status.is_shortfall_persistent),
            "{commands_mw:?}"
        );
    }
}

fn has_alarm_with_fast_commands(max_power_mw: i64) -> bool {
    let statuses = run_periodic_commands(&[2, 39, 4, 23, 1, 31], 300, &[300, 600], max_power_mw);
    statuses.iter().any(|status| status.is_shortfall_persistent)
}

#[test]
fn fast_commands_do_not_hide_a_fleet_that_falls_short() {
    assert!(has_alarm_with_fast_commands(10));
}

#[test]
#[should_panic(expected = "false alarm")]
fn fast_commands_raise_no_alarm_in_a_healthy_fleet() {
    assert!(!has_alarm_with_fast_commands(40), "false alarm");
}

#[test]
fn meter_noise_does_not_excuse_a_command_beyond_the_available_power() {
    let mut view = build_view(4_000, Instant(0));
    view.parameters.total_rating = Power(40_000 * MEGAWATT);
    for time_s in 0..=12 {
        let now = Instant(time_s * 1_000_000);
        set_power(&mut view, now, 3 * MEGAWATT);
        let report = RoundReport {
            metered_power: Power(2 * MEGAWATT),
            available_discharge: Power(2 * MEGAWATT),
            ..view.round.as_ref().unwrap().report
        };
        view.handle_event(now, &ServiceEvent::Round(report));
        view.detect_events(now);
    }
    let status = view.build_status(Instant(12_000_000));
    assert!(status.is_shortfall_persistent);
}
