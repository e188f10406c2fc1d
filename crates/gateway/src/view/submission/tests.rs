use super::*;
use crate::view::tests::build_stops;
use crate::view::{OrderServices, VerifiedRequest};
use nexbridge_api::{AnchorRequest, HandBackRequest, OperatorRequest, StopRequest};
use nexbridge_commands::{
    AnchorOrder, BaselineService, HandBack, MAX_STOP_COUNT, OrderId, Release, StopOrder,
    StopService,
};
use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest, build_setpoint};
use nexbridge_protocol::{ClockReading, CommandState};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{GatewaySet, MeshTime, NodeId, Power, RoundReport, ServiceEvent};
use rand::SeedableRng;
use serde_json::json;

const ERA: u64 = MeshTime::PROVISIONAL_ERA + 2;
const FLEET_TIME: FleetTime = FleetTime(1_800_000_000_000);
/// The gateway has run for 10 s.
const NOW: Instant = Instant(10_000_000);

/// Gateway g0 of three, without links. At `NOW` it is 100 s into its era, and the fleet time is `FLEET_TIME`.
struct Gateway {
    view: FleetView,
    node: Node,
    stops: StopService,
    baseline: BaselineService,
    now: Instant,
}

impl Gateway {
    fn start(era: u64) -> Self {
        let mut manifest = build_manifest(1);
        manifest.parameters.gateway_keys = vec![OPERATOR_SECRET.derive_public_keys().signing; 3];
        let manifest = (manifest.build_node_manifest(NodeId::from_gateway_index(0))).unwrap();
        let mut view = FleetView::new(Instant(0), FLEET_TIME, &manifest, Vec::new());
        let rng = rand::rngs::StdRng::seed_from_u64(0);
        let mut node = Node::new(
            NOW - Duration::from_secs(1),
            manifest,
            &OPERATOR_SECRET,
            rng,
        )
        .unwrap();
        let reading = ClockReading {
            wall_time: FLEET_TIME,
            boot_id: 1,
            uptime_ms: 0,
            is_synchronized: false,
        };
        let time_ms = MeshTime::from_era(era).0 + 100_000;
        let utc = json!({"lag_ms": time_ms - FLEET_TIME.0, "anchor_version": 1});
        let mesh = json!({"time": time_ms, "utc": utc});
        let saved = json!({"fleet_time": FLEET_TIME, "reading": reading, "mesh": mesh});
        node.restore_clock(serde_json::from_value(saved).unwrap());
        node.handle_clock_reading(NOW, reading);
        view.synchronize_node(NOW, &node, FLEET_TIME);
        Self {
            baseline: BaselineService::new(node.get_manifest(), Default::default()),
            stops: StopService::new(&view.parameters, Default::default(), Some(OPERATOR_SECRET)),
            view,
            node,
            now: NOW,
        }
    }

    fn handle_round(&mut self, gateway_mask: u16, age_ms: u64) {
        let report = RoundReport {
            age: Duration::from_millis(age_ms),
            gateways: GatewaySet(gateway_mask),
            ..RoundReport::default()
        };
        self.view
            .handle_event(self.now, &ServiceEvent::Round(report));
    }

    fn get_time_ms(&self) -> u64 {
        self.node.get_mesh_time(self.now).unwrap().0
    }

    /// Returns a setpoint that is issued now, and was given `age_ms` ago.
    fn build_setpoint(&self, age_ms: i64) -> Setpoint {
        let time_ms = self.get_time_ms();
        build_setpoint(time_ms.saturating_add_signed(-age_ms) * 1000, time_ms)
    }

    fn submit_setpoint(&mut self, setpoint: &Setpoint) -> Result<SetpointTimes, RefusalCode> {
        let signed = Signed::new(setpoint.clone(), &OPERATOR_SECRET);
        let outcome =
            (self.view).submit_setpoint(self.now, &mut self.node, FLEET_TIME, signed, true);
        outcome
            .map(|(times, _)| times)
            .map_err(|refusal| refusal.code)
    }

