//! When each remote address has last been heard, and on which local address.

use nexbridge_types::Instant;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// Exceeds the number of a gateway's inlets.
const MAX_PATH_COUNT: usize = 8_192;
/// Linux goes on sending to a host for at least 3 s after it has stopped answering ARP, and only then queues.
const MIN_SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub struct Path {
    /// `None` leaves the choice to the kernel.
    pub local_ip: Option<IpAddr>,
    heard_at: Option<Instant>,
}

impl Path {
    pub fn is_silent(&self, now: Instant) -> bool {
        self.heard_at.is_none_or(|time| now - time >= MIN_SILENCE)
    }
}

#[derive(Default)]
pub struct Paths(BTreeMap<SocketAddr, Path>);

impl Paths {
    pub fn record_arrival(&mut self, now: Instant, source: SocketAddr, local_ip: Option<IpAddr>) {
        // The next datagram of each live peer restores its path.
        if self.0.len() == MAX_PATH_COUNT {
            self.0.clear();
        }
        let heard_at = Some(now);
        self.0.insert(source, Path { local_ip, heard_at });
    }

    pub fn find_path(&self, destination: SocketAddr) -> Path {
        self.0.get(&destination).copied().unwrap_or_default()
    }

    pub fn remove_path(&mut self, destination: SocketAddr) {
        self.0.remove(&destination);
    }
}
