//! The state machine of the log. Every gateway derives the same rows from the same commands.

mod exclusions;
mod matching;
mod price_publication;
mod price_schedule;
mod receipts;
mod reports;
mod restoration;

use super::command::{Command, Item};
use super::exclusion_list::Exclusions;
use super::store::{Database, DecisionId, Disk, ReceiptRow, Store};
use super::tables::{
    Cursor, EXCLUSIONS, FIRST_NEW_INTERVAL, HEADERS, PERIODS, PRICE_REPLICA_SEQUENCE, PROGRESS,
    Progress, TIMELY_RECEIPTS, TimelyReceipt,
};
use crate::{Acknowledgement, Header, Interval, Period};
use nexbridge_log::Position;
use nexbridge_types::{Manifest, NodeId};
pub(super) use receipts::predict_period_sum;
use rustc_hash::FxHashMap;
use std::io;

/// What a command has made final, and the gateways therefore sign.
#[derive(Clone, Copy, Debug)]
pub(super) enum Decision {
    Header(Header),
    Acknowledgement(Acknowledgement),
}

pub(super) struct Book {
    pub progress: Progress,
    /// Each receipt looks up all of its neighbors' neighbors, so only a checkpoint writes these to `TIMELY_RECEIPTS`.
    timely_receipts: FxHashMap<(Interval, NodeId), TimelyReceipt>,
    /// A copy of `FIRST_NEW_INTERVAL`.
    first_new_interval: Option<Interval>,
    /// A copy of `EXCLUSIONS`.
    pub exclusions: Exclusions,
    /// A copy of `PRICE_REPLICA_SEQUENCE`.
    pub price_replica_sequence: Option<u64>,
    /// Of the next acknowledgement that the current entry decides.
    next_decision: DecisionId,
    /// For the caller to take.
    pub decisions: Vec<Decision>,
}

impl Book {
    pub fn open(store: &impl Store) -> io::Result<Self> {
        let timely_receipts = TIMELY_RECEIPTS.scan_all(store)?.into_iter();
        Ok(Self {
            progress: PROGRESS.get(store, [0; 2])?.unwrap_or_default(),
            timely_receipts: timely_receipts
                .map(|receipt| ((receipt.interval, receipt.site), receipt))
                .collect(),
            first_new_interval: FIRST_NEW_INTERVAL.get(store, [0; 2])?,
            exclusions: EXCLUSIONS.get(store, [0; 2])?.unwrap_or_default(),
            price_replica_sequence: PRICE_REPLICA_SEQUENCE.get(store, [0; 2])?,
            next_decision: DecisionId::default(),
            decisions: Vec::new(),
        })
    }

    /// Whether `manifest` has the weights that the next command may need. Later revisions leave them
    /// unchanged, so the result of a command does not depend on which revision a gateway has.
    pub fn has_weights(&self, manifest: &Manifest) -> bool {
        self.progress
            .cursor
            .is_none_or(|cursor| cursor.weight_revision <= manifest.parameters.revision)
    }

    /// Applies the entry after `progress.applied`. `command` is `None` for one of Raft's own entries.
    pub fn apply_entry(
        &mut self,
        store: &mut Database<impl Disk>,
        manifest: &Manifest,
        position: Position,
        command: Option<Command>,
    ) -> io::Result<()> {
        assert_eq!(position.index, self.progress.applied.index + 1);
        assert!(self.has_weights(manifest));
        self.next_decision = DecisionId {
            log_index: position.index,
            acknowledgement_index: 0,
        };
        let is_deadline = matches!(command, Some(Command::Deadline(_)));
        match command {
            None => {}
            Some(Command::Test) => log::info!("applied the test command"),
            Some(Command::Start {
                interval,
                weight_revision,
            }) => self.start(interval, weight_revision),
            Some(Command::Header(header)) => self.apply_header(store, &header)?,
            Some(Command::Headers(headers)) => {
                (headers.iter()).try_for_each(|header| self.apply_header(store, header))?
            }
            Some(Command::Deadline(interval)) => self.apply_deadline(store, interval)?,
            Some(Command::Prices(list)) => self.apply_prices(store, &list.value)?,
            Some(Command::Publication(list)) => self.apply_publication(store, &list.value)?,
            Some(Command::LostPrices(list)) => self.apply_lost_prices(store, &list.value)?,
            Some(Command::BeginRestoration { generation }) => self.begin_restoration(generation),
            Some(Command::BeginReportedRestoration { generation }) => {
                self.begin_restoration(generation);
                self.require_reports(store)?
            }
            Some(Command::EndRestoration { weight_revision }) => {
                self.end_restoration(store, weight_revision)?
            }
            Some(Command::Exclusion { sites, entry_sites }) => {
                self.exclude_sites(store, sites, entry_sites)?
            }
            Some(Command::Admission(sequence)) => self.admit_sites(store, sequence)?,
            Some(Command::Items(items)) => {
                for item in items {
                    self.apply_item(store, manifest, item)?;
                }
            }
        }
        self.progress.applied = position;
        let open_period = self.find_open_period(store)?;
        if (store.get_state()).is_checkpoint_due(position.index, is_deadline.then_some(open_period))
        {
            self.write_rows(store)?;
            store.begin_checkpoint(position, open_period);
        }
        Ok(())
    }

