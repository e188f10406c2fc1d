//! Offer curves that split a fleet setpoint and balance charge.
//!
//! In every epoch a site commits to an [`Offer`]: its power at each of a few common knots. The mesh
//! sums the offers into [`FleetTotals`]. For any setpoint, every site finds the position at which the
//! summed curve equals it and reads its own curve there, so the powers sum to the setpoint.

mod controller;
mod offer;

pub use controller::Controller;
pub use offer::{FleetTotals, LANE_COUNT, LaneUnit, Offer};
