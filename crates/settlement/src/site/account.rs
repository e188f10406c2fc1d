//! A site's durable state: its newest acknowledged receipt, the pending one, and the readings since.

use super::checkpoint::Checkpoint;
use super::corrections::{build_estimate_mask, extend_chain, state_reading};
use super::draft::Draft;
use super::recorder::Recorder;
use crate::store::{Gap, Migration, StoreRequest, StoredState};
use crate::{
    AcknowledgedReceipt, Acknowledgement, Amount, Approval, Certified, ChainStart, Entry, Header,
    Interval, Opening, Reading, Receipt, Sample, Schedule, SealedStatement, Sequence, Statement,
    StatementKey, merge_weight_ranges,
};
use nexbridge_meter::{ChargeMask, Limits, MeterFault, build_sample};
use nexbridge_types::{BatteryReading, FleetTime, MeterSource, Signed};

struct SavedReceipt {
    acknowledgement: Acknowledgement,
    entry: Entry,
    /// `None` if the statement cannot be decrypted, and the neighbors have not returned its checkpoint.
    checkpoint: Option<Checkpoint>,
    ends_with_estimate: bool,
}

impl SavedReceipt {
    fn new(entry: &Entry) -> Self {
        let statement = entry.open_statement();
        if statement.is_none() {
            log::error!(
                "receipt {} was sealed with a key that this site lacks, so the ledger cannot show it or any earlier one",
                entry.get_sequence()
            );
        }
        let acknowledgement = entry.acknowledgement.as_ref();
        Self {
            acknowledgement: acknowledgement.expect("the entry is saved").value,
            entry: entry.clone(),
            checkpoint: statement
                .as_ref()
                .map(|statement| Checkpoint::new(entry, statement)),
            ends_with_estimate: statement.is_some_and(|statement| {
                statement.is_estimated(statement.metered.len().saturating_sub(1))
            }),
        }
    }
}

