//! Datagrams in flight, stored without one allocation each.

use nexbridge_types::Instant;

/// The field order is the order of delivery. It is total, so no thread schedule can change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Envelope {
    pub destination_index: u32,
    pub arrival: Instant,
    pub source_index: u32,
    /// Counts the source host's datagrams, and wraps.
    pub sequence: u32,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub envelope: Envelope,
    offset: usize,
    pub length: usize,
}

#[derive(Default)]
pub struct Mailbox {
    entries: Vec<Entry>,
    payloads: Vec<u8>,
}

impl Mailbox {
    pub fn push(&mut self, envelope: Envelope, payload: &[u8]) {
        self.entries.push(Entry {
            envelope,
            offset: self.payloads.len(),
            length: payload.len(),
        });
        self.payloads.extend_from_slice(payload);
    }

    /// Moves every datagram of `other` into `self`.
    pub fn append(&mut self, other: &mut Self) {
        for entry in &other.entries {
            self.push(entry.envelope, other.get_payload(entry));
        }
        other.clear();
    }

    /// Moves the datagrams that arrive at `end` or later into `other`.
    pub fn move_late_datagrams(&mut self, end: Instant, other: &mut Self) {
        for entry in (self.entries).extract_if(.., |entry| entry.envelope.arrival >= end) {
            other.push(
                entry.envelope,
                &self.payloads[entry.offset..][..entry.length],
            );
        }
    }

    pub fn sort(&mut self) {
        self.entries.sort_unstable_by_key(|entry| entry.envelope);
    }

    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn get_payload(&self, entry: &Entry) -> &[u8] {
        &self.payloads[entry.offset..][..entry.length]
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.payloads.clear();
    }
}
