//! What a site does with announcements that a neighbor has forged, altered or replayed.

use super::Rounds;
use crate::Counters;
use crate::command::{Command, LeaseOrigin};
use crate::context::Context;
use crate::wire::announcement::*;
use crate::wire::frame::{EpochFrame, Frame};
use crate::wire::lanes::{EPOCH_LANE_COUNT, EpochSum, Layout, MAX_LANE_COUNT};
use crate::wire::lease::*;
use crate::wire::result::EpochResult;
use crate::{StatedTime, UtcOffset};
use nexbridge_dispatch::{
    FleetTotals, KNOT_COUNT, LANE_COUNT, LaneUnit, Lease, LeaseTiming, Offer, SITE_COUNT_LANE,
    Topic,
};
use nexbridge_push_sum::gather::{GatherMessage, LinkSets, LinkState, Role};
use nexbridge_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use std::time::Duration;

const GATEWAY: NodeId = NodeId::from_gateway_index(0);
const LIAR: NodeId = NodeId(1);
const GATEWAY_SECRET: SecretKey = SecretKey::from_bytes([1; 32]);
const LIAR_SECRET: SecretKey = SecretKey::from_bytes([2; 32]);
const PERIOD: Duration = Duration::from_millis(750);
const TIME_ORIGIN_MS: u64 = 1_800_000_000_000;

fn build_stated_time(fleet_time: FleetTime) -> StatedTime {
    let lag_ms = MeshTime::from_era(MeshTime::PROVISIONAL_ERA + 1).0;
    StatedTime {
        time: MeshTime(fleet_time.0 + lag_ms),
        utc: UtcOffset {
            lag_ms,
            anchor_version: 1,
            ..UtcOffset::default()
        },
    }
}

struct Site {
    now: Instant,
    parameters: FleetParameters,
    rounds: Rounds,
    command: Command,
    counters: Counters,
}

impl Site {
    /// Returns a site that has just joined the gateway's epoch 1.
    fn start() -> Self {
        let parameters = FleetParameters {
            gateways: GatewaySet(1),
            gateway_keys: vec![GATEWAY_SECRET.derive_public_keys().signing],
            site_count: 10,
            total_rating: Power(10_000_000),
            total_capacity: Energy(20_000_000),
            epoch_period_ms: PERIOD.as_millis() as u32,
            ..FleetParameters::default()
        };
        let mut site = Self {
            now: Instant(100_000_000),
            rounds: Rounds::new(Instant(0), NodeId(0), &LIAR_SECRET, &parameters),
            parameters,
            command: Command::new(None),
            counters: Counters::default(),
        };
        let (id, announcement) = site.build_announcement(GATEWAY, 7, 1);
        assert!(site.receive_announcement(id, announcement));
        site
    }

    fn get_true_time(&self) -> FleetTime {
        FleetTime(TIME_ORIGIN_MS + self.now.0 / 1_000)
    }

    /// Returns an honest announcement of `initiator` whose lease claims every gateway.
    fn build_announcement(
        &self,
        initiator: NodeId,
        lottery: u32,
        sequence: u32,
    ) -> (EpochId, Announcement) {
        let rank = Rank::new(initiator, lottery);
        let (id, unit) = (
            EpochId { rank, sequence },
            LaneUnit::from_parameters(&self.parameters),
        );
        let lease = AnnouncedLease {
            held_command: Default::default(),
            result: EpochResult {
                source: Default::default(),
                sequence: sequence - 1,
                gateways: GatewaySet(1),
                membership_digest: 0,
                keeps_basis: false,
                has_gained_sites: false,
                totals: FleetTotals {
                    lanes: [0; LANE_COUNT],
                    unit,
                    topic: Topic::NONE,
                },
            },
            times: AnnouncedTimes {
                start: Milliseconds(600),
                end: Milliseconds(2_000),
                ..AnnouncedTimes::default()
            },
            holds: Default::default(),
        };
        let statement = Statement {
            circulation_cap: None,
            zones: None,
            layout: Layout::from_level(Level::FIRST),
            topic: Topic::NONE,
            manifest_revision: 1,
            is_fleet_active: false,
            operation: Default::default(),
            floor: 0,
            lockout: Default::default(),
            starts_fast_instance: false,
            initiator,
            unit_exponent: unit.exponent,
            time: initiator
                .is_gateway()
                .then(|| build_stated_time(self.get_true_time())),
            duration_ms: 400,
            latency_ms: 400,
            period: PERIOD.into(),
            is_stall_common: false,
            suspicion: Default::default(),
            tolerated_stall: Default::default(),
            held_commands: Default::default(),
            basis: Basis::Lease(lease),
        };
        let secret = initiator.is_gateway().then_some(&GATEWAY_SECRET);
        (
            id,
            Announcement::new(id, statement, &self.parameters, secret),
        )
    }

