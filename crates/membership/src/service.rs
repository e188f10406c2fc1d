//! The membership service of a site or gateway.

use crate::census::{CENSUS_TIMEOUT, Census, Outbox};
use crate::collector::{CensusHandler, Collector};
use crate::link_monitor::LinkMonitor;
use crate::message::{
    Body, Message, Query, SiteDetails, SiteReport, SiteState, SoftwareVersion, Summary,
};
use crate::site_state::SiteStateTracker;
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{
    Channel, FleetParameters, Instant, NodeId, NodeManifest, RoundReport, Service, ServiceEvent,
    ServiceOutput,
};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// A census waits this long for a link that has gone down, which bridges bursts of loss.
const LINK_DOWN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct SharedSiteState {
    is_drained: bool,
    is_active: bool,
    is_meter_frozen: bool,
    saved_interval: Option<u64>,
    watchdog_timeout_s: Option<u16>,
    refresh_period_ds: u8,
}

/// Sets what a site reports about itself, from any thread.
#[derive(Clone, Default)]
pub struct SiteStateHandle(Arc<Mutex<SharedSiteState>>);

impl SiteStateHandle {
    fn lock_state(&self) -> MutexGuard<'_, SharedSiteState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Marks the site as drained for maintenance. Its neighbors remember that while it is offline.
    pub fn set_drained(&self, is_drained: bool) {
        self.lock_state().is_drained = is_drained;
    }

    /// Sets whether the battery may deliver power, which it does unless a current reading shows it idle.
    pub fn set_active(&self, is_active: bool) {
        self.lock_state().is_active = is_active;
    }

    /// Sets whether the site discards its battery's readings, which then count as missing.
    pub fn set_meter_frozen(&self, is_meter_frozen: bool) {
        self.lock_state().is_meter_frozen = is_meter_frozen;
    }

    /// Sets the newest interval that the site has saved on all of its links.
    pub fn set_saved_interval(&self, interval: Option<u64>) {
        self.lock_state().saved_interval = interval;
    }

    /// Sets the time between two updates of the power register, by which status extends the age of its figures.
    pub fn set_refresh_period(&self, period: Duration) {
        self.lock_state().refresh_period_ds =
            u8::try_from(period.as_millis().div_ceil(100)).unwrap_or(u8::MAX);
    }

    /// Sets the time without writes after which the battery idles. With `None`, the default, status
    /// counts the site's rating as power that may still flow while the site is unreachable.
    pub fn set_watchdog_timeout(&self, timeout: Option<Duration>) {
        self.lock_state().watchdog_timeout_s =
            timeout.and_then(|timeout| u16::try_from(timeout.as_millis().div_ceil(1000)).ok());
    }
}

#[derive(Default)]
struct Neighbor {
    down_since: Option<Instant>,
    /// From its newest message of this session.
    offline_state: Option<SiteState>,
}

impl Neighbor {
    /// The time from which censuses leave out this neighbor, while its link is down.
    fn get_loss_time(&self) -> Option<Instant> {
        self.down_since.map(|since| since + LINK_DOWN_TIMEOUT)
    }

    fn is_lost(&self, now: Instant) -> bool {
        self.get_loss_time().is_some_and(|time| now >= time)
    }
}

pub struct MembershipService {
    id: NodeId,
    shared_state: SiteStateHandle,
    state: SiteStateTracker,
    has_read_battery: bool,
    /// The neighbors whose link has been up at least once.
    neighbors: BTreeMap<NodeId, Neighbor>,
    links: LinkMonitor,
    /// By gateway index.
    censuses: BTreeMap<u8, Census>,
    collector: Option<Box<Collector>>,
    /// Drained after every event, which adds at most one message per link and census.
    outbox: Outbox,
}

