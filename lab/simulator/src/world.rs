//! What all hosts share: the manifest, the network's conditions and the datagrams in flight.

use crate::clock::TimeBase;
use crate::mailbox::{Entry, Mailbox};
use nexbridge_scenario::NetworkModel;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{Instant, Manifest, NodeId, Power};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// The host with index `i` has the address 10.0.0.0 + `i`. No socket is ever opened.
const FIRST_ADDRESS: u32 = 10 << 24;
const PORT: u16 = 7470;

pub fn encode_address(host_index: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS + host_index), PORT).into()
}

pub fn decode_address(address: SocketAddr) -> u32 {
    match address {
        SocketAddr::V4(address) => address.ip().to_bits() - FIRST_ADDRESS,
        SocketAddr::V6(_) => unreachable!("every simulated address is IPv4"),
    }
}

/// Aligned so that no two locks share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct SharedMailbox(Mutex<Mailbox>);

impl SharedMailbox {
    fn lock(&self) -> MutexGuard<'_, Mailbox> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// A period of at most the lookahead.
#[derive(Clone, Copy)]
pub struct Window {
    pub index: u64,
    pub end: Instant,
}

pub struct World {
    /// A host's index is its index in `manifest.members`.
    pub manifest: Arc<Manifest>,
    pub time_base: TimeBase,
    pub network: NetworkModel,
    /// No datagram arrives sooner, so hosts are independent within a window of this length.
    pub lookahead: Duration,
    /// Links that drop everything until the given time, with the lower id first.
    pub cut_links: Vec<((NodeId, NodeId), Instant)>,
    /// What commissioning measured, by host index. It outlasts every fault of a disk.
    pub profiles: Vec<Option<InverterProfile>>,
    /// What the meter at the grid connection showed at the last whole second.
    pub grid_power: Option<Power>,
    /// By sequence, when the scenario's operator has signed each setpoint.
    pub submission_times: BTreeMap<u64, Instant>,
    /// A shard has 2^`shard_bits` consecutive hosts.
    pub shard_bits: u32,
    /// Per shard: one mailbox is read in the current window, while the other is filled.
    mailboxes: Vec<[SharedMailbox; 2]>,
}

impl World {
    pub fn new(
        manifest: Manifest,
        time_base: TimeBase,
        network: NetworkModel,
        lookahead: Duration,
    ) -> Self {
        // The shards must not depend on the thread count, because each sums its power in floating point.
        let host_count = manifest.members.len();
        let shard_bits = (host_count / 128).max(32).next_power_of_two().ilog2();
        let shard_count = host_count.div_ceil(1 << shard_bits);
        Self {
            manifest: Arc::new(manifest),
            time_base,
            network,
            lookahead,
            profiles: Vec::new(),
            cut_links: Vec::new(),
            grid_power: None,
            submission_times: BTreeMap::new(),
            shard_bits,
            mailboxes: (0..shard_count).map(|_| Default::default()).collect(),
        }
    }

    pub fn find_profile(&self, id: NodeId) -> Option<InverterProfile> {
        *self.profiles.get(self.manifest.find_member_index(id)?)?
    }

    pub fn is_link_cut(&self, now: Instant, a: NodeId, b: NodeId) -> bool {
        (self.cut_links.iter()).any(|(link, until)| *link == (a.min(b), a.max(b)) && now < *until)
    }

    /// Moves the datagrams of `outbox` to their destinations, for the next window.
    pub fn post_datagrams(&self, window: Window, outbox: &mut Mailbox) {
        let get_mailbox = |entry: &Entry| {
            let shard_index = (entry.envelope.destination_index >> self.shard_bits) as usize;
            self.get_mailbox(shard_index, window.index + 1)
        };
        for entry in outbox.get_entries() {
            (get_mailbox(entry).lock()).push(entry.envelope, outbox.get_payload(entry));
        }
        outbox.clear();
    }

    /// Exchanges the empty `mailbox` for the datagrams that were posted in the previous window.
    pub fn collect_datagrams(&self, window: Window, shard_index: usize, mailbox: &mut Mailbox) {
        std::mem::swap(
            &mut *self.get_mailbox(shard_index, window.index).lock(),
            mailbox,
        );
    }

    fn get_mailbox(&self, shard_index: usize, window_index: u64) -> &SharedMailbox {
        &self.mailboxes[shard_index][(window_index % 2) as usize]
    }
}
