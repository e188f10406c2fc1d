//! The baseline at one node. See `journal/baseline-layers.md`.
//!
//! Every node holds the operator's order, and evaluates it by the anchored fleet time. The initiator states whether it
//! runs, which order that is, and the recovery, which a node bounds by its order.

use crate::StatedTime;
use nexbridge_dispatch::{MeanEstimate, RoundedMean};
use nexbridge_types::baseline::{BaselineOrder, ChargeTarget, HeldBaseline, STEP_LEAD};
use nexbridge_types::{FleetTime, Instant, MeshTime, Power, Setpoint, StopState};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The initiator holds an order this long before it requires it of the sites, so that it does not overtake its flood.
const SPREAD_TIME: Duration = Duration::from_secs(1);
/// A smaller step back of the clock is a correction of the delay estimate, and undoes no change of the power.
const MAX_CLOCK_NOISE_MS: u64 = 1_000;

/// The power that holds the charge target. Its encoding has a fixed length, because it depends on the mean level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    #[serde(with = "postcard::fixint::le")]
    pub power_w: i64,
    #[serde(with = "postcard::fixint::le")]
    pub next_power_w: i64,
    pub next_at: MeshTime,
    /// The `stored_permille` of the target that both powers serve.
    pub target_permille: u16,
}

impl Recovery {
    fn get_power(self, time: MeshTime) -> Power {
        Power(if time < self.next_at {
            self.power_w
        } else {
            self.next_power_w
        })
    }
}

/// What an initiator states about a running baseline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnouncedBaseline {
    /// Orders with a lower sequence are superseded.
    pub sequence: u64,
    /// As of the announcement's time. A site may follow a superseded order while it has that power.
    pub scheduled_power: Power,
    pub recovery: Option<Recovery>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BaselinePower {
    pub schedule: Power,
    pub recovery: Power,
}

/// Returns the command: a plain setpoint, or else the baseline plus any offset. `None` without either.
pub fn add_layers(baseline: Option<BaselinePower>, setpoint: Option<&Setpoint>) -> Option<Power> {
    let baseline = baseline.map(|power| power.schedule + power.recovery);
    let Some(setpoint) = setpoint else {
        return baseline;
    };
    Some(setpoint.power + baseline.filter(|_| setpoint.is_offset).unwrap_or_default())
}

/// What a node knows about the baseline.
#[derive(Clone, Debug, Default)]
pub struct BaselineStatus {
    pub held: HeldBaseline,
    /// `None` unless the baseline runs.
    pub power: Option<BaselinePower>,
    /// The recovery's next value, and its time.
    pub next_recovery: Option<(Power, FleetTime)>,
}

#[derive(Default)]
pub struct Baseline {
    held: HeldBaseline,
    /// The origin of the clock stands for an earlier process. `None` until the service has started.
    received_at: Option<Instant>,
    /// That of the newest announcement of a gateway, with its fleet time.
    announced: Option<(AnnouncedBaseline, FleetTime)>,
    /// The power is that of `evaluated_at`, unless a stop suspends it.
    power: Option<BaselinePower>,
    evaluated_at: MeshTime,
    pub next_change_at: Option<Instant>,
    /// Every gateway keeps it, so that it outlasts a change of the initiator.
    mean: Option<MeanEstimate>,
}

impl Baseline {
    fn get_order(&self) -> Option<&BaselineOrder> {
        Some(&self.held.order.as_ref()?.value)
    }

    /// [`Self::update_power`] must follow.
    pub fn set_order(&mut self, now: Instant, held: HeldBaseline) {
        if self.received_at.is_none() {
            self.received_at = Some(Instant::default());
        } else if held.order != self.held.order {
            self.received_at = Some(now);
        }
        self.held = held;
    }

    /// [`Self::update_power`] must follow.
    pub fn handle_announcement(
        &mut self,
        announced: Option<AnnouncedBaseline>,
        stated: Option<StatedTime>,
    ) {
        self.announced = announced.zip(stated.and_then(StatedTime::to_anchored_time));
    }

    /// For a gateway. `mean` is that of its newest lease.
    pub fn handle_mean(&mut self, now: Instant, mean: Option<RoundedMean>) {
        self.mean = mean.map(|mean| MeanEstimate::new(self.mean, now, mean));
    }

    pub fn get_power(&self, stop: StopState) -> Option<BaselinePower> {
        let power = self.power?;
        (!self.get_order()?.is_suspended(stop)).then_some(power)
    }

    pub fn activates_fleet(&self, stop: StopState) -> bool {
        self.get_order()
            .is_some_and(|order| order.activates_fleet(stop))
    }

    /// Whether the fleet follows a baseline that this node cannot.
    pub fn is_missing(&self, stop: StopState) -> bool {
        self.announced.is_some() && self.get_power(stop).is_none()
    }

    pub fn build_status(&self, stop: StopState, stated: Option<StatedTime>) -> BaselineStatus {
        let power = self.get_power(stop);
        let next_recovery = power.and_then(|_| {
            let recovery = self.announced?.0.recovery?;
            let time = FleetTime(recovery.next_at.0.saturating_sub(stated?.utc.lag_ms));
            let power = (self.get_order()?).clamp_recovery(Power(recovery.next_power_w));
            Some((power, time))
        });
        BaselineStatus {
            held: self.held.clone(),
            power,
            next_recovery,
        }
    }

