//! The site's state machine: it decides when to read, clear, store and file.

use super::account::Account;
use super::clearing::{Clearing, SignedLink};
use super::draft::Draft;
use super::headers::{HeaderBatch, HeaderBuffer};
use super::recorder::Recorder;
use super::replicas::Replicas;
use super::retirement::Retirement;
use super::timer::{Task, Timer};
use super::undated::UndatedReadings;
use super::wire::ClearingMessage;
use crate::store::{Gap, StoreRequest, StoreResponse, StoredState};
use crate::transport::{Event, Uplink};
use crate::{
    AcknowledgedReceipt, ClearingTimes, Entry, Interval, Receipt, Schedule, Sequence, StatementKey,
    StatementRoot,
};
use ed25519_dalek::SigningKey;
use nexbridge_meter::{ChargeMask, Limits, interpolate_reading};
use nexbridge_types::{
    BatteryReading, Channel, FleetTime, Instant, NodeManifest, RoundReport, SecretKey, Service,
    ServiceEvent, ServiceOutput, Signed,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::VecDeque;
use std::time::Duration;

/// How long intervals stay open for the meter's first reading, so that the energy of an outage gets
/// the price of the interval in which it began. A battery may take minutes to start after a power loss.
const FIRST_READING_TIMEOUT: Duration = Duration::from_hours(1);
/// The same for the battery of a running site, from the interval's end. A connected site saves within 30 s.
const BATTERY_OUTAGE_TIMEOUT: Duration = Duration::from_secs(25);
/// The same for a site that has no earlier reading, and therefore no unread energy.
const NEW_METER_TIMEOUT: Duration = Duration::from_secs(5);
/// Polls are at most 1.25 s apart. An interval whose last reading may be older than this waits for the next one.
const MAX_READING_AGE: Duration = Duration::from_millis(1_300);
/// Battery events come every second, so a longer gap than this and two request cycles is a pause of the process.
const MAX_BATTERY_EVENT_GAP: Duration = Duration::from_secs(3);
/// How long a site that has the time waits for its store and for absent neighbors to return its readings.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a site that has lost its readings files nothing while only absent neighbors may have their replicas.
/// It must save within 30 s of its connection.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(15);
/// A site that needs the newest receipt asks again this long after a stale gateway's answer.
const STALE_ANSWER_DELAY: Duration = Duration::from_secs(2);

/// The meter follows the battery only after the readings of earlier processes, which precede its own.
enum Restoration {
    /// The site lacks the time.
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
    /// Until the store opens, it works like that of an empty disk, but builds no receipt.
    account: Account,
    is_store_open: bool,
    /// The gateways' newest receipt, while the neighbors may still return the key of its statement,
    /// and `is_newest` of its event.
    unopened_receipt: Option<(AcknowledgedReceipt, bool)>,
    /// Whether the account has held the gateways' newest receipt. Older checkpoints would replace better ones.
    has_newest_receipt: bool,
    /// Whether a gateway has answered which receipt is the newest, if only from an old log.
    has_gateway_answer: bool,
    /// `REPLICA_TIMEOUT` after the site has got the time, until that passes.
    replica_deadline: Option<Instant>,
    headers: HeaderBuffer,
    clearing: Option<(Draft, Clearing)>,
    retirement: Retirement,
    undated_readings: UndatedReadings,
    /// Since when the account waits for a reading.
    reading_awaited_since: Option<Instant>,
    /// Until when an ended interval stays open for a battery that does not answer.
    outage_deadline: Option<Instant>,
    /// From this time on, the process counts as paused since its last battery event.
    pause_deadline: Option<Instant>,
    /// The newest reading that the account has had.
    last_reading: Option<(FleetTime, BatteryReading)>,
    replicas: Replicas,
    restoration: Restoration,
    timer: Timer,
    outstanding_request: Option<StoreRequest>,
    /// Whether the neighbors' replicas need a store request.
    are_replicas_due: bool,
    /// The parts of the history that are being fetched.
    gaps: Vec<Gap>,
    /// Whether the gateways lack those parts too.
    are_gaps_permanent: bool,
    /// The sequence and the last interval of the newest receipt that the store holds as saved.
    stored_sequence: Option<Sequence>,
    saved_interval: Option<Interval>,
    /// Whether the gateways are known to hold the site's opening registers.
    is_enrolled: bool,
    /// `None` before the first output.
    is_power_held: Option<bool>,
    outputs: VecDeque<ServiceOutput>,
}

fn build_account(state: StoredState, secret: &SecretKey, manifest: &NodeManifest) -> Account {
    let schedule = Schedule::new(&manifest.parameters);
    let limits = Limits::new(&manifest.member.compute_peak_nameplate());
    Account::new(state, schedule, limits, ChargeMask::from_secret(secret))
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
        uplink.request_acknowledgement(Instant::default());
        Self {
            secret: secret.clone(),
            signing_key: secret.derive_signing_key(),
            manifest: manifest.clone(),
            schedule,
            rng,
            uplink,
            clock: None,
            account: build_account(StoredState::default(), secret, manifest),
            is_store_open: false,
            unopened_receipt: None,
            has_newest_receipt: false,
            has_gateway_answer: false,
            replica_deadline: None,
            headers: HeaderBuffer::default(),
            clearing: None,
            retirement: Retirement::default(),
            undated_readings: UndatedReadings::new(ChargeMask::from_secret(secret), wall_time),
            reading_awaited_since: None,
            outage_deadline: None,
            pause_deadline: None,
            last_reading: None,
            replicas: Replicas::new(secret, manifest),
            restoration: Restoration::NotStarted,
            timer: Timer::new(schedule, manifest.member.id),
            outstanding_request: None,
            are_replicas_due: false,
            gaps: Vec::new(),
            are_gaps_permanent: false,
            stored_sequence: None,
            saved_interval: None,
            is_enrolled: false,
            is_power_held: None,
            outputs: VecDeque::new(),
        }
    }

    /// `roots` are those of the site's former secrets, and open the receipts that it has sealed with them.
    pub fn add_statement_roots(&mut self, roots: &[StatementRoot]) {
        self.replicas.add_statement_roots(roots);
    }

    /// The newest interval whose records the store holds as saved.
    pub fn get_saved_interval(&self) -> Option<Interval> {
        self.saved_interval
    }

    /// Returns a warning for the owner while the bill does not simply follow the meter's registers.
    pub fn describe_meter_fault(&self) -> Option<&'static str> {
        self.account.describe_meter_fault()
    }

    /// Returns the time from which periodic events have an effect again. See [`super::WakeFilter`].
    pub fn get_deferral_deadline(&self) -> Option<Instant> {
        let is_recording = self.account.is_meter_current && self.account.recorder.is_some();
        self.get_timer_deadline().filter(|_| is_recording)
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
        if task == Some(Task::StoreIntervalEnd) {
            self.replicas.schedule_new_readings();
        }
        let Some(readings) = self.account.get_unacknowledged_readings() else {
            return;
        };
        // After a restart, these readings would pass for the lost ones.
        if (self.account.has_lost_readings
            || self.replica_deadline.is_some() && self.account.may_lack_readings())
            && !self
                .replicas
                .has_returned_reading_from(readings[0].interval)
            && self.replicas.has_awaited_peer()
        {
            return;
        }
        let list_keys = || self.account.list_statement_keys();
        (self.replicas).send_due_readings(readings, list_keys, &mut self.rng);
        if task == Some(Task::StorePeriodically) {
            (self.replicas).send_to_next_peer(&readings[readings.len() - 1], &mut self.rng);
        }
    }

    /// Makes the next store request include the newest registers. Call it before an exit.
    pub fn store_open_reading(&mut self) {
        if let Some(recorder) = &mut self.account.recorder {
            recorder.store_open_reading();
        }
    }

    /// Call it after [`Service::poll_output`] has returned `None`.
    pub fn poll_store_request(&mut self) -> Option<StoreRequest> {
        if !self.is_store_open || self.outstanding_request.is_some() {
            return None;
        }
        let are_replicas_due = std::mem::take(&mut self.are_replicas_due);
        let log_replicas = self.uplink.take_unstored_replicas();
        let mut request = self
            .account
            .take_store_request(are_replicas_due || !log_replicas.is_empty())?;
        self.outstanding_request = Some(request.clone());
        request.replicas = self.replicas.take_changes();
        request.log_replicas = log_replicas;
        Some(request)
    }

    pub fn handle_store_response(&mut self, now: Instant, response: StoreResponse) {
        match response {
            StoreResponse::Opened(state) => self.open_account(now, *state),
            StoreResponse::Stored { gaps, entry } => {
                let request = (self.outstanding_request.take()).expect("a request is outstanding");
                for entry in &request.entries {
                    self.handle_stored_entry(now, entry);
                }
                self.fetch_gaps(now, gaps);
                if let Some(saved) = entry.and_then(|entry| entry.to_acknowledged()) {
                    self.uplink.restore_acknowledgement(now, saved);
                } else if let Some(sequence) = request.read_sequence {
                    self.uplink.skip_acknowledgement(now, sequence);
                }
                self.uplink.handle_stored_replicas();
            }
        }
    }

    fn open_account(&mut self, now: Instant, mut state: StoredState) {
        self.uplink
            .load_replicas(std::mem::take(&mut state.log_replicas));
        if self.is_enrolled {
            self.uplink.request_acknowledgement(now);
        }
        self.is_enrolled |= state.last_saved.is_some();
        self.is_store_open = true;
        self.clearing = None;
        (self.stored_sequence, self.saved_interval) = (None, None);
        self.gaps.clear();
        self.fetch_gaps(now, std::mem::take(&mut state.gaps));
        (self.replicas).handle_opened_store(std::mem::take(&mut state.replicas));
        self.replicas.schedule_all_readings();
        self.undated_readings.earlier_sample = state.undated_sample;
        let canceled_request = self.outstanding_request.take();
        if let Some(sequence) = canceled_request.and_then(|request| request.read_sequence) {
            self.account.request_entry(sequence);
        }
        let account = build_account(state.clone(), &self.secret, &self.manifest);
        let previous = std::mem::replace(&mut self.account, account);
        self.account.merge_previous(previous);
        let newest = state.pending.as_ref().or(state.last_saved.as_ref());
        (self.uplink).load_acknowledgement(
            state
                .last_saved
                .as_ref()
                .and_then(|entry| entry.acknowledgement.clone()),
        );
        self.report_history(now, newest);
        for entry in state.last_saved.iter().chain(&state.pending) {
            self.handle_stored_entry(now, entry);
        }
    }

    fn report_history(&mut self, now: Instant, newest: Option<&Entry>) {
        let acknowledgement = self.account.get_acknowledgement();
        let headers = newest.map_or(&[][..], |entry| &entry.headers);
        (self.uplink).set_history(now, acknowledgement.map(|last| last.sequence), headers);
    }

    /// A receipt leaves the site only once it is durable, because a neighbor's record may match it.
    fn handle_stored_entry(&mut self, now: Instant, entry: &Entry) {
        let receipt = &entry.receipt.value;
        let pending = self.account.get_pending_receipt();
        if entry.acknowledgement.is_none() && pending == Some(&entry.receipt) {
            // The site's key may have changed since it signed.
            (self.uplink).submit_receipt(now, Signed::new(receipt.clone(), &self.secret));
            self.report_history(now, Some(entry));
        } else if entry.acknowledgement.is_some()
            && receipt.get_last_interval() >= self.saved_interval
        {
            self.stored_sequence = Some(receipt.sequence);
            self.saved_interval = receipt.get_last_interval();
            self.report_history(now, Some(entry));
        }
    }

    fn fetch_gaps(&mut self, now: Instant, gaps: Vec<Gap>) {
        if gaps != self.gaps {
            let ranges = gaps.iter().map(|gap| gap.sequences.clone()).collect();
            self.uplink.request_history(now, ranges);
            (self.gaps, self.are_gaps_permanent) = (gaps, false);
        }
    }

    /// Whether the store holds every receipt that the gateways can return. It reports the gaps before
    /// a receipt only when it has stored that receipt.
    fn is_history_stored(&self) -> bool {
        let next_sequence = self.stored_sequence.map_or(0, |sequence| sequence + 1);
        (self.gaps.is_empty() || self.are_gaps_permanent)
            && self.account.is_newer(next_sequence + 1)
    }

    fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        let header_interval = self.uplink.get_newest_interval();
        let confirmed_time = report.unverified_time.filter(|time| {
            let interval = self.schedule.get_interval(*time);
            (self.undated_readings).confirm_unverified_interval(interval, header_interval)
        });
        let time = report.fleet_time.or(confirmed_time);
        self.clock = time.map(|time| Clock(now, time)).or(self.clock);
    }

    fn handle_battery(&mut self, now: Instant, reading: Option<&BatteryReading>) {
        if let Some(reading) = reading.filter(|_| self.clock.is_none()) {
            self.undated_readings.handle_reading(now, reading);
        }
        let Some(time) = self.clock.map(|clock| clock.read(now)) else {
            return;
        };
        if let Some(reading) = reading {
            self.divide_reading_gap(time, reading);
        }
        self.close_intervals(now);
        let request_cycle = reading.map_or(Duration::ZERO, |reading| reading.request_cycle);
        self.pause_deadline = Some(now + MAX_BATTERY_EVENT_GAP + 2 * request_cycle);
        match (reading, &mut self.restoration) {
            (
                Some(reading),
                Restoration::Waiting {
                    battery_readings, ..
                },
            ) => battery_readings.push((now, *reading)),
            (Some(reading), _) => {
                self.account.handle_reading(time, reading);
                self.last_reading = Some((time, *reading));
            }
            (None, _) => {}
        }
        self.retirement.update(time, &self.manifest.member, reading);
    }

    /// Returns the time after which the newest reading is too old to end an interval.
    fn find_stale_time(&self) -> Option<FleetTime> {
        let (time, reading) = self.last_reading?;
        let remaining = MAX_READING_AGE.saturating_sub(reading.latency);
        Some(FleetTime(time.0 + remaining.as_millis() as u64))
    }

    /// If the open interval has ended before the late `reading`, gives it its part of the energy since the last one.
    fn divide_reading_gap(&mut self, time: FleetTime, reading: &BatteryReading) {
        let open =
            (self.account.recorder.as_ref()).and_then(|recorder| recorder.get_readings().last());
        let (Some(open), Some((last_time, last))) = (open, self.last_reading) else {
            return;
        };
        let end_time = self.schedule.get_end_time(open.interval);
        if open.end.time == last_time
            && last_time < end_time
            && Some(time) > self.find_stale_time()
            && self.schedule.get_interval(time) == open.interval + 1
            && let Some(end_reading) = interpolate_reading(
                [&last, reading],
                end_time.0 - last_time.0,
                time.0 - last_time.0,
                self.account.limits,
            )
        {
            self.account.handle_reading(end_time, &end_reading);
            (self.last_reading, self.pause_deadline) = (Some((end_time, end_reading)), None);
        }
    }

    fn handle_uplink_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::Header(header) => self.headers.insert_header(now, header),
            Event::Acknowledged { receipt, is_newest } => {
                (self.is_enrolled, self.has_gateway_answer) = (true, true);
                self.unopened_receipt = Some((*receipt, is_newest));
                self.open_newest_receipt(now);
                let is_unopened = self.unopened_receipt.is_some();
                if !is_newest && (is_unopened || self.account.is_restored) {
                    self.uplink
                        .request_acknowledgement(now + STALE_ANSWER_DELAY);
                } else if is_unopened {
                    let peers = self.replicas.list_awaited_peers();
                    let ids = Vec::from_iter(peers.iter().map(ToString::to_string)).join(", ");
                    log::warn!(
                        "the newest receipt was sealed with another key; settlement waits for the key shares of sites {ids}"
                    );
                }
            }
            Event::History(receipts) => {
                self.are_gaps_permanent = receipts.is_empty();
                for gap in &self.gaps {
                    let find_key = |statement: &_| self.replicas.find_statement_key(statement);
                    self.account.restore_receipts(&receipts, gap, find_key);
                }
            }
            Event::LoadAcknowledgement(sequence) => self.account.request_entry(sequence),
            Event::NoReceipt => self.has_gateway_answer = true,
        }
    }

    /// Adopts `unopened_receipt`, unless it needs a key that an absent neighbor may hold.
    fn open_newest_receipt(&mut self, now: Instant) {
        let Some((saved, is_newest)) = self.unopened_receipt.take() else {
            return;
        };
        let Receipt {
            sequence,
            statement,
            ..
        } = &saved.receipt.value;
        let key = (self.account.list_statement_keys().into_iter())
            .find(|key| statement.open(key).is_some())
            .or_else(|| self.replicas.find_statement_key(statement));
        // A later receipt, which a stale gateway lacks, contains the key too.
        let may_get_key = !is_newest || !self.is_store_open || self.replicas.has_awaited_peer();
        if key.is_none() && may_get_key && self.account.is_newer(*sequence) {
            self.unopened_receipt = Some((saved, is_newest));
            return;
        }
        self.handle_acknowledged(now, &saved, key.unwrap_or_default());
        if is_newest {
            self.account.confirm_newest_receipt(*sequence);
            self.has_newest_receipt = true;
        }
    }

    fn handle_acknowledged(
        &mut self,
        now: Instant,
        saved: &AcknowledgedReceipt,
        key: StatementKey,
    ) {
        let account = &mut self.account;
        if account.adopt_receipt(saved, key, |entry| self.replicas.restore_checkpoint(entry)) {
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
        let (account, Some(clock)) = (&mut self.account, self.clock) else {
            return false;
        };
        if matches!(self.restoration, Restoration::NotStarted) {
            self.replica_deadline = Some(now + REPLICA_TIMEOUT);
            self.restoration = Restoration::Waiting {
                deadline: now + RESTORE_TIMEOUT,
                battery_readings: self.undated_readings.take_readings(),
            };
        }
        let Restoration::Waiting {
            deadline,
            battery_readings,
        } = &self.restoration
        else {
            let late_readings = self.replicas.take_restored_readings();
            if !late_readings.is_empty() {
                account.restore_readings(late_readings);
                self.replicas.schedule_all_readings();
            }
            return true;
        };
        if now < *deadline && (!self.is_store_open || self.replicas.has_awaited_peer()) {
            return false;
        }
        let mut readings = self.replicas.take_restored_readings();
        let undated = &self.undated_readings;
        readings.extend(undated.date_earlier_sample(now, clock.read(now), self.schedule));
        let open_interval = account.recorder.as_ref().map(Recorder::get_open_interval);
        account.restore_readings(readings);
        if let (Some(recorder), Some(interval)) = (&mut account.recorder, open_interval)
            && undated.is_earlier_time_unknown()
        {
            recorder.mark_as_estimated(interval);
        }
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

    /// Returns `None` unless the interval in which the readings stopped has just ended.
    fn find_outage_deadline(&self, now: Instant) -> Option<Instant> {
        let (time, outage_time) = (self.clock?.read(now), self.find_stale_time()?);
        let end_time = self
            .schedule
            .get_end_time(self.schedule.get_interval(outage_time));
        let elapsed = Duration::from_millis(time.0.checked_sub(end_time.0)?);
        (elapsed < BATTERY_OUTAGE_TIMEOUT).then(|| now + (BATTERY_OUTAGE_TIMEOUT - elapsed))
    }

    /// Returns whether the ended intervals are closed, which takes the time and a reading.
    fn close_intervals(&mut self, now: Instant) -> bool {
        self.outage_deadline = self.find_outage_deadline(now);
        let (true, account, Some(clock)) =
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
        // No wait can give the energy its price once the interval of an outage's start is closed.
        let timeout = if account.has_read_meter() && !account.has_closed_outage_start() {
            FIRST_READING_TIMEOUT
        } else {
            NEW_METER_TIMEOUT
        };
        let has_waited = self.reading_awaited_since.is_some();
        if account.is_meter_current {
            self.reading_awaited_since = None;
        } else if now < *self.reading_awaited_since.get_or_insert(now) + timeout {
            return false;
        }
        if self.outage_deadline.is_some() {
            return false;
        }
        if self.uplink.get_newest_interval().is_some() {
            account.start_without_meter(clock.read(now));
        }
        if let Some(recorder) = &mut account.recorder {
            let interval = self.schedule.get_interval(clock.read(now));
            // The write at the interval's end has passed, so a crash would move later energy to the wait's start.
            if has_waited && interval > recorder.get_open_interval() {
                recorder.store_open_reading();
            }
            recorder.advance_to(interval);
        }
        true
    }

    /// Returns whether the next receipt must wait for absent neighbors, which may hold what the store has lost.
    fn restore_from_replicas(&mut self) -> bool {
        if let Some(entry) = self.account.get_entry_without_checkpoint() {
            if let Some(checkpoint) = self.replicas.restore_checkpoint(entry) {
                self.account.adopt_entry(entry.clone(), Some(checkpoint));
                return true;
            }
            if self.replicas.has_awaited_peer() {
                return true;
            }
        }
        let Some(interval) = self.account.find_undivided_interval() else {
            return false;
        };
        let has_replicas = self.replicas.has_returned_reading_from(interval);
        let is_awaited =
            !has_replicas && self.replicas.has_awaited_peer() && self.replica_deadline.is_some();
        if !is_awaited
            && (!has_replicas || self.replicas.has_awaited_peer())
            && let Some(recorder) = &mut self.account.recorder
        {
            recorder.mark_as_estimated(interval);
        }
        is_awaited
    }

    /// Returns the interval that stays open for a late battery. No reading can change the earlier ones.
    fn find_awaited_interval(&self, now: Instant) -> Option<Interval> {
        // A battery that answers soon gets one receipt for all intervals.
        (self.reading_awaited_since).filter(|since| now >= *since + NEW_METER_TIMEOUT)?;
        self.account.get_acknowledgement()?;
        Some(self.account.recorder.as_ref()?.get_open_interval())
    }

    /// The receipt covers no interval from `end_interval` on.
    fn start_receipt(&mut self, now: Instant, end_interval: Interval) {
        if self.unopened_receipt.is_some() || self.restore_from_replicas() {
            return;
        }
        // The close recognizes a continuation after a rebuild of the log by the interval in which it is built.
        if self.account.has_lost_readings && !self.has_gateway_answer {
            return;
        }
        let is_history_stored = self.is_history_stored();
        let account = &mut self.account;
        if !self.is_store_open || account.get_pending_receipt().is_some() {
            return;
        }
        let Some(next_interval) = account.get_acknowledgement().map(|last| last.next_interval)
        else {
            if let Some(draft) = account.build_opening_draft() {
                self.finish_receipt(draft, &[]);
            }
            return;
        };
        let mut headers = match self.headers.find_batch(next_interval) {
            HeaderBatch::Incomplete => return,
            HeaderBatch::Missing(interval) => return self.uplink.request_headers(now, interval),
            HeaderBatch::Complete(headers) => headers,
        };
        headers.retain(|header| header.value.interval < end_interval);
        if headers.is_empty() {
            return;
        }
        let last_interval = next_interval + headers.len() as Interval - 1;
        let Some(mut draft) = account.build_draft(headers, self.manifest.parameters.log_generation)
        else {
            return;
        };
        // A final receipt leads to the site's removal, after which it can fetch nothing.
        let end_time = self.schedule.get_end_time(last_interval);
        draft.is_final = is_history_stored
            && ((self.retirement).is_complete_at(end_time, account.get_refresh_period_ms())
                || account.has_final_receipt() && self.retirement.is_idle());
        // A final receipt has no links, because the site may be removed before it learns which of them matched.
        let times = ClearingTimes::new(&self.manifest.parameters);
        if !draft.is_final && self.headers.is_clearing_open(now, last_interval, times) {
            (self.uplink).set_filing_end(now + times.get_filing_window().end);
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
        self.account.set_pending_entry(entry);
    }

    fn advance(&mut self, now: Instant) {
        while let Some(event) = self.uplink.poll_event() {
            self.handle_uplink_event(now, event);
        }
        self.open_newest_receipt(now);
        if self.is_store_open
            && let Some(sequence) = self.replicas.take_returned_sequence()
        {
            self.account.handle_returned_sequence(sequence);
        }
        self.replica_deadline.take_if(|deadline| now >= *deadline);
        let end_interval = (self.close_intervals(now).then_some(Interval::MAX))
            .or_else(|| self.find_awaited_interval(now));
        if let Some(end_interval) = end_interval.filter(|_| self.clearing.is_none()) {
            self.start_receipt(now, end_interval);
        }
        self.advance_clearing(now);
        self.store_and_replicate_readings(now);
        if self.has_newest_receipt && !self.account.is_behind_neighbors() {
            (self.replicas).send_checkpoints(self.account.get_checkpoints());
        }
        let last_dated_time = (self.account.get_unacknowledged_readings())
            .and_then(|readings| Some(readings.last()?.end.time));
        if let Some(sample) =
            (self.undated_readings).take_due_sample(now, self.clock.is_some(), last_dated_time)
        {
            self.account.store_undated_sample(sample);
        }
        self.are_replicas_due |= self.replicas.take_expired_deadline(now);
        (self.outputs).extend(std::iter::from_fn(|| self.replicas.poll_output()));
        // Energy that moved earlier would be in no receipt if the disk were lost.
        let has_time = self.clock.is_some() || self.undated_readings.has_unverified_time();
        let is_power_held = !has_time || !self.is_enrolled;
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
        self.replicas.handle_event(now, event);
        match event {
            ServiceEvent::Round(report) => self.handle_round(now, report),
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
                self.account.limits = Limits::new(&manifest.member.compute_peak_nameplate());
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
            self.outage_deadline,
            self.replica_deadline
                .filter(|_| self.account.may_lack_readings()),
            self.replicas.get_store_deadline(),
            self.undated_readings.get_store_deadline(),
            self.get_timer_deadline(),
            self.uplink.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}
