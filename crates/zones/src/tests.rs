use crate::allocation::compute_factors;
use crate::layout::Layout;
use crate::plan::{Factor, scale_ratings};
use crate::reporting::select_reported_zones;
use crate::{MIN_REPORTED_SITE_COUNT, PlannerHandle, ZoneService};
use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest};
use nexbridge_types::service::MAX_RELIABLE_MESSAGE_LENGTH;
use nexbridge_types::zone::*;
use nexbridge_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;
use std::time::Duration;

const GATEWAY_ID: NodeId = NodeId::from_gateway_index(0);

/// Every site has a zone, except the last tenth.
fn draw_manifest(site_count: u32, zone_count: u32, rng: &mut impl Rng) -> Manifest {
    let mut manifest = build_manifest(site_count);
    manifest.parameters.has_zones = true;
    manifest.parameters.gateway_keys = vec![OPERATOR_SECRET.derive_public_keys().signing; 3];
    let max_limit_w = 3_000_000 * i64::from(site_count / zone_count + 1);
    for id in 0..zone_count {
        let zone = Zone {
            name: format!("z{id}").parse().unwrap(),
            parent: (id > 0 && rng.random_bool(0.7)).then(|| ZoneId(rng.random_range(0..id))),
            limits: [(); 2].map(|()| {
                rng.random_bool(0.8)
                    .then(|| Power(rng.random_range(0..max_limit_w)))
            }),
        };
        manifest.zones.insert(ZoneId(id), zone);
    }
    for member in &mut manifest.members[..(site_count - site_count / 10) as usize] {
        member.zone.id = Some(ZoneId(rng.random_range(0..zone_count)));
        member.nameplate.max_discharge = Power(rng.random_range(0..4_000_000));
    }
    manifest
}

/// Returns the minimum cut between the sites that satisfy `is_counted` and the zone at `index`.
fn compute_min_cut_w(layout: &Layout, index: Option<usize>, is_counted: &[bool]) -> i64 {
    let sites = (layout.sites.iter().zip(is_counted))
        .filter(|(site, is_counted)| **is_counted && Some(site.zone_index) == index);
    let children =
        (0..layout.zones.len()).filter(|child| layout.zones[*child].parent_index == index);
    let supply_w = sites.map(|(site, _)| site.ratings[0].0).sum::<i64>()
        + children
            .map(|child| compute_min_cut_w(layout, Some(child), is_counted))
            .sum::<i64>();
    let limit = index.and_then(|index| layout.zones[index].zone.limits[0]);
    limit.map_or(supply_w, |limit| limit.0.min(supply_w))
}

#[test]
fn envelopes_keep_every_limit_reach_the_minimum_cut_and_never_fall_when_sites_leave() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..300 {
        let layout = Layout::new(&draw_manifest(
            rng.random_range(1..60),
            rng.random_range(1..12),
            rng,
        ));
        let limits = layout.compute_limits(&[]);
        let is_counted = Vec::from_iter(layout.sites.iter().map(|_| rng.random_bool(0.8)));
        let factors = compute_factors(&layout, &limits, |index| is_counted[index]);
        let compute_envelope_w = |index: usize| {
            let site = &layout.sites[index];
            let values = factors[site.zone_index].map(Factor::get_value);
            i64::from(is_counted[index]) * scale_ratings(site.ratings, values)[0].0
        };
        for (sum_w, limits) in layout
            .sum_sites(compute_envelope_w)
            .into_iter()
            .zip(&limits)
        {
            assert!(
                limits[0].is_none_or(|limit| sum_w <= limit.0),
                "{sum_w} W exceeds {limits:?}"
            );
        }
        let powers_w = (0..layout.sites.len())
            .map(|index| compute_envelope_w(index).min(layout.sites[index].ratings[0].0));
        let (total_w, cut_w) = (
            powers_w.sum::<i64>(),
            compute_min_cut_w(&layout, None, &is_counted),
        );
        assert!(
            (cut_w - cut_w / 2_000 - 60..=cut_w).contains(&total_w),
            "{total_w} of {cut_w} W"
        );
        for (with_all, with_some) in compute_factors(&layout, &limits, |_| true)
            .iter()
            .zip(&factors)
        {
            assert!(with_all[0] <= with_some[0] && with_all[1] <= with_some[1]);
        }
    }
}

