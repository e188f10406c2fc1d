//! The lanes of an offer that ratio consensus mixes, and the sizes of their masks.
//!
//! Each lane is expressed in standard deviations of the mask of a site of mean size. A neighbor
//! averages over every instance of a day, so the masks far exceed what they hide. See
//! `journal/ratio-consensus.md`.

use crate::lease::Lease;
use crate::offer::*;
use nexbridge_types::FleetParameters;

/// The mask of the mean's stored energy, in capacities. It hides a level from 2,880 instances a day.
const MEAN_MASK_CAPACITIES: f64 = 20.0;
/// The masks of `diffuse`: stored energy in capacities, and power in W per Wh.
const STORED_ENERGY_MASK_CAPACITIES: f64 = 10.0;
const POWER_MASK_C_RATE: f64 = 100.0;
/// The same for the two lanes that show whether and how long a site still balances.
const UNBALANCED_COUNT_MASK: f64 = 300.0;
const TIME_TO_BAND_MASK: f64 = 25_000.0;
/// Sets the resolution of the unmasked site count.
const SITE_COUNT_SCALE: f64 = 16.0;

pub const MEAN_LANE_COUNT: usize = 2;
pub const DIFFUSED_LANE_COUNT: usize = KNOT_COUNT + 7;

/// One mixed lane.
#[derive(Clone, Copy)]
pub struct RatioLane {
    offer_lane: usize,
    /// The value in the offer's lane that counts as one.
    scale: f64,
    /// False for what the manifest publishes anyway.
    pub is_masked: bool,
}

impl RatioLane {
    fn new(offer_lane: usize, scale: f64) -> Self {
        Self {
            offer_lane,
            scale,
            is_masked: !matches!(
                offer_lane,
                IN_SERVICE_CAPACITY_LANE | WEIGHTED_CAPACITY_LANE | SITE_COUNT_LANE
            ),
        }
    }

    pub fn encode(self, offer: &Offer) -> f64 {
        f64::from(offer.lanes[self.offer_lane]) / self.scale
    }
}

/// Returns the enrolled mean capacity in lane units.
fn compute_mean_capacity(parameters: &FleetParameters) -> f64 {
    let unit_wh = LaneUnit::from_parameters(parameters).decode(1) as f64;
    parameters.total_capacity.0.max(1) as f64 / f64::from(parameters.site_count.max(1)) / unit_wh
}

/// Returns stored energy and capacity on one scale, so that their ratio is the charge level.
pub fn list_mean_lanes(parameters: &FleetParameters) -> [RatioLane; MEAN_LANE_COUNT] {
    let scale = MEAN_MASK_CAPACITIES * compute_mean_capacity(parameters);
    [STORED_ENERGY_LANE, IN_SERVICE_CAPACITY_LANE].map(|lane| RatioLane::new(lane, scale))
}

/// Returns the lanes on which a site's power depends.
pub fn list_diffused_lanes(parameters: &FleetParameters) -> [RatioLane; DIFFUSED_LANE_COUNT] {
    let capacity = compute_mean_capacity(parameters);
    let energy_scale = STORED_ENERGY_MASK_CAPACITIES * capacity;
    let other_lanes = [
        RatioLane::new(STORED_ENERGY_LANE, energy_scale),
        RatioLane::new(IN_SERVICE_CAPACITY_LANE, energy_scale),
        RatioLane::new(SITE_COUNT_LANE, SITE_COUNT_SCALE),
        RatioLane::new(UNBALANCED_COUNT_LANE, UNBALANCED_COUNT_MASK),
        RatioLane::new(TIME_TO_BAND_LANE, TIME_TO_BAND_MASK),
        RatioLane::new(BLOCKED_COUNT_LANE, UNBALANCED_COUNT_MASK),
        RatioLane::new(WEIGHTED_CAPACITY_LANE, energy_scale),
    ];
    std::array::from_fn(|index| match index.checked_sub(KNOT_COUNT) {
        None => RatioLane::new(index, POWER_MASK_C_RATE * capacity),
        Some(other_index) => other_lanes[other_index],
    })
}

