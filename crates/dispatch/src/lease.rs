//! The permission to use an epoch's totals, and the instants at which it applies.

use crate::hold::{HOLD_COUNT, Hold, OwnHold};
use crate::offer::{FleetTotals, Offer};
use crate::timing::{LeaseTimes, LeaseTiming};
use nexbridge_types::{GatewaySet, Instant, Power};

#[derive(Clone, Copy)]
pub struct Lease {
    /// Orders the leases of successive announcements.
    pub announced_at: Instant,
    pub times: LeaseTimes,
    pub timing: LeaseTiming,
    pub totals: FleetTotals,
    /// This site's term of `totals`: [`Offer::EMPTY`] if they omit it.
    pub offer: Offer,
    /// The gateways that `totals` count. Empty unless a gateway has signed the lease.
    pub gateways: GatewaySet,
    /// Whether `gateways` are a quorum. Otherwise the lease's target is zero.
    pub holds_command: bool,
    /// What the sites that `totals` omit still deliver, newest loss first.
    pub holds: [Hold; HOLD_COUNT],
    /// Set if this site is one of them.
    pub own_hold: Option<OwnHold>,
}

impl Lease {
    /// Returns a lease that holds the command, without lost sites and with a regular ramp from `announced_at`.
    pub fn new(
        announced_at: Instant,
        timing: LeaseTiming,
        totals: FleetTotals,
        offer: Offer,
    ) -> Self {
        Self {
            announced_at,
            times: timing.build_times(announced_at, &totals),
            timing,
            totals,
            offer,
            gateways: GatewaySet::default(),
            holds_command: true,
            holds: Default::default(),
            own_hold: None,
        }
    }

    /// Returns the lease with a ramp from `start`, which is quick if `is_switch`.
    pub fn with_start(mut self, start: Instant, is_switch: bool) -> Self {
        self.times.start = start;
        self.times.ramp_duration = self.timing.select_ramp_duration(is_switch);
        self
    }

    /// Whether its ramp is quick, because the sites' powers no longer sum to the previous lease's target.
    pub fn is_switch(&self) -> bool {
        self.times.ramp_duration < self.timing.period
    }

    /// Returns the power of the counted and the lost sites together.
    pub fn get_target(&self, command: Power) -> Power {
        if self.holds_command {
            command
        } else {
            Power::ZERO
        }
    }

    /// Returns this site's power at `time`, if no ramp is under way.
    pub(crate) fn compute_site_power(&self, time: Instant, command: Power) -> Power {
        let target = self.get_target(command);
        if let Some(own) = &self.own_hold {
            return Power((own.power.0 as f64 * own.hold.compute_weight(time, target)) as i64);
        }
        let remainder = (self.holds.iter()).fold(target, |remainder, hold| {
            remainder - hold.compute_presumed_power(time, target)
        });
        let power = self.totals.compute_site_power(&self.offer, remainder);
        if self.offer.envelope.is_none() {
            return power;
        }
        Power(self.compute_permitted_range(command).clamp(power.0 as f64) as i64)
    }
}
