//! The instances that a node has open.

use super::instance::{Instance, InstanceStart};
use crate::context::Context;
use crate::wire::mix::MixFrame;
use nexbridge_dispatch::Offer;
use nexbridge_dispatch::ratio_lanes::RatioLane;
use nexbridge_push_sum::mixing::Lanes;
use nexbridge_types::Instant;

/// Four regular instances overlap. Fast ones and new terms add to them.
const MAX_OPEN_COUNT: usize = 7;

#[derive(Default)]
pub struct Instances<const N: usize> {
    /// Oldest first.
    open: Vec<Instance<N>>,
}

impl<const N: usize> Instances<N> {
    /// Mixes the `lanes` of `offer`.
    pub fn start_instance(
        &mut self,
        context: &mut Context,
        start: InstanceStart,
        lanes: [RatioLane; N],
        offer: &Offer,
    ) {
        if self.open.len() == MAX_OPEN_COUNT {
            self.open.remove(0);
        }
        let mut instance = Instance::new(context, start, lanes, offer);
        instance.handle_epoch(context);
        self.open.push(instance);
    }

    /// Takes a new epoch of any term, so that a change of the initiator ends no instance.
    pub fn handle_epoch(&mut self, context: &mut Context) {
        (self.open.iter_mut()).for_each(|instance| instance.handle_epoch(context));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.open.iter().filter_map(Instance::poll_timeout).min()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        (self.open.iter_mut()).for_each(|instance| instance.handle_timeout(context));
    }

    /// Removes a finished instance, and returns the node's mass in it.
    pub fn poll_finished(&mut self) -> Option<(InstanceStart, Lanes<N>)> {
        let index = self.open.iter().position(Instance::is_finished)?;
        let instance = self.open.remove(index);
        Some((instance.start, instance.get_mass()))
    }

    pub fn remove_link(&mut self, link_index: usize) {
        (self.open.iter_mut()).for_each(|instance| instance.remove_link(link_index));
    }

    pub fn handle_frame(&mut self, link_index: usize, frame: MixFrame<N>) {
        (self.open.iter_mut()).for_each(|instance| instance.handle_frame(link_index, frame));
    }

    pub fn get_urgent_links(&self) -> u64 {
        (self.open.iter()).fold(0, |links, instance| links | instance.get_urgent_links())
    }

    pub fn poll_frame(&mut self, link_index: usize, max_length: usize) -> Option<MixFrame<N>> {
        if max_length < MixFrame::<N>::MAX_LENGTH {
            return None;
        }
        (self.open.iter_mut()).find_map(|instance| instance.poll_frame(link_index))
    }
}
