//! What the pool tells the sites that relay requests to it, and what it withholds from the inlets among them.

use super::Pool;
use crate::gateway::inbox::is_genuine_header;
use crate::gateway::store::Disk;
use crate::transport::backlog::{BacklogNotice, NOTICE_LIFETIME};
use crate::transport::message::{Message, Request};
use crate::{ClearingTimes, Interval};
use ed25519_dalek::Signer;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetTime, Instant, NodeId, Signed};
use std::collections::BTreeSet;
use std::time::Duration;

const NOTICE_PERIOD: Duration = Duration::from_secs(1);
/// A gateway that has verified or decided new receipts of this many sites within `NOTICE_PERIOD` is busy. A few members
/// cannot cause that, as they could with requests.
const MIN_BUSY_SITE_COUNT: usize = 100;

#[derive(Default)]
pub(super) struct Relays {
    /// The newest header that an inlet has received from the mesh.
    flooded_interval: Option<Interval>,
    pub load: Load,
    next_notice_at: Instant,
}

#[derive(Default)]
pub(super) struct Load {
    /// Of the period that ends at `period_end`. It has at most `MIN_BUSY_SITE_COUNT`.
    served_sites: BTreeSet<NodeId>,
    period_end: Instant,
    was_busy: bool,
}

impl Load {
    pub fn record_progress(&mut self, site: NodeId) {
        if self.served_sites.len() < MIN_BUSY_SITE_COUNT {
            self.served_sites.insert(site);
        }
    }

    /// Returns whether the last complete period was busy.
    fn poll_busy(&mut self, now: Instant) -> bool {
        if now >= self.period_end {
            self.period_end = now + NOTICE_PERIOD;
            self.was_busy = std::mem::take(&mut self.served_sites).len() == MIN_BUSY_SITE_COUNT;
        }
        self.was_busy
    }
}

impl<D: Disk> Pool<D> {
    pub(super) fn update_inlets(&mut self) {
        let own_id = NodeId::from_gateway_index(self.own_index);
        let inlets = self.manifest.list_inlets(own_id);
        let ids = inlets.iter().map(|member| member.id).collect();
        let previous_ids = std::mem::replace(&mut self.links.inlet_ids, ids);
        for peer in &previous_ids - &self.links.inlet_ids {
            self.links.set_link_state(peer, false);
        }
    }

    /// Returns whether the pool handles `message` from an inlet.
    ///
    /// A rebuild learns the newest header from the entry sites alone. So no header may enter the mesh through an inlet.
    pub(super) fn admit_inlet_message(&mut self, message: &Message) -> bool {
        match message {
            Message::Header(header) => {
                let interval = Some(header.value.interval);
                if interval > self.relays.flooded_interval
                    && is_genuine_header(&self.manifest, header)
                {
                    self.relays.flooded_interval = interval;
                }
                true
            }
            Message::Request { body, .. } => {
                let newest = self.newest_header.as_ref();
                Request::decode_first_header_interval(body).is_none()
                    || newest.map(|header| header.value.interval) <= self.relays.flooded_interval
            }
            _ => false,
        }
    }

    /// While this gateway is busy, asks the sites that await a reply not to repeat their requests.
    pub(super) fn announce_backlog(&mut self, now: Instant) {
        let relays = &mut self.relays;
        if !relays.load.poll_busy(now) || now < relays.next_notice_at {
            return;
        }
        // The sites of a clearing repeat nothing until 2 s after its filing.
        let filing_end = ClearingTimes::new(&self.manifest.parameters)
            .get_filing_window()
            .end;
        let is_filing = (self.header_times.last_key_value())
            .is_some_and(|(_, time)| now < *time + filing_end + NOTICE_PERIOD);
        let Some(time) = self.delivery.get_fleet_time(now).filter(|_| !is_filing) else {
            return;
        };
        relays.next_notice_at = now + NOTICE_PERIOD;
        let value = BacklogNotice {
            fleet_id: self.manifest.parameters.fleet_id,
            gateway_index: self.own_index,
            expires_at: FleetTime(time.0 + NOTICE_LIFETIME.as_millis() as u64),
        };
        let signature = self.signing_key.sign(&value.to_signed_bytes());
        (self.links).send_to_relays(&Message::Backlog(Signed { value, signature }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_is_busy_only_for_one_period_after_serving_many_sites() {
        let mut load = Load::default();
        let served_ids = [0..0, 0..60, 60..120, 0..0, 0..0, 0..99, 0..99, 0..0];
        let verdicts = Vec::from_iter(served_ids.into_iter().zip(0..).map(|(ids, step)| {
            ids.for_each(|id| load.record_progress(NodeId(id)));
            load.poll_busy(Instant(0) + NOTICE_PERIOD / 2 * step)
        }));
        assert_eq!(
            verdicts,
            [false, false, true, true, false, false, false, false]
        );
    }
}
