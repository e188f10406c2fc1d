//! Copies ledger entries over a link: its records, backups for the peer to hold, and restores.
//!
//! Every stream is ordered by interval, so the end that has newer entries sends those that follow
//! the other end's head.

use super::{Context, Link};

use crate::book::{Book, MAX_BACKUP_FLOW_COUNT};
use crate::store::{Entry, Read, Series};
use crate::wire::{
    Batch, KeyringTransfer, LinkState, Stream, to_subject_site, to_substitute_subject,
};
use crate::{Interval, LinkStatus, SavedRecord, SiteId, Statement, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::service::MAX_MESSAGE_LENGTH;

/// Limits on what a neighbor can make this site announce and store per entry.
const MAX_SUBJECT_COUNT: usize = 32;
const MAX_ENTRY_LENGTH: usize = 550;
const MAX_KEYRING_LENGTH: usize = 460;
const MAX_RESTORE_REQUEST_COUNT: usize = 4;
/// The part of a message that is not the [`LinkState`].
pub(super) const HEADER_LENGTH: usize = 27;

/// The plaintext of a sealed entry.
#[derive(BorshSerialize, BorshDeserialize)]
enum Backup {
    Statement(Statement),
    Record(SavedRecord),
}

impl Backup {
    fn get_interval(&self) -> Interval {
        match self {
            Self::Statement(statement) => statement.interval,
            Self::Record(saved) => saved.signed.record.interval,
        }
    }
}

/// Entries that were read from the store for one stream.
pub(super) struct Fetch {
    stream: Stream,
    read: Read,
    entries: Vec<Entry>,
}

impl Fetch {
    /// Whether this is the backup of a single new entry, as in every interval.
    pub fn is_routine(&self) -> bool {
        let intervals = &self.read.intervals;
        matches!(self.stream, Stream::Backup { .. }) && intervals.start() == intervals.end()
    }
}

fn find_head(heads: &[(SiteId, Interval)], subject: SiteId) -> Option<Interval> {
    (heads.iter().find(|(id, _)| *id == subject)).map(|(_, interval)| *interval)
}

fn build_read(series: Series, known: Option<Interval>, head: Option<Interval>) -> Option<Read> {
    let head = head.filter(|_| head > known)?;
    let intervals = known.map_or(0, |known| known + 1)..=head;
    Some(Read { series, intervals })
}

impl Link {
    pub(super) fn handle_batch(&mut self, context: &mut Context, batch: Batch) {
        if batch.entries.len() > 1 {
            context.book.queue.expedite_commit();
        }
        for entry in batch.entries {
            match batch.stream {
                Stream::Records => self.receive_record(context, &entry),
                Stream::Backup { subject } => self.hold_backup(context, subject, entry),
                Stream::Restore { subject } => {
                    if self.restore_entry(context, subject, &entry).is_none()
                        && !self.unusable_subjects.contains(&subject)
                        && self.unusable_subjects.len() < MAX_SUBJECT_COUNT
                    {
                        log::warn!(
                            "the backup for site {subject}, interval {}, from site {} is unusable",
                            entry.interval,
                            self.peer
                        );
                        self.unusable_subjects.push(subject);
                    }
                }
            }
        }
    }

    pub(super) fn handle_keyring(&mut self, context: &mut Context, transfer: KeyringTransfer) {
        let book = &mut *context.book;
        match transfer {
            KeyringTransfer::Restore(held) => {
                book.queue.is_keyring_changed |=
                    book.keyring.restore_former_keys(context.keys, &held);
            }
            KeyringTransfer::Backup(keyring) if keyring.sealed_keys.len() <= MAX_KEYRING_LENGTH => {
                book.hold_keyring(self.peer, self.peer_key, keyring);
                self.required_request = book.queue.mark_changed();
            }
            KeyringTransfer::Backup(_) => {}
        }
    }

    /// Whether the peer lacks any of this site's former keys.
    pub(super) fn is_keyring_needed(&self, context: &Context) -> bool {
        (self.peer_state.as_ref())
            .is_some_and(|state| state.held_key_count < context.book.keyring.count_former_keys())
    }

    pub fn handle_read(&mut self, context: &mut Context, read: &Read, mut entries: Vec<Entry>) {
        let Some(fetch) = self.fetches.iter_mut().find(|fetch| fetch.read == *read) else {
            return;
        };
        if let Stream::Backup { .. } = fetch.stream {
            entries.retain_mut(|entry| {
                let backup = match read.series {
                    Series::Statements => decode(&entry.bytes).map(|mut statement: Statement| {
                        statement.flows_wh.truncate(MAX_BACKUP_FLOW_COUNT);
                        Backup::Statement(statement)
                    }),
                    _ => decode(&entry.bytes).map(Backup::Record),
                };
                let sealed = backup.map(|backup| context.keys.seal_value(&backup, context.rng));
                sealed.map(|sealed| entry.bytes = sealed).is_some()
            });
        }
        fetch.entries = entries;
        self.is_stale = true;
    }

    pub fn set_substituted_peers(&mut self, peers: Vec<SiteId>) {
        // `!=` calls `memcmp`, whose masked AVX-512 load from an empty vector takes a microcode assist.
        self.is_stale |= self.substituted_peers.iter().ne(&peers);
        self.substituted_peers = peers;
    }

    /// The newest of this site's records with `counterparty` that the peer has announced it holds.
    pub fn find_copied_interval(&self, counterparty: SiteId) -> Option<Interval> {
        (self.peer_state.as_ref()?.held_heads.iter())
            .filter(|(subject, _)| to_subject_site(*subject) == counterparty)
            .filter(|(subject, _)| !self.unusable_subjects.contains(subject))
            .map(|(_, interval)| *interval)
            .max()
    }

    /// Whether the peer is a substitute, so that a record on any link may change what to announce.
    pub fn depends_on_other_chains(&self) -> bool {
        !self.blocked_subjects.is_empty() || !self.substituted_peers.is_empty()
    }

    /// Whether this site holds the peer's statement for `interval`, so that the peer joins no attempt.
    pub fn has_peer_finished(&self, book: &Book, interval: Interval) -> bool {
        (book.find_backups(self.peer, self.peer_key))
            .is_some_and(|held| held.heads.get(&self.peer) >= Some(&interval))
    }

    pub(super) fn list_held_heads(&self, context: &Context) -> Vec<(SiteId, Interval)> {
        (context
            .book
            .find_backups(self.peer, self.peer_key)
            .into_iter())
        .flat_map(|held| held.heads.clone())
        .collect()
    }

    /// The subjects of which the peer holds entries that this site lacks.
    pub(super) fn list_restore_requests(
        &self,
        context: &Context,
    ) -> Vec<(SiteId, Option<Interval>)> {
        (self.peer_state.iter().flat_map(|state| &state.held_heads))
            .filter(|(subject, _)| !self.unusable_subjects.contains(subject))
            .filter(|(subject, _)| !(self.is_restored && *subject == context.get_site()))
            .filter_map(|&(subject, head)| {
                let known = if subject == context.get_site() {
                    context.book.restored_statement
                } else {
                    context.get_saved_interval(to_subject_site(subject))
                };
                let is_blocked = self.blocked_subjects.get(&subject) == Some(&known);
                (Some(head) > known && !is_blocked).then_some((subject, known))
            })
            .take(MAX_RESTORE_REQUEST_COUNT)
            .collect()
    }

    /// Queues a read for each stream on which the peer is behind, unless its entries are at hand.
    pub(super) fn fetch_entries(&mut self, context: &mut Context) {
        let needed = self.list_needed_reads(context);
        (self.fetches).retain(|fetch| needed.iter().any(|(_, read)| *read == fetch.read));
        for (stream, read) in needed {
            if self.fetches.iter().all(|fetch| fetch.read != read) {
                let request = context.book.queue.push_read(self.peer, read.clone());
                let fetch = Fetch {
                    stream,
                    read,
                    entries: Vec::new(),
                };
                // An offer does not wait for the statement's commit, so it travels with the totals.
                if !fetch.is_routine() {
                    self.required_request = request;
                }
                self.fetches.push(fetch);
            }
        }
        self.fetches.sort_by_key(|fetch| fetch.stream);
    }

    /// Adds as many fetched entries to `state` as fit in a message.
    pub(super) fn add_batches(&self, context: &mut Context, state: &mut LinkState) {
        let chain = context.book.get_chain(self.peer);
        let has_predecessor =
            (self.peer_state.as_ref()).is_some_and(|state| state.head == chain.saved_head);
        if let Some(signed) = chain.unconfirmed.filter(|_| has_predecessor) {
            let bytes = encode(&SavedRecord {
                signed,
                saved_at_ms: None,
            });
            let interval = signed.record.interval;
            state.batches.push(Batch {
                stream: Stream::Records,
                entries: vec![Entry { interval, bytes }],
            });
        }
        let mut length = HEADER_LENGTH + encode(state).len();
        for fetch in &self.fetches {
            let mut batch = Batch {
                stream: fetch.stream,
                entries: Vec::new(),
            };
            length += encode(&batch).len();
            let fitting = fetch.entries.iter().take_while(|entry| {
                length += encode(entry).len();
                length <= MAX_MESSAGE_LENGTH
            });
            batch.entries.extend(fitting.cloned());
            if !batch.entries.is_empty() {
                state.batches.push(batch);
            }
        }
    }

    fn list_needed_reads(&self, context: &Context) -> Vec<(Stream, Read)> {
        let Some(peer_state) = &self.peer_state else {
            return Vec::new();
        };
        let (peer, site, summary) = (self.peer, context.get_site(), &context.book.summary);
        let mut reads = Vec::new();
        let mut add_read = |stream, series, known, head| {
            reads.extend(build_read(series, known, head).map(|read| (stream, read)));
        };
        let held_heads = self.list_held_heads(context);
        for &(subject, known) in
            (peer_state.restore_requests.iter()).take(MAX_RESTORE_REQUEST_COUNT)
        {
            let series = Series::Backup {
                owner: peer,
                subject,
            };
            let head = find_head(&held_heads, subject);
            add_read(Stream::Restore { subject }, series, known, head);
        }
        let known = (peer_state.head)
            .and_then(|head| head.interval.checked_sub(peer_state.is_forked.into()));
        let head = context.get_saved_interval(peer);
        add_read(Stream::Records, Series::Records { peer }, known, head);
        if self.is_restored {
            let records = (summary.chains.iter())
                .filter(|(subject, _)| context.book.find_holder(**subject) == Some(peer))
                .map(|(&peer, chain)| (peer, Series::Records { peer }, chain.get_saved_interval()));
            let statements = (site, Series::Statements, summary.last_statement);
            for (subject, series, head) in std::iter::once(statements).chain(records) {
                let known = find_head(&peer_state.held_heads, subject);
                add_read(Stream::Backup { subject }, series, known, head);
            }
            for &peer in &self.substituted_peers {
                let stream = Stream::Backup {
                    subject: to_substitute_subject(peer),
                };
                let copied = summary.copied_intervals.get(&peer).copied();
                let head = context.get_saved_interval(peer);
                add_read(stream, Series::Records { peer }, copied, head);
            }
        }
        reads
    }

    fn receive_record(&mut self, context: &mut Context, entry: &Entry) {
        let Some(mut saved) = decode::<SavedRecord>(&entry.bytes) else {
            return;
        };
        let party = self.build_party(context);
        saved.saved_at_ms = saved.saved_at_ms.or(context.get_fleet_ms());
        let chain = context.book.get_chain(self.peer);
        if let Some(signed) = chain.confirm_predecessor(&party, &saved.signed) {
            context.save_record(&SavedRecord { signed, ..saved });
        }
        let (chain, signed) = (context.book.get_chain(self.peer), &saved.signed);
        let peer_head = self.peer_state.as_ref().and_then(|state| state.head);
        if chain.handle_peer_record(&party, signed, self.is_caught_up()) {
            context.save_record(&saved);
        } else if let Some(own) =
            peer_head.and_then(|head| chain.replace_head(&party, signed, head))
        {
            log::warn!(
                "replaced the record for interval {} with that of site {}",
                own.interval,
                self.peer
            );
            self.status = LinkStatus::CatchingUp;
            context.save_record(&saved);
        } else if chain.is_contradicted_by(&party, signed) {
            self.mark_forked(signed.record.interval - 1);
        }
    }

    fn hold_backup(&mut self, context: &mut Context, subject: SiteId, entry: Entry) {
        let owner = self.peer;
        let held = context.book.get_backups(owner, self.peer_key);
        let is_acceptable = match held.heads.get(&subject) {
            Some(head) => entry.interval > *head,
            None => held.heads.len() < MAX_SUBJECT_COUNT,
        };
        if is_acceptable && entry.bytes.len() <= MAX_ENTRY_LENGTH {
            held.heads.insert(subject, entry.interval);
            if subject == owner {
                context.book.handle_held_statement(owner, entry.interval);
            }
            let series = Series::Backup { owner, subject };
            self.required_request = context.book.queue.push_entry(series, entry);
        }
    }

    /// Returns `None` if the entry cannot be decrypted, or does not extend a series that has no gaps.
    fn restore_entry(
        &mut self,
        context: &mut Context,
        subject: SiteId,
        entry: &Entry,
    ) -> Option<()> {
        match (context.book.keyring).open_entry(&entry.bytes, Backup::get_interval)? {
            Backup::Statement(statement) => {
                context.restore_checkpoint(&statement.checkpoint);
                context.book.restore_statement(&statement);
            }
            Backup::Record(saved) => {
                let (record, peer) = (&saved.signed.record, to_subject_site(subject));
                (record.get_counterparty(context.get_site()) == peer).then_some(())?;
                let known = context.get_saved_interval(peer);
                if Some(record.interval) > known {
                    let mut party = self.build_party(context);
                    party.peer = peer;
                    if (context.book.get_chain(peer)).append_saved_record(&party, &saved.signed) {
                        context.save_record(&saved);
                    } else {
                        (subject != peer).then_some(())?;
                        self.blocked_subjects.insert(subject, known);
                    }
                }
            }
        }
        Some(())
    }
}
