//! Runs replicas under seeded faults. Any message may arrive late, also after a restart of either end.

use nexbridge_log::{
    MAX_COMMAND_LENGTH, Membership, MemoryStorage, Message, Replica, Snapshot, State, Storage,
};
use nexbridge_types::service::MAX_RELIABLE_MESSAGE_LENGTH;
use nexbridge_types::{GatewaySet, Instant};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

const TICK: Duration = Duration::from_millis(50);

fn compute_state(entries: &[Option<Vec<u8>>]) -> Vec<u8> {
    let mut hasher = DefaultHasher::new();
    entries.hash(&mut hasher);
    hasher.finish().to_le_bytes().to_vec()
}

struct Cluster {
    seed: u64,
    rng: ChaCha8Rng,
    now: Instant,
    membership: Membership,
    replicas: Vec<Option<Replica>>,
    disks: Vec<MemoryStorage>,
    /// Each with its arrival time, sender and receiver.
    messages: Vec<(Instant, u8, u8, Message)>,
    fault_rate: f64,
    /// Of every message, and in addition of each one that takes more than a datagram.
    delays: [Duration; 2],
    /// Every entry that any replica has reported as committed. `None` is no command.
    committed: Vec<Option<Vec<u8>>>,
    checked_indexes: Vec<u64>,
    /// Per tick and replica.
    snapshot_rate: f64,
    /// Of a message whose data outside the log no gateway supplies.
    discard_rate: f64,
}

impl Cluster {
    fn new(seed: u64, gateway_count: u8) -> Self {
        let mut cluster = Self {
            seed,
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Instant(0),
            membership: Membership {
                generation: 0,
                gateways: GatewaySet((1 << gateway_count) - 1),
                waived: GatewaySet(0),
                retired: GatewaySet(0),
            },
            replicas: vec![None; 6],
            disks: vec![MemoryStorage::default(); 6],
            messages: Vec::new(),
            fault_rate: 0.0,
            delays: [Duration::ZERO; 2],
            committed: Vec::new(),
            checked_indexes: vec![0; 6],
            snapshot_rate: 0.0,
            discard_rate: 0.0,
        };
        (0..gateway_count).for_each(|index| cluster.restart(index));
        cluster
    }

    /// As after a reboot, the replica cannot tell whether its disk is current.
    fn restart(&mut self, index: u8) {
        self.start_replica(index, false);
    }

    fn start_replica(&mut self, index: u8, is_disk_current: bool) {
        let slot = usize::from(index);
        self.disks[slot].is_current = is_disk_current;
        self.replicas[slot] = Some(
            Replica::new(
                self.now,
                index,
                self.membership,
                self.rng.random(),
                &mut self.disks[slot],
            )
            .unwrap(),
        );
        self.checked_indexes[slot] = 0;
        self.replicas[slot].as_mut().unwrap().confirm_membership();
        for replica in self.replicas.iter_mut().flatten() {
            replica.handle_new_session(self.now, index);
        }
    }

    fn wipe(&mut self, index: u8) {
        self.disks[usize::from(index)] = MemoryStorage::default();
        self.restart(index);
    }

    fn change_membership(&mut self, change: impl FnOnce(&mut Membership)) {
        let previous_bits = self.membership.gateways.0;
        change(&mut self.membership);
        self.membership.retired.0 |= previous_bits & !self.membership.gateways.0;
        for (replica, disk) in self.replicas.iter_mut().zip(&mut self.disks) {
            let Some(replica) = replica else { continue };
            replica
                .set_membership(self.now, self.membership, disk)
                .unwrap();
        }
    }

