//! Each rule fails on a history that breaks it, and passes on the nearest one that does not.

use super::*;
use crate::commands::history::{BatterySample, KeyRecord};
use nexbridge_scenario::Fault;
use nexbridge_types::NodeId;

const POWER: Power = Power(500_000);
const SETPOINT: Command = Command::Setpoint {
    power: POWER,
    hold_s: 60.0,
};
const OTHER_SETPOINT: Command = Command::Setpoint {
    power: Power(-500_000),
    hold_s: 8.0,
};
const NO_RULES: [&str; 0] = [];

/// A command that the only gateway delivers after 0.1 s.
fn build_record(command: Command, given_s: f64) -> CommandRecord {
    CommandRecord {
        command,
        key_index: 0,
        is_remote: false,
        is_offset: false,
        given_s,
        is_connected: true,
        outcome: Outcome::Delivered,
        answered_s: given_s + 0.1,
        delivered_s: given_s + 0.1,
        acknowledging_gateways: vec![NodeId::from_gateway_index(0)],
        delivering_gateways: vec![NodeId::from_gateway_index(0)],
    }
}

fn build_undelivered_record(command: Command, given_s: f64, outcome: Outcome) -> CommandRecord {
    CommandRecord {
        outcome,
        delivered_s: f64::INFINITY,
        is_connected: false,
        acknowledging_gateways: Vec::new(),
        delivering_gateways: Vec::new(),
        ..build_record(command, given_s)
    }
}

/// The removal of key 1 is confirmed at 5 s.
fn sign_with_removed_key(record: CommandRecord) -> CommandRecord {
    CommandRecord {
        key_index: 1,
        ..record
    }
}

#[derive(Clone, Copy, PartialEq)]
enum FleetState {
    Delivering,
    Idle,
    Stopped,
}
use FleetState::*;

fn build_history(commands: &[CommandRecord], time_s: f64, state: FleetState) -> History {
    let build_key = |removed_s| KeyRecord {
        added_s: 0.0,
        removal_signed_s: removed_s,
        removal_confirmed_s: removed_s,
    };
    let commanded_power = (state == Delivering).then_some(POWER);
    History {
        commands: commands.to_vec(),
        keys: vec![build_key(f64::INFINITY), build_key(5.0)],
        faults: Vec::new(),
        samples: vec![Sample {
            time_s,
            batteries: vec![BatterySample {
                site_id: NodeId(0),
                power: commanded_power.unwrap_or_default(),
                commanded_power,
            }],
            stopped_gateway_count: usize::from(state == Stopped),
            released_gateway_count: usize::from(state != Stopped),
            is_time_anchored: true,
        }],
    }
}

fn list_rule_names(history: &History) -> Vec<String> {
    let get_name = |violation: String| violation.split(':').next().unwrap().to_owned();
    check_history(history).into_iter().map(get_name).collect()
}

fn list_broken_rules(commands: &[CommandRecord], time_s: f64, state: FleetState) -> Vec<String> {
    list_rule_names(&build_history(commands, time_s, state))
}

#[test]
fn only_a_later_release_of_a_current_key_ends_a_delivered_stop() {
    let later_release = build_record(Command::Release, 12.0);
    for (release, expected) in [
        (later_release.clone(), &[][..]),
        (build_record(Command::Release, 9.0), &["stop_holds"]),
        (sign_with_removed_key(later_release), &["stop_holds"]),
        (
            build_undelivered_record(Command::Release, 12.0, Outcome::Refused),
            &["stop_holds"],
        ),
    ] {
        let stop = build_record(Command::Stop, 10.0);
        let commands = [stop, release, build_record(SETPOINT, 13.0)];
        assert_eq!(list_broken_rules(&commands, 30.0, Delivering), expected);
        assert_eq!(list_broken_rules(&commands[..2], 30.0, Idle), expected);
    }
}