    fn find_refusal(&mut self, setpoint: &Setpoint) -> Option<RefusalCode> {
        self.submit_setpoint(setpoint).err()
    }

    fn set_fleet_time(&mut self, age_ms: u64, fleet_time: FleetTime) -> Option<RefusalCode> {
        let parameters = self.view.parameters.clone();
        let order = AnchorOrder {
            fleet_id: parameters.fleet_id,
            mesh_time: MeshTime(self.get_time_ms() - age_ms),
            fleet_time,
            operator_key: parameters.operator_keys[0],
        };
        let outcome = self.submit_order::<AnchorRequest>(order);
        self.node.handle_timeout(self.now);
        self.view.synchronize_node(self.now, &self.node, FLEET_TIME);
        outcome.err()
    }

    fn submit_order<R: OperatorRequest>(&mut self, order: R::Order) -> Result<(), RefusalCode> {
        let body = serde_json::to_vec(&R::from(&Signed::new(order, &OPERATOR_SECRET))).unwrap();
        let outcome =
            VerifiedRequest::parse(R::PATH, &body, &self.view.parameters).and_then(|request| {
                (self.view).handle_request(
                    self.now,
                    &mut self.node,
                    FLEET_TIME,
                    OrderServices {
                        stops: &mut self.stops,
                        baseline: &mut self.baseline,
                    },
                    request,
                )
            });
        outcome.map(drop).map_err(|refusal| refusal.code)
    }
}

#[test]
fn setpoint_must_be_recent_and_not_ahead() {
    for (rank_lead_ms, issue_lead_ms, expected) in [
        (300, 300, None),
        (-50_000, -2_000, None),
        (301, 0, Some(RefusalCode::StaleTime)),
        (0, 301, Some(RefusalCode::StaleTime)),
        (-50_000, -2_001, Some(RefusalCode::StaleTime)),
    ] {
        let mut gateway = Gateway::start(ERA);
        let setpoint = Setpoint {
            issued_at_ms: gateway.get_time_ms().saturating_add_signed(issue_lead_ms),
            ..gateway.build_setpoint(-rank_lead_ms)
        };
        assert_eq!(gateway.find_refusal(&setpoint), expected, "{setpoint:?}");
    }
}

#[test]
fn gateway_takes_nothing_that_was_issued_before_its_start() {
    let mut gateway = Gateway::start(ERA);
    let replay = gateway.build_setpoint(0);
    gateway.view.started_at = NOW + Duration::from_millis(5);
    gateway.now += Duration::from_millis(25);
    assert_eq!(gateway.find_refusal(&replay), Some(RefusalCode::StaleTime));
}

#[test]
fn later_command_wins_whichever_arrives_first_and_only_it_is_renewed() {
    let mut gateway = Gateway::start(ERA);
    let [earlier, later] = [9_000, 8_000].map(|age_ms| gateway.build_setpoint(age_ms));
    assert_eq!(gateway.find_refusal(&later), None);
    gateway.now += Duration::from_secs(3);
    let issued_at_ms = gateway.get_time_ms();
    let renew = |setpoint: &Setpoint, power| Setpoint {
        issued_at_ms,
        power,
        ..setpoint.clone()
    };
    for (renewal, expected) in [
        (
            renew(&earlier, earlier.power),
            Some(RefusalCode::StaleSequence),
        ),
        (renew(&later, Power(7)), Some(RefusalCode::StaleSequence)),
        (renew(&later, later.power), None),
    ] {
        assert_eq!(gateway.find_refusal(&renewal), expected, "{renewal:?}");
    }
    let setpoint = gateway.view.build_status(gateway.now).setpoint.unwrap();
    assert_eq!(setpoint.expires_in_ms, 10_000);
}

