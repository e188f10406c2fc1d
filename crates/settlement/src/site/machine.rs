//! The site's state machine: it decides when to read, clear, store and file.

use super::account::Account;
use super::clearing::{Clearing, SignedLink};
use super::draft::Draft;
use super::headers::{HeaderBatch, HeaderBuffer};
use super::meter::{ChargeMask, Limits};
use super::replicas::Replicas;
use super::retirement::Retirement;
use super::timer::{Task, Timer};
use super::undated::UndatedReadings;
use super::wire::ClearingMessage;
use crate::store::{Gap, StoreRequest, StoreResponse, StoredState};
use crate::transport::{Event, Uplink};
use crate::{AcknowledgedReceipt, Entry, Interval, Schedule};
use ed25519_dalek::SigningKey;
use nexbridge_types::{
    BatteryReading, Channel, FleetTime, Instant, NodeManifest, SecretKey, Service, ServiceEvent,
    ServiceOutput, Signed,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::VecDeque;
use std::time::Duration;

/// How long intervals stay open for the meter's first reading, so that the energy of an outage gets
/// the price of the interval in which it began.
const FIRST_READING_TIMEOUT: Duration = Duration::from_secs(5);
/// Battery events come every second, so a longer gap than this is a pause of the process.
const MAX_BATTERY_EVENT_GAP: Duration = Duration::from_secs(3);
/// How long a site that has the time waits for absent neighbors to return its readings.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(2);

/// The meter follows the battery only after the readings of earlier processes, which precede its own.
enum Restoration {
    /// The site lacks the time or its store.
    NotStarted,
    Waiting {
        deadline: Instant,
        battery_readings: Vec<(Instant, BatteryReading)>,
    },
    Complete,
}

/// A fleet time, and when it was.
#[derive(Clone, Copy)]
struct Clock(Instant, FleetTime);

impl Clock {
    fn read(self, now: Instant) -> FleetTime {
        let elapsed_ms = (now.0 as i64 - self.0.0 as i64) / 1_000;
        FleetTime(self.1.0.saturating_add_signed(elapsed_ms))
    }
}

pub struct SiteSettlement {
    secret: SecretKey,
    signing_key: SigningKey,
    manifest: NodeManifest,
    schedule: Schedule,
    rng: ChaCha20Rng,
    uplink: Uplink,
    clock: Option<Clock>,
    /// `None` until the store has opened.
    account: Option<Account>,
    headers: HeaderBuffer,
    clearing: Option<(Draft, Clearing)>,
    retirement: Retirement,
    undated_readings: UndatedReadings,
    /// Set while the account waits for a reading.
    reading_deadline: Option<Instant>,
    /// From this time on, the process counts as paused since its last battery event.
    pause_deadline: Option<Instant>,
    /// The newest reading that the account has had.
    last_reading: Option<(FleetTime, BatteryReading)>,
    replicas: Replicas,
    restoration: Restoration,
    timer: Timer,
    /// The entries of the outstanding store request.
    unstored_entries: Option<Vec<Entry>>,
    /// The part of the history that is being fetched.
    gap: Option<Gap>,
    saved_interval: Option<Interval>,
    /// Whether the gateways are known to hold the site's opening registers.
    is_enrolled: bool,
    /// `None` before the first output.
    is_power_held: Option<bool>,
    outputs: VecDeque<ServiceOutput>,
}

impl SiteSettlement {
    /// `seed` must be fresh at every start. `wall_time` is the machine's clock, which may be wrong.
    pub fn new(
        secret: &SecretKey,
        manifest: &NodeManifest,
        seed: [u8; 32],
        wall_time: FleetTime,
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let schedule = Schedule::new(&manifest.parameters);
        let mut uplink = Uplink::new(manifest, rng.random());
        // The store may be old or empty, or may never open.
        uplink.request_acknowledgement(Instant::default(), None);
        Self {
            secret: secret.clone(),
            signing_key: secret.derive_signing_key(),
            manifest: manifest.clone(),
            schedule,
            rng,
            uplink,
            clock: None,
            account: None,
            headers: HeaderBuffer::default(),
            clearing: None,
            retirement: Retirement::default(),
            undated_readings: UndatedReadings::new(ChargeMask::from_secret(secret), wall_time),
            reading_deadline: None,
            pause_deadline: None,
            last_reading: None,
            replicas: Replicas::new(secret, manifest),
            restoration: Restoration::NotStarted,
            timer: Timer::new(schedule, manifest.member.id),
            unstored_entries: None,
            gap: None,
            saved_interval: None,
            is_enrolled: false,
            is_power_held: None,
            outputs: VecDeque::new(),
        }
    }

    /// The newest interval whose records the store holds as saved.
    pub fn get_saved_interval(&self) -> Option<Interval> {
        self.saved_interval
    }

    /// Returns the time from which periodic events have an effect again. See [`super::WakeFilter`].
    pub fn get_deferral_deadline(&self) -> Option<Instant> {
        let account = (self.account.as_ref()).filter(|account| account.is_meter_current)?;
        account.recorder.as_ref().and(self.get_timer_deadline())
    }

    fn get_timer_deadline(&self) -> Option<Instant> {
        let Clock(instant, time) = self.clock?;
        Some(instant + Duration::from_millis(self.timer.get_deadline()?.0.saturating_sub(time.0)))
    }

    fn store_and_replicate_readings(&mut self, now: Instant) {
        let Some(clock) = self.clock else {
            return;
        };
        let header_interval = self.uplink.get_newest_interval();
        let task = self.timer.take_due_task(clock.read(now), header_interval);
        if !matches!(self.restoration, Restoration::Complete) {
            return;
        }
        if task.is_some() {
            self.store_open_reading();
        }
        let Some(readings) = (self.account.as_ref()).and_then(Account::get_unacknowledged_readings)
        else {
            return;
        };
        self.replicas.send_to_new_sessions(readings, &mut self.rng);
        match task {
            Some(Task::StorePeriodically) => {
                self.replicas.send_to_next_peer(readings, &mut self.rng)
            }
            Some(Task::StoreIntervalEnd) => {
                self.replicas.send_to_all_peers(readings, &mut self.rng)
            }
            None => {}
        }
    }

    /// Makes the next store request include the newest registers. Call it before an exit.
    pub fn store_open_reading(&mut self) {
        if let Some(recorder) = self
            .account
            .as_mut()
            .and_then(|account| account.recorder.as_mut())
        {
            recorder.store_open_reading();
        }
    }

    /// Call it after [`Service::poll_output`] has returned `None`.
    pub fn poll_store_request(&mut self) -> Option<StoreRequest> {
        let account = self
            .account
            .as_mut()
            .filter(|_| self.unstored_entries.is_none())?;
        let request = account.take_store_request()?;
        self.unstored_entries = Some(request.entries.clone());
        Some(request)
    }

    pub fn handle_store_response(&mut self, now: Instant, response: StoreResponse) {
        match response {
            StoreResponse::Opened(state) => self.open_account(now, *state),
            StoreResponse::Stored { gap, entry } => {
                let entries = self
                    .unstored_entries
                    .take()
                    .expect("a request is outstanding");
                for entry in &entries {
                    self.handle_stored_entry(now, entry);
                }
                self.fetch_gap(now, gap);
                if let Some(saved) = entry.and_then(|entry| entry.to_acknowledged()) {
                    self.uplink.restore_acknowledgement(now, saved);
                }
            }
        }
    }

    fn open_account(&mut self, now: Instant, state: StoredState) {
        if self.is_enrolled {
            self.uplink.request_acknowledgement(now, None);
        }
        self.is_enrolled |= state.last_saved.is_some();
        self.clearing = None;
        self.unstored_entries = None;
        self.saved_interval = None;
        self.gap = None;
        self.fetch_gap(now, state.gap);
        self.undated_readings.earlier_sample = state.undated_sample;
        let limits = Limits::new(&self.manifest.member.nameplate);
        let charge_mask = ChargeMask::from_secret(&self.secret);
        let mut account = Account::new(state.clone(), self.schedule, limits, charge_mask);
        // A store that reopens is empty, and the readings in memory are still valid.
        if let Some(readings) =
            (self.account.as_ref()).and_then(Account::get_unacknowledged_readings)
        {
            account.restore_readings(readings.to_vec());
        }
        self.account = Some(account);
        let newest = state.pending.as_ref().or(state.last_saved.as_ref());
        self.report_history(now, newest);
        for entry in state.last_saved.iter().chain(&state.pending) {
            self.handle_stored_entry(now, entry);
        }
    }

    fn report_history(&mut self, now: Instant, newest: Option<&Entry>) {
        let acknowledgement = self.account.as_ref().and_then(Account::get_acknowledgement);
        let headers = newest.map_or(&[][..], |entry| &entry.headers);
        (self.uplink).set_history(now, acknowledgement.map(|last| last.sequence), headers);
    }

    /// A receipt leaves the site only once it is durable, because a neighbor's record may match it.
    fn handle_stored_entry(&mut self, now: Instant, entry: &Entry) {
        let receipt = &entry.receipt.value;
        let pending = self.account.as_ref().and_then(Account::get_pending_receipt);
        if entry.acknowledgement.is_none() && pending == Some(&entry.receipt) {
            // The site's key may have changed since it signed.
            (self.uplink).submit_receipt(now, Signed::new(receipt.clone(), &self.secret));
            self.report_history(now, Some(entry));
        } else if entry.acknowledgement.is_some()
            && receipt.get_last_interval() >= self.saved_interval
        {
            self.saved_interval = receipt.get_last_interval();
            self.report_history(now, Some(entry));
        }
    }

    fn fetch_gap(&mut self, now: Instant, gap: Option<Gap>) {
        if let Some(gap) = gap.filter(|gap| self.gap != Some(*gap)) {
            self.uplink.request_acknowledgement(now, Some(gap.sequence));
        }
        self.gap = gap;
    }

    fn handle_battery(&mut self, now: Instant, reading: Option<&BatteryReading>) {
        if let Some(reading) = reading.filter(|_| self.clock.is_none() || self.account.is_none()) {
            self.undated_readings.handle_reading(now, reading);
        }
        let Some(time) = self.clock.map(|clock| clock.read(now)) else {
            return;
        };
        self.close_intervals(now);
        self.pause_deadline = Some(now + MAX_BATTERY_EVENT_GAP);
        let Some(account) = &mut self.account else {
            return;
        };
        match (reading, &mut self.restoration) {
            (
                Some(reading),
                Restoration::Waiting {
                    battery_readings, ..
                },
            ) => battery_readings.push((now, *reading)),
            (Some(reading), _) => {
                account.handle_reading(time, reading);
                self.last_reading = Some((time, *reading));
            }
            (None, _) => {}
        }
        let power = reading.map(|reading| reading.power).unwrap_or_default();
        self.retirement.update(time, &self.manifest.member, power);
    }

    fn handle_uplink_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::Header(header) => self.headers.insert_header(now, header),
            Event::Acknowledged { receipt, .. } => self.handle_acknowledged(now, *receipt),
            Event::LoadAcknowledgement(sequence) => {
                if let Some(account) = &mut self.account {
                    account.request_entry(sequence);
                }
            }
            Event::NoReceipt => {}
        }
    }

    fn handle_acknowledged(&mut self, now: Instant, saved: AcknowledgedReceipt) {
        self.is_enrolled = true;
        let Some(account) = &mut self.account else {
            return;
        };
        let sequence = saved.receipt.value.sequence;
        if let Some(gap) = self.gap.filter(|gap| gap.sequence == sequence) {
            account.restore_receipt(saved, gap, &self.secret);
            return;
        }
        account
            .restored_readings
            .extend(self.replicas.take_restored_readings());
        if account.adopt_receipt(&saved, &self.secret) {
            // Its draft would continue an older receipt.
            self.clearing = None;
            // A receipt that waited for the next reading would reveal the time of that reading.
            let has_paused = self.pause_deadline.is_none_or(|deadline| now > deadline);
            if let Some((time, reading)) = self
                .last_reading
                .filter(|_| !account.is_meter_current && !has_paused)
            {
                account.handle_reading(time, &reading);
            }
        }
    }

    /// Returns whether the restoration is complete.
    fn advance_restoration(&mut self, now: Instant) -> bool {
        let (Some(account), Some(clock)) = (&mut self.account, self.clock) else {
            return false;
        };
        if matches!(self.restoration, Restoration::NotStarted) {
            self.restoration = Restoration::Waiting {
                deadline: now + RESTORE_TIMEOUT,
                battery_readings: Vec::from_iter(self.undated_readings.take_highest_reading()),
            };
        }
        let Restoration::Waiting {
            deadline,
            battery_readings,
        } = &self.restoration
        else {
            return true;
        };
        if now < *deadline && !self.replicas.have_all_peers_restored() {
            return false;
        }
        let mut readings = self.replicas.take_restored_readings();
        let undated = &self.undated_readings;
        readings.extend(undated.date_earlier_sample(now, clock.read(now), self.schedule));
        account.restore_readings(readings);
        for (read_at, reading) in battery_readings {
            let time = clock.read(*read_at);
            if let Some(recorder) = account
                .recorder
                .as_mut()
                .filter(|_| account.is_meter_current)
            {
                recorder.advance_to(self.schedule.get_interval(time));
            }
            account.handle_reading(time, reading);
            self.last_reading = Some((time, *reading));
        }
        self.restoration = Restoration::Complete;
        true
    }

    /// Returns whether the ended intervals are closed, which takes the time and a reading.
    fn close_intervals(&mut self, now: Instant) -> bool {
        let (true, Some(account), Some(clock)) =
            (self.advance_restoration(now), &mut self.account, self.clock)
        else {
            return false;
        };
        // The battery moves until its watchdog expires, so that energy belongs to the start of a pause.
        if self
            .pause_deadline
            .take_if(|deadline| now > *deadline)
            .is_some()
        {
            account.is_meter_current = false;
        }
        if account.is_meter_current {
            self.reading_deadline = None;
        } else if now
            < *self
                .reading_deadline
                .get_or_insert(now + FIRST_READING_TIMEOUT)
        {
            return false;
        }
        if let Some(recorder) = &mut account.recorder {
            recorder.advance_to(self.schedule.get_interval(clock.read(now)));
        }
        true
    }

    fn start_receipt(&mut self, now: Instant) {
        let Some(account) = self
            .account
            .as_mut()
            .filter(|account| account.get_pending_receipt().is_none())
        else {
            return;
        };
        let Some(next_interval) = account.get_acknowledgement().map(|last| last.next_interval)
        else {
            if let Some(draft) = account.build_opening_draft() {
                self.finish_receipt(draft, &[]);
            }
            return;
        };
        let headers = match self.headers.find_batch(next_interval) {
            HeaderBatch::Incomplete => return,
            HeaderBatch::Missing(interval) => return self.uplink.request_headers(now, interval),
            HeaderBatch::Complete(headers) => headers,
        };
        let last_interval = next_interval + headers.len() as Interval - 1;
        let Some(mut draft) = account.build_draft(headers) else {
            return;
        };
        draft.is_final =
            (self.retirement).is_complete_at(self.schedule.get_end_time(last_interval));
        // A final receipt has no links, because the site may be removed before it learns which of them matched.
        if !draft.is_final && self.headers.is_clearing_open(now, last_interval) {
            let headers = draft.list_headers();
            let clearing =
                Clearing::new(now, &self.manifest, &headers, draft.balance, &mut self.rng);
            self.clearing = Some((draft, clearing));
        } else {
            self.finish_receipt(draft, &[]);
        }
    }

    fn advance_clearing(&mut self, now: Instant) {
        let Some((_, clearing)) = &mut self.clearing else {
            return;
        };
        let has_ended = clearing.advance(now, &self.signing_key, &mut self.rng);
        (self.outputs).extend(std::iter::from_fn(|| clearing.poll_output()));
        if let Some((draft, clearing)) = self.clearing.take_if(|_| has_ended) {
            self.finish_receipt(draft, &clearing.list_signed_links());
        }
    }

    fn finish_receipt(&mut self, draft: Draft, links: &[SignedLink]) {
        let entry = draft.into_entry(links, &self.manifest, &self.secret, &mut self.rng);
        (self
            .account
            .as_mut()
            .expect("a draft comes from the account"))
        .set_pending_entry(entry);
    }

    fn advance(&mut self, now: Instant) {
        while let Some(event) = self.uplink.poll_event() {
            self.handle_uplink_event(now, event);
        }
        if self.close_intervals(now) && self.clearing.is_none() {
            self.start_receipt(now);
        }
        self.advance_clearing(now);
        self.store_and_replicate_readings(now);
        if let Some(sample) = (self.undated_readings).take_due_sample(now, self.clock.is_some())
            && let Some(account) = &mut self.account
        {
            account.store_undated_sample(sample);
        }
        (self.outputs).extend(std::iter::from_fn(|| self.replicas.poll_output()));
        // Energy that moved earlier would be in no receipt if the disk were lost.
        let is_power_held = self.clock.is_none() || !self.is_enrolled;
        if self.is_power_held.replace(is_power_held) != Some(is_power_held) {
            self.outputs
                .push_back(ServiceOutput::HoldPower(is_power_held));
        }
    }
}

