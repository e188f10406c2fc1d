//! When an instance may start, and when a fast one must start within a block.

use crate::context::Context;
use crate::wire::announcement::Statement;
use nexbridge_types::Instant;
use nexbridge_types::manifest::Finish;

/// Limits a rate of events to one per `PERIOD_COUNT` epoch periods, apart from a burst.
#[derive(Default)]
pub struct RateLimiter<const PERIOD_COUNT: u32, const BURST_COUNT: u32> {
    /// When a full burst is allowed again.
    burst_restored_at: Instant,
}

impl<const PERIOD_COUNT: u32, const BURST_COUNT: u32> RateLimiter<PERIOD_COUNT, BURST_COUNT> {
    /// Returns whether an event is allowed, and counts it if so.
    pub fn admit_event(&mut self, context: &Context) -> bool {
        let spacing = context.parameters.get_epoch_period() * PERIOD_COUNT;
        let is_admitted = self.burst_restored_at < context.now + spacing * BURST_COUNT;
        if is_admitted {
            self.burst_restored_at = self.burst_restored_at.max(context.now) + spacing;
        }
        is_admitted
    }
}

/// The initiator sets the pace, and each instance lets a neighbor average the masks further. Their sizes presume this
/// limit.
pub type StartLimiter = RateLimiter<5, 16>;

/// A fast instance of the mean sends 12 kB per site, so they add at most 0.27 kB/s.
type FastStartLimiter = RateLimiter<90, 4>;

/// Each site that leaves or joins moves the mean at random by its distance over the site count. At distances of 6
/// points, one site moves the mean of this many by half of what makes a ratio stale.
const SENSITIVE_SITE_COUNT: f64 = 400.0;

/// Decides when a change of the fleet's sites may have made the ratios stale. A wiretap sees a fast instance, so that
/// depends on the site count and on no charge level.
#[derive(Default)]
pub struct FastStartTrigger {
    /// As of the newest fast instance. With `diffuse`, the highest since.
    site_count: Option<u32>,
    limiter: FastStartLimiter,
}

impl FastStartTrigger {
    /// Takes every node's newest statement, so that a new initiator continues its predecessor's count.
    pub fn handle_statement(&mut self, statement: &Statement, finish: Finish) {
        // An idle fleet does not balance.
        let is_reference = statement.starts_fast_instance || !statement.is_fleet_active;
        if let Some(lease) = statement.get_lease() {
            let site_count = lease.result.totals.get_site_count();
            let reference_count = self.site_count.get_or_insert(site_count);
            if is_reference || finish == Finish::Diffuse && site_count > *reference_count {
                *reference_count = site_count;
            }
        }
    }

    /// Returns whether the initiator's epoch of `statement` starts a fast instance.
    pub fn poll_start(&mut self, context: &Context, statement: &Statement) -> bool {
        let Some((lease, previous_count)) = statement.get_lease().zip(self.site_count) else {
            return false;
        };
        let site_count = lease.result.totals.get_site_count();
        let change = f64::from(site_count.abs_diff(previous_count));
        let is_stale = match context.parameters.finish {
            Finish::Gather => change.sqrt() > f64::from(site_count) / SENSITIVE_SITE_COUNT,
            // One site's balancing power can exceed the error that a curve may have, in a fleet of any size.
            Finish::Diffuse => site_count < previous_count,
        };
        statement.is_fleet_active && is_stale && self.limiter.admit_event(context)
    }
}