#[test]
fn only_the_newest_command_of_an_earlier_era_goes_on() {
    let stored_rank = MeshTime::from_era(ERA - 1).to_rank() + 5_000;
    let era_start_rank = MeshTime::from_era(ERA).to_rank();
    let (stale, unavailable) = (RefusalCode::StaleSequence, RefusalCode::Unavailable);
    for (sequence, verified_era, expected) in [
        (stored_rank - 1, ERA, Some(stale)),
        (stored_rank, ERA, None),
        (stored_rank, ERA - 1, Some(unavailable)),
        (era_start_rank - 1, ERA, Some(stale)),
        (era_start_rank, ERA - 1, None),
    ] {
        let mut gateway = Gateway::start(ERA);
        gateway.node.restore_command_state(CommandState {
            confirmed_rank: stored_rank,
            verified_era,
            ..Default::default()
        });
        let setpoint = Setpoint {
            sequence,
            ..gateway.build_setpoint(0)
        };
        assert_eq!(gateway.find_refusal(&setpoint), expected, "{sequence}");
    }
}

#[test]
fn provisional_time_takes_a_setpoint_only_for_a_named_quorum_that_is_present() {
    for (present_mask, mask, expected) in [
        (0b111, 0b111, Some(RefusalCode::Unavailable)),
        (0b001, 0b011, Some(RefusalCode::Unavailable)),
        (0b001, 0b001, None),
    ] {
        let mut gateway = Gateway::start(MeshTime::PROVISIONAL_ERA);
        gateway.handle_round(present_mask, 0);
        let setpoint = Setpoint {
            gateways: GatewaySet(mask),
            ..gateway.build_setpoint(0)
        };
        assert_eq!(gateway.find_refusal(&setpoint), expected, "{mask:b}");
    }
}

#[test]
fn hold_in_fleet_time_outlasts_a_new_anchor_and_outranks_no_later_command() {
    for step_ms in [3_600_000, -3_600_000] {
        let mut gateway = Gateway::start(ERA);
        gateway.handle_round(0b111, 0);
        let sequence = FLEET_TIME.0 * 1000;
        assert_eq!(
            gateway.find_refusal(&build_setpoint(sequence, FLEET_TIME.0)),
            None
        );
        let fleet_time = FleetTime(FLEET_TIME.0.saturating_add_signed(step_ms));
        assert_eq!(gateway.set_fleet_time(0, fleet_time), None);
        assert_eq!(gateway.view.build_status(NOW).commanded_w, 1_000);
        gateway.now += Duration::from_secs(1);
        let renewal = build_setpoint(sequence + 1, fleet_time.0 + 1_000);
        assert_eq!(gateway.find_refusal(&renewal), None);
        let status = gateway.view.build_status(gateway.now);
        assert_eq!(status.highest_sequence, fleet_time.0 * 1000 + 1);
        assert_eq!(gateway.find_refusal(&gateway.build_setpoint(0)), None);
        gateway.now += Duration::from_secs(1);
        let renewal = build_setpoint(sequence + 2, fleet_time.0 + 2_000);
        assert!(gateway.find_refusal(&renewal).is_some());
    }
}

#[test]
fn step_back_raises_an_alarm_until_the_fleet_time_has_caught_up() {
    let mut gateway = Gateway::start(ERA);
    gateway.handle_round(0b111, 0);
    let fleet_time = FleetTime(FLEET_TIME.0 - 60_000);
    let corrected_reading = ClockReading {
        wall_time: fleet_time,
        boot_id: 1,
        uptime_ms: 0,
        is_synchronized: false,
    };
    gateway.node.handle_clock_reading(NOW, corrected_reading);
    assert_eq!(gateway.set_fleet_time(0, fleet_time), None);
    let outcomes = [0, 50, 60].map(|elapsed_s| {
        let status = (gateway.view).build_status(NOW + Duration::from_secs(elapsed_s));
        (status.alarms.iter()).any(|alarm| alarm.message.contains("no settlement interval ends"))
    });
    assert_eq!(outcomes, [true, true, false]);
}

