//! Three gateways and a site, all neighbors of each other.

use super::*;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::stop::KeyRemoval;
use nexbridge_types::{Member, Nameplate, NodeManifest, RoundReport};

const FIRST: SecretKey = SecretKey::from_bytes([10; 32]);
const SECOND: SecretKey = SecretKey::from_bytes([11; 32]);
/// When a revision removes `SECOND`.
const REMOVAL_TIME_MS: u64 = 100;
const REMOVAL_REVISION: u64 = 5;
const SITE: usize = 3;
const ALL: [usize; 4] = [0, 1, 2, SITE];

fn get_key(secret: &SecretKey) -> SignerKey {
    secret.derive_public_keys().signing
}

fn get_id(index: usize) -> NodeId {
    match index {
        SITE => NodeId(0),
        _ => NodeId::from_gateway_index(index as u8),
    }
}

fn build_gateway_secret(index: usize) -> SecretKey {
    SecretKey::from_bytes([index as u8; 32])
}

fn build_parameters(operators: &[SecretKey]) -> FleetParameters {
    FleetParameters {
        operator_keys: operators.iter().map(get_key).collect(),
        gateway_keys: (0..SITE)
            .map(|index| get_key(&build_gateway_secret(index)))
            .collect(),
        ..FleetParameters::default()
    }
}

fn build_history(removed_at_ms: Option<u64>, gateways_changed_at_ms: Option<u64>) -> KeyHistory {
    KeyHistory {
        removals: vec![KeyRemoval {
            key: get_key(&SECOND),
            revision: REMOVAL_REVISION,
            time: removed_at_ms.map(FleetTime),
        }],
        gateways_changed_at: gateways_changed_at_ms.map(FleetTime),
        is_incomplete: false,
    }
}

fn sign_order(
    secret: &SecretKey,
    is_stopped: bool,
    sequence: u64,
    time_ms: u64,
) -> Signed<StopOrder> {
    let order = StopOrder {
        fleet_id: [0; 16],
        state: StopState {
            sequence,
            is_stopped,
        },
        issued_at: FleetTime(time_ms),
        operator_key: get_key(secret),
    };
    Signed::new(order, secret)
}

struct Host {
    service: StopService,
    is_stopped: bool,
    /// `None` if version 0.2.0 signed the removal.
    removed_at_ms: Option<u64>,
}

impl Host {
    fn start(index: usize, operators: &[SecretKey], content: Option<Vec<u8>>) -> Self {
        let countersigner = (index != SITE).then(|| Countersigner {
            secret: build_gateway_secret(index),
            has_run_before: content.is_some(),
            had_established_time: content.is_some(),
        });
        let parameters = build_parameters(operators);
        let stored = content.map(|content| StoredOrders::decode(&content, &parameters).unwrap());
        Self {
            service: StopService::new(parameters, stored.unwrap_or_default(), countersigner),
            is_stopped: false,
            removed_at_ms: Some(REMOVAL_TIME_MS),
        }
    }

    fn handle_event(&mut self, event: ServiceEvent) {
        self.service.handle_event(Instant(0), &event);
    }

    /// Applies the fleet's newest revision, whose predecessors list both keys, and joins a round.
    fn update_manifest(&mut self, operators: &[SecretKey]) {
        let keys = FIRST.derive_public_keys();
        let members = ALL.map(|index| Member::new(get_id(index), keys, None, Nameplate::default()));
        let mut history = build_history(self.removed_at_ms, None);
        (history.removals)
            .retain(|removal| !operators.iter().any(|other| get_key(other) == removal.key));
        self.handle_event(ServiceEvent::OperatorKeyHistory(history));
        self.handle_event(ServiceEvent::ManifestChanged(Box::new(NodeManifest {
            parameters: build_parameters(operators),
            member: members[0].clone(),
            neighbors: members.into(),
        })));
        self.handle_event(ServiceEvent::Round(RoundReport {
            is_manifest_current: true,
            site_count: 1,
            ..RoundReport::default()
        }));
    }

    /// Joins a round with most sites that starts after all earlier events.
    fn join_later_round(&mut self) {
        let report = RoundReport {
            is_manifest_current: true,
            site_count: 1,
            ..RoundReport::default()
        };
        (self.service).handle_event(Instant(1), &ServiceEvent::Round(report));
    }

    fn submit_order(&mut self, order: Signed<StopOrder>) {
        self.service.merge_order(order);
    }
}

struct Mesh(Vec<Host>);

impl Mesh {
    fn start(operators: &[SecretKey]) -> Self {
        let mut mesh = Self(ALL.map(|index| Host::start(index, operators, None)).into());
        mesh.update_manifests(&ALL, operators);
        mesh.connect_hosts(&ALL);
        mesh
    }

    /// Starts new sessions among `indexes`.
    fn connect_hosts(&mut self, indexes: &[usize]) {
        for &index in indexes {
            for &other in indexes.iter().filter(|other| **other != index) {
                let (peer, is_new_session) = (get_id(other), true);
                self.0[index].handle_event(ServiceEvent::LinkUp {
                    peer,
                    is_new_session,
                });
            }
        }
        self.exchange_messages(indexes);
    }

