//! Floods the operator's stop orders, stores them, and applies them to the node.
//!
//! Every node sends its register in each new session and after each change. It keeps each neighbor's
//! newest one, and judges that again whenever its own manifest changes. See `journal/emergency-stop.md`.

mod entry;
mod file;
mod order;
mod register;
#[cfg(test)]
mod tests;

pub use order::{StopConfirmation, StopOrder};

use entry::{Claim, Entry, UNKNOWN_RELEASE_TIME};
use nexbridge_protocol::ClockReading;
use nexbridge_types::stop::KeyHistory;
use nexbridge_types::{
    Channel, FleetParameters, FleetTime, Instant, NodeId, SecretKey, Service, ServiceEvent,
    ServiceOutput, Signed, StopState,
};
use register::{MAX_ORDER_COUNT, Register};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

/// Above that of a full register that 16 gateways have countersigned.
const MAX_PAYLOAD_LENGTH: usize = 1 << 16;
/// Any gateway accepts a stop that is this old, so a smaller error of its date needs no correction.
const MAX_STOP_AGE_MS: u64 = 2_000;
/// Drift and slewing take the boot clock from fleet time by less than 1 part in this.
const DRIFT_DIVISOR: u64 = 2_000;

/// Why an order that the node has accepted may not take effect in the whole fleet, or may not last.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnconfirmedOrder {
    #[error("another order has superseded it")]
    Superseded,
    #[error("no gateway majority has confirmed it, so it may reach only part of the fleet")]
    NoMajority,
    #[error("no site has confirmed it")]
    NoSite,
    #[error("it is not stored yet, so a restart of every node may lose it")]
    NotStored,
}

struct State {
    register: Register,
    parameters: FleetParameters,
    /// The newest register of each neighbor with which a session has begun. It is not verified.
    peers: BTreeMap<NodeId, Vec<Entry>>,
    key_history: KeyHistory,
    /// The orders that the removal of a key has voided in this run. A later revision may correct its time.
    voided_orders: Vec<Entry>,
    /// The newest order that this gateway has accepted, until it has signed its claim. The time is that of
    /// [`Claim::ReleasedAt`].
    accepted_order: Option<(Signed<StopOrder>, Option<FleetTime>)>,
    /// The newest order of [`StopHandle::merge_undated_release`] and when it was accepted, until the fleet time is known.
    undated_release: Option<(Signed<StopOrder>, Option<ClockReading>)>,
    /// Whether an input has changed since the service last published the register.
    is_review_due: bool,
    /// Whether the register has been published since the last [`StopService::poll_store`].
    is_store_due: bool,
    /// The number of contents that [`StopService::poll_store`] has returned.
    written_version: u64,
    stored_version: u64,
    /// The summary of the register that was last written, and the first version of the file with it.
    written_order: (Option<StopOrder>, u64),
}