#[test]
fn superseded_hold_in_fleet_time_stays_refused_after_a_step_back() {
    let mut gateway = Gateway::start(ERA);
    gateway.handle_round(0b111, 0);
    let sequence = (FLEET_TIME.0 - 10_000) * 1000;
    let hold = build_setpoint(sequence, FLEET_TIME.0);
    assert_eq!(gateway.find_refusal(&hold), None);
    assert_eq!(gateway.find_refusal(&gateway.build_setpoint(4_000)), None);
    let renewal = build_setpoint(sequence + 1, FLEET_TIME.0);
    assert_eq!(
        gateway.find_refusal(&renewal),
        Some(RefusalCode::StaleSequence)
    );

    let fleet_time = FleetTime(FLEET_TIME.0 - 8_000);
    assert_eq!(gateway.set_fleet_time(0, fleet_time), None);
    assert_eq!(gateway.view.build_status(NOW).fleet_time_ms, fleet_time.0);
    let renewal = build_setpoint(sequence + 2, fleet_time.0);
    assert!(
        gateway.find_refusal(&renewal).is_some(),
        "the superseded hold is accepted"
    );

    gateway.now += Duration::from_secs(1);
    let time_ms = fleet_time.0 + 1_000;
    let new_hold = build_setpoint(time_ms * 1000, time_ms);
    assert_eq!(gateway.find_refusal(&new_hold), None);
    gateway.now += Duration::from_secs(3);
    let renewal = build_setpoint(time_ms * 1000 + 1, time_ms + 3_000);
    assert_eq!(gateway.find_refusal(&renewal), None);
}

#[test]
fn manual_setpoint_locks_out_remote_ones_until_a_later_hand_back() {
    let mut gateway = Gateway::start(ERA);
    let build_remote = |gateway: &Gateway, age_ms| Setpoint {
        is_remote: true,
        ..gateway.build_setpoint(age_ms)
    };
    assert_eq!(gateway.find_refusal(&build_remote(&gateway, 9_000)), None);
    assert_eq!(gateway.find_refusal(&gateway.build_setpoint(8_000)), None);
    for (age_ms, expected_hand_back, expected_setpoint) in [
        (
            8_500,
            Some(RefusalCode::StaleSequence),
            Some(RefusalCode::ManualControl),
        ),
        (
            -301,
            Some(RefusalCode::StaleTime),
            Some(RefusalCode::ManualControl),
        ),
        (7_000, None, None),
    ] {
        let Setpoint {
            fleet_id,
            sequence,
            operator_key,
            ..
        } = gateway.build_setpoint(age_ms);
        let outcome = gateway.submit_order::<HandBackRequest>(HandBack {
            fleet_id,
            sequence,
            operator_key,
        });
        assert_eq!(outcome.err(), expected_hand_back);
        assert_eq!(
            gateway.find_refusal(&build_remote(&gateway, 0)),
            expected_setpoint
        );
    }
}

#[test]
fn anchor_needs_a_majority_a_current_mesh_time_and_a_plausible_date() {
    for (mask, age_ms, fleet_time_ms, expected) in [
        (
            0b001,
            0,
            FLEET_TIME.0 + 9_000,
            Some(RefusalCode::Unavailable),
        ),
        (
            0b011,
            2_001,
            FLEET_TIME.0 + 9_000,
            Some(RefusalCode::StaleTime),
        ),
        (
            0b011,
            0,
            FLEET_TIME.0 * 1_000,
            Some(RefusalCode::InvalidRequest),
        ),
        (
            0b011,
            0,
            FLEET_TIME.0 / 1_000,
            Some(RefusalCode::InvalidRequest),
        ),
        (0b011, 1_000, FLEET_TIME.0 + 9_000, None),
    ] {
        let mut gateway = Gateway::start(ERA);
        gateway.handle_round(mask, 0);
        assert_eq!(
            gateway.set_fleet_time(age_ms, FleetTime(fleet_time_ms)),
            expected
        );
        let step_ms = gateway.view.get_fleet_time(NOW).0 - FLEET_TIME.0;
        assert_eq!(step_ms, if expected.is_none() { 10_000 } else { 0 });
    }
}