    /// Runs the hosts of `indexes`, and drops their messages to the others.
    fn exchange_messages(&mut self, indexes: &[usize]) {
        while let Some((index, output)) = (indexes.iter())
            .find_map(|&index| Some((index, self.0[index].service.poll_output(Instant(0))?)))
        {
            match output {
                ServiceOutput::ApplyStop(state) => self.0[index].is_stopped = state.is_stopped,
                ServiceOutput::SendReliable { peer, payload } => {
                    if let Some(&recipient) = indexes.iter().find(|other| get_id(**other) == peer) {
                        let peer = get_id(index);
                        self.0[recipient].handle_event(ServiceEvent::Message { peer, payload });
                    }
                }
                _ => panic!("unexpected {output:?}"),
            }
        }
    }

    fn update_manifests(&mut self, indexes: &[usize], operators: &[SecretKey]) {
        for &index in indexes {
            self.0[index].update_manifest(operators);
            self.exchange_messages(indexes);
        }
    }

    /// Ends the rounds of `indexes`, as a partition does.
    fn expire_rounds(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.0[index].handle_event(ServiceEvent::RoundExpired);
        }
    }

    /// Submits `order` to the first host of the component `indexes`.
    fn submit_order(&mut self, indexes: &[usize], order: Signed<StopOrder>) {
        self.0[indexes[0]].submit_order(order);
        self.exchange_messages(indexes);
    }

    #[track_caller]
    fn assert_stopped(&self, expected: bool) {
        assert_eq!(ALL.map(|index| self.0[index].is_stopped), [expected; 4]);
    }
}

#[test]
fn order_that_arrives_before_its_key_applies_with_the_manifest() {
    for final_operators in [&[FIRST, SECOND][..], &[FIRST]] {
        let mut mesh = Mesh::start(&[FIRST, SECOND]);
        // With a gateway majority's countersignatures, the stop would not need its key.
        let component = [0, SITE];
        mesh.submit_order(&component, sign_order(&SECOND, true, 1, 1));
        mesh.update_manifests(&component, final_operators);
        mesh.0[SITE] = Host::start(SITE, &[FIRST], None);
        mesh.connect_hosts(&component);
        assert!(!mesh.0[SITE].is_stopped);
        mesh.update_manifests(&component, final_operators);
        assert!(mesh.0[SITE].is_stopped);
    }
}

#[test]
fn release_reaches_a_returning_node_whether_its_key_is_new_or_removed() {
    for final_operators in [&[FIRST, SECOND][..], &[FIRST]] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.0[0] = Host::start(0, &[FIRST], None);
        mesh.connect_hosts(&ALL);
        mesh.submit_order(&ALL, sign_order(&FIRST, true, 1, 1));
        mesh.update_manifests(&ALL[1..], &[FIRST, SECOND]);
        mesh.submit_order(&ALL[1..], sign_order(&SECOND, false, 2, 2));
        mesh.update_manifests(&ALL[1..], final_operators);
        mesh.connect_hosts(&ALL);
        mesh.update_manifests(&ALL, final_operators);
        mesh.assert_stopped(false);
    }
}

#[test]
fn removed_key_releases_nothing_through_a_gateway_that_has_missed_the_removal() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.submit_order(&ALL, sign_order(&FIRST, true, 1, 1));
    mesh.update_manifests(&ALL[1..], &[FIRST]);
    mesh.submit_order(&[0], sign_order(&SECOND, false, 2, 2));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(true);
}

#[test]
fn removed_key_stops_nothing_through_an_emptied_gateway() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.0[0] = Host::start(0, &[FIRST, SECOND], None);
    mesh.submit_order(&[0], sign_order(&SECOND, true, 1, 1));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

#[test]
fn stop_at_an_isolated_gateway_outlasts_the_removal_of_its_key() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.expire_rounds(&[0]);
    mesh.submit_order(&[0], sign_order(&SECOND, true, 1, 1));
    mesh.update_manifests(&ALL[1..], &[FIRST]);
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(true);
}

#[test]
fn gateway_cannot_forge_an_order() {
    let stranger = SecretKey::from_bytes([12; 32]);
    for is_stopped in [false, true] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.submit_order(&ALL, sign_order(&FIRST, is_stopped, 1, 1));
        mesh.update_manifests(&[0], std::slice::from_ref(&stranger));
        mesh.submit_order(&ALL, sign_order(&stranger, !is_stopped, 2, 2));
        let forged = Signed::new(sign_order(&FIRST, !is_stopped, 3, 3).value, &stranger);
        let payload = postcard::to_stdvec(&vec![Entry::from_stored_order(forged)]).unwrap();
        mesh.0[SITE].handle_event(ServiceEvent::Message {
            peer: get_id(0),
            payload,
        });
        mesh.exchange_messages(&ALL);
        assert!(mesh.0[1..].iter().all(|host| host.is_stopped == is_stopped));
    }
}

#[test]
fn release_ends_only_a_stop_with_a_lower_sequence_and_no_later_time() {
    for (sequence, time_ms, is_stopped) in [(60, 4, true), (5, 6, true), (6, 5, false)] {
        let mut mesh = Mesh::start(&[FIRST]);
        mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, sequence, time_ms));
        mesh.submit_order(&[0], sign_order(&FIRST, true, 5, 5));
        mesh.connect_hosts(&ALL);
        mesh.assert_stopped(is_stopped);
        let summary = mesh.0[0].service.get_order().unwrap();
        assert_eq!(summary.state.sequence, sequence);
        mesh.submit_order(&ALL, sign_order(&FIRST, false, sequence + 1, 7));
        mesh.assert_stopped(false);
    }
}

