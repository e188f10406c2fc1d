//! What an operator's request must satisfy beyond its signed fields' validity, and what the answer may claim.

use super::FleetView;
use nexbridge_api::{Refusal, RefusalCode};
use nexbridge_commands::{MAX_COMMAND_AGE, SEQUENCE_STRIDE, compute_max_sequence};
use nexbridge_protocol::Node;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{FleetTime, GatewaySet, Instant, StopOrder};

/// The start of the year 2200. It bounds the date, and so the sequence, of a stop that no clock can check.
const MAX_STOP_TIME: FleetTime = FleetTime(7_258_118_400_000);

impl FleetView {
    /// For a setpoint or a release. A stop is accepted from any clock.
    pub fn check_sequence_lead(&self, now: Instant, sequence: u64) -> Result<(), Refusal> {
        let highest_sequence = self.admission.get_highest_sequence();
        let max_sequence = compute_max_sequence(self.get_fleet_time(now), highest_sequence);
        if sequence <= max_sequence {
            return Ok(());
        }
        let message = format!(
            "sequence is {sequence}, expected the fleet time in microseconds and at most {max_sequence}"
        );
        Err(Refusal::new(RefusalCode::StaleTime, message))
    }

    /// A setpoint that is numbered by a wrong clock would outrank later ones once the links return.
    pub fn check_setpoint_clock(
        &self,
        now: Instant,
        node: &Node,
        voters: GatewaySet,
    ) -> Result<(), Refusal> {
        if node.has_established_time() || self.has_quorum(now, voters) {
            return Ok(());
        }
        let message = "a setpoint needs the fleet time, and this gateway reaches neither a gateway majority nor most sites since its machine started";
        Err(Refusal::new(RefusalCode::Unavailable, message))
    }

    /// While sequences are ahead, they count commands instead of time. Those that a gateway accepts without its
    /// quorum would outrank later ones once the links return. A renewal adds too little for that.
    pub fn check_setpoint_order(
        &self,
        now: Instant,
        sequence: u64,
        voters: GatewaySet,
    ) -> Result<(), Refusal> {
        let highest_sequence = self.admission.get_highest_sequence();
        if highest_sequence <= compute_max_sequence(self.get_fleet_time(now), 0)
            || sequence.saturating_sub(highest_sequence) < SEQUENCE_STRIDE / 2
            || self.admission.stop.is_stopped
            || self.has_quorum(now, voters)
        {
            return Ok(());
        }
        let message = "a new setpoint needs a gateway majority while sequences are ahead of the fleet time, and this gateway reaches none";
        Err(Refusal::new(RefusalCode::Unavailable, message))
    }

    /// Takes the `given_at_ms` of the accepted setpoint with `sequence`.
    pub fn backdate_command(&mut self, sequence: u64, given_at: FleetTime) {
        self.admission.backdate_command(sequence, given_at);
    }

    fn has_quorum(&self, now: Instant, voters: GatewaySet) -> bool {
        (self.get_fresh_report(now)).is_some_and(|report| report.gateways.is_majority_of(voters))
    }

    /// Returns the time against which the `issued_at` of `order` is checked.
    pub(super) fn select_reference_time(
        &self,
        now: Instant,
        node: &Node,
        order: &StopOrder,
        confirmed_at: Option<FleetTime>,
    ) -> Result<FleetTime, Refusal> {
        let (time, report) = (self.get_fleet_time(now), self.get_fresh_report(now));
        if node.has_established_time() || report.is_some_and(|report| report.holds_command) {
            return Ok(time);
        }
        if order.state.is_stopped {
            let max_age_ms = MAX_COMMAND_AGE.as_millis() as u64;
            let is_confirmed = confirmed_at.is_some_and(|at| at.0.abs_diff(time.0) <= max_age_ms);
            return Ok(if is_confirmed {
                order.issued_at.min(MAX_STOP_TIME)
            } else {
                time
            });
        }
        // With the date of its stop, a release ends no later stop, however wrong the clock is.
        let has_sites = report.is_some_and(|report| report.site_count > 0);
        self.admission.stopped_at.filter(|_| has_sites).ok_or_else(|| {
            let message = "this gateway has no fleet time since its machine started, and is not stopped or reaches no site";
            Refusal::new(RefusalCode::Unavailable, message)
        })
    }

