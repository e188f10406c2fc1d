//! A gateway's links to its inlets. It may have thousands, so each call visits only those that have work.

use nexbridge_protocol::bulk::BulkLink;
use nexbridge_protocol::{MAX_DATAGRAM_LENGTH, Transmit};
use nexbridge_types::{Instant, Level, Member, NodeId, ServiceEvent};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

struct Entry {
    link: BulkLink,
    /// Its time in `InletLinks::timers`.
    poll_at: Instant,
}

#[derive(Default)]
pub(super) struct InletLinks {
    entries: BTreeMap<NodeId, Entry>,
    /// When each link is next polled.
    timers: BTreeSet<(Instant, NodeId)>,
    pub events: VecDeque<ServiceEvent>,
}

impl InletLinks {
    /// Keeps the sessions of those `inlets` whose keys are unchanged. A removed link causes no event.
    pub fn set_inlets<R: Rng>(
        &mut self,
        now: Instant,
        (inlets, level): (&[&Member], Level),
        build_link: impl Fn(&Member, &mut R) -> BulkLink,
        rng: &mut R,
    ) {
        let mut previous = std::mem::take(&mut self.entries);
        for member in inlets {
            let entry = previous.remove(&member.id);
            let mut link = entry.map_or_else(|| build_link(member, rng), |entry| entry.link);
            link.apply_manifest(now, member, level, rng);
            self.entries.insert(member.id, Entry { link, poll_at: now });
        }
        self.timers = self.entries.keys().map(|id| (now, *id)).collect();
    }

    pub fn list_up_inlets(&self) -> Vec<NodeId> {
        let up_entries = self.entries.iter().filter(|(_, entry)| entry.link.is_up());
        up_entries.map(|(id, _)| *id).collect()
    }

    /// The next [`Self::poll_transmit`] visits the returned link.
    pub fn find_link(&mut self, now: Instant, id: NodeId) -> Option<&mut BulkLink> {
        let entry = self.entries.get_mut(&id)?;
        if now < entry.poll_at {
            self.timers.remove(&(entry.poll_at, id));
            self.timers.insert((now, id));
            entry.poll_at = now;
        }
        Some(&mut entry.link)
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        datagram: &mut [u8; MAX_DATAGRAM_LENGTH],
        rng: &mut impl Rng,
    ) -> Option<Transmit> {
        while let Some(&(_, peer)) = self.timers.first().filter(|(time, _)| now >= *time) {
            let Entry { link, poll_at } = self.entries.get_mut(&peer).expect("a timer has a link");
            link.handle_timeout(now, rng);
            self.events.extend(std::iter::from_fn(|| link.poll_event()));
            while let Some((destination, length)) = link.poll_transmit(now, datagram) {
                if let Some(destination) = destination {
                    return Some(Transmit {
                        peer,
                        destination,
                        length,
                    });
                }
            }
            self.timers.pop_first();
            *poll_at = link.poll_timeout().max(Instant(now.0 + 1));
            self.timers.insert((*poll_at, peer));
        }
        None
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|(time, _)| *time)
    }
}