#[test]
fn copy_of_a_setpoint_that_has_just_expired_is_acknowledged_like_the_first() {
    let mut gateway = Gateway::start(ERA);
    let setpoint = Setpoint {
        lifetime_ms: 5,
        ..gateway.build_setpoint(0)
    };
    for (delay_ms, is_stopped, expected) in [
        (0, false, None),
        (20, false, None),
        (30, true, Some(RefusalCode::Stopped)),
        (2_001, false, Some(RefusalCode::StaleTime)),
    ] {
        gateway.now = NOW + Duration::from_millis(delay_ms);
        gateway
            .view
            .set_stops(gateway.now, build_stops(is_stopped.then_some(0), 0));
        assert_eq!(gateway.find_refusal(&setpoint), expected);
    }
}

#[test]
fn gateway_takes_a_stop_from_any_clock_until_it_holds_the_most_that_a_release_can_name() {
    let mut gateway = Gateway::start(MeshTime::PROVISIONAL_ERA);
    let parameters = gateway.view.parameters.clone();
    let mut submit_stop = |sequence, issued_at_ms, is_stopped| {
        let stop = StopOrder {
            fleet_id: parameters.fleet_id,
            sequence,
            is_stopped,
            issued_at: FleetTime(issued_at_ms),
            operator_key: parameters.operator_keys[0],
        };
        gateway.submit_order::<StopRequest>(stop)
    };
    assert_eq!(
        submit_stop(1, FLEET_TIME.0, false),
        Err(RefusalCode::InvalidRequest)
    );
    for index in 0..MAX_STOP_COUNT as u64 {
        let time_ms = [0, FLEET_TIME.0, u64::MAX][index as usize % 3];
        assert_eq!(submit_stop(u64::MAX - index, time_ms, true), Ok(()));
    }
    assert_eq!(submit_stop(u64::MAX, 0, true), Ok(()), "a repetition");
    assert_eq!(
        submit_stop(1, FLEET_TIME.0, true),
        Err(RefusalCode::Stopped)
    );
}

/// The gateway has taken a setpoint, if it could, and then a stop. The release was given `delay_ms` after that setpoint.
fn find_release_refusal(era: u64, delay_ms: u64) -> Option<RefusalCode> {
    let mut gateway = Gateway::start(era);
    let setpoint = gateway.build_setpoint(1_000);
    gateway.find_refusal(&setpoint);
    gateway.view.set_stops(NOW, build_stops(Some(0), 0));
    let release = Release {
        fleet_id: setpoint.fleet_id,
        sequence: setpoint.sequence + delay_ms * 1000,
        stop_ids: vec![OrderId([1; 16])],
        operator_key: setpoint.operator_key,
    };
    let outcome = gateway
        .view
        .build_submission_context(NOW)
        .check_release(&release);
    outcome.err().map(|refusal| refusal.code)
}

#[test]
fn release_must_follow_every_setpoint_and_not_be_ahead() {
    assert_eq!(
        [0, 1, 1_301].map(|delay_ms| find_release_refusal(ERA, delay_ms)),
        [
            Some(RefusalCode::StaleSequence),
            None,
            Some(RefusalCode::StaleTime)
        ]
    );
}

/// A known issue: a provisional rank would void none of the setpoints that the other gateways hold.
#[test]
#[should_panic(expected = "it takes no release")]
fn gateway_without_a_majority_takes_a_release_after_a_blackout() {
    let refusal = find_release_refusal(MeshTime::PROVISIONAL_ERA, 1_000);
    assert_eq!(refusal, None, "it takes no release");
}