#[test]
fn stop_is_delivered_only_with_a_majority_a_site_and_a_successful_write() {
    let (mut mesh, stop) = (Mesh::start(&[FIRST]), sign_order(&FIRST, true, 1, 1));
    let check_delivery = |mesh: &Mesh| mesh.0[0].service.check_delivery(stop.value.state);
    mesh.submit_order(&[0], stop.clone());
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NoMajority));
    mesh.connect_hosts(&[0, 1]);
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NoSite));
    mesh.connect_hosts(&ALL);
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NotStored));
    let content = mesh.0[0].service.poll_store();
    assert_eq!(check_delivery(&mesh), Err(UnconfirmedOrder::NotStored));

    mesh.0[0].service.handle_stored(1);
    assert_eq!(check_delivery(&mesh), Ok(()));
    let restarted = Host::start(0, &[FIRST], content);
    assert_eq!(restarted.service.get_order(), Some(stop.value));
}

#[test]
fn stop_of_an_earlier_release_spreads_although_its_key_is_removed() {
    let content = postcard::to_stdvec(&sign_order(&SECOND, true, 1, 1)).unwrap();
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.0[0] = Host::start(0, &[FIRST], Some(content));
    mesh.connect_hosts(&ALL);
    mesh.assert_stopped(true);
}

/// Returns an order that the first `count` of `gateway_count` gateways have processed while its key was valid.
fn build_entry(order: Signed<StopOrder>, count: usize, gateway_count: usize) -> Entry {
    let mut parameters = build_parameters(&[FIRST, SECOND]);
    parameters.gateway_keys.truncate(gateway_count);
    let mut entry = Entry::from(order);
    for secret in (0..count).map(build_gateway_secret) {
        entry.endorse_order(Claim::Countersigned, &secret, &parameters);
        if entry.has_gateway_majority(&parameters) {
            entry.endorse_order(Claim::Attested, &secret, &parameters);
        }
    }
    entry
}

/// Returns the sequence in force at a node that receives `entries` after the removal of `SECOND`.
fn compute_sequence(entries: &[Entry], gateway_count: usize, history: &KeyHistory) -> u64 {
    let mut parameters = build_parameters(&[FIRST]);
    parameters.gateway_keys.truncate(gateway_count);
    let mut register = Register::default();
    for entry in entries {
        register.merge_entry(entry, &parameters);
        register.prune_entries(&parameters, history);
    }
    get_stop_state(&register).sequence
}

#[test]
fn release_outlasts_its_key_only_with_a_majority_of_the_gateways_of_its_time() {
    for (old_count, new_count, expected) in [(2, 2, 1), (1, 3, 2)] {
        let entries = [
            sign_order(&FIRST, true, 1, 1),
            sign_order(&SECOND, false, 2, 2),
        ]
        .map(|order| build_entry(order, 1, old_count));
        assert_eq!(
            compute_sequence(
                &entries,
                new_count,
                &build_history(Some(REMOVAL_TIME_MS), Some(200))
            ),
            expected
        );
    }
}

#[test]
fn release_of_an_unlisted_key_applies_unless_it_ends_the_stop_of_another_key() {
    let history = KeyHistory::default();
    let release = build_entry(sign_order(&SECOND, false, 3, 3), 2, 3);
    assert_eq!(
        compute_sequence(std::slice::from_ref(&release), 3, &history),
        3
    );
    let entries = [
        build_entry(sign_order(&FIRST, true, 1, 1), 2, 3),
        build_entry(sign_order(&SECOND, true, 2, 2), 2, 3),
        release,
    ];
    assert_eq!(compute_sequence(&entries[1..], 3, &history), 3);
    assert_eq!(compute_sequence(&entries, 3, &history), 2);
}

#[test]
fn release_that_one_gateway_stored_before_the_upgrade_ends_the_stop_of_another() {
    let mut mesh = Mesh::start(&[FIRST]);
    for (index, order) in [
        (0, sign_order(&SECOND, true, 1, 1)),
        (2, sign_order(&SECOND, false, 2, 2)),
    ] {
        let content = postcard::to_stdvec(&order).unwrap();
        mesh.0[index] = Host::start(index, &[FIRST], Some(content));
    }
    (mesh.0.iter_mut()).for_each(|host| host.removed_at_ms = None);
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

fn start_emptied_host_with_few_sites(index: usize) -> Host {
    let mut host = Host::start(index, &[FIRST, SECOND], None);
    host.service.state.parameters.site_count = 6;
    host.handle_event(ServiceEvent::Round(RoundReport {
        is_manifest_current: true,
        site_count: 1,
        ..RoundReport::default()
    }));
    host
}

#[test]
fn removed_key_releases_nothing_through_emptied_gateways_with_few_sites() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_order(&ALL, sign_order(&FIRST, true, 1, 1));
    for &index in &ALL[1..] {
        mesh.0[index] = start_emptied_host_with_few_sites(index);
    }
    mesh.connect_hosts(&ALL[1..]);
    mesh.submit_order(&ALL[1..], sign_order(&SECOND, false, 2, 2));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(true);
}

