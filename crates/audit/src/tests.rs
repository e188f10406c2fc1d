//! Audits of one gather among a gateway and four sites, with reports that a site has altered.

use crate::gaps::{Confirmation, Gap};
use crate::inspection::{Findings, Inspection, VerifiedReport};
use crate::investigation::{Investigation, Step};
use crate::judge::{ExcessHistory, GapHistory, decide_sanctions};
use crate::message::*;
use crate::proof::Claim;
use crate::query::{ANSWER_TIMEOUT, Answer, AnswerContent, Query, QuerySet, Question, Testimony};
use crate::reference::Reference;
use crate::trace::Trace;
use crate::verdict::VerdictSet;
use crate::witness::Witness;
use crate::{Executor, POWER_CAP, Sanction, Verdict};
use nexbridge_dispatch::{LaneUnit, OfferQuantity, SITE_COUNT_LANE};
use nexbridge_protocol::lanes::{EPOCH_LANE_COUNT, EpochSum};
use nexbridge_protocol::wire::announcement::{EpochId, Rank};
use nexbridge_protocol::{EpochSums, SumRecord};
use nexbridge_push_sum::gather::{Awaited, LinkTerm, Progress};
use nexbridge_types::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const UNIT: LaneUnit = LaneUnit { exponent: 0 };
const NAMEPLATE: Nameplate = Nameplate {
    capacity: Energy(2_000_000),
    max_charge: Power(1_000_000),
    max_discharge: Power(2_000_000),
};
const KNOT: Subject = Subject::Offer(OfferQuantity::Knot(0));
/// Every node has a link to every other. The last one is the gateway, and children precede their parents.
const PARENT_INDEXES: [usize; 5] = [2, 2, 3, 4, 4];
const SUSPECT: NodeId = NodeId(2);

fn get_id(index: usize) -> NodeId {
    match index {
        4 => NodeId::from_gateway_index(0),
        _ => NodeId(index as u32),
    }
}

fn get_secret(id: NodeId) -> SecretKey {
    SecretKey::from_bytes(derive_bytes("test key", &id))
}

fn build_member(id: NodeId) -> Member {
    Member::new(id, get_secret(id).derive_public_keys(), None, NAMEPLATE)
}

fn build_request(subject: Subject) -> Request {
    Request {
        fleet_id: [0; 16],
        id: [7; 16],
        gateway: get_id(4),
        epoch: EpochId {
            rank: Rank(1),
            sequence: 1,
        },
        subject,
        is_routine: false,
    }
}

fn build_input(first_knot: i32) -> EpochSum {
    let mut lanes = [0; EPOCH_LANE_COUNT];
    (lanes[0], lanes[SITE_COUNT_LANE]) = (first_knot, 1);
    EpochSum::from_input(&lanes)
}

/// Returns the reports by node. All inputs but that of `SUSPECT` are valid.
fn build_reports(request: Request, suspect_input: EpochSum) -> BTreeMap<NodeId, Report> {
    let peers = Vec::from_iter((0..5).map(get_id));
    let (mut sums, mut reports) = (Vec::new(), BTreeMap::new());
    for (index, &node) in peers.iter().enumerate() {
        let mut sum = if node == SUSPECT {
            suspect_input
        } else {
            build_input(-500_000)
        };
        let terms = (0..5)
            .filter(|other| *other != index)
            .map(|other| LinkTerm {
                link_index: other,
                own_seed: (10 * index + other) as u64,
                peer_seed: (10 * other + index) as u64,
                child_sum: (PARENT_INDEXES[other] == index).then(|| Box::new(sums[other])),
            });
        let terms = Vec::from_iter(terms);
        for term in &terms {
            sum = sum + EpochSum::derive_mask(term.own_seed, term.peer_seed, sum.lane_count);
            sum = term
                .child_sum
                .iter()
                .fold(sum, |sum, child_sum| sum + **child_sum);
        }
        sums.push(sum);
        let claim = Claim {
            request,
            node,
            nameplate: NAMEPLATE,
            unit: UNIT,
        };
        let report = Report {
            audit_id: request.id,
            node,
            parent: peers[PARENT_INDEXES[index]],
            sum_id: compute_sum_id(&sum),
            evidence: Some(claim.build_evidence(
                &SumRecord { sum, terms },
                &peers,
                &get_secret(node),
            )),
        };
        reports.insert(node, report);
    }
    reports
}

