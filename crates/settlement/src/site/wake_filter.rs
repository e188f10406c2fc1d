//! Selects the events for which a thread that runs [`super::SiteSettlement`] must be woken, and those that it may miss.

use super::replicas::is_deferrable_message;
use super::wire::{ClearingMessage, ClearingStep};
use crate::transport::message::{Message, TRANSPORT_TAG, decode_tagged};
use nexbridge_meter::has_decreased;
use nexbridge_types::{BatteryReading, Instant, ServiceEvent};

/// The other events may wait in a queue, if they keep their order and their times.
#[derive(Default)]
pub struct WakeFilter {
    last_reading: BatteryReading,
}

impl WakeFilter {
    /// Call it for every event. `deadline` is from [`super::SiteSettlement::get_deferral_deadline`].
    pub fn requires_wake(&mut self, now: Instant, event: &ServiceEvent, deadline: Instant) -> bool {
        match event {
            ServiceEvent::Battery(Some(reading)) => {
                let previous = std::mem::replace(&mut self.last_reading, *reading);
                now >= deadline || has_decreased(&previous, reading)
            }
            ServiceEvent::Battery(None)
            | ServiceEvent::Round(_)
            | ServiceEvent::TimeEstimate(_) => now >= deadline,
            ServiceEvent::Message { payload, .. } if is_deferrable_message(payload) => false,
            // A running sum has no effect before the timeout of the next exchange.
            ServiceEvent::Message { payload, .. } => !ClearingMessage::from_payload(payload)
                .is_some_and(|message| matches!(message.step, ClearingStep::RunningSum { .. })),
            _ => true,
        }
    }
}

/// Whether a later event or a retry replaces `event`. A neighbor sends its distance and its replicas only once.
pub fn is_replaceable_event(event: &ServiceEvent) -> bool {
    match event {
        ServiceEvent::Message { payload, .. } => {
            ClearingMessage::from_payload(payload).is_some()
                || matches!(
                    decode_tagged(TRANSPORT_TAG, payload),
                    Some(Message::Request { .. } | Message::Reply { .. } | Message::PathFailed(_))
                )
        }
        ServiceEvent::LinkUp { .. }
        | ServiceEvent::LinkDown { .. }
        | ServiceEvent::ManifestChanged(_) => false,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::Energy;

    #[test]
    fn reading_wakes_only_at_the_deadline_or_after_a_decrease() {
        let mut filter = WakeFilter::default();
        let wakes = [(1, 500), (2, 600), (3, 10), (4, 20), (5, 30)].map(|(time, energy_wh)| {
            let event = ServiceEvent::Battery(Some(BatteryReading {
                charged_energy: Energy(energy_wh),
                ..BatteryReading::default()
            }));
            filter.requires_wake(Instant(time), &event, Instant(5))
        });
        assert_eq!(wakes, [false, false, true, false, true]);
    }
}
