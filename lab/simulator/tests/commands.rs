//! The quick part of the command campaign, and histories that it has found.

use nexbridge_client::Outcome;
use nexbridge_scenario::{Fault, FaultAction, GeneratorOptions, Settings};
use nexbridge_simulator::commands::history::{Command, History};
use nexbridge_simulator::commands::{
    ClientPlan, Plan, Step, check_history, generate_balanced_fleet, generate_plan, record_history,
};
use nexbridge_types::{NodeId, Power};
use rayon::prelude::*;
use std::time::Duration;

const QUICK_SEEDS: std::ops::Range<u64> = 0..12;
const SEED: u64 = 1;

fn record_random_history(seed: u64) -> History {
    record_history(&generate_plan(seed).unwrap(), seed).unwrap()
}

#[test]
fn quick_seeds_keep_every_rule_and_have_every_outcome() {
    let histories: Vec<_> = QUICK_SEEDS
        .into_par_iter()
        .map(record_random_history)
        .collect();
    for (seed, history) in QUICK_SEEDS.zip(&histories) {
        assert_eq!(check_history(history), [""; 0], "seed {seed}");
    }
    let records = || histories.iter().flat_map(|history| &history.commands);
    for command in [Command::Stop, Command::Release] {
        for outcome in [Outcome::Delivered, Outcome::Refused, Outcome::Unknown] {
            let has_outcome =
                records().any(|record| (record.command, record.outcome) == (command, outcome));
            assert!(has_outcome, "no {command:?} is {outcome:?}");
        }
    }
    let mut keys = histories.iter().flat_map(|history| &history.keys);
    assert!(keys.any(|key| key.removal_confirmed_s.is_finite()));
}

#[test]
fn seed_determines_the_history() {
    let [first, second] = [SEED; 2].map(|seed| format!("{:?}", record_random_history(seed)));
    assert!(first == second);
}

/// A history that is not drawn, on six sites.
struct Script(Plan);

impl Script {
    fn new(gateway_count: u8, duration_s: f64) -> Self {
        let options = GeneratorOptions {
            site_count: 6,
            settings: Settings {
                gateway_count,
                duration_s,
                settlement_interval_s: 30,
                ..Settings::default()
            },
            ..GeneratorOptions::default()
        };
        Self(Plan {
            scenario: generate_balanced_fleet(&options, SEED).unwrap(),
            steps: Vec::new(),
            key_count: 1,
        })
    }

    fn add_fault(
        &mut self,
        action: FaultAction,
        gateways: &[u8],
        times_s: [f64; 2],
        value: Option<f64>,
    ) {
        self.0.scenario.faults.push(Fault {
            time_s: times_s[0],
            action,
            nodes: list_gateway_ids(gateways),
            duration_s: Some(times_s[1] - times_s[0]),
            value,
        });
    }

    /// The gateways return after 1 s with a wrong clock, and have no links until the second of `times_s`.
    fn add_isolated_reboot(&mut self, gateways: &[u8], times_s: [f64; 2], offset_s: f64) {
        let start_s = times_s[0];
        self.add_fault(FaultAction::Partition, gateways, times_s, None);
        self.add_fault(FaultAction::Kill, gateways, [start_s, start_s + 1.0], None);
        self.add_fault(
            FaultAction::ClockSkew,
            gateways,
            [start_s, 1_000.0],
            Some(offset_s),
        );
        (self.0.steps).push((start_s + 0.5, Step::Reboot(list_gateway_ids(gateways))));
    }

    fn add_command(&mut self, time_s: f64, command: Command, gateways: &[u8], outage_s: u64) {
        let client = ClientPlan {
            command,
            key_index: 0,
            is_remote: false,
            is_offset: false,
            gateways: list_gateway_ids(gateways),
            latency: Duration::from_millis(1),
            clock_offset_s: 0.0,
            outage: Duration::from_secs(outage_s),
            is_persistent: outage_s > 0,
        };
        self.0.steps.push((time_s, Step::StartClient(client)));
    }