    fn get_state(&self, index: u8) -> Option<State> {
        Some(
            self.replicas[usize::from(index)]
                .as_ref()?
                .get_state(self.now),
        )
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        let now = self.now;
        let due = Vec::from_iter(self.messages.extract_if(.., |message| message.0 <= now));
        for (_, sender, receiver, message) in due {
            if let Some(replica) = &mut self.replicas[usize::from(receiver)] {
                if self.discard_rate > 0.0
                    && !message.list_payloads().is_empty()
                    && self.rng.random_bool(self.discard_rate)
                {
                    replica.discard_message(now, sender, message);
                    continue;
                }

                replica
                    .handle_message(now, sender, message, &mut self.disks[usize::from(receiver)])
                    .unwrap();
            }
        }
        for (slot, (replica, disk)) in self.replicas.iter_mut().zip(&mut self.disks).enumerate() {
            let Some(replica) = replica else { continue };
            replica.handle_timeout(now, disk).unwrap();
            if replica.get_leader_term().is_some() && self.rng.random_bool(0.3) {
                replica
                    .propose(now, self.rng.random::<[u8; 8]>().to_vec(), disk)
                    .unwrap();
            }
            while let Some(transmit) = replica.poll_transmit() {
                let bytes = postcard::to_extend(&transmit.message, Vec::new()).unwrap();
                assert!(
                    bytes.len() <= MAX_RELIABLE_MESSAGE_LENGTH,
                    "{} bytes exceed a message",
                    bytes.len()
                );
                let mut arrival = now + self.delays[0];
                if !self.delays[1].is_zero() && format!("{:?}", transmit.message).len() > 1500 {
                    arrival += self.delays[1];
                }
                if self.rng.random_bool(self.fault_rate) {
                    arrival += Duration::from_millis(self.rng.random_range(0..6000));
                }
                if transmit.is_reliable || !self.rng.random_bool(self.fault_rate) {
                    self.messages
                        .push((arrival, slot as u8, transmit.peer, transmit.message));
                }
            }
            if let Some(Snapshot { position, content }) = disk.get_snapshot() {
                assert!(
                    replica.get_outline().contains(*position),
                    "seed {}",
                    self.seed
                );
                if position.index > self.checked_indexes[slot] {
                    let expected = compute_state(&self.committed[..position.index as usize]);
                    assert_eq!(
                        *content, expected,
                        "seed {}: snapshot of g{slot}",
                        self.seed
                    );
                    self.checked_indexes[slot] = position.index;
                }
            }
            for index in self.checked_indexes[slot] + 1..=replica.get_commit_index() {
                let entry = replica
                    .get_outline()
                    .is_command(index)
                    .then(|| disk.read_command(index).unwrap());
                match self.committed.get(index as usize - 1) {
                    Some(expected) => assert_eq!(
                        entry, *expected,
                        "seed {}: entry {index} of g{slot}",
                        self.seed
                    ),
                    None => self.committed.push(entry),
                }
            }
            let index = self.checked_indexes[slot].max(replica.get_commit_index());
            self.checked_indexes[slot] = index;
            if self.snapshot_rate > 0.0 && self.rng.random_bool(self.snapshot_rate) {
                let snapshot = Snapshot {
                    position: replica.get_outline().get_position(index),
                    content: compute_state(&self.committed[..index as usize]),
                };
                disk.write_snapshot(snapshot).unwrap();
            }
        }
    }

    /// Returns the number of entries that were committed meanwhile.
    fn run_for(&mut self, duration_s: u64) -> usize {
        let previous_count = self.committed.len();
        (0..duration_s * 20).for_each(|_| self.run_tick());
        self.committed.len() - previous_count
    }

    #[track_caller]
    fn assert_progress(&mut self) {
        self.fault_rate = 0.0;
        self.discard_rate = 0.0;
        self.run_for(25);
        let minimum = self.committed.len() as u64;
        assert!(
            self.run_for(5) > 5,
            "seed {}: nothing is committed",
            self.seed
        );
        for replica in self.replicas.iter().flatten() {
            assert!(
                replica.get_commit_index() > minimum,
                "seed {}: a replica is behind",
                self.seed
            );
        }
    }
}

