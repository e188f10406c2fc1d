//! With `diffuse`, a site's offers follow curves that it has fixed in advance, so that ratio consensus has summed
//! them by the time that they are leased.
//!
//! The epochs of a term form blocks. At the start of one, the site fixes a *target* and mixes it. During the next
//! block its offers move linearly from the previous target to that one. The summed offers are then the same
//! interpolation of the summed targets, so the gather and the ratios give one curve, and a lease may take either.
//!
//! No plan delays a limit or a fault: the outer knots are always the current ones, and a curve that restarts voids it.

use crate::offer::{Curve, KNOT_COUNT, LaneUnit, Offer};
use crate::timing::LeaseTiming;
use std::array::from_fn;

/// The epochs of a block on fast links. An instance of `diffuse` must finish within one block.
pub const BLOCK_LENGTH: u32 = 6;
/// Above this latency, in epoch periods, the links may be too slow for that, and blocks are twice as long.
const MAX_SHORT_BLOCK_LATENCY: f64 = 1.5;

/// Returns the epochs of a block with `diffuse`.
pub fn select_block_length(timing: LeaseTiming) -> u32 {
    if timing.latency > timing.period.mul_f64(MAX_SHORT_BLOCK_LATENCY) {
        2 * BLOCK_LENGTH
    } else {
        BLOCK_LENGTH
    }
}

/// How the curve of a site's newest offer has moved.
#[derive(Clone, Copy)]
pub enum CurveMotion {
    /// It does not continue the previous one.
    Restarted,
    /// It is the first one of a site that joins a running fleet, and can wait for a plan. Until then the inner knots stay
    /// at 0 W, which is what the instances without the site have summed for it.
    Joining,
    /// It must not wait for a plan, as during a drain.
    Urgent,
    /// It approaches this curve.
    Tracking(Curve),
}

/// An epoch's position in its term.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BlockPosition {
    pub term: u32,
    pub sequence: u32,
    /// A change of it voids the plans.
    pub block_length: u32,
}

impl BlockPosition {
    pub fn is_block_start(self) -> bool {
        self.sequence.is_multiple_of(self.block_length)
    }

    /// Returns the start of the block whose target an instance mixes that starts here.
    ///
    /// An instance within a block follows a loss of sites, and repeats the newest one that has included them. That of the
    /// current block has taken their mass back if the loss is known this early.
    pub fn find_mixed_block(self) -> Option<Self> {
        let is_early = (1..self.block_length / 2).contains(&(self.sequence % self.block_length));
        self.find_block_start(u32::from(is_early))
    }

    /// Returns the start of the block that is `block_count` before this position's.
    pub fn find_block_start(self, block_count: u32) -> Option<Self> {
        let block = (self.sequence / self.block_length).checked_sub(block_count)?;
        Some(Self {
            sequence: block * self.block_length,
            ..self
        })
    }

    /// Returns the epochs from a block's start to the one that offers its target.
    fn get_target_lead(self) -> f64 {
        f64::from(2 * self.block_length - 1)
    }

    /// Returns the knots of this epoch in a block that leads from `origin` to `target`.
    pub(crate) fn interpolate_knots<const N: usize>(
        self,
        origin: &[f64; N],
        target: &[f64; N],
    ) -> [f64; N] {
        let weight =
            f64::from(self.sequence % self.block_length + 1) / f64::from(self.block_length);
        from_fn(|knot| origin[knot] + weight * (target[knot] - origin[knot]))
    }
}

/// Powers are in W.
#[derive(Default)]
pub struct CurvePlan {
    newest_position: Option<BlockPosition>,
    origin: Curve,
    target: Option<Curve>,
    /// The one that this block's instance mixes.
    next_target: Option<Curve>,
    /// The curves of the previous epoch, before and after the plan has changed it.
    unplanned: Curve,
    offered: Curve,
}

