//! What a clearing epoch sums, and how its net transfers become flows.
//!
//! An epoch is linear: a site's net transfers sum to its input, in every lane. A linear combination
//! of the lanes whose fleet total is zero therefore yields flows that sum, at each site, to that
//! combination of its own inputs. The coefficients come from the fleet totals.

use crate::{Outcome, Schedule, SiteId};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_push_sum::{LaneWidth, MaskSettings, Mass, Settings};
use nexbridge_types::FleetParameters;
use nexbridge_types::manifest::MAX_LINK_COUNT;

pub const LANE_COUNT: usize = 11;
/// Fractional bits of the terms of a flow, which is rounded once.
const FRACTION_BITS: u32 = 16;
/// The bound of a mask, in units of the energy that an average site can move in one interval.
/// Larger masks hide a position better, and are a larger debt until the record is saved.
const MASK_FACTOR: i128 = 2;
/// Multiplies the node masks of the balance. They widen the edges of an offer's distribution, which
/// reveal the most, and add little debt, because an offer carries only a share of them.
const NODE_MASK_FACTOR: i64 = 3;
/// A shorter interval shows a neighbor more samples of the same power, so below this length the
/// masks shrink only with its square root.
const REFERENCE_INTERVAL_MS: i128 = 300_000;
/// Each further attempt at an interval shows a neighbor the same balance under new masks, so the
/// n-th has masks n times as large, up to this factor. See `journal/mask-scale.md`.
const MAX_MASK_GROWTH: usize = 4;
/// 1 TWh, far above any balance, so that sums of records cannot overflow.
const MAX_FLOW_WH: u64 = 1_000_000_000_000;
/// Half a watt-hour per link, and for each of the correction and the carried balance.
const MAX_ROUNDING_WH: u64 = MAX_LINK_COUNT as u64 / 2 + 1;

/// The flooded totals omit the lanes that only the initiator reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lanes {
    /// The balance if it is positive.
    pub credit_wh: i64,
    /// The magnitude of the balance if it is negative.
    pub debit_wh: i64,
    /// The part of the fleet's discrepancy that is already booked.
    pub correction_wh: i64,
    pub service_kwh_s: i64,
    /// Metered energy minus accrued share, less the records with former neighbors.
    pub discrepancy_wh: i64,
    pub site_count: i64,
    /// One more than the manifest revision, or zero if the site does not know its balance.
    pub readiness: i64,
    /// Opposite at the two ends of each link of the manifest, so the total is zero if no site of the
    /// epoch has a neighbor outside it.
    #[borsh(skip)]
    pub cut_checksum: i64,
    /// The site's own discrepancy since its last correction.
    #[borsh(skip)]
    pub new_discrepancy_wh: i64,
    /// The larger of the site's two power limits.
    #[borsh(skip)]
    pub rating_w: i64,
    /// Zero. A nonzero total shows that mass is missing.
    #[borsh(skip)]
    pub check: i64,
}

impl From<Lanes> for Mass<LANE_COUNT> {
    fn from(lanes: Lanes) -> Self {
        Self([
            lanes.credit_wh,
            lanes.debit_wh,
            lanes.correction_wh,
            lanes.service_kwh_s,
            lanes.discrepancy_wh,
            lanes.site_count,
            lanes.readiness,
            lanes.cut_checksum,
            lanes.new_discrepancy_wh,
            lanes.rating_w,
            lanes.check,
        ])
    }
}

impl From<Mass<LANE_COUNT>> for Lanes {
    fn from(Mass(lanes): Mass<LANE_COUNT>) -> Self {
        Self {
            credit_wh: lanes[0],
            debit_wh: lanes[1],
            correction_wh: lanes[2],
            service_kwh_s: lanes[3],
            discrepancy_wh: lanes[4],
            site_count: lanes[5],
            readiness: lanes[6],
            cut_checksum: lanes[7],
            new_discrepancy_wh: lanes[8],
            rating_w: lanes[9],
            check: lanes[10],
        }
    }
}

/// A site's input to [`Lanes::cut_checksum`].
pub(crate) fn compute_cut_checksum(site: SiteId, peers: impl Iterator<Item = SiteId>) -> i64 {
    let hash_id = |id: SiteId| {
        let [a, b, c, d, ..] = *blake3::hash(&id.to_le_bytes()).as_bytes();
        i64::from(u32::from_le_bytes([a, b, c, d]))
    };
    peers.map(|peer| hash_id(site) - hash_id(peer)).sum()
}

