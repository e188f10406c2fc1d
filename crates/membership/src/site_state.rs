//! The state that a site reports about itself, and since when it has had it.

use crate::collector::SERVICE_SAMPLE_PERIOD_MS;
use crate::message::SiteState;
use nexbridge_types::{FleetTime, Instant, RoundReport};
use std::time::Duration;

/// From the start of a drain, a site notifies its neighbors in every round for this time, which no drain exceeds.
/// A single notice at the drain's end would show the site's power to a wiretap.
const DRAIN_NOTICE_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SiteStateTracker {
    /// The fleet time of the newest round that had one, and when it arrived.
    clock: Option<(FleetTime, Instant)>,
    is_in_service: bool,
    has_reading: bool,
    /// Whether the battery was idle at its newest reading, and has not been dispatched since.
    is_idle: bool,
    has_had_watchdog: bool,
    /// As of the newest reading.
    is_under_local_control: bool,
    /// Whether the battery has no watchdog, and is under local control or has had none in this process.
    is_uncontrolled: bool,
    drain_started_at: Option<Instant>,
    service_changed_at: Option<Instant>,
}

impl SiteStateTracker {
    /// Returns whether the neighbors are due a notice.
    pub fn handle_round(&mut self, now: Instant, report: &RoundReport) -> bool {
        self.clock = report.fleet_time.map(|time| (time, now)).or(self.clock);
        if self.is_in_service != report.is_in_service || self.service_changed_at.is_none() {
            (self.is_in_service, self.service_changed_at) = (report.is_in_service, Some(now));
        }
        self.is_drain_recent(now)
    }

    fn is_drain_recent(&self, now: Instant) -> bool {
        (self.drain_started_at).is_some_and(|start| now - start < DRAIN_NOTICE_DURATION)
    }

    /// Returns whether the neighbors are due a notice. The loss of a watchdog changes no round's totals, so the
    /// gateways may not learn of it before the site stops.
    ///
    /// The charge level decides when a battery that ignores its setpoint loses its watchdog, and when one that has
    /// inherited power enters service, so neither may cause a notice. `has_watchdog` is `None` before the first reading.
    pub fn update_watchdog(&mut self, now: Instant, has_watchdog: Option<bool>) -> bool {
        self.has_had_watchdog |= has_watchdog == Some(true);
        let is_uncontrolled =
            has_watchdog == Some(false) && (self.is_under_local_control || !self.has_had_watchdog);
        std::mem::replace(&mut self.is_uncontrolled, is_uncontrolled) != is_uncontrolled
            && !self.is_drain_recent(now)
    }

    pub fn set_local_control(&mut self, is_under_local_control: bool) {
        self.is_under_local_control = is_under_local_control;
    }

    pub fn handle_poll(&mut self, has_reading: bool) {
        self.has_reading = has_reading;
    }

    /// Returns whether the neighbors are due a notice.
    pub fn update_drain(&mut self, now: Instant, is_drained: bool, is_idle: bool) -> bool {
        // An owner may switch off a drained battery.
        self.is_idle = is_idle || (self.is_idle && is_drained && !self.has_reading);
        let has_changed = self.drain_started_at.is_some() != is_drained;
        if has_changed {
            self.drain_started_at = is_drained.then_some(now);
            self.service_changed_at = Some(now);
        }
        has_changed
    }

    /// Returns the state, and its start as in `SiteReport::since_s`.
    pub fn get_state(&self) -> (SiteState, u32) {
        let state = match (self.drain_started_at.is_some(), self.is_in_service) {
            (false, true) => SiteState::InService,
            (true, true) => SiteState::Draining,
            (true, false) if self.has_reading || self.is_idle => SiteState::Drained,
            (true, false) => SiteState::UnmeteredDrained,
            (false, false) if self.has_reading => SiteState::OutOfService,
            (false, false) => SiteState::Unmetered,
        };
        let since_s = match (self.drain_started_at, self.service_changed_at) {
            (Some(time), _) => self.convert_time(time, 1_000),
            (None, Some(time)) => self.convert_time(time, SERVICE_SAMPLE_PERIOD_MS),
            (None, None) => 0,
        };
        (state, since_s)
    }

    pub fn get_offline_state(&self) -> SiteState {
        match self.drain_started_at {
            Some(_) if self.is_idle => SiteState::OfflineDrained,
            _ if self.is_uncontrolled => SiteState::OfflineUncontrolled,
            None => SiteState::Offline,
            Some(_) => SiteState::OfflineDraining,
        }
    }

    /// Returns `time` as in `SiteReport::since_s`, rounded up to a multiple of `step_ms`.
    pub fn convert_time(&self, time: Instant, step_ms: u64) -> u32 {
        self.clock.map_or(0, |(fleet_time, read_at)| {
            let time_ms =
                (fleet_time.0).saturating_add_signed((time.0 as i64 - read_at.0 as i64) / 1000);
            u32::try_from(time_ms.div_ceil(step_ms) * (step_ms / 1000)).unwrap_or(0)
        })
    }
}