pub(super) struct Account {
    schedule: Schedule,
    pub limits: Limits,
    charge_mask: ChargeMask,
    saved: Option<SavedReceipt>,
    pending: Option<Entry>,
    pending_checkpoint: Option<Checkpoint>,
    /// Whether the store was empty or old, and no receipt has been built since.
    pub has_lost_readings: bool,
    /// The value of `has_lost_readings` in the store.
    is_loss_stored: bool,
    /// That of a neighbor's checkpoint that has shown the loss.
    lost_sequence: Option<Sequence>,
    /// `None` until there is a sample to start from.
    pub recorder: Option<Recorder>,
    /// The newest interval in which this process has seen the registers cause an estimate.
    register_fault_interval: Option<Interval>,
    /// The unacknowledged readings of earlier processes that the neighbors have returned.
    pub restored_readings: Vec<Reading>,
    migration: Option<Migration>,
    pub is_restored: bool,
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
        let pending_checkpoint = state.pending.as_ref().and_then(Checkpoint::from_entry);
        let pending_sample = pending_checkpoint.map(|checkpoint| checkpoint.last_sample);
        let start = match &saved {
            Some(saved) => (saved.checkpoint)
                .map(|checkpoint| checkpoint.last_sample)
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
            pending_checkpoint,
            has_lost_readings: state.is_restored || state.has_lost_readings,
            is_loss_stored: state.has_lost_readings,
            lost_sequence: None,
            recorder: start.map(|(sample, interval)| {
                Recorder::new(sample, interval, &state.readings, schedule, limits)
            }),
            register_fault_interval: None,
            restored_readings: Vec::new(),
            migration: state.migration,
            is_restored: state.is_restored,
            unstored: StoreRequest::default(),
        }
    }

    /// Takes over what `previous` has learned while the store was not open.
    pub fn merge_previous(&mut self, previous: Self) {
        self.register_fault_interval = previous.register_fault_interval;
        let mut readings = previous.restored_readings;
        readings.extend(previous.recorder.iter().flat_map(Recorder::get_readings));
        self.restore_readings(readings);
        if let Some(saved) = previous
            .saved
            .filter(|saved| self.is_newer(saved.acknowledgement.sequence))
        {
            self.has_lost_readings = true;
            self.adopt_entry(saved.entry, saved.checkpoint);
        }
        self.unstored.read_sequence = previous.unstored.read_sequence;
    }

    /// Whether `sequence` follows the newest acknowledged receipt.
    pub fn is_newer(&self, sequence: Sequence) -> bool {
        Some(sequence) > self.get_acknowledgement().map(|last| last.sequence)
    }

    /// A neighbor holds a checkpoint with `sequence`. Nothing else exposes an old disk to a rebuilt log.
    pub fn handle_returned_sequence(&mut self, sequence: Sequence) {
        if self.is_newer(sequence)
            && self.pending.as_ref().map(Entry::get_sequence) < Some(sequence)
        {
            self.has_lost_readings = true;
            self.lost_sequence = self.lost_sequence.max(Some(sequence));
        }
    }

    /// Whether a neighbor's checkpoint is the only evidence of a lost receipt that would outlast a restart.
    pub fn is_behind_neighbors(&self) -> bool {
        self.lost_sequence
            .is_some_and(|sequence| self.is_newer(sequence))
    }

    /// Returns the keys of the statements that may be the newest at the gateways.
    pub fn list_statement_keys(&self) -> Vec<StatementKey> {
        let saved = self.saved.iter().map(|saved| &saved.entry);
        Vec::from_iter(saved.chain(&self.pending).map(|entry| entry.statement_key))
    }

    /// Returns those of the saved and of the pending receipt.
    pub fn get_checkpoints(&self) -> [Option<&Checkpoint>; 2] {
        let saved = self
            .saved
            .as_ref()
            .and_then(|saved| saved.checkpoint.as_ref());
        [saved, self.pending_checkpoint.as_ref()]
    }

    /// Returns the saved entry if the next receipt depends on its checkpoint, which the account lacks.
    pub fn get_entry_without_checkpoint(&self) -> Option<&Entry> {
        let saved = self.saved.as_ref().filter(|_| self.pending.is_none())?;
        saved.checkpoint.is_none().then_some(&saved.entry)
    }

    /// Returns the first interval whose reading holds later intervals' energy too, because the store
    /// has lost their readings. Only the estimate mark of that reading may show the loss.
    pub fn find_undivided_interval(&self) -> Option<Interval> {
        (self.recorder.as_ref()?.get_readings().iter())
            .filter(|reading| self.has_lost_readings || reading.is_estimated)
            .find(|reading| self.schedule.get_interval(reading.end.time) > reading.interval)
            .map(|reading| reading.interval)
    }

    /// Returns the open interval if it has ended by `time`, the store has lost readings, and the battery has given none since.
    pub fn find_unread_interval(&self, time: FleetTime) -> Option<Interval> {
        let recorder = self
            .recorder
            .as_ref()
            .filter(|_| self.has_lost_readings && !self.is_meter_current())?;
        Some(recorder.get_open_interval()).filter(|open| *open < self.schedule.get_interval(time))
    }

    pub fn may_lack_readings(&self) -> bool {
        self.has_lost_readings || self.find_undivided_interval().is_some()
    }

    pub fn get_acknowledgement(&self) -> Option<&Acknowledgement> {
        self.saved.as_ref().map(|saved| &saved.acknowledgement)
    }

    pub fn has_final_receipt(&self) -> bool {
        (self.saved.as_ref()).is_some_and(|saved| saved.entry.receipt.value.is_final)
    }

    pub fn get_pending_receipt(&self) -> Option<&Signed<Receipt>> {
        self.pending.as_ref().map(|entry| &entry.receipt)
    }

    pub fn handle_reading(&mut self, time: FleetTime, reading: &BatteryReading) {
        let charge = self.charge_mask.mask_charge(reading.charge);
        let limits = self.limits;
        let recorder = self.start_recorder(build_sample(time, reading, charge));
        if recorder.handle_reading(time, reading, charge, limits) {
            self.register_fault_interval = Some(self.schedule.get_interval(time));
        }
    }

    pub fn is_meter_current(&self) -> bool {
        self.recorder
            .as_ref()
            .is_some_and(Recorder::is_meter_current)
    }

    /// Returns the recorder, which starts from `sample` if there is none.
    fn start_recorder(&mut self, sample: Sample) -> &mut Recorder {
        let next_interval = (self.get_acknowledgement())
            .map_or(self.schedule.get_interval(sample.time), |last| {
                last.next_interval
            });
        (self.recorder).get_or_insert_with(|| {
            Recorder::new(sample, next_interval, &[], self.schedule, self.limits)
        })
    }

    /// Returns how long the energy registers have been seen to withhold a count. It is zero for prompt ones.
    pub fn get_refresh_period_ms(&self) -> u64 {
        (self.recorder.as_ref()).map_or(0, |recorder| {
            u64::from(recorder.get_open_reading().end.refresh_period_s) * 1_000
        })
    }

    /// Lets a site whose battery has never answered file the share that it owes.
    pub fn start_without_meter(&mut self, time: FleetTime) {
        self.start_recorder(Sample {
            time,
            meter_id: MeterSource::Absent.into(),
            ..Sample::default()
        });
    }

    /// Returns what the owner should know about the meter, for this interval and the last saved one.
    pub fn describe_meter_fault(&self) -> Option<&'static str> {
        let recorder = self.recorder.as_ref()?;
        let sample = recorder.get_open_reading().end;
        let is_estimated = (recorder.get_readings().iter().rev().take(2))
            .any(|reading| reading.is_estimated)
            || self
                .saved
                .as_ref()
                .is_some_and(|saved| saved.ends_with_estimate);
        let is_estimated = is_estimated && sample.meter_id.source != MeterSource::Integrator;
        // An estimate can reach into the next interval, which may be the last saved one.
        let has_register_fault = (self.register_fault_interval)
            .is_some_and(|interval| interval + 2 >= recorder.get_readings()[0].interval);
        match recorder.find_meter_fault() {
            Some(MeterFault::Discrepancy) => Some(
                "the energy registers count something else than the power readings show, and are billed; check their scale factor and direction, and correct the bill with `site adjust`",
            ),
            Some(MeterFault::Outage) => Some(
                "an energy register has no usable value, so the bill estimates its energy from the power readings; the register's return adjusts that",
            ),
            None if is_estimated && has_register_fault => Some(
                "the energy registers were reset, replaced or inconsistent, so the bill marks recent energy as an estimate; `site adjust` can correct it",
            ),
            None if is_estimated => Some(
                "the bill marks recent energy as an estimate, because of missing readings across an interval's end or a meter fault before this start; `ledger export --content positions` lists the intervals",
            ),
            None => sample.orientation.is_exchanged().then_some(
                "the meter counts discharge as charge and vice versa, so the bill exchanges its two energy registers",
            ),
        }
    }

    /// Adds `readings` to the recorder, now and whenever a receipt is adopted.
    pub fn restore_readings(&mut self, readings: Vec<Reading>) {
        self.restored_readings.extend(readings);
        if let Some(recorder) = &mut self.recorder {
            let (billed, next_interval) = (
                recorder.get_billed_sample(),
                recorder.get_readings()[0].interval,
            );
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

    /// Returns the positions of the intervals of `headers`, which follow the newest acknowledged receipt, from the readings so far.
    pub fn compute_balance(&self, headers: &[Header]) -> Option<Amount> {
        let (weight_kwh, recorder) = (
            self.get_acknowledgement()?.next_weight_kwh,
            self.recorder.as_ref()?,
        );
        let compute_amount = |header: &Header| {
            let reading =
                (recorder.get_readings().iter()).find(|found| found.interval == header.interval);
            header
                .compute_position(
                    weight_kwh,
                    reading.map(|found| found.metered).unwrap_or_default(),
                )
                .amount
        };
        Some(headers.iter().map(compute_amount).sum())
    }

    /// `headers` follow the newest acknowledged receipt. It files `approval` if that is the next one. Returns `None` if the
    /// registers are unknown.
    pub fn build_draft(
        &mut self,
        headers: Vec<Certified<Header>>,
        approval: Option<&Signed<Approval>>,
        log_generation: u32,
    ) -> Option<Draft> {
        let (saved, recorder) = (self.saved.as_ref()?, self.recorder.as_mut()?);
        let acknowledgement = saved.acknowledgement;
        let first_header = headers[0].value;
        assert_eq!(first_header.interval, acknowledgement.next_interval);
        let intervals = first_header.interval..first_header.interval + headers.len() as Interval;
        // A header proves that its interval has ended, even if this site's clock is behind.
        recorder.close_intervals(intervals.end, self.limits);
        let readings = recorder.list_closed_readings(intervals);
        let previous = saved.checkpoint;
        let outages = previous.map_or(Default::default(), |checkpoint| checkpoint.outages);
        let (mut next_outages, bounds) = (outages, (self.schedule, self.limits));
        let (metered, evidence): (Vec<_>, _) = (readings.iter().zip(&headers))
            .map(|(reading, header)| {
                state_reading(reading, &header.value, &mut next_outages, bounds)
            })
            .unzip();
        let estimated_intervals =
            build_estimate_mask(&readings, saved.ends_with_estimate, self.schedule);
        let approval = approval.filter(|signed| {
            let request = &signed.value.request;
            previous.is_some_and(|checkpoint| checkpoint.approvals.newest_id == request.previous_id)
                && request.sequence <= acknowledgement.sequence
                && request.intervals.end <= first_header.interval
        });
        let approvals = extend_chain(
            previous.map_or(Default::default(), |checkpoint| checkpoint.approvals),
            approval,
            first_header.period != acknowledgement.period,
        );
        let weight_kwh = acknowledgement.next_weight_kwh;
        let balance = (headers.iter().zip(&metered))
            .map(|(header, &metered)| header.value.compute_position(weight_kwh, metered).amount)
            .sum();
        let continuation = ChainStart {
            sample_interval: recorder.get_open_interval(),
            filing_interval: recorder.get_open_interval(),
            first_interval: first_header.interval,
            follows_rebuild: log_generation > 0,
        };
        let earlier_start = previous.and_then(|checkpoint| checkpoint.chain_start);
        // A statement has one range, which must cover an earlier one of the period that may span a rebuild.
        let first_interval = earlier_start
            .filter(|start| {
                start.follows_rebuild && start.filing_interval > first_header.totals.first_interval
            })
            .map_or(first_header.interval, |start| start.first_interval);
        let chain_start = match previous {
            Some(opening) if opening.sequence == 0 => Some(ChainStart {
                sample_interval: self.schedule.get_interval(opening.last_sample.time),
                ..continuation
            }),
            _ if self.has_lost_readings => Some(ChainStart {
                first_interval,
                ..continuation
            }),
            _ => earlier_start,
        };
        let (period_total, earlier_weights_kwh) = if first_header.period == acknowledgement.period {
            (
                previous.and_then(|checkpoint| checkpoint.period_total),
                previous.and_then(|checkpoint| checkpoint.period_weights_kwh),
            )
        } else {
            (Some(Opening::default()), None)
        };
        let period_weights_kwh =
            (earlier_weights_kwh.into_iter()).fold([weight_kwh; 2], merge_weight_ranges);
        Some(Draft {
            sequence: acknowledgement.sequence + 1,
            headers,
            balance,
            statement: Statement {
                weight_kwh,
                metered,
                evidence,
                outages,
                approval: approval.cloned().map(Box::new),
                approvals,
                estimated_intervals,
                last_sample: readings[readings.len() - 1].end,
                position: previous.map_or(Amount::ZERO, |checkpoint| checkpoint.position),
                chain_start,
                period_total,
                period_weights_kwh: Some(period_weights_kwh),
                previous_key: saved.entry.statement_key,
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
        self.pending_checkpoint = Checkpoint::from_entry(&entry);
        (self.has_lost_readings, self.lost_sequence) = (false, None);
        self.pending = Some(entry);
    }

    /// Adopts `saved` even over the site's own pending receipt. `key` is that of its statement, or the default. Returns
    /// false if it is not newer than the last one adopted.
    pub fn adopt_receipt(
        &mut self,
        saved: &AcknowledgedReceipt,
        key: StatementKey,
        find_checkpoint: impl FnOnce(&Entry) -> Option<Checkpoint>,
    ) -> bool {
        if !self.is_newer(saved.acknowledgement.value.sequence) {
            return false;
        }
        let own = (self.pending).take_if(|own| own.receipt.value == saved.receipt.value);
        // The answer to a submission omits the headers, and may outlive the account that made it.
        if own.is_none() && saved.headers.len() != saved.receipt.value.intervals.len() {
            return false;
        }
        self.has_lost_readings |= own.is_none();
        let entry = match own {
            Some(own) => Entry {
                receipt: saved.receipt.clone(),
                acknowledgement: Some(saved.acknowledgement.clone()),
                ..own
            },
            None => Entry::from_acknowledged(saved.clone(), key),
        };
        let checkpoint = (key == StatementKey::default()).then(|| find_checkpoint(&entry));
        self.adopt_entry(entry, checkpoint.flatten());
        true
    }

    /// `checkpoint` stands in for a statement that cannot be decrypted.
    pub fn adopt_entry(&mut self, entry: Entry, checkpoint: Option<Checkpoint>) {
        (self.pending, self.pending_checkpoint) = (None, None);
        let mut saved = SavedReceipt::new(&entry);
        saved.checkpoint = saved.checkpoint.or(checkpoint);
        let next_interval = saved.acknowledgement.next_interval;
        let billed = match &saved.checkpoint {
            Some(checkpoint) => Some(checkpoint.last_sample),
            None => {
                (self.recorder.as_ref()).and_then(|recorder| recorder.find_start(next_interval))
            }
        };
        (self.restored_readings).retain(|reading| reading.interval >= next_interval);
        if let Some(billed) = billed {
            let recorder = (self.recorder).get_or_insert_with(|| {
                Recorder::new(billed, next_interval, &[], self.schedule, self.limits)
            });
            recorder.rebase(billed, next_interval, &self.restored_readings, self.limits);
        } else {
            self.recorder = None;
        }
        self.saved = Some(saved);
        self.unstored.entries.push(entry);
    }

    /// The gateways have no receipt after `sequence`.
    pub fn confirm_newest_receipt(&mut self, sequence: Sequence) {
        if self.get_acknowledgement().map(|last| last.sequence) == Some(sequence) {
            self.unstored.has_newest_receipt |= std::mem::take(&mut self.is_restored);
        }
    }

    /// Stores those of `receipts` that lie in `gap`. They are sorted from the newest to the oldest.
    pub fn restore_receipts(
        &mut self,
        receipts: &[AcknowledgedReceipt],
        gap: &Gap,
        find_key: impl Fn(&SealedStatement) -> Option<StatementKey>,
    ) {
        let mut chained_key = gap.statement_key;
        for saved in receipts {
            let receipt = &saved.receipt.value;
            let is_queued = |entry: &Entry| entry.get_sequence() == receipt.sequence;
            if !gap.sequences.contains(&receipt.sequence) {
                continue;
            }
            let key = find_key(&receipt.statement).unwrap_or(chained_key);
            if !self.unstored.entries.iter().any(is_queued) {
                (self.unstored.entries).push(Entry::from_acknowledged(saved.clone(), key));
            }
            match receipt.statement.open(&key) {
                Some(statement) => chained_key = statement.previous_key,
                None => break,
            }
        }
    }

    pub fn store_undated_sample(&mut self, sample: Sample) {
        self.unstored.undated_sample = Some(sample);
    }

    pub fn request_entry(&mut self, sequence: Sequence) {
        self.unstored.read_sequence = Some(sequence);
    }

    /// Returns `None` if there is nothing to do, unless `is_required`.
    pub fn take_store_request(&mut self, is_required: bool) -> Option<StoreRequest> {
        let mut request = std::mem::take(&mut self.unstored);
        if let Some(recorder) = &mut self.recorder {
            request.readings = recorder.take_unstored_readings();
        }
        request.has_lost_readings = Some(self.has_lost_readings)
            .filter(|is_lost| std::mem::replace(&mut self.is_loss_stored, *is_lost) != *is_lost);
        let has_changes = !request.readings.is_empty()
            || request.has_lost_readings.is_some()
            || !request.entries.is_empty()
            || request.undated_sample.is_some()
            || request.has_newest_receipt;
        (is_required || has_changes || request.read_sequence.is_some()).then_some(request)
    }
}
