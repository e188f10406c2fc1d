//! Follows the records of the peers' host names. Each lookup has a thread of its own, so none delays the node or another lookup.

use nexbridge_types::{Instant, Member, NodeId};
use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::time::Duration;

/// Between the end of a lookup and the next one of a neighbor whose link is down.
pub(super) const NEIGHBOR_LOOKUP_PERIOD: Duration = Duration::from_secs(3);
/// The same for a gateway that is no neighbor, which thousands of sites may look up.
pub(super) const GATEWAY_LOOKUP_PERIOD: Duration = Duration::from_secs(30);

type Resolver = Arc<dyn Fn(&str, u16) -> Vec<SocketAddr> + Send + Sync>;

struct Lookup {
    host_name: Box<str>,
    /// Set while the thread runs.
    result: Option<Receiver<Vec<SocketAddr>>>,
    next_start_at: Instant,
}

pub(super) struct HostNames {
    resolve_name: Resolver,
    wake: Arc<dyn Fn() + Send + Sync>,
    lookups: BTreeMap<NodeId, Lookup>,
}

fn resolve_with_system(host_name: &str, port: u16) -> Vec<SocketAddr> {
    let addresses = (host_name, port).to_socket_addrs();
    let addresses =
        addresses.inspect_err(|error| log::debug!("cannot resolve {host_name}: {error}"));
    addresses.into_iter().flatten().collect()
}

/// Returns the successor of `current` among those of `addresses` that have its IP version, so that each gets its turn.
fn select_address(mut addresses: Vec<SocketAddr>, current: SocketAddr) -> Option<SocketAddr> {
    addresses
        .retain(|address| address.is_ipv4() == current.is_ipv4() && !address.ip().is_unspecified());
    // A name server may rotate its answers.
    addresses.sort_unstable();
    let successor = addresses.iter().find(|address| **address > current);
    successor.or(addresses.first()).copied()
}

impl HostNames {
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            resolve_name: Arc::new(resolve_with_system),
            wake: Arc::new(wake),
            lookups: BTreeMap::new(),
        }
    }

    /// Starts the lookups that are due, and returns a peer whose name has another address than its entry.
    /// `peers` are those whose address the node needs, each with the period of its lookups.
    pub fn poll_address<'a>(
        &mut self,
        now: Instant,
        peers: impl Iterator<Item = (&'a Member, Duration)>,
    ) -> Option<(NodeId, SocketAddr)> {
        let mut unneeded_lookups = std::mem::take(&mut self.lookups);
        let mut change = None;
        for (peer, period) in peers {
            let (Some(host_name), Some(address)) = (&peer.host_name, peer.address) else {
                continue;
            };
            if self.lookups.contains_key(&peer.id) {
                continue;
            }
            let previous = unneeded_lookups.remove(&peer.id);
            let mut lookup = (previous.filter(|lookup| lookup.host_name == *host_name))
                .unwrap_or_else(|| Lookup {
                    host_name: host_name.clone(),
                    result: None,
                    next_start_at: now,
                });
            if let Some(result) = lookup.result.as_ref().filter(|_| change.is_none()) {
                let outcome = result.try_recv();
                if outcome != Err(TryRecvError::Empty) {
                    (lookup.result, lookup.next_start_at) = (None, now + period);
                    let selected = select_address(outcome.unwrap_or_default(), address);
                    change = selected
                        .filter(|new| *new != address)
                        .map(|new| (peer.id, new));
                }
            } else if lookup.result.is_none() && now >= lookup.next_start_at {
                lookup.result = self.start_lookup(host_name, address.port());
                lookup.next_start_at = now + period;
            }
            self.lookups.insert(peer.id, lookup);
        }
        // A link that flaps must not start a thread each time that it fails.
        unneeded_lookups.retain(|_, lookup| {
            (lookup.result).take_if(|result| result.try_recv() != Err(TryRecvError::Empty));
            lookup.result.is_some() || now < lookup.next_start_at
        });
        self.lookups.append(&mut unneeded_lookups);
        change
    }

    fn start_lookup(&self, host_name: &str, port: u16) -> Option<Receiver<Vec<SocketAddr>>> {
        let (sender, receiver) = sync_channel(1);
        let (host_name, resolve_name, wake) = (
            host_name.to_owned(),
            self.resolve_name.clone(),
            self.wake.clone(),
        );
        let thread = std::thread::Builder::new().spawn(move || {
            // The receiver is gone if the peer has another name by now.
            let _ = sender.send(resolve_name(&host_name, port));
            wake();
        });
        thread.ok().map(|_| receiver)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let idle_lookups = self
            .lookups
            .values()
            .filter(|lookup| lookup.result.is_none());
        idle_lookups.map(|lookup| lookup.next_start_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fleet::generate_member;
    use std::sync::Mutex;
    use std::sync::mpsc::channel;

    fn parse_addresses(texts: &[&str]) -> Vec<SocketAddr> {
        texts.iter().map(|text| text.parse().unwrap()).collect()
    }

    #[test]
    fn addresses_of_the_same_ip_version_take_turns() {
        let addresses = parse_addresses(&["127.0.0.3:1", "[::1]:1", "127.0.0.2:1", "0.0.0.0:1"]);
        for (current, expected) in [(2, 0), (0, 2), (1, 1)] {
            let selected = select_address(addresses.clone(), addresses[current]);
            assert_eq!(selected, Some(addresses[expected]));
        }
        assert_eq!(select_address(vec![addresses[1]], addresses[0]), None);
    }

    #[test]
    fn changed_record_is_followed_while_another_lookup_hangs() {
        let (wake_sender, wakes) = channel();
        let mut names = HostNames::new(move || wake_sender.send(()).unwrap_or_default());
        let (record_sender, records) = channel();
        let (_hang_sender, hang) = channel::<Vec<SocketAddr>>();
        let (records, hang) = (Mutex::new(records), Mutex::new(hang));
        names.resolve_name = Arc::new(move |name, _| {
            let source = if name == "hanging" { &hang } else { &records };
            source.lock().unwrap().recv().unwrap_or_default()
        });
        let mut peers = [(0, "hanging"), (1, "moving")].map(|(id, name)| Member {
            host_name: Some(name.into()),
            ..generate_member(NodeId(id))
        });
        let mut now = Instant(0);
        // A failed lookup and an unchanged record both leave the address.
        for (record, is_change) in [
            (&["127.0.0.2:1"][..], true),
            (&[], false),
            (&["127.0.0.2:1"], false),
            (&["127.0.0.3:1"], true),
        ] {
            let mut poll_address =
                || names.poll_address(now, peers.iter().map(|peer| (peer, NEIGHBOR_LOOKUP_PERIOD)));
            assert_eq!(poll_address(), None);
            record_sender.send(parse_addresses(record)).unwrap();
            wakes.recv().unwrap();
            let change = poll_address();
            let expected = is_change.then(|| (NodeId(1), parse_addresses(record)[0]));
            assert_eq!(change, expected);
            peers[1].address = change.map(|(_, address)| address).or(peers[1].address);
            now += NEIGHBOR_LOOKUP_PERIOD;
            assert_eq!(names.poll_timeout(), Some(now));
        }
    }
}