impl MembershipService {
    /// Creates a service that answers censuses and starts none.
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            shared_state: SiteStateHandle::default(),
            state: SiteStateTracker::default(),
            has_read_battery: false,
            neighbors: BTreeMap::new(),
            links: LinkMonitor::default(),
            censuses: BTreeMap::new(),
            collector: None,
            outbox: Outbox::new(),
        }
    }

    /// Creates a gateway's service, which also takes censuses and passes their results to `handler`.
    /// Sites have `settlement_delay` after the end of an interval to save it before a census counts them.
    pub fn with_collector(
        gateway_index: u8,
        parameters: FleetParameters,
        settlement_delay: Duration,
        handler: CensusHandler,
    ) -> Self {
        Self {
            collector: Some(Box::new(Collector::new(
                gateway_index,
                parameters,
                settlement_delay,
                handler,
            ))),
            ..Self::new(NodeId::from_gateway_index(gateway_index))
        }
    }

    /// Reports the faults of the links in `manifest`, and then those of each `ManifestChanged`.
    pub fn with_links(mut self, now: Instant, manifest: &NodeManifest) -> Self {
        self.monitor_links(now, manifest);
        self
    }

    fn monitor_links(&mut self, now: Instant, manifest: &NodeManifest) {
        (self.links).set_peers(now, manifest.neighbors.iter().map(|member| member.id));
    }

    pub fn get_state_handle(&self) -> SiteStateHandle {
        self.shared_state.clone()
    }

    fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        if self.state.handle_round(now, report) {
            self.queue_notices();
        }
        let Some(collector) = &mut self.collector else {
            return;
        };
        let is_running = self.censuses.contains_key(&collector.gateway_index);
        if let Some(query) = collector.handle_round(now, report, is_running) {
            self.join_census(now, query, CENSUS_TIMEOUT, None);
        }
    }

    fn join_census(
        &mut self,
        now: Instant,
        query: Query,
        time_to_live: Duration,
        parent: Option<NodeId>,
    ) {
        let (mut summary, mut entries) = (Summary::default(), Vec::new());
        if !self.id.is_gateway() {
            let (state, since_s) = self.state.get_state();
            let shared_state = *self.shared_state.lock_state();
            let details = Some(SiteDetails {
                version: SoftwareVersion::get_current(),
                levels: nexbridge_types::SUPPORTED_LEVELS,
                watchdog_timeout_s: shared_state.watchdog_timeout_s,
                refresh_period_ds: shared_state.refresh_period_ds,
                has_read_battery: self.has_read_battery,
            });
            let entry = (
                self.id,
                SiteReport {
                    state,
                    details,
                    since_s,
                },
            );
            summary = Summary::from_site(entry, shared_state.saved_interval, &query);
            entries.extend(query.is_listing.then_some(entry));
        }
        let peers =
            (self.neighbors.iter()).filter(|(peer, _)| query.is_listing && !peer.is_gateway());
        entries.extend(peers.filter_map(|(peer, neighbor)| {
            let report = SiteReport {
                state: neighbor.offline_state.unwrap_or(SiteState::Offline),
                details: None,
                since_s: self.state.convert_time(neighbor.down_since?, 1_000),
            };
            // A gateway that was paused or cut off does not know when its neighbor failed.
            let since_s = if self.id.is_gateway() {
                0
            } else {
                report.since_s
            };
            Some((*peer, SiteReport { since_s, ..report }))
        }));
        let link_faults = self.links.list_faults(now, self.id);
        let mut census = Census::new(
            query,
            now + time_to_live,
            parent,
            summary,
            entries,
            link_faults,
        );
        let peers = (self.neighbors.iter())
            .filter_map(|(peer, neighbor)| (!neighbor.is_lost(now)).then_some(*peer));
        census.start(now, self.id, peers, &mut self.outbox);
        self.censuses.insert(query.gateway_index, census);
    }

    fn handle_message(&mut self, now: Instant, peer: NodeId, message: Message) {
        self.neighbors.entry(peer).or_default().offline_state =
            Some(message.offline_state).filter(|state| !state.is_reachable());
        match message.body {
            Body::Notice => {}
            Body::Request {
                query,
                time_to_live_ms,
            } => match self.censuses.get_mut(&query.gateway_index) {
                Some(census) if census.query == query => {
                    census.handle_request(peer, &mut self.outbox)
                }
                Some(census) if census.query.started_at >= query.started_at => {}
                _ => {
                    let is_own = self.id.get_gateway_index() == Some(query.gateway_index);
                    if !is_own && time_to_live_ms > 0 && query.gateway_index < MAX_GATEWAY_COUNT {
                        let time_to_live =
                            Duration::from_millis(time_to_live_ms.into()).min(CENSUS_TIMEOUT);
                        self.join_census(now, query, time_to_live, Some(peer));
                    }
                }
            },
            Body::Reply { query, page } => {
                if let Some(census) = self.censuses.get_mut(&query.gateway_index)
                    && census.query == query
                {
                    census.handle_page(peer, page, &mut self.outbox);
                }
            }
        }
    }

    fn handle_link_up(&mut self, peer: NodeId, is_new_session: bool) {
        let neighbor = self.neighbors.entry(peer).or_default();
        neighbor.down_since = None;
        self.links.handle_link_up(peer, is_new_session);
        if is_new_session {
            neighbor.offline_state = None;
            for census in self.censuses.values_mut() {
                census.handle_peer_restart(peer, &mut self.outbox);
            }
            if self.state.get_offline_state() != SiteState::Offline {
                self.outbox.push_back((peer, Body::Notice));
            }
        }
    }

    fn queue_notices(&mut self) {
        (self.outbox).extend(self.neighbors.keys().map(|peer| (*peer, Body::Notice)));
    }

    fn advance_censuses(&mut self, now: Instant) {
        self.censuses.retain(|_, census| now < census.expires_at);
        let is_lost =
            |peer: &NodeId| (self.neighbors.get(peer)).is_none_or(|neighbor| neighbor.is_lost(now));
        for census in self.censuses.values_mut() {
            census.forward_request_if_due(now, &mut self.outbox);
            for peer in Vec::from_iter(census.pending_peers.iter().copied().filter(is_lost)) {
                census.stop_waiting_for(peer, &mut self.outbox);
            }
        }
        if let Some(collector) = &mut self.collector
            && let Some(census) = self.censuses.get_mut(&collector.gateway_index)
            && census.is_finished()
        {
            collector.handle_finished(now, census);
            self.censuses.remove(&collector.gateway_index);
        }
    }
}

