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

    /// Returns `current`, unless a lookup has finished with only other addresses.
    pub fn choose_address(&mut self, current: SocketAddr) -> SocketAddr {
        let addresses = (self.lookup.take_if(|lookup| lookup.is_finished()))
            .and_then(|lookup| lookup.join().ok())
            .unwrap_or_default();
        let first = addresses.first().filter(|_| !addresses.contains(&current));
        first.copied().unwrap_or(current)
    }
}