    /// Returns whether the site joins the epoch.
    fn receive_announcement(&mut self, id: EpochId, announcement: Announcement) -> bool {
        let mut context = Context {
            now: self.now,
            parameters: &self.parameters,
            peers: &[LIAR],
            up_links: &[true],
            get_link_sets: &|| LinkSets {
                link_count: 1,
                up: 1,
                live: 1,
                ..LinkSets::default()
            },
            list_link_activities: &Vec::new,
            get_reply_timeout: &|| Duration::from_millis(60),
            has_slow_links: &|| false,
            command: &mut self.command,
            counters: &mut self.counters,
            rng: &mut ChaCha12Rng::seed_from_u64(self.now.0),
        };
        self.rounds
            .consider_epoch(&mut context, 0, id, announcement);
        self.rounds.epochs.find_mut(id).is_some()
    }

    fn get_time_error_ms(&self) -> u64 {
        let time = self
            .rounds
            .clock
            .get_stated_time(self.now)
            .unwrap()
            .to_fleet_time();
        time.0.abs_diff(self.get_true_time().0)
    }
}

fn alter_lease(statement: &mut Statement, alter: impl FnOnce(&mut AnnouncedLease)) {
    let Basis::Lease(lease) = &mut statement.basis else {
        panic!("the statement has no lease");
    };
    alter(lease);
}

#[test]
fn altered_rank_result_unit_latency_or_time_of_a_gateway_is_ignored() {
    let alterations: [fn(&mut EpochId, &mut Statement); 8] = [
        |id, _| id.rank = Rank(0),
        |id, _| id.sequence += 1,
        |_, statement| statement.initiator = LIAR,
        |_, statement| statement.unit_exponent += 1,
        |_, statement| statement.latency_ms = u16::MAX,
        |_, statement| statement.time.as_mut().unwrap().time.0 += 3_600_000,
        |_, statement| alter_lease(statement, |lease| lease.result.totals.lanes[0] -= 1),
        |_, statement| alter_lease(statement, |lease| lease.times.start.0 = 0),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut site = Site::start();
        site.now += PERIOD;
        let (id, genuine) = site.build_announcement(GATEWAY, 7, 2);
        let (mut altered_id, mut altered) = (id, genuine.clone());
        let mut statement = *genuine.statement;
        alter(&mut altered_id, &mut statement);
        altered.statement = Encoded::new(statement);
        for secret in [None, Some(&LIAR_SECRET)] {
            let signed = Announcement::new(altered_id, statement, &site.parameters, secret);
            assert!(
                !site.receive_announcement(altered_id, signed),
                "alteration {index}"
            );
        }
        assert!(
            !site.receive_announcement(altered_id, altered),
            "alteration {index}"
        );
        assert_eq!(site.get_time_error_ms(), 0);
        assert!(site.receive_announcement(id, genuine), "alteration {index}");
    }
}

#[test]
fn terms_of_a_site_neither_displace_a_live_gateway_nor_evict_its_history() {
    let mut site = Site::start();
    for lottery in (0..100).rev() {
        let (id, announcement) = site.build_announcement(LIAR, lottery, 1);
        assert!(!site.receive_announcement(id, announcement));
    }
    let (id, mut announcement) = site.build_announcement(GATEWAY, 7, 2);
    for lottery in (0..100).rev() {
        site.now += PERIOD * 2;
        let (id, announcement) = site.build_announcement(LIAR, lottery, 1);
        assert!(site.receive_announcement(id, announcement));
    }
    announcement.max_age = PERIOD * 200;
    assert!(site.receive_announcement(id, announcement));
}

