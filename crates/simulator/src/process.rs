//! The volatile state of one site or gateway process, which a kill discards.

use crate::clock::MonotonicClock;
use nexbridge_gateway::membership::MembershipService;
use nexbridge_protocol::Node;
use nexbridge_types::{Channel, Instant, RoundReport, Service, ServiceEvent, ServiceOutput};

#[derive(Default)]
pub struct RoundObserver {
    pub newest: Option<(Instant, RoundReport)>,
}

impl Service for RoundObserver {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        if let ServiceEvent::Round(report) = event {
            self.newest = Some((now, *report));
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

pub struct Process {
    pub node: Node,
    pub clock: MonotonicClock,
    pub membership: MembershipService,
    pub observer: RoundObserver,
    /// The local time of the newest poll of the battery or, at a gateway, of the wall clock.
    pub polled_at: Instant,
}

impl Process {
    /// Returns the local time at which a service must next run.
    pub fn drive_services(&mut self, now: Instant) -> Option<Instant> {
        let mut services: [&mut dyn Service; 2] = [&mut self.membership, &mut self.observer];
        self.node.drive_services(now, &mut services);
        services
            .iter()
            .filter_map(|service| service.poll_timeout())
            .min()
    }
}
