//! The gateway's periodic work: the node's state, events, the history, the status stream and the
//! TLS certificate.

use super::history::{Record, ZoneSampler};
use super::state::{GatewayState, Notification};
use super::tls::Certificate;
use nexbridge_api::quantity::format_time;
use nexbridge_api::{Event, EventKind};
use nexbridge_node::read_clock;
use nexbridge_protocol::Node;
use nexbridge_types::Instant;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::MissedTickBehavior;

const PERIOD: Duration = Duration::from_millis(500);
const ZONE_PERIOD: Duration = Duration::from_secs(2);
const CERTIFICATE_PERIOD: Duration = Duration::from_secs(2);
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(86_400);

/// Returns the observer that gives the view each command, era and anchor from the mesh, however soon the next one follows.
pub(super) fn build_command_observer(state: Arc<GatewayState>) -> impl FnMut(Instant, &Node) {
    let mut previous = None;
    move |now, node| {
        let stops = state.stop.get_summary();
        let clock = (node.get_stated_time(now)).map(|stated| (stated.time.get_era(), stated.utc));
        let command = Some((
            node.get_commanded_power(now),
            stops.clone(),
            clock,
            node.is_control_manual(),
            node.get_baseline(now).held.highest_sequence,
        ));
        if command != previous {
            previous = command;
            let mut view = state.lock_view();
            view.set_stops(now, stops);
            view.synchronize_node(now, node, state.read_wall_clock());
        }
    }
}

pub(super) async fn monitor_fleet(state: Arc<GatewayState>) {
    let mut ticks = tokio::time::interval(PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut zone_sampler, mut zones_due_at) = (ZoneSampler::default(), read_clock());
    loop {
        ticks.tick().await;
        // If the node's queue is full, the next period repeats the job.
        let synchronization = state.run_on_node(|state, node, now| {
            let wall_time = state.read_wall_clock();
            state.lock_view().synchronize_node(now, node, wall_time);
            *state.lock_counters() = node.get_counters();
            Ok(())
        });
        drop(tokio::time::timeout(PERIOD, synchronization).await);
        let events = state.lock_view().detect_events(read_clock());
        events
            .into_iter()
            .for_each(|event| state.record_event(event));
        let status = state.build_status();
        state.append_record(Record::Status(Box::new(status.clone())));
        if status.zones.is_some() && status.holds_command && read_clock() >= zones_due_at {
            zones_due_at = read_clock() + ZONE_PERIOD;
            let list = state.lock_view().build_zone_list(read_clock(), usize::MAX);
            let records = zone_sampler.select_records(status.fleet_time_ms, list.zones);
            state.append_record(Record::Zones(records));
        }
        // Sending fails only when there is no subscriber.
        drop((state.notifications).send(Notification::Status(Arc::new(status))));
    }
}

pub(super) async fn monitor_certificate(state: Arc<GatewayState>, certificate: Arc<Certificate>) {
    let (mut previous_error, mut next_warning_at) = (None, read_clock());
    loop {
        if read_clock() >= next_warning_at
            && let Some(alarm) = state.find_certificate_alarm()
        {
            log::warn!("{}", alarm.message);
            next_warning_at = read_clock() + EXPIRY_WARNING_PERIOD;
        }
        tokio::time::sleep(CERTIFICATE_PERIOD).await;
        let task_certificate = certificate.clone();
        let outcome = tokio::task::spawn_blocking(move || task_certificate.reload_files()).await;
        let outcome = outcome.unwrap_or_else(|error| Err(error.into()));
        if let Ok(true) = outcome {
            let expiry = format_time(certificate.get_expiry_ms());
            state.record_event(Event {
                time_ms: state.build_status().fleet_time_ms,
                kind: EventKind::CertificateLoaded,
                message: format!("Loaded a TLS certificate that expires {expiry}"),
                site_ids: Vec::new(),
            });
            next_warning_at = read_clock();
        }
        let error = outcome.err().map(|error| format!("{error:#}"));
        if let Some(message) = error.as_ref().filter(|_| error != previous_error) {
            log::warn!("{message}; the previous certificate stays in use");
        }
        previous_error = error;
    }
}