    /// Returns the first period with an interval whose deadline has not passed.
    pub fn find_open_period(&self, store: &impl Store) -> io::Result<Period> {
        let header = HEADERS.get(store, [self.progress.first_open_interval, 0])?;
        let cursor_period = self.progress.cursor.map_or(0, |cursor| cursor.period);
        Ok(header.map_or(cursor_period, |header| header.period))
    }

    /// Writes the rows that only [`Self::open`] reads.
    fn write_rows(&self, store: &mut impl Store) -> io::Result<()> {
        TIMELY_RECEIPTS.delete_range(store, [0; 2]..=[u32::MAX; 2])?;
        for (&(interval, site), entry) in &self.timely_receipts {
            TIMELY_RECEIPTS.put(store, [interval, site.0], entry)?;
        }
        PROGRESS.put(store, [0; 2], &self.progress)
    }

    /// Makes the acknowledgement in `row` final.
    fn insert_decision(&mut self, store: &mut impl Store, mut row: ReceiptRow) -> io::Result<()> {
        row.decision = Some(self.next_decision);
        self.next_decision.acknowledgement_index += 1;
        store.get_state_mut().insert_receipt(row);
        self.decisions
            .push(Decision::Acknowledgement(row.acknowledgement));
        self.prune_restored_matches(store, &row.acknowledgement)
    }

    /// Whether applying `item` now would change anything.
    pub fn is_acceptable(&self, store: &impl Store, item: &Item) -> io::Result<bool> {
        match item {
            Item::Receipt(claim, _) => self.is_next_receipt(store, claim),
            Item::RestoredReceipt(claim, _) => Ok(self.lacks_receipt(store, claim)),
            Item::RestoredHeader(header) => self.lacks_header(store, header),
            &Item::Report(site, last_sequence) => self.is_new_report(store, site, last_sequence),
            Item::RestoredExclusionList(list) => Ok(list.sequence > self.exclusions.list.sequence),
        }
    }

    fn apply_item(
        &mut self,
        store: &mut impl Store,
        manifest: &Manifest,
        item: Item,
    ) -> io::Result<()> {
        if !self.is_acceptable(store, &item)? {
            return Ok(());
        }
        match item {
            Item::Receipt(claim, sums) => self.accept_receipt(store, manifest, claim, &sums),
            Item::RestoredReceipt(claim, acknowledgement) => {
                self.restore_receipt(store, &claim, acknowledgement)
            }
            Item::RestoredHeader(header) => self.restore_header(store, &header),
            Item::Report(site, last_sequence) => self.apply_report(store, site, last_sequence),
            Item::RestoredExclusionList(list) => self.restore_exclusion_list(store, &list),
        }
    }

    fn start(&mut self, interval: Interval, weight_revision: u64) {
        if self.progress.cursor.is_none() {
            self.progress.cursor = Some(Cursor {
                interval,
                period: 0,
                weight_revision,
            });
            self.progress.first_open_interval = interval;
        }
    }

    fn apply_header(&mut self, store: &mut impl Store, header: &Header) -> io::Result<()> {
        if self
            .progress
            .cursor
            .is_some_and(|cursor| cursor.interval == header.interval)
        {
            self.insert_header(store, header)?;
        }
        Ok(())
    }

    fn insert_header(&mut self, store: &mut impl Store, header: &Header) -> io::Result<()> {
        HEADERS.put(store, [header.interval, 0], header)?;
        if PERIODS
            .get(store, [header.period, 0])?
            .is_none_or(|newest| newest.interval < header.interval)
        {
            PERIODS.put(store, [header.period, 0], header)?;
        }
        if self
            .progress
            .cursor
            .is_none_or(|cursor| cursor.interval <= header.interval)
        {
            self.advance_prices(store, header.interval)?;
            self.progress.cursor = Some(Cursor::follow_header(header));
        }
        self.decisions.push(Decision::Header(*header));
        Ok(())
    }

    pub fn read_newest_header(&self, store: &impl Store) -> io::Result<Option<Header>> {
        match self
            .progress
            .cursor
            .and_then(|cursor| cursor.interval.checked_sub(1))
        {
            Some(interval) => HEADERS.get(store, [interval, 0]),
            None => Ok(None),
        }
    }
}
