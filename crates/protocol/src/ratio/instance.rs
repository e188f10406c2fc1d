//! One instance of the mixing engine on a node's links.

use crate::context::Context;
use crate::wire::announcement::EpochId;
use crate::wire::mix::{MAX_RUNNING_SUM, MixFrame};
use nexbridge_dispatch::ratio_lanes::RatioLane;
use nexbridge_dispatch::{Controller, LeaseTiming, MeanOrigin, Offer};
use nexbridge_push_sum::mixing::{DecayingMasks, Lanes, MixSettings, Mixer};
use nexbridge_types::{Energy, FleetParameters, Instant};
use std::time::Duration;

/// The standard deviation of a mean-sized site's first masks, in the units of the wire.
pub const MASK_DEVIATION: f64 = (1_u64 << 32) as f64;
/// A larger site masks in proportion to its capacity, as far as a running sum has room.
const MAX_MASK_FACTOR: f64 = 8.0;
/// Masks decay by 0.4, slightly faster than the reference mesh mixes.
const MASK_DECAY_PER_256: u8 = 102;
/// At 2% loss, one link in 6 million loses this many messages in a row.
const SILENCE_LIMIT: u8 = 4;
/// A peer that falls silent later has taken less error with it than the return of its links' mass would leave.
const RESET_LIMIT: u8 = 6;
/// An epoch's latency spans about 16 hops, so an exchange of a timed instance lasts three.
const TIMED_EXCHANGES_PER_LATENCY: u32 = 5;

#[derive(Clone, Copy)]
pub enum Pace {
    /// One exchange per epoch, whose frames ride on the epoch's datagrams.
    PerEpoch,
    Timed {
        first_at: Instant,
        interval: Duration,
    },
}

impl Pace {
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
    pub epoch_id: EpochId,
    /// `None` at a gateway.
    pub mean_origin: Option<MeanOrigin>,
    pub pace: Pace,
    pub exchange_count: u8,
    pub includes_gateways: bool,
}

pub struct Instance<const N: usize> {
    pub start: InstanceStart,
    id: u32,
    mixer: Mixer<N>,
    /// Bit `i` is set if link `i` takes part.
    links: u64,
    /// Bit `i` is set if link `i` has a frame to send.
    unsent_links: u64,
    is_finished: bool,
}

/// Nodes mix only with those that agree on the epoch and on the manifest, which sets the lanes' scales.
fn derive_instance_id(id: EpochId, parameters: &FleetParameters) -> u32 {
    let words = [id.rank.0.into(), id.sequence.into(), parameters.revision].map(u64::to_le_bytes);
    let [a, b, c, d, ..] = *blake3::hash(words.as_flattened()).as_bytes();
    u32::from_le_bytes([a, b, c, d])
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
        let deviation = (MASK_DEVIATION * relative_capacity.clamp(1.0, MAX_MASK_FACTOR)) as i128;
        let deviations = lanes.map(|lane| i128::from(lane.is_masked) * deviation);
        let settings = MixSettings {
            masks: DecayingMasks {
                node_deviation: deviations,
                link_deviation: deviations,
                decay_per_256: MASK_DECAY_PER_256,
            },
            max_running_sum: [MAX_RUNNING_SUM.into(); N],
            silence_limit: SILENCE_LIMIT,
            reset_limit: RESET_LIMIT,
        };
        let input =
            lanes.map(|lane| i128::from((lane.encode(offer) * MASK_DEVIATION).round() as i64));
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
            id: derive_instance_id(start.epoch_id, parameters),
            mixer,
            links,
            unsent_links: 0,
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
        if matches!(self.start.pace, Pace::PerEpoch) {
            self.advance(context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.start.pace {
            Pace::Timed { first_at, interval } if !self.is_finished => {
                Some(first_at + interval * self.mixer.get_exchange_count().into())
            }
            _ => None,
        }
    }

    /// A node that is late catches up.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        while self.poll_timeout().is_some_and(|time| context.now >= time) {
            self.advance(context);
        }
    }

    /// Runs the next exchange, or finishes once the messages of the last one have had time to arrive.
    fn advance(&mut self, context: &mut Context) {
        if self.mixer.get_exchange_count() == self.start.exchange_count {
            self.is_finished = true;
            return;
        }
        self.mixer.run_exchange(context.rng);
        self.unsent_links = self.links;
    }

    pub fn handle_frame(&mut self, link_index: usize, frame: MixFrame<N>) {
        if frame.instance_id == self.id {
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