impl Service for SiteSettlement {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.uplink.handle_event(now, event);
        self.replicas.handle_event(event);
        match event {
            ServiceEvent::Round(report) => {
                self.clock = (report.fleet_time.map(|time| Clock(now, time))).or(self.clock);
            }
            ServiceEvent::TimeEstimate(time) => self.clock = Some(Clock(now, *time)),
            ServiceEvent::Battery(reading) => self.handle_battery(now, reading.as_ref()),
            ServiceEvent::Message { peer, payload } => {
                if let Some((_, clearing)) = &mut self.clearing
                    && let Some(message) = ClearingMessage::from_payload(payload)
                {
                    clearing.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                self.manifest = (**manifest).clone();
                if let Some(account) = &mut self.account {
                    account.limits = account
                        .limits
                        .widen(Limits::new(&manifest.member.nameplate));
                }
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if self.outputs.is_empty() {
            self.advance(now);
        }
        (self.outputs.pop_front()).or_else(|| self.uplink.poll_output(now))
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let restore_deadline = match self.restoration {
            Restoration::Waiting { deadline, .. } => Some(deadline),
            _ => None,
        };
        let clearing_deadline = self
            .clearing
            .as_ref()
            .map(|(_, clearing)| clearing.get_deadline());
        [
            clearing_deadline,
            restore_deadline,
            self.undated_readings.get_store_deadline(),
            self.get_timer_deadline(),
            self.uplink.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}
