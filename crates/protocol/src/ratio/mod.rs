//! Masked ratio consensus: the mean charge level, and with `diffuse` the summed offer curve too.
//!
//! Epochs start the instances, which overlap. Each starts afresh, because one that ran on would show each site's
//! power once its masks had decayed. `journal/ratio-under-churn.md` has the reasoning.

mod curves;
mod instance;
mod instances;
mod starts;

pub use instance::MASK_DEVIATION;

use crate::context::Context;
use crate::wire::announcement::{Basis, EpochId, Statement};
use crate::wire::frame::Frame;
use crate::wire::mix::{DiffusionFrame, MeanFrame};
use curves::CurveEstimates;
use instance::{InstanceStart, Pace};
use instances::Instances;
use nexbridge_dispatch::ratio_lanes::{
    CAPACITY_INDEX, DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT, STORED_ENERGY_INDEX,
    decode_diffused_curve, list_diffused_lanes, list_mean_lanes,
};
use nexbridge_dispatch::{MeanOrigin, Offer};
use nexbridge_push_sum::mixing::Lanes;
use nexbridge_types::Instant;
use nexbridge_types::manifest::Finish;
use starts::{FastStartTrigger, StartLimiter};

/// The epochs between two instances of the mean.
const MEAN_SPACING: u32 = 8;
const MEAN_EXCHANGE_COUNT: u8 = 22;
/// A site uses a ratio for this many periods from its instance's start, by when the next one has finished.
const MAX_MEAN_AGE_PERIOD_COUNT: u32 = MEAN_SPACING + MEAN_EXCHANGE_COUNT as u32;
/// The epochs between two instances of `diffuse`, in which one finishes.
const DIFFUSION_SPACING: u32 = 6;
const DIFFUSION_EXCHANGE_COUNT: u8 = 29;

#[derive(Default)]
pub struct RatioConsensus {
    /// The manifest's `finish` selects one of the two.
    mean_instances: Instances<MEAN_LANE_COUNT>,
    diffusion_instances: Instances<DIFFUSED_LANE_COUNT>,
    curve_estimates: CurveEstimates,
    start_limiter: StartLimiter,
    fast_start_trigger: FastStartTrigger,
    newest_id: Option<EpochId>,
}

impl RatioConsensus {
    /// Fills in what the initiator's `statement` of the epoch `id` takes from ratio consensus.
    pub fn complete_statement(
        &mut self,
        context: &Context,
        id: EpochId,
        statement: &mut Statement,
    ) {
        let Basis::Lease(lease) = &mut statement.basis else {
            return;
        };
        match context.parameters.finish {
            Finish::Gather => {
                let site_count = lease.result.totals.get_site_count();
                statement.starts_fast_instance =
                    (self.fast_start_trigger).poll_start(context, site_count);
            }
            Finish::Diffuse => (self.curve_estimates).replace_curve(id.rank, &mut lease.result),
        }
    }

    /// Takes each epoch that the node joins, before it builds its offer.
    pub fn handle_epoch_start(&mut self, context: &mut Context, id: EpochId) {
        if !self.is_overtaken(id) {
            self.mean_instances.handle_epoch(context);
            self.diffusion_instances.handle_epoch(context);
        }
        self.handle_timeout(context);
    }