/// Which noise a site adds. A site process always adds both; the privacy audit omits them to show
/// that its estimators then succeed.
#[derive(Clone, Copy, Debug)]
pub struct Masks {
    pub has_node_masks: bool,
    pub has_link_masks: bool,
}

/// `attempt_count` counts the site's attempts at this interval, from 1.
pub fn build_epoch_settings(
    parameters: &FleetParameters,
    masks: Masks,
    attempt_count: usize,
) -> Settings<LANE_COUNT> {
    let interval_ms = i128::from(Schedule::new(parameters).interval_ms);
    let duration_ms = interval_ms.max((interval_ms * REFERENCE_INTERVAL_MS).isqrt());
    let scale_mask = |fleet_total: i64, divisor: i128| {
        let site_mean = i128::from(fleet_total) / i128::from(parameters.site_count.max(1));
        (MASK_FACTOR * site_mean * duration_ms / divisor).clamp(1, 1 << 40) as i64
    };
    let growth = attempt_count.min(MAX_MASK_GROWTH) as i64;
    let energy_wh = growth * scale_mask(parameters.total_rating.0, 3_600_000);
    // Lanes that enter no flow get masks that span the modulus and hide perfectly.
    let link_scale = Lanes {
        credit_wh: energy_wh,
        debit_wh: energy_wh,
        correction_wh: energy_wh / 4,
        service_kwh_s: scale_mask(parameters.total_capacity.0, 1_000_000),
        discrepancy_wh: i64::MAX,
        site_count: 0,
        readiness: 0,
        cut_checksum: 0,
        new_discrepancy_wh: i64::MAX,
        rating_w: i64::MAX,
        check: i64::MAX,
    };
    let node_scale = Lanes {
        credit_wh: NODE_MASK_FACTOR * energy_wh,
        debit_wh: NODE_MASK_FACTOR * energy_wh,
        ..link_scale
    };
    let unmasked = Lanes {
        check: i64::MAX,
        ..Lanes::default()
    };
    let select_scale = |is_masked, scale| Mass::from(if is_masked { scale } else { unmasked }).0;
    build_settings(
        select_scale(masks.has_node_masks, node_scale),
        select_scale(masks.has_link_masks, link_scale),
    )
}

/// No lane of the sum over all groups enters a flow, so every private one is hidden perfectly.
pub(super) fn build_sum_settings() -> Settings<LANE_COUNT> {
    let Mass(scale) = Mass::from(Lanes {
        service_kwh_s: i64::MAX,
        discrepancy_wh: i64::MAX,
        check: i64::MAX,
        ..Lanes::default()
    });
    build_settings(scale, scale)
}

fn build_settings(
    node_scale: [i64; LANE_COUNT],
    link_scale: [i64; LANE_COUNT],
) -> Settings<LANE_COUNT> {
    Settings {
        lane_width: LaneWidth::Bits64,
        masks: MaskSettings {
            node_scale,
            link_scale,
            decay_per_256: 224,
        },
        exchange_count: 2,
        is_gathering: true,
    }
}

/// What the initiator floods at the end of an epoch.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Resolution {
    pub totals: Lanes,
    /// Whether the sites set their corrections to their parts of `totals.discrepancy_wh`.
    is_corrected: bool,
}

impl Resolution {
    /// `discrepancy_wh` is what the corrections of the epoch's sites must add up to, if that is known.
    pub fn new(totals: Lanes, discrepancy_wh: Option<i64>) -> Self {
        match discrepancy_wh.filter(|energy_wh| totals.service_kwh_s > 0 || *energy_wh == 0) {
            Some(discrepancy_wh) => Self {
                totals: Lanes {
                    discrepancy_wh,
                    ..totals
                },
                is_corrected: true,
            },
            None => Self::without_correction(totals),
        }
    }

    pub fn without_correction(totals: Lanes) -> Self {
        Self {
            totals,
            is_corrected: false,
        }
    }
}

/// The linear combination that one epoch's totals define.
pub(crate) struct Allocation {
    totals: Lanes,
    fleet_site_count: u32,
    is_corrected: bool,
    /// The credits (if positive) or debits (if negative) that have no counterpart and are carried.
    excess_wh: i128,
}

fn multiply_ratio(value: i64, numerator: i128, denominator: i64) -> Option<i128> {
    match numerator {
        0 => Some(0),
        _ => (i128::from(value) << FRACTION_BITS)
            .checked_mul(numerator)?
            .checked_div(denominator.into()),
    }
}