impl State {
    fn merge_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            self.register.merge_entry(entry, &self.parameters);
        }
        (self.register).prune_entries(&self.parameters, &self.key_history);
        self.is_review_due = true;
    }

    /// Returns whether the order is new to the register.
    fn submit_order(&mut self, order: &Signed<StopOrder>) -> bool {
        let is_held = |state: &Self| {
            (state.register.entries.iter()).any(|entry| entry.order.value == order.value)
        };
        let was_held = is_held(self);
        self.merge_entries(&[order.clone().into()]);
        let is_new = !was_held && is_held(self);
        if is_new || order.value.state.is_stopped {
            self.accepted_order = Some((order.clone(), None));
        }
        if !order.value.state.is_stopped {
            (self.register.undated_stop, self.register.newest_stop) = (None, None);
        } else if is_new {
            self.register.newest_stop = Some((order.clone(), order.value.issued_at));
        }
        is_new
    }

    /// Signs what only the gateway that accepts an order knows: its revision for a stop, and the true time for a
    /// release that has the future date of its stop. Returns whether it has signed anything.
    fn endorse_accepted_order(&mut self, time: Option<FleetTime>, secret: &SecretKey) -> bool {
        let Some((order, accepted_at)) = &mut self.accepted_order else {
            return false;
        };
        let accepted_at = *accepted_at.get_or_insert(time.unwrap_or_default());
        let claim = match time {
            _ if order.value.state.is_stopped => {
                Some(Claim::AcceptedUnder(self.parameters.revision))
            }
            Some(time) => (order.value.issued_at.0 > time.0 + MAX_STOP_AGE_MS)
                .then_some(Claim::ReleasedAt(Reverse(accepted_at))),
            None => return false,
        };
        let mut entry = Entry::from(order.clone());
        self.accepted_order = None;
        if let Some(claim) = claim {
            entry.endorse_order(claim, secret, &self.parameters);
            self.merge_entries(&[entry]);
        }
        claim.is_some()
    }

    /// Signs at once that the time of `undated_release` is unknown, and later the true one. Returns whether it has
    /// signed anything.
    fn date_release(
        &mut self,
        time: Option<FleetTime>,
        secret: &SecretKey,
        mut read_clocks: impl FnMut() -> ClockReading,
    ) -> bool {
        let Some((release, reading)) = &mut self.undated_release else {
            return false;
        };
        if reading.is_some() && time.is_none() {
            return false;
        }
        let reading = *reading.get_or_insert_with(&mut read_clocks);
        let mut entry = Entry::from(release.clone());
        let accepted_at = (time.zip(read_clocks().measure_ms_since(&reading)))
            .map_or(UNKNOWN_RELEASE_TIME, |(time, age_ms)| {
                FleetTime(time.0.saturating_sub(age_ms))
            });
        entry.endorse_order(
            Claim::ReleasedAt(Reverse(accepted_at)),
            secret,
            &self.parameters,
        );
        self.undated_release.take_if(|_| time.is_some());
        self.merge_entries(&[entry]);
        true
    }

    fn correct_date(&mut self, mut stop: Entry, time: FleetTime, secret: &SecretKey) {
        for claim in [Claim::Countersigned, Claim::AcceptedAt(time)] {
            stop.endorse_order(claim, secret, &self.parameters);
        }
        self.merge_entries(&[stop]);
    }

    /// Must follow a change of the keys.
    fn merge_peer_registers(&mut self) {
        let voided = (self.register.entries.iter())
            .filter(|entry| entry.is_revoked(&self.parameters, &self.key_history));
        self.voided_orders.splice(..0, voided.cloned());
        let current_keys = &self.parameters.operator_keys;
        // Adding a key again revives none of its orders.
        self.voided_orders
            .retain(|entry| !current_keys.contains(&entry.order.value.operator_key));
        (self.voided_orders).sort_by_key(|entry| !entry.order.value.state.is_stopped);
        self.voided_orders.truncate(MAX_ORDER_COUNT);
        let entries = self.peers.values().flatten().chain(&self.voided_orders);
        self.merge_entries(&Vec::from_iter(entries.cloned()));
    }
}

/// The orders in a node's stop file.
#[derive(Default)]
pub struct StoredOrders(Register);

impl StoredOrders {
    pub fn decode(content: &[u8], parameters: &FleetParameters) -> anyhow::Result<Self> {
        file::decode_register(content, parameters).map(Self)
    }
}

/// What a gateway needs in order to countersign orders.
pub struct Countersigner {
    pub secret: SecretKey,
    /// False on an empty data directory, whose manifest may list keys that were removed long ago.
    pub has_run_before: bool,
    /// Whether an earlier run has had a fleet time that most sites had used.
    pub had_established_time: bool,
}

/// A node's stop orders. Its driver stores what [`Self::poll_store`] returns, and reports that to
/// [`Self::handle_stored`].
pub struct StopService {
    state: State,
    /// `None` at a site.
    countersigner: Option<Countersigner>,
    /// Whether a round since the start has shown that the node's manifest is the fleet's.
    has_current_manifest: bool,
    /// Whether such a round has counted most sites. Fewer may all have lost their disks with the gateway.
    has_reached_most_sites: bool,
    /// The start of the round in force, if it is such a round. The node knows the revisions published until then.
    reached_most_sites_at: Option<Instant>,
    /// When this gateway first held each order of the register.
    arrival_times: Vec<(StopOrder, Instant)>,
    /// The register as the node has last applied, sent and written it.
    published: Register,
    outputs: VecDeque<ServiceOutput>,
}

