//! Which of a node's links are dead, keep failing or drop long datagrams.

use nexbridge_types::{Instant, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than a burst of loss, a handshake's retries and a restart of the peer.
const DEAD_LINK_TIMEOUT: Duration = Duration::from_secs(10);
/// A link is degraded if one session has failed `DEGRADED_FAILURE_COUNT` times within this time.
const FAILURE_WINDOW: Duration = Duration::from_secs(300);
/// A partition or a stall of a host fails a link once.
const DEGRADED_FAILURE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkCondition {
    Degraded,
    /// Also if the peer is not running. The duration starts no earlier than the reporter's process.
    Down {
        duration_s: u32,
    },
    /// The path drops longer datagrams, so the reporter sends them in fragments.
    SmallMtu {
        max_datagram_length: u16,
    },
}

/// One end's report of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFault {
    pub reporter: NodeId,
    pub peer: NodeId,
    pub condition: LinkCondition,
}

struct LinkRecord {
    down_since: Option<Instant>,
    /// The newest failures of the session, oldest first.
    failure_times: [Option<Instant>; DEGRADED_FAILURE_COUNT],
    max_datagram_length: Option<u16>,
}

/// Has a record for each neighbor in the manifest.
#[derive(Default)]
pub(super) struct LinkMonitor(BTreeMap<NodeId, LinkRecord>);

impl LinkMonitor {
    /// A new peer's link is down from `now` until it first works.
    pub fn set_peers(&mut self, now: Instant, peers: impl IntoIterator<Item = NodeId>) {
        let mut old_records = std::mem::take(&mut self.0);
        for peer in peers {
            let record = old_records.remove(&peer).unwrap_or(LinkRecord {
                down_since: Some(now),
                failure_times: Default::default(),
                max_datagram_length: None,
            });
            self.0.insert(peer, record);
        }
    }

    pub fn handle_link_up(&mut self, peer: NodeId, is_new_session: bool) {
        if let Some(record) = self.0.get_mut(&peer) {
            record.down_since = None;
            if is_new_session {
                record.failure_times = Default::default();
                record.max_datagram_length = None;
            }
        }
    }

    pub fn handle_link_down(&mut self, now: Instant, peer: NodeId) {
        if let Some(record) = self.0.get_mut(&peer)
            && record.down_since.is_none()
        {
            record.down_since = Some(now);
            record.failure_times.rotate_left(1);
            record.failure_times[DEGRADED_FAILURE_COUNT - 1] = Some(now);
        }
    }

    pub fn set_path_limit(&mut self, peer: NodeId, max_datagram_length: Option<u16>) {
        if let Some(record) = self.0.get_mut(&peer) {
            record.max_datagram_length = max_datagram_length;
        }
    }

    pub fn list_faults(&self, now: Instant, reporter: NodeId) -> Vec<LinkFault> {
        let build_fault = |(&peer, record): (&NodeId, &LinkRecord)| {
            Some(LinkFault {
                reporter,
                peer,
                condition: record.get_condition(now)?,
            })
        };
        self.0.iter().filter_map(build_fault).collect()
    }
}

impl LinkRecord {
    fn get_condition(&self, now: Instant) -> Option<LinkCondition> {
        if let Some(since) = self.down_since
            && now - since >= DEAD_LINK_TIMEOUT
        {
            let duration_s = u32::try_from((now - since).as_secs()).unwrap_or(u32::MAX);
            return Some(LinkCondition::Down { duration_s });
        }
        if let Some(max_datagram_length) = self.max_datagram_length {
            return Some(LinkCondition::SmallMtu {
                max_datagram_length,
            });
        }
        let is_degraded = self.failure_times[0].is_some_and(|time| now - time < FAILURE_WINDOW);
        is_degraded.then_some(LinkCondition::Degraded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(1);

    fn get_condition(monitor: &LinkMonitor, time_s: u64) -> Option<LinkCondition> {
        let faults = monitor.list_faults(Instant(time_s * 1_000_000), NodeId(0));
        faults.first().map(|fault| fault.condition)
    }

    fn interrupt_link(monitor: &mut LinkMonitor, time_s: u64, is_new_session: bool) {
        monitor.handle_link_down(Instant(time_s * 1_000_000), PEER);
        monitor.handle_link_up(PEER, is_new_session);
    }

    #[test]
    fn link_that_has_never_worked_is_down_until_its_peer_leaves_the_manifest() {
        let mut monitor = LinkMonitor::default();
        monitor.set_peers(Instant(0), [PEER]);
        assert_eq!(get_condition(&monitor, 9), None);
        monitor.set_peers(Instant(9_000_000), [PEER]);
        let expected = LinkCondition::Down { duration_s: 12 };
        assert_eq!(get_condition(&monitor, 12), Some(expected));
        monitor.set_peers(Instant(13_000_000), []);
        assert_eq!(get_condition(&monitor, 13), None);
    }

    #[test]
    fn small_mtu_is_reported_until_the_session_ends() {
        let mut monitor = LinkMonitor::default();
        monitor.set_peers(Instant(0), [PEER]);
        monitor.handle_link_up(PEER, true);
        monitor.set_path_limit(PEER, Some(660));
        interrupt_link(&mut monitor, 1, false);
        let expected = LinkCondition::SmallMtu {
            max_datagram_length: 660,
        };
        assert_eq!(get_condition(&monitor, 2), Some(expected));
        interrupt_link(&mut monitor, 3, true);
        assert_eq!(get_condition(&monitor, 4), None);
    }

    #[test]
    fn failures_degrade_a_link_for_a_window_but_restarts_of_the_peer_do_not() {
        let mut monitor = LinkMonitor::default();
        monitor.set_peers(Instant(0), [PEER]);
        for time_s in 0..8 {
            interrupt_link(&mut monitor, time_s, true);
        }
        for time_s in [10, 20, 30, 40] {
            assert_eq!(get_condition(&monitor, time_s), None);
            interrupt_link(&mut monitor, time_s, false);
        }
        assert_eq!(get_condition(&monitor, 309), Some(LinkCondition::Degraded));
        assert_eq!(get_condition(&monitor, 310), None);
    }
}
