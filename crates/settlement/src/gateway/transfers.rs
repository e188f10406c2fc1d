//! Sends new bundles to the other gateways, and fetches bundles and files from them.
//!
//! Bundles and chunks verify themselves and are the same everywhere, so any gateway in any state can supply any.

use super::bundle::BundleId;
use super::links::{Links, Part, PeerMessage};
use super::store::{Database, Disk, FileKind, FileName, Presence, Store};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{GatewaySet, Instant};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

/// Per gateway. It fills a link of 200 Mbit/s whose round trip, with a step, takes 150 ms. A gateway that is slower
/// fetches the bundles that it has missed.
const MAX_PUSHED_LENGTH: usize = 4 << 20;
/// Per gateway, of up to about 64 KiB each.
const MAX_REQUESTED_PART_COUNT: usize = 64;
/// The chunks of a file that are requested at once. The log's messages queue behind them.
const MAX_OPEN_CHUNK_COUNT: usize = 32;
/// The chunks that one step copies from a damaged file to its replacement.
const MAX_COPIED_CHUNK_COUNT: usize = 64;
/// After this long without an answer, a further gateway is asked.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
/// After no connected gateway has had a part.
const RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Dependency {
    Bundle(BundleId),
    File(FileName),
}

impl Dependency {
    pub fn is_stored(self, store: &Database<impl Disk>) -> bool {
        match self {
            Self::Bundle(id) => store.has_bundle(id),
            Self::File(name) => store.disk.find_file(name) == Presence::Present,
        }
    }
}

#[derive(Default)]
struct Request {
    /// The oldest request is sent first, because the oldest delayed message waits for it.
    serial: u64,
    asked_peers: GatewaySet,
    /// Those of them that have answered without the part.
    lacking_peers: GatewaySet,
    /// When the next gateway may be asked.
    ask_time: Instant,
}

#[derive(Default)]
struct Download {
    next_chunk_index: u64,
    open_chunk_count: usize,
    /// Whether another gateway has supplied a chunk, and whether one is lost at all of them.
    has_new_chunk: bool,
    has_hole: bool,
    /// Whether it repairs or completes the history. Otherwise a message waits for it.
    is_background: bool,
}

#[derive(Default)]
pub(super) struct Transfers {
    requests: BTreeMap<Part, Request>,
    next_serial: u64,
    downloads: BTreeMap<FileName, Download>,
    /// By gateway index, the parts that it has yet to answer for, and the pushed bytes that it has yet to confirm.
    requested_counts: [usize; MAX_GATEWAY_COUNT as usize],
    pushed_lengths: [usize; MAX_GATEWAY_COUNT as usize],
    /// When the next attempt may start.
    retry_times: BTreeMap<Dependency, Instant>,
    /// What no connected gateway has supplied, for the caller to take.
    pub failures: BTreeSet<Dependency>,
}

impl Transfers {
    pub fn push_bundle(&mut self, links: &mut Links, content: Vec<u8>) {
        let length = content.len();
        let message = PeerMessage::Bundle(content.into());
        for index in links.get_connected_gateways().iterate_indexes() {
            let pushed_length = &mut self.pushed_lengths[usize::from(index)];
            if *pushed_length < MAX_PUSHED_LENGTH {
                *pushed_length += length;
                links.send_to_gateway(index, &message);
            }
        }
    }

    pub fn return_push_credit(&mut self, peer: u8, length: usize) {
        let pushed_length = &mut self.pushed_lengths[usize::from(peer)];
        *pushed_length = pushed_length.saturating_sub(length);
    }

    /// The link to `peer` has discarded its reliable messages.
    pub fn restart_session(&mut self, now: Instant, peer: u8) {
        self.requested_counts[usize::from(peer)] = 0;
        self.pushed_lengths[usize::from(peer)] = 0;
        self.retry_times.clear();
        for request in self.requests.values_mut() {
            if request.asked_peers.contains_index(peer) {
                request.asked_peers.0 &= !(1 << peer);
                request.lacking_peers.0 &= !(1 << peer);
                request.ask_time = now;
            }
        }
    }

    /// Fetches `dependency` unless it has arrived by `ask_time`.
    pub fn request_dependency(&mut self, dependency: Dependency, ask_time: Instant) {
        match dependency {
            Dependency::Bundle(id) => {
                self.next_serial += 1;
                let request = Request {
                    serial: self.next_serial,
                    ask_time,
                    ..Request::default()
                };
                self.requests.entry(Part::Bundle(id)).or_insert(request);
            }
            Dependency::File(name) => self.downloads.entry(name).or_default().is_background = false,
        }
    }

