//! When a gateway tests its links. Its neighbors are a sample of the fleet, by which it detects and dates a large loss.
//!
//! Every gateway does so, because any may have to date the loss of the initiator's side, and the initiator takes all
//! gateways' evidence. They probe in turn, except just before an announcement.

use nexbridge_types::{Instant, NodeId};
use std::time::Duration;

const PROBES_PER_PERIOD: u32 = 4;
/// The last probe of a period is answered this long before the next announcement can reach the neighbor, so a silent
/// neighbor has not heard that.
const PROBE_MARGIN: Duration = Duration::from_millis(5);

/// By gateway index, the share of an interval by which the probes are postponed.
const PHASES: [f64; 3] = [0.0, 1.0 / 3.0, -1.0 / 3.0];

#[derive(Clone, Copy)]
struct Plan {
    /// The next probe, if it had no phase.
    grid_at: Instant,
    interval: Duration,
    /// The probe before the next announcement, which has no phase.
    last_at: Instant,
}

pub struct Probes {
    phase: f64,
    plan: Option<Plan>,
}

impl Probes {
    pub fn new(id: NodeId) -> Self {
        let index = id.get_gateway_index().unwrap_or_default();
        Self {
            phase: PHASES[usize::from(index) % PHASES.len()],
            plan: None,
        }
    }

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
        self.plan = Some(Plan {
            grid_at: (last_at - interval * count).max(now + PROBE_MARGIN),
            interval,
            last_at,
        });
    }

    pub fn stop(&mut self) {
        self.plan = None;
    }

    pub fn is_active(&self) -> bool {
        self.plan.is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let plan = self.plan?;
        Some(if plan.grid_at + plan.interval / 2 < plan.last_at {
            plan.grid_at + plan.interval.mul_f64(1.0 + self.phase) - plan.interval
        } else {
            plan.grid_at
        })
    }

    pub fn poll_probe(&mut self, now: Instant) -> bool {
        let is_due = self.poll_timeout().is_some_and(|time| now >= time);
        if let Some(plan) = self.plan.as_mut().filter(|_| is_due) {
            plan.grid_at = (plan.grid_at + plan.interval).max(now + plan.interval / 2);
        }
        is_due
    }
}
