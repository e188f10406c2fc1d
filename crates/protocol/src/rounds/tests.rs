//! What a site does with announcements that a neighbor has forged, altered or replayed.

use super::Rounds;
use crate::Counters;
use crate::command::Command;
use crate::context::Context;
use crate::wire::announcement::*;
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit};
use nexbridge_push_sum::gather::LinkSets;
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
            result: EpochResult {
                sequence: sequence - 1,
                gateways: GatewaySet(1),
                membership_digest: 0,
                keeps_basis: false,
                totals: FleetTotals {
                    lanes: [0; LANE_COUNT],
                    unit,
                },
            },
            start_ms: 600,
            is_interrupted: false,
            reservation: Default::default(),
        };
        let statement = Statement {
            manifest_revision: 1,
            is_fleet_active: false,
            stop_sequence: None,
            superseded_before: None,
            fallback: Default::default(),
            is_time_provisional: false,
            initiator,
            unit_exponent: unit.exponent,
            time: initiator.is_gateway().then(|| self.get_true_time()),
            duration_ms: 400,
            latency_ms: 400,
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
        let time = self.rounds.clock.get_time(self.now).unwrap();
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
        |_, statement| statement.time.as_mut().unwrap().0 += 3_600_000,
        |_, statement| alter_lease(statement, |lease| lease.result.totals.lanes[0] -= 1),
        |_, statement| alter_lease(statement, |lease| lease.start_ms = 0),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut site = Site::start();
        site.now += PERIOD;
        let (id, genuine) = site.build_announcement(GATEWAY, 7, 2);
        let (mut altered_id, mut altered) = (id, genuine);
        alter(&mut altered_id, &mut altered.statement);
        for secret in [None, Some(&LIAR_SECRET)] {
            let signed = Announcement::new(altered_id, altered.statement, &site.parameters, secret);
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
        |statement| statement.time = Some(FleetTime(TIME_ORIGIN_MS * 2)),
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
        let mut altered = genuine;
        alter(&mut altered.statement);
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