fn inspect_reports(request: Request, reports: BTreeMap<NodeId, Report>) -> Findings {
    let mut inspection = Inspection::new(request, UNIT, reports[&request.gateway].sum_id);
    for (node, report) in reports {
        let encoded = encode_value(&Signed::new(report, &get_secret(node)));
        let signed = postcard::from_bytes(&encoded).unwrap();
        let secret = get_secret(request.gateway);
        let verified =
            VerifiedReport::verify(signed, (request, UNIT), &build_member(node), &secret);
        inspection.add_report(verified.unwrap());
    }
    inspection.compute_findings()
}

fn get_evidence(reports: &mut BTreeMap<NodeId, Report>) -> &mut Evidence {
    reports
        .get_mut(&SUSPECT)
        .unwrap()
        .evidence
        .as_mut()
        .unwrap()
}

fn build_verdict(site: NodeId, sanction: Sanction) -> Verdict {
    Verdict {
        fleet_id: [0; 16],
        gateway: get_id(4),
        issued_at: FleetTime(0),
        site,
        site_key: build_member(site).keys.signing,
        site_rating: NAMEPLATE.get_rating(),
        sanction,
    }
}

#[test]
fn inputs_within_bounds_pass_and_others_are_admitted() {
    let site_count = Subject::Offer(OfferQuantity::SiteCount);
    let nonzero_check = EpochSum {
        check: 1,
        ..build_input(0)
    };
    for (subject, input, is_valid) in [
        (KNOT, build_input(-2_500_001), true),
        (KNOT, build_input(-2_500_002), false),
        (KNOT, build_input(2_500_001), true),
        (KNOT, build_input(2_500_002), false),
        (KNOT, build_input(i32::MIN), false),
        (site_count, build_input(0), true),
        (site_count, build_input(0) + build_input(0), false),
        (Subject::CheckLane, build_input(0), true),
        (Subject::CheckLane, nonzero_check, false),
    ] {
        let request = build_request(subject);
        let reports = build_reports(request, input);
        let expected = Findings {
            out_of_bounds_sites: BTreeSet::from_iter((!is_valid).then_some(SUSPECT)),
            counted_sums: (reports.values())
                .map(|report| (report.node, report.sum_id))
                .collect(),
            ..Findings::default()
        };
        assert_eq!(inspect_reports(request, reports), expected, "{subject:?}");
    }
}

/// The sites have `NAMEPLATE`, and the gateway has a revision that sets `max_discharge`.
fn assert_revision_changes_no_finding(max_discharge: Power) {
    let request = build_request(KNOT);
    let reports = build_reports(request, build_input(2_000_000));
    let mut inspection = Inspection::new(request, UNIT, reports[&request.gateway].sum_id);
    for (node, report) in reports.clone() {
        let mut member = build_member(node);
        member.earlier_nameplate = Some(NAMEPLATE);
        member.nameplate.max_discharge = max_discharge;
        let signed = Signed::new(report, &get_secret(node));
        let secret = get_secret(request.gateway);
        inspection
            .add_report(VerifiedReport::verify(signed, (request, UNIT), &member, &secret).unwrap());
    }
    assert_eq!(
        inspection.compute_findings(),
        inspect_reports(request, reports)
    );
}

#[test]
fn retiring_site_is_judged_by_its_earlier_ratings() {
    assert_revision_changes_no_finding(Power::ZERO);
}

#[test]
fn site_that_lacks_its_raised_ratings_leaves_no_gap() {
    assert_revision_changes_no_finding(Power(3_000_000));
}

