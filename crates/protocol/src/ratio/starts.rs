//! When an instance may start, and when one must be fast.

use crate::context::Context;
use nexbridge_types::Instant;

/// The initiator sets the pace, and each instance lets a neighbor average the masks further. So a node starts
/// at most one per this many periods, apart from a burst of `MAX_BURST_COUNT`. The masks' sizes presume it.
const MIN_SPACING_PERIOD_COUNT: u32 = 5;
const MAX_BURST_COUNT: u32 = 16;
/// A change of the site count by more than this share can move the mean so far that the sites' ratios are stale.
const MAX_SITE_COUNT_CHANGE: f64 = 0.01;
/// A count that keeps changing causes one fast instance per this many periods, which one lasts.
const FAST_SPACING_PERIOD_COUNT: u32 = 5;

#[derive(Default)]
pub struct StartLimiter {
    /// When a full burst of instances is allowed again.
    burst_restored_at: Instant,
}

impl StartLimiter {
    /// Returns whether the node may start an instance, and counts it if so.
    pub fn admit_start(&mut self, context: &Context) -> bool {
        let spacing = context.parameters.get_epoch_period() * MIN_SPACING_PERIOD_COUNT;
        let is_admitted = self.burst_restored_at <= context.now + spacing * MAX_BURST_COUNT;
        if is_admitted {
            self.burst_restored_at = self.burst_restored_at.max(context.now) + spacing;
        }
        is_admitted
    }
}

/// An initiator's decision. A wiretap sees a fast instance, so it depends on the site count and on no charge level.
#[derive(Default)]
pub struct FastStartTrigger {
    /// As of the newest fast instance.
    site_count: u32,
    allowed_at: Instant,
}

impl FastStartTrigger {
    /// Returns whether the epoch whose lease counts `site_count` sites starts a fast instance.
    pub fn poll_start(&mut self, context: &Context, site_count: u32) -> bool {
        let change = f64::from(site_count.abs_diff(self.site_count));
        let is_due = change > MAX_SITE_COUNT_CHANGE * f64::from(site_count)
            && context.now >= self.allowed_at;
        if is_due {
            let spacing = context.parameters.get_epoch_period() * FAST_SPACING_PERIOD_COUNT;
            (self.site_count, self.allowed_at) = (site_count, context.now + spacing);
        }
        is_due
    }
}