#[test]
fn removed_key_stops_nothing_through_a_running_gateway_that_has_missed_the_removal() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.expire_rounds(&[0]);
    mesh.update_manifests(&ALL[1..], &[FIRST]);
    mesh.submit_order(&[0], sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

#[test]
fn removed_key_releases_nothing_through_a_gateway_majority_that_has_missed_the_removal() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.submit_order(&ALL, sign_order(&FIRST, true, 1, 1));
    mesh.expire_rounds(&[0, 1]);
    mesh.update_manifests(&[2, SITE], &[FIRST]);
    mesh.submit_order(&[0, 1], sign_order(&SECOND, false, 2, REMOVAL_TIME_MS + 1));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(true);
}

#[test]
fn removed_key_stops_nothing_through_emptied_gateways_with_few_sites() {
    let mut mesh = Mesh::start(&[FIRST]);
    for &index in &ALL[1..] {
        mesh.0[index] = start_emptied_host_with_few_sites(index);
    }
    mesh.connect_hosts(&ALL[1..]);
    mesh.submit_order(&ALL[1..], sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

#[test]
fn stop_outlasts_a_removal_that_was_signed_before_it_and_published_after_it() {
    for (component, has_most_sites) in [(&[0, SITE][..], true), (&[0, 1], false)] {
        let mut mesh = Mesh::start(&[FIRST, SECOND]);
        if !has_most_sites {
            mesh.expire_rounds(component);
        }
        mesh.submit_order(component, sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
        if has_most_sites {
            mesh.0[0].join_later_round();
            mesh.exchange_messages(component);
        }
        mesh.update_manifests(component, &[FIRST]);
        mesh.0[2].update_manifest(&[FIRST]);
        mesh.connect_hosts(&ALL);
        mesh.update_manifests(&ALL, &[FIRST]);
        mesh.assert_stopped(true);
    }
}

#[test]
fn one_gateway_and_a_removed_key_release_nothing() {
    for (release_time_ms, gateways_changed_at_ms) in [(2, None), (2, Some(1)), (150, Some(200))] {
        let mut release = build_entry(sign_order(&SECOND, false, 2, release_time_ms), 1, 1);
        let parameters = build_parameters(&[FIRST]);
        release.endorse_order(Claim::Witnessed, &build_gateway_secret(0), &parameters);
        let entries = [build_entry(sign_order(&FIRST, true, 1, 1), 3, 3), release];
        let history = build_history(Some(REMOVAL_TIME_MS), gateways_changed_at_ms);
        assert_eq!(compute_sequence(&entries, 3, &history), 1);
    }
}

fn build_reading(uptime_ms: u64) -> ClockReading {
    ClockReading {
        wall_time: FleetTime(0),
        boot_id: 1,
        uptime_ms,
    }
}

/// The release is dated at 50 s, and the stop at 10 s. The gateway restarts, and has the time at 100 s.
#[test]
fn stop_at_a_gateway_with_a_slow_clock_yields_only_to_a_release_after_its_acceptance() {
    for (accepted_at_ms, is_stopped) in [(60_000, true), (40_000, false)] {
        let (mut mesh, secret) = (Mesh::start(&[FIRST]), build_gateway_secret(0));
        mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 50, 50_000));
        mesh.0[0]
            .service
            .merge_undated_stop(sign_order(&FIRST, true, 10, 10_000));
        mesh.0[0]
            .service
            .date_stop(None, &secret, || build_reading(accepted_at_ms));
        mesh.exchange_messages(&[0]);
        let content = mesh.0.remove(0).service.poll_store().unwrap();
        mesh.0.insert(0, Host::start(0, &[FIRST], Some(content)));
        mesh.connect_hosts(&ALL);
        mesh.0[0]
            .service
            .date_stop(Some(FleetTime(100_000)), &secret, || build_reading(100_000));
        mesh.exchange_messages(&ALL);
        mesh.assert_stopped(is_stopped);
        mesh.submit_order(&ALL, sign_order(&FIRST, false, 100, 100_000));
        mesh.assert_stopped(false);
    }
}

/// The first release has the date of a stop from a fast clock. The second follows the new stop.
#[test]
fn stop_at_an_isolated_gateway_outlasts_an_older_release_that_is_dated_ahead() {
    for is_released in [false, true] {
        let (mut mesh, secret) = (Mesh::start(&[FIRST]), build_gateway_secret(0));
        mesh.submit_order(&ALL[1..], sign_order(&FIRST, true, 899, 900_000));
        mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 900, 900_000));
        mesh.submit_order(&[0], sign_order(&FIRST, true, 20, 20_000));
        let date_stop = |mesh: &mut Mesh| {
            mesh.0[0]
                .service
                .date_stop(Some(FleetTime(30_000)), &secret, || build_reading(0))
        };
        date_stop(&mut mesh);
        if is_released {
            mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 901, 25_000));
        }
        mesh.connect_hosts(&ALL);
        date_stop(&mut mesh);
        mesh.exchange_messages(&ALL);
        mesh.assert_stopped(!is_released);
    }
}

/// A release has the date of the stop that it ends. One with a much later date has ended another stop.
#[test]
fn returning_gateway_accepts_only_the_release_of_its_own_stop_from_a_fast_clock() {
    for (released_at_ms, is_stopped) in [(900_000, false), (900_300, false), (990_000, true)] {
        let (mut mesh, secret) = (Mesh::start(&[FIRST]), build_gateway_secret(0));
        mesh.submit_order(&[0], sign_order(&FIRST, true, 900, 900_000));
        mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 901, released_at_ms));
        mesh.connect_hosts(&ALL);
        mesh.0[0]
            .service
            .date_stop(Some(FleetTime(30_000)), &secret, || build_reading(0));
        mesh.exchange_messages(&ALL);
        mesh.assert_stopped(is_stopped);
    }
}

