//! A site that is cut off from the gateways polls them without a link. They answer with any newer revision, which may
//! give it other links, and they learn that it is running. No I/O.

use super::replicator::Replicator;
use nexbridge_types::{Instant, NodeId};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Longer than an election. It is also the shortest regular period.
const FIRST_POLL_DELAY: Duration = Duration::from_secs(5);
/// A gateway gets at most 50 polls a second, which is half of the sealed messages that it reads.
const PERIOD_PER_SITE: Duration = Duration::from_millis(20);
/// No fault of a few nodes leaves many sites without any link, so those poll more often.
const ISOLATED_PERIOD_PER_SITE: Duration = Duration::from_micros(300);
/// Each answer makes the site repeat a request that was lost.
const DOWNLOAD_PERIOD: Duration = Duration::from_secs(2);
/// A gateway forgets a site after this many of its periods.
const EXPIRY_PERIOD_COUNT: u32 = 3;
/// 2^32 divided by the golden ratio, which spreads successive ids evenly.
const FIBONACCI_HASH_FACTOR: u32 = 0x9e37_79b9;

#[derive(Default)]
pub(super) struct GatewayPoller {
    /// The time of the newest result with the gateway majority, or of the start.
    connected_at: Option<Instant>,
    /// That of the newest poll since then.
    polled_at: Option<Instant>,
}

fn compute_period(replicator: &Replicator) -> Duration {
    let manifest = replicator.get_manifest();
    let is_isolated = replicator.iterate_unlinked_neighbors().count() == manifest.neighbors.len();
    let period_per_site = if is_isolated {
        ISOLATED_PERIOD_PER_SITE
    } else {
        PERIOD_PER_SITE
    };
    FIRST_POLL_DELAY.max(period_per_site * manifest.parameters.site_count)
}

impl GatewayPoller {
    pub fn handle_connection(&mut self, now: Instant) {
        (self.connected_at, self.polled_at) = (Some(now), None);
    }

    pub fn is_polling(&self) -> bool {
        self.polled_at.is_some()
    }

    pub fn has_polled_before(&self, time: Instant) -> bool {
        self.polled_at.is_some_and(|polled_at| polled_at < time)
    }

    /// Returns the period to state in a poll, if one is due.
    pub fn poll_period(
        &mut self,
        now: Instant,
        replicator: &Replicator,
        is_downloading: bool,
    ) -> Option<Duration> {
        self.connected_at.get_or_insert(now);
        (self.poll_timeout(replicator, is_downloading)? <= now).then(|| {
            self.polled_at = Some(now);
            compute_period(replicator)
        })
    }

    pub fn poll_timeout(&self, replicator: &Replicator, is_downloading: bool) -> Option<Instant> {
        let id = replicator.get_manifest().member.id;
        let connected_at = self.connected_at.filter(|_| !id.is_gateway())?;
        let period = compute_period(replicator);
        Some(match self.polled_at {
            Some(time) if is_downloading => time + DOWNLOAD_PERIOD,
            Some(time) => time + period,
            None => {
                let phase = f64::from(id.0.wrapping_mul(FIBONACCI_HASH_FACTOR)) / 2_f64.powi(32);
                connected_at + FIRST_POLL_DELAY + period.mul_f64(phase)
            }
        })
    }
}

/// The sites that have polled a gateway, each with the time at which it is forgotten. Clones share it.
#[derive(Clone, Default)]
pub struct PollingSites(Arc<Mutex<BTreeMap<NodeId, Instant>>>);

impl PollingSites {
    fn lock_sites(&self) -> MutexGuard<'_, BTreeMap<NodeId, Instant>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub(super) fn record_poll(&self, now: Instant, id: NodeId, period: Duration) {
        (self.lock_sites()).insert(id, now + period * EXPIRY_PERIOD_COUNT);
    }

    /// Sorted.
    pub fn list_sites(&self, now: Instant) -> Vec<NodeId> {
        let mut sites = self.lock_sites();
        sites.retain(|_, expires_at| now < *expires_at);
        sites.keys().copied().collect()
    }
}