    /// Takes the node's offer for the epoch `id`, and returns the one that it is to make.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        id: EpochId,
        (statement, started_at): (&Statement, Instant),
        offer: Offer,
    ) -> Offer {
        if self.is_overtaken(id) {
            return offer;
        }
        self.newest_id = Some(id);
        let parameters = context.parameters;
        let controller = context.command.controller.as_ref();
        if log::log_enabled!(log::Level::Trace)
            && let Some(percent) =
                controller.and_then(|site| site.get_public_mean_percent(context.now))
        {
            log::trace!("mean_percent={percent:.5}");
        }
        let timing = statement.get_timing(parameters);
        let max_age = timing.period * MAX_MEAN_AGE_PERIOD_COUNT;
        let mut start = InstanceStart {
            epoch_id: id,
            mean_origin: controller.map(|site| site.build_mean_origin(started_at, max_age)),
            pace: Pace::select_fastest(started_at, timing),
            exchange_count: MEAN_EXCHANGE_COUNT,
            includes_gateways: false,
        };
        match parameters.finish {
            Finish::Gather => {
                if !statement.starts_fast_instance {
                    start.pace = Pace::PerEpoch;
                }
                let is_due =
                    statement.starts_fast_instance || id.sequence.is_multiple_of(MEAN_SPACING);
                if is_due && controller.is_some() && self.start_limiter.admit_start(context) {
                    let lanes = list_mean_lanes(parameters);
                    (self.mean_instances).start_instance(context, start, lanes, &offer);
                }
            }
            Finish::Diffuse => {
                start.exchange_count = DIFFUSION_EXCHANGE_COUNT;
                start.includes_gateways = true;
                if id.sequence.is_multiple_of(DIFFUSION_SPACING)
                    && self.start_limiter.admit_start(context)
                {
                    let lanes = list_diffused_lanes(parameters);
                    (self.diffusion_instances).start_instance(context, start, lanes, &offer);
                }
            }
        }
        offer
    }

    fn is_overtaken(&self, id: EpochId) -> bool {
        (self.newest_id)
            .is_some_and(|newest| newest.rank == id.rank && newest.sequence >= id.sequence)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.mean_instances.poll_timeout().into_iter())
            .chain(self.diffusion_instances.poll_timeout())
            .min()
    }

    /// May be called early.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.mean_instances.handle_timeout(context);
        self.diffusion_instances.handle_timeout(context);
        while let Some((start, mass)) = self.mean_instances.poll_finished() {
            report_mean(context, start.mean_origin, mass);
        }
        while let Some((start, mass)) = self.diffusion_instances.poll_finished() {
            report_mean(context, start.mean_origin, mass);
            if let Some(curve) = decode_diffused_curve(mass.map(|lane| lane as f64)) {
                self.curve_estimates.insert_estimate(start.epoch_id, curve);
            }
        }
    }

    pub fn handle_mean_frame(&mut self, link_index: usize, frame: MeanFrame) {
        self.mean_instances.handle_frame(link_index, frame);
    }

    pub fn handle_diffusion_frame(&mut self, link_index: usize, frame: DiffusionFrame) {
        self.diffusion_instances.handle_frame(link_index, frame);
    }

    /// Bit `i` is set if link `i` has a frame that is worth a datagram of its own. Others wait for one.
    pub fn get_urgent_links(&self) -> u64 {
        self.mean_instances.get_urgent_links() | self.diffusion_instances.get_urgent_links()
    }

    /// Returns the next frame for the link, unless it may be longer than `max_length`.
    pub fn poll_frame(&mut self, link_index: usize, max_length: usize) -> Option<Frame<'static>> {
        let mean_frame = self.mean_instances.poll_frame(link_index, max_length);
        mean_frame.map(Frame::Mean).or_else(|| {
            let frame = self.diffusion_instances.poll_frame(link_index, max_length);
            frame.map(Frame::Diffusion)
        })
    }

    /// Must follow a pause, and a change of the link indexes.
    pub fn discard_instances(&mut self) {
        self.mean_instances = Instances::default();
        self.diffusion_instances = Instances::default();
    }
}

/// Passes the ratio of a finished instance's `mass` to the site's controller.
fn report_mean<const N: usize>(context: &mut Context, origin: Option<MeanOrigin>, mass: Lanes<N>) {
    if let Some((controller, origin)) = context.command.controller.as_mut().zip(origin)
        && mass[CAPACITY_INDEX] > 0
    {
        let ratio = mass[STORED_ENERGY_INDEX] as f64 / mass[CAPACITY_INDEX] as f64;
        controller.handle_ratio_mean(origin, 100.0 * ratio);
    }
}
