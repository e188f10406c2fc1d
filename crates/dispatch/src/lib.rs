//! Offer curves that split a fleet setpoint and balance charge.
//!
//! In every epoch a site commits to an [`Offer`]: its power at each of a few common knots. The mesh
//! sums the offers into [`FleetTotals`]. For any setpoint, every site finds the position at which the
//! summed curve equals it and reads its own curve there, so the powers sum to the setpoint.
//!
//! A [`Controller`] builds one site's offers. `docs/dispatch.md` describes the control law.

mod balance;
mod charge_filter;
mod circulation;
pub mod commission;
mod controller;
mod cover;
mod device;
mod disclosure;
mod flows;
mod history;
mod hold;
mod knots;
mod lease;
mod limits;
mod mean;
mod meter;
mod offer;
pub mod plan;
mod quantity;
pub mod ratio_lanes;
mod recovery;
mod schedule;
mod slew;
mod sustain;
mod timing;
mod tolerance;
mod topic;
mod tracker;
mod zone;

pub use circulation::CapShare;
pub use controller::{Controller, OfferRequest, StatusNoise};
pub use device::{Device, READING_TIMEOUT};
pub use flows::{Envelope, Flows};
pub use hold::{HOLD_COUNT, Hold, OwnHold, RampDown};
pub use lease::Lease;
pub use limits::{OwnerLimits, OwnerLimitsError};
pub use mean::{MeanOrigin, RatioMean};
pub use meter::READING_AGE;
pub use offer::{
    CIRCULATION_LANES, FleetTotals, KNOT_COUNT, LANE_COUNT, LaneUnit, Offer, SITE_COUNT_LANE,
    STATUS_LANES, UNBALANCED_COUNT_LANE, ZONE_POWER_LANES, list_lane_indexes,
};
pub use quantity::OfferQuantity;
pub use recovery::{MeanEstimate, RoundedMean, round_mean_percent};
pub use schedule::Schedule;
pub use sustain::{compute_noise_bound, discount_sustainable_power};
pub use timing::LeaseTimes;
pub use timing::{INSTANT_MARGIN, LeaseTiming, MAX_TRANSIENT};
pub use topic::Topic;
pub use zone::{WITHHELD_LANE_VALUE, ZoneLimiter};

/// A power of 1 W per Wh of capacity moves the charge level by one point in this time.
const SECONDS_PER_POINT_AT_1C: f64 = 36.0;