#[test]
fn emptied_gateway_that_is_catching_up_certifies_no_release() {
    let mut host = Host::start(0, &[FIRST, SECOND], None);
    host.service.state.parameters.gateway_keys.truncate(1);
    host.handle_event(ServiceEvent::OperatorKeyHistory(KeyHistory {
        is_incomplete: true,
        ..KeyHistory::default()
    }));
    host.handle_event(ServiceEvent::Round(RoundReport {
        is_manifest_current: true,
        site_count: 1,
        ..RoundReport::default()
    }));
    host.submit_order(sign_order(&SECOND, false, 2, 2));
    while host.service.poll_output(Instant(0)).is_some() {}
    assert!(!host.service.published.entries[0].is_certified);
}

/// A known issue: the stop is delivered there, as it would be if the removal were not published yet.
#[test]
#[should_panic(expected = "[true, true, true, true]")]
fn removed_key_stops_nothing_through_a_gateway_majority_that_has_missed_the_removal() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.expire_rounds(&[0, 1]);
    mesh.update_manifests(&[2, SITE], &[FIRST]);
    mesh.submit_order(&[0, 1], sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

#[test]
fn removed_key_stops_nothing_through_a_gateway_that_has_not_noticed_its_partition() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.update_manifests(&ALL[1..], &[FIRST]);
    mesh.submit_order(&[0], sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

/// A known issue: moving the stop's date back would let one gateway void a stop.
#[test]
#[should_panic(expected = "[true, true, true, true]")]
fn release_ends_an_earlier_stop_at_an_isolated_gateway_with_a_fast_clock() {
    let (mut mesh, secret) = (Mesh::start(&[FIRST]), build_gateway_secret(0));
    mesh.0[0]
        .service
        .merge_undated_stop(sign_order(&FIRST, true, 900, 900_000));
    mesh.0[0]
        .service
        .date_stop(None, &secret, || build_reading(10_000));
    mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 20, 20_000));
    mesh.connect_hosts(&ALL);
    mesh.0[0]
        .service
        .date_stop(Some(FleetTime(30_000)), &secret, || build_reading(30_000));
    mesh.exchange_messages(&ALL);
    mesh.assert_stopped(false);
}

#[test]
fn removed_key_releases_no_stop_that_was_accepted_after_its_removal() {
    let histories = [
        build_history(None, None),
        build_history(Some(REMOVAL_TIME_MS), Some(200)),
    ];
    for (revision, expected_sequence) in [(REMOVAL_REVISION, 1), (REMOVAL_REVISION - 1, 2)] {
        let mut host = Host::start(1, &[FIRST], None);
        host.service.state.parameters.revision = revision;
        host.submit_order(sign_order(&FIRST, true, 1, 1));
        host.service
            .date_stop(None, &build_gateway_secret(1), || build_reading(0));
        let stop = host.service.state.register.entries[0].clone();
        let release = build_entry(sign_order(&SECOND, false, 2, 2), 1, 1);
        for history in &histories {
            let sequence = compute_sequence(&[stop.clone(), release.clone()], 3, history);
            assert_eq!(sequence, expected_sequence);
        }
    }
}

/// A known issue: the stop precedes the removal, which has no time. An honest gateway that alone has stored a
/// release under that version sends the same attestation.
#[test]
#[should_panic(expected = "the release has ended the stop")]
fn one_gateway_and_a_key_that_release_0_2_0_has_removed_release_no_earlier_stop() {
    let entries = [
        build_entry(sign_order(&FIRST, true, 1, 1), 3, 3),
        build_entry(sign_order(&SECOND, false, 2, 2), 1, 1),
    ];
    let sequence = compute_sequence(&entries, 3, &build_history(None, None));
    assert_eq!(sequence, 1, "the release has ended the stop");
}

#[test]
fn voided_order_of_a_removed_key_erases_no_valid_stop() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.expire_rounds(&[0]);
    mesh.update_manifests(&ALL[1..], &[FIRST]);
    mesh.submit_order(&[0], sign_order(&FIRST, true, 1, REMOVAL_TIME_MS + 1));
    mesh.submit_order(&[0], sign_order(&SECOND, true, 2, REMOVAL_TIME_MS + 2));
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(true);
}

#[test]
fn release_of_all_gateways_outlasts_an_unpublished_removal_without_most_sites() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.submit_order(&ALL, sign_order(&FIRST, true, 1, 1));
    mesh.expire_rounds(&ALL);
    mesh.submit_order(
        &ALL[..SITE],
        sign_order(&SECOND, false, 2, REMOVAL_TIME_MS + 1),
    );
    mesh.update_manifests(&ALL[..SITE], &[FIRST]);
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

#[test]
fn gateway_that_is_catching_up_witnesses_nothing() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.update_manifests(&ALL[1..], &[FIRST]);
    mesh.0[0].handle_event(ServiceEvent::OperatorKeyHistory(KeyHistory {
        is_incomplete: true,
        ..KeyHistory::default()
    }));
    mesh.submit_order(&ALL, sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(false);
}

