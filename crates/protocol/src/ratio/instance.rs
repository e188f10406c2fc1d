//! One instance of the mixing engine on a node's links.

use crate::wire::announcement::Rank;
use crate::wire::mix::{Continuity, MixBody, MixFrame};
use nexbridge_push_sum::mixing::{DecayingMasks, MixMessage, MixSettings, Mixer};
use nexbridge_types::{Energy, FleetParameters};
use rand::Rng;

/// The standard deviation of a mean-sized site's first masks, in the units of the wire.
pub const MASK_DEVIATION: f64 = (1 << 26) as f64;
/// A larger site masks in proportion to its capacity, as far as a running sum of 32 bits has room.
const MAX_MASK_FACTOR: f64 = 8.0;
/// Masks decay by 0.4, slightly faster than the reference mesh mixes.
const MASK_DECAY_PER_256: u8 = 102;
/// At 2% loss, one link in 6 million loses this many messages in a row.
const SILENCE_LIMIT: u8 = 4;

/// A node's input to an instance.
pub struct InstanceInput<const N: usize> {
    /// In mask deviations.
    pub values: [f64; N],
    pub is_masked: [bool; N],
    pub capacity: Energy,
    /// As in [`MixSettings`].
    pub reset_limit: u8,
    /// Includes the links that the instance does not use.
    pub up_link_count: usize,
}

pub struct Instance<const N: usize> {
    pub id: u32,
    pub mixer: Mixer<N>,
    /// Bit `i` is set if link `i` has a frame to send.
    pub unsent_links: u64,
    link_count: usize,
}

/// Nodes mix only with those that agree on the term, the instance's index and the manifest, which
/// sets the lanes' scales.
pub fn derive_instance_id(rank: Rank, index: u64, parameters: &FleetParameters) -> u32 {
    let words = [rank.0.into(), index, parameters.revision].map(u64::to_le_bytes);
    let [a, b, c, d, ..] = *blake3::hash(words.as_flattened()).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

impl<const N: usize> Instance<N> {
    pub fn new(
        id: u32,
        input: InstanceInput<N>,
        usable_links: impl ExactSizeIterator<Item = bool>,
        parameters: &FleetParameters,
    ) -> Self {
        let relative_capacity = input.capacity.0 as f64 * f64::from(parameters.site_count)
            / parameters.total_capacity.0.max(1) as f64;
        let deviation = (MASK_DEVIATION * relative_capacity.clamp(1.0, MAX_MASK_FACTOR)) as i128;
        let deviations = input
            .is_masked
            .map(|is_masked| i128::from(is_masked) * deviation);
        let settings = MixSettings {
            masks: DecayingMasks {
                node_deviation: deviations,
                link_deviation: deviations,
                decay_per_256: MASK_DECAY_PER_256,
            },
            max_running_sum: [i32::MAX.into(); N],
            silence_limit: SILENCE_LIMIT,
            reset_limit: input.reset_limit,
        };
        let link_count = usable_links.len();
        let lanes = (input.values).map(|value| i128::from((value * MASK_DEVIATION).round() as i64));
        let mut mixer = Mixer::new(lanes, link_count, settings);
        // On a node's last live link, the gather reveals its input too.
        if input.up_link_count <= 1 {
            mixer.allow_single_peer();
        }
        for (link_index, _) in usable_links.enumerate().filter(|(_, is_usable)| !is_usable) {
            mixer.reset_link(link_index);
        }
        Self {
            id,
            mixer,
            unsent_links: 0,
            link_count,
        }
    }

    pub fn run_exchange(&mut self, rng: &mut impl Rng) {
        self.mixer.run_exchange(rng);
        self.mark_all_links_unsent();
    }

    pub fn mark_all_links_unsent(&mut self) {
        self.unsent_links = (0..self.link_count).fold(0, |links, index| links | 1 << index);
    }

    /// Whether every link that is not reset has delivered at least `exchange_count` exchanges.
    pub fn has_heard_all_peers(&self, exchange_count: u8) -> bool {
        (0..self.link_count).all(|link_index| {
            self.mixer.is_link_reset(link_index)
                || self.mixer.get_peer_exchange_count(link_index) >= exchange_count
        })
    }

    /// Bit `i` is set if link `i` is not reset.
    pub fn find_open_links(&self) -> u64 {
        (0..self.link_count)
            .filter(|index| !self.mixer.is_link_reset(*index))
            .fold(0, |links, index| links | 1 << index)
    }

    /// Bit `i` is set if link `i` has delivered fewer than `exchange_count` exchanges.
    pub fn find_silent_links(&self, exchange_count: u8) -> u64 {
        (0..self.link_count)
            .filter(|index| self.mixer.get_peer_exchange_count(*index) < exchange_count)
            .fold(0, |links, index| links | 1 << index)
    }

    pub fn handle_message(&mut self, link_index: usize, instance_id: u32, message: MixMessage<N>) {
        if instance_id == self.id {
            self.mixer.handle_message(link_index, message);
        }
    }

    pub fn poll_frame(&mut self, link_index: usize) -> Option<MixFrame<N>> {
        let is_unsent = self.unsent_links & 1 << link_index != 0;
        self.unsent_links &= !(1 << link_index);
        is_unsent.then(|| MixFrame {
            instance_id: self.id,
            body: MixBody::Message(self.mixer.get_message(link_index)),
            continuity: Continuity::Unknown,
        })
    }
}
