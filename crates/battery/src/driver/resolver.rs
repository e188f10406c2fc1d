//! Looks a device's host name up again after a connection has failed, without blocking the event loop.

use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{Builder, JoinHandle};

#[derive(Default)]
pub(super) struct Resolver {
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl Resolver {
    /// `host` is `HOST:PORT`. This does nothing while the result of an earlier lookup is pending.
    pub fn start_lookup(&mut self, host: &str) {
        if self.lookup.is_none() {
            let host = host.to_owned();
            let resolve_host = move || Vec::from_iter(host.to_socket_addrs().into_iter().flatten());
            self.lookup = Builder::new().spawn(resolve_host).ok();
        }
    }

    /// Returns `None` until a lookup has finished with an address. An attempt at an unreachable address takes
    /// seconds, so `preferred` wins whenever the name has it. Without `preferred`, the successor of `current` does.
    pub fn choose_address(
        &mut self,
        preferred: Option<SocketAddr>,
        current: SocketAddr,
    ) -> Option<SocketAddr> {
        let lookup = self.lookup.take_if(|lookup| lookup.is_finished())?;
        let addresses = lookup.join().ok()?;
        let mut candidates = addresses.iter().copied();
        let address = match preferred {
            Some(preferred) => candidates.find(|address| *address == preferred),
            None => (candidates.skip_while(|address| *address != current))
                .find(|address| *address != current),
        };
        address.or(addresses.first().copied())
    }
}

#[cfg(test)]
impl Resolver {
    /// Replaces any lookup with a finished one that returns `addresses`.
    pub fn complete_lookup(&mut self, addresses: Vec<SocketAddr>) {
        let lookup = self.lookup.insert(std::thread::spawn(move || addresses));
        while !lookup.is_finished() {
            std::thread::yield_now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preferred_address_returns_once_its_host_name_has_it_again() {
        let [preferred, other] = ["127.0.0.1:502", "[::1]:502"].map(|text| text.parse().unwrap());
        for (addresses, expected) in [
            (vec![], None),
            (vec![other], Some(other)),
            (vec![other, preferred], Some(preferred)),
        ] {
            let mut resolver = Resolver::default();
            resolver.complete_lookup(addresses);
            assert_eq!(resolver.choose_address(Some(preferred), other), expected);
        }
    }

    #[test]
    fn addresses_rotate_without_a_preferred_one() {
        let addresses = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 502)));
        for (current_index, expected_index) in [(0, 1), (1, 2), (2, 0)] {
            let mut resolver = Resolver::default();
            resolver.complete_lookup(addresses.to_vec());
            let address = resolver.choose_address(None, addresses[current_index]);
            assert_eq!(address, Some(addresses[expected_index]));
        }
    }
}
