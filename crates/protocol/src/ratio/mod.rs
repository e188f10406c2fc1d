//! Masked ratio consensus: the mean charge level, and with `diffuse` the summed offer curve too.
//!
//! Epochs start the instances, which overlap. Each starts afresh, because one that ran on would show each site's
//! power once its masks had decayed. `journal/ratio-under-churn.md` has the reasoning.

mod curves;
mod instance;
mod instances;
mod starts;

use crate::context::Context;
use crate::wire::announcement::{Basis, EpochId, Statement};
use crate::wire::frame::Frame;
use crate::wire::mix::{DiffusionFrame, MeanFrame};
use curves::CurveEstimates;
use instance::{InstanceStart, PER_EPOCH_EXCHANGE_COUNT, Pace};
use instances::Instances;
use nexbridge_dispatch::plan::{BLOCK_LENGTH, BlockPosition, CurvePlan, select_block_length};
use nexbridge_dispatch::ratio_lanes::{
    CAPACITY_INDEX, DIFFUSED_LANE_COUNT, MEAN_LANE_COUNT, STORED_ENERGY_INDEX,
    decode_diffused_curve, list_diffused_lanes, list_mean_lanes,
};
use nexbridge_dispatch::{MeanOrigin, Offer};
use nexbridge_push_sum::mixing::Lanes;
use nexbridge_types::manifest::Finish;
use nexbridge_types::{FleetParameters, Instant};
use starts::{FastStartTrigger, StartLimiter};

/// A site uses a ratio for this many periods from its instance's start, by when the next one has finished.
const MAX_MEAN_AGE_PERIOD_COUNT: u32 = BLOCK_LENGTH + PER_EPOCH_EXCHANGE_COUNT as u32;

#[derive(Default)]
pub struct RatioConsensus {
    /// The manifest's `finish` selects one of the two.
    mean_instances: Instances<MEAN_LANE_COUNT>,
    diffusion_instances: Instances<DIFFUSED_LANE_COUNT>,
    plan: CurvePlan,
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
        let is_diffusing = context.parameters.finish == Finish::Diffuse;
        let position = build_position(id, statement, context.parameters);
        // An epoch starts at most one instance.
        statement.starts_fast_instance = !(is_diffusing && position.is_block_start())
            && self.fast_start_trigger.poll_start(context, statement);
        if is_diffusing && let Basis::Lease(lease) = &mut statement.basis {
            let sequence = lease.result.sequence;
            (self.curve_estimates).replace_curve(
                BlockPosition {
                    sequence,
                    ..position
                },
                &mut lease.result,
            );
        }
    }

    /// Takes each epoch that the node joins, before it builds its offer.
    pub fn handle_epoch_start(&mut self, context: &mut Context, id: EpochId) {
        if !self.is_overtaken(id) {
            self.mean_instances.handle_epoch(context);
            self.diffusion_instances.handle_epoch(context);
        }
        self.collect_ratios(context);
    }

    /// Takes the node's offer for the epoch `id`, and returns the one that it is to make.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        id: EpochId,
        (statement, started_at): (&Statement, Instant),
        mut offer: Offer,
    ) -> Offer {
        let parameters = context.parameters;
        let controller = context.command.controller.as_ref();
        let position = build_position(id, statement, parameters);
        if parameters.finish == Finish::Diffuse
            && let Some(controller) = controller
        {
            let motion = controller.get_curve_motion();
            (self.plan).apply_plan(position, motion, statement.get_unit(), &mut offer);
        }
        if self.is_overtaken(id) {
            return offer;
        }
        self.newest_id = Some(id);
        if log::log_enabled!(log::Level::Trace)
            && let Some(percent) =
                controller.and_then(|site| site.get_public_mean_percent(context.now))
        {
            log::trace!("mean_percent={percent:.5}");
        }
        let timing = statement.get_timing(parameters);
        let max_age = timing.period * MAX_MEAN_AGE_PERIOD_COUNT;
        (self.fast_start_trigger).handle_statement(statement, parameters.finish);
        let is_diffusing = parameters.finish == Finish::Diffuse;
        let is_due = position.is_block_start() || statement.starts_fast_instance;
        // A gateway has no use for the mean.
        if !is_due
            || !is_diffusing && controller.is_none()
            || !self.start_limiter.admit_event(context)
        {
            return offer;
        }
        let start = InstanceStart {
            position,
            mean_origin: controller.map(|site| site.build_mean_origin(started_at, max_age)),
            pace: if is_diffusing {
                Pace::fit_to_block(started_at, timing, position.block_length)
            } else if statement.starts_fast_instance {
                Pace::select_fastest(started_at, timing)
            } else {
                Pace::PerEpoch
            },
            includes_gateways: is_diffusing,
        };
        if is_diffusing {
            let input = self
                .plan
                .build_instance_input(position, statement.get_unit(), offer);
            self.curve_estimates.handle_start(position);
            let lanes = list_diffused_lanes(parameters);
            (self.diffusion_instances).start_instance(context, start, lanes, &input);
        } else {
            (self.mean_instances).start_instance(
                context,
                start,
                list_mean_lanes(parameters),
                &offer,
            );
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

    /// May be called early. After a datagram that has made an exchange due, it must precede any transmission.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.mean_instances.handle_timeout(context);
        self.diffusion_instances.handle_timeout(context);
        self.collect_ratios(context);
    }

    fn collect_ratios(&mut self, context: &mut Context) {
        while let Some((start, mass)) = self.mean_instances.poll_finished() {
            report_mean(context, start.mean_origin, mass);
        }
        while let Some((start, mass)) = self.diffusion_instances.poll_finished() {
            report_mean(context, start.mean_origin, mass);
            if let Some(curve) = decode_diffused_curve(mass.map(|lane| lane as f64)) {
                self.curve_estimates.handle_ratios(start.position, curve);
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

    /// Another peer may take the link's index, and must get none of its running sums.
    pub fn remove_link(&mut self, link_index: usize) {
        self.mean_instances.remove_link(link_index);
        self.diffusion_instances.remove_link(link_index);
    }

    /// Must follow a pause.
    pub fn discard_instances(&mut self) {
        self.mean_instances = Instances::default();
        self.diffusion_instances = Instances::default();
    }
}

fn build_position(
    id: EpochId,
    statement: &Statement,
    parameters: &FleetParameters,
) -> BlockPosition {
    BlockPosition {
        term: id.rank.0,
        sequence: id.sequence,
        block_length: match parameters.finish {
            Finish::Gather => BLOCK_LENGTH,
            Finish::Diffuse => select_block_length(statement.get_timing(parameters)),
        },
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