#[test]
fn refusal_names_the_key_of_the_stop_or_else_of_the_highest_rank() {
    let mut gateway = Gateway::start(ERA);
    let (setpoint, order_key) = (gateway.build_setpoint(0), SignerKey([7; 32]));
    gateway.submit_setpoint(&setpoint).unwrap();
    for (is_stopped, expected_key) in [(true, order_key), (false, setpoint.operator_key)] {
        gateway
            .view
            .set_stops(NOW, build_stops(is_stopped.then_some(0), 2));
        let context = gateway.view.build_submission_context(NOW);
        let refusal = context.complete_refusal(Refusal::new(RefusalCode::Stopped, ""));
        assert_eq!(
            refusal.superseding_key,
            Some(hex::encode(expected_key.0).into())
        );
    }
}

#[test]
fn gateways_must_be_those_of_the_manifest_or_an_explicit_subset() {
    let gateway = Gateway::start(ERA);
    for (mask, is_override, is_accepted) in [
        (0b111, false, true),
        (0b011, false, false),
        (0b011, true, true),
        (0b1011, false, false),
        (0xffff, true, false),
    ] {
        let outcome = (gateway.view.build_submission_context(NOW))
            .check_gateways(GatewaySet(mask), is_override);
        assert_eq!(outcome.is_ok(), is_accepted, "{mask:b}");
    }
}

#[test]
fn delivery_needs_evidence_from_after_the_submission_and_every_unexpired_quorum() {
    for (masks, present_mask, round_age_ms, expected) in [
        (&[0b111][..], 0b111, 600, None),
        (&[0b111], 0b111, 400, Some(true)),
        (&[0b111], 0b001, 400, Some(false)),
        (&[0b001], 0b001, 600, Some(true)),
        (&[0b111, 0b001], 0b001, 400, Some(false)),
    ] {
        let mut gateway = Gateway::start(ERA);
        let submit_setpoint = |(lead_ms, mask): (i64, &u16)| {
            let setpoint = Setpoint {
                gateways: GatewaySet(*mask),
                ..gateway.build_setpoint(-lead_ms)
            };
            gateway.submit_setpoint(&setpoint).unwrap()
        };
        let times = Vec::from_iter((0..).zip(masks).map(submit_setpoint));
        gateway.now += Duration::from_millis(500);
        gateway.handle_round(present_mask, round_age_ms);
        let context = gateway.view.build_submission_context(gateway.now);
        let delivery = context.check_delivery(&gateway.node, times[masks.len() - 1], NOW);
        assert_eq!(delivery, expected, "{masks:?} with {present_mask:b}");
    }
}

#[test]
fn superseded_hold_stays_refused_after_a_step_back_and_a_later_step_forward() {
    let mut gateway = Gateway::start(ERA);
    gateway.handle_round(0b111, 0);
    let sequence = (FLEET_TIME.0 - 10_000) * 1000;
    assert_eq!(
        gateway.find_refusal(&build_setpoint(sequence, FLEET_TIME.0)),
        None
    );
    assert_eq!(gateway.find_refusal(&gateway.build_setpoint(4_000)), None);
    assert_eq!(
        gateway.set_fleet_time(0, FleetTime(FLEET_TIME.0 - 20_000)),
        None
    );
    for _ in 0..25 {
        gateway.now += Duration::from_secs(1);
        gateway.node.handle_timeout(gateway.now);
    }
    gateway
        .view
        .synchronize_node(gateway.now, &gateway.node, FLEET_TIME);
    let time_ms = FLEET_TIME.0 + 5_000;
    assert_eq!(
        gateway.find_refusal(&build_setpoint(sequence + 1, time_ms)),
        Some(RefusalCode::StaleSequence)
    );
    gateway.handle_round(0b111, 0);
    assert_eq!(gateway.set_fleet_time(0, FleetTime(time_ms + 3_000)), None);
    gateway.now += Duration::from_secs(1);
    gateway.node.handle_timeout(gateway.now);
    gateway
        .view
        .synchronize_node(gateway.now, &gateway.node, FLEET_TIME);
    assert!(
        gateway
            .find_refusal(&build_setpoint(sequence + 2, time_ms + 4_000))
            .is_some(),
        "the superseded hold is accepted"
    );
}
