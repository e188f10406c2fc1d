use super::*;
use crate::Node;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use std::collections::BTreeMap;

const TICK: Duration = Duration::from_millis(1);
const SECRETS: [SecretKey; 2] = [
    SecretKey::from_bytes([1; 32]),
    SecretKey::from_bytes([2; 32]),
];

fn build_member(index: usize) -> Member {
    let id = NodeId::from_gateway_index(index as u8);
    let address = SocketAddr::from(([127, 0, 0, 1], 1 + index as u16));
    let keys = SECRETS[index].derive_public_keys();
    Member::new(id, keys, Some(address), Default::default())
}

fn build_manifest(index: usize) -> NodeManifest {
    NodeManifest {
        parameters: Default::default(),
        member: build_member(index),
        neighbors: vec![build_member(1 - index)],
    }
}

fn start_link(now: Instant, index: usize, rng: &mut impl Rng) -> BulkLink {
    let identity = (&build_manifest(index), &SECRETS[index]);
    BulkLink::new(now, identity, &build_member(1 - index), rng)
}

/// Two ends under the reference conditions: a round trip of 40 to 50 ms, and 2% loss each way.
struct Pair {
    now: Instant,
    rng: ChaCha12Rng,
    links: [BulkLink; 2],
    /// By arrival time and a unique number, each with its receiver.
    in_flight: BTreeMap<(Instant, usize), (usize, Vec<u8>)>,
    /// Every datagram that the first end has sent, until a test takes them.
    captured: Vec<Vec<u8>>,
    datagram_count: usize,
    loss_rate: f64,
    /// Added to each direction.
    extra_delay: Duration,
    /// Whether the second end does not run. Its datagrams wait, as in a socket's buffer.
    is_receiver_stalled: bool,
}

impl Pair {
    fn connect() -> Self {
        let (now, mut rng) = (Instant(0), ChaCha12Rng::seed_from_u64(0));
        let mut pair = Self {
            now,
            links: [0, 1].map(|index| start_link(now, index, &mut rng)),
            rng,
            in_flight: BTreeMap::new(),
            captured: Vec::new(),
            datagram_count: 0,
            loss_rate: 0.02,
            extra_delay: Duration::ZERO,
            is_receiver_stalled: false,
        };
        pair.run_for(1_000);
        for index in [0, 1] {
            assert_eq!(pair.take_events(index), ["up, new session"]);
        }
        pair
    }

    fn run_for(&mut self, duration_ms: u32) {
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        for _ in 0..duration_ms {
            self.now += TICK;
            let running_count = 2 - usize::from(self.is_receiver_stalled);
            let arrived = (self.in_flight)
                .extract_if(..=(self.now, usize::MAX), |_, (index, _)| {
                    *index < running_count
                });
            for (_, (index, datagram)) in arrived {
                let source = build_member(1 - index).address;
                _ = self.links[index].handle_datagram(self.now, source, &datagram, &mut self.rng);
            }
            for (index, link) in self.links[..running_count].iter_mut().enumerate() {
                link.handle_timeout(self.now, &mut self.rng);
                while let Some((_, length)) = link.poll_transmit(self.now, &mut buffer) {
                    assert!(length <= MAX_BULK_DATAGRAM_LENGTH);
                    let datagram = buffer[..length].to_vec();
                    self.captured.extend((index == 0).then(|| datagram.clone()));
                    self.datagram_count += 1;
                    let delay = Duration::from_micros(self.rng.random_range(20_000..25_000));
                    if !self.rng.random_bool(self.loss_rate) {
                        let key = (self.now + delay + self.extra_delay, self.datagram_count);
                        self.in_flight.insert(key, (1 - index, datagram));
                    }
                }
                assert!(link.poll_timeout() > self.now);
            }
        }
    }

    fn send_reliable_message(&mut self, payload: &[u8]) {
        self.links[0].send_reliable_message(self.now, payload, &mut self.rng);
    }

    fn take_events(&mut self, index: usize) -> Vec<String> {
        let describe_event = |event| match event {
            ServiceEvent::LinkUp {
                is_new_session: true,
                ..
            } => "up, new session".to_owned(),
            ServiceEvent::LinkUp { .. } => "up".to_owned(),
            ServiceEvent::LinkDown { .. } => "down".to_owned(),
            ServiceEvent::Message { payload, .. } => format!("{} x {}", payload.len(), payload[0]),
            event => panic!("unexpected {event:?}"),
        };
        std::iter::from_fn(|| self.links[index].poll_event().map(describe_event)).collect()
    }
}

#[test]
fn link_carries_20_megabytes_a_second_despite_loss_and_reordering() {
    const MESSAGE_COUNT: u8 = 60;
    let mut pair = Pair::connect();
    (0..MESSAGE_COUNT).for_each(|byte| pair.send_reliable_message(&[byte; 1_000_000]));
    let (start, mut events) = (pair.now, Vec::new());
    while events.len() < MESSAGE_COUNT.into() && pair.now - start < Duration::from_secs(3) {
        pair.run_for(10);
        events.extend(pair.take_events(1));
    }
    println!("{:?}, {} datagrams", pair.now - start, pair.datagram_count);
    let expected = Vec::from_iter((0..MESSAGE_COUNT).map(|byte| format!("1000000 x {byte}")));
    assert_eq!(events, expected);
    let segment_count = 60_000_000 / GATEWAY_PROFILE.stream_limits.max_segment_length;
    assert!(pair.datagram_count < segment_count * 11 / 10);
}