    pub fn handle_bundle(
        &mut self,
        store: &mut Database<impl Disk>,
        content: &[u8],
    ) -> io::Result<()> {
        let id = BundleId::compute(content);
        self.requests.remove(&Part::Bundle(id));
        store.write_bundle(id, content)
    }

    pub fn handle_reply(
        &mut self,
        now: Instant,
        store: &mut Database<impl Disk>,
        (peer, part): (u8, Part),
        content: Option<&[u8]>,
    ) -> io::Result<()> {
        let requested_count = &mut self.requested_counts[usize::from(peer)];
        *requested_count = requested_count.saturating_sub(1);
        match (part, content) {
            (Part::Bundle(_), Some(content)) => self.handle_bundle(store, content)?,
            (Part::Chunk(name, index), Some(pages))
                if self.requests.contains_key(&part)
                    && self.is_download_needed(store, name)
                    && name.is_chunk_intact(index, pages) =>
            {
                self.requests.remove(&part);
                let download = self.downloads.get_mut(&name).expect("it is needed");
                download.open_chunk_count -= 1;
                download.has_new_chunk = true;
                store
                    .disk
                    .write_file(name, name.locate_chunk(index).start, pages)?;
            }
            _ => {}
        }
        if let Some(request) = self.requests.get_mut(&part) {
            request.lacking_peers.0 |= 1 << peer;
            request.ask_time = now;
        }
        Ok(())
    }

    /// A checkpoint may have written the file meanwhile, or the operator may have returned it or moved it away.
    fn is_download_needed(&self, store: &Database<impl Disk>, name: FileName) -> bool {
        self.downloads.get(&name).is_some_and(|download| {
            if download.is_background {
                store.is_file_damaged(name)
            } else {
                !Dependency::File(name).is_stored(store)
            }
        })
    }

    /// Does a bounded amount of work. `peers` are the other gateways of the manifest. Returns whether a further call
    /// would do more at once.
    pub fn run_step(
        &mut self,
        now: Instant,
        store: &mut Database<impl Disk>,
        links: &mut Links,
        peers: GatewaySet,
    ) -> io::Result<bool> {
        let connected_peers = GatewaySet(links.get_connected_gateways().0 & peers.0);
        self.fail_requests(now, store, peers, connected_peers)?;
        self.start_repairs(now, store);
        let mut has_more_work = false;
        for name in Vec::from_iter(self.downloads.keys().copied()) {
            has_more_work |= self.continue_download(now, store, name)?;
        }
        self.send_requests(now, links, connected_peers);
        Ok(has_more_work)
    }

    fn fail_requests(
        &mut self,
        now: Instant,
        store: &mut Database<impl Disk>,
        peers: GatewaySet,
        connected_peers: GatewaySet,
    ) -> io::Result<()> {
        let has_failed =
            |_: &Part, request: &mut Request| connected_peers.0 & !request.lacking_peers.0 == 0;
        for (part, request) in Vec::from_iter(self.requests.extract_if(.., has_failed)) {
            let dependency = match part {
                Part::Bundle(id) => Dependency::Bundle(id),
                Part::Chunk(name, index) => {
                    let is_lost =
                        peers.0 & !request.lacking_peers.0 == 0 && name.kind != FileKind::State;
                    // The rest of the segment is still of use. A read notices the hole.
                    let has_content = self
                        .downloads
                        .get(&name)
                        .is_some_and(|download| download.has_new_chunk)
                        || Dependency::File(name).is_stored(store);
                    if is_lost && has_content && self.is_download_needed(store, name) {
                        let download = self.downloads.get_mut(&name).expect("it is needed");
                        download.open_chunk_count -= 1;
                        download.has_hole = true;
                        let offsets = name.locate_chunk(index);
                        if let Some(pages) = store.disk.read_file(name, offsets.clone()) {
                            store.disk.write_file(name, offsets.start, &pages)?;
                        }
                        continue;
                    }
                    self.abort_download(name);
                    Dependency::File(name)
                }
            };
            self.record_failure(now, dependency);
        }
        Ok(())
    }

    fn record_failure(&mut self, now: Instant, dependency: Dependency) {
        self.failures.insert(dependency);
        self.retry_times.insert(dependency, now + RETRY_DELAY);
    }