#[test]
fn proof_of_another_input_names_its_signer() {
    let false_input = EpochSum {
        check: 1,
        ..build_input(40_000_000)
    };
    for request in [KNOT, Subject::CheckLane].map(build_request) {
        let mut reports = build_reports(request, false_input);
        let mut honest_reports = build_reports(request, build_input(0));
        get_evidence(&mut reports).proof = get_evidence(&mut honest_reports).proof.clone();
        let sanctions = decide_sanctions(
            &inspect_reports(request, reports),
            &GapHistory::default(),
            &[],
        );
        assert_eq!(sanctions, [(SUSPECT, Sanction::Named)]);
    }
}

#[test]
fn proof_for_slightly_wider_bounds_is_invalid() {
    let request = build_request(KNOT);
    let mut reports = build_reports(request, build_input(2_200_000));
    let mut member = build_member(SUSPECT);
    member.nameplate.max_discharge = Power(1_990_000);
    let claim = Claim {
        request,
        node: SUSPECT,
        nameplate: member.nameplate,
        unit: UNIT,
    };
    assert!(!claim.verify_proof(get_evidence(&mut reports), &get_secret(request.gateway)));
}

#[test]
fn valid_proof_for_another_sum_disputes_the_parent_link() {
    let request = build_request(KNOT);
    let mut reports = build_reports(request, build_input(40_000_000));
    *get_evidence(&mut reports) = get_evidence(&mut build_reports(request, build_input(0))).clone();
    let findings = inspect_reports(request, reports);
    let link_cut = Sanction::LinkCut { peer: NodeId(3) };
    assert_eq!(
        decide_sanctions(&findings, &GapHistory::default(), &[]),
        [(SUSPECT, link_cut)]
    );

    let earlier_cut = build_verdict(NodeId(1), Sanction::LinkCut { peer: SUSPECT });
    assert_eq!(
        decide_sanctions(&findings, &GapHistory::default(), &[earlier_cut]),
        [(SUSPECT, Sanction::Named)]
    );

    // A dispute with a site that has been named since does not count against its peer.
    let verdicts = [earlier_cut, build_verdict(NodeId(1), Sanction::Named)];
    assert_eq!(
        decide_sanctions(&findings, &GapHistory::default(), &verdicts),
        [(SUSPECT, link_cut)]
    );
}

#[test]
fn altered_terms_never_accuse_only_honest_sites() {
    let request = build_request(KNOT);
    let alterations: [fn(&mut Evidence); 6] = [
        |evidence| evidence.masks[0].1 = evidence.sum,
        |evidence| evidence.masks.push(evidence.masks[0]),
        |evidence| evidence.masks.truncate(2),
        |evidence| evidence.children[0].commitment = evidence.sum,
        |evidence| evidence.children.clear(),
        |evidence| evidence.carry[0] ^= 1,
    ];
    for alter_evidence in alterations {
        let mut reports = build_reports(request, build_input(0));
        alter_evidence(get_evidence(&mut reports));
        let sanctions = decide_sanctions(
            &inspect_reports(request, reports),
            &GapHistory::default(),
            &[],
        );
        assert_eq!(sanctions, [(SUSPECT, Sanction::Named)]);
    }
}

#[test]
fn missing_report_accuses_nobody() {
    let request = build_request(KNOT);
    let mut reports = build_reports(request, build_input(0));
    let dropped = reports.remove(&NodeId(0)).unwrap();
    let findings = inspect_reports(request, reports);
    let expected = (Reference::new(SUSPECT, NodeId(0)), dropped.sum_id);
    assert_eq!(findings.missing_report, Some(expected));
    assert_eq!(decide_sanctions(&findings, &GapHistory::default(), &[]), []);
    assert_eq!(findings.gap, None);
}

