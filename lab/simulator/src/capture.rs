//! Records the traffic on one node's links, for the privacy audit.

use crate::clock::TimeBase;
use nexbridge_protocol::{Direction, PlaintextTap};
use nexbridge_types::{Instant, NodeId};
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CaptureKind {
    /// A UDP payload as a wiretap sees it. Sent datagrams include those that are then lost.
    Ciphertext,
    /// The decrypted contents of a data datagram, starting with its link header.
    Plaintext,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Capture {
    pub time_s: f64,
    pub peer: NodeId,
    pub direction: Direction,
    pub kind: CaptureKind,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
struct State {
    time_s: f64,
    captures: Vec<Capture>,
}

/// Shared between a host and the tap inside its node.
#[derive(Clone, Default)]
pub struct Recorder {
    /// `None` records every link.
    peer: Option<NodeId>,
    state: Arc<Mutex<State>>,
}

impl Recorder {
    pub fn new(peer: Option<NodeId>) -> Self {
        Self {
            peer,
            ..Self::default()
        }
    }

    /// Sets the time of the captures that follow, because a node knows only its own clock.
    pub fn set_time(&self, time_base: TimeBase, now: Instant) {
        self.lock_state().time_s = time_base.to_seconds(now);
    }

    pub fn record(&self, peer: NodeId, direction: Direction, kind: CaptureKind, bytes: &[u8]) {
        if self.peer.is_none_or(|selected| selected == peer) {
            let mut state = self.lock_state();
            let time_s = state.time_s;
            state.captures.push(Capture {
                time_s,
                peer,
                direction,
                kind,
                bytes: bytes.to_vec(),
            });
        }
    }

    pub fn build_tap(&self) -> PlaintextTap {
        let recorder = self.clone();
        Box::new(move |_, peer, direction, bytes| {
            recorder.record(peer, direction, CaptureKind::Plaintext, bytes)
        })
    }

    pub fn drain(&self) -> Vec<Capture> {
        std::mem::take(&mut self.lock_state().captures)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