impl CurvePlan {
    /// Changes the curve of `offer`, which is for the epoch at `position`.
    pub fn apply_plan(
        &mut self,
        position: BlockPosition,
        motion: CurveMotion,
        unit: LaneUnit,
        offer: &mut Offer,
    ) {
        let current = unit.decode_curve(&offer.lanes);
        let is_overtaken = (self.newest_position).is_some_and(|newest| {
            newest.term == position.term && newest.sequence >= position.sequence
        });
        if is_overtaken {
            let curve = match motion {
                CurveMotion::Restarted => current,
                _ => limit_curve(self.offered, &current),
            };
            return write_curve(offer, unit, &curve);
        }
        let block_start = self
            .newest_position
            .and_then(|newest| newest.find_block_start(0));
        if block_start != position.find_block_start(0) {
            let is_next_block = block_start == position.find_block_start(1);
            self.origin = self
                .target
                .filter(|_| is_next_block)
                .unwrap_or(self.offered);
            self.target = self.next_target.take().filter(|_| is_next_block);
        }
        match motion {
            CurveMotion::Tracking(goal) if position.is_block_start() => {
                self.next_target = Some(self.forecast_curve(position, &current, &goal));
            }
            CurveMotion::Tracking(_) => {}
            CurveMotion::Urgent => (self.target, self.next_target) = (None, None),
            CurveMotion::Restarted => *self = Self::default(),
            CurveMotion::Joining => {
                self.origin = Curve::default();
                (self.target, self.next_target) = (Some(self.origin), Some(self.origin));
            }
        }
        let curve = match &self.target {
            Some(target) => position.interpolate_knots(&self.origin, target),
            // The difference that a plan has left fades as slowly as it has arisen.
            None => from_fn(|knot| {
                current[knot]
                    + (self.offered[knot] - self.unplanned[knot])
                        * (1.0 - 1.0 / position.get_target_lead())
            }),
        };
        self.newest_position = Some(position);
        (self.unplanned, self.offered) = (current, limit_curve(curve, &current));
        write_curve(offer, unit, &self.offered);
    }

    /// Returns the input to an instance that starts at `position`, given the newest `offer`.
    pub fn build_instance_input(
        &self,
        position: BlockPosition,
        unit: LaneUnit,
        mut offer: Offer,
    ) -> Offer {
        let target = if position.find_mixed_block() == position.find_block_start(0) {
            &self.next_target
        } else {
            &self.target
        };
        if let Some(target) = target {
            write_curve(&mut offer, unit, target);
        }
        offer
    }

    /// Continues the newest change of each knot up to its `goal`, so that a plan does not delay a ramp. The offers
    /// change no faster than the unplanned curve does.
    fn forecast_curve(&self, position: BlockPosition, current: &Curve, goal: &Curve) -> Curve {
        let curve = from_fn(|knot| {
            let rate = (current[knot] - self.unplanned[knot]).abs();
            let forecast =
                approach_value(current[knot], goal[knot], rate * position.get_target_lead());
            self.target.map_or(forecast, |target| {
                let lag = (current[knot] - target[knot]).abs();
                approach_value(
                    target[knot],
                    forecast,
                    lag.max(rate * f64::from(position.block_length)),
                )
            })
        });
        limit_curve(curve, current)
    }
}

fn approach_value(value: f64, goal: f64, max_change: f64) -> f64 {
    value + (goal - value).clamp(-max_change, max_change)
}

/// Returns `curve` in order, with the outer knots of `current`.
fn limit_curve(mut curve: Curve, current: &Curve) -> Curve {
    (curve[0], curve[KNOT_COUNT - 1]) = (current[0], current[KNOT_COUNT - 1]);
    for knot in 1..KNOT_COUNT - 1 {
        curve[knot] = curve[knot].max(curve[knot - 1]).min(curve[KNOT_COUNT - 1]);
    }
    curve
}

