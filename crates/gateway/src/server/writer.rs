//! The storage thread, which makes every write, so that no request waits for the disk.

use super::history::{HistoryWriter, Record};
use super::state::{GatewayState, StorageRequest};
use crate::view::Watermark;
use anyhow::Result;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;

/// While writes fail, the newest records wait in memory: those of about an hour.
const MAX_PENDING_RECORD_COUNT: usize = 8_000;

fn open_history(state: &GatewayState) -> Result<HistoryWriter> {
    HistoryWriter::open(&state.storage.directory, state.history.repair_state.clone())
}

/// What has been stored. A failed write is repeated with the next request.
pub(super) struct Writer<'a> {
    state: &'a GatewayState,
    history: Option<HistoryWriter>,
    pending_records: Vec<Record>,
    watermark: Option<Watermark>,
    outage_version: u64,
    previous_error: Option<String>,
}

impl<'a> Writer<'a> {
    /// Creates the history, so that it can be read. `process_requests` reports a failure.
    pub fn new(state: &'a GatewayState) -> Self {
        Self {
            state,
            history: open_history(state).ok(),
            pending_records: Vec::new(),
            watermark: None,
            outage_version: 0,
            previous_error: None,
        }
    }

    pub fn process_requests(mut self, requests: Receiver<StorageRequest>) {
        let mut is_stopped = false;
        while !is_stopped && let Ok(first) = requests.recv() {
            for request in [first].into_iter().chain(requests.try_iter()) {
                match request {
                    StorageRequest::Append(record) => self.pending_records.push(record),
                    StorageRequest::SaveState => {}
                    StorageRequest::Stop => is_stopped = true,
                }
            }
            let state_outcome = self.store_state();
            let history_outcome = self.store_history();
            (self.state.is_history_failing).store(history_outcome.is_err(), Ordering::Relaxed);
            let error =
                (state_outcome.and(history_outcome).err()).map(|error| format!("{error:#}"));
            if let Some(message) = error.as_ref().filter(|_| error != self.previous_error) {
                log::error!("{message}");
            }
            self.previous_error = error;
        }
    }

    fn store_state(&mut self) -> Result<()> {
        let (view, storage) = (self.state.lock_view(), &self.state.storage);
        let (watermark, (outages, version)) = (view.get_watermark(), view.get_outages());
        let outages = (version != self.outage_version)
            .then(|| (outages.to_vec(), view.get_watchdog_timeouts().clone()));
        drop(view);
        if watermark != self.watermark {
            storage.write_watermark(watermark)?;
            self.watermark = watermark;
        }
        if let Some((outages, timeouts)) = outages {
            storage.write_watchdog_timeouts(&timeouts)?;
            storage.write_outages(&outages)?;
            self.outage_version = version;
        }
        Ok(())
    }

    fn store_history(&mut self) -> Result<()> {
        let excess_count = self
            .pending_records
            .len()
            .saturating_sub(MAX_PENDING_RECORD_COUNT);
        self.pending_records.drain(..excess_count);
        let history = match &mut self.history {
            Some(history) => history,
            None => self.history.insert(open_history(self.state)?),
        };
        history.append_records(&self.pending_records)?;
        self.pending_records.clear();
        (self.state.unstored_since_us).store(u64::MAX, Ordering::Relaxed);
        Ok(())
    }
}
