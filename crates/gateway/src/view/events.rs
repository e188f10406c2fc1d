//! Turns changes of the status into events.

use super::baseline::BaselineLog;
use super::limits::LimitLog;
use super::shortfall::{MeasuredCommand, ShortfallTimer, Tolerance};
use super::shortfall_log::ShortfallLog;
use nexbridge_api::quantity::{format_quantity, format_time};
use nexbridge_api::{Control, Event, EventKind, Status};
use nexbridge_commands::MAX_COMMAND_AGE;
use nexbridge_commands::{HeldStop, OrderId, StopSummary};
use nexbridge_types::{FleetParameters, FleetTime, Instant, NodeId, Power};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// Gateways that start together do not report each other as lost.
const GATEWAY_LOSS_DELAY: Duration = Duration::from_secs(3);
/// Over 10 s of commands at the highest admitted rate.
const MAX_PENDING_EVENT_COUNT: usize = 1_024;
/// A smaller step of the fleet time is a correction of the delay estimate.
const MAX_SILENT_STEP_MS: u64 = 2_000;

struct Absence {
    since: Instant,
    is_reported: bool,
}

#[derive(Default)]
pub(super) struct EventDetector {
    /// The power of the setpoint that the events list as in force with whether it is an offset, and its expiry.
    setpoint: Option<((Power, bool), FleetTime)>,
    revision: Option<u64>,
    /// The stop that the events list as in force, and when it was listed.
    stop_id: Option<OrderId>,
    stopped_at: FleetTime,
    is_stale: bool,
    /// `None` until the gateway has held the command.
    control: Option<Control>,
    /// The newest anchored fleet time, and when it was read.
    anchored_time: Option<(Instant, FleetTime)>,
    /// `None` before the first fresh figures.
    holds_command: Option<bool>,
    absent_gateways: BTreeMap<String, Absence>,
    pub shortfall: ShortfallTimer,
    shortfall_log: ShortfallLog,
    limit_log: LimitLog,
    baseline_log: BaselineLog,
    /// The time of the newest status.
    time: FleetTime,
    pending_events: Vec<Event>,
}

impl EventDetector {
    pub fn detect_events(
        &mut self,
        now: Instant,
        status: &Status,
        parameters: &FleetParameters,
        tolerance: Tolerance,
    ) -> Vec<Event> {
        self.time = FleetTime(status.fleet_time_ms);
        self.detect_revision(status);
        self.detect_time_step(now, status);
        for (kind, message) in self.limit_log.add_status(now, status) {
            self.add_event(kind, message);
        }
        if let Some(message) = self.baseline_log.add_status(status) {
            self.add_event(EventKind::BaselineChanged, message);
        }
        if status.is_fresh {
            if replace_value(&mut self.is_stale, false) {
                self.add_event(EventKind::FiguresFresh, "Figures are fresh again");
            }
            self.detect_gateways(now, status, parameters);
            self.detect_majority(status);
            self.detect_control(status);
            self.detect_shortfall(now, status, tolerance);
        }
        std::mem::take(&mut self.pending_events)
    }

    fn add_event(&mut self, kind: EventKind, message: impl Into<String>) {
        self.add_event_at(self.time, kind, message);
    }

