//! The push-sum lanes of a dispatch epoch, their masks, and their conversion to fleet totals.

use super::open_epoch::OpenEpoch;
use crate::command::ResultUse;
use crate::wire::announcement::{EpochId, EpochResult};
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, Offer, SITE_COUNT_LANE, UNBALANCED_COUNT_LANE};
use nexbridge_push_sum::{Epoch, LaneWidth, MaskSettings, Mass, Message, Settings};
use nexbridge_types::manifest::Finish;
use nexbridge_types::{GatewaySet, NodeId};

/// Gateway `g<i>` contributes 2^`i`. With gather, each site adds the tag of the result that it uses
/// to the upper 16 bits.
pub const GATEWAY_LANE: usize = LANE_COUNT;
/// Every input is zero, so anything else in the total shows missing or unmixed mass.
pub const CHECK_LANE: usize = LANE_COUNT + 1;
/// Only `Finish::Diffuse` uses it. The initiator contributes `DIFFUSE_WEIGHT`.
const WEIGHT_LANE: usize = LANE_COUNT + 2;
pub const EPOCH_LANE_COUNT: usize = LANE_COUNT + 3;

/// With gather, the bits of `SITE_COUNT_LANE` from this one up count the sites that withhold a part of
/// their assignment.
const WITHHOLDING_SHIFT: u32 = 20;

pub type DispatchEpoch = Epoch<EPOCH_LANE_COUNT>;
pub type EpochMessage = Message<EPOCH_LANE_COUNT>;

/// Fraction bits of a diffused lane, which keep the rounding of shares negligible.
const DIFFUSE_FRACTION_BITS: u32 = 24;
/// Further fraction bits of the unbalanced count, which stays masked, so that its residue rounds to 0.
const DIFFUSE_COUNT_BITS: u32 = 8;
const DIFFUSE_WEIGHT: i64 = 1 << 40;
const DIFFUSE_EXCHANGE_COUNT: u8 = 64;
/// In lane units, where the fleet's size is 2^29 to 2^30: about 0.01% of the fleet's rating.
const DIFFUSE_CHECK_THRESHOLD: f64 = 65_536.0;

/// Which noise a node adds. A site process always uses `Full`; the others exist so that the privacy
/// audit can show that its estimators break them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Masking {
    #[default]
    Full,
    /// Only the textbook noise, which a node adds to its own mass and later retracts.
    NodeOnly,
    Unmasked,
}

/// The lane width and the number of leading lanes that are sent.
pub fn get_wire_layout(finish: Finish) -> (LaneWidth, usize) {
    match finish {
        Finish::Gather => (LaneWidth::Bits32, WEIGHT_LANE),
        Finish::Diffuse => (LaneWidth::Bits64, EPOCH_LANE_COUNT),
    }
}

pub fn build_settings(finish: Finish, masking: Masking) -> Settings<EPOCH_LANE_COUNT> {
    // With gather, the first link mask is uniform over the whole lane, which hides the share perfectly.
    // With diffuse, masks must die out before the last exchange, which limits their size.
    let (node_scale, link_scale, exchange_count) = match finish {
        Finish::Gather => (1 << 28, 1 << 31, 2),
        Finish::Diffuse => (1 << 48, 1 << 51, DIFFUSE_EXCHANGE_COUNT),
    };
    let build_scales = |scale, is_enabled: bool| {
        std::array::from_fn(|lane| {
            // Diffuse leaves a few units of noise in a lane, which would corrupt these public values.
            let is_unmasked = lane == WEIGHT_LANE
                || finish == Finish::Diffuse && [GATEWAY_LANE, SITE_COUNT_LANE].contains(&lane);
            if lane == CHECK_LANE || (is_enabled && !is_unmasked) {
                scale
            } else {
                0
            }
        })
    };
    Settings {
        lane_width: get_wire_layout(finish).0,
        masks: MaskSettings {
            node_scale: build_scales(node_scale, masking != Masking::Unmasked),
            link_scale: build_scales(link_scale, masking == Masking::Full),
            decay_per_256: 128,
        },
        exchange_count,
        is_gathering: finish == Finish::Gather,
    }
}