    fn add_offset(&mut self, time_s: f64, power_kw: i64, gateways: &[u8]) {
        self.add_command(time_s, build_setpoint(power_kw), gateways, 0);
        if let Some((_, Step::StartClient(client))) = self.0.steps.last_mut() {
            client.is_offset = true;
        }
    }

    #[track_caller]
    fn assert_rules_hold(mut self) -> History {
        (self.0.steps).sort_by(|left, right| left.0.total_cmp(&right.0));
        let history = record_history(&self.0, SEED).unwrap();
        assert_eq!(check_history(&history), [""; 0]);
        history
    }
}

fn list_gateway_ids(indexes: &[u8]) -> Vec<NodeId> {
    indexes
        .iter()
        .copied()
        .map(NodeId::from_gateway_index)
        .collect()
}

fn build_setpoint(power_kw: i64) -> Command {
    Command::Setpoint {
        power: Power(power_kw * 1000),
        hold_s: 60.0,
    }
}

#[test]
fn stop_at_an_isolated_gateway_outlasts_a_release_that_has_not_seen_it_whatever_its_clock() {
    for offset_s in [-86_400.0, 86_400.0] {
        let mut script = Script::new(3, 65.0);
        script.add_command(1.0, Command::Stop, &[0, 1, 2], 0);
        script.add_isolated_reboot(&[2], [2.0, 12.0], offset_s);
        script.add_command(5.0, Command::Release, &[0, 1], 0);
        script.add_command(6.0, build_setpoint(400), &[0, 1], 0);
        script.add_command(8.0, Command::Stop, &[2], 0);
        script.add_command(40.0, Command::Release, &[0], 0);
        script.add_command(46.0, build_setpoint(-500), &[0, 1, 2], 0);
        script.assert_rules_hold();
    }
}

#[test]
fn release_at_an_isolated_gateway_revives_no_setpoint_and_voids_no_later_one() {
    for offset_s in [-86_400.0, 86_400.0] {
        let mut script = Script::new(3, 50.0);
        script.add_command(1.0, build_setpoint(400), &[0, 1, 2], 0);
        script.add_command(2.0, Command::Stop, &[0, 1, 2], 0);
        script.add_isolated_reboot(&[2], [3.0, 20.0], offset_s);
        script.add_command(5.0, Command::Release, &[2], 0);
        script.add_command(6.0, Command::Release, &[0, 1], 0);
        script.add_command(14.0, build_setpoint(-500), &[0, 1, 2], 0);
        script.assert_rules_hold();
    }
}

#[test]
fn line_that_has_waited_for_a_rebooted_gateway_follows_no_later_stop_and_release() {
    let mut script = Script::new(3, 40.0);
    script.add_command(1.0, build_setpoint(400), &[0, 1, 2], 18);
    script.add_isolated_reboot(&[2], [2.0, 12.0], 0.0);
    script.add_command(5.0, Command::Stop, &[0, 1, 2], 0);
    script.add_command(9.0, Command::Release, &[2], 0);
    script.assert_rules_hold();
}

#[test]
fn waiting_setpoint_outranks_none_that_a_rebooted_majority_has_numbered_by_a_slow_clock() {
    let mut script = Script::new(1, 45.0);
    script.add_command(1.0, build_setpoint(400), &[0], 0);
    script.add_isolated_reboot(&[0], [2.0, 15.0], -60.0);
    script.add_command(10.0, build_setpoint(-500), &[0], 14);
    script.add_command(12.0, build_setpoint(600), &[0], 0);
    script.assert_rules_hold();
}