#[test]
fn excess_power_suspends_only_a_site_that_ignores_its_cap() {
    let (mut history, mut verdicts) = (ExcessHistory::default(), Vec::new());
    for (has_lasting_sign, expected) in [
        (false, Some(Sanction::ExcessPower { is_capped: false })),
        (false, None),
        (true, Some(POWER_CAP)),
        (true, None),
        (true, Some(Sanction::Suspended)),
    ] {
        let sanction = history.decide_sanction(SUSPECT, has_lasting_sign, &verdicts);
        assert_eq!(sanction, expected);
        verdicts.extend(sanction.map(|sanction| build_verdict(SUSPECT, sanction)));
    }
}

#[test]
fn higher_ratings_end_only_a_verdict_on_excess_power() {
    let mut member = build_member(SUSPECT);
    assert!(build_verdict(SUSPECT, POWER_CAP).applies_to(&member));
    member.nameplate.max_charge = NAMEPLATE.get_rating() + NAMEPLATE.get_rating();
    assert!(!build_verdict(SUSPECT, POWER_CAP).applies_to(&member));
    assert!(build_verdict(SUSPECT, Sanction::Suspended).applies_to(&member));
}

#[test]
#[should_panic(expected = "the excess is not capped")]
fn liar_that_admits_an_excess_without_a_lasting_sign_is_limited_to_its_ratings() {
    let sanction = ExcessHistory::default().decide_sanction(SUSPECT, false, &[]);
    assert_eq!(sanction, Some(POWER_CAP), "the excess is not capped");
}

#[test]
fn site_without_power_ratings_can_prove_its_standby_power() {
    let nameplate = Nameplate {
        capacity: NAMEPLATE.capacity,
        ..Nameplate::default()
    };
    assert!((OfferQuantity::MeteredPower.compute_bounds(&nameplate, UNIT)).contains(&-300));
}

#[test]
#[should_panic(expected = "an honest site is named")]
fn two_colluding_neighbors_get_no_honest_site_named() {
    let findings = Findings {
        disputed_links: [(NodeId(0), SUSPECT), (NodeId(1), SUSPECT)].into(),
        ..Findings::default()
    };
    let sanctions = decide_sanctions(&findings, &GapHistory::default(), &[]);
    assert!(
        !sanctions.contains(&(SUSPECT, Sanction::Named)),
        "an honest site is named"
    );
}

fn build_link_gap(referrer: u32, node: u32) -> Gap {
    Gap::Link(Reference::new(NodeId(referrer), NodeId(node)))
}

fn build_node_gap(referrer: u32, node: u32) -> Gap {
    Gap::Node(Reference::new(NodeId(referrer), NodeId(node)))
}

/// Returns the sanctions of successive audits, each of which ends with one of `gaps`.
fn judge_audits(gaps: &[Gap], is_confirmed: bool) -> Vec<(NodeId, Sanction)> {
    let (mut history, mut verdicts) = (GapHistory::default(), Vec::new());
    for &gap in gaps {
        let findings = Findings {
            gap: Some(gap),
            confirmed_gap: is_confirmed.then_some(gap),
            ..Findings::default()
        };
        for (site, sanction) in decide_sanctions(&findings, &history, &verdicts) {
            verdicts.push(build_verdict(site, sanction));
        }
        history.record_findings(&findings);
    }
    Vec::from_iter(
        verdicts
            .iter()
            .map(|verdict| (verdict.site, verdict.sanction)),
    )
}

#[test]
fn repeated_confirmed_gap_suspends_its_link_unless_one_end_is_known_to_be_faulty() {
    let (link_gap, node_gap) = (build_link_gap(3, 2), build_node_gap(3, 2));
    let link_suspension = Some((SUSPECT, Sanction::LinkSuspended { peer: NodeId(3) }));
    let suspension = Some((SUSPECT, Sanction::Suspended));
    for (gaps, expected) in [
        (&[link_gap][..], None),
        (&[node_gap], None),
        (&[build_link_gap(0, 1), link_gap], None),
        (&[build_node_gap(2, 1), node_gap], None),
        (&[build_node_gap(2, 0), build_node_gap(2, 1)], None),
        (&[link_gap, link_gap], link_suspension),
        (&[build_link_gap(2, 1), link_gap], suspension),
        (&[node_gap, node_gap], suspension),
        (&[node_gap, build_link_gap(2, 1)], suspension),
    ] {
        assert_eq!(judge_audits(gaps, true), expected.as_slice(), "{gaps:?}");
    }
}