pub(crate) fn build_input(
    finish: Finish,
    id: NodeId,
    offer: &Offer,
    is_initiator: bool,
    result_use: Option<ResultUse>,
) -> Mass<EPOCH_LANE_COUNT> {
    let mut lanes = [0; EPOCH_LANE_COUNT];
    lanes[..LANE_COUNT].copy_from_slice(&offer.lanes.map(i64::from));
    lanes[GATEWAY_LANE] = GatewaySet::from_iter([id]).0.into();
    if finish == Finish::Diffuse {
        lanes = lanes.map(|lane| lane << DIFFUSE_FRACTION_BITS);
        lanes[UNBALANCED_COUNT_LANE] <<= DIFFUSE_COUNT_BITS;
        lanes[WEIGHT_LANE] = if is_initiator { DIFFUSE_WEIGHT } else { 0 };
    } else if let Some(result_use) = result_use {
        lanes[GATEWAY_LANE] += i64::from(compute_tag(result_use.id)) << u16::BITS;
        lanes[SITE_COUNT_LANE] += i64::from(result_use.is_withholding) << WITHHOLDING_SHIFT;
    }
    Mass(lanes)
}

/// Tags are odd, so that the sum modulo 2^16 shows any number of missing sites below 2^16.
fn compute_tag(id: EpochId) -> u16 {
    (id.rank.0.wrapping_add(id.sequence) << 1 | 1) as u16
}

/// Whether every site of the initiator's previous result still uses it, and any other site is idle and
/// knows that result from the announcement.
fn is_continuous(epoch: &OpenEpoch, site_count: u32, tag_sum: u16) -> bool {
    epoch.previous_result.is_some_and(|(id, previous_count)| {
        let has_same_count = site_count == previous_count;
        match epoch.finish {
            Finish::Gather => {
                tag_sum == compute_tag(id).wrapping_mul(previous_count as u16)
                    && (has_same_count || epoch.announcement.result.is_some())
            }
            // The estimated sums are too coarse for tags.
            Finish::Diffuse => has_same_count,
        }
    })
}

pub(crate) struct CheckLaneFailure;

pub(crate) struct FinishedResult {
    pub result: EpochResult,
    /// Whether the result is interrupted for a public cause. Only this may affect the time of an epoch:
    /// whether a site withholds power depends on its assignment, and so on its charge level.
    pub is_urgent: bool,
    /// Whether the sites knew of an unstable result when they built their offers.
    pub follows_unstable_result: bool,
}

/// Returns the result once this node can compute it: with gather only the initiator ever can.
pub(crate) fn read_result(
    open_epoch: &OpenEpoch,
) -> Option<Result<FinishedResult, CheckLaneFailure>> {
    let OpenEpoch {
        id,
        engine: epoch,
        announcement,
        ..
    } = open_epoch;
    let (mut lanes, is_valid) = match epoch.get_total() {
        Some(Mass(lanes)) => (lanes, lanes[CHECK_LANE] == 0),
        None => {
            let Mass(mut lanes) = epoch.get_mixed_mass()?;
            lanes[UNBALANCED_COUNT_LANE] >>= DIFFUSE_COUNT_BITS;
            let scale =
                (DIFFUSE_WEIGHT >> DIFFUSE_FRACTION_BITS) as f64 / lanes[WEIGHT_LANE] as f64;
            let is_valid = (lanes[CHECK_LANE] as f64 * scale).abs() < DIFFUSE_CHECK_THRESHOLD;
            (
                lanes.map(|lane| (lane as f64 * scale).round() as i64),
                is_valid,
            )
        }
    };
    let has_withholding_site = lanes[SITE_COUNT_LANE] as u32 >> WITHHOLDING_SHIFT != 0;
    lanes[SITE_COUNT_LANE] &= (1 << WITHHOLDING_SHIFT) - 1;
    let totals = FleetTotals {
        lanes: std::array::from_fn(|lane| lanes[lane] as i32),
        unit: announcement.unit,
    };
    let tag_sum = (lanes[GATEWAY_LANE] >> u16::BITS) as u16;
    let is_urgent = !is_continuous(open_epoch, totals.get_site_count(), tag_sum);
    Some(if is_valid {
        let result = EpochResult {
            sequence: id.sequence,
            gateways: GatewaySet(lanes[GATEWAY_LANE] as u16),
            totals,
            is_interrupted: is_urgent || has_withholding_site,
            is_unstable: false,
        };
        Ok(FinishedResult {
            result,
            is_urgent,
            follows_unstable_result: announcement.result.is_some_and(|result| result.is_unstable),
        })
    } else {
        Err(CheckLaneFailure)
    })
}
