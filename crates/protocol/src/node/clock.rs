//! The node's mesh time and fleet time.

use super::Node;
use crate::{ClockReading, ClockVote, SavedClock, StatedTime};
use nexbridge_dispatch::Controller;
use nexbridge_types::{FleetTime, Instant, MeshTime, ServiceEvent};

impl Node {
    /// Returns the mesh time and its offset from the fleet time.
    pub fn get_stated_time(&self, now: Instant) -> Option<StatedTime> {
        self.rounds.clock.get_stated_time(now)
    }

    pub fn get_mesh_time(&self, now: Instant) -> Option<MeshTime> {
        self.rounds.clock.get_time(now)
    }

    /// It is only an estimate unless [`Self::get_anchored_time`] returns it too.
    pub fn get_fleet_time(&self, now: Instant) -> Option<FleetTime> {
        self.get_stated_time(now).map(StatedTime::to_fleet_time)
    }

    /// Returns the fleet time if agreeing clocks or the operator have anchored it.
    pub fn get_anchored_time(&self, now: Instant) -> Option<FleetTime> {
        self.get_stated_time(now)?.to_anchored_time()
    }

    /// For a gateway.
    pub fn count_clock_votes(&self, now: Instant) -> ClockVote {
        self.rounds.clock.count_votes(now)
    }

    /// Gives a gateway the operator's statement that `fleet_time` is the UTC of `time`, a recent mesh time. It takes effect
    /// with the next announcement, if this gateway is the initiator or has a link to it.
    pub fn set_anchor(&mut self, time: MeshTime, fleet_time: FleetTime) {
        self.rounds.clock.propose_anchor(time, fleet_time);
    }

    /// Takes what an earlier process stored for [`Self::handle_clock_reading`], before the first call of it.
    /// A node saves its clock once it has a mesh time, so the saved clock also shows that it has run before.
    pub fn restore_clock(&mut self, saved: SavedClock) {
        self.rounds.clock.restore(saved);
        (self.command.controller.iter_mut()).for_each(Controller::handle_restart);
    }

    /// Call it at the start and then about once a second, and store what it returns.
    pub fn handle_clock_reading(
        &mut self,
        now: Instant,
        reading: ClockReading,
    ) -> Option<SavedClock> {
        let has_most_sites = (self.command.get_newest_lease())
            .is_some_and(|lease| lease.counts_most_sites(&self.manifest.parameters));
        let saved = (self.rounds).handle_clock_reading(now, reading, has_most_sites);
        self.review_setpoint(now);
        if !self.command.has_recent_round(now)
            && !self.rounds.clock.lacks_anchor()
            && let Some(time) = self.rounds.clock.report_time(now)
        {
            (self.events).push_back((None, ServiceEvent::TimeEstimate(time)));
        }
        saved
    }
}
