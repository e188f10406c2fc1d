//! Applies the rules of `nexbridge_commands` to the operator's requests.

use super::FleetView;
use nexbridge_commands::{Acknowledgement, Refusal, RefusalCode, SubmissionContext};
use nexbridge_protocol::{Node, SetpointError};
use nexbridge_types::{FleetTime, Instant, Setpoint, Signed};
use std::time::Duration;

impl FleetView {
    pub fn build_submission_context(&self, now: Instant) -> SubmissionContext<'_> {
        SubmissionContext {
            now,
            time: self.get_fleet_time(now),
            id: self.id,
            parameters: &self.parameters,
            admission: &self.admission,
            stops: &self.stops,
            has_fleet_time: self.has_fleet_time(now),
            fresh_report: self.get_fresh_report(now),
            round_age: self.round.as_ref().map(|round| round.get_age(now)),
        }
    }

    /// Gives an operator's setpoint to the node, unless `Admission` refuses it. `wall_time` is the
    /// wall clock at `now`: an earlier reading may predate a correction of the clock.
    pub fn submit_setpoint(
        &mut self,
        now: Instant,
        node: &mut Node,
        wall_time: FleetTime,
        signed: Signed<Setpoint>,
    ) -> Result<Acknowledgement, Refusal> {
        let setpoint = signed.value.clone();
        self.synchronize_node(now, node, wall_time);
        // The mesh often delivers another gateway's copy before the operator's own request arrives.
        let (rating, time) = (self.parameters.total_rating, self.get_fleet_time(now));
        let is_copy = (self.setpoint.as_ref()).is_some_and(|(newest, end)| {
            *newest == setpoint && (now < *end || self.admission.is_fresh_copy(newest, now, time))
        });
        if !is_copy {
            (self.admission).admit_setpoint(&setpoint, rating, now, time)?;
            node.submit_setpoint_at(now, Some(time), signed)
                .map_err(|error| {
                    let code = match error {
                        SetpointError::OutOfRange => RefusalCode::InvalidRequest,
                        SetpointError::Stale { .. } => RefusalCode::StaleSequence,
                        _ => RefusalCode::Forbidden,
                    };
                    Refusal::new(code, error.to_string())
                })?;
            self.synchronize_node(now, node, wall_time);
        }
        let lifetime = (self.setpoint.as_ref()).map_or(Duration::ZERO, |(_, end)| *end - now);
        Ok(Acknowledgement {
            expires_in_ms: lifetime.as_millis() as u64,
            ..self
                .build_submission_context(now)
                .build_acknowledgement(setpoint.sequence, setpoint.gateways)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::VerifiedOrder;
    use crate::view::tests::build_stops;
    use nexbridge_commands::{
        MAX_STOP_COUNT, OrderId, Release, SEQUENCE_STRIDE, StopOrder, StopService,
    };
    use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest, build_setpoint};
    use nexbridge_types::keys::SignerKey;
    use nexbridge_types::{GatewaySet, NodeId, RoundReport, ServiceEvent};
    use rand::SeedableRng;

    const TIME: FleetTime = FleetTime(100_000);

    /// Gateway g0 of three, without links.
    fn start_gateway() -> (FleetView, Node) {
        let manifest = build_manifest(1)
            .build_node_manifest(NodeId::from_gateway_index(0))
            .unwrap();
        let view = FleetView::new(Instant(0), TIME, &manifest, None, Vec::new());
        let rng = rand::rngs::StdRng::seed_from_u64(0);
        (
            view,
            Node::new(Instant(0), manifest, &OPERATOR_SECRET, rng).unwrap(),
        )
    }

    /// The command is recorded at 3,700 s, and 5 s later the time is corrected to `TIME`.
    #[test]
    fn command_keeps_its_age_when_the_fleet_time_steps_back() {
        let (now, sequence) = (Instant(5_000_000), 3_700_000_000);
        for (issued_at_ms, expected_ms) in [(3_700_000, 95_000), (90_000, 90_000)] {
            let (mut view, node) = start_gateway();
            view.synchronize_node(Instant(0), &node, FleetTime(3_700_000));
            let held = build_setpoint(sequence, issued_at_ms);
            (view.admission).update_watermark(Some(&held), &view.parameters, view.clock.0);
            view.synchronize_node(now, &node, TIME);
            let renewal = build_setpoint(sequence + 1, TIME.0);
            let rating = view.parameters.total_rating;
            let outcome = view.admission.admit_setpoint(&renewal, rating, now, TIME);
            assert_eq!(outcome.err().map(|refusal| refusal.code), None);
            assert_eq!(
                view.admission.get_highest_sequence_time(),
                Some(FleetTime(expected_ms))
            );
        }
    }

    /// A known issue: the release was given before the gateway's start, but its sequence is ahead.
    #[test]
    #[should_panic(expected = "it is dated at the start")]
    fn restart_does_not_date_a_release_that_is_dated_ahead() {
        let (mut view, _) = start_gateway();
        view.restore_stops(Instant(0), build_stops(None, 900_000_000), true);
        let given_at = view.admission.get_highest_sequence_time();
        assert!(
            given_at.is_some_and(|time| time < TIME),
            "it is dated at the start"
        );
    }

    #[test]
    fn slow_clock_does_not_date_a_release_before_the_setpoints_that_it_follows() {
        let ((mut view, node), now) = (start_gateway(), Instant(0));
        for time in [FleetTime(1_000), TIME, TIME] {
            view.synchronize_node(now, &node, time);
            view.set_stops(now, build_stops(None, 900_000_000));
        }
        assert_eq!(view.admission.get_highest_sequence_time(), Some(TIME));
    }

    #[test]
    fn gateway_without_the_fleet_time_takes_a_setpoint_only_with_its_quorum() {
        let (mut view, node) = start_gateway();
        let report = RoundReport {
            gateways: GatewaySet(0b001),
            ..RoundReport::default()
        };
        view.handle_event(Instant(0), &ServiceEvent::Round(report));
        let is_accepted = |mask| {
            view.build_submission_context(Instant(0))
                .check_setpoint_clock(&node, GatewaySet(mask))
                .is_ok()
        };
        assert_eq!([0b111, 0b001].map(is_accepted), [false, true]);
    }

    #[test]
    fn new_setpoint_needs_its_quorum_while_sequences_are_ahead() {
        let (mut view, _) = start_gateway();
        let report = RoundReport {
            gateways: GatewaySet(0b001),
            ..RoundReport::default()
        };
        view.handle_event(Instant(0), &ServiceEvent::Round(report));
        for (highest_sequence, step, mask, is_accepted) in [
            (900_000_000, SEQUENCE_STRIDE, 0b111, false),
            (900_000_000, SEQUENCE_STRIDE, 0b001, true),
            (900_000_000, 1, 0b111, true),
            (101_000_000, SEQUENCE_STRIDE, 0b111, true),
        ] {
            view.admission.stop.sequence = highest_sequence;
            let sequence = highest_sequence + step;
            let outcome = view
                .build_submission_context(Instant(0))
                .check_setpoint_order(sequence, GatewaySet(mask));
            assert_eq!(outcome.is_ok(), is_accepted, "{sequence}, {mask:b}");
        }
    }

    /// A known issue: the gateway's links have failed since its newest round.
    #[test]
    #[should_panic(expected = "it is accepted")]
    fn setpoint_in_an_unnoticed_partition_is_refused_while_sequences_are_ahead() {
        let (mut view, _) = start_gateway();
        let gateways = GatewaySet(0b111);
        let report = RoundReport {
            gateways,
            ..RoundReport::default()
        };
        view.handle_event(Instant(0), &ServiceEvent::Round(report));
        view.admission.stop.sequence = 900_000_000;
        let outcome = view
            .build_submission_context(Instant(500_000))
            .check_setpoint_order(900_003_000, gateways);
        assert!(outcome.is_err(), "it is accepted");
    }

    #[test]
    fn delayed_setpoint_keeps_the_time_at_which_it_was_given() {
        let (mut view, _) = start_gateway();
        for sequence in [9_000, 9_001] {
            let setpoint = build_setpoint(sequence, TIME.0);
            (view.admission).update_watermark(Some(&setpoint), &view.parameters, TIME);
            view.admission.backdate_command(9_000, FleetTime(70_000));
        }
        view.admission.backdate_command(8_000, FleetTime(1));
        assert_eq!(
            view.admission.get_highest_sequence_time(),
            Some(FleetTime(70_000))
        );
    }

    #[test]
    fn gateway_takes_a_stop_from_any_clock_until_it_holds_the_most_that_a_release_can_name() {
        let (mut view, node) = start_gateway();
        let parameters = view.parameters.clone();
        let mut service = StopService::new(&parameters, Default::default(), Some(OPERATOR_SECRET));
        let mut submit_stop = |sequence, issued_at_ms, is_stopped| {
            let stop = StopOrder {
                fleet_id: parameters.fleet_id,
                sequence,
                is_stopped,
                issued_at: FleetTime(issued_at_ms),
                operator_key: parameters.operator_keys[0],
            };
            let request = (&Signed::new(stop, &OPERATOR_SECRET)).into();
            let order =
                VerifiedOrder::from_stop(request, &parameters).map_err(|refusal| refusal.code)?;
            let outcome = view.handle_order_request(Instant(0), &node, TIME, &mut service, order);
            outcome.map(drop).map_err(|refusal| refusal.code)
        };
        assert_eq!(
            submit_stop(1, TIME.0, false),
            Err(RefusalCode::InvalidRequest)
        );
        for index in 0..MAX_STOP_COUNT as u64 {
            let time_ms = [0, TIME.0, u64::MAX][index as usize % 3];
            assert_eq!(submit_stop(u64::MAX - index, time_ms, true), Ok(()));
        }
        assert_eq!(submit_stop(u64::MAX, 0, true), Ok(()), "a repetition");
        assert_eq!(submit_stop(1, TIME.0, true), Err(RefusalCode::Stopped));
    }

    #[test]
    fn rebooted_gateway_takes_a_release_only_with_the_majority() {
        let (mut view, _) = start_gateway();
        let check_release = |view: &FleetView, sequence| {
            let release = Release {
                fleet_id: view.parameters.fleet_id,
                sequence,
                stop_ids: vec![OrderId([1; 16])],
                operator_key: view.parameters.operator_keys[0],
            };
            view.build_submission_context(Instant(0))
                .check_release(&release)
                .is_ok()
        };
        for (holds_command, expected) in [(false, [false, false]), (true, [true, false])] {
            let report = RoundReport {
                site_count: 1,
                holds_command,
                ..RoundReport::default()
            };
            view.handle_event(Instant(0), &ServiceEvent::Round(report));
            let sequences = [TIME.0 * 1000, TIME.0 * 2000];
            assert_eq!(
                sequences.map(|sequence| check_release(&view, sequence)),
                expected
            );
        }
    }

    /// A known issue: the clocks of a few sites may be slow, and the release would then revive a setpoint.
    #[test]
    #[should_panic(expected = "it takes no release")]
    fn rebooted_gateway_with_few_sites_and_no_majority_takes_a_release() {
        let (mut view, _) = start_gateway();
        let report = RoundReport {
            site_count: 1,
            ..RoundReport::default()
        };
        view.handle_event(Instant(0), &ServiceEvent::Round(report));
        assert!(view.has_fleet_time(Instant(0)), "it takes no release");
    }

    #[test]
    fn refusal_names_the_key_of_the_stop_or_else_of_the_highest_sequence() {
        let (mut view, _) = start_gateway();
        let (setpoint, order_key) = (build_setpoint(9, TIME.0), SignerKey([7; 32]));
        (view.admission).update_watermark(Some(&setpoint), &view.parameters, TIME);
        for (is_stopped, expected_key) in [(true, order_key), (false, setpoint.operator_key)] {
            view.set_stops(Instant(0), build_stops(is_stopped.then_some(TIME.0), 2));
            let refusal = view
                .build_submission_context(Instant(0))
                .complete_refusal(Refusal::new(RefusalCode::Stopped, ""));
            assert_eq!(
                refusal.superseding_key,
                Some(hex::encode(expected_key.0).into())
            );
        }
    }

    #[test]
    fn gateways_must_be_those_of_the_manifest_or_an_explicit_subset() {
        let (view, _) = start_gateway();
        for (mask, is_override, is_accepted) in [
            (0b111, false, true),
            (0b011, false, false),
            (0b011, true, true),
            (0b1011, false, false),
            (0xffff, true, false),
        ] {
            let outcome = view
                .build_submission_context(Instant(0))
                .check_gateways(GatewaySet(mask), is_override);
            assert_eq!(outcome.is_ok(), is_accepted, "{mask:b}");
        }
    }

    #[test]
    fn sequence_must_not_be_far_ahead_of_the_fleet_time_and_the_highest_sequence() {
        let (mut view, _) = start_gateway();
        for (stop_sequence, max_sequence) in [(0, 105_000_000), (160_000_000, 165_000_000)] {
            view.admission.stop.sequence = stop_sequence;
            assert!(
                view.build_submission_context(Instant(0))
                    .check_sequence_lead(max_sequence)
                    .is_ok()
            );
            assert!(
                view.build_submission_context(Instant(0))
                    .check_sequence_lead(max_sequence + 1)
                    .is_err()
            );
        }
    }

    #[test]
    fn delivery_needs_evidence_from_after_the_submission_and_every_unexpired_quorum() {
        let (submitted_at, now) = (Instant(1_000_000), Instant(1_500_000));
        for (masks, present_mask, round_age_ms, expected) in [
            (&[0b111][..], 0b111, 600, None),
            (&[0b111], 0b111, 400, Some(true)),
            (&[0b111], 0b001, 400, Some(false)),
            (&[0b001], 0b001, 600, Some(true)),
            (&[0b111, 0b001], 0b001, 400, Some(false)),
        ] {
            let (mut view, mut node) = start_gateway();
            for (sequence, mask) in (1..).zip(masks) {
                let setpoint = Setpoint {
                    gateways: GatewaySet(*mask),
                    ..build_setpoint(sequence, TIME.0)
                };
                let signed = Signed::new(setpoint, &OPERATOR_SECRET);
                view.submit_setpoint(submitted_at, &mut node, TIME, signed)
                    .unwrap();
            }
            let report = RoundReport {
                age: Duration::from_millis(round_age_ms),
                gateways: GatewaySet(present_mask),
                ..RoundReport::default()
            };
            view.handle_event(now, &ServiceEvent::Round(report));
            let delivery = view.build_submission_context(now).check_delivery(
                &node,
                masks.len() as u64,
                submitted_at,
            );
            assert_eq!(delivery, expected, "{masks:?} with {present_mask:b}");
        }
    }
}