#[test]
fn committed_entries_survive_restarts_and_one_bad_disk_at_a_time() {
    let seed_count =
        std::env::var("NEXBRIDGE_LOG_SEED_COUNT").map_or(150, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let gateway_count = [3, 3, 5][seed as usize % 3];
        let mut cluster = Cluster::new(seed, gateway_count);
        cluster.assert_progress();
        cluster.fault_rate = cluster.rng.random_range(0.0..0.4);
        if seed % 2 == 1 {
            cluster.snapshot_rate = 0.02;
            cluster.discard_rate = cluster.fault_rate / 2.0;
        }
        let mut backups = cluster.disks.clone();
        let mut bad_disk = None;
        for _ in 0..3000 {
            cluster.run_tick();
            bad_disk = bad_disk
                .filter(|index| !matches!(cluster.get_state(*index), Some(State::Running { .. })));
            let index = cluster.rng.random_range(0..gateway_count);
            let slot = usize::from(index);
            let may_lose_disk = bad_disk.is_none_or(|bad| bad == index);
            match cluster.rng.random_range(0..400) {
                25..=26 => cluster.start_replica(index, true),
                27..=34 if cluster.replicas[slot].is_none() => cluster.start_replica(index, true),
                0 => (0..gateway_count).for_each(|index| cluster.restart(index)),
                1 => cluster.replicas[slot] = None,
                2..=3 => cluster.restart(index),
                4..=11 if cluster.replicas[slot].is_none() => cluster.restart(index),
                12..=20 => backups[slot] = cluster.disks[slot].clone(),
                choice @ 21..=24 if may_lose_disk => {
                    cluster.disks[slot] = if choice == 21 {
                        MemoryStorage::default()
                    } else {
                        backups[slot].clone()
                    };
                    cluster.restart(index);
                    bad_disk = Some(index);
                }
                _ => {}
            }
        }
        for index in 0..gateway_count {
            if cluster.get_state(index).is_none() {
                cluster.restart(index);
            }
        }
        cluster.assert_progress();
    }
}

#[test]
fn leader_has_several_megabytes_in_flight_per_round_trip() {
    let mut cluster = Cluster::new(0, 3);
    cluster.assert_progress();
    cluster.delays[0] = Duration::from_millis(200);
    let is_leader = |replica: &Replica| replica.get_leader_term().is_some();
    let slot = (cluster.replicas.iter().flatten().position(is_leader)).unwrap();
    let leader = cluster.replicas[slot].as_mut().unwrap();
    for _ in 0..80 {
        let command = vec![0; MAX_COMMAND_LENGTH];
        (leader.propose(cluster.now, command, &mut cluster.disks[slot])).unwrap();
    }
    // Four round trips. A single message per round trip would carry 28 of these commands.
    assert!(cluster.run_for(2) >= 80);
}

#[test]
fn single_gateway_commits_alone() {
    let mut cluster = Cluster::new(0, 1);
    cluster.assert_progress();
    cluster.restart(0);
    cluster.assert_progress();
}

#[test]
fn majority_of_current_disks_commits_without_the_other_gateways() {
    let mut cluster = Cluster::new(4, 3);
    cluster.assert_progress();
    for lost_index in [2, 0, 1] {
        cluster.replicas.fill(None);
        for index in (0..3).filter(|index| *index != lost_index) {
            cluster.start_replica(index, true);
        }
        cluster.assert_progress();
    }
}

#[test]
fn gateway_that_returns_to_its_former_machine_does_not_resume() {
    let mut cluster = Cluster::new(5, 3);
    cluster.assert_progress();
    let former_disk = cluster.disks[1].clone();
    cluster.restart(1);
    cluster.assert_progress();
    cluster.replicas[2] = None;
    cluster.assert_progress();
    cluster.replicas[0] = None;
    cluster.disks[1] = former_disk;
    (1..3).for_each(|index| cluster.start_replica(index, true));
    assert_eq!(cluster.run_for(60), 0);
    cluster.start_replica(0, true);
    cluster.assert_progress();
}