#[test]
fn unconfirmed_gaps_only_warn_about_their_common_end() {
    let node_gap = build_node_gap(3, 2);
    let warning = Some((SUSPECT, Sanction::Unaudited { peer: NodeId(3) }));
    for (gaps, expected) in [
        (&[node_gap; 20][..], warning),
        (&[build_link_gap(3, 2); 20], warning),
        (&[build_node_gap(2, 0), build_node_gap(2, 3)], warning),
        (&[node_gap, build_node_gap(0, 1), node_gap], None),
    ] {
        assert_eq!(judge_audits(gaps, false), expected.as_slice(), "{gaps:?}");
    }
}

fn build_query(node: NodeId) -> Query {
    Query {
        request: build_request(KNOT),
        issued_at: FleetTime(0),
        node,
        node_key: build_member(node).keys.signing,
        referrer: SUSPECT,
        question: Question::Progress,
    }
}

#[test]
fn gap_is_confirmed_only_by_witnesses_whose_links_have_worked_since_the_epoch() {
    const EPOCH_AGE: Duration = Duration::from_secs(10);
    let confirming = Testimony {
        link_uptime: EPOCH_AGE,
        may_have_answered: false,
        is_link_active: true,
        newest_sum_id: Some([1; 16]),
        progress: Progress {
            height: 8,
            parent: None,
            awaited: None,
        },
    };
    let [
        mut interrupted,
        mut answered,
        mut advanced,
        mut waiting,
        mut summed_again,
        mut inactive,
    ] = [confirming; 6];
    inactive.is_link_active = false;
    waiting.progress.awaited = Some(Awaited::ChildSum(NodeId(3)));
    summed_again.newest_sum_id = Some([2; 16]);
    interrupted.link_uptime -= Duration::from_millis(1);
    answered.may_have_answered = true;
    advanced.progress.parent = Some(SUSPECT);
    let (link_gap, node_gap) = (build_link_gap(0, 1), build_node_gap(3, 2));
    for (gap, testimonies, expected) in [
        (node_gap, &[][..], None),
        (node_gap, &[interrupted, answered], None),
        (
            node_gap,
            &[interrupted, confirming],
            Some(build_link_gap(1, 2)),
        ),
        (node_gap, &[confirming, confirming], Some(node_gap)),
        (link_gap, &[confirming], Some(link_gap)),
        (link_gap, &[confirming, interrupted], None),
        (link_gap, &[confirming, advanced], None),
        (link_gap, &[confirming, inactive], None),
        (link_gap, &[waiting, confirming], None),
        (link_gap, &[summed_again, confirming], None),
    ] {
        let queries = [0, 1].map(NodeId).map(build_query);
        let traced_progress = BTreeMap::from([(NodeId(1), confirming.progress)]);
        let counted_sums = BTreeMap::from([(NodeId(0), [1; 16])]);
        let mut confirmation = Confirmation::new(gap, queries.into(), traced_progress);
        for (query, testimony) in queries.iter().zip(testimonies) {
            let answer = Answer {
                query_id: query.compute_id(),
                content: AnswerContent::Testimony(*testimony),
            };
            // A duplicate is not a second witness.
            confirmation.handle_answer(&answer, EPOCH_AGE, &counted_sums);
            confirmation.handle_answer(&answer, EPOCH_AGE, &counted_sums);
        }
        assert_eq!(confirmation.get_confirmed_gap(), expected);
    }
}

