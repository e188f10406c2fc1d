//! Keeps a site within its envelope, which is its share of the limits of its zones. `journal/zones.md` has the reasoning.
//!
//! Offers use the newest envelope, so the clearing gives the rest of the command to the other sites. Writes may use an
//! earlier one until an announcement voids it, which leaves the others time to take over.

use crate::circulation::{compute_gain_reserve, compute_stoppable_power};
use crate::device::Device;
use crate::limits::PowerRange;
use crate::offer::*;
use nexbridge_types::zone::{MAX_STOP_TIME, MAX_SYNC_AGE, ZoneGrant, ZoneId, ZoneQuery, ZoneSums};
use nexbridge_types::{GatewaySet, Instant, Power};
use std::collections::VecDeque;

/// Gateways void a plan within seconds of the next.
const MAX_GRANT_COUNT: usize = 16;
/// Commissioning measures an inverter's offset to within this share of the noise of one reading.
const OFFSET_NOISE_SHARE: f64 = 0.5;

/// Replaces the zones' powers in a result. No sum of powers reaches it, by the choice of the [`LaneUnit`].
pub const WITHHELD_LANE_VALUE: i32 = i32::MIN;

/// What a site knows of its envelopes, while the fleet has zones.
pub struct ZoneLimiter {
    /// Oldest first, and never empty. Only the newest may be void.
    grants: VecDeque<ZoneGrant>,
    /// The envelopes of earlier plans are void.
    required_version: u64,
    /// Whether the newest announcement of a gateway majority permits no envelope.
    is_suspended: bool,
    /// When a gateway majority last permitted a plan that this process had.
    synced_at: Option<Instant>,
}

impl ZoneLimiter {
    /// Until the first plan, the site delivers nothing or, if it `is_unlimited` so far, as before.
    pub fn new(is_unlimited: bool) -> Self {
        let grant = ZoneGrant {
            version: 0,
            envelope: (!is_unlimited).then_some([Power::ZERO; 2]),
            path: Vec::new(),
        };
        Self {
            grants: VecDeque::from([grant]),
            required_version: 0,
            is_suspended: false,
            synced_at: None,
        }
    }

    pub fn handle_grant(&mut self, grant: ZoneGrant) {
        if grant.version > self.get_newest_grant().version {
            self.grants.push_back(grant);
            self.remove_void_grants();
        }
    }

    /// Takes each announcement that gives a lease with the gateway majority.
    pub fn handle_query(&mut self, announced_at: Instant, query: &ZoneQuery) {
        self.required_version = self.required_version.max(query.required_version);
        self.is_suspended = query.is_suspended;
        if !query.is_suspended && self.get_newest_grant().version >= self.required_version {
            self.synced_at = self.synced_at.max(Some(announced_at));
        }
        self.remove_void_grants();
    }

    fn remove_void_grants(&mut self) {
        let void_count =
            (self.grants).partition_point(|grant| grant.version < self.required_version);
        let excess_count = self.grants.len().saturating_sub(MAX_GRANT_COUNT);
        (self.grants).drain(..void_count.max(excess_count).min(self.grants.len() - 1));
    }

    fn get_newest_grant(&self) -> &ZoneGrant {
        self.grants.back().expect("there is always a grant")
    }

    fn compute_range(&self, grant: &ZoneGrant, device: &Device) -> PowerRange {
        if self.is_suspended || grant.version < self.required_version {
            return PowerRange::from_point(0.0);
        }
        let Some(envelope) = grant.envelope else {
            return PowerRange::UNBOUNDED;
        };
        // A step across the whole envelope overshoots by twice the share of one from 0 W.
        let overshoot = (device.get_profile()).and_then(|profile| profile.overshoot);
        let usable_share = (1.0 - compute_gain_reserve(device))
            / (1.0 + 2.0 * overshoot.map_or(0.0, |overshoot| overshoot.share));
        let offset_error =
            (device.get_profile()).map_or(0.0, |profile| OFFSET_NOISE_SHARE * profile.noise_w);
        let max_power = compute_stoppable_power(device, MAX_STOP_TIME);
        let [export, import] = envelope
            .map(|power| (usable_share * power.0 as f64 - offset_error).clamp(0.0, max_power));
        PowerRange {
            lowest: -import,
            highest: export,
        }
    }