#[test]
fn second_empty_disk_during_the_first_ones_copy_does_not_block_the_log() {
    let mut cluster = Cluster::new(6, 3);
    cluster.assert_progress();
    let Some(State::Running {
        leader: Some(leader),
    }) = cluster.get_state(0)
    else {
        panic!("g0 has no leader");
    };
    let [first_index, second_index] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.wipe(first_index);
    while matches!(cluster.get_state(first_index), Some(State::Probing { .. })) {
        cluster.run_tick();
    }
    cluster.messages.clear();
    cluster.start_replica(leader, true);
    cluster.wipe(second_index);
    cluster.assert_progress();
}

#[test]
fn four_of_five_gateways_survive_a_reboot_and_an_empty_disk_of_each_in_turn() {
    let mut cluster = Cluster::new(17, 5);
    cluster.assert_progress();
    cluster.replicas[4] = None;
    for index in 0..4 {
        cluster.restart(index);
        cluster.assert_progress();
        cluster.wipe(index);
        cluster.assert_progress();
    }
    // The other two are no quorum.
    (0..2).for_each(|index| cluster.restart(index));
    cluster.run_for(1);
    assert_eq!(cluster.run_for(60), 0);
    cluster.start_replica(4, true);
    cluster.assert_progress();
}

#[test]
fn reboot_waits_for_a_lost_gateway_until_it_is_waived() {
    let mut cluster = Cluster::new(1, 3);
    cluster.assert_progress();
    cluster.replicas[2] = None;
    cluster.assert_progress();
    cluster.restart(0);
    cluster.run_for(1);
    assert_eq!(cluster.run_for(60), 0);
    assert_eq!(
        cluster.get_state(0),
        Some(State::Probing {
            awaited: GatewaySet(0b100)
        })
    );
    cluster.change_membership(|membership| membership.waived = GatewaySet(0b100));
    cluster.assert_progress();
    cluster.wipe(2);
    cluster.assert_progress();
}

#[test]
fn two_empty_disks_block_the_log_until_a_new_generation_continues_the_third() {
    let mut cluster = Cluster::new(2, 3);
    cluster.assert_progress();
    cluster.wipe(0);
    cluster.wipe(2);
    cluster.run_for(1);
    assert_eq!(cluster.run_for(60), 0);
    assert_eq!(cluster.get_state(0), Some(State::Blocked));
    let remaining_count = cluster.replicas[1].as_ref().unwrap().get_commit_index();
    cluster.committed.truncate(remaining_count as usize);
    cluster.change_membership(|membership| membership.generation = 1);
    cluster.assert_progress();
}

#[test]
fn voters_follow_the_manifest() {
    let mut cluster = Cluster::new(3, 3);
    cluster.assert_progress();
    for index in 0..3 {
        cluster.change_membership(|membership| membership.gateways.0 |= 8 << index);
        cluster.restart(3 + index);
        cluster.assert_progress();
        cluster.replicas[usize::from(index)] = None;
        cluster.change_membership(|membership| membership.gateways.0 &= !(1 << index));
        cluster.assert_progress();
    }
}

impl Cluster {
    /// Stops the gateways that the revision removes, and starts those of `started_bits`.
    fn revise_gateways(&mut self, gateway_bits: u16, started_bits: u16) {
        self.change_membership(|membership| membership.gateways = GatewaySet(gateway_bits));
        for index in self.membership.retired.iterate_indexes() {
            self.replicas[usize::from(index)] = None;
        }
        GatewaySet(started_bits)
            .iterate_indexes()
            .for_each(|index| self.restart(index));
    }
}

#[test]
fn added_gateways_get_no_vote_before_they_have_the_log() {
    let mut cluster = Cluster::new(7, 1);
    cluster.assert_progress();
    cluster.revise_gateways(0b111, 0);
    cluster.assert_progress();
    cluster.revise_gateways(0b111, 0b110);
    cluster.assert_progress();
    cluster.replicas[0] = None;
    cluster.assert_progress();
}

