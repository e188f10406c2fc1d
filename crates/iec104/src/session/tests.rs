use super::*;
use crate::points::Snapshot;
use rand::{Rng, SeedableRng};

/// 2027-01-15T08:00:00Z.
const WALL_TIME_MS: i64 = 1_800_000_000_000;

fn build_options(requires_selection: bool) -> StationOptions {
    StationOptions {
        listen: ([127, 0, 0, 1], 0).into(),
        metrics_address: None,
        common_address: 1,
        allowed_peers: Vec::new(),
        hold: Duration::from_secs(30),
        max_command_age: Duration::from_secs(5),
        requires_selection,
        has_time_tags: false,
    }
}

fn build_request(type_id: u8, cause: u8, address: u8, elements: &[u8]) -> Asdu {
    Asdu::decode(&[&[type_id, 1, cause, 0, 1, 0, address, 0, 0], elements].concat()).unwrap()
}

fn build_setpoint(cause: u8, power_mw: f32, qualifier: u8) -> Asdu {
    build_request(
        type_id::C_SE_NC_1,
        cause,
        1,
        &[&power_mw.to_le_bytes()[..], &[qualifier]].concat(),
    )
}

/// Returns the action for the last request. Each has its time in seconds.
fn handle_requests(options: &StationOptions, requests: &[(u64, Asdu)]) -> Action {
    let (mut session, points) = (
        Session::new(options),
        Snapshot::default().list_points(Instant(0)),
    );
    let actions = requests.iter().map(|(time_s, request)| {
        session.handle_request(
            Instant(time_s * 1_000_000),
            WALL_TIME_MS,
            request.clone(),
            &points,
        )
    });
    actions.collect::<Vec<_>>().pop().unwrap()
}

#[test]
fn execution_must_match_a_selection_that_is_still_active() {
    let select = |power_mw| (0, build_setpoint(cause::ACTIVATION, power_mw, SELECT_FLAG));
    let deselect = (0, build_setpoint(cause::DEACTIVATION, 1.0, SELECT_FLAG));
    let mut malformed = select(1.0);
    malformed.1.objects.push(0);
    let execute = |time_s, power_mw| (time_s, build_setpoint(cause::ACTIVATION, power_mw, 0));
    for (requests, is_executed, is_executed_if_required) in [
        (vec![execute(0, 1.0)], true, false),
        (vec![select(1.0), execute(9, 1.0)], true, true),
        (
            vec![select(1.0), execute(0, 1.0), execute(0, 2.0)],
            true,
            false,
        ),
        (vec![select(1.0), execute(10, 1.0)], false, false),
        (vec![select(1.0), execute(0, 3.0)], false, false),
        (vec![select(1.0), deselect, execute(0, 1.0)], false, false),
        (vec![malformed, execute(0, 1.0)], false, false),
        (vec![select(f32::NAN), execute(0, 1.0)], false, false),
    ] {
        for (is_required, expected) in [(false, is_executed), (true, is_executed_if_required)] {
            let action = handle_requests(&build_options(is_required), &requests);
            assert_eq!(
                matches!(action, Action::Execute(..)),
                expected,
                "{requests:?}"
            );
        }
    }
}

#[test]
fn time_tag_must_be_within_the_age_limit_on_the_clock_of_the_master() {
    let encode_time = |hour, minute, second: u16| {
        let [low, high] = (second * 1000).to_le_bytes();
        [low, high, minute, hour, 15, 1, 27]
    };
    for (master_hour, time_tag, is_executed) in [
        (None, encode_time(7, 59, 55), true),
        (None, encode_time(7, 59, 54), false),
        (None, encode_time(8, 0, 6), false),
        (None, encode_time(8, 0x80, 0), false),
        (None, encode_time(9, 0, 0), false),
        (Some(9), encode_time(9, 0, 0), true),
    ] {
        let synchronization = master_hour.map(|hour| {
            build_request(
                type_id::C_CS_NA_1,
                cause::ACTIVATION,
                0,
                &encode_time(hour, 0, 0),
            )
        });
        let elements = [&2_f32.to_le_bytes()[..], &[0], &time_tag].concat();
        let command = build_request(type_id::C_SE_TC_1, cause::ACTIVATION, 1, &elements);
        let requests = synchronization.into_iter().chain([command.clone()]);
        let action = handle_requests(
            &build_options(false),
            &Vec::from_iter(requests.map(|request| (0, request))),
        );
        let execution = Action::Execute(Command::Setpoint(Power(2_000_000)), command);
        assert_eq!(action == execution, is_executed, "{time_tag:?}");
    }
}

#[test]
fn step_of_the_wall_clock_does_not_move_the_synchronized_clock() {
    let encode_time = |minute| [0, 0, minute, 8, 15, 1, 27];
    let options = build_options(false);
    let mut session = Session::new(&options);
    let synchronization = build_request(type_id::C_CS_NA_1, cause::ACTIVATION, 0, &encode_time(0));
    session.handle_request(Instant(0), WALL_TIME_MS, synchronization, &[]);
    // A minute passes, and the wall clock steps back by as much.
    for (minute, is_executed) in [(1, true), (0, false)] {
        let elements = [&[1][..], &encode_time(minute)].concat();
        let stop = build_request(type_id::C_SC_TA_1, cause::ACTIVATION, 11, &elements);
        let action = session.handle_request(Instant(60_000_000), WALL_TIME_MS, stop, &[]);
        assert_eq!(
            matches!(action, Action::Execute(..)),
            is_executed,
            "{action:?}"
        );
    }
}