#[test]
fn witnesses_are_asked_about_a_missing_epoch_but_not_about_an_evicted_sum() {
    let request = build_request(KNOT);
    let epoch = EpochSums {
        id: request.epoch,
        initiator: request.gateway,
        unit: UNIT,
        started_at: Instant(0),
        period: Duration::from_secs(1),
        peers: [].into(),
        progress: Progress::default(),
        active_links: 0,
        records: vec![SumRecord {
            sum: build_input(0),
            terms: Vec::new(),
        }],
        is_complete: true,
    };
    for (content, expects_queries) in [
        (AnswerContent::NoRecord, true),
        (AnswerContent::EvictedRecord, false),
    ] {
        let (manifest, secret) = (
            nexbridge_fixtures::build_manifest(4),
            get_secret(request.gateway),
        );
        let mut audit = Investigation::new(Instant(0), request, &epoch, manifest.into(), secret);
        let build_clock = |time_s| (Instant(0) + Duration::from_secs(time_s), FleetTime(0));
        let Some(Step::SendQueries(queries)) = audit.poll_step(build_clock(3), Some(&epoch)) else {
            panic!("the missing report is not queried");
        };
        let (query_id, mut executor): (_, Executor) =
            (queries[0].compute_id(), Box::new(|job| job()));
        audit.handle_answer(
            build_clock(3).0,
            Answer { query_id, content },
            &mut executor,
        );
        let step = (3..=5).find_map(|time_s| audit.poll_step(build_clock(time_s), Some(&epoch)));
        assert_eq!(
            matches!(step.unwrap(), Step::SendQueries(_)),
            expects_queries
        );
    }
}

#[test]
fn witness_states_an_uptime_only_after_the_peer_acknowledges_the_query() {
    let (mut witness, query) = (Witness::default(), build_query(NodeId(0)));
    let (up_at, uptime) = (Instant(1_000), Duration::from_secs(3));
    assert_eq!(witness.handle_query(query).unwrap().1, Duration::ZERO);

    witness.handle_link_up(Instant(0), SUSPECT);
    assert!(witness.handle_query(query).is_none());
    assert_eq!(witness.handle_link_down(SUSPECT).unwrap().1, Duration::ZERO);

    witness.handle_link_up(up_at, SUSPECT);
    assert!(witness.handle_query(query).is_none());
    let testimony = witness.handle_drained_link(up_at + uptime, SUSPECT);
    assert_eq!(testimony.unwrap().1, uptime);
}

/// Returns the link on which `trace` ends in the chain 4, 3, 2, 1, 0, in which the nodes from
/// `first_waiting_index` on await the next one.
fn run_trace(
    mut trace: Trace,
    first_waiting_index: u32,
    suspect_answer: Progress<NodeId>,
) -> Reference {
    loop {
        let NodeId(index) = trace.reference.node;
        let honest_answer = Progress {
            height: 8 * (4 - index as u16),
            parent: (index < 4).then_some(NodeId(index + 1)),
            awaited: (index >= first_waiting_index).then(|| match index {
                0 => Awaited::Reply(SUSPECT),
                _ => Awaited::ChildSum(NodeId(index - 1)),
            }),
        };
        let answer = if index == SUSPECT.0 {
            suspect_answer
        } else {
            honest_answer
        };
        if !trace.handle_progress(answer) {
            return trace.reference;
        }
    }
}

#[test]
fn trace_ends_at_the_faulty_site_whatever_it_answers() {
    let nodes = (0..5).map(NodeId);
    let claims = (nodes.clone()).flat_map(|node| [Awaited::Reply(node), Awaited::ChildSum(node)]);
    for awaited in claims.map(Some).chain([None]) {
        for parent in nodes.clone().map(Some).chain([None]) {
            for height in 0..40 {
                let answer = Progress {
                    height,
                    parent,
                    awaited,
                };
                let build_ascent = |index, counted_nodes: &[u32]| {
                    let counted_nodes = counted_nodes.iter().copied().map(NodeId).collect();
                    Trace::from_uncounted_peer(
                        Reference::new(NodeId(4), NodeId(index)),
                        counted_nodes,
                    )
                };
                for (trace, first_waiting_index) in [
                    (Trace::from_initiator(NodeId(4)), 0),
                    (build_ascent(1, &[3, 4]), 0),
                    (build_ascent(1, &[3, 4]), 5),
                    (build_ascent(3, &[4]), 3),
                ] {
                    let Reference { referrer, node } =
                        run_trace(trace, first_waiting_index, answer);
                    assert!([referrer, node].contains(&SUSPECT), "{answer:?}");
                }
            }
        }
    }
}

