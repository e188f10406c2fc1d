//! One instance of the mixing engine on a node's links.

use crate::context::Context;
use crate::wire::mix::MixFrame;
use nexbridge_dispatch::plan::BlockPosition;
use nexbridge_dispatch::ratio_lanes::RatioLane;
use nexbridge_dispatch::{Controller, LeaseTiming, MeanOrigin, Offer};
use nexbridge_push_sum::mixing::{DecayingMasks, Lanes, MixSettings, Mixer};
use nexbridge_types::{Energy, FleetParameters, Instant};
use std::time::Duration;

/// They leave an error of 0.001 points on the reference mesh without a tenth of its sites.
pub const PER_EPOCH_EXCHANGE_COUNT: u8 = 24;
/// They leave a tenth of the least tolerance in a curve.
const TIMED_EXCHANGE_COUNT: u8 = 28;
/// The intervals beyond the exchanges cover the flood of the instance's epoch.
const INTERVALS_PER_BLOCK: u32 = TIMED_EXCHANGE_COUNT as u32 + 2;
/// A larger site masks in proportion to its capacity, as far as a running sum has room.
const MAX_MASK_FACTOR: f64 = 8.0;
/// Masks decay by 0.4, slightly faster than the reference mesh mixes.
const MASK_DECAY_PER_256: u8 = 102;
/// At 2% loss, one link in 6 million loses this many messages in a row.
const SILENCE_LIMIT: u8 = 4;
/// A peer that fails after this many exchanges takes less error with it than the return of its links' mass would leave.
const RESET_LIMIT: u8 = 10;
/// An epoch's latency spans about 16 hops, so an exchange of a timed instance lasts three.
const TIMED_EXCHANGES_PER_LATENCY: u32 = 5;

#[derive(Clone, Copy)]
pub enum Pace {
    /// One exchange per epoch, whose frames ride on the epoch's datagrams. It follows the datagram that has brought the
    /// epoch, so mass descends the whole tree in one exchange.
    PerEpoch,
    Timed {
        first_at: Instant,
        interval: Duration,
    },
}

impl Pace {
    /// Returns the pace with which an instance finishes within a block of `block_length` epochs, unless the mesh is too
    /// slow for any timed instance.
    pub fn fit_to_block(started_at: Instant, timing: LeaseTiming, block_length: u32) -> Self {
        let mut pace = Self::select_fastest(started_at, timing);
        if let Self::Timed { interval, .. } = &mut pace {
            *interval = timing.period * block_length / INTERVALS_PER_BLOCK;
        }
        pace
    }

    /// Returns the fastest pace for a mesh with `timing`. A timed instance begins once the epoch of `started_at` has
    /// reached every node.
    pub fn select_fastest(started_at: Instant, timing: LeaseTiming) -> Self {
        let interval = timing.period.max(timing.latency) / TIMED_EXCHANGES_PER_LATENCY;
        if interval >= timing.period {
            return Self::PerEpoch;
        }
        Self::Timed {
            first_at: started_at + timing.get_lead(),
            interval,
        }
    }
}

#[derive(Clone, Copy)]
pub struct InstanceStart {
    pub position: BlockPosition,
    /// `None` at a gateway.
    pub mean_origin: Option<MeanOrigin>,
    pub pace: Pace,
    pub includes_gateways: bool,
}

pub struct Instance<const N: usize> {
    pub start: InstanceStart,
    id: u16,
    mixer: Mixer<N>,
    /// Bit `i` is set if link `i` takes part.
    links: u64,
    /// Bit `i` is set if link `i` has a frame to send.
    unsent_links: u64,
    /// When the newest epoch has made an exchange due, until it has run.
    epoch_exchange_at: Option<Instant>,
    is_finished: bool,
}

/// Nodes mix only with those that agree on the epoch and on the manifest, which sets the lanes' scales.
fn derive_instance_id(start: BlockPosition, parameters: &FleetParameters) -> u16 {
    let words = [start.term.into(), parameters.revision].map(u64::to_le_bytes);
    let [low, high, ..] = *blake3::hash(words.as_flattened()).as_bytes();
    u16::from_le_bytes([low, high]).wrapping_add(start.sequence as u16)
}