#[test]
fn delay_of_a_synchronization_is_not_taken_for_a_clock_offset() {
    let encode_time = |hour, second: u16| {
        let [low, high] = (second * 1000).to_le_bytes();
        [low, high, 0, hour, 15, 1, 27]
    };
    let options = build_options(false);
    // The synchronization is sent at second 0 and arrives at second 10. The station's hour is 8.
    for (stall_ms, master_hour, is_stop, tag_second, is_executed) in [
        (9_600, 8, false, 0, false),
        (9_600, 8, false, 10, true),
        (9_600, 9, false, 0, false),
        (9_600, 9, true, 0, true),
        (9_600, 9, false, 10, true),
        (9_600, 9, false, 17, false),
        (0, 8, true, 10, true),
    ] {
        let mut session = Session::new(&options);
        session.stall = Duration::from_millis(stall_ms);
        let mut send_request = |type_id, address, value: &[u8], second| {
            let elements = [value, &encode_time(master_hour, second)].concat();
            let request = build_request(type_id, cause::ACTIVATION, address, &elements);
            session.handle_request(Instant(0), WALL_TIME_MS + 10_000, request, &[])
        };
        send_request(type_id::C_CS_NA_1, 0, &[], 0);
        let action = if is_stop {
            send_request(type_id::C_SC_TA_1, 11, &[1], tag_second)
        } else {
            send_request(type_id::C_SE_TC_1, 1, &[0; 5], tag_second)
        };
        assert_eq!(
            matches!(action, Action::Execute(..)),
            is_executed,
            "{action:?}"
        );
    }
}

#[test]
fn invalid_request_is_mirrored_with_the_cause_of_its_refusal() {
    let setpoint = build_setpoint(cause::ACTIVATION, 1.0, 0);
    for (request, expected_cause) in [
        (
            build_request(46, cause::ACTIVATION, 1, &[1]),
            cause::UNKNOWN_TYPE,
        ),
        (
            build_setpoint(cause::SPONTANEOUS, 1.0, 0),
            cause::UNKNOWN_CAUSE,
        ),
        (
            Asdu {
                is_negative: true,
                ..setpoint.clone()
            },
            cause::UNKNOWN_CAUSE,
        ),
        (
            Asdu {
                common_address: 0xffff,
                ..setpoint.clone()
            },
            cause::UNKNOWN_COMMON_ADDRESS,
        ),
        (
            build_request(type_id::C_SE_NC_1, cause::ACTIVATION, 3, &[0; 5]),
            cause::UNKNOWN_OBJECT_ADDRESS,
        ),
        (
            Asdu {
                is_test: true,
                ..setpoint
            },
            cause::ACTIVATION_CONFIRMATION,
        ),
        (
            build_request(type_id::C_SC_NA_1, cause::ACTIVATION, 11, &[0]),
            cause::ACTIVATION_CONFIRMATION,
        ),
    ] {
        let action = handle_requests(&build_options(false), &[(0, request.clone())]);
        let Action::Refuse(reply, _) = action else {
            panic!("{request:?} gives {action:?}");
        };
        assert_eq!(reply, request.build_reply(expected_cause, true));
    }
}

#[test]
fn random_requests_never_panic_and_execute_only_at_the_command_addresses() {
    let (options, points) = (
        build_options(false),
        Snapshot::default().list_points(Instant(0)),
    );
    let (mut session, mut rng) = (
        Session::new(&options),
        rand_chacha::ChaCha8Rng::seed_from_u64(1),
    );
    let mut execution_count = 0;
    for _ in 0..200_000 {
        let type_id = [45, 50, 58, 63, 100, 102, 103, 107][rng.random_range(0..8)];
        let elements = Vec::from_iter((0..rng.random_range(0..14)).map(|_| rng.random::<u8>()));
        let address = [0, 1, 11, 101][rng.random_range(0..4)];
        let request = build_request(type_id, rng.random_range(5..9), address, &elements);
        if let Action::Execute(..) =
            session.handle_request(Instant(0), WALL_TIME_MS, request, &points)
        {
            assert!(matches!((type_id, address), (50 | 63, 1) | (45 | 58, 11)));
            execution_count += 1;
        }
    }
    assert!(execution_count > 0);
}

#[test]
fn master_that_reads_late_and_confirms_its_clock_sends_current_setpoints() {
    let (mut clock, stall) = (MasterClock::default(), Duration::from_secs(7));
    clock.apply_synchronization(Instant(0), WALL_TIME_MS, WALL_TIME_MS, stall);
    assert_eq!(
        clock.estimate_age_ms(Instant(0), WALL_TIME_MS, WALL_TIME_MS, stall),
        0
    );
}