    /// Returns the order that the announcement permits, and the announced recovery.
    fn find_permitted_order(&self) -> Option<(&BaselineOrder, Option<Recovery>)> {
        let (order, (announced, time)) = (self.get_order()?, self.announced?);
        let recovery_power = Power(announced.recovery.map_or(0, |recovery| recovery.power_w));
        let is_permitted = order.sequence >= announced.sequence
            || (order.schedule.compute_power(time) == announced.scheduled_power
                && order.clamp_recovery(recovery_power) == recovery_power);
        is_permitted.then_some((order, announced.recovery))
    }

    /// Must follow every change of the clock, and run at `next_change_at`.
    pub fn update_power(&mut self, now: Instant, stated: Option<StatedTime>) {
        (self.power, self.next_change_at) = (None, None);
        let Some(mut stated) = stated.filter(|stated| stated.utc.is_anchored()) else {
            return;
        };
        let Some((order, recovery)) = self.find_permitted_order() else {
            return;
        };
        let early_ms = stated.time.0 + STEP_LEAD.as_millis() as u64;
        let is_noise = (early_ms..early_ms + MAX_CLOCK_NOISE_MS).contains(&self.evaluated_at.0);
        stated.time = if is_noise {
            self.evaluated_at
        } else {
            MeshTime(early_ms)
        };
        let (time, fleet_time) = (stated.time, stated.to_fleet_time());
        let power = BaselinePower {
            schedule: order.schedule.compute_power(fleet_time),
            recovery: order
                .clamp_recovery(recovery.map_or(Power::ZERO, |recovery| recovery.get_power(time))),
        };
        let step_ms = (order.schedule.find_next_change(fleet_time))
            .map(|change| change.0.saturating_add(stated.utc.lag_ms));
        let recovery_ms = recovery.map(|recovery| recovery.next_at.0);
        let next_ms = (step_ms.into_iter().chain(recovery_ms)).filter(|next_ms| *next_ms > time.0);
        // Every announcement repeats this, so the timer needs no more than an hour.
        self.next_change_at = (next_ms.min())
            .map(|next_ms| now + Duration::from_millis((next_ms - early_ms).min(3_600_000)));
        (self.power, self.evaluated_at) = (Some(power), time);
    }

    /// For the initiator. `holds_command` is whether its newest lease does, and is still valid.
    pub fn build_announcement(
        &self,
        now: Instant,
        stated: StatedTime,
        stop: StopState,
        holds_command: bool,
    ) -> Option<AnnouncedBaseline> {
        let (order, time) = (self.get_order()?, stated.to_anchored_time()?);
        let previous = self.announced.map(|(announced, _)| announced);
        if order.is_suspended(stop)
            || order.has_ended(time)
            || previous.is_some_and(|previous| previous.sequence > order.sequence)
        {
            return None;
        }
        let previous_recovery = previous.and_then(|previous| previous.recovery);
        let mean = self.mean.filter(|_| holds_command);
        Some(AnnouncedBaseline {
            sequence: if now - self.received_at? < SPREAD_TIME {
                previous?.sequence
            } else {
                order.sequence
            },
            scheduled_power: order.schedule.compute_power(time),
            recovery: (order.charge_target)
                .and_then(|target| advance_recovery(previous_recovery, target, stated, mean)),
        })
    }
}

/// An announced value stays, unless `target` has another level, or does not allow it. Once it has started, the next one follows from `mean`.
fn advance_recovery(
    previous: Option<Recovery>,
    target: ChargeTarget,
    stated: StatedTime,
    mean: Option<MeanEstimate>,
) -> Option<Recovery> {
    let (lead_ms, max_w) = (u64::from(target.lead_s) * 1_000, target.max_power.0);
    let previous = previous.filter(|previous| previous.target_permille == target.stored_permille);
    let previous = previous.map(|previous| Recovery {
        power_w: previous.power_w.clamp(-max_w, max_w),
        next_power_w: previous.next_power_w.clamp(-max_w, max_w),
        ..previous
    });
    let power = previous.map_or(Power::ZERO, |previous| previous.get_power(stated.time));
    // A later time is that of a longer lead.
    let pending_range_ms = stated.time.0 + 1..=stated.time.0 + 2 * lead_ms;
    let is_due = previous.is_none_or(|previous| !pending_range_ms.contains(&previous.next_at.0));
    let Some(mean) = mean.filter(|_| is_due) else {
        return previous;
    };
    // A regular value is decided within an epoch of the previous one's start, and any other gets the whole lead.
    let time_ms = stated.to_fleet_time().0;
    let earliest_ms = time_ms + lead_ms - lead_ms.min(60_000) / 5;
    let delay_ms = earliest_ms.next_multiple_of(lead_ms) - time_ms;
    Some(Recovery {
        power_w: power.0,
        next_power_w: mean
            .compute_recovery_power(target, power, Duration::from_millis(delay_ms))
            .0,
        next_at: MeshTime(stated.time.0 + delay_ms),
        target_permille: target.stored_permille,
    })
}