#[test]
fn setpoint_that_a_rebooted_majority_has_numbered_by_a_fast_clock_outranks_no_later_one() {
    let mut script = Script::new(3, 45.0);
    script.add_isolated_reboot(&[0, 1], [2.0, 14.0], 86_400.0);
    script.add_command(2.6, build_setpoint(-500), &[0, 1], 8);
    script.add_command(3.6, build_setpoint(600), &[0, 1, 2], 0);
    script.assert_rules_hold();
}

/// The newer setpoint's rank is 0.17 s early, so it lies within 0.2 s of the line's.
#[test]
fn waiting_line_does_not_pass_a_newer_setpoint_over_a_slow_connection() {
    let mut script = Script::new(3, 30.0);
    script.add_command(2.0, build_setpoint(400), &[0, 1, 2], 5);
    script.add_command(2.3, build_setpoint(-500), &[0, 1, 2], 0);
    if let Some((_, Step::StartClient(client))) = script.0.steps.last_mut() {
        client.latency = Duration::from_millis(170);
    }
    script.assert_rules_hold();
}

/// The only gateway of the hold's client is down until 18 s. The others get five offsets a second from 13 s on.
fn build_lapsed_hold() -> Script {
    let mut script = Script::new(3, 40.0);
    script.add_command(1.0, build_setpoint(-400), &[2], 0);
    script.add_fault(FaultAction::Kill, &[2], [2.0, 18.0], None);
    for index in 0..100 {
        script.add_offset(13.0 + 0.21 * index as f64, 500 + index, &[0, 1]);
    }
    script
}

fn get_command_kw(history: &History, time_s: f64) -> Option<i64> {
    let sample = (history.samples.iter()).find(|sample| sample.time_s >= time_s);
    Some(sample?.batteries[0].commanded_power?.0 / 1_000)
}

#[test]
fn lapsed_hold_takes_over_from_the_offsets() {
    let history = build_lapsed_hold().assert_rules_hold();
    assert!(get_command_kw(&history, 17.0) >= Some(500));
    for time_s in [26.0, 39.0] {
        assert_eq!(get_command_kw(&history, time_s), Some(-400));
    }
}

#[test]
fn lapsed_hold_does_not_resume_after_a_setpoint_a_stop_or_a_hand_back_that_its_gateway_has_missed()
{
    let short_setpoint = Command::Setpoint {
        power: Power(-300_000),
        hold_s: 2.0,
    };
    for commands in [
        &[short_setpoint][..],
        &[Command::Stop, Command::Release],
        &[Command::HandBack],
    ] {
        let mut script = build_lapsed_hold();
        if commands == [Command::HandBack] {
            for (_, step) in &mut script.0.steps {
                if let Step::StartClient(client) = step {
                    client.is_remote = client.is_offset;
                }
            }
        }
        for (time_s, command) in [7.0, 9.0].into_iter().zip(commands) {
            script.add_command(time_s, *command, &[0, 1], 0);
        }
        let history = script.assert_rules_hold();
        assert_eq!(get_command_kw(&history, 39.0), Some(599), "{commands:?}");
    }
}

#[test]
fn offset_does_not_wait_after_a_blackout_unless_the_newest_setpoint_was_plain() {
    for is_offset in [true, false] {
        let mut script = Script::new(3, 16.0);
        if is_offset {
            script.add_offset(1.0, 400, &[0, 1, 2]);
        } else {
            script.add_command(1.0, build_setpoint(400), &[0, 1, 2], 0);
        }
        let nodes = Vec::from_iter((0..6).map(NodeId).chain(list_gateway_ids(&[0, 1, 2])));
        script.add_fault(FaultAction::Kill, &[], [3.0, 4.5], None);
        script.0.scenario.faults[0].nodes.clone_from(&nodes);
        script.0.steps.push((4.0, Step::Reboot(nodes)));
        script.add_offset(6.9, 500, &[0, 1, 2]);
        let history = script.assert_rules_hold();
        let expected_kw = if is_offset { 500 } else { 400 };
        assert_eq!(get_command_kw(&history, 15.0), Some(expected_kw));
    }
}
