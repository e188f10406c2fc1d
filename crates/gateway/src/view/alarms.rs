//! Turns changes of the status into events.

use crate::api::{Event, EventKind, Status};
use crate::quantity::format_quantity;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// The time that the fleet has to reach a setpoint. A shorter shortfall is a normal transient.
const SHORTFALL_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Alarms {
    commanded_w: Option<i64>,
    revision: Option<u64>,
    is_stale: bool,
    has_lost_command: bool,
    shortfall_since: Option<Instant>,
    pub is_shortfall_persistent: bool,
}

impl Alarms {
    pub fn detect_events(
        &mut self,
        now: Instant,
        status: &Status,
        total_rating: Power,
    ) -> Vec<Event> {
        let mut events = Vec::new();
        let mut add_event = |kind, message| {
            events.push(Event {
                time_ms: status.fleet_time_ms,
                kind,
                message,
                site_ids: Vec::new(),
            })
        };
        let revision = status.manifest_revision;
        match self.revision.replace(revision) {
            None => add_event(
                EventKind::GatewayStarted,
                format!(
                    "Gateway {} started with manifest revision {revision}",
                    status.gateway
                ),
            ),
            Some(previous) if previous != revision => add_event(
                EventKind::ManifestChanged,
                format!("Manifest revision {revision} applied"),
            ),
            Some(_) => {}
        }
        let command = format_quantity(status.commanded_w, "W");
        if replace_value(
            &mut self.commanded_w,
            status.setpoint.as_ref().map(|_| status.commanded_w),
        ) {
            match self.commanded_w {
                Some(_) => add_event(EventKind::SetpointChanged, format!("Setpoint {command}")),
                None => add_event(EventKind::SetpointExpired, "The setpoint expired".into()),
            }
        }
        if replace_value(
            &mut self.is_stale,
            status.age_s.is_some() && !status.is_fresh,
        ) {
            match self.is_stale {
                true => add_event(
                    EventKind::FiguresStale,
                    "No fresh figures from the mesh".into(),
                ),
                false => add_event(EventKind::FiguresFresh, "Figures are fresh again".into()),
            }
        }
        let Some(shortfall_w) = status.shortfall_w.filter(|_| status.is_fresh) else {
            return events;
        };
        if replace_value(&mut self.has_lost_command, !status.holds_command) {
            let gateways = status.reachable_gateways.join(", ");
            match self.has_lost_command {
                true => add_event(
                    EventKind::CommandLost,
                    format!("No gateway majority; reachable: {gateways}"),
                ),
                false => add_event(
                    EventKind::CommandHeld,
                    format!("Gateway majority; reachable: {gateways}"),
                ),
            }
        }
        let tolerance_w = (status.commanded_w.abs() / 100).max(total_rating.0 / 10_000);
        self.shortfall_since =
            (shortfall_w.abs() > tolerance_w).then(|| self.shortfall_since.unwrap_or(now));
        if replace_value(
            &mut self.is_shortfall_persistent,
            self.shortfall_since
                .is_some_and(|since| now - since >= SHORTFALL_DELAY),
        ) {
            let shortfall = format_quantity(shortfall_w, "W");
            match self.is_shortfall_persistent {
                true => add_event(
                    EventKind::ShortfallStarted,
                    format!("Shortfall for {SHORTFALL_DELAY:?}: {shortfall} of {command}"),
                ),
                false => add_event(
                    EventKind::ShortfallEnded,
                    "Delivered power matches the command again".into(),
                ),
            }
        }
        events
    }
}

/// Returns whether the value has changed.
fn replace_value<T: Copy + PartialEq>(target: &mut T, value: T) -> bool {
    std::mem::replace(target, value) != value
}

#[cfg(test)]
mod tests {
    use super::*;
    use EventKind::*;

    #[test]
    fn each_transition_gives_one_event() {
        let (mut alarms, start) = (Alarms::default(), Instant(0));
        for (time_s, is_fresh, holds_command, shortfall_w, expected_kinds) in [
            (0, true, true, 0, &[GatewayStarted][..]),
            (1, true, true, 5_000, &[]),
            (5, true, true, 100, &[]),
            (6, true, false, 5_000, &[CommandLost]),
            (15, true, false, 5_000, &[]),
            (16, true, false, 5_000, &[ShortfallStarted]),
            (17, false, false, 5_000, &[FiguresStale]),
            (
                18,
                true,
                true,
                0,
                &[FiguresFresh, CommandHeld, ShortfallEnded],
            ),
        ] {
            let status = Status {
                is_fresh,
                holds_command,
                age_s: Some(0.5),
                shortfall_w: Some(shortfall_w),
                ..Status::default()
            };
            let events = alarms.detect_events(
                start + Duration::from_secs(time_s),
                &status,
                Power(1_000_000),
            );
            let kinds: Vec<_> = events.iter().map(|event| event.kind).collect();
            assert_eq!(kinds, expected_kinds, "at {time_s} s");
        }
    }
}
