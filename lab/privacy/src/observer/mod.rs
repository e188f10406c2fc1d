//! Streaming statistics of the wiretap and the key holder, in constant memory per link.

mod clearing;
mod dispatch;
mod likelihood;
mod totals;
mod transfers;
mod wiretap;

pub use dispatch::{CAPACITY_LANE, STORED_ENERGY_LANE};
pub use totals::TotalsObserver;
pub use wiretap::TrafficStatistics;

use clearing::ClearingObserver;
use dispatch::DispatchObserver;
use likelihood::OfferModel;
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_push_sum::Mass;
use nexbridge_settlement_v1::{Lanes, Masks, build_epoch_settings};
use nexbridge_simulator::Masking;
use nexbridge_types::{Channel, Nameplate, NodeManifest};

/// The mean of the initial levels, which every observer knows.
pub const PRIOR_PERCENT: f64 = 50.0;

/// Further attempts at one settlement interval are taken to have the masks of the last of these.
const MODELED_ATTEMPT_COUNT: usize = 8;

/// What the observers know about a site without any traffic.
#[derive(Clone, Copy)]
pub struct Target {
    pub nameplate: Nameplate,
    settlement_interval_s: f64,
    /// Per attempt at one settlement interval.
    offer_models: [OfferModel; MODELED_ATTEMPT_COUNT],
}

impl Target {
    pub fn new(manifest: &NodeManifest, masking: Masking) -> Self {
        let masks = Masks {
            has_node_masks: masking != Masking::Unmasked,
            has_link_masks: masking == Masking::Full,
        };
        let site_link_count = (manifest.neighbors.iter())
            .filter(|peer| !peer.id.is_gateway())
            .count();
        let build_model = |index: usize| {
            let masks = build_epoch_settings(&manifest.parameters, masks, index + 1).masks;
            OfferModel {
                divisor: site_link_count as f64 + 1.0,
                node_mask_wh: Lanes::from(Mass(masks.node_scale)).credit_wh as f64,
                link_mask_wh: Lanes::from(Mass(masks.link_scale)).credit_wh as f64,
            }
        };
        Self {
            nameplate: manifest.member.nameplate,
            settlement_interval_s: manifest.parameters.settlement_interval_s.into(),
            offer_models: std::array::from_fn(build_model),
        }
    }

    pub fn convert_to_points(&self, energy_wh: f64) -> f64 {
        100.0 * energy_wh / self.nameplate.capacity.0 as f64
    }
}

/// A key holder's view of the link to one target.
pub struct LinkObserver {
    pub dispatch: DispatchObserver,
    pub clearing: ClearingObserver,
}

impl LinkObserver {
    pub fn new(target: Target) -> Self {
        Self {
            dispatch: DispatchObserver::new(target),
            clearing: ClearingObserver::new(target),
        }
    }

    /// Returns the target's offset level if `frame` completes a net transfer that equals its input.
    pub fn handle_frame(&mut self, direction: Direction, frame: &Frame) -> Option<f64> {
        match frame {
            Frame::Epoch(frame) => return self.dispatch.handle_frame(direction, frame),
            Frame::Message {
                channel: Channel::Settlement,
                payload,
            } => self.clearing.handle_message(direction, payload),
            _ => {}
        }
        None
    }
}
