//! Streaming statistics of the wiretap and the key holder, in constant memory per link.

mod clearing;
mod dispatch;
mod mixing;
mod totals;
mod wiretap;

pub use dispatch::{CAPACITY_LANE, STORED_ENERGY_LANE};
pub use mixing::LaneDecoder;
pub use totals::TotalsObserver;
pub use wiretap::TrafficStatistics;

use clearing::{ClearingObserver, ShareModel};
use dispatch::DispatchObserver;
use mixing::MixingObserver;
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_types::{Channel, FleetParameters, Nameplate, NodeManifest};

/// The mean of the initial levels, which every observer knows.
pub const PRIOR_PERCENT: f64 = 50.0;

/// What the observers know about a site without any traffic.
#[derive(Clone, Copy)]
pub struct Target {
    pub nameplate: Nameplate,
    shares: ShareModel,
}

impl Target {
    pub fn new(manifest: &NodeManifest) -> Self {
        Self {
            nameplate: manifest.member.nameplate,
            shares: ShareModel::new(manifest),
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
    pub mixing: MixingObserver,
}

impl LinkObserver {
    pub fn new(target: Target, parameters: &FleetParameters) -> Self {
        Self {
            dispatch: DispatchObserver::new(target),
            clearing: ClearingObserver::new(target),
            mixing: MixingObserver::new(target, parameters),
        }
    }

    /// Returns the target's offset level if `frame` completes a net transfer that equals its input.
    pub fn handle_frame(
        &mut self,
        direction: Direction,
        frame: &Frame,
        mean_percent: f64,
    ) -> Option<f64> {
        match frame {
            Frame::Epoch(frame) => return self.dispatch.handle_frame(direction, frame),
            Frame::Message {
                channel: Channel::Settlement,
                payload,
            } => self.clearing.handle_message(direction, payload),
            Frame::Mean(frame) => self.mixing.handle_frame(direction, frame, mean_percent),
            Frame::Diffusion(frame) => self.mixing.handle_frame(direction, frame, mean_percent),
            _ => {}
        }
        None
    }
}