fn build_parameters() -> FleetParameters {
    FleetParameters {
        gateways: GatewaySet(1),
        gateway_keys: vec![build_member(get_id(4)).keys.signing],
        ..FleetParameters::default()
    }
}

#[test]
fn recent_query_of_a_gateway_and_its_authentic_answer_are_relayed_once() {
    let query = build_query(NodeId(0));
    let sign_query = |signer| Signed::new(query, &get_secret(signer));
    let answer = Answer {
        query_id: query.compute_id(),
        content: AnswerContent::NoRecord,
    };
    let sign_answer = |signer| Signed::new(answer.clone(), &get_secret(signer));
    let (mut queries, parameters) = (QuerySet::default(), build_parameters());
    assert!(!queries.insert_answer(&sign_answer(query.node)));
    for (signer, expected) in [(SUSPECT, false), (get_id(4), true), (get_id(4), false)] {
        assert_eq!(
            queries.insert_query(Instant(0), &sign_query(signer), &parameters),
            expected
        );
    }
    let deadline = Instant(0) + ANSWER_TIMEOUT;
    assert!(!queries.is_overdue(Instant(deadline.0 - 1), answer.query_id));
    assert!(queries.is_overdue(deadline, answer.query_id));
    for (signer, expected) in [(SUSPECT, false), (query.node, true), (query.node, false)] {
        assert_eq!(queries.insert_answer(&sign_answer(signer)), expected);
    }
    assert!(!queries.is_overdue(deadline, answer.query_id));
    queries.handle_time(FleetTime(30_001));
    assert!(!queries.insert_query(Instant(0), &sign_query(get_id(4)), &parameters));
}

#[test]
fn report_that_a_relay_has_forged_is_dropped() {
    let request = build_request(KNOT);
    let mut report = build_reports(request, build_input(0))
        .remove(&NodeId(0))
        .unwrap();
    report.evidence = None;
    let (forged, member) = (
        Signed::new(report, &get_secret(SUSPECT)),
        build_member(NodeId(0)),
    );
    assert!(
        VerifiedReport::verify(
            forged,
            (request, UNIT),
            &member,
            &get_secret(request.gateway)
        )
        .is_none()
    );
}

#[test]
fn verdict_needs_a_gateway_and_ends_with_a_new_key_or_its_expiry() {
    let gateway = build_member(get_id(4));
    let mut manifest = NodeManifest {
        parameters: build_parameters(),
        member: build_member(NodeId(0)),
        neighbors: [1, 2, 3].map(NodeId).map(build_member).into(),
    };
    let mut verdicts = VerdictSet::default();
    for (site, sanction, signer, is_accepted) in [
        (1, Sanction::Named, SUSPECT, false),
        (1, Sanction::Unaudited { peer: NodeId(0) }, gateway.id, true),
        (2, Sanction::Named, gateway.id, true),
        (2, Sanction::Named, gateway.id, false),
        (3, Sanction::Suspended, gateway.id, true),
    ] {
        let signed = Signed::new(build_verdict(NodeId(site), sanction), &get_secret(signer));
        assert_eq!(
            verdicts.insert_verdict(&signed, &manifest.parameters),
            is_accepted
        );
    }
    assert_eq!(
        verdicts.list_blocked_peers(&manifest),
        [NodeId(2), NodeId(3)]
    );
    assert!(verdicts.handle_time(FleetTime(600_000)));
    assert_eq!(verdicts.list_blocked_peers(&manifest), [NodeId(2)]);
    manifest.neighbors[1].keys = SecretKey::from_bytes([9; 32]).derive_public_keys();
    assert_eq!(verdicts.list_blocked_peers(&manifest), []);
}
