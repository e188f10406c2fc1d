//! What a node learns from the times at which its neighbors hold a setpoint: how much later than they it is, and whether it
//! depends on one of them. See `journal/setpoint-flood.md`.

use super::Node;
use crate::wire::datagram::Timestamp;
use crate::wire::frame::Frame;
use nexbridge_types::Instant;
use std::time::Duration;

/// The weight of one setpoint in the mean delay.
const MEAN_WEIGHT: f64 = 0.25;
/// A node asks for two copies of the next setpoint if no second neighbor has sent it the previous one within this time.
const MAX_BACKUP_DELAY: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct FloodTiming {
    newest: Arrivals,
    /// Over the earlier setpoints. A link adds to the delay of one end what it takes from the other's, so the
    /// fleet's mean is about zero.
    mean_delay_s: Option<f64>,
    needs_copy: bool,
    /// Bit `i` is set if the peer of link `i` has asked for two copies of the next setpoint.
    copy_links: u64,
}

/// Those of one setpoint.
#[derive(Default)]
struct Arrivals {
    first_at: Instant,
    /// Bit `i` is set once the peer of link `i` has shown that it holds the setpoint.
    measured_links: u64,
    delay_sum_s: f64,
    /// The links that have brought the setpoint within [`MAX_BACKUP_DELAY`].
    source_count: u32,
}

impl FloodTiming {
    /// Returns the usual delay, which is negative at a node that is earlier than its neighbors.
    pub fn start_flood(&mut self, now: Instant) -> f64 {
        let previous = std::mem::take(&mut self.newest);
        self.newest.first_at = now;
        self.needs_copy = previous.source_count == 1;
        if previous.measured_links != 0 {
            let delay_s = previous.delay_sum_s / f64::from(previous.measured_links.count_ones());
            let mean_s = self.mean_delay_s.get_or_insert(delay_s);
            *mean_s += MEAN_WEIGHT * (delay_s - *mean_s);
        }
        self.mean_delay_s.unwrap_or_default()
    }

    pub fn handle_copy_request(&mut self, link_index: usize) {
        self.copy_links |= 1 << link_index;
    }
}

impl Node {
    /// Takes a datagram that the peer sent at `sent_at`. A peer forwards or acknowledges a setpoint as soon as it has it.
    pub(super) fn measure_flood(
        &mut self,
        now: Instant,
        link_index: usize,
        sent_at: Timestamp,
        has_setpoint_frame: bool,
    ) {
        let (arrivals, neighbor) = (&mut self.flood_timing.newest, &self.neighbors[link_index]);
        if arrivals.measured_links >> link_index & 1 != 0
            || !self.command.flood.is_shared_with(&neighbor.flood)
        {
            return;
        }
        let elapsed = now - arrivals.first_at;
        let transit = neighbor.link.estimate_transit(now, sent_at);
        let delay_s = transit.as_secs_f64() - elapsed.as_secs_f64();
        // Neighbors are at most one hop apart. A longer time is that of a repetition or a stall.
        let hop_time_s = neighbor.link.liveness.get_round_trip().as_secs_f64() / 2.0;
        arrivals.delay_sum_s += delay_s.clamp(-hop_time_s, hop_time_s);
        arrivals.measured_links |= 1 << link_index;
        arrivals.source_count += u32::from(has_setpoint_frame && elapsed <= MAX_BACKUP_DELAY);
    }

    /// Follows `frame`, which is the setpoint or its acknowledgement, with a copy or with the request for one.
    pub(super) fn extend_flood_frame(
        &mut self,
        link_index: usize,
        frame: &Frame,
        output: &mut &mut [u8],
    ) {
        let (timing, link_bit) = (&mut self.flood_timing, 1 << link_index);
        if matches!(frame, Frame::SetpointAcknowledgement(_)) {
            if std::mem::take(&mut timing.needs_copy) {
                Frame::SetpointCopyRequest.encode(output);
            }
        } else if timing.copy_links & link_bit != 0 {
            timing.copy_links &= !link_bit;
            self.neighbors[link_index].flood.repeat_frame();
        }
    }
}