    pub(crate) fn compute_offer_range(&self, device: &Device) -> PowerRange {
        self.compute_range(self.get_newest_grant(), device)
    }

    pub(crate) fn compute_write_range(&self, device: &Device) -> PowerRange {
        let ranges = (self.grants.iter()).map(|grant| self.compute_range(grant, device));
        ranges.fold(PowerRange::from_point(0.0), PowerRange::join)
    }

    /// Writes the lanes of [`crate::Topic::ZONES`] into an `offer` that has all others. `distance` is from the mean.
    pub(crate) fn write_topic_lanes(
        &self,
        now: Instant,
        offer: &mut Offer,
        query: &ZoneQuery,
        distance: f64,
        device: &Device,
    ) {
        let path = &self.get_newest_grant().path;
        for (lane, id) in ZONE_POWER_LANES.into_iter().zip(query.zone_ids) {
            let is_member = id.is_some_and(|id: ZoneId| path.contains(&id));
            offer.lanes[lane] = i32::from(is_member) * offer.lanes[METERED_POWER_LANE];
        }
        if query.is_suspended {
            offer.lanes[SYNCED_COUNT_LANE] = self.synced_at.is_some().into();
            offer.lanes[RECENT_COUNT_LANE] = (self
                .synced_at
                .is_some_and(|time| now <= time + MAX_SYNC_AGE))
            .into();
            let has_zone = self.get_newest_grant().envelope.is_some();
            offer.lanes[IDLE_COUNT_LANE] = (!has_zone || device.is_idle(now)).into();
        }
        let nameplate = device.get_nameplate();
        let rating = if distance > 0.0 {
            nameplate.max_discharge
        } else {
            nameplate.max_charge
        };
        let is_restricted = self.compute_offer_range(device).get_limit(distance) < rating.0 as f64;
        offer.lanes[RESTRICTED_COUNT_LANE] =
            i32::from(is_restricted) * offer.lanes[UNBALANCED_COUNT_LANE];
    }
}

impl Offer {
    /// Completes the offer of the `gateway` for an epoch with [`crate::Topic::ZONES`] whose query is suspended.
    pub fn write_synced_gateway(&mut self, gateway: GatewaySet) {
        self.lanes[SYNCED_GATEWAY_LANE] = gateway.0.into();
    }
}

impl FleetTotals {
    /// Keeps the zones' powers of an epoch with [`crate::Topic::ZONES`] from all nodes that get its result.
    pub fn withhold_zone_powers(&mut self) {
        for lane in ZONE_POWER_LANES {
            self.lanes[lane] = WITHHELD_LANE_VALUE;
        }
    }

    pub(crate) fn build_zone_sums(&self) -> Option<ZoneSums> {
        (self.topic == crate::Topic::ZONES).then(|| ZoneSums {
            powers: (self.lanes[ZONE_POWER_LANES[0]] != WITHHELD_LANE_VALUE)
                .then(|| ZONE_POWER_LANES.map(|lane| Power(self.unit.decode(self.lanes[lane])))),
            synced_site_count: self.lanes[SYNCED_COUNT_LANE].max(0) as u32,
            recent_site_count: self.lanes[RECENT_COUNT_LANE].max(0) as u32,
            idle_site_count: self.lanes[IDLE_COUNT_LANE].max(0) as u32,
            synced_gateways: GatewaySet(self.lanes[SYNCED_GATEWAY_LANE] as u16),
            restricted_site_count: self.lanes[RESTRICTED_COUNT_LANE].max(0) as u32,
        })
    }
}
