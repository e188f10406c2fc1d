//! The push-sum lanes of a dispatch epoch, and their conversion to fleet totals.

use super::open_epoch::OpenEpoch;
use crate::command::ResultUse;
use crate::wire::announcement::{EpochId, EpochResult};
use nexbridge_dispatch::{FleetTotals, LANE_COUNT, Offer, SITE_COUNT_LANE};
use nexbridge_push_sum::gather::{Gather, GatherMessage, Sum};
use nexbridge_types::{GatewaySet, NodeId};

/// Gateway `g<i>` contributes 2^`i`. With gather, each site adds the tag of the result that it uses
/// to the upper 16 bits.
pub const GATEWAY_LANE: usize = LANE_COUNT;
pub const EPOCH_LANE_COUNT: usize = LANE_COUNT + 1;

/// With gather, the bits of `SITE_COUNT_LANE` from this one up count the sites that withhold a part of
/// their assignment.
const WITHHOLDING_SHIFT: u32 = 20;

pub type DispatchEpoch = Gather<EPOCH_LANE_COUNT>;
pub type EpochSum = Sum<EPOCH_LANE_COUNT>;
pub type EpochMessage = GatherMessage<EpochSum>;

pub(crate) fn build_input(
    id: NodeId,
    offer: &Offer,
    result_use: Option<ResultUse>,
) -> [i32; EPOCH_LANE_COUNT] {
    let mut lanes = [0; EPOCH_LANE_COUNT];
    lanes[..LANE_COUNT].copy_from_slice(&offer.lanes);
    lanes[GATEWAY_LANE] = GatewaySet::from_iter([id]).0.into();
    if let Some(result_use) = result_use {
        lanes[GATEWAY_LANE] |= i32::from(compute_tag(result_use.id)) << u16::BITS;
        lanes[SITE_COUNT_LANE] += i32::from(result_use.is_withholding) << WITHHOLDING_SHIFT;
    }
    lanes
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
        tag_sum == compute_tag(id).wrapping_mul(previous_count as u16)
            && (has_same_count || epoch.announcement.result.is_some())
    })
}

pub(crate) struct FinishedResult {
    pub result: EpochResult,
    /// Whether the result is interrupted for a public cause. Only this may affect the time of an epoch:
    /// whether a site withholds power depends on its assignment, and so on its charge level.
    pub is_urgent: bool,
    /// Whether the sites knew of an unstable result when they built their offers.
    pub follows_unstable_result: bool,
}

/// Returns the result once this node can compute it: with gather only the initiator ever can.
pub(crate) fn read_result(open_epoch: &OpenEpoch) -> Option<FinishedResult> {
    let OpenEpoch {
        id,
        engine: epoch,
        announcement,
        ..
    } = open_epoch;
    let mut lanes = epoch.get_total()?;
    let has_withholding_site = lanes[SITE_COUNT_LANE] as u32 >> WITHHOLDING_SHIFT != 0;
    lanes[SITE_COUNT_LANE] &= (1 << WITHHOLDING_SHIFT) - 1;
    let totals = FleetTotals {
        lanes: std::array::from_fn(|lane| lanes[lane]),
        unit: announcement.unit,
    };
    let tag_sum = (lanes[GATEWAY_LANE] >> u16::BITS) as u16;
    let is_urgent = !is_continuous(open_epoch, totals.get_site_count(), tag_sum);
    let result = EpochResult {
        sequence: id.sequence,
        gateways: GatewaySet(lanes[GATEWAY_LANE] as u16),
        totals,
        is_interrupted: is_urgent || has_withholding_site,
        is_unstable: false,
    };
    Some(FinishedResult {
        result,
        is_urgent,
        follows_unstable_result: announcement.result.is_some_and(|result| result.is_unstable),
    })
}
