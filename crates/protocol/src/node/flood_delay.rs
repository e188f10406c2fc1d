//! How much later than its neighbors a node hears the setpoints. See `journal/overdrive.md`.

use super::Node;
use crate::wire::datagram::Timestamp;
use nexbridge_types::Instant;

/// The weight of one setpoint in the mean.
const MEAN_WEIGHT: f64 = 0.25;

/// A link adds to the delay of one end what it takes from the other's, so the fleet's mean is about zero.
#[derive(Default)]
pub(super) struct FloodDelay {
    /// When the newest setpoint arrived.
    arrived_at: Instant,
    /// Bit `i` is set once the peer of link `i` has shown that it holds that setpoint.
    measured_links: u64,
    delay_sum_s: f64,
    /// Over the earlier setpoints.
    mean_delay_s: Option<f64>,
}

impl FloodDelay {
    /// Returns the usual delay, which is negative at a node that is earlier than its neighbors.
    pub fn start_flood(&mut self, now: Instant) -> f64 {
        let link_count = std::mem::take(&mut self.measured_links).count_ones();
        let delay_sum_s = std::mem::take(&mut self.delay_sum_s);
        if link_count > 0 {
            let delay_s = delay_sum_s / f64::from(link_count);
            let mean_s = self.mean_delay_s.get_or_insert(delay_s);
            *mean_s += MEAN_WEIGHT * (delay_s - *mean_s);
        }
        self.arrived_at = now;
        self.mean_delay_s.unwrap_or_default()
    }
}

impl Node {
    /// Takes a datagram that the peer sent at `sent_at`. A peer forwards or acknowledges a setpoint as soon as it has it.
    pub(super) fn measure_flood_delay(
        &mut self,
        now: Instant,
        link_index: usize,
        sent_at: Timestamp,
    ) {
        let (delay, neighbor) = (&mut self.flood_delay, &self.neighbors[link_index]);
        if delay.measured_links >> link_index & 1 != 0
            || !self.command.flood.is_shared_with(&neighbor.flood)
        {
            return;
        }
        let transit = neighbor.link.estimate_transit(now, sent_at);
        let delay_s = transit.as_secs_f64() - (now - delay.arrived_at).as_secs_f64();
        // Neighbors are at most one hop apart. A longer time is that of a repetition or a stall.
        let hop_time_s = neighbor.link.liveness.get_round_trip().as_secs_f64() / 2.0;
        delay.delay_sum_s += delay_s.clamp(-hop_time_s, hop_time_s);
        delay.measured_links |= 1 << link_index;
    }
}
