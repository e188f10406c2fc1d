//! The thread that executes store requests, and repeats them while the disk fails.

use super::WaitForDispatch;
use super::log_replicas::{read_replicas, write_replicas};
use super::machine::{Input, Job};
use super::scrubber::Scrubber;
use crate::adjustment::{APPROVAL_FILE_NAME, read_signed_file};
use crate::database::{LEDGER_FILE_NAME, LedgerWriter, Owner, repair_ledger};
use crate::error::ErrorKind;
use crate::saved_trace::append_saved_entries;
use nexbridge_migration::ledger::recovery::Recovery;
use nexbridge_settlement::Price;
use nexbridge_settlement::store::{StoreRequest, StoreResponse};
use nexbridge_types::ServiceOutput;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A lasting error is logged on every this many retries.
const RETRIES_PER_LOG: u64 = 60;

pub(super) struct StoreThread {
    pub directory: PathBuf,
    pub owner: Owner,
    pub tariff: Price,
    pub saved_trace_path: Option<PathBuf>,
    pub wait_for_dispatch: WaitForDispatch,
    pub recovery: Recovery,
    pub requests: Receiver<Job>,
    pub respond: Box<dyn Fn(Input) + Send>,
}

impl StoreThread {
    /// Returns when the settlement thread has ended.
    pub fn run(mut self) -> Option<()> {
        let mut writer = None;
        let mut response = Input::Stored(Box::new(self.retry_request(&mut writer, None)?));
        let mut known_approval = None;
        loop {
            // The site writes at least every 10 s.
            let approval = read_signed_file(&self.directory.join(APPROVAL_FILE_NAME), "").ok();
            if let Some(approval) = approval.filter(|found| known_approval.as_ref() != Some(found))
            {
                known_approval = Some(approval.clone());
                (self.respond)(Input::Approval(Box::new(approval)));
            }
            (self.respond)(response);
            let job = self.requests.recv().ok()?;
            (self.wait_for_dispatch)();
            response = match job {
                Job::Store(request) => {
                    let response = self.retry_request(&mut writer, Some(&request))?;
                    if let (Some(path), StoreResponse::Stored { .. }) =
                        (&self.saved_trace_path, &response)
                    {
                        append_saved_entries(path, &request.entries)
                            .expect("the trace is writable");
                    }
                    Input::Stored(Box::new(response))
                }
                Job::Recovery(peer, event) => {
                    let (writer, _) = writer.as_mut().expect("the ledger has opened");
                    let result = writer.handle_recovery_event(&mut self.recovery, peer, &event);
                    let payloads = result.unwrap_or_else(|error| {
                        log::error!("cannot exchange records of release 0.1.0 with site {peer} until the next session: {error}");
                        Vec::new()
                    });
                    let build_output =
                        |(peer, payload)| ServiceOutput::SendReliable { peer, payload };
                    Input::Recovered(payloads.into_iter().map(build_output).collect())
                }
            };
        }
    }

    fn retry_request(
        &self,
        writer: &mut Option<(LedgerWriter, Scrubber)>,
        request: Option<&StoreRequest>,
    ) -> Option<StoreResponse> {
        let path = self.directory.join(LEDGER_FILE_NAME);
        for retry_count in 0.. {
            let result = match self.execute_request(writer, request) {
                Err(error @ ErrorKind::Corrupt(_)) => self.replace_ledger(writer, error),
                result => result,
            };
            match result {
                Ok(response) if retry_count == 0 => return Some(response),
                Ok(response) => {
                    log::info!("{}: settlement has resumed", path.display());
                    return Some(response);
                }
                Err(error) if retry_count % RETRIES_PER_LOG == 0 => {
                    log::error!("settlement is suspended: {}", error.with_path(&path));
                }
                Err(_) => {}
            }
            match self.requests.recv_timeout(RETRY_DELAY) {
                Ok(_) => unreachable!("one request is outstanding at a time"),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        None
    }

    /// Opens the ledger instead if there is no `writer`, which cancels `request`.
    fn execute_request(
        &self,
        writer: &mut Option<(LedgerWriter, Scrubber)>,
        request: Option<&StoreRequest>,
    ) -> Result<StoreResponse, ErrorKind> {
        if let Some(((writer, scrubber), request)) = writer.as_mut().zip(request) {
            scrubber.poll_corruption(&self.directory)?;
            write_replicas(&self.directory, &request.log_replicas)?;
            return writer.execute_request(request);
        }
        let (opened, mut state) = LedgerWriter::open(&self.directory, self.owner, self.tariff)?;
        state.log_replicas = read_replicas(&self.directory)?;
        let (_, scrubber) = writer.insert((opened, Scrubber::default()));
        scrubber.poll_corruption(&self.directory)?;
        Ok(StoreResponse::Opened(Box::new(state)))
    }

    fn replace_ledger(
        &self,
        writer: &mut Option<(LedgerWriter, Scrubber)>,
        cause: ErrorKind,
    ) -> Result<StoreResponse, ErrorKind> {
        *writer = None;
        let new_path = repair_ledger(&self.directory, self.owner)?;
        let cause = cause.with_path(&self.directory.join(LEDGER_FILE_NAME));
        let new_path = new_path.display();
        log::error!(
            "{cause}; renamed it to {new_path}, kept its intact rows, and fetching the other receipts from the gateways"
        );
        self.execute_request(writer, None)
    }
}
