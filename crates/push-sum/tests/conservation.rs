//! Epochs on random meshes under loss, duplication, reordering and link failures.

use nexbridge_push_sum::{Epoch, LaneWidth, MaskSettings, Mass, Message, Settings};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP_LIMIT: usize = 200_000;

struct Mesh {
    settings: Settings<2>,
    inputs: Vec<Mass<2>>,
    neighbors: Vec<Vec<usize>>,
    epochs: Vec<Option<Epoch<2>>>,
    /// Sender, recipient and encoded message.
    in_flight: Vec<(usize, usize, Vec<u8>)>,
    restarted_node: Option<usize>,
    rng: ChaCha8Rng,
}

impl Mesh {
    fn new(seed: u64, node_count: usize, settings: Settings<2>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut neighbors = vec![Vec::new(); node_count];
        for node in 1..node_count {
            for _ in 0..3 {
                let peer = rng.random_range(0..node);
                if !neighbors[node].contains(&peer) {
                    neighbors[node].push(peer);
                    neighbors[peer].push(node);
                }
            }
        }
        let inputs = (0..node_count)
            .map(|_| Mass([rng.random_range(-1 << 24..1 << 24), 0]))
            .collect();
        let mut mesh = Self {
            settings,
            inputs,
            neighbors,
            epochs: vec![None; node_count],
            in_flight: Vec::new(),
            restarted_node: None,
            rng,
        };
        mesh.join_epoch(0);
        mesh
    }

    fn join_epoch(&mut self, node: usize) {
        let usable_links = vec![true; self.neighbors[node].len()];
        self.epochs[node] = Some(Epoch::new(
            self.settings,
            self.inputs[node],
            &usable_links,
            node == 0,
            &mut self.rng,
        ));
        self.send_messages(node);
    }

    fn get_link_index(&self, node: usize, peer: usize) -> usize {
        self.neighbors[node]
            .iter()
            .position(|other| *other == peer)
            .unwrap()
    }

    fn send_messages(&mut self, node: usize) {
        for (link_index, peer) in self.neighbors[node].iter().enumerate() {
            if let Some(message) = self.epochs[node]
                .as_mut()
                .and_then(|epoch| epoch.poll_message(link_index))
            {
                let message = if self.restarted_node == Some(node) {
                    Message::Decline
                } else {
                    message
                };
                let mut bytes = Vec::new();
                message.encode(self.settings.lane_width, 2, &mut bytes);
                self.in_flight.push((node, *peer, bytes));
            }
        }
    }

    /// Delivers, loses or duplicates a random message. Returns false once nobody waits for anything.
    fn run_step(&mut self, failure_probability: f64) -> bool {
        if self.in_flight.is_empty() {
            return self.repeat_awaited_messages();
        }
        let index = self.rng.random_range(0..self.in_flight.len());
        let (sender, node, bytes) = if self.rng.random_bool(0.2) {
            self.in_flight[index].clone()
        } else {
            self.in_flight.swap_remove(index)
        };
        let message = Message::decode(self.settings.lane_width, 2, &mut bytes.as_slice()).unwrap();
        if self.rng.random_bool(0.3) {
            return true;
        }
        if self.epochs[node].is_none() && message.is_offer() {
            self.join_epoch(node);
        }
        let link_index = self.get_link_index(node, sender);
        if let Some(epoch) = &mut self.epochs[node] {
            if self.rng.random_bool(failure_probability) {
                epoch.handle_link_failure(link_index, &mut self.rng);
            }
            epoch.handle_message(link_index, &message, &mut self.rng);
        }
        self.send_messages(node);
        true
    }

    fn repeat_awaited_messages(&mut self) -> bool {
        for node in 0..self.epochs.len() {
            for (link_index, peer) in self.neighbors[node].clone().into_iter().enumerate() {
                if self.epochs[node]
                    .as_ref()
                    .is_some_and(|epoch| epoch.is_awaiting_reply(link_index))
                {
                    for (end, index) in
                        [(node, link_index), (peer, self.get_link_index(peer, node))]
                    {
                        self.epochs[end]
                            .iter_mut()
                            .for_each(|epoch| epoch.repeat_message(index));
                        self.send_messages(end);
                    }
                }
            }
        }
        !self.in_flight.is_empty()
    }

    fn run_to_end(&mut self, failure_probability: f64) {
        assert!(
            (0..STEP_LIMIT).any(|_| !self.run_step(failure_probability)),
            "the epoch did not end"
        );
    }

