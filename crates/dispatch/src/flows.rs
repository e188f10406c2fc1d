//! The power with which a site opposes the command, and its bounds.

use crate::limits::PowerRange;
use nexbridge_types::Power;

/// A magnitude for each direction.
#[derive(Clone, Copy, Default)]
pub struct Flows {
    pub discharge: f64,
    pub charge: f64,
}

impl Flows {
    pub(crate) fn from_power(power: f64) -> Self {
        Self {
            discharge: power.max(0.0),
            charge: (-power).max(0.0),
        }
    }

    pub(crate) fn map(self, convert: impl Fn(f64) -> f64) -> Self {
        self.combine(self, |value, _| convert(value))
    }

    pub(crate) fn combine(self, other: Self, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            discharge: combine(self.discharge, other.discharge),
            charge: combine(self.charge, other.charge),
        }
    }

    pub fn min(self, other: Self) -> Self {
        self.combine(other, f64::min)
    }

    pub(crate) fn max(self, other: Self) -> Self {
        self.combine(other, f64::max)
    }

    pub(crate) fn get_larger(self) -> f64 {
        self.discharge.max(self.charge)
    }

    /// Returns the powers that oppose `command` by at most these flows. A command of zero bounds both directions.
    pub(crate) fn compute_permitted_range(self, command: Power) -> PowerRange {
        let mut range = PowerRange::UNBOUNDED;
        if command >= Power::ZERO {
            range.lowest = -self.charge;
        }
        if command <= Power::ZERO {
            range.highest = self.discharge;
        }
        range
    }
}

/// The power in W with which a site may oppose the command under `cap`.
#[derive(Clone, Copy)]
pub struct Envelope {
    pub(crate) cap: Power,
    pub(crate) flows: Flows,
}

impl Envelope {
    pub(crate) fn clamp_flow(&self, flow: f64) -> f64 {
        self.flows.compute_permitted_range(Power::ZERO).clamp(flow)
    }
}