impl StopService {
    /// `stored` is the default at a node without a readable file. The neighbors then supply the orders again.
    pub fn new(
        parameters: FleetParameters,
        stored: StoredOrders,
        countersigner: Option<Countersigner>,
    ) -> Self {
        let published = stored.0.clone();
        let mut state = State {
            register: stored.0,
            key_history: KeyHistory::default(),
            voided_orders: Vec::new(),
            accepted_order: None,
            undated_release: None,
            parameters,
            peers: BTreeMap::new(),
            is_review_due: true,
            is_store_due: false,
            written_version: 0,
            stored_version: 0,
            written_order: (published.summarize_orders(), 0),
        };
        state.merge_entries(&[]);
        let stop_state = get_stop_state(&published);
        report_stop(stop_state.is_stopped, false);
        Self {
            state,
            countersigner,
            has_current_manifest: false,
            has_reached_most_sites: false,
            reached_most_sites_at: None,
            arrival_times: Vec::new(),
            published,
            outputs: VecDeque::from([ServiceOutput::ApplyStop(stop_state)]),
        }
    }

    /// Returns the latest stop in force, or else the latest release, with the highest sequence of all orders.
    pub fn get_order(&self) -> Option<StopOrder> {
        self.state.register.summarize_orders()
    }

    /// Adds an operator's order. The node acts on it when it next polls its services.
    pub fn merge_order(&mut self, order: Signed<StopOrder>) {
        self.state.submit_order(&order);
    }

    /// Adds a stop whose date only this gateway's wall clock has checked. If that date proves too early, the
    /// gateway corrects it, so that no older release ends the stop.
    pub fn merge_undated_stop(&mut self, stop: Signed<StopOrder>) {
        let state = &mut self.state;
        if state.submit_order(&stop) {
            state.register.undated_stop = Some((stop, None));
        }
    }

    /// Adds a release that this gateway has accepted with neither the fleet time nor a gateway majority. It has the
    /// date of its stop, and ends none with an earlier date, which may have been given after it.
    pub fn merge_undated_release(&mut self, release: Signed<StopOrder>) {
        let state = &mut self.state;
        if state.submit_order(&release) {
            (state.accepted_order, state.undated_release) = (None, Some((release, None)));
        }
    }

    /// Keeps older releases from ending the newest stop that this gateway has held. Must follow
    /// each accepted order at once, and then be repeated. Returns whether the services
    /// must be polled.
    pub fn date_stop(
        &mut self,
        established_time: Option<FleetTime>,
        secret: &SecretKey,
        mut read_clocks: impl FnMut() -> ClockReading,
    ) -> bool {
        let state = &mut self.state;
        let has_new_claims = state.endorse_accepted_order(established_time, secret)
            | state.date_release(established_time, secret, &mut read_clocks);
        let register = &mut state.register;
        if let Some((_, reading)) = &mut register.undated_stop {
            reading.get_or_insert_with(&mut read_clocks);
        }
        let Some(time) = established_time else {
            return has_new_claims;
        };
        let Some((stop, reading)) = register.undated_stop.take() else {
            let get_time = |register: &Register| register.newest_stop.as_ref().map(|stop| stop.1);
            let previous_time = get_time(register);
            if let Some((stop, time)) = register.take_lost_stop(time) {
                state.correct_date(stop, time, secret);
            }
            let was_taken = get_time(&state.register) != previous_time;
            let has_changed = state.register.update_newest_stop(time) || was_taken;
            state.is_review_due |= has_changed;
            return has_changed || has_new_claims;
        };
        state.is_review_due = true;
        if let Some(age_ms) = reading.and_then(|reading| read_clocks().measure_ms_since(&reading)) {
            let accepted_at = FleetTime(time.0.saturating_sub(age_ms));
            if let Some((newest, time)) = &mut state.register.newest_stop
                && *newest == stop
            {
                *time = accepted_at;
            }
            let lag_ms = accepted_at.0.saturating_sub(stop.value.issued_at.0);
            if lag_ms > MAX_STOP_AGE_MS + age_ms / DRIFT_DIVISOR {
                state.correct_date(stop.into(), accepted_at, secret);
            }
        }
        true
    }