#[test]
fn no_figure_and_no_difference_of_figures_covers_few_sites() {
    let (rng, mut reported_count) = (&mut ChaCha8Rng::seed_from_u64(2), 0);
    for _ in 0..500 {
        let manifest = draw_manifest(rng.random_range(15..200), rng.random_range(1..15), rng);
        let layout = Layout::new(&manifest);
        let find_index = |id| layout.zones.iter().position(|zone| zone.id == id);
        let sites = manifest
            .members
            .iter()
            .filter(|member| !member.id.is_gateway());
        let envelopes = sites
            .clone()
            .map(|site| (site.zone.id.and_then(find_index), [Power(1); 2]));
        let is_reported = select_reported_zones(&layout, envelopes);
        // The figures cannot tell apart the sites that are in the same reported zones.
        let mut class_sizes = std::collections::BTreeMap::<_, u32>::new();
        for site in sites {
            let path = manifest.zones.iterate_path(site.zone.id).map(|(id, _)| id);
            let class = Vec::from_iter(path.filter(|id| is_reported[find_index(*id).unwrap()]));
            *class_sizes.entry(class).or_default() += 1;
        }
        assert!(
            class_sizes
                .values()
                .all(|size| *size >= MIN_REPORTED_SITE_COUNT),
            "{class_sizes:?}"
        );
        reported_count += class_sizes.len() - 1;
    }
    assert!(
        reported_count > 500,
        "only {reported_count} zones are reported"
    );
}

#[test]
fn small_zone_suppresses_its_smallest_sibling_and_a_dominant_site_its_zone() {
    let mut manifest = draw_manifest(1, 4, &mut ChaCha8Rng::seed_from_u64(3));
    for (id, zone) in manifest.zones.iter_mut() {
        zone.parent = (id.0 > 0).then_some(ZoneId(0));
    }
    let layout = Layout::new(&manifest);
    for (site_counts, first_export_w, expected) in [
        ([20, 15, 30], 1, [true; 4]),
        ([20, 14, 30], 1, [true, false, false, true]),
        ([20, 15, 30], 10, [true, false, false, true]),
        ([15, 20, 30], 0, [true, false, false, true]),
    ] {
        let indexes = (1..)
            .zip(site_counts)
            .flat_map(|(index, count)| std::iter::repeat_n(Some(index), count));
        let exports_w = std::iter::once(first_export_w).chain(std::iter::repeat(1));
        let envelopes = exports_w.map(|export_w| [Power(export_w), Power(1)]);
        assert_eq!(
            select_reported_zones(&layout, indexes.zip(envelopes)),
            expected
        );
    }
}

/// A gateway that initiates the rounds, and one of its sites.
struct Pair {
    now: Instant,
    planner: PlannerHandle,
    gateway: ZoneService,
    site: ZoneService,
    site_count: u32,
    grants: Vec<ZoneGrant>,
    schedule: ZoneSchedule,
    message_lengths: Vec<usize>,
}

impl Pair {
    fn new(manifest: &Manifest, site_manifest: &NodeManifest, secret: &SecretKey) -> Self {
        let (planner, shared) = (PlannerHandle::default(), Arc::new(manifest.clone()));
        let excerpt = manifest.build_node_manifest(GATEWAY_ID).unwrap();
        Self {
            now: Instant(0),
            gateway: ZoneService::for_gateway(
                (&excerpt, secret),
                Box::new(move || shared.clone()),
                planner.clone(),
            ),
            planner,
            site: ZoneService::for_site(site_manifest),
            site_count: manifest.parameters.site_count,
            grants: Vec::new(),
            schedule: ZoneSchedule::default(),
            message_lengths: Vec::new(),
        }
    }

    fn exchange_messages(&mut self) {
        let now = self.now;
        loop {
            let (output, receiver, peer) = match self.gateway.poll_output(now) {
                Some(output) => (output, &mut self.site, GATEWAY_ID),
                None => match self.site.poll_output(now) {
                    Some(output) => (output, &mut self.gateway, NodeId(0)),
                    None => return,
                },
            };
            match output {
                ServiceOutput::SendReliable { payload, .. } => {
                    self.message_lengths.push(payload.len());
                    receiver.handle_event(now, &ServiceEvent::Message { peer, payload });
                }
                ServiceOutput::ApplyZoneGrant(grant) => self.grants.push(grant),
                ServiceOutput::ScheduleZones(schedule) => self.schedule = schedule,
                _ => {}
            }
        }
    }