    /// Two components can each have a majority of different sets, so a client that has missed a revision
    /// must not choose the set by accident.
    pub fn check_gateways(&self, gateways: GatewaySet, is_override: bool) -> Result<(), Refusal> {
        let (mask, members) = (gateways.0, self.parameters.gateways.0);
        if mask == members || (is_override && mask & !members == 0) {
            return Ok(());
        }
        let message = format!(
            "gateway_mask is {mask}, expected the manifest's {members}, or a subset of it with overrides_gateways"
        );
        Err(Refusal::new(RefusalCode::StaleGateways, message))
    }

    /// Adds what the client needs to judge `refusal` and to sign again.
    pub fn complete_refusal(&self, now: Instant, refusal: Refusal) -> Refusal {
        let report = self.get_fresh_report(now);
        Refusal {
            highest_sequence: Some(self.admission.get_highest_sequence()),
            highest_sequence_time_ms: (self.admission.get_highest_sequence_time())
                .map(|time| time.0),
            fleet_time_ms: refusal.fleet_time_ms.or(Some(self.get_fleet_time(now).0)),
            holds_command: Some(report.is_some_and(|report| report.holds_command)),
            manifest_revision: Some(self.parameters.revision),
            gateway_mask: Some(self.parameters.gateways.0),
            superseding_key: (self.find_superseding_key()).map(|key| hex::encode(key.0).into()),
            ..refusal
        }
    }

    fn find_superseding_key(&self) -> Option<SignerKey> {
        let highest_sequence = self.admission.get_highest_sequence();
        match &self.stop_order {
            Some(order) if order.state.is_stopped || order.state.sequence == highest_sequence => {
                Some(order.operator_key)
            }
            _ => self.admission.watermark?.get_operator_key(),
        }
    }

    /// Returns whether the setpoint with `sequence`, which the node took at `submitted_at`, has reached a
    /// component that may deliver it, or `None` while that is open. An earlier round proves nothing, because
    /// the links may have failed since.
    pub fn check_delivery(
        &self,
        now: Instant,
        node: &Node,
        sequence: u64,
        submitted_at: Instant,
    ) -> Option<bool> {
        let report = self.get_fresh_report(now);
        if !report.is_some_and(|report| node.has_quorum(now, report.gateways)) {
            return Some(false);
        }
        // Gateways whose direct links have failed are still connected through the sites.
        let is_round_later =
            (self.round.as_ref()).is_some_and(|round| round.get_age(now) < now - submitted_at);
        (is_round_later || node.has_quorum(now, node.list_setpoint_holders(sequence)))
            .then_some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest, build_setpoint};
    use nexbridge_types::{NodeId, RoundReport, ServiceEvent, Setpoint, Signed};
    use rand::SeedableRng;
    use std::time::Duration;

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