/// Each pair of gateways needs 5 MB/s at 100,000 sites. Every timeout of a stall halves the window. See `journal/bulk-links.md`.
#[test]
#[should_panic(expected = "right: 15")]
fn known_issue_link_carries_5_megabytes_a_second_to_a_gateway_that_stalls_half_of_the_time() {
    const MESSAGE_COUNT: u8 = 15;
    let mut pair = Pair::connect();
    (0..MESSAGE_COUNT).for_each(|byte| pair.send_reliable_message(&[byte; 1_000_000]));
    for is_receiver_stalled in [true, false].repeat(6) {
        pair.is_receiver_stalled = is_receiver_stalled;
        pair.run_for(250);
    }
    let events = pair.take_events(1);
    let message_count = events.iter().filter(|event| event.contains(" x ")).count();
    assert_eq!(message_count, usize::from(MESSAGE_COUNT));
}

#[test]
fn session_outlasts_an_outage_but_not_a_restart() {
    let mut pair = Pair::connect();
    pair.loss_rate = 1.0;
    pair.run_for(2_000);
    pair.send_reliable_message(&[1]);
    pair.loss_rate = 0.0;
    pair.run_for(2_000);
    assert_eq!(pair.take_events(0), ["down", "up"]);
    assert_eq!(pair.take_events(1), ["down", "up", "1 x 1"]);

    pair.links[1] = start_link(pair.now, 1, &mut pair.rng);
    pair.send_reliable_message(&[2]);
    pair.run_for(2_000);
    pair.send_reliable_message(&[3]);
    pair.run_for(1_000);
    assert_eq!(pair.take_events(0), ["down", "up, new session"]);
    assert_eq!(pair.take_events(1), ["up, new session", "1 x 3"]);
}

#[test]
fn last_segment_is_repeated_at_any_round_trip() {
    for extra_delay_ms in (0..300).step_by(20) {
        let mut pair = Pair::connect();
        (pair.extra_delay, pair.loss_rate) = (Duration::from_millis(extra_delay_ms), 0.0);
        pair.run_for(20_000);
        pair.take_events(1);
        pair.send_reliable_message(&[1]);
        pair.loss_rate = 1.0;
        pair.run_for(1);
        pair.loss_rate = 0.0;
        pair.run_for(2_500);
        assert_eq!(pair.take_events(1), ["1 x 1"], "{extra_delay_ms} ms");
    }
}

#[test]
fn replaced_link_reports_a_new_session_at_both_ends() {
    let mut pair = Pair::connect();
    pair.links[1].replace_link(pair.now, &mut pair.rng);
    pair.run_for(2_000);
    pair.send_reliable_message(&[1]);
    pair.run_for(1_000);
    assert_eq!(pair.take_events(0), ["down", "up, new session"]);
    assert_eq!(pair.take_events(1), ["down", "up, new session", "1 x 1"]);
}

#[test]
fn changed_reflected_and_earlier_sessions_datagrams_deliver_nothing() {
    let mut pair = Pair::connect();
    pair.loss_rate = 1.0;
    pair.send_reliable_message(&[7]);
    pair.run_for(1);
    let (now, datagram) = (pair.now, pair.captured.last().unwrap().clone());
    let deliver = |pair: &mut Pair, index: usize, datagram: &[u8]| {
        _ = pair.links[index].handle_datagram(now, None, datagram, &mut pair.rng);
        pair.take_events(index)
    };
    // The sender's id only selects the link.
    for index in [0, 1].into_iter().chain(1 + HEADER_LENGTH..datagram.len()) {
        let mut changed = datagram.clone();
        changed[index] ^= 1;
        assert!(deliver(&mut pair, 1, &changed).is_empty(), "byte {index}");
    }
    assert!(deliver(&mut pair, 0, &datagram).is_empty());
    assert_eq!(deliver(&mut pair, 1, &datagram), ["1 x 7"]);
    assert!(deliver(&mut pair, 1, &datagram).is_empty());

    pair.links[1] = start_link(now, 1, &mut pair.rng);
    for datagram in std::mem::take(&mut pair.captured) {
        assert!(deliver(&mut pair, 1, &datagram).is_empty());
    }
}

#[test]
fn handshake_is_invalid_on_the_mesh_link() {
    let mut pair = Pair::connect();
    let mut node = Node::new(pair.now, build_manifest(1), &SECRETS[1], pair.rng.clone()).unwrap();
    let (source, initiation) = (build_member(0).address.unwrap(), pair.captured.remove(0));
    let outcome = node.handle_datagram(pair.now, source, &initiation[1..]);
    assert_eq!(outcome, Err(DatagramError::Forged));
}

#[test]
fn link_is_down_while_an_end_lacks_the_fleets_level() {
    let mut pair = Pair::connect();
    let later_level = Level(SUPPORTED_LEVELS.highest.0 + 1);
    pair.links[1].apply_manifest(pair.now, &build_member(0), later_level, &mut pair.rng);
    pair.send_reliable_message(&[1]);
    pair.run_for(2_000);
    assert_eq!(pair.take_events(1), ["down"]);
}
