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

    /// Returns `current` until a lookup has finished. Its addresses take turns while `is_unreachable`.
    pub fn choose_address(&mut self, current: SocketAddr, is_unreachable: bool) -> SocketAddr {
        let addresses = (self.lookup.take_if(|lookup| lookup.is_finished()))
            .and_then(|lookup| lookup.join().ok())
            .unwrap_or_default();
        // The order of a lookup's result may rotate, so only a sorted list visits every address.
        let mut sorted = addresses.clone();
        sorted.sort_unstable();
        let next = match addresses.contains(&current) {
            false => addresses.first(),
            true if is_unreachable => {
                (sorted.iter().find(|other| **other > current)).or(sorted.first())
            }
            true => None,
        };
        next.copied().unwrap_or(current)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_address(
        addresses: [SocketAddr; 3],
        current: SocketAddr,
        is_unreachable: bool,
    ) -> SocketAddr {
        let lookup = std::thread::spawn(move || addresses.to_vec());
        while !lookup.is_finished() {
            std::thread::yield_now();
        }
        let lookup = Some(lookup);
        Resolver { lookup }.choose_address(current, is_unreachable)
    }

    #[test]
    fn unreachable_address_yields_to_each_other_address_of_its_host() {
        let [first, second, third] =
            ["127.0.0.1:502", "127.0.0.2:502", "[::1]:502"].map(|text| text.parse().unwrap());
        for addresses in [[first, second, third], [second, first, third]] {
            assert_eq!(choose_address(addresses, third, false), third);
            for (current, expected) in [(third, first), (first, second), (second, third)] {
                assert_eq!(choose_address(addresses, current, true), expected);
            }
        }
    }
}