    fn iterate_counted(&self) -> impl Iterator<Item = (usize, &Epoch<2>)> {
        self.epochs.iter().enumerate().filter_map(|(node, epoch)| {
            Some((node, epoch.as_ref().filter(|epoch| epoch.is_counted())?))
        })
    }
}

fn build_settings(lane_width: LaneWidth, exchange_count: u8, is_gathering: bool) -> Settings<2> {
    let masks = MaskSettings {
        node_scale: [1 << 28; 2],
        link_scale: [1 << 31; 2],
        decay_per_256: 128,
    };
    Settings {
        lane_width,
        masks,
        exchange_count,
        is_gathering,
    }
}

fn sum_masses(masses: impl Iterator<Item = Mass<2>>) -> Mass<2> {
    masses.fold(Mass::ZERO, |sum, mass| sum + mass)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn gathered_total_is_the_exact_sum_of_counted_inputs(
        seed: u64,
        node_count in 1usize..25,
        exchange_count in 2u8..5,
        lane_width in prop_oneof![Just(LaneWidth::Bits32), Just(LaneWidth::Bits64)],
        failure_probability in prop_oneof![Just(0.0), Just(0.05), Just(0.4)],
    ) {
        let mut mesh = Mesh::new(seed, node_count, build_settings(lane_width, exchange_count, true));
        mesh.run_to_end(failure_probability);
        let expected_total = sum_masses(mesh.iterate_counted().map(|(node, _)| mesh.inputs[node]));
        prop_assert_eq!(mesh.epochs[0].as_ref().unwrap().get_total(), Some(expected_total));
        if failure_probability == 0.0 {
            prop_assert_eq!(mesh.iterate_counted().count(), node_count);
        }
        for (node, epoch) in mesh.iterate_counted() {
            let transfers = (0..mesh.neighbors[node].len()).filter_map(|index| epoch.get_net_transfer(index));
            let kept = epoch.get_total().unwrap_or(Mass::ZERO);
            prop_assert_eq!((sum_masses(transfers) + kept).wrap(lane_width), mesh.inputs[node]);
        }
    }
}

#[test]
fn decline_from_a_restarted_node_loses_no_mass() {
    let mut finished_count = 0;
    for seed in 0..2000 {
        let mut mesh = Mesh::new(seed, 4, build_settings(LaneWidth::Bits32, 2, true));
        for _ in 0..seed % 60 {
            mesh.run_step(0.0);
        }
        // Node 3 restarts. Its datagrams in flight are lost, and it declines the epoch on every link.
        mesh.in_flight.retain(|(sender, ..)| *sender != 3);
        mesh.restarted_node = Some(3);
        (0..1000).find(|_| !mesh.run_step(0.0));
        if let Some(total) = mesh.epochs[0].as_ref().unwrap().get_total() {
            assert_eq!(total.0[1], 0, "seed {seed}: masks remain in the total");
            finished_count += 1;
        }
    }
    assert!(finished_count > 200, "finished_count is {finished_count}");
}

#[test]
fn mixing_alone_conserves_mass_and_converges() {
    for seed in 0..10 {
        let mut mesh = Mesh::new(seed, 12, build_settings(LaneWidth::Bits64, 100, false));
        mesh.run_to_end(0.0);
        let masses: Vec<_> = mesh
            .iterate_counted()
            .map(|(_, epoch)| epoch.get_mixed_mass().unwrap())
            .collect();
        assert_eq!(
            sum_masses(masses.iter().copied()),
            sum_masses(mesh.inputs.iter().copied()),
            "seed {seed}"
        );
        assert!(
            masses.iter().all(|mass| mass.0[1].abs() < 100),
            "seed {seed}: masks remain in {masses:?}"
        );
    }
}

#[test]
fn offer_is_uniform_whatever_the_input() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut histogram = [0.0f64; 16];
    for _ in 0..16_000 {
        let mut epoch = Epoch::new(
            build_settings(LaneWidth::Bits32, 2, true),
            Mass([1 << 29, 0]),
            &[true],
            false,
            &mut rng,
        );
        let Some(Message::Transfer { running_sum, .. }) = epoch.poll_message(0) else {
            panic!("expected an offer")
        };
        histogram[(running_sum.0[0] as u32 >> 28) as usize] += 1.0;
    }
    let chi_square: f64 = histogram
        .iter()
        .map(|count| (count - 1000.0).powi(2) / 1000.0)
        .sum();
    assert!(
        chi_square < 37.7,
        "chi_square {chi_square} exceeds the 99.9% quantile for 15 degrees of freedom"
    );
}
