//! The part of the zones' limits that the epochs carry: announcements void old envelopes, and name the zones to sum.

use crate::command::Command;
use nexbridge_dispatch::{Controller, FleetTotals, Offer, Topic, ZoneLimiter};
use nexbridge_types::zone::{ZoneGrant, ZoneQuery, ZoneSchedule};
use nexbridge_types::{GatewaySet, Instant, NodeId, NodeManifest};

/// What a gateway states about the zones in its announcements.
#[derive(Default)]
pub struct ZoneAnnouncer {
    pub schedule: ZoneSchedule,
    /// The index of the next of the schedule's `reported_ids`.
    next_index: usize,
}

impl ZoneAnnouncer {
    pub fn build_query(&mut self, now: Instant, topic: Topic) -> ZoneQuery {
        let mut query = ZoneQuery {
            required_version: self.schedule.required_version,
            is_suspended: now >= self.schedule.valid_until,
            zone_ids: Default::default(),
        };
        let ids = &self.schedule.reported_ids;
        if topic == Topic::ZONES && now < self.schedule.valid_until {
            for zone_id in query.zone_ids.iter_mut().take(ids.len()) {
                self.next_index %= ids.len();
                *zone_id = Some(ids[self.next_index]);
                self.next_index += 1;
            }
        }
        query
    }

    /// Completes the `offer` of the node `id` for an epoch with `topic` and `query`.
    pub fn complete_offer(
        &self,
        offer: &mut Offer,
        id: NodeId,
        (topic, query): (Topic, Option<&ZoneQuery>),
    ) {
        if self.schedule.is_synced
            && topic == Topic::ZONES
            && query.is_some_and(|query| query.is_suspended)
        {
            offer.write_synced_gateway(GatewaySet::from_iter([id]));
        }
    }

    /// Withholds the zones' powers from the `totals` of an own epoch with `query`, if sites have failed since those
    /// zones were selected.
    pub fn redact_totals(&self, totals: &mut FleetTotals, query: Option<&ZoneQuery>) {
        let schedule = &self.schedule;
        let mut ids = query.iter().flat_map(|query| query.zone_ids).flatten();
        if ids.any(|id| {
            totals.get_site_count() < schedule.min_site_count
                || schedule.reported_ids.binary_search(&id).is_err()
        }) {
            totals.withhold_zone_powers();
        }
    }
}

impl Command {
    /// Takes the node's first manifest, and with `is_running` each later one.
    pub fn apply_zone_membership(&mut self, manifest: &NodeManifest, is_running: bool) {
        self.has_zones = manifest.parameters.has_zones;
        if self.has_zones {
            self.enable_zone_limiter(is_running || manifest.member.zone.id.is_none());
        }
    }

    fn enable_zone_limiter(&mut self, is_unlimited: bool) -> Option<&mut ZoneLimiter> {
        let controller = self.controller.as_mut()?;
        if controller.get_zone_limiter_mut().is_none() {
            controller.set_zone_limiter(Some(ZoneLimiter::new(is_unlimited)));
        }
        controller.get_zone_limiter_mut()
    }

    pub fn handle_zone_grant(&mut self, now: Instant, grant: ZoneGrant) {
        if let Some(limiter) = (self.controller.as_mut()).and_then(Controller::get_zone_limiter_mut)
        {
            limiter.handle_grant(grant);
            self.request_write(now);
        }
    }

    /// Takes each announcement that gives or extends a lease with the gateway majority.
    pub fn handle_zone_query(&mut self, announced_at: Instant, query: Option<&ZoneQuery>) {
        match (query, &mut self.controller) {
            // A site whose manifest lacks the zones gets no grant, and so stops once a plan is required.
            (Some(query), _) => (self.enable_zone_limiter(true).into_iter())
                .for_each(|limiter| limiter.handle_query(announced_at, query)),
            (None, Some(controller)) if !self.has_zones => controller.set_zone_limiter(None),
            (None, _) => {}
        }
    }
}
