//! Keeps a site within its share of a cap on circulating power. `journal/circulation-cap.md` has the reasoning.
//!
//! Under a cap, the center knot of an offer is the site's *flow*, and every lease scales the flows so that they sum to
//! zero. A command therefore clears on its own side of the center, where no site opposes it by more than its flow. The
//! flows of either direction stay within shares that sum to the cap.

mod curve;
mod shares;
#[cfg(test)]
mod tests;

pub use shares::CapShare;

use crate::SECONDS_PER_POINT_AT_1C;
use crate::balance::BalanceInput;
use crate::device::Device;
use crate::flows::{Envelope, Flows};
use crate::limits::PowerRange;
use crate::offer::*;
use crate::schedule::Schedule;
use crate::topic::Topic;
use nexbridge_types::limit::RELEASE_TIME;
use nexbridge_types::{Instant, Power};
use shares::Demand;
use std::time::Duration;

/// A site balances until it is this many points within its safe distance.
const STOP_MARGIN_PERCENT: f64 = 0.1;
/// It takes at least this long for the rest of that distance, which exceeds the delay of the offers.
const MIN_HORIZON_S: f64 = 5.0;
/// The demands sum to this multiple of the cap, so that sites at their ratings leave none of it unused.
const DEMAND_GAIN: f64 = 1.3;
/// A site takes the others' power in full from the second distance within its safe one, and not from the first.
const ROOM_DISTANCES_PERCENT: [f64; 2] = [0.15, 0.45];
/// The part of its share that a site leaves to the error of its gain, if a noisy meter or none has measured that.
const GAIN_RESERVE: f64 = 0.02;
const UNMEASURED_GAIN_RESERVE: f64 = 0.05;
/// An inverter has settled after this many of its mean delays, and an unmeasured one after the time below.
const SETTLING_DELAY_COUNT: u32 = 2;
const MIN_SETTLING_TIME: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct CirculationLimiter {
    /// `None` without a cap.
    envelope: Option<Envelope>,
    is_stored: bool,
    /// That of the offer that is being built.
    flow: f64,
    /// Of the newest result that has summed it.
    fleet_demand: Demand,
    /// The center knot that the site would offer without the cap.
    bias: f64,
    /// The flow that the site needs, and the one that it claims, which also covers a flow that is still falling.
    needed_flow: f64,
    own_demand: Demand,
    /// The highest cap of the site's leases, and since when it has been at most that. `None` while one has no cap.
    lease_cap: Option<(Power, Instant)>,
}

impl CirculationLimiter {
    /// The site uses its share only as far as its inverter can give that up in time. Returns whether its
    /// envelope has opened, so that most of its balancing power is yet to start.
    pub(crate) fn set_share(&mut self, share: Option<CapShare>, device: &Device) -> bool {
        let Some(share) = share else {
            return std::mem::take(self).envelope.is_some();
        };
        let max_flow = compute_stoppable_power(device, RELEASE_TIME);
        let usable_w = share.cap.0 as f64 * (1.0 - compute_gain_reserve(device));
        self.is_stored = share.is_stored;
        let flows = (share.fractions).map(|fraction| (fraction * usable_w).min(max_flow));
        let previous = self.envelope.replace(Envelope {
            cap: share.cap,
            flows,
        });
        previous.is_some_and(|previous| flows.get_larger() > 2.0 * previous.flows.get_larger())
    }

    pub(crate) fn has_cap(&self) -> bool {
        self.envelope.is_some()
    }

    pub(crate) fn handle_totals(&mut self, totals: &FleetTotals) {
        if totals.topic == Topic::CIRCULATION {
            self.fleet_demand = Demand::decode(&totals.lanes, totals.unit);
        }
    }

    /// Replaces the balancing power of the `desired` curve with the site's part of the capped one.
    pub(crate) fn shape_desired_curve(&mut self, desired: &mut Curve, input: &BalanceInput) {
        let Some(envelope) = self.envelope else {
            return;
        };
        self.bias = desired[CENTER_KNOT];
        let (fleet, own) = (&self.fleet_demand, &self.own_demand);
        let mut flow = self.needed_flow + fleet.compute_fill(own);
        // A site that needs power gives none.
        if self.needed_flow != 0.0 && (flow - self.needed_flow) * self.needed_flow < 0.0 {
            flow = self.needed_flow;
        }
        let flow = envelope.clamp_flow(input.range.clamp(flow));
        curve::set_flow(desired, flow);
        // A command moves energy without using the cap, so the sites that need that take it first.
        for (knot, sign, demand) in [
            (CENTER_KNOT + 1, 1.0, fleet.flows.discharge),
            (CENTER_KNOT - 1, -1.0, fleet.flows.charge),
        ] {
            if sign * self.needed_flow <= 0.0 {
                let scarcity = (demand / envelope.cap.0.max(1) as f64).min(1.0);
                desired[knot] += scarcity * (flow - desired[knot]);
            }
        }
    }

    /// Forces `curve` into the site's envelope, whatever the slew limit is. A power that the inverter cannot leave, as
    /// `range` shows, stays in the curve so that the others cover for it, but is no flow.
    pub(crate) fn limit_curve(&mut self, curve: &mut Curve, range: PowerRange) {
        if let Some(envelope) = self.envelope {
            self.flow = envelope.clamp_flow(curve[CENTER_KNOT]);
            curve::set_flow(curve, self.flow);
            *curve = curve.map(|power| range.clamp(power));
        }
    }

