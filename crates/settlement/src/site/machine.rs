//! The site's state machine: it decides when to read, clear, store and file.

mod adoption;
mod filing;
mod metering;
mod replication;
mod storage;

use super::account::Account;
use super::clearing::Clearing;
use super::corrections::is_valid_approval;
use super::headers::HeaderBuffer;
use super::replicas::Replicas;
use super::retirement::Retirement;
use super::timer::Timer;
use super::undated::UndatedReadings;
use super::wire::ClearingMessage;
use crate::store::{Gap, StoreRequest, StoredState};
use crate::transport::Uplink;
use crate::{
    AcknowledgedReceipt, Approval, Certified, Header, Interval, Schedule, Sequence, StatementRoot,
};
use ed25519_dalek::SigningKey;
use nexbridge_meter::{ChargeMask, Limits};
use nexbridge_types::{
    BatteryReading, Channel, FleetTime, Instant, NodeManifest, RoundReport, SecretKey, Service,
    ServiceEvent, ServiceOutput, Signed,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::VecDeque;
use std::time::Duration;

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
    /// With the headers of its receipt.
    clearing: Option<(Vec<Certified<Header>>, Clearing)>,
    retirement: Retirement,
    undated_readings: UndatedReadings,
    /// From this time on, a site without any sample files its share without one.
    meter_deadline: Option<Instant>,
    /// The readings in a row that were discarded because they had stalled.
    stalled_reading_count: u8,
    /// The site files it if it continues the newest receipt.
    approval: Option<Signed<Approval>>,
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
            meter_deadline: None,
            stalled_reading_count: 0,
            approval: None,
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

    /// Makes the next receipt file `approval`, unless an earlier one has. Returns whether it is valid for this site.
    pub fn set_approval(&mut self, approval: Signed<Approval>) -> bool {
        self.approval = Some(approval).filter(|signed| is_valid_approval(signed, &self.manifest));
        self.approval.is_some()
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
        // A reading that ends a gap is stored at once.
        let is_recording = (self.account.recorder.as_ref()).is_some_and(|recorder| {
            recorder.is_meter_current() && !recorder.get_open_reading().end.is_in_gap
        });
        self.get_timer_deadline().filter(|_| is_recording)
    }

    fn get_timer_deadline(&self) -> Option<Instant> {
        let Clock(instant, time) = self.clock?;
        Some(instant + Duration::from_millis(self.timer.get_deadline()?.0.saturating_sub(time.0)))
    }

    fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        self.undated_readings.has_provisional_time |= report.is_time_provisional;
        self.clock = report
            .fleet_time
            .map(|time| Clock(now, time))
            .or(self.clock);
    }

    fn advance(&mut self, now: Instant) {
        while let Some(event) = self.uplink.poll_event() {
            self.handle_uplink_event(now, event);
        }
        self.open_newest_receipt();
        if self.is_store_open
            && let Some(sequence) = self.replicas.take_returned_sequence()
        {
            self.account.handle_returned_sequence(sequence);
        }
        self.replica_deadline.take_if(|deadline| now >= *deadline);
        if self.close_intervals(now) && self.clearing.is_none() {
            self.start_receipt(now);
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
        let has_time = self.clock.is_some() || self.undated_readings.has_provisional_time;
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
