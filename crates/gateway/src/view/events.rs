//! Turns changes of the status into events.

use crate::api::{Event, EventKind, Status};
use crate::quantity::format_quantity;
use nexbridge_types::{FleetParameters, Instant, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// The time that the fleet has to reach a setpoint. A shorter shortfall is a normal transient.
const SHORTFALL_DELAY: Duration = Duration::from_secs(10);
/// Gateways that start together do not report each other as lost.
const GATEWAY_LOSS_DELAY: Duration = Duration::from_secs(3);
/// Over the root of the site count, the share of the fleet's rating that the meters' noise explains.
const METER_NOISE_SHARE: f64 = 0.003;
const MIN_TOLERANCE_SHARE: f64 = 0.0001;

struct Absence {
    since: Instant,
    is_reported: bool,
}

#[derive(Default)]
pub(super) struct EventDetector {
    /// `None` without an unexpired setpoint.
    commanded_w: Option<i64>,
    /// The command when the shortfall became persistent.
    unmet_command_w: i64,
    revision: Option<u64>,
    is_stopped: bool,
    is_stale: bool,
    /// `None` before the first fresh figures.
    holds_command: Option<bool>,
    absent_gateways: BTreeMap<String, Absence>,
    shortfall_since: Option<Instant>,
    pub is_shortfall_persistent: bool,
    changes: Vec<(EventKind, String)>,
}

impl EventDetector {
    pub fn detect_events(
        &mut self,
        now: Instant,
        status: &Status,
        parameters: &FleetParameters,
    ) -> Vec<Event> {
        self.detect_revision(status);
        self.detect_command(status);
        self.detect_staleness(status);
        if status.is_fresh {
            self.detect_gateways(now, status, parameters);
            self.detect_majority(status);
            self.detect_shortfall(now, status, parameters);
        }
        let events = self.changes.drain(..).map(|(kind, message)| Event {
            time_ms: status.fleet_time_ms,
            kind,
            message,
            site_ids: Vec::new(),
        });
        events.collect()
    }

    fn add_event(&mut self, kind: EventKind, message: impl Into<String>) {
        self.changes.push((kind, message.into()));
    }

    fn detect_revision(&mut self, status: &Status) {
        let (gateway, revision) = (&status.gateway, status.manifest_revision);
        match self.revision.replace(revision) {
            None => self.add_event(
                EventKind::GatewayStarted,
                format!("Gateway {gateway} started with manifest revision {revision}"),
            ),
            Some(previous) if previous != revision => self.add_event(
                EventKind::ManifestChanged,
                format!("Manifest revision {revision} applied"),
            ),
            Some(_) => {}
        }
    }

    fn detect_command(&mut self, status: &Status) {
        if replace_value(&mut self.is_stopped, status.stop.is_some()) {
            match &status.stop {
                Some(stop) => self.add_event(
                    EventKind::Stopped,
                    format!("Stopped with the key {:.8}", stop.operator_key),
                ),
                None => self.add_event(EventKind::Released, "The stop was released"),
            }
        }
        let commanded_w = status.setpoint.as_ref().map(|_| status.commanded_w);
        if replace_value(&mut self.commanded_w, commanded_w) {
            match commanded_w {
                Some(power_w) => self.add_event(
                    EventKind::SetpointChanged,
                    format!("Setpoint {}", format_quantity(power_w, "W")),
                ),
                None if self.is_stopped => {}
                None => self.add_event(EventKind::SetpointExpired, "The setpoint expired"),
            }
        }
    }

    fn detect_staleness(&mut self, status: &Status) {
        if replace_value(
            &mut self.is_stale,
            status.age_s.is_some() && !status.is_fresh,
        ) {
            if self.is_stale {
                self.add_event(EventKind::FiguresStale, "No fresh figures from the mesh");
            } else {
                self.add_event(EventKind::FiguresFresh, "Figures are fresh again");
            }
        }
    }

    fn detect_gateways(&mut self, now: Instant, status: &Status, parameters: &FleetParameters) {
        for index in parameters.gateways.iterate_indexes() {
            let name = NodeId::from_gateway_index(index).to_string();
            if status.reachable_gateways.contains(&name) {
                if (self.absent_gateways.remove(&name)).is_some_and(|absence| absence.is_reported) {
                    let message = format!("Gateway {name} is reachable again");
                    self.add_event(EventKind::GatewayReachable, message);
                }
                continue;
            }
            let absence = (self.absent_gateways.entry(name.clone())).or_insert(Absence {
                since: now,
                is_reported: false,
            });
            if now - absence.since >= GATEWAY_LOSS_DELAY
                && replace_value(&mut absence.is_reported, true)
            {
                let message = format!("Gateway {name} is unreachable");
                self.add_event(EventKind::GatewayUnreachable, message);
            }
        }
    }

    /// A gateway that starts reports the majority too, once it reaches sites. That marks the fleet's
    /// recovery from a restart.
    fn detect_majority(&mut self, status: &Status) {
        let site_count = status.reachable_site_count.unwrap_or(0);
        let is_starting = self.holds_command.is_none() && !(status.holds_command && site_count > 0);
        if is_starting || !replace_value(&mut self.holds_command, Some(status.holds_command)) {
            return;
        }
        let gateways = status.reachable_gateways.join(", ");
        if status.holds_command {
            let message = format!("The fleet follows commands; reachable gateways: {gateways}");
            self.add_event(EventKind::CommandHeld, message);
        } else {
            let message = format!("No gateway majority; reachable gateways: {gateways}");
            self.add_event(EventKind::CommandLost, message);
        }
    }

    fn detect_shortfall(&mut self, now: Instant, status: &Status, parameters: &FleetParameters) {
        let Some((shortfall_w, delivered_w)) = status.shortfall_w.zip(status.delivered_w) else {
            return;
        };
        let command_w = shortfall_w + delivered_w;
        let noise_share = METER_NOISE_SHARE / f64::from(parameters.site_count.max(1)).sqrt();
        let floor_w = parameters.total_rating.0 as f64 * noise_share.max(MIN_TOLERANCE_SHARE);
        if shortfall_w.abs() > (command_w.abs() / 100).max(floor_w as i64) {
            self.shortfall_since.get_or_insert(now);
        } else {
            self.shortfall_since = None;
        }
        let is_persistent =
            (self.shortfall_since).is_some_and(|since| now - since >= SHORTFALL_DELAY);
        if !replace_value(&mut self.is_shortfall_persistent, is_persistent) {
            return;
        }
        if is_persistent {
            self.unmet_command_w = command_w;
        }
        let unmet_command = format_quantity(self.unmet_command_w, "W");
        if is_persistent {
            let shortfall = format_quantity(shortfall_w, "W");
            let message =
                format!("Shortfall for {SHORTFALL_DELAY:?}: {shortfall} of {unmet_command}");
            self.add_event(EventKind::ShortfallStarted, message);
        } else if command_w == self.unmet_command_w {
            self.add_event(
                EventKind::ShortfallEnded,
                "Delivered power matches the command again",
            );
        } else {
            let message = format!("The command of {unmet_command} ended without being met");
            self.add_event(EventKind::ShortfallEnded, message);
        }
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
    use nexbridge_types::{GatewaySet, Power};

    fn detect_events(
        detector: &mut EventDetector,
        time_s: u64,
        gateway_count: usize,
        (commanded_w, delivered_w): (i64, i64),
    ) -> Vec<Event> {
        let status = Status {
            is_fresh: gateway_count > 0,
            holds_command: gateway_count > 1,
            reachable_gateways: (0..gateway_count)
                .map(|index| format!("g{index}"))
                .collect(),
            reachable_site_count: Some(9),
            age_s: Some(0.5),
            delivered_w: Some(delivered_w),
            shortfall_w: Some(commanded_w - delivered_w),
            ..Status::default()
        };
        let parameters = FleetParameters {
            gateways: GatewaySet(0b111),
            site_count: 9,
            total_rating: Power(1_000_000),
            ..FleetParameters::default()
        };
        detector.detect_events(Instant(time_s * 1_000_000), &status, &parameters)
    }

    #[test]
    fn each_transition_gives_one_event() {
        let mut detector = EventDetector::default();
        for (time_s, gateway_count, delivered_w, expected_kinds) in [
            (0, 1, 5_000, &[GatewayStarted][..]),
            (1, 3, 0, &[CommandHeld]),
            (2, 2, 4_000, &[]),
            (5, 2, 4_000, &[GatewayUnreachable]),
            (6, 1, 0, &[CommandLost]),
            (15, 1, 0, &[GatewayUnreachable]),
            (16, 1, 0, &[ShortfallStarted]),
            (17, 0, 0, &[FiguresStale]),
            (18, 2, 0, &[FiguresFresh, GatewayReachable, CommandHeld]),
            (19, 3, 5_000, &[GatewayReachable, ShortfallEnded]),
        ] {
            let events = detect_events(&mut detector, time_s, gateway_count, (5_000, delivered_w));
            let kinds: Vec<_> = events.iter().map(|event| event.kind).collect();
            assert_eq!(kinds, expected_kinds, "at {time_s} s");
        }
    }

    #[test]
    fn end_of_an_unmet_command_is_no_recovery() {
        for (powers_w, expected_message) in [
            ((0, 0), "The command of 5 kW ended without being met"),
            ((5_000, 5_000), "Delivered power matches the command again"),
        ] {
            let mut detector = EventDetector::default();
            detect_events(&mut detector, 0, 3, (5_000, 0));
            detect_events(&mut detector, 10, 3, (5_000, 0));
            detect_events(&mut detector, 11, 3, (powers_w.0, 2_000));
            let events = detect_events(&mut detector, 12, 3, powers_w);
            assert_eq!(events[0].message, expected_message);
        }
    }
}
