//! The part of the zones' limits that the epochs carry: announcements void old envelopes, and name the zones to sum.

use crate::command::Command;
use nexbridge_dispatch::{Controller, Topic, ZoneLimiter};
use nexbridge_types::zone::{ZoneGrant, ZoneQuery, ZoneSchedule};
use nexbridge_types::{Instant, NodeManifest};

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
    pub fn handle_zone_query(&mut self, query: Option<&ZoneQuery>) {
        match (query, &mut self.controller) {
            // A site whose manifest lacks the zones gets no grant, and so stops once a plan is required.
            (Some(query), _) => (self.enable_zone_limiter(true).into_iter())
                .for_each(|limiter| limiter.handle_query(query)),
            (None, Some(controller)) if !self.has_zones => controller.set_zone_limiter(None),
            (None, _) => {}
        }
    }
}
