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
    /// seconds, so `preferred` wins whenever the name has it.
    pub fn choose_address(&mut self, preferred: SocketAddr) -> Option<SocketAddr> {
        let lookup = self.lookup.take_if(|lookup| lookup.is_finished())?;
        let addresses = lookup.join().ok()?;
        (addresses.contains(&preferred).then_some(preferred)).or(addresses.first().copied())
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
            let lookup = std::thread::spawn(move || addresses);
            while !lookup.is_finished() {
                std::thread::yield_now();
            }
            let lookup = Some(lookup);
            assert_eq!(Resolver { lookup }.choose_address(preferred), expected);
        }
    }
}