#[test]
fn half_of_the_voters_can_retire_at_once_and_a_majority_blocks_the_log() {
    for (gateway_count, remaining_bits) in [(2, 0b1), (2, 0b10), (6, 0b111), (6, 0b111_000)] {
        let mut cluster = Cluster::new(8, gateway_count);
        cluster.assert_progress();
        cluster.revise_gateways(remaining_bits, 0);
        cluster.assert_progress();
    }
    let mut cluster = Cluster::new(8, 3);
    cluster.assert_progress();
    cluster.revise_gateways(0b1, 0);
    cluster.run_for(5);
    assert_eq!(cluster.get_state(0), Some(State::Blocked));
}

#[test]
fn emptied_founder_with_its_first_manifest_starts_no_log() {
    let mut cluster = Cluster::new(9, 1);
    let first_membership = cluster.membership;
    cluster.assert_progress();
    cluster.revise_gateways(0b111, 0b110);
    cluster.assert_progress();
    cluster.wipe(0);
    cluster.replicas[0] = Replica::new(
        cluster.now,
        0,
        first_membership,
        [9; 32],
        &mut cluster.disks[0],
    )
    .ok();
    cluster.run_for(10);
    assert_eq!(cluster.replicas[0].as_ref().unwrap().get_commit_index(), 0);
    cluster.revise_gateways(0b111, 0);
    cluster.assert_progress();
}

#[test]
fn election_succeeds_if_every_message_waits_for_a_slow_disk() {
    let mut cluster = Cluster::new(10, 3);
    let latency = Duration::from_millis(1200);
    cluster.delays[0] = latency;
    for replica in cluster.replicas.iter_mut().flatten() {
        replica.set_storage_latency(latency);
    }
    assert!(cluster.run_for(120) > 10);
}

#[test]
fn recovery_finishes_if_a_batch_takes_longer_than_the_first_timeout() {
    let mut cluster = Cluster::new(11, 3);
    cluster.assert_progress();
    cluster.delays = [Duration::from_secs(2), Duration::from_secs(13)];
    cluster.wipe(0);
    cluster.run_for(120);
    assert!(matches!(cluster.get_state(0), Some(State::Running { .. })));
}

#[test]
fn follower_of_a_leader_without_a_majority_gets_no_read_index() {
    let mut cluster = Cluster::new(12, 5);
    cluster.assert_progress();
    let is_follower = |slot: &&mut Option<Replica>| {
        slot.as_ref()
            .is_some_and(|replica| replica.get_leader_term().is_none())
    };
    for (stopped_count, is_expected) in [(2, true), (1, false)] {
        cluster
            .replicas
            .iter_mut()
            .filter(is_follower)
            .take(stopped_count)
            .for_each(|slot| *slot = None);
        let request_time = cluster.now;
        cluster
            .replicas
            .iter_mut()
            .flatten()
            .for_each(|replica| replica.request_read_index(request_time));
        cluster.run_for(1);
        for replica in cluster.replicas.iter().flatten() {
            assert_eq!(
                replica.get_read_index().unwrap().time == request_time,
                is_expected
            );
        }
    }
}

#[test]
fn formerly_waived_gateway_confirms_a_restart() {
    let mut cluster = Cluster::new(13, 3);
    cluster.assert_progress();
    cluster.change_membership(|membership| membership.waived = GatewaySet(0b100));
    let partitioned = cluster.replicas[2].take();
    cluster.restart(1);
    cluster.assert_progress();
    cluster.replicas[2] = partitioned;
    cluster.change_membership(|membership| membership.waived = GatewaySet(0));
    cluster.replicas[1]
        .as_mut()
        .unwrap()
        .request_read_index(cluster.now);
    cluster.run_for(5);
    cluster.replicas[0] = None;
    cluster.start_replica(1, true);
    cluster.assert_progress();
}

impl Cluster {
    fn count_unreadable_commands(&self, slot: usize) -> usize {
        let entries = (1..).zip(&self.committed);
        entries
            .take(self.checked_indexes[slot] as usize)
            .filter(|(index, entry)| {
                entry.is_some() && self.disks[slot].read_command(*index).ok() != **entry
            })
            .count()
    }
}

