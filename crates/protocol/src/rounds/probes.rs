//! When a gateway tests its links. Its neighbors are a sample of the fleet, by which it detects and dates a large loss.
//!
//! Every gateway does so, because any may have to date the loss of the initiator's side.

use nexbridge_types::Instant;
use std::time::Duration;

const PROBES_PER_PERIOD: u32 = 4;
/// The last probe of a period is answered this long before the next announcement can reach the neighbor, so a silent
/// neighbor has not heard that.
const PROBE_MARGIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Probes {
    /// The next regular probe, and the interval to the one after it.
    next: Option<(Instant, Duration)>,
}

impl Probes {
    /// Aligns the probes with the announcement that follows `renewal_at`. `transit_time` is that of a datagram to a
    /// neighbor.
    pub fn start(
        &mut self,
        now: Instant,
        renewal_at: Instant,
        period: Duration,
        transit_time: Duration,
    ) {
        let interval = period / PROBES_PER_PERIOD;
        let last_at = renewal_at - transit_time - PROBE_MARGIN;
        let count = (last_at - now).div_duration_f64(interval) as u32;
        self.next = Some((
            (last_at - interval * count).max(now + PROBE_MARGIN),
            interval,
        ));
    }

    pub fn stop(&mut self) {
        *self = Self::default();
    }

    pub fn is_active(&self) -> bool {
        self.next.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next.map(|(time, _)| time)
    }

    pub fn poll_probe(&mut self, now: Instant) -> bool {
        let Some((time, interval)) = self.next.as_mut().filter(|(time, _)| now >= *time) else {
            return false;
        };
        *time = (*time + *interval).max(now + *interval / 2);
        true
    }
}