#[test]
fn stop_that_one_gateway_has_stored_must_hold_unless_its_disk_is_lost() {
    let stop = CommandRecord {
        acknowledging_gateways: vec![NodeId::from_gateway_index(0)],
        ..build_undelivered_record(Command::Stop, 10.0, Outcome::Unknown)
    };
    for (action, expected) in [
        (FaultAction::Kill, &["stop_holds"][..]),
        (FaultAction::Wipe, &[]),
    ] {
        let mut history = build_history(std::slice::from_ref(&stop), 40.0, Idle);
        history.faults.push(Fault {
            time_s: 12.0,
            action,
            nodes: stop.acknowledging_gateways.clone(),
            duration_s: Some(1.0),
            value: None,
        });
        assert_eq!(list_rule_names(&history), expected);
    }
}

#[test]
fn delivered_release_must_end_the_stops_that_it_saw_and_no_other() {
    let release = build_record(Command::Release, 12.0);
    for (stop, expected) in [
        (
            build_record(Command::Stop, 10.0),
            &["release_ends_stops"][..],
        ),
        (
            build_undelivered_record(Command::Stop, 10.0, Outcome::Unknown),
            &[],
        ),
        (
            build_undelivered_record(Command::Stop, 1.0, Outcome::Unknown),
            &["release_ends_stops"],
        ),
        (
            build_undelivered_record(Command::Stop, 20.0, Outcome::Refused),
            &["release_ends_stops"],
        ),
    ] {
        assert_eq!(
            list_broken_rules(&[stop, release.clone()], 30.0, Stopped),
            expected
        );
    }
}

#[test]
fn expired_refused_and_unauthorized_setpoints_must_not_be_delivered() {
    let setpoint = build_record(SETPOINT, 10.0);
    for (record, time_s, expected) in [
        (setpoint.clone(), 71.0, &[][..]),
        (setpoint.clone(), 73.0, &["expired_setpoint"]),
        (
            build_undelivered_record(SETPOINT, 10.0, Outcome::Unknown),
            11.0,
            &[],
        ),
        (
            build_undelivered_record(SETPOINT, 10.0, Outcome::Refused),
            11.0,
            &["refused_setpoint"],
        ),
        (sign_with_removed_key(setpoint), 11.0, &["removed_key"]),
    ] {
        assert_eq!(list_broken_rules(&[record], time_s, Delivering), expected);
    }
}

#[test]
fn setpoint_must_not_return_after_a_later_setpoint_or_a_stop_and_its_release() {
    let (setpoint, stop) = (
        build_record(SETPOINT, 10.0),
        build_record(Command::Stop, 9.0),
    );
    let release = build_record(Command::Release, 13.0);
    let superseded = &["superseded_setpoint"][..];
    for (others, expected) in [
        (vec![build_record(OTHER_SETPOINT, 10.1)], &[][..]),
        (vec![build_record(OTHER_SETPOINT, 10.3)], superseded),
        (vec![release.clone()], &[]),
        (vec![stop, release.clone()], superseded),
        (vec![build_record(Command::Stop, 11.0), release], superseded),
    ] {
        let commands = [vec![setpoint.clone()], others].concat();
        assert_eq!(list_broken_rules(&commands, 30.0, Delivering), expected);
    }
}

#[test]
fn calm_fleet_must_follow_a_fresh_setpoint_and_deliver_a_stop() {
    let setpoint = [build_record(SETPOINT, 10.0)];
    assert_eq!(list_broken_rules(&setpoint, 19.0, Idle), NO_RULES);
    let stop = CommandRecord {
        is_connected: true,
        ..build_undelivered_record(Command::Stop, 20.0, Outcome::Refused)
    };
    let mut history = build_history(&[setpoint[0].clone(), stop], 21.0, Idle);
    assert_eq!(
        list_rule_names(&history),
        ["setpoint_followed", "order_delivered"]
    );
    history.faults.push(Fault {
        time_s: 8.0,
        action: FaultAction::Partition,
        nodes: vec![NodeId(0)],
        duration_s: Some(1.0),
        value: None,
    });
    assert_eq!(list_rule_names(&history), NO_RULES);
}