    fn connect(&mut self) {
        for (service, peer) in [(&mut self.gateway, NodeId(0)), (&mut self.site, GATEWAY_ID)] {
            let is_new_session = true;
            service.handle_event(
                self.now,
                &ServiceEvent::LinkUp {
                    peer,
                    is_new_session,
                },
            );
        }
        self.exchange_messages();
    }

    fn run_round(&mut self, limits: &[limit::Limit]) {
        self.now += Duration::from_millis(500);
        let query = ZoneQuery {
            required_version: 0,
            is_suspended: self.now >= self.schedule.valid_until,
            zone_ids: Default::default(),
        };
        let time = MeshTime(self.now.0 / 1_000);
        let report = RoundReport {
            initiator: Some(GATEWAY_ID),
            holds_command: true,
            site_count: self.site_count,
            zones: Some(ZoneEpoch { time, query }),
            zone_sums: Some(ZoneSums {
                powers: None,
                synced_site_count: 0,
                synced_gateways: GatewaySet::default(),
                recent_site_count: 0,
                idle_site_count: self.site_count,
                restricted_site_count: 0,
            }),
            ..RoundReport::default()
        };
        self.planner
            .handle_round(self.now, &report, limits.to_vec());
        self.exchange_messages();
    }
}

#[test]
fn largest_plan_fits_a_message_and_a_lower_limit_sends_only_its_difference() {
    let manifest = draw_manifest(
        100_000,
        MAX_ZONE_COUNT as u32,
        &mut ChaCha8Rng::seed_from_u64(4),
    );
    let excerpt = manifest.build_node_manifest(NodeId(0)).unwrap();
    let mut pair = Pair::new(&manifest, &excerpt, &OPERATOR_SECRET);
    pair.run_round(&[]);
    pair.connect();
    let limit = limit::Limit {
        kind: limit::LimitKind::Zone(
            manifest.zones[&excerpt.member.zone.id.unwrap()].name,
            Direction::Import,
        ),
        power: Power::ZERO,
        starts_at: None,
        ends_at: None,
    };
    pair.run_round(&[limit]);
    let imports = Vec::from_iter(pair.grants.iter().map(|grant| grant.envelope.unwrap()[1]));
    assert!(
        matches!(imports[..], [Power(1..), Power::ZERO]),
        "{imports:?}"
    );
    let [_, _, whole_length, difference_length] = pair.message_lengths[..] else {
        panic!("the messages have the lengths {:?}", pair.message_lengths);
    };
    assert!(
        whole_length < MAX_RELIABLE_MESSAGE_LENGTH / 8 && difference_length < whole_length / 20
    );
    assert_eq!(pair.planner.check_delivery(&limit), None);
}

#[test]
fn site_takes_no_plan_of_another_key_or_of_another_revision_of_its_zone() {
    let mut manifest = draw_manifest(10, 2, &mut ChaCha8Rng::seed_from_u64(5));
    let outdated = manifest.build_node_manifest(NodeId(0)).unwrap();
    (
        manifest.parameters.revision,
        manifest.members[1].zone.revision,
    ) = (2, 2);
    let current = manifest.build_node_manifest(NodeId(0)).unwrap();
    let mut moved = current.clone();
    (moved.parameters.revision, moved.member.zone.revision) = (3, 3);
    for (excerpt, secret, expected_counts) in [
        (&current, SecretKey::from_bytes([9; 32]), [0, 0]),
        (&outdated, OPERATOR_SECRET, [0, 1]),
        (&moved, OPERATOR_SECRET, [0, 1]),
        (&current, OPERATOR_SECRET, [1, 2]),
    ] {
        let mut pair = Pair::new(&manifest, excerpt, &secret);
        pair.connect();
        pair.run_round(&[]);
        let first_count = pair.grants.len();
        (pair.site).handle_event(
            pair.now,
            &ServiceEvent::ManifestChanged(Box::new(current.clone())),
        );
        pair.exchange_messages();
        assert_eq!([first_count, pair.grants.len()], expected_counts);
    }
}

fn start_pair(manifest: &Manifest) -> Pair {
    let excerpt = manifest.build_node_manifest(NodeId(0)).unwrap();
    let mut pair = Pair::new(manifest, &excerpt, &OPERATOR_SECRET);
    pair.connect();
    pair.run_round(&[]);
    pair
}