#[test]
fn reboot_with_an_earlier_wall_clock_revives_no_released_stop() {
    let (mut mesh, secret) = (Mesh::start(&[FIRST]), build_gateway_secret(0));
    let build_reading = |boot_id, wall_time_ms| ClockReading {
        wall_time: FleetTime(wall_time_ms),
        boot_id,
        uptime_ms: 1_000,
    };
    mesh.0[0]
        .service
        .merge_undated_stop(sign_order(&FIRST, true, 10, 10_000));
    mesh.0[0]
        .service
        .date_stop(None, &secret, || build_reading(1, 10_000));
    mesh.submit_order(&[1, 0, 2, SITE], sign_order(&FIRST, false, 50, 50_000));
    mesh.0[0]
        .service
        .date_stop(Some(FleetTime(100_000)), &secret, || {
            build_reading(2, 5_000)
        });
    mesh.exchange_messages(&ALL);
    mesh.assert_stopped(false);
}

/// The release has the date 900 s of a stop from a fast clock. Gateway 0 accepts another stop at 20 s.
#[test]
fn isolated_stop_outlasts_exactly_the_older_releases_whether_or_not_their_future_date_has_passed() {
    for (released_at_ms, is_stopped) in [(Some(15_000), true), (None, true), (Some(25_000), false)]
    {
        for connected_at_ms in [30_000, 910_000] {
            let mut mesh = Mesh::start(&[FIRST]);
            let date_stop = |mesh: &mut Mesh, index: usize, time_ms: Option<u64>| {
                let secret = build_gateway_secret(index);
                mesh.0[index]
                    .service
                    .date_stop(time_ms.map(FleetTime), &secret, || build_reading(0));
            };
            mesh.0[1].submit_order(sign_order(&FIRST, false, 900, 900_000));
            date_stop(&mut mesh, 1, released_at_ms);
            date_stop(&mut mesh, 1, Some(28_000));
            mesh.exchange_messages(&ALL[1..]);
            mesh.submit_order(&[0], sign_order(&FIRST, true, 20, 20_000));
            date_stop(&mut mesh, 0, Some(20_000));
            mesh.connect_hosts(&ALL);
            date_stop(&mut mesh, 0, Some(connected_at_ms));
            mesh.exchange_messages(&ALL);
            mesh.assert_stopped(is_stopped);
        }
    }
}

/// Gateway 0 has no fleet time, and accepts a stop at `stop_wall_time_ms`. The others have a release at 50 s.
/// It reboots, and its links return at 100 s, when its wall clock shows `final_wall_time_ms`.
fn run_stop_across_reboot(stop_wall_time_ms: u64, final_wall_time_ms: u64) -> Mesh {
    let (mut mesh, secret) = (Mesh::start(&[FIRST]), build_gateway_secret(0));
    let build_reading = |boot_id, wall_time_ms| ClockReading {
        wall_time: FleetTime(wall_time_ms),
        boot_id,
        uptime_ms: 1_000,
    };
    mesh.0[0]
        .service
        .merge_undated_stop(sign_order(&FIRST, true, 10, stop_wall_time_ms));
    mesh.0[0]
        .service
        .date_stop(None, &secret, || build_reading(1, stop_wall_time_ms));
    mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 50, 50_000));
    mesh.connect_hosts(&ALL);
    mesh.0[0]
        .service
        .date_stop(Some(FleetTime(100_000)), &secret, || {
            build_reading(2, final_wall_time_ms)
        });
    mesh.exchange_messages(&ALL);
    mesh
}

/// A known issue: the stop is given at 10 s with a correct clock, which steps back by 70 s in the reboot.
#[test]
#[should_panic(expected = "left: [true, true, true, true]")]
fn clock_step_in_a_second_reboot_revives_no_released_stop() {
    run_stop_across_reboot(10_000, 30_000).assert_stopped(false);
}

/// A known issue: the stop is given at 60 s with a slow clock, which steps back further in the reboot.
#[test]
#[should_panic(expected = "left: [false, false, false, false]")]
fn clock_step_in_a_second_reboot_loses_no_stop() {
    run_stop_across_reboot(10_000, 5_000).assert_stopped(true);
}

/// The removal is signed before the stop, and the next revision records its publication.
#[test]
fn isolated_stop_outlasts_a_removal_exactly_if_that_is_published_after_it() {
    for (signed_at_ms, published_at_ms, is_stopped) in [(100, 300, true), (3_600_000, 100, false)] {
        let mut mesh = Mesh::start(&[FIRST, SECOND]);
        mesh.expire_rounds(&[0]);
        mesh.submit_order(&[0], sign_order(&SECOND, true, 1, 200));
        for indexes in [&ALL[1..], &[0]] {
            for time_ms in [signed_at_ms, published_at_ms] {
                (mesh.0.iter_mut()).for_each(|host| host.removed_at_ms = Some(time_ms));
                mesh.update_manifests(indexes, &[FIRST]);
            }
        }
        mesh.connect_hosts(&ALL);
        mesh.assert_stopped(is_stopped);
    }
}

#[test]
fn adding_a_key_again_revives_none_of_its_voided_stops() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.submit_order(&[0], sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1));
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.update_manifests(&ALL, &[FIRST, SECOND]);
    mesh.assert_stopped(false);
}

#[test]
fn release_under_a_provisional_time_ends_the_copy_of_its_stop_at_an_isolated_gateway() {
    let mut mesh = Mesh::start(&[FIRST]);
    for component in [&ALL[..1], &ALL[1..]] {
        mesh.submit_order(component, sign_order(&FIRST, true, 20, 20_000));
    }
    mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 30, 30_000));
    for time in [None, Some(FleetTime(40_000))] {
        for index in [1, 0] {
            mesh.0[index]
                .service
                .date_stop(time, &build_gateway_secret(index), || build_reading(0));
            mesh.connect_hosts(&ALL);
        }
    }
    mesh.assert_stopped(false);
}