#[test]
fn station_commands_nothing_from_a_manual_setpoint_until_a_later_hand_back() {
    let remote = CommandRecord {
        is_remote: true,
        ..build_record(SETPOINT, 20.0)
    };
    for (hand_back_s, delivering_rules, idle_rules) in [
        (9.0, &["manual_control"][..], &[][..]),
        (12.0, &[], &["setpoint_followed"]),
    ] {
        let commands = [
            build_record(OTHER_SETPOINT, 10.0),
            build_record(Command::HandBack, hand_back_s),
            remote.clone(),
        ];
        assert_eq!(
            list_broken_rules(&commands, 35.0, Delivering),
            delivering_rules
        );
        assert_eq!(list_broken_rules(&commands, 35.0, Idle), idle_rules);
    }
}

const SCHEDULE: Command = Command::Schedule { power: POWER };

#[test]
fn schedule_runs_until_a_stop_a_later_schedule_or_the_removal_of_its_key() {
    let schedule = build_record(SCHEDULE, 1.0);
    assert_eq!(
        list_broken_rules(std::slice::from_ref(&schedule), 30.0, Delivering),
        NO_RULES
    );
    assert_eq!(
        list_broken_rules(std::slice::from_ref(&schedule), 30.0, Idle),
        ["schedule_followed"]
    );
    let later = build_record(Command::Schedule { power: Power(1) }, 22.0);
    let [stop, release] = [
        build_record(Command::Stop, 10.0),
        build_record(Command::Release, 12.0),
    ];
    for commands in [
        vec![schedule.clone(), later],
        vec![schedule.clone(), stop, release],
        vec![sign_with_removed_key(schedule)],
        vec![build_undelivered_record(SCHEDULE, 1.0, Outcome::Refused)],
    ] {
        assert_eq!(
            list_broken_rules(&commands, 30.0, Delivering),
            ["ended_schedule"]
        );
        assert_eq!(list_broken_rules(&commands, 30.0, Idle), NO_RULES);
    }
}

#[test]
fn offset_adds_to_the_schedule_but_not_while_a_plain_setpoint_holds() {
    let schedule = build_record(
        Command::Schedule {
            power: Power(100_050),
        },
        1.0,
    );
    let build_offset = |hold_s| CommandRecord {
        is_offset: true,
        ..build_record(
            Command::Setpoint {
                power: Power(399_950),
                hold_s,
            },
            27.0,
        )
    };
    for (plain_s, hold_s, expected) in [
        (15.0, 60.0, &[][..]),
        (26.0, 60.0, &["overridden_offset"]),
        (15.0, 0.5, &["expired_setpoint"]),
    ] {
        let commands = [
            schedule.clone(),
            build_record(OTHER_SETPOINT, plain_s),
            build_offset(hold_s),
        ];
        assert_eq!(list_broken_rules(&commands, 30.0, Delivering), expected);
    }
}

#[test]
fn plain_setpoint_overrides_offsets_throughout_its_hold_unless_a_fault_is_recent() {
    let plain = Command::Setpoint {
        power: Power(-500_000),
        hold_s: 60.0,
    };
    let offset = CommandRecord {
        is_offset: true,
        ..build_record(SETPOINT, 14.0)
    };
    for (time_s, kill_s, is_broken) in [
        (50.0, None, true),
        (16.0, Some(12.0), true),
        (50.0, Some(12.0), true),
        (50.0, Some(40.0), false),
        (71.0, None, false),
    ] {
        let commands = [build_record(plain, 10.0), offset.clone()];
        let mut history = build_history(&commands, time_s, Delivering);
        history.faults.extend(kill_s.map(|time_s| Fault {
            time_s,
            action: FaultAction::Kill,
            nodes: vec![NodeId::from_gateway_index(0)],
            duration_s: Some(1.0),
            value: None,
        }));
        let expected = Vec::from_iter(is_broken.then_some("overridden_offset"));
        assert_eq!(list_rule_names(&history), expected, "at {time_s} s");
    }
}
