//! A site's durable state: its newest acknowledged receipt, the pending one, and the readings since.

use super::draft::Draft;
use super::meter::{ChargeMask, Limits, read_registers};
use super::recorder::Recorder;
use crate::store::{Gap, Migration, StoreRequest, StoredState};
use crate::{
    AcknowledgedReceipt, Acknowledgement, Amount, Certified, Entry, Header, Interval, Opening,
    Reading, Receipt, Sample, Schedule, Sequence, Statement, StatementKey,
};
use nexbridge_types::{BatteryReading, FleetTime, SecretKey, Signed};

struct SavedReceipt {
    acknowledgement: Acknowledgement,
    statement_key: StatementKey,
    /// `None` if the site has lost both its disk and the secret that sealed it.
    statement: Option<Statement>,
}

impl SavedReceipt {
    fn new(entry: &Entry) -> Self {
        let statement = entry.open_statement();
        if statement.is_none() {
            log::error!(
                "receipt {} was sealed with another key; its period needs a manual close",
                entry.get_sequence()
            );
        }
        let acknowledgement = entry.acknowledgement.as_ref();
        Self {
            acknowledgement: acknowledgement.expect("the entry is saved").value,
            statement_key: entry.statement_key,
            statement,
        }
    }
}

pub(super) struct Account {
    schedule: Schedule,
    pub limits: Limits,
    charge_mask: ChargeMask,
    saved: Option<SavedReceipt>,
    pending: Option<Entry>,
    /// `None` until there is a sample to start from.
    pub recorder: Option<Recorder>,
    /// Whether the meter has been read since it started from a stored sample, and since the last pause.
    pub is_meter_current: bool,
    /// The unacknowledged readings of earlier processes that the neighbors have returned.
    pub restored_readings: Vec<Reading>,
    migration: Option<Migration>,
    /// Changes for the next store request.
    unstored: StoreRequest,
}

impl Account {
    pub fn new(
        state: StoredState,
        schedule: Schedule,
        limits: Limits,
        charge_mask: ChargeMask,
    ) -> Self {
        let saved = state.last_saved.as_ref().map(SavedReceipt::new);
        let pending_sample = (state.pending.as_ref().and_then(Entry::open_statement))
            .map(|statement| statement.last_sample);
        let start = match &saved {
            Some(saved) => (saved.statement.as_ref())
                .map(|statement| statement.last_sample)
                .or(state.readings.first().map(|reading| reading.start))
                .map(|sample| (sample, saved.acknowledgement.next_interval)),
            None => pending_sample
                .or(state.migration.map(|migration| migration.last_sample))
                .map(|sample| (sample, schedule.get_interval(sample.time))),
        };
        Self {
            schedule,
            limits,
            charge_mask,
            saved,
            pending: state.pending,
            recorder: start
                .map(|(sample, interval)| Recorder::new(sample, interval, &state.readings, limits)),
            is_meter_current: false,
            restored_readings: Vec::new(),
            migration: state.migration,
            unstored: StoreRequest::default(),
        }
    }

    pub fn get_acknowledgement(&self) -> Option<&Acknowledgement> {
        self.saved.as_ref().map(|saved| &saved.acknowledgement)
    }

    pub fn get_pending_receipt(&self) -> Option<&Signed<Receipt>> {
        self.pending.as_ref().map(|entry| &entry.receipt)
    }

    pub fn handle_reading(&mut self, time: FleetTime, reading: &BatteryReading) {
        let charge = self.charge_mask.mask_charge(reading.charge);
        let recorder = self.recorder.get_or_insert_with(|| {
            let registers = read_registers(reading);
            let next_interval = (self.saved.as_ref())
                .map_or(self.schedule.get_interval(time), |saved| {
                    saved.acknowledgement.next_interval
                });
            Recorder::new(
                Sample::new(time, registers, charge),
                next_interval,
                &[],
                self.limits,
            )
        });
        recorder.handle_reading(time, reading, charge, self.limits);
        self.is_meter_current = true;
    }

    /// Adds `readings` to the recorder, now and whenever a receipt is adopted.
    pub fn restore_readings(&mut self, readings: Vec<Reading>) {
        self.restored_readings.extend(readings);
        if let Some(recorder) = &mut self.recorder {
            let (billed, next_interval) = (
                recorder.get_billed_sample(),
                recorder.get_readings()[0].interval,
            );
            self.is_meter_current &=
                recorder.rebase(billed, next_interval, &self.restored_readings, self.limits);
        }
    }

    /// Returns the readings to replicate. Those of a site without a receipt would replace better ones.
    pub fn get_unacknowledged_readings(&self) -> Option<&[Reading]> {
        let recorder = self.saved.as_ref().and(self.recorder.as_ref())?;
        Some(recorder.get_readings())
    }

    /// Returns `None` unless the site has no receipt and knows its registers.
    pub fn build_opening_draft(&self) -> Option<Draft> {
        let recorder = (self.recorder.as_ref()).filter(|_| self.saved.is_none())?;
        let balance = (self.migration).map_or(Amount::ZERO, |migration| migration.balance);
        Some(Draft::new_opening(recorder.get_billed_sample(), balance))
    }

