//! Logs a node's link and round events at the trace level, for the analysis of a failed seed.

use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};

pub struct EventLog {
    pub id: NodeId,
    pub time_s: f64,
}

impl Service for EventLog {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        let Self { id, time_s } = *self;
        match event {
            ServiceEvent::Round(report) => log::trace!(
                "{time_s:.3} {id} round initiator={:?} age={:.3} sites={} gateways={:b} commanded_w={:?} expected_w={} metered_w={}",
                report.initiator,
                report.age.as_secs_f64(),
                report.site_count,
                report.gateways.0,
                report.commanded_power.map(|power| power.0),
                report.expected_power.0,
                report.metered_power.0
            ),
            ServiceEvent::LinkUp { .. }
            | ServiceEvent::LinkDown { .. }
            | ServiceEvent::RoundExpired => log::trace!("{time_s:.3} {id} {event:?}"),
            _ => {}
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