/// Lets the gateways of `indexes` date their stops at `time_ms`, before and after each exchange.
fn date_stops(mesh: &mut Mesh, indexes: &[usize], time_ms: u64) {
    for _ in 0..2 {
        for &index in indexes.iter().filter(|index| **index != SITE) {
            let secret = build_gateway_secret(index);
            mesh.0[index]
                .service
                .date_stop(Some(FleetTime(time_ms)), &secret, || build_reading(time_ms));
        }
        mesh.exchange_messages(indexes);
    }
}

/// Gateway 2 is cut off, and releases a stop that is dated at 600 s. The others deliver a stop at 20 s.
#[test]
fn delivered_stop_outlasts_exactly_the_older_releases_that_are_dated_ahead() {
    let majority = [0, 1, SITE];
    for (released_at_ms, is_stopped) in [(15_000, true), (25_000, false)] {
        // The first stop reaches the majority before the second, after it, or only with its release.
        for first_stop_time_ms in [Some(10_000), Some(22_000), None] {
            for returning in [&ALL[..], &[1, 2, SITE]] {
                let mut mesh = Mesh::start(&[FIRST]);
                mesh.expire_rounds(&[2]);
                let first_stop = sign_order(&FIRST, true, 600, 600_000);
                mesh.submit_order(&[2], first_stop.clone());
                let send_first_stop = |mesh: &mut Mesh, time_ms| {
                    if first_stop_time_ms == Some(time_ms) {
                        let payload = vec![Entry::from(first_stop.clone())];
                        let payload = postcard::to_stdvec(&payload).unwrap();
                        let peer = get_id(2);
                        mesh.0[SITE].handle_event(ServiceEvent::Message { peer, payload });
                        mesh.exchange_messages(&majority);
                        date_stops(mesh, &majority, time_ms);
                    }
                };
                send_first_stop(&mut mesh, 10_000);
                mesh.0[2].submit_order(sign_order(&FIRST, false, 602, 600_000));
                date_stops(&mut mesh, &[2], released_at_ms);
                let sequence = if first_stop_time_ms == Some(10_000) {
                    601
                } else {
                    20
                };
                mesh.submit_order(&majority, sign_order(&FIRST, true, sequence, 20_000));
                date_stops(&mut mesh, &majority, 20_000);
                send_first_stop(&mut mesh, 22_000);
                mesh.connect_hosts(returning);
                date_stops(&mut mesh, returning, 30_000);
                assert_eq!(
                    mesh.0[SITE].is_stopped, is_stopped,
                    "{first_stop_time_ms:?}, {returning:?}"
                );
                mesh.0[1].submit_order(sign_order(&FIRST, false, 603, 600_001));
                date_stops(&mut mesh, &[1], 40_000);
                mesh.connect_hosts(&ALL);
                date_stops(&mut mesh, &ALL, 50_000);
                mesh.assert_stopped(false);
            }
        }
    }
}

/// The links return after the release's date, so only the claim of gateway 2 shows that it may be the older order.
#[test]
fn release_without_the_fleet_time_and_a_majority_ends_no_stop_with_another_date() {
    for (stop_time_ms, is_stopped) in [(20_000, true), (600_000, false)] {
        let (mut mesh, majority) = (Mesh::start(&[FIRST]), [0, 1, SITE]);
        mesh.0[2]
            .service
            .merge_undated_release(sign_order(&FIRST, false, 602, 600_000));
        mesh.0[2]
            .service
            .date_stop(None, &build_gateway_secret(2), || build_reading(0));
        mesh.exchange_messages(&[2]);
        mesh.submit_order(&majority, sign_order(&FIRST, true, 20, stop_time_ms));
        date_stops(&mut mesh, &majority, stop_time_ms);
        mesh.connect_hosts(&ALL);
        date_stops(&mut mesh, &ALL, 700_000);
        mesh.assert_stopped(is_stopped);
    }
}

/// A known issue: the removal is signed before the stop, and is posted after it without a record of its publication.
#[test]
#[should_panic(expected = "left: [false, false, false, false]")]
fn undelivered_stop_outlasts_a_removal_that_is_posted_directly() {
    let mut mesh = Mesh::start(&[FIRST, SECOND]);
    mesh.submit_order(
        &[0, SITE],
        sign_order(&SECOND, true, 1, REMOVAL_TIME_MS + 1),
    );
    mesh.update_manifests(&[0, SITE], &[FIRST]);
    mesh.connect_hosts(&ALL);
    mesh.update_manifests(&ALL, &[FIRST]);
    mesh.assert_stopped(true);
}

/// The removal is signed at 100 ms, and the next revision records its publication at 300 ms.
#[test]
fn release_of_a_gateway_majority_outlasts_exactly_a_removal_that_is_published_after_it() {
    for (released_at_ms, is_stopped) in [(200, false), (400, true)] {
        let (mut mesh, majority) = (Mesh::start(&[FIRST, SECOND]), [0, 1, SITE]);
        mesh.submit_order(&ALL, sign_order(&FIRST, true, 1, 1));
        mesh.expire_rounds(&ALL);
        mesh.submit_order(&majority, sign_order(&SECOND, false, 2, released_at_ms));
        for time_ms in [REMOVAL_TIME_MS, 300] {
            (mesh.0.iter_mut()).for_each(|host| host.removed_at_ms = Some(time_ms));
            mesh.update_manifests(&majority, &[FIRST]);
        }
        mesh.update_manifests(&[2], &[FIRST]);
        mesh.connect_hosts(&ALL);
        mesh.assert_stopped(is_stopped);
    }
}

