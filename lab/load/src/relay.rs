//! The production relay of an entry site or an inlet, with the virtual sites behind it.

use crate::report::Save;
use crate::virtual_site::VirtualSite;
use nexbridge_settlement::Interval;
use nexbridge_settlement::transport::{Event, Uplink};
use nexbridge_types::{
    Channel, Instant, NodeId, NodeManifest, Service, ServiceEvent, ServiceOutput,
};
use std::collections::BTreeSet;
use std::sync::mpsc::Sender;
use std::time::Duration;

/// The relay knows a virtual site by this number plus its index. No generated site has such an id.
const FIRST_ALIAS: u32 = 1 << 30;
/// The virtual sites need the fleet time for the gateways' backlog notices.
const TIME_REPORT_PERIOD: Duration = Duration::from_secs(10);

pub struct RelayService {
    id: NodeId,
    uplink: Uplink,
    sites: Vec<VirtualSite>,
    /// Each with the index of its site. An outdated one only causes a needless poll.
    timers: BTreeSet<(Instant, usize)>,
    is_started: bool,
    next_time_report_at: Instant,
    saves: Sender<Save>,
}

impl RelayService {
    pub fn new(manifest: &NodeManifest, sites: Vec<VirtualSite>, saves: Sender<Save>) -> Self {
        let mut uplink = Uplink::new(manifest, rand::random());
        uplink.set_history(Instant::default(), None, &[]);
        Self {
            id: manifest.member.id,
            uplink,
            sites,
            timers: BTreeSet::new(),
            is_started: false,
            next_time_report_at: Instant::default(),
            saves,
        }
    }

    pub fn get_newest_interval(&self) -> Option<Interval> {
        self.uplink.get_newest_interval()
    }

    /// Gives a new header to the sites, whose filing times count from `now`.
    pub fn handle_uplink_events(&mut self, now: Instant) {
        while let Some(event) = self.uplink.poll_event() {
            if let Event::Header(header) = event {
                (self.sites.iter_mut()).for_each(|site| site.handle_header(now, &header.value));
                self.poll_all_sites(now);
            }
        }
    }

    /// Passes the site's requests to the relay.
    fn poll_site(&mut self, now: Instant, index: usize) {
        let site = &mut self.sites[index];
        if let Some(save) = site.advance(now) {
            // The receiver is gone only while the process exits.
            let _ = self.saves.send(save);
        }
        let peer = NodeId(FIRST_ALIAS + index as u32);
        while let Some(payload) = site.poll_payload(now) {
            (self.uplink).handle_event(now, &ServiceEvent::Message { peer, payload });
        }
        (self.timers).extend(site.poll_timeout().map(|time| (time, index)));
    }

    fn poll_all_sites(&mut self, now: Instant) {
        (0..self.sites.len()).for_each(|index| self.poll_site(now, index));
    }
}

impl Service for RelayService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.uplink.handle_event(now, event);
        if matches!(event, ServiceEvent::Round(_)) && now >= self.next_time_report_at {
            self.next_time_report_at = now + TIME_REPORT_PERIOD;
            (self.sites.iter_mut()).for_each(|site| site.handle_event(now, event));
        }
        if matches!(event, ServiceEvent::Round(report) if report.holds_command) && !self.is_started
        {
            self.is_started = true;
            self.sites.iter_mut().for_each(|site| site.start(now));
            self.poll_all_sites(now);
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.uplink.take_unstored_replicas();
        self.uplink.handle_stored_replicas();
        self.handle_uplink_events(now);
        while let Some(&(time, index)) = self.timers.first()
            && time <= now
        {
            self.timers.pop_first();
            self.poll_site(now, index);
        }
        loop {
            match self.uplink.poll_output(now)? {
                ServiceOutput::SendReliable { peer, payload }
                    if !peer.is_gateway() && peer.0 >= FIRST_ALIAS =>
                {
                    let index = (peer.0 - FIRST_ALIAS) as usize;
                    let peer = self.id;
                    self.sites[index].handle_event(now, &ServiceEvent::Message { peer, payload });
                    self.poll_site(now, index);
                }
                output => return Some(output),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let site_timeout = self.timers.first().map(|(time, _)| *time);
        (site_timeout.into_iter().chain(self.uplink.poll_timeout())).min()
    }
}
