//! The storage threads, which make every write, so that no request waits for the disk.

use super::history::{Envelope, HistoryWriter, Record, RefillExchange};
use super::state::{GatewayState, StorageRequest};
use anyhow::Result;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, sync_channel};

/// While writes fail or a repair runs, records wait in memory: those of about an hour.
const MAX_PENDING_RECORD_COUNT: usize = 8_000;

fn open_history(state: &GatewayState) -> Result<HistoryWriter> {
    HistoryWriter::open(&state.storage.directory, state.history.repair_state.clone())
}

/// What has been stored. A failed write is repeated with the next request.
pub(super) struct Writer<'a> {
    state_writer: StateWriter<'a>,
    record_writer: RecordWriter<'a>,
}

impl<'a> Writer<'a> {
    /// Creates the history, so that it can be read. `process_requests` reports a failure.
    pub fn new(state: &'a GatewayState, refill_outputs: Sender<Envelope>) -> Self {
        Self {
            state_writer: StateWriter {
                state,
                outage_version: 0,
            },
            record_writer: RecordWriter {
                state,
                history: open_history(state).ok(),
                pending_records: Vec::new(),
                refill: RefillExchange::default(),
                refill_outputs,
                refill_error: None,
                verified_since_ms: None,
            },
        }
    }

    pub fn process_requests(mut self, requests: Receiver<StorageRequest>) {
        let state = self.state_writer.state;
        let (mut state_error, mut history_error) = (None, None);
        distribute_requests(
            requests,
            || log_new_error(self.state_writer.store_state(), &mut state_error),
            |records| {
                let outcome = self.record_writer.store_history(records);
                (state.is_history_failing).store(outcome.is_err(), Ordering::Relaxed);
                log_new_error(outcome, &mut history_error);
            },
            || state.report_dropped_record(),
        );
    }
}

fn log_new_error(outcome: Result<()>, previous_error: &mut Option<String>) {
    let error = outcome.err().map(|error| format!("{error:#}"));
    if let Some(message) = error.as_ref().filter(|_| error != *previous_error) {
        log::error!("{message}");
    }
    *previous_error = error;
}

/// Calls `store_records` on another thread, because a repair of the history can take minutes.
fn distribute_requests(
    requests: Receiver<StorageRequest>,
    mut store_state: impl FnMut(),
    mut store_records: impl FnMut(Vec<Record>) + Send,
    report_dropped_record: impl Fn(),
) {
    let (record_sender, records) = sync_channel(MAX_PENDING_RECORD_COUNT);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while let Ok(first) = records.recv() {
                store_records([first].into_iter().chain(records.try_iter()).collect());
            }
            // The last attempt for the records of a failed write.
            store_records(Vec::new());
        });
        let mut is_stopped = false;
        while !is_stopped && let Ok(first) = requests.recv() {
            for request in [first].into_iter().chain(requests.try_iter()) {
                match request {
                    StorageRequest::Append(record) => {
                        if record_sender.try_send(record).is_err() {
                            report_dropped_record();
                        }
                    }
                    StorageRequest::Stop => is_stopped = true,
                }
            }
            store_state();
        }
        drop(record_sender);
    });
}

struct StateWriter<'a> {
    state: &'a GatewayState,
    outage_version: u64,
}

impl StateWriter<'_> {
    fn store_state(&mut self) -> Result<()> {
        let (view, storage) = (self.state.lock_view(), &self.state.storage);
        let (outages, version) = view.get_outages();
        let outages = (version != self.outage_version)
            .then(|| (outages.to_vec(), view.get_watchdog_timeouts().clone()));
        drop(view);
        if let Some((outages, timeouts)) = outages {
            storage.write_watchdog_timeouts(&timeouts)?;
            storage.write_outages(&outages)?;
            self.outage_version = version;
        }
        Ok(())
    }
}

struct RecordWriter<'a> {
    state: &'a GatewayState,
    history: Option<HistoryWriter>,
    pending_records: Vec<Record>,
    refill: RefillExchange,
    refill_outputs: Sender<Envelope>,
    refill_error: Option<String>,
    /// The hour that the cyclic search for damage has reached.
    verified_since_ms: Option<i64>,
}

impl RecordWriter<'_> {
    fn store_history(&mut self, records: Vec<Record>) -> Result<()> {
        self.pending_records.extend(records);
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
        (self.state.unstored_since_us).store(u64::MAX, Ordering::Relaxed);
        let outcome = self.maintain_history();
        log_new_error(outcome, &mut self.refill_error);
        Ok(())
    }

    /// Takes the stored records, and handles the refill's messages among them. A status also verifies one hour, which
    /// covers 400 days in 80 minutes, and may request a page.
    fn maintain_history(&mut self) -> Result<()> {
        let writer = self.history.as_mut().expect("the records are stored");
        let mut newest_status = None;
        let send_message = |envelope: Option<Envelope>| {
            if let Some(envelope) = envelope {
                // Sending fails only once the node has stopped.
                drop(self.refill_outputs.send(envelope));
                self.state.node.wake();
            }
        };
        for record in std::mem::take(&mut self.pending_records) {
            match record {
                Record::RefillMessage(envelope) => {
                    send_message(self.refill.handle_message(writer, envelope)?);
                }
                Record::Status(status) => newest_status = Some(status),
                _ => {}
            }
        }
        if let Some(status) = newest_status {
            send_message(self.refill.poll_request(writer, &status)?);
            self.verified_since_ms =
                writer.verify_previous_hour(self.verified_since_ms.unwrap_or(i64::MAX))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::channel;
    use std::time::Duration;

    #[test]
    fn blocked_history_costs_no_record_and_delays_no_state() {
        const RECORD_COUNT: usize = 3 * crate::server::STORAGE_QUEUE_LENGTH;
        let (request_sender, requests) = sync_channel(1);
        let (save_sender, saves) = channel();
        let (repair_guard, repair_end) = channel::<()>();
        let mut stored_count = 0;
        let stored_count_ref = &mut stored_count;
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for _ in 0..RECORD_COUNT {
                    let request = StorageRequest::Append(Record::Status(Box::default()));
                    request_sender.send(request).unwrap();
                    (saves.recv_timeout(Duration::from_secs(30))).expect("the state is not stored");
                }
                drop(repair_guard);
            });
            distribute_requests(
                requests,
                || _ = save_sender.send(()),
                move |records| {
                    _ = repair_end.recv();
                    *stored_count_ref += records.len();
                },
                || panic!("a record is dropped"),
            );
        });
        assert_eq!(stored_count, RECORD_COUNT);
    }
}
