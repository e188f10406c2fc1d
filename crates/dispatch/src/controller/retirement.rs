//! Hands the power of a retiring site over to the others.
//!
//! Its ratings of 0 W are no limit of the battery. They bind its offers at once, but it follows the leases of its
//! earlier offers, on which the others rely. Its power only falls meanwhile, because settlement takes an idle
//! reading of a retiring site as the end of its energy.

use super::Controller;
use nexbridge_types::{Instant, Nameplate, Power};
use std::time::Duration;

/// Bounds the handover while an initiator renews an old result.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct Retirement {
    /// Applies at the end of the handover.
    nameplate: Nameplate,
    deadline: Instant,
    initial_power: Power,
}

fn clamp_toward_zero(power: Power, bound: Power) -> Power {
    power.clamp(bound.min(Power::ZERO), bound.max(Power::ZERO))
}

impl Controller {
    /// Like [`Self::set_nameplate`], but `nameplate` applies once the site's assignment has fallen to 0 W.
    pub fn begin_retirement(&mut self, now: Instant, nameplate: Nameplate) {
        self.retirement = Some(Retirement {
            nameplate,
            deadline: now + HANDOVER_TIMEOUT,
            initial_power: self.assigned,
        });
    }

    /// Returns the part of `assigned` that the site may write, and ends a handover that is complete or overdue.
    pub(super) fn advance_retirement(&mut self, now: Instant, assigned: Power) -> Power {
        let Some(retirement) = self.retirement else {
            return assigned;
        };
        let assigned = clamp_toward_zero(assigned, self.assigned);
        if assigned != Power::ZERO && now < retirement.deadline {
            return assigned;
        }
        self.set_nameplate(retirement.nameplate);
        Power::ZERO
    }

    /// Returns the part of `assigned` that any write since the start of a retirement can have had.
    pub(super) fn limit_past_power(&self, assigned: Power) -> Power {
        (self.retirement).map_or(assigned, |retirement| {
            clamp_toward_zero(assigned, retirement.initial_power)
        })
    }
}
