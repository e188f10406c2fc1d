//! The messages with which neighbors keep their registers equal.
//!
//! A node sends each entry to all neighbors when it changes. In a new session it sends the stops in force and its
//! digest, and a neighbor with another digest answers with all of its entries. A fleet that has never been stopped
//! sends nothing.

use super::entry::Entry;
use super::order::OrderId;
use super::register::Register;
use nexbridge_types::{NodeId, ServiceOutput};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::{BTreeSet, VecDeque};

/// Bounds the signatures that one message makes a node verify.
const MAX_BATCH_LENGTH: usize = 64;
/// The releases that may be unacknowledged at a time. Even the longest ones then fit the link's backlog.
const RELEASE_WINDOW: usize = 128;

/// A node ignores a message or an entry of a later protocol level that it cannot decode.
#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Digest([u8; 32]),
    Entries(Vec<ByteBuf>),
}

pub enum Received {
    Digest([u8; 32]),
    /// They are not verified.
    Entries(Vec<Entry>),
}

pub fn decode_message(payload: &[u8]) -> Option<Received> {
    match postcard::from_bytes(payload).ok()? {
        Message::Digest(digest) => Some(Received::Digest(digest)),
        Message::Entries(entries) => {
            let entries = entries.iter().take(MAX_BATCH_LENGTH);
            let entries = entries.filter_map(|bytes| postcard::from_bytes(bytes).ok());
            Some(Received::Entries(entries.collect()))
        }
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into a Vec is infallible")
}

pub fn encode_entries<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<u8> {
    let entries = entries.into_iter().map(|entry| encode_value(entry).into());
    encode_value(&Message::Entries(entries.collect()))
}

/// A neighbor with which a session has begun.
#[derive(Default)]
pub struct Peer {
    pub unsent_ids: BTreeSet<OrderId>,
    pub is_digest_due: bool,
    /// Whether this node has sent its digest in this session.
    pub has_sent_digest: bool,
    /// Whether the neighbor has sent anything in this session.
    pub has_orders: bool,
    pub unacknowledged_release_count: usize,
}

impl Peer {
    /// No stop waits for the window.
    pub fn send_messages(
        &mut self,
        peer: NodeId,
        register: &Register,
        outputs: &mut VecDeque<ServiceOutput>,
    ) {
        let mut entries = Vec::new();
        self.unsent_ids.retain(|id| {
            let Some(entry) = register.entries.get(id) else {
                return false;
            };
            let is_release = !entry.order.is_restriction();
            if is_release && self.unacknowledged_release_count >= RELEASE_WINDOW {
                return true;
            }
            self.unacknowledged_release_count += usize::from(is_release);
            entries.push(entry);
            false
        });
        let mut payloads = Vec::from_iter(
            (entries.chunks(MAX_BATCH_LENGTH)).map(|batch| encode_entries(batch.iter().copied())),
        );
        if std::mem::take(&mut self.is_digest_due) {
            self.has_sent_digest = true;
            payloads.push(encode_value(&Message::Digest(register.compute_digest())));
        }
        outputs.extend(
            (payloads.into_iter()).map(|payload| ServiceOutput::SendReliable { peer, payload }),
        );
    }
}