fn write_curve(offer: &mut Offer, unit: LaneUnit, curve: &Curve) {
    for (lane, power) in offer.lanes.iter_mut().zip(curve) {
        *lane = unit.round(*power);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT: LaneUnit = LaneUnit { exponent: 0 };
    const LIMIT_W: f64 = 1e6;
    const CENTER: usize = KNOT_COUNT / 2;

    fn build_position(sequence: u32) -> BlockPosition {
        BlockPosition {
            term: 1,
            sequence,
            block_length: BLOCK_LENGTH,
        }
    }

    fn build_curve(power: f64, limit: f64) -> Curve {
        [-limit, power, power, power, power, power, limit]
    }

    /// Returns the offered curve and the instance's input, for a site whose own curve is `current`.
    fn apply_plan(
        plan: &mut CurvePlan,
        sequence: u32,
        motion: CurveMotion,
        current: Curve,
    ) -> [Curve; 2] {
        let mut offer = Offer::EMPTY;
        write_curve(&mut offer, UNIT, &current);
        plan.apply_plan(build_position(sequence), motion, UNIT, &mut offer);
        [
            offer,
            plan.build_instance_input(build_position(sequence), UNIT, offer),
        ]
        .map(|offer| UNIT.decode_curve(&offer.lanes))
    }

    /// Ramps by 6 kW per epoch from the epoch `start` toward 600 kW, and returns each epoch's power, offer and input.
    fn run_ramp(plan: &mut CurvePlan, start: u32, epoch_count: u32) -> Vec<(f64, [Curve; 2])> {
        Vec::from_iter((0..epoch_count).map(|sequence| {
            let power = (6e3 * f64::from(sequence.saturating_sub(start))).min(6e5);
            let goal = build_curve(if sequence > start { 6e5 } else { 0.0 }, LIMIT_W);
            let motion = if sequence == 0 {
                CurveMotion::Restarted
            } else {
                CurveMotion::Tracking(goal)
            };
            (
                power,
                apply_plan(plan, sequence, motion, build_curve(power, LIMIT_W)),
            )
        }))
    }

    #[test]
    fn offers_interpolate_the_inputs_of_the_two_previous_instances_and_change_no_faster_than_the_ramp()
     {
        let epochs = run_ramp(&mut CurvePlan::default(), 31, 160);
        for sequence in 3 * BLOCK_LENGTH..160 {
            let position = build_position(sequence);
            let [origin, target] = [2, 1].map(|count| {
                let (_, [_, input]) =
                    epochs[position.find_block_start(count).unwrap().sequence as usize];
                input
            });
            let [(_, [previous, _]), (_, [offered, _])] =
                [1, 0].map(|age| epochs[sequence as usize - age]);
            assert_eq!(
                offered,
                position.interpolate_knots(&origin, &target).map(f64::round)
            );
            assert!(
                (offered[CENTER] - previous[CENTER]).abs() <= 6e3,
                "epoch {sequence}"
            );
        }
        assert_eq!(epochs[159].1[0], build_curve(6e5, LIMIT_W));
    }

    #[test]
    fn ramp_from_a_restart_is_not_delayed() {
        for (sequence, (power, [offered, _])) in run_ramp(&mut CurvePlan::default(), 0, 90)
            .into_iter()
            .enumerate()
        {
            assert_eq!(offered[CENTER], power, "epoch {sequence}");
        }
    }

    #[test]
    fn joining_site_offers_its_limits_at_once_and_only_inner_knots_that_instances_have_mixed() {
        for first_sequence in 12..18 {
            let mut plan = CurvePlan::default();
            let current = build_curve(6e4, LIMIT_W);
            // The instances that have started without the site have no term for it.
            let mut inputs = [0.0; 8];
            let mut offered = Curve::default();
            for sequence in first_sequence..8 * BLOCK_LENGTH {
                let motion = if sequence == first_sequence {
                    CurveMotion::Joining
                } else {
                    CurveMotion::Tracking(current)
                };
                let input;
                [offered, input] = apply_plan(&mut plan, sequence, motion, current);
                let (position, block) =
                    (build_position(sequence), (sequence / BLOCK_LENGTH) as usize);
                if position.is_block_start() {
                    inputs[block] = input[CENTER];
                }
                let [expected] =
                    position.interpolate_knots(&[inputs[block - 2]], &[inputs[block - 1]]);
                assert_eq!(
                    offered,
                    build_curve(expected.round(), LIMIT_W),
                    "epoch {sequence}"
                );
            }
            assert_eq!(offered, current);
        }
    }

    #[test]
    fn instance_within_a_block_repeats_the_input_of_its_mixed_block() {
        let epochs = run_ramp(&mut CurvePlan::default(), 31, 90);
        for sequence in 3 * BLOCK_LENGTH..90 {
            let start = build_position(sequence).find_mixed_block().unwrap();
            let [input, expected] =
                [sequence, start.sequence].map(|index| epochs[index as usize].1[1]);
            assert_eq!(input, expected, "epoch {sequence}");
        }
    }

    #[test]
    fn lower_limit_and_restart_apply_at_once() {
        let goal = CurveMotion::Tracking(build_curve(6e5, LIMIT_W));
        for (motion, current) in [
            (goal, build_curve(1e3, 1e3)),
            (CurveMotion::Restarted, build_curve(0.0, LIMIT_W)),
        ] {
            let mut plan = CurvePlan::default();
            run_ramp(&mut plan, 31, 62);
            assert_eq!(apply_plan(&mut plan, 62, motion, current)[0], current);
        }
    }
}
