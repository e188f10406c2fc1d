//! The mean charge level, as the ratio of a site's masses of stored energy and of capacity.
//!
//! Each epoch is one exchange, whose frames ride on the epoch's datagrams. Instances start afresh,
//! because one that ran on would show each site's power once its masks had decayed.

use super::instance::{Instance, InstanceInput, derive_instance_id};
use crate::context::Context;
use crate::wire::announcement::EpochId;
use crate::wire::mix::{MeanFrame, MixBody};
use nexbridge_dispatch::Offer;
use nexbridge_dispatch::ratio_lanes::{MEAN_LANE_COUNT, list_mean_lanes};
use nexbridge_types::Instant;

const EXCHANGE_COUNT: u32 = 40;
/// Mass that a reset returns has at least 22 exchanges left to mix.
const RESET_LIMIT: u8 = 14;
/// The initiator sets the pace, and each instance lets a neighbor average the masks further. So a site
/// starts at most one per this many epoch periods, apart from a burst of `MAX_BURST_COUNT`.
const MIN_SPACING_PERIOD_COUNT: u32 = EXCHANGE_COUNT / 2;
const MAX_BURST_COUNT: u32 = 16;

#[derive(Default)]
pub struct MeanConsensus {
    instance: Option<Instance<MEAN_LANE_COUNT>>,
    newest_id: Option<EpochId>,
    /// When a full burst of instances is allowed again.
    burst_restored_at: Instant,
}

impl MeanConsensus {
    /// Takes each epoch that the node joins, with its offer.
    pub fn handle_epoch(&mut self, context: &mut Context, id: EpochId, offer: &Offer) {
        let Some(controller) = &mut context.command.controller else {
            return;
        };
        if (self.newest_id)
            .is_some_and(|newest| newest.rank == id.rank && newest.sequence >= id.sequence)
        {
            return;
        }
        self.newest_id = Some(id);
        if log::log_enabled!(log::Level::Trace)
            && let Some(percent) = controller.get_public_mean_percent(context.now)
        {
            log::trace!("mean_percent={percent:.5}");
        }
        let parameters = context.parameters;
        let instance_id =
            derive_instance_id(id.rank, (id.sequence / EXCHANGE_COUNT).into(), parameters);
        if (self.instance.as_ref()).is_none_or(|instance| instance.id != instance_id) {
            // An instance that a new term has cut short leaves the previous estimate in use.
            let finished = (self.instance.take()).filter(|instance| {
                u32::from(instance.mixer.get_exchange_count()) > EXCHANGE_COUNT * 3 / 4
            });
            // A site that came late would add fresh masks to an instance that has almost converged.
            if !id.sequence.is_multiple_of(EXCHANGE_COUNT) {
                return;
            }
            let spacing = parameters.get_epoch_period() * MIN_SPACING_PERIOD_COUNT;
            if self.burst_restored_at > context.now + spacing * MAX_BURST_COUNT {
                return;
            }
            self.burst_restored_at = self.burst_restored_at.max(context.now) + spacing;
            controller.start_mean_instance(finished.and_then(|instance| {
                let [stored, capacity] = instance.mixer.get_mass();
                (capacity > 0).then(|| 100.0 * stored as f64 / capacity as f64)
            }));
            let lanes = list_mean_lanes(parameters);
            let input = InstanceInput {
                values: lanes.map(|lane| lane.encode(offer)),
                is_masked: lanes.map(|lane| lane.is_masked),
                capacity: controller.get_capacity(),
                reset_limit: RESET_LIMIT,
                up_link_count: context.up_links.iter().filter(|is_up| **is_up).count(),
            };
            let links = context.peers.iter().zip(context.up_links);
            let usable_links = links.map(|(peer, is_up)| *is_up && !peer.is_gateway());
            self.instance = Some(Instance::new(instance_id, input, usable_links, parameters));
        }
        if let Some(instance) = &mut self.instance {
            instance.run_exchange(context.rng);
        }
    }

    pub fn handle_frame(&mut self, link_index: usize, frame: MeanFrame) {
        if let (Some(instance), MixBody::Message(message)) = (&mut self.instance, frame.body) {
            instance.handle_message(link_index, frame.instance_id, message);
        }
    }

    /// Returns the frame that follows the epoch's frames in a datagram on this link.
    pub fn poll_frame(&mut self, link_index: usize) -> Option<MeanFrame> {
        self.instance.as_mut()?.poll_frame(link_index)
    }

    /// Must follow a change of the link indexes.
    pub fn discard_instance(&mut self) {
        self.instance = None;
    }
}