/// A known issue: release 0.2.0 has accepted the release at 15 s, and signed no claim. It looks like one of 900 s.
#[test]
#[should_panic(expected = "left: [false, false, false, false]")]
fn isolated_stop_outlasts_an_older_release_without_a_claim_whose_future_date_has_passed() {
    let mut mesh = Mesh::start(&[FIRST]);
    mesh.submit_order(&ALL[1..], sign_order(&FIRST, false, 900, 900_000));
    mesh.submit_order(&[0], sign_order(&FIRST, true, 20, 20_000));
    date_stops(&mut mesh, &[0], 20_000);
    mesh.connect_hosts(&ALL);
    date_stops(&mut mesh, &ALL, 910_000);
    mesh.assert_stopped(true);
}

/// A known issue: the release precedes the removal. Trusting one gateway's claim of that would let it release a stop
/// with a removed key, through a majority that has missed the removal.
#[test]
#[should_panic(expected = "left: [true, true, true, true]")]
fn release_that_is_dated_ahead_outlasts_its_key_without_most_sites() {
    let (mut mesh, majority) = (Mesh::start(&[FIRST, SECOND]), [0, 1, SITE]);
    mesh.submit_order(&ALL, sign_order(&FIRST, true, 900, 900_000));
    mesh.expire_rounds(&ALL);
    mesh.0[0].submit_order(sign_order(&SECOND, false, 901, 900_000));
    date_stops(&mut mesh, &majority, REMOVAL_TIME_MS - 1);
    mesh.update_manifests(&majority, &[FIRST]);
    mesh.update_manifests(&[2], &[FIRST]);
    mesh.connect_hosts(&ALL);
    mesh.assert_stopped(false);
}

/// Gateway 0 is down from a stop at 10 s on. Gateway 2 has no fleet time when it releases a later stop at 40 s.
fn run_return_after_undated_release(is_dated_first: bool) -> Mesh {
    let (mut mesh, others) = (Mesh::start(&[FIRST]), &ALL[1..]);
    mesh.submit_order(&ALL, sign_order(&FIRST, true, 10, 10_000));
    date_stops(&mut mesh, &ALL, 10_000);
    for (is_stopped, time_ms) in [(false, 20_000), (true, 30_000)] {
        mesh.submit_order(others, sign_order(&FIRST, is_stopped, time_ms, time_ms));
        date_stops(&mut mesh, others, time_ms);
    }
    mesh.0[2]
        .service
        .merge_undated_release(sign_order(&FIRST, false, 40_000, 30_000));
    mesh.0[2]
        .service
        .date_stop(None, &build_gateway_secret(2), || build_reading(40_000));
    mesh.exchange_messages(others);
    if is_dated_first {
        date_stops(&mut mesh, others, 50_000);
    }
    mesh.connect_hosts(&ALL);
    date_stops(&mut mesh, &ALL, 60_000);
    mesh
}

#[test]
fn returning_gateway_revives_no_stop_that_precedes_a_release_without_the_fleet_time() {
    run_return_after_undated_release(true).assert_stopped(false);
}

/// A known issue: without its true time, the release may be older than the stop.
#[test]
#[should_panic(expected = "left: [true, true, true, true]")]
fn gateway_that_returns_before_a_release_has_its_true_time_revives_no_stop() {
    run_return_after_undated_release(false).assert_stopped(false);
}

/// Gateway 2 is cut off when it accepts a release at 15 s that is dated at 40 s. The others deliver a later stop.
fn run_stop_after_future_release(stop_time_ms: u64, is_retired: bool) -> Mesh {
    let (mut mesh, majority) = (Mesh::start(&[FIRST]), [0, 1, SITE]);
    mesh.0[2].submit_order(sign_order(&FIRST, false, 40_000, 40_000));
    date_stops(&mut mesh, &[2], 15_000);
    mesh.submit_order(
        &majority,
        sign_order(&FIRST, true, stop_time_ms, stop_time_ms),
    );
    date_stops(&mut mesh, &majority, stop_time_ms);
    for index in majority.into_iter().filter(|_| is_retired) {
        let state = &mut mesh.0[index].service.state;
        state.parameters.gateway_keys.truncate(2);
    }
    mesh.connect_hosts(&ALL);
    date_stops(&mut mesh, &ALL, 50_000);
    mesh
}

/// A known issue: the stop has almost the release's date, like the one that it has released.
#[test]
#[should_panic(expected = "left: [false, false, false, false]")]
fn older_release_whose_date_has_passed_ends_no_stop_from_just_before_that_date() {
    run_stop_after_future_release(39_000, false).assert_stopped(true);
}

/// A known issue: no node can verify the claim of a former gateway.
#[test]
#[should_panic(expected = "left: [false, false, false, false]")]
fn older_release_whose_date_has_passed_ends_no_stop_after_the_retirement_of_its_gateway() {
    run_stop_after_future_release(20_000, true).assert_stopped(true);
}