    fn abort_download(&mut self, name: FileName) {
        self.downloads.remove(&name);
        (self.requests).retain(|part, _| !matches!(part, Part::Chunk(other, _) if *other == name));
    }

    /// Fetches one file at a time, the newest first.
    fn start_repairs(&mut self, now: Instant, store: &mut Database<impl Disk>) {
        self.retry_times.retain(|_, time| now < *time);
        for dependency in store
            .list_damaged_bundles()
            .into_iter()
            .map(Dependency::Bundle)
        {
            if !self.retry_times.contains_key(&dependency) {
                self.request_dependency(dependency, now);
            }
        }
        let is_due = |name: &FileName| !self.retry_times.contains_key(&Dependency::File(*name));
        while self.downloads.is_empty()
            && let Some(name) = store.find_damaged_file(is_due)
        {
            if store.find_file(name) == Presence::Offline {
                store.clear_file_damage(name);
            } else {
                let download = Download {
                    is_background: true,
                    ..Download::default()
                };
                self.downloads.insert(name, download);
            }
        }
    }

    /// Returns whether a further call would do more at once.
    fn continue_download(
        &mut self,
        now: Instant,
        store: &mut Database<impl Disk>,
        name: FileName,
    ) -> io::Result<bool> {
        if !self.is_download_needed(store, name) {
            self.abort_download(name);
            return Ok(true);
        }
        let download = self.downloads.get_mut(&name).expect("it is needed");
        let mut copied_count = 0;
        while download.next_chunk_index < name.count_chunks() {
            if download.open_chunk_count == MAX_OPEN_CHUNK_COUNT {
                return Ok(false);
            }
            if copied_count == MAX_COPIED_CHUNK_COUNT {
                return Ok(true);
            }
            let index = download.next_chunk_index;
            download.next_chunk_index += 1;
            if let Some(pages) = store.read_chunk(name, index) {
                store
                    .disk
                    .write_file(name, name.locate_chunk(index).start, &pages)?;
                copied_count += 1;
            } else {
                self.next_serial += 1;
                let request = Request {
                    serial: self.next_serial,
                    ..Request::default()
                };
                self.requests.insert(Part::Chunk(name, index), request);
                download.open_chunk_count += 1;
            }
        }
        if download.open_chunk_count > 0 {
            return Ok(false);
        }
        let Download {
            has_new_chunk,
            has_hole,
            ..
        } = self.downloads.remove(&name).expect("it is needed");
        if has_new_chunk || !has_hole {
            store.disk.finish_file(name)?;
        }
        if has_hole {
            self.record_failure(now, Dependency::File(name));
        } else {
            store.clear_file_damage(name);
        }
        Ok(true)
    }

    /// Asks the least busy gateway for each part that is due.
    fn send_requests(&mut self, now: Instant, links: &mut Links, connected_peers: GatewaySet) {
        let mut batches = BTreeMap::<u8, Vec<Part>>::new();
        let mut due = Vec::from_iter(
            (self.requests.iter_mut()).filter(|(_, request)| now >= request.ask_time),
        );
        due.sort_unstable_by_key(|(_, request)| request.serial);
        for (part, request) in due {
            let counts = &mut self.requested_counts;
            let candidates = GatewaySet(connected_peers.0 & !request.asked_peers.0);
            let peer = (candidates.iterate_indexes())
                .filter(|index| counts[usize::from(*index)] < MAX_REQUESTED_PART_COUNT)
                .min_by_key(|index| counts[usize::from(*index)]);
            if let Some(peer) = peer {
                counts[usize::from(peer)] += 1;
                request.asked_peers.0 |= 1 << peer;
                request.ask_time = now + HEDGE_DELAY;
                batches.entry(peer).or_default().push(*part);
            }
        }
        for (peer, parts) in batches {
            links.send_to_gateway(peer, &PeerMessage::PartRequest(parts));
        }
    }
}

/// Answers each of `parts`, also if this gateway lacks it.
pub(super) fn answer_request(
    store: &Database<impl Disk>,
    links: &mut Links,
    peer: u8,
    parts: &[Part],
) {
    for &part in parts {
        let content = match part {
            Part::Bundle(id) => store.read_bundle(id),
            Part::Chunk(name, index) => store.verify_chunk(name, index),
        };
        links.send_to_gateway(peer, &PeerMessage::PartReply(part, content.map(Into::into)));
    }
}