#[test]
fn lease_of_a_site_holds_no_command_and_states_only_what_the_manifest_allows() {
    let alterations: [fn(&mut Statement); 5] = [
        |statement| statement.initiator = GATEWAY,
        |statement| statement.time = Some(build_stated_time(FleetTime(TIME_ORIGIN_MS * 2))),
        |statement| statement.unit_exponent += 1,
        |statement| alter_lease(statement, |lease| lease.result.totals.unit.exponent += 1),
        |statement| {
            alter_lease(statement, |lease| {
                lease.result.totals.lanes[..7].fill(400_000_000)
            })
        },
    ];
    let mut site = Site::start();
    assert!(site.command.get_newest_lease().unwrap().has_quorum);
    site.now += PERIOD * 5;
    let (id, genuine) = site.build_announcement(LIAR, 0, 1);
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut statement = *genuine.statement;
        alter(&mut statement);
        let altered = Announcement::new(id, statement, &site.parameters, None);
        assert!(
            !site.receive_announcement(id, altered),
            "alteration {index}"
        );
    }
    assert!(site.receive_announcement(id, genuine));
    let lease = site.command.get_newest_lease().unwrap();
    assert_eq!((lease.result_id.rank, lease.has_quorum), (id.rank, false));
}

#[test]
fn old_announcement_of_a_gateway_is_ignored_after_a_later_one() {
    let mut site = Site::start();
    let (old_id, old) = site.build_announcement(GATEWAY, 0, 1);
    site.now += Duration::from_secs(60);
    let (id, announcement) = site.build_announcement(GATEWAY, 7, 81);
    assert!(site.receive_announcement(id, announcement));
    site.now += Duration::from_secs(60);
    assert!(!site.receive_announcement(old_id, old));
    assert_eq!(site.get_time_error_ms(), 0);
}

#[test]
fn false_age_moves_neither_the_time_nor_the_lease_by_more_than_a_period() {
    let mut site = Site::start();
    for sequence in 2..100 {
        site.now += PERIOD;
        let (id, mut announcement) = site.build_announcement(GATEWAY, 7, sequence);
        announcement.age = Duration::from_secs(60);
        assert!(site.receive_announcement(id, announcement));
        assert!(site.get_time_error_ms() <= 751);
        let announced_at = site.command.get_newest_lease().unwrap().announced_at;
        assert!(site.now - announced_at <= PERIOD + Duration::from_millis(1));
    }
}

/// Returns the gateway's offer in an epoch of a later level, whose statement has a further field.
fn encode_later_offer(site: &Site, base_level: Level, lane_count: usize) -> Vec<u8> {
    let (id, known) = site.build_announcement(GATEWAY, 7, 2);
    let statement = Statement {
        layout: Layout {
            level: Level(SUPPORTED_LEVELS.highest.0 + 1),
            base_level,
            lane_count: lane_count as u8,
        },
        topic: Topic(u32::MAX),
        ..*known.statement
    };
    let statement = Encoded::with_extension(statement, b"further field");
    let frame = EpochFrame {
        id,
        announcement: Some(Announcement::from_encoded(
            id,
            statement,
            &site.parameters,
            Some(&GATEWAY_SECRET),
        )),
        is_recipient_counted: false,
        message: GatherMessage::State(LinkState {
            version: 1,
            acknowledged_version: 0,
            needs_acknowledgement: false,
            seed: 5,
            height: 0,
            withdrawn_count: 0,
            role: Role::Neighbor,
        }),
    };
    let mut bytes = Vec::new();
    Frame::Epoch(frame).encode(&mut bytes);
    bytes
}

#[test]
fn site_forwards_a_field_and_masks_lanes_of_a_later_level() {
    let mut site = Site::start();
    site.now += PERIOD;
    site.rounds.epochs.retain(Instant::default(), |_| false);
    let bytes = encode_later_offer(&site, Level::FIRST, MAX_LANE_COUNT);
    let Ok(Frame::Epoch(offer)) = Frame::decode(&mut &bytes[..]) else {
        panic!("the offer is no epoch frame");
    };
    assert!(site.receive_announcement(offer.id, offer.announcement.clone().unwrap()));
    let forwarded = site
        .rounds
        .epochs
        .poll_frame(site.now, 0, false, false)
        .unwrap();
    let announcement = forwarded.announcement.unwrap();
    assert_eq!(announcement.statement.get_extension(), b"further field");
    assert!(announcement.is_valid(offer.id, &site.parameters));

    site.rounds.epochs.handle_frame(0, &offer, false);
    let report = site
        .rounds
        .epochs
        .poll_frame(site.now, 0, false, false)
        .unwrap()
        .message;
    let GatherMessage::State(LinkState {
        seed,
        role: Role::Child(sum),
        ..
    }) = report
    else {
        panic!("the site reports no sum");
    };
    assert!(sum.lanes[EPOCH_LANE_COUNT..].iter().all(|lane| *lane != 0));
    let input = sum + EpochSum::derive_mask(5, seed, MAX_LANE_COUNT as u8);
    assert_eq!(input.check, 0);
    assert!(
        input.lanes[EPOCH_LANE_COUNT..]
            .iter()
            .all(|lane| *lane == 0)
    );
}