#[test]
fn emptied_gateway_recovers_from_two_that_have_lost_different_commands() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, 3);
        cluster.assert_progress();
        cluster.disks[1].remove_commands(10..40);
        cluster.disks[2].remove_commands(40..70);
        cluster.wipe(0);
        cluster.run_for(5);
        assert!(matches!(cluster.get_state(0), Some(State::Running { .. })));
        cluster.assert_progress();
        assert_eq!(cluster.count_unreadable_commands(0), 0);
    }
}

#[test]
fn snapshot_replaces_damaged_commands_that_the_others_have_compacted() {
    let mut cluster = Cluster::new(16, 3);
    cluster.assert_progress();
    for disk in &mut cluster.disks[1..3] {
        let position = disk.read_state().unwrap().get_outline().get_position(60);
        let content = compute_state(&cluster.committed[..60]);
        disk.write_snapshot(Snapshot { position, content }).unwrap();
    }
    cluster.disks[0].remove_commands(10..20);
    let result = cluster.disks[0].read_command(15);
    let replica = cluster.replicas[0].as_mut().unwrap();
    assert_eq!(replica.repair_damage(result).unwrap(), None);
    cluster.run_for(3);
    assert_eq!(
        cluster.disks[0].get_snapshot(),
        cluster.disks[1].get_snapshot()
    );
    let replica = cluster.replicas[0].as_ref().unwrap();
    assert_eq!(replica.iterate_damaged_indexes().count(), 0);
}

#[test]
fn one_failed_read_repairs_the_whole_file() {
    let mut cluster = Cluster::new(14, 3);
    cluster.assert_progress();
    cluster.replicas[2] = None;
    cluster.disks[0].remove_commands(10..20);
    cluster.disks[0].remove_commands(50..60);
    let result = cluster.disks[0].read_command(55);
    let replica = cluster.replicas[0].as_mut().unwrap();
    assert_eq!(replica.repair_damage(result).unwrap(), None);
    cluster.run_for(3);
    assert_eq!(cluster.count_unreadable_commands(0), 0);
}

#[test]
fn leader_that_loses_the_only_copy_of_an_entry_is_replaced() {
    let mut cluster = Cluster::new(15, 3);
    cluster.assert_progress();
    let is_leader = |slot: &Option<Replica>| slot.as_ref().unwrap().get_leader_term().is_some();
    let slot = cluster.replicas.iter().position(is_leader).unwrap();
    let (leader, disk) = (
        cluster.replicas[slot].as_mut().unwrap(),
        &mut cluster.disks[slot],
    );
    leader.propose(cluster.now, vec![1], disk).unwrap();
    while leader.poll_transmit().is_some() {}
    let index = leader.get_outline().get_last_position().index;
    disk.remove_commands(index..index + 1);
    (0..3).for_each(|peer| leader.handle_new_session(cluster.now, peer));
    cluster.assert_progress();
}

#[test]
fn outline_fits_a_message_after_any_number_of_elections() {
    /// Has the encoding of the log's own type.
    #[derive(serde::Serialize)]
    enum Marker {
        Term(u64),
        Voters([u16; 2]),
    }
    let last_term = 200_000;
    let mut markers = BTreeMap::from_iter((1..=last_term).map(|term| (term, Marker::Term(term))));
    markers.insert(last_term + 1, Marker::Voters([0b111, 0]));
    // The term, the last index, the markers, no incarnations and `is_recovered`.
    let state = (last_term, last_term + 1, markers, 0_u8, true);
    let state = postcard::from_bytes(&postcard::to_extend(&state, Vec::new()).unwrap()).unwrap();
    let mut cluster = Cluster::new(0, 3);
    for index in 0..2 {
        cluster.disks[usize::from(index)]
            .write_state(&state)
            .unwrap();
        cluster.restart(index);
    }
    cluster.run_for(8);
    assert!(cluster.replicas[2].as_ref().unwrap().get_commit_index() > last_term);
}
