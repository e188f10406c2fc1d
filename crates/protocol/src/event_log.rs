//! Logs a node's link and round events at the trace level, for the analysis of a failed run.

use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};

pub struct EventLog {
    pub id: NodeId,
    /// An instant of the node's clock, and the time in seconds that the log shows for it.
    pub origin: (Instant, f64),
}

impl EventLog {
    pub fn is_enabled() -> bool {
        log::log_enabled!(log::Level::Trace)
    }
}

impl Service for EventLog {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        let Self { id, origin } = *self;
        let time_s = origin.1 + (now - origin.0).as_secs_f64();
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