#[test]
fn epoch_with_an_unreadable_layout_is_identified_for_a_refusal() {
    let site = Site::start();
    for (base_level, lane_count) in [
        (Level(SUPPORTED_LEVELS.highest.0 + 1), MAX_LANE_COUNT),
        (Level::FIRST, MAX_LANE_COUNT + 1),
        (Level::FIRST, EPOCH_LANE_COUNT - 1),
    ] {
        let bytes = encode_later_offer(&site, base_level, lane_count);
        let Ok(Frame::Unknown(frame)) = Frame::decode(&mut &bytes[..]) else {
            panic!("base_level {base_level} with {lane_count} lanes is not unknown");
        };
        assert_eq!(frame.get_epoch_id().unwrap().sequence, 2);
    }
}

/// The sites subtract their whole shares, so a smaller term of the initiator would pass for lost power.
#[test]
fn restarted_gateway_adds_the_whole_command_under_its_first_regular_lease() {
    const COMMAND: Power = Power(1_000_000);
    let now = Instant(100_000_000);
    let mut totals = FleetTotals {
        lanes: [0; LANE_COUNT],
        unit: LaneUnit { exponent: 0 },
        topic: Topic::NONE,
    };
    totals.lanes[1..].fill(5_000_000);
    let timing = LeaseTiming::new(PERIOD, Duration::from_millis(400));
    let lease = Lease::new(now, timing, totals, Offer::EMPTY)
        .with_start(now + timing.get_regular_lead(), false);
    let origin = LeaseOrigin {
        result_id: EpochId {
            rank: Rank::new(GATEWAY, 7),
            sequence: 1,
        },
        initiator: GATEWAY,
        membership_digest: 0,
        summed_at: now,
    };
    let mut command = Command::new(None);
    command.handle_lease(now, origin, lease, None);
    let powers = command.compute_missing_powers(now + PERIOD, [COMMAND; 2], None, true);
    assert_eq!(powers, [COMMAND; 2]);
}

/// A site that withdraws during a ramp follows it until a lease omits the site, but the hold is summed before that.
#[test]
fn omitted_site_holds_the_share_that_the_total_has_lacked() {
    let start = Instant(100_000_000);
    let timing = LeaseTiming::new(PERIOD, Duration::from_millis(400));
    let mut totals = FleetTotals {
        lanes: [0; LANE_COUNT],
        unit: LaneUnit { exponent: 0 },
        topic: Topic::NONE,
    };
    totals.lanes[0] = -5_000_000;
    totals.lanes[KNOT_COUNT - 1] = 5_000_000;
    let mut offer = Offer::EMPTY;
    offer.lanes[..KNOT_COUNT].fill(1_000_000);
    offer.lanes[SITE_COUNT_LANE] = 1;
    let summed_at = start + PERIOD / 2;
    let origin = LeaseOrigin {
        result_id: EpochId {
            rank: Rank::new(GATEWAY, 7),
            sequence: 1,
        },
        initiator: GATEWAY,
        membership_digest: 0,
        summed_at,
    };
    let mut command = Site::start().command;
    let counted = Lease::new(start, timing, totals, offer);
    command.handle_lease(start, origin, counted, Some(Default::default()));
    let [term, _] = command.compute_missing_powers(summed_at, [Power::ZERO; 2], None, false);
    assert_eq!(term, Power(-250_000));
    let now = start + PERIOD * 2;
    command.handle_lease(
        now,
        origin,
        Lease::new(now, timing, totals, Offer::EMPTY),
        None,
    );
    assert_eq!(command.list_held_powers(now)[0], -term);
}

#[test]
fn epoch_of_the_leased_result_outlasts_any_number_of_unfinished_ones() {
    let mut site = Site::start();
    let (counted_id, _) = site.build_announcement(GATEWAY, 7, 1);
    site.rounds.epochs.confirm(counted_id);
    for sequence in 3..200 {
        site.now += PERIOD;
        let (id, announcement) = site.build_announcement(GATEWAY, 7, sequence);
        assert!(site.receive_announcement(id, announcement));
    }
    assert!(site.rounds.epochs.find_mut(counted_id).is_some());
}
