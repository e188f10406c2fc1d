//! A file with the plaintext of a site's own links.
//!
//! Sessions have forward secrecy, so a packet capture cannot be decrypted afterward, even with the
//! site's key. The file has one JSON [`CapturedDatagram`] per line.

use anyhow::{Context, Result};
use nexbridge_protocol::{Direction, PlaintextTap};
use serde::{Deserialize, Serialize};
use std::fs::OpenOptions;
use std::io::{LineWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::mpsc::sync_channel;

/// Datagrams that may wait for the disk. Further ones are dropped, so that the site never blocks.
const QUEUE_LENGTH: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct CapturedDatagram {
    /// Counts from 0. A gap shows that datagrams were dropped from the capture.
    pub index: u64,
    /// Since the first datagram.
    pub time_s: f64,
    pub peer: String,
    pub is_sent: bool,
    #[serde(with = "hex")]
    pub plaintext: Vec<u8>,
}

/// Creates `path`, readable by its owner only, and returns a tap that appends to it.
pub fn create_capture(path: &Path) -> Result<PlaintextTap> {
    let name = path.display().to_string();
    let file = (OpenOptions::new().write(true).create_new(true).mode(0o600))
        .open(path)
        .with_context(|| format!("cannot create the capture file {name}"))?;
    let (sender, receiver) = sync_channel::<CapturedDatagram>(QUEUE_LENGTH);
    std::thread::Builder::new().spawn(move || {
        let mut writer = LineWriter::new(file);
        let outcome = receiver.into_iter().try_for_each(|datagram| {
            serde_json::to_writer(&mut writer, &datagram)?;
            writeln!(writer)
        });
        if let Err(error) = outcome {
            log::warn!("the capture stops, because {name} cannot be written: {error}");
        }
    })?;
    let (mut started_at, mut indexes) = (None, 0..);
    Ok(Box::new(move |now, peer, direction, plaintext| {
        let _ = sender.try_send(CapturedDatagram {
            index: indexes.next().unwrap_or(u64::MAX),
            time_s: (now - *started_at.get_or_insert(now)).as_secs_f64(),
            peer: peer.to_string(),
            is_sent: direction == Direction::Sent,
            plaintext: plaintext.to_vec(),
        });
    }))
}