    fn build_order(is_stopped: bool, time_ms: u64) -> StopOrder {
        let parameters = build_manifest(1).parameters;
        StopOrder {
            fleet_id: parameters.fleet_id,
            state: nexbridge_types::StopState {
                sequence: if is_stopped { 1 } else { 2 },
                is_stopped,
            },
            issued_at: FleetTime(time_ms),
            operator_key: parameters.operator_keys[0],
        }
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

    /// A known issue: the release was given before the gateway's start, but has the date of its stop.
    #[test]
    #[should_panic(expected = "it is dated at the start")]
    fn restart_does_not_date_a_release_that_is_dated_ahead() {
        let (mut view, _) = start_gateway();
        view.restore_stop_order(Instant(0), build_order(false, 900_000), true);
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
            view.set_stop_order(now, Some(build_order(false, 900_000)));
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
            view.check_setpoint_clock(Instant(0), &node, GatewaySet(mask))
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
            let outcome = view.check_setpoint_order(Instant(0), sequence, GatewaySet(mask));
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
        let outcome = view.check_setpoint_order(Instant(500_000), 900_003_000, gateways);
        assert!(outcome.is_err(), "it is accepted");
    }

    #[test]
    fn delayed_setpoint_keeps_the_time_at_which_it_was_given() {
        let (mut view, _) = start_gateway();
        for sequence in [9_000, 9_001] {
            let setpoint = build_setpoint(sequence, TIME.0);
            (view.admission).update_watermark(Some(&setpoint), &view.parameters, TIME);
            view.backdate_command(9_000, FleetTime(70_000));
        }
        view.backdate_command(8_000, FleetTime(1));
        assert_eq!(
            view.admission.get_highest_sequence_time(),
            Some(FleetTime(70_000))
        );
    }

    #[test]
    fn gateway_without_the_fleet_time_takes_a_stop_of_another_clock_only_with_a_fresh_confirmation()
    {
        for (time_ms, confirmed_at, expected) in [
            (TIME.0, None, true),
            (900_000, Some(TIME), true),
            (1_000, Some(TIME), true),
            (900_000, None, false),
            (1_000, None, false),
            (1_000, Some(FleetTime(TIME.0 - 2_001)), false),
            (u64::MAX, Some(TIME), false),
        ] {
            let ((mut view, node), stop) = (start_gateway(), build_order(true, time_ms));
            let outcome = view.admit_stop_order(Instant(0), &node, TIME, &stop, confirmed_at);
            assert_eq!(outcome.is_ok(), expected, "{time_ms}");
        }
    }

    #[test]
    fn gateway_with_sites_but_no_fleet_time_takes_a_release_with_the_date_of_its_stop() {
        let ((mut view, node), now) = (start_gateway(), Instant(0));
        view.set_stop_order(now, Some(build_order(true, 1_000)));
        let report = RoundReport {
            site_count: 1,
            ..RoundReport::default()
        };
        view.handle_event(now, &ServiceEvent::Round(report));
        let mut submit_release =
            |time_ms| view.admit_stop_order(now, &node, TIME, &build_order(false, time_ms), None);
        assert_eq!(
            submit_release(TIME.0).unwrap_err().fleet_time_ms,
            Some(1_000)
        );
        assert!(submit_release(1_000).is_ok());
    }

    #[test]
    fn refusal_names_the_key_of_the_stop_or_else_of_the_highest_sequence() {
        let (mut view, _) = start_gateway();
        let (setpoint, order_key) = (build_setpoint(9, TIME.0), SignerKey([7; 32]));
        (view.admission).update_watermark(Some(&setpoint), &view.parameters, TIME);
        for (is_stopped, expected_key) in [(true, order_key), (false, setpoint.operator_key)] {
            let order = StopOrder {
                operator_key: order_key,
                ..build_order(is_stopped, TIME.0)
            };
            view.set_stop_order(Instant(0), Some(order));
            let refusal = view.complete_refusal(Instant(0), Refusal::new(RefusalCode::Stopped, ""));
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
            let outcome = view.check_gateways(GatewaySet(mask), is_override);
            assert_eq!(outcome.is_ok(), is_accepted, "{mask:b}");
        }
    }

    #[test]
    fn sequence_must_not_be_far_ahead_of_the_fleet_time_and_the_highest_sequence() {
        let (mut view, _) = start_gateway();
        for (stop_sequence, max_sequence) in [(0, 105_000_000), (160_000_000, 165_000_000)] {
            view.admission.stop.sequence = stop_sequence;
            assert!(view.check_sequence_lead(Instant(0), max_sequence).is_ok());
            assert!(
                view.check_sequence_lead(Instant(0), max_sequence + 1)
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
            let delivery = view.check_delivery(now, &node, masks.len() as u64, submitted_at);
            assert_eq!(delivery, expected, "{masks:?} with {present_mask:b}");
        }
    }
}