impl<const N: usize> Instance<N> {
    pub fn new(
        context: &Context,
        start: InstanceStart,
        lanes: [RatioLane; N],
        offer: &Offer,
    ) -> Self {
        let parameters = context.parameters;
        let controller = context.command.controller.as_ref();
        let capacity = controller.map_or(Energy::ZERO, Controller::get_capacity);
        let relative_capacity = capacity.0 as f64 * f64::from(parameters.site_count)
            / parameters.total_capacity.0.max(1) as f64;
        let mask_deviation = MixFrame::<N>::MASK_DEVIATION;
        let deviation = (mask_deviation * relative_capacity.clamp(1.0, MAX_MASK_FACTOR)) as i128;
        let deviations = lanes.map(|lane| i128::from(lane.is_masked) * deviation);
        let settings = MixSettings {
            masks: DecayingMasks {
                node_deviation: deviations,
                link_deviation: deviations,
                decay_per_256: MASK_DECAY_PER_256,
            },
            max_running_sum: [MixFrame::<N>::MAX_RUNNING_SUM.into(); N],
            silence_limit: SILENCE_LIMIT,
            reset_limit: RESET_LIMIT,
        };
        let input =
            lanes.map(|lane| i128::from((lane.encode(offer) * mask_deviation).round() as i64));
        let mut mixer = Mixer::new(input, context.peers.len(), settings);
        // On a node's last live link, the gather reveals its input too.
        if context.up_links.iter().filter(|is_up| **is_up).count() <= 1 {
            mixer.allow_single_peer();
        }
        let gateway_count = u32::from(start.includes_gateways) * parameters.gateways.0.count_ones();
        mixer.set_node_count(parameters.site_count + gateway_count);
        let mut links = 0;
        for (link_index, peer) in context.peers.iter().enumerate() {
            let is_member = start.includes_gateways || !peer.is_gateway();
            links |= u64::from(is_member) << link_index;
            if !is_member || !context.up_links[link_index] {
                mixer.reset_link(link_index);
            }
        }
        Self {
            start,
            id: derive_instance_id(start.position, parameters),
            mixer,
            links,
            unsent_links: 0,
            epoch_exchange_at: None,
            is_finished: false,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn get_mass(&self) -> Lanes<N> {
        self.mixer.get_mass()
    }

    pub fn handle_epoch(&mut self, context: &mut Context) {
        if let Pace::PerEpoch = self.start.pace {
            // One datagram may bring several epochs.
            self.handle_timeout(context);
            self.is_finished = self.mixer.get_exchange_count() == PER_EPOCH_EXCHANGE_COUNT;
            self.epoch_exchange_at = Some(context.now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.start.pace {
            _ if self.is_finished => None,
            Pace::PerEpoch => self.epoch_exchange_at,
            Pace::Timed { first_at, interval } => {
                Some(first_at + interval * self.mixer.get_exchange_count().into())
            }
        }
    }

    /// A node that is late catches up. A timed instance ends an interval after its last exchange.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        while self.poll_timeout().is_some_and(|time| context.now >= time) {
            self.epoch_exchange_at = None;
            self.is_finished = self.mixer.get_exchange_count() == TIMED_EXCHANGE_COUNT;
            if !self.is_finished {
                self.run_exchange(context);
            }
        }
    }

    fn run_exchange(&mut self, context: &mut Context) {
        for (link_index, is_up) in context.up_links.iter().enumerate() {
            if !is_up && self.has_link(link_index) {
                self.mixer.handle_link_failure(link_index);
            }
        }
        self.mixer.run_exchange(context.rng);
        self.unsent_links = self.links;
    }

    /// It lacks those that a manifest has added since its start.
    fn has_link(&self, link_index: usize) -> bool {
        self.links >> link_index & 1 != 0
    }

    pub fn remove_link(&mut self, link_index: usize) {
        if self.has_link(link_index) {
            self.mixer.handle_link_failure(link_index);
            self.links &= !(1 << link_index);
            self.unsent_links &= self.links;
        }
    }

    pub fn handle_frame(&mut self, link_index: usize, frame: MixFrame<N>) {
        if frame.instance_id == self.id && self.has_link(link_index) {
            self.mixer.handle_message(link_index, frame.message);
        }
    }

    pub fn get_urgent_links(&self) -> u64 {
        match self.start.pace {
            Pace::PerEpoch => 0,
            Pace::Timed { .. } => self.unsent_links,
        }
    }

    pub fn poll_frame(&mut self, link_index: usize) -> Option<MixFrame<N>> {
        let is_unsent = self.unsent_links & 1 << link_index != 0;
        self.unsent_links &= !(1 << link_index);
        is_unsent.then(|| MixFrame {
            instance_id: self.id,
            message: self.mixer.get_message(link_index),
        })
    }
}
