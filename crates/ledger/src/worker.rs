//! The thread that executes store requests, so that no disk operation delays the node's loop.

use crate::backup::rename_ledger;
use crate::database::{LEDGER_FILE_NAME, LedgerWriter, open_private_file};
use crate::error::ErrorKind;
use crate::liveness::lock_live_ledger;
use nexbridge_fleet::files::replace_file_with_mode;
use nexbridge_settlement_v1::store::{CheckpointWrite, Checkpoints, StoreRequest, StoreResponse};
use nexbridge_settlement_v1::{Identity, Keyring, decode_checked, encode_checked};
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const KEYRING_FILE_NAME: &str = "keyring";
const NICE_INCREMENT: i32 = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A lasting error is logged on every this many retries.
const RETRIES_PER_LOG: u64 = 60;

pub(crate) enum Job {
    Request(Box<StoreRequest>),
    Checkpoint(Arc<CheckpointWrite>),
}

/// Opens the checkpoint file, whose lock excludes a second writer of the data directory.
pub(crate) fn lock_checkpoint_file(directory: &Path) -> Result<File, ErrorKind> {
    fs::create_dir_all(directory)?;
    let file = open_private_file(&directory.join(CHECKPOINT_FILE_NAME))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(ErrorKind::Locked),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

pub(crate) struct Worker {
    pub directory: PathBuf,
    pub identity: Identity,
    pub jobs: Receiver<Job>,
    pub responses: SyncSender<StoreResponse>,
    pub wake: Box<dyn Fn() + Send>,
}

#[derive(Default)]
struct Files {
    checkpoint: Option<File>,
    /// `None` until there is a ledger. A new site creates it with its first commit.
    writer: Option<LedgerWriter>,
    /// Held from this process's first commit to the ledger.
    live_lock: Option<File>,
}

impl Worker {
    /// Returns when the service has been dropped.
    pub fn run(self) -> Option<()> {
        // On Linux this affects the calling thread only, so that dispatch wins a contended core.
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(NICE_INCREMENT)
        {
            log::debug!("cannot lower the ledger thread's priority: {error}");
        }
        let mut files = Files::default();
        let mut response = self.retry_operation(&mut files, Self::open_ledger)?;
        loop {
            self.responses.send(response).ok()?;
            (self.wake)();
            let request = loop {
                match self.jobs.recv().ok()? {
                    Job::Request(request) => break request,
                    Job::Checkpoint(checkpoint) => self.write_checkpoint(&files, &checkpoint),
                }
            };
            response = self.retry_operation(&mut files, |worker, files| {
                worker.execute_request(files, &request)
            })?;
        }
    }

    /// Repeats `operation` until it succeeds. A corrupt ledger is replaced by an empty one instead.
    fn retry_operation(
        &self,
        files: &mut Files,
        operation: impl Fn(&Self, &mut Files) -> Result<StoreResponse, ErrorKind>,
    ) -> Option<StoreResponse> {
        let path = self.directory.join(LEDGER_FILE_NAME);
        for retry_count in 0.. {
            let result = operation(self, files).or_else(|error| match error {
                ErrorKind::Corrupt(_) => {
                    (files.live_lock, files.writer) = (None, None);
                    let new_path = rename_ledger(&self.directory, "corrupt")?;
                    let (error, new_path) = (error.with_path(&path), new_path.display());
                    log::error!("{error}; renamed it to {new_path}, and recovering from neighbors");
                    self.open_ledger(files)
                }
                error => Err(error),
            });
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
            self.wait_for_retry(files)?;
        }
        None
    }

    fn wait_for_retry(&self, files: &Files) -> Option<()> {
        let deadline = Instant::now() + RETRY_DELAY;
        loop {
            match (self.jobs).recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Job::Checkpoint(checkpoint)) => self.write_checkpoint(files, &checkpoint),
                Ok(Job::Request(_)) => unreachable!("one request is outstanding at a time"),
                Err(RecvTimeoutError::Timeout) => return Some(()),
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
    }

    fn open_ledger(&self, files: &mut Files) -> Result<StoreResponse, ErrorKind> {
        if files.checkpoint.is_none() {
            files.checkpoint = Some(lock_checkpoint_file(&self.directory)?);
        }
        let mut summary = None;
        if self.directory.join(LEDGER_FILE_NAME).try_exists()? {
            let (writer, stored) = LedgerWriter::open(&self.directory)?;
            if let Some(foreign) = stored.as_ref().filter(|s| s.identity != self.identity) {
                return Err(ErrorKind::ForeignIdentity(foreign.identity.site));
            }
            (files.writer, summary) = (Some(writer), stored.map(Box::new));
        }
        let bytes = fs::read(self.directory.join(CHECKPOINT_FILE_NAME))?;
        Ok(StoreResponse::Opened {
            summary,
            checkpoints: Checkpoints::from_bytes(&bytes, self.identity).map(Box::new),
            keyring: self.read_keyring()?,
        })
    }

    /// A damaged keyring counts as lost: the neighbors return it.
    fn read_keyring(&self) -> io::Result<Option<Keyring>> {
        match fs::read(self.directory.join(KEYRING_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(decode_checked(&result?)),
        }
    }

    fn execute_request(
        &self,
        files: &mut Files,
        request: &StoreRequest,
    ) -> Result<StoreResponse, ErrorKind> {
        let writer = match &mut files.writer {
            Some(writer) => writer,
            empty => empty.insert(LedgerWriter::open(&self.directory)?.0),
        };
        if let Some(keyring) = &request.keyring {
            let path = self.directory.join(KEYRING_FILE_NAME);
            replace_file_with_mode(&path, &encode_checked(keyring), 0o600)?;
        }
        if let Some(commit) = &request.commit {
            writer.write_commit(commit)?;
            if files.live_lock.is_none() {
                files.live_lock = Some(lock_live_ledger(&self.directory)?);
            }
        }
        let results = request.reads.iter().map(|read| writer.read_entries(read));
        Ok(StoreResponse::Completed(results.collect::<Result<_, _>>()?))
    }

    /// Overwrites the file in place, which needs no free space. The checksum exposes a torn write. The
    /// first write reserves space, because a checkpoint grows while the disk is full.
    fn write_checkpoint(&self, files: &Files, write: &CheckpointWrite) {
        let mut bytes = write.checkpoints.to_bytes(self.identity);
        let write_bytes = |file: &File| -> io::Result<()> {
            if file.metadata()?.len() < Checkpoints::RESERVED_LENGTH as u64 {
                bytes.resize(bytes.len().max(Checkpoints::RESERVED_LENGTH), 0);
            }
            file.write_all_at(&bytes, 0)?;
            if write.is_synchronized {
                file.sync_data()?;
            }
            Ok(())
        };
        if let Some(Err(error)) = files.checkpoint.as_ref().map(write_bytes) {
            log::debug!("cannot write the checkpoint: {error}");
        }
    }
}