    /// Succeeds if the order with `expected`, or a later one of its kind, is in force and stored at this
    /// gateway, and a gateway majority and a site hold it.
    pub fn check_delivery(&self, expected: StopState) -> Result<(), UnconfirmedOrder> {
        let state = &self.state;
        let is_expected = |order: &StopOrder| {
            order.state.is_stopped == expected.is_stopped && order.state >= expected
        };
        let summary = state.register.summarize_orders().filter(is_expected);
        let entry = (state.register.iterate_effective_entries())
            .find(|entry| summary.is_some() && is_expected(&entry.order.value))
            .ok_or(UnconfirmedOrder::Superseded)?;
        let mut site_entries = (state.peers.iter())
            .filter(|(peer, _)| !peer.is_gateway())
            .flat_map(|(_, entries)| entries);
        let (written_order, version) = &state.written_order;
        if !entry.has_gateway_majority(&state.parameters) {
            Err(UnconfirmedOrder::NoMajority)
        } else if !site_entries.any(|other| other.order.value == entry.order.value) {
            Err(UnconfirmedOrder::NoSite)
        } else if *written_order != summary || state.stored_version < *version {
            Err(UnconfirmedOrder::NotStored)
        } else {
            Ok(())
        }
    }

    /// Returns the next content of the node's stop file. Call it after `poll_output`. The first content has
    /// version 1, and each further one the next version.
    pub fn poll_store(&mut self) -> Option<Vec<u8>> {
        let state = &mut self.state;
        if !std::mem::take(&mut state.is_store_due) {
            return None;
        }
        state.written_version += 1;
        let summary = self.published.summarize_orders();
        if state.written_order.0 != summary {
            state.written_order = (summary, state.written_version);
        }
        Some(file::encode_register(&self.published))
    }

    /// Takes the `version` of the newest content that is on the disk.
    pub fn handle_stored(&mut self, version: u64) {
        self.state.stored_version = version;
    }

    fn record_arrival_times(&mut self, now: Instant) {
        let arrivals = self.state.register.entries.iter().map(|entry| {
            let order = entry.order.value.clone();
            (order, self.find_arrival_time(entry).unwrap_or(now))
        });
        self.arrival_times = arrivals.collect();
    }

    fn find_arrival_time(&self, entry: &Entry) -> Option<Instant> {
        let arrival = (self.arrival_times.iter()).find(|(order, _)| *order == entry.order.value);
        Some(arrival?.1)
    }

    /// [`Register::prune_entries`] must precede and follow.
    fn endorse_entries(&self, entries: &mut [Entry], signer: &Countersigner) {
        let state = &self.state;
        let (parameters, secret) = (&state.parameters, &signer.secret);
        for entry in entries {
            let (key, is_stop) = (
                entry.order.value.operator_key,
                entry.order.value.state.is_stopped,
            );
            let may_countersign = if is_stop {
                self.has_current_manifest || signer.has_run_before
            } else {
                self.has_reached_most_sites || self.has_current_manifest && signer.has_run_before
            };
            if !may_countersign {
                continue;
            }
            entry.renew_endorsements(secret, parameters);
            entry.endorse_order(Claim::Countersigned, secret, parameters);
            if entry.is_certified && !is_stop {
                entry.endorse_order(Claim::Attested, secret, parameters);
            }
            // A stop that a majority has is delivered, and a release that all gateways have precedes every
            // published removal. Emptied gateways may have missed any revision.
            let is_delivered = (is_stop && entry.has_gateway_majority(parameters)
                || entry.has_all_gateways(parameters))
                && (self.has_reached_most_sites || signer.had_established_time);
            // A round outlasts the links by seconds, so an earlier one shows nothing without a gateway majority.
            let is_in_fleet = self.reached_most_sites_at.is_some()
                && (self.reached_most_sites_at > self.find_arrival_time(entry)
                    || entry.has_gateway_majority(parameters));
            if (is_in_fleet && !state.key_history.is_incomplete || is_delivered)
                && parameters.operator_keys.contains(&key)
                && !state.key_history.is_removed(&key)
            {
                entry.endorse_order(Claim::Witnessed, secret, parameters);
            }
        }
    }