impl Service for MembershipService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Membership)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => self.handle_link_up(*peer, *is_new_session),
            ServiceEvent::LinkDown { peer } => {
                self.links.handle_link_down(now, *peer);
                self.neighbors
                    .entry(*peer)
                    .or_default()
                    .down_since
                    .get_or_insert(now);
            }
            &ServiceEvent::PathLimit {
                peer,
                max_datagram_length,
            } => self.links.set_path_limit(peer, max_datagram_length),
            ServiceEvent::Message { peer, payload } => {
                if let Ok(message) = postcard::from_bytes(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::Round(report) => self.handle_round(now, report),
            ServiceEvent::Battery(reading) => {
                self.has_read_battery |= reading.is_some();
                if let Some(reading) = reading {
                    self.state.set_local_control(reading.is_under_local_control);
                }
                let is_meter_frozen = self.shared_state.lock_state().is_meter_frozen;
                self.state
                    .handle_poll(reading.is_some() && !is_meter_frozen);
            }
            ServiceEvent::ManifestChanged(manifest) => {
                self.monitor_links(now, manifest);
                self.neighbors
                    .retain(|peer, _| manifest.neighbors.iter().any(|member| member.id == *peer));
                if let Some(collector) = &mut self.collector {
                    collector.handle_parameters(now, manifest.parameters.clone());
                }
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if self.outbox.is_empty() {
            let shared = *self.shared_state.lock_state();
            let has_watchdog =
                (self.has_read_battery).then_some(shared.watchdog_timeout_s.is_some());
            if (self.state).update_drain(now, shared.is_drained, !shared.is_active)
                | (self.state).update_watchdog(now, has_watchdog)
            {
                self.queue_notices();
            }
            self.advance_censuses(now);
        }
        let (peer, body) = self.outbox.pop_front()?;
        let message = Message {
            offline_state: self.state.get_offline_state(),
            body,
        };
        let payload = postcard::to_stdvec(&message).expect("encoding into a Vec is infallible");
        Some(ServiceOutput::SendReliable { peer, payload })
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let pending_peers = self
            .censuses
            .values()
            .flat_map(|census| &census.pending_peers);
        pending_peers
            .filter_map(|peer| self.neighbors.get(peer)?.get_loss_time())
            .chain(
                self.censuses
                    .values()
                    .filter_map(|census| census.forward_at),
            )
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::BatteryReading;

    #[test]
    fn site_with_a_frozen_meter_may_deliver_unmetered_power() {
        let mut service = MembershipService::new(NodeId(0));
        for expected in [false, true, false] {
            service.get_state_handle().set_meter_frozen(expected);
            let event = ServiceEvent::Battery(Some(BatteryReading::default()));
            service.handle_event(Instant(0), &event);
            let (state, _) = service.state.get_state();
            assert_eq!(state.may_deliver_unmetered_power(), expected);
        }
    }
}