/// Rounds half away from zero, so that the two ends of a link obtain opposite values.
fn round_fraction(value: i128) -> Option<i64> {
    let half = value.signum() << (FRACTION_BITS - 1);
    (value.checked_add(half)? / (1 << FRACTION_BITS))
        .try_into()
        .ok()
}

impl Allocation {
    pub fn new(resolution: Resolution, parameters: &FleetParameters) -> Self {
        let Resolution {
            totals,
            is_corrected,
        } = resolution;
        let [credit_wh, debit_wh] = [totals.credit_wh, totals.debit_wh].map(i128::from);
        let unbooked_wh = i128::from(totals.discrepancy_wh) - i128::from(totals.correction_wh);
        Self {
            totals,
            fleet_site_count: parameters.site_count,
            is_corrected,
            excess_wh: credit_wh - debit_wh - if is_corrected { unbooked_wh } else { 0 },
        }
    }

    /// The flow of a link with the given net transfer, or zero if a peer's values overflow.
    pub fn compute_flow_wh(&self, transfer: &Lanes) -> i64 {
        (self.combine_lanes(transfer).and_then(round_fraction))
            .filter(|flow_wh| flow_wh.unsigned_abs() <= MAX_FLOW_WH)
            .unwrap_or(0)
    }

    /// The change in the site's part of the discrepancy. `cleared_wh` is the sum of its flows.
    pub fn compute_correction_wh(&self, input: &Lanes, cleared_wh: i64) -> i64 {
        if !self.is_corrected {
            return 0;
        }
        let Some(part_wh) = self.compute_part(input).and_then(round_fraction) else {
            return 0;
        };
        let correction_wh = part_wh.saturating_sub(input.correction_wh);
        // Each flow is rounded. Booking that error here leaves exactly the site's part of the excess
        // carried, and the next correction takes it back, so it does not accumulate.
        let carried_wh = (self.compute_carried(input).and_then(round_fraction)).unwrap_or(0);
        let remainder_wh =
            (input.credit_wh - input.debit_wh - cleared_wh).saturating_sub(carried_wh);
        if remainder_wh.abs_diff(correction_wh) <= MAX_ROUNDING_WH {
            remainder_wh
        } else {
            correction_wh
        }
    }

    pub fn build_outcome(&self, cleared_wh: i64) -> Outcome {
        let corrected_totals = Some(self.totals).filter(|_| self.is_corrected);
        Outcome {
            site_count: self.totals.site_count.try_into().unwrap_or(0),
            fleet_site_count: self.fleet_site_count,
            is_corrected: self.is_corrected,
            discrepancy_wh: corrected_totals.map_or(0, |totals| totals.discrepancy_wh),
            total_service_kwh_s: corrected_totals.map_or(0, |totals| totals.service_kwh_s),
            cleared_wh,
        }
    }

    /// The push-sum ratio of discrepancy to service, times the service in `lanes`.
    fn compute_part(&self, lanes: &Lanes) -> Option<i128> {
        let discrepancy_wh = self.totals.discrepancy_wh.into();
        multiply_ratio(
            lanes.service_kwh_s,
            discrepancy_wh,
            self.totals.service_kwh_s,
        )
    }

    /// The side that has the excess carries it pro rata. An excess that a correction has made larger
    /// than that side is carried by service, because a ratio above 1 would enlarge the masks.
    fn compute_carried(&self, lanes: &Lanes) -> Option<i128> {
        let get_side_wh = |lanes: &Lanes| match self.excess_wh > 0 {
            true => lanes.credit_wh,
            false => lanes.debit_wh,
        };
        let (weight, total_weight) = match self.excess_wh.abs() <= get_side_wh(&self.totals).into()
        {
            true => (get_side_wh(lanes), get_side_wh(&self.totals)),
            false => (lanes.service_kwh_s, self.totals.service_kwh_s),
        };
        multiply_ratio(weight, self.excess_wh, total_weight)
    }

    fn combine_lanes(&self, lanes: &Lanes) -> Option<i128> {
        let balance_wh = i128::from(lanes.credit_wh) - i128::from(lanes.debit_wh);
        let cleared = (balance_wh << FRACTION_BITS).checked_sub(self.compute_carried(lanes)?)?;
        if !self.is_corrected {
            return Some(cleared);
        }
        (cleared.checked_add(i128::from(lanes.correction_wh) << FRACTION_BITS))?
            .checked_sub(self.compute_part(lanes)?)
    }
}