    /// Countersigns the register, and applies, sends and stores it if it has changed.
    fn publish_register(&mut self, now: Instant) {
        if !self.state.is_review_due {
            return;
        }
        self.record_arrival_times(now);
        if let Some(signer) = &self.countersigner {
            let mut entries = std::mem::take(&mut self.state.register.entries);
            self.endorse_entries(&mut entries, signer);
            self.state.register.entries = entries;
            self.state.merge_entries(&[]);
        }
        let state = &mut self.state;
        state.is_review_due = false;
        if state.register == self.published {
            return;
        }
        let previous = std::mem::replace(&mut self.published, state.register.clone());
        let [old, new] = [&previous, &self.published].map(get_stop_state);
        if old != new {
            report_stop(new.is_stopped, old.is_stopped);
            self.outputs.push_back(ServiceOutput::ApplyStop(new));
        }
        let peers = state.peers.keys();
        (self.outputs).extend(peers.map(|peer| build_message(*peer, &self.published)));
        state.is_store_due = true;
    }
}

fn get_stop_state(register: &Register) -> StopState {
    (register.summarize_orders()).map_or_else(StopState::default, |order| order.state)
}

fn build_message(peer: NodeId, register: &Register) -> ServiceOutput {
    let payload = postcard::to_stdvec(&register.entries);
    let payload = payload.expect("encoding into a Vec is infallible");
    ServiceOutput::SendReliable { peer, payload }
}

fn report_stop(is_stopped: bool, was_stopped: bool) {
    if is_stopped && !was_stopped {
        log::warn!("the operator has stopped the fleet; every battery idles until the release");
    } else if was_stopped && !is_stopped {
        log::info!("the operator has released the stop");
    }
}

impl Service for StopService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Stop)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            } => {
                self.state.peers.insert(peer, Vec::new());
                if !self.published.entries.is_empty() {
                    self.outputs.push_back(build_message(peer, &self.published));
                }
            }
            ServiceEvent::Message { peer, payload } if payload.len() <= MAX_PAYLOAD_LENGTH => {
                if let Ok(entries) = postcard::from_bytes::<Vec<Entry>>(payload)
                    && entries.len() <= MAX_ORDER_COUNT
                {
                    let state = &mut self.state;
                    state.merge_entries(&entries);
                    state.peers.insert(*peer, entries);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                let (state, neighbors) = (&mut self.state, &manifest.neighbors);
                state.parameters = manifest.parameters.clone();
                (state.peers).retain(|peer, _| neighbors.iter().any(|member| member.id == *peer));
                state.merge_peer_registers();
            }
            ServiceEvent::OperatorKeyHistory(history) => {
                let state = &mut self.state;
                state.key_history.clone_from(history);
                state.merge_peer_registers();
            }
            ServiceEvent::Round(report) if self.countersigner.is_some() => {
                let state = &mut self.state;
                let is_current = report.is_manifest_current
                    && report.site_count > 0
                    && !state.key_history.is_incomplete;
                let has_most_sites =
                    is_current && report.site_count > state.parameters.site_count / 2;
                let has_later_order = (self.arrival_times.iter())
                    .any(|(_, time)| self.reached_most_sites_at <= Some(*time));
                state.is_review_due |=
                    is_current && !self.has_current_manifest || has_most_sites && has_later_order;
                self.has_current_manifest |= is_current;
                self.has_reached_most_sites |= has_most_sites;
                self.reached_most_sites_at = has_most_sites.then(|| now - report.age);
            }
            ServiceEvent::RoundExpired => self.reached_most_sites_at = None,
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.publish_register(now);
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