    /// `headers` follow the newest acknowledged receipt. Returns `None` if the registers are unknown.
    pub fn build_draft(&mut self, headers: Vec<Certified<Header>>) -> Option<Draft> {
        let (saved, recorder) = (self.saved.as_ref()?, self.recorder.as_mut()?);
        let acknowledgement = saved.acknowledgement;
        let first_header = headers[0].value;
        assert_eq!(first_header.interval, acknowledgement.next_interval);
        let intervals = first_header.interval..first_header.interval + headers.len() as Interval;
        // A header proves that its interval has ended, even if this site's clock is behind.
        recorder.advance_to(intervals.end);
        let (metered, last_sample) = recorder.list_metered(intervals);
        let weight_kwh = acknowledgement.next_weight_kwh;
        let balance = (headers.iter().zip(&metered))
            .map(|(header, &metered)| header.value.compute_position(weight_kwh, metered).amount)
            .sum();
        let previous = saved.statement.as_ref();
        let period_total = if first_header.period == acknowledgement.period {
            previous.and_then(|statement| statement.period_total)
        } else {
            Some(Opening::default())
        };
        Some(Draft {
            sequence: acknowledgement.sequence + 1,
            headers,
            balance,
            statement: Statement {
                weight_kwh,
                metered,
                last_sample,
                position: previous.map_or(Amount::ZERO, |statement| statement.position),
                period_total,
                previous_key: saved.statement_key,
                ..Statement::default()
            },
            is_final: false,
        })
    }

    pub fn set_pending_entry(&mut self, entry: Entry) {
        assert!(self.pending.is_none());
        if let Some(recorder) = &mut self.recorder {
            recorder.store_open_reading();
        }
        self.unstored.entries.push(entry.clone());
        self.pending = Some(entry);
    }

    /// Adopts `saved` even over the site's own pending receipt. Returns false if it is not newer than
    /// the last one adopted.
    pub fn adopt_receipt(&mut self, saved: &AcknowledgedReceipt, secret: &SecretKey) -> bool {
        let acknowledgement = saved.acknowledgement.value;
        let last_sequence = self.get_acknowledgement().map(|last| last.sequence);
        if Some(acknowledgement.sequence) <= last_sequence {
            return false;
        }
        let own = (self.pending).take_if(|own| own.receipt.value == saved.receipt.value);
        // The answer to a submission omits the headers, and may outlive the account that made it.
        if own.is_none() && saved.headers.len() != saved.receipt.value.intervals.len() {
            return false;
        }
        self.pending = None;
        let entry = match own {
            Some(own) => Entry {
                receipt: saved.receipt.clone(),
                acknowledgement: Some(saved.acknowledgement.clone()),
                ..own
            },
            None => {
                let key = saved.receipt.value.statement.derive_key(secret);
                Entry::from_acknowledged(saved.clone(), key)
            }
        };
        let saved = SavedReceipt::new(&entry);
        let next_interval = acknowledgement.next_interval;
        let billed = match &saved.statement {
            Some(statement) => Some(statement.last_sample),
            None => {
                (self.recorder.as_ref()).and_then(|recorder| recorder.find_start(next_interval))
            }
        };
        (self.restored_readings).retain(|reading| reading.interval >= next_interval);
        if let Some(billed) = billed {
            let recorder = (self.recorder)
                .get_or_insert_with(|| Recorder::new(billed, next_interval, &[], self.limits));
            self.is_meter_current &=
                recorder.rebase(billed, next_interval, &self.restored_readings, self.limits);
        } else {
            self.recorder = None;
            self.is_meter_current = false;
        }
        self.saved = Some(saved);
        self.unstored.entries.push(entry);
        true
    }

    /// Stores the receipt that `gap` names.
    pub fn restore_receipt(&mut self, saved: AcknowledgedReceipt, gap: Gap, secret: &SecretKey) {
        let statement = &saved.receipt.value.statement;
        let own_key = statement.derive_key(secret);
        let key = statement
            .open(&own_key)
            .map_or(gap.statement_key, |_| own_key);
        (self.unstored.entries).push(Entry::from_acknowledged(saved, key));
    }

    pub fn store_undated_sample(&mut self, sample: Sample) {
        self.unstored.undated_sample = Some(sample);
    }

    pub fn request_entry(&mut self, sequence: Sequence) {
        self.unstored.read_sequence = Some(sequence);
    }

    pub fn take_store_request(&mut self) -> Option<StoreRequest> {
        let mut request = std::mem::take(&mut self.unstored);
        if let Some(recorder) = &mut self.recorder {
            request.readings = recorder.take_unstored_readings();
        }
        let has_changes = !request.readings.is_empty()
            || !request.entries.is_empty()
            || request.undated_sample.is_some();
        (has_changes || request.read_sequence.is_some()).then_some(request)
    }
}