#[test]
fn restarted_gateway_permits_no_plan_that_it_takes_from_a_site() {
    let manifest = draw_manifest(10, 2, &mut ChaCha8Rng::seed_from_u64(5));
    let earlier = start_pair(&manifest);
    let old_version = earlier.grants.last().unwrap().version;
    let excerpt = manifest.build_node_manifest(NodeId(0)).unwrap();
    let mut pair = Pair {
        now: earlier.now + Duration::from_secs(60),
        site: earlier.site,
        ..Pair::new(&manifest, &excerpt, &OPERATOR_SECRET)
    };
    pair.connect();
    assert!(pair.schedule.valid_until <= pair.now);
    pair.run_round(&[]);
    assert!(pair.schedule.valid_until > pair.now && pair.schedule.required_version > old_version);
}

#[test]
fn restart_of_all_nodes_waits_for_the_inverter_of_an_absent_site() {
    let manifest = draw_manifest(10, 2, &mut ChaCha8Rng::seed_from_u64(5));
    let excerpt = manifest.build_node_manifest(NodeId(0)).unwrap();
    for (site_count, expected_s) in [(10, 0.0..1.0), (9, 20.0..35.0)] {
        let mut pair = Pair {
            site_count,
            ..Pair::new(&manifest, &excerpt, &OPERATOR_SECRET)
        };
        pair.planner
            .restore_timeouts((0..10).map(|id| (id, Some(20))).collect());
        pair.connect();
        while pair.grants.is_empty() {
            pair.run_round(&[]);
        }
        let time_s = (pair.now - Instant(0)).as_secs_f64();
        assert!(
            expected_s.contains(&time_s),
            "the first plan is at {time_s} s"
        );
    }
}

#[test]
fn delivery_and_growth_wait_for_the_inverter_of_a_retired_site() {
    let mut manifest = draw_manifest(10, 1, &mut ChaCha8Rng::seed_from_u64(5));
    manifest
        .zones
        .values_mut()
        .for_each(|zone| zone.limits = [None, Some(Power(100_000))]);
    let excerpt = manifest.build_node_manifest(NodeId(0)).unwrap();
    let mut pair = Pair::new(&manifest, &excerpt, &OPERATOR_SECRET);
    pair.planner.restore_timeouts(
        (0..10)
            .map(|id| (id, Some(if id == 1 { 30 } else { 1 })))
            .collect(),
    );
    pair.connect();
    (0..100).for_each(|_| pair.run_round(&[]));
    manifest.members.retain(|member| member.id != NodeId(1));
    let limit = limit::Limit {
        kind: limit::LimitKind::Zone(manifest.zones[&ZoneId(0)].name, Direction::Export),
        power: Power(1_000),
        starts_at: None,
        ends_at: None,
    };
    pair.planner
        .lock_planner()
        .set_manifest(pair.now, Arc::new(manifest));
    let get_import = |pair: &Pair| pair.grants.last().unwrap().envelope.unwrap()[1];
    let first_import = get_import(&pair);
    for expected in [(None, false), (Some(true), true)] {
        (0..50).for_each(|_| pair.run_round(&[limit]));
        let has_grown = get_import(&pair) > first_import;
        assert_eq!((pair.planner.check_delivery(&limit), has_grown), expected);
    }
}

#[test]
fn limit_is_not_delivered_by_the_envelopes_from_before_a_gap() {
    let manifest = draw_manifest(10, 2, &mut ChaCha8Rng::seed_from_u64(5));
    let mut pair = start_pair(&manifest);
    let [lower, higher] = [1_000, 2_000].map(|power_w| limit::Limit {
        kind: limit::LimitKind::Zone(manifest.zones[&ZoneId(0)].name, Direction::Export),
        power: Power(power_w),
        starts_at: None,
        ends_at: None,
    });
    (0..120).for_each(|_| pair.run_round(&[lower]));
    assert_eq!(pair.planner.check_delivery(&lower), Some(true));

    pair.now += Duration::from_secs(60);
    (pair.planner).handle_round(pair.now, &RoundReport::default(), vec![higher]);
    assert_eq!(pair.planner.check_delivery(&higher), None);
    pair.run_round(&[higher]);
    assert_eq!(pair.planner.check_delivery(&higher), None);
    (0..120).for_each(|_| pair.run_round(&[higher]));
    assert_eq!(pair.planner.check_delivery(&higher), Some(true));
}

#[test]
fn fleet_without_zones_sends_nothing() {
    let manifest = build_manifest(3);
    let mut pair = Pair::new(
        &manifest,
        &manifest.build_node_manifest(NodeId(0)).unwrap(),
        &OPERATOR_SECRET,
    );
    pair.connect();
    pair.run_round(&[]);
    assert!(pair.message_lengths.is_empty() && pair.grants.is_empty());
}