/// Returns the estimated total of `offer_lane`, given the `sums` of [`list_diffused_lanes`].
fn decode_sum(sums: &[f64], offer_lane: usize, parameters: &FleetParameters) -> f64 {
    let mut lanes = list_diffused_lanes(parameters).into_iter().zip(sums);
    (lanes.find(|(lane, _)| lane.offer_lane == offer_lane))
        .map_or(0.0, |(lane, sum)| sum * lane.scale)
}

/// Returns the error of a node's `sums`, in mask deviations. `check_sum` is that of a lane of masks only.
///
/// Behind a bottleneck all nodes draw the same sample of the error, which can be small by chance. The unbalanced
/// count is an integer, so its fraction is a second sample that costs no traffic.
pub fn estimate_diffusion_error(sums: &[f64], check_sum: f64, parameters: &FleetParameters) -> f64 {
    let count = decode_sum(sums, UNBALANCED_COUNT_LANE, parameters);
    check_sum
        .abs()
        .max((count - count.round()).abs() / UNBALANCED_COUNT_MASK)
}

/// Returns the largest error of a node's estimate of a summed knot, in mask deviations, at which the
/// fleet's power stays within the least tolerance. Mixing conserves mass, so errors that all sites have
/// cancel except for a part that shrinks with the root of their number. A gateway samples those. One
/// poorly connected site may be further off, because its error counts only with its own share.
///
/// `sums` are the node's estimates. In an island each site's share is larger, and the islands share the
/// tolerance, so each gets the bound of a fleet of its own size.
pub fn compute_max_diffusion_error(
    sums: &[f64],
    parameters: &FleetParameters,
    is_gateway: bool,
) -> f64 {
    let enrolled_count = f64::from(parameters.site_count.max(1));
    let estimated_count = decode_sum(sums, SITE_COUNT_LANE, parameters);
    let site_count = estimated_count.max(1.0).min(enrolled_count);
    let unit_wh = LaneUnit::from_parameters(parameters).decode(1) as f64;
    let mask_w = POWER_MASK_C_RATE * compute_mean_capacity(parameters) * unit_wh;
    let floor_w = crate::slew::RATING_TOLERANCE * parameters.total_rating.0 as f64 * site_count
        / enrolled_count;
    let common_error = floor_w * site_count.sqrt() / 2.0 / mask_w;
    if is_gateway {
        return common_error;
    }
    common_error.max(floor_w * site_count / 4.0 / mask_w)
}

/// Builds totals from a site's estimates of the sums of [`list_diffused_lanes`].
pub fn decode_diffused_totals(
    sums: [f64; DIFFUSED_LANE_COUNT],
    own_offer: &Offer,
    parameters: &FleetParameters,
) -> FleetTotals {
    let mut lanes = [0; LANE_COUNT];
    for (lane, sum) in list_diffused_lanes(parameters).into_iter().zip(sums) {
        lanes[lane.offer_lane] = (sum * lane.scale).round() as i32;
    }
    lanes[TIME_TO_BAND_LANE] = lanes[TIME_TO_BAND_LANE].max(0);
    // Slew demands are too small for a masked lane, so a site presumes that all others equal its own.
    lanes[SLEW_DEMAND_LANE] =
        own_offer.lanes[SLEW_DEMAND_LANE].saturating_mul(lanes[SITE_COUNT_LANE]);
    FleetTotals {
        topic: crate::Topic::NONE,
        lanes,
        unit: LaneUnit::from_parameters(parameters),
    }
}

impl Lease {
    /// Returns the lease under which the sites split the target in proportion to their limits. The change is
    /// linear, so the new totals are still the sum of the new offers.
    pub fn remove_balancing(mut self) -> Self {
        self.totals.lanes[1..KNOT_COUNT - 1].fill(0);
        self.offer.lanes[1..KNOT_COUNT - 1].fill(0);
        self
    }
}