    fn add_event_at(&mut self, time: FleetTime, kind: EventKind, message: impl Into<String>) {
        if self.pending_events.len() < MAX_PENDING_EVENT_COUNT {
            self.pending_events.push(Event {
                time_ms: time.0,
                kind,
                message: message.into(),
                site_ids: Vec::new(),
            });
        }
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

    /// Takes the newest stop of a process whose stored events end with a stop. Without one, its release is not listed yet.
    pub fn restore_stop(&mut self, stop: Option<&HeldStop>) {
        self.stop_id = Some(stop.map_or(OrderId([0; 16]), |stop| stop.id));
        self.stopped_at = stop.map(|stop| stop.accepted_at).unwrap_or_default();
    }

    /// Takes the node's orders at `time`. One that arrives late, as at a returning gateway, keeps its own time.
    pub fn handle_stops(&mut self, time: FleetTime, stops: &StopSummary, released_at: FleetTime) {
        let stop = stops.find_newest_stop();
        if !replace_value(&mut self.stop_id, stop.map(|stop| stop.id)) {
            return;
        }
        // A stop that a release has not seen takes effect only now.
        let given_at = match stop {
            Some(stop) => Some(stop.accepted_at).filter(|time| *time > released_at),
            None => Some(released_at).filter(|time| *time > self.stopped_at),
        };
        let time = given_at
            .filter(|given_at| {
                time.0.saturating_sub(given_at.0) > MAX_COMMAND_AGE.as_millis() as u64
            })
            .unwrap_or(time);
        if let Some(stop) = stop {
            self.stopped_at = time;
            self.setpoint.take_if(|(_, expires_at)| time < *expires_at);
            let message = format!(
                "Stopped with the key {:.8}",
                hex::encode(stop.operator_key.0)
            );
            self.add_event_at(time, EventKind::Stopped, message);
        } else {
            self.add_event_at(time, EventKind::Released, "The stop was released");
        }
    }

    /// Takes the power and the expiry of the setpoint that this gateway holds at `time`. It has received every setpoint
    /// of `observed`. Outside that range, a setpoint that expires here may have been renewed in the fleet.
    pub fn handle_setpoint(
        &mut self,
        time: FleetTime,
        setpoint: Option<((Power, bool), FleetTime)>,
        observed: Option<Range<FleetTime>>,
    ) {
        if let Some((_, end)) = &mut self.setpoint
            && (setpoint.is_none() || *end < time)
        {
            *end = time.min(*end);
            let end = *end;
            if let Some(observed) = observed {
                let is_observed = observed.start <= end;
                if is_observed && (setpoint.is_some() || end <= observed.end) {
                    self.add_expiry(end, "The setpoint expired".into());
                } else if !is_observed && setpoint.is_none() && !observed.is_empty() {
                    let end = format_time(end.0);
                    let message = format!(
                        "The setpoint expired at {end} or later, while this gateway could miss renewals"
                    );
                    self.add_expiry(time, message);
                }
            }
        }
        if let Some((power, end)) = setpoint
            && (self.setpoint.replace((power, end))).is_none_or(|(previous, _)| previous != power)
        {
            let (Power(power_w), is_offset) = power;
            let kind = if is_offset { "Offset" } else { "Setpoint" };
            let message = format!("{kind} {}", format_quantity(power_w, "W"));
            self.add_event_at(time, EventKind::SetpointChanged, message);
        }
    }

    fn add_expiry(&mut self, time: FleetTime, message: String) {
        self.setpoint = None;
        self.add_event_at(time, EventKind::SetpointExpired, message);
    }

    pub fn handle_stale_figures(&mut self, since: FleetTime) {
        if replace_value(&mut self.is_stale, true) {
            self.add_event_at(
                since,
                EventKind::FiguresStale,
                "No fresh figures from the mesh",
            );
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

    /// The treasurer needs to know which intervals a wrong time has cut.
    fn detect_time_step(&mut self, now: Instant, status: &Status) {
        if status.clocks.is_anchored
            && let Some((read_at, time)) = self.anchored_time.replace((now, self.time))
            && let previous_ms = time.0 + (now - read_at).as_millis() as u64
            && previous_ms.abs_diff(self.time.0) > MAX_SILENT_STEP_MS
        {
            let message = format!(
                "The fleet time was set; it was {} before",
                format_time(previous_ms)
            );
            self.add_event(EventKind::FleetTimeChanged, message);
        }
    }

    fn detect_control(&mut self, status: &Status) {
        if status.holds_command
            && (self.control.replace(status.control)).is_some_and(|old| old != status.control)
        {
            let message = match status.control {
                Control::Manual => "A manual setpoint has taken control",
                Control::Remote => "Control was handed back",
            };
            self.add_event(EventKind::ControlChanged, message);
        }
    }

    fn detect_shortfall(&mut self, now: Instant, status: &Status, tolerance: Tolerance) {
        let Some((shortfall_w, delivered_w)) = status.shortfall_w.zip(status.delivered_w) else {
            return;
        };
        let command_w = shortfall_w + delivered_w;
        let command = MeasuredCommand {
            power: Power(command_w),
            is_settling: status.is_settling,
        };
        let is_met = tolerance.meets_command(Power(delivered_w), command.power);
        self.shortfall.add_sample(now, command, is_met);
        let shortfall = (!is_met).then_some(Power(shortfall_w));
        let is_persistent = self.shortfall.is_persistent;
        if let Some((kind, message)) =
            (self.shortfall_log).add_sample(now, command, shortfall, is_persistent)
        {
            self.add_event(kind, message);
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
    use nexbridge_types::{GatewaySet, RoundReport};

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
            ..FleetParameters::default()
        };
        let report = RoundReport {
            site_count: 9,
            available_discharge: Power(1_000_000),
            ..RoundReport::default()
        };
        let tolerance = Tolerance::new(&report, Power(1_000_000));
        if !status.is_fresh {
            detector.handle_stale_figures(FleetTime(0));
        }
        detector.detect_events(Instant(time_s * 1_000_000), &status, &parameters, tolerance)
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
            ((0, 0), "The command of 5 kW ended without being met."),
            (
                (5_000, 5_000),
                "Delivered power matches the command of 5 kW again.",
            ),
        ] {
            let mut detector = EventDetector::default();
            detect_events(&mut detector, 0, 3, (5_000, 0));
            detect_events(&mut detector, 10, 3, (5_000, 0));
            detect_events(&mut detector, 11, 3, (powers_w.0, 2_000));
            let events = detect_events(&mut detector, 12, 3, powers_w);
            let message = &events[0].message;
            assert!(message.starts_with(expected_message), "{message}");
        }
    }
}