    /// Completes an offer. It has a flow only if [`Self::limit_curve`] has shaped its curve.
    pub(crate) fn declare_flow(
        &mut self,
        now: Instant,
        offer: &mut Offer,
        unit: LaneUnit,
        device: &Device,
    ) {
        let Some(mut envelope) = self.envelope else {
            return;
        };
        let flow = unit.encode(std::mem::take(&mut self.flow));
        let [discharge_lane, charge_lane] = FLOW_LANES;
        (offer.lanes[discharge_lane], offer.lanes[charge_lane]) = (flow.max(0), -flow.min(0));
        // No write changes what the battery delivers for a setpoint of zero.
        envelope.flows = (envelope.flows).max(Flows::from_power(device.predict_power(now, 0.0)));
        offer.envelope = Some(envelope);
    }

    /// Takes the `input` of a site in service, with the distance that it claims. The flow
    /// that tests a suspect reading has no distance.
    pub(crate) fn update_demand(&mut self, input: &BalanceInput, is_suspect: bool) {
        let Some(envelope) = self.envelope else {
            return;
        };
        let safe_distance = input.compute_safe_distance();
        let excess = (input.distance.abs() - safe_distance + STOP_MARGIN_PERCENT).max(0.0);
        let energy_wh = f64::from(self.bias != 0.0) * excess * input.capacity / 100.0;
        // In proportion to their energies, all sites reach the band together, and so use the cap until the end.
        let convert_to_joules = |energy_wh: f64| energy_wh * 100.0 * SECONDS_PER_POINT_AT_1C;
        let horizon_s = convert_to_joules(self.fleet_demand.energy_wh / 2.0)
            / (DEMAND_GAIN * envelope.cap.0.max(1) as f64);
        let max_flow = convert_to_joules(energy_wh) / horizon_s.max(MIN_HORIZON_S);
        self.needed_flow = if is_suspect {
            self.bias
        } else {
            self.bias.clamp(-max_flow, max_flow)
        };
        let needed = Flows::from_power(self.needed_flow);
        let offered = Flows::from_power(self.flow);
        let [start, end] = ROOM_DISTANCES_PERCENT;
        let compute_room = |sign: f64| {
            let weight = (safe_distance + sign * input.distance - start) / (end - start);
            f64::from(input.range.get_limit(sign) > 0.0) * weight.clamp(0.0, 1.0) * input.capacity
        };
        self.own_demand = Demand {
            flows: needed.max(offered.min(self.own_demand.flows)),
            rooms_wh: Flows {
                discharge: compute_room(1.0),
                charge: compute_room(-1.0),
            },
            energy_wh,
        };
    }

    /// Writes the lanes of [`Topic::CIRCULATION`].
    pub(crate) fn write_topic_lanes(
        &mut self,
        now: Instant,
        offer: &mut Offer,
        unit: LaneUnit,
        schedule: &Schedule,
        device: &Device,
    ) {
        let Some(envelope) = self.envelope else {
            return;
        };
        if offer.is_in_service() {
            self.own_demand.encode(&mut offer.lanes, unit);
        }
        let mut leases = schedule.iterate_effective_leases(now);
        let lease_cap = leases.try_fold(Power::ZERO, |highest, lease| match lease.own_hold {
            None if !lease.offer.is_counted() => Some(highest),
            _ => Some(highest.max(lease.offer.envelope?.cap)),
        });
        self.lease_cap = lease_cap.map(|cap| match self.lease_cap {
            Some((previous, since)) if previous <= cap.max(envelope.cap) => (cap, since),
            _ => (cap, now),
        });
        let settling_time = compute_lag_time(device).saturating_add(device.get_stop_time());
        let is_bound = (self.lease_cap)
            .is_some_and(|(cap, since)| cap <= envelope.cap && now - since >= settling_time);
        let is_controlled = !device.has_inherited_power()
            && (device.get_uncontrolled_power(now)).is_none_or(|power| power == 0.0);
        offer.lanes[BOUND_COUNT_LANE] = i32::from(is_bound && is_controlled && self.is_stored);
    }

    /// Returns the powers that a write for `command` may have, with its overdrive and its lead.
    pub(crate) fn compute_write_range(
        &self,
        now: Instant,
        schedule: &Schedule,
        command: Power,
    ) -> PowerRange {
        if self.envelope.is_none() {
            return PowerRange::UNBOUNDED;
        }
        (schedule.iterate_effective_leases(now))
            .map(|lease| lease.compute_permitted_range(command))
            .fold(PowerRange::from_point(0.0), PowerRange::join)
    }
}

/// Returns the time in which the inverter follows a write, without that of its ramp.
fn compute_lag_time(device: &Device) -> Duration {
    MIN_SETTLING_TIME + device.get_delay() * SETTLING_DELAY_COUNT
}

/// Returns the power that the inverter gives up within `duration` of its last write.
pub(crate) fn compute_stoppable_power(device: &Device, duration: Duration) -> f64 {
    let ramp_time = (device.get_revert_window())
        .and_then(|window| duration.checked_sub(window.latest + compute_lag_time(device)));
    (ramp_time.filter(|time| !time.is_zero()))
        .map_or(0.0, |time| device.get_ramp_rate() * time.as_secs_f64())
}

/// Returns the part of a share that the site leaves to the error of its gain.
pub(crate) fn compute_gain_reserve(device: &Device) -> f64 {
    (device.get_profile()).map_or(UNMEASURED_GAIN_RESERVE, |profile| {
        GAIN_RESERVE * f64::from(profile.noise_w > 0.0)
    })
}
