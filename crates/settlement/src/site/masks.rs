//! Sizes a clearing's masks from public values only. `journal/clearing-masks.md` has the trade-off.

use crate::{Amount, Header, Price, Schedule};
use nexbridge_push_sum::mixing::{DecayingMasks, Lanes, MixSettings};
use nexbridge_types::{NodeManifest, Power};

/// The deviation of the first link mask, relative to the energy that the rating moves in the covered
/// intervals. A record's RMS is about 1.5 times that deviation.
const LINK_MASK_PERCENT: i128 = 195;
/// The first node mask, in link masks.
const NODE_MASK_FACTOR: i128 = 3;
const DECAY_PER_256: u8 = 102;
/// The largest running sum, in link masks of the largest site of the neighborhood.
const MAX_SUM_FACTOR: i128 = 64;
/// Keeps every sum of a receipt's records within `Amount`.
const MAX_SUM: Lanes<2> = [1 << 54, 1 << 108];
/// Covers a header that reaches the peer one retransmission later on a mobile link.
const SILENCE_LIMIT: u8 = 5;
/// Leaves half of the exchanges to mix the masks that a dead peer has not returned.
const RESET_LIMIT: u8 = 3;

pub(super) fn to_lanes(amount: Amount) -> Lanes<2> {
    [amount.energy_mwh.into(), amount.money_picos]
}

pub(super) fn to_amount([energy_mwh, money_picos]: Lanes<2>) -> Amount {
    Amount {
        energy_mwh: energy_mwh.try_into().expect("the mixer bounds every sum"),
        money_picos,
    }
}

/// `headers` are those of the intervals whose positions the site clears.
pub fn build_mix_settings(manifest: &NodeManifest, headers: &[Header]) -> MixSettings<2> {
    let parameters = &manifest.parameters;
    let mean_rating = Power(parameters.total_rating.0 / i64::from(parameters.site_count.max(1)));
    let own_rating = manifest.member.nameplate.get_rating().max(mean_rating);
    let largest_rating = (manifest.neighbors.iter())
        .map(|neighbor| neighbor.nameplate.get_rating())
        .fold(own_rating, Power::max);
    let duration_ms = i128::from(Schedule::new(parameters).interval_ms) * headers.len() as i128;
    let get_magnitude = |price: Price| i128::from(price.0).abs();
    let max_price = (headers.iter())
        .map(|header| get_magnitude(header.energy_price) + get_magnitude(header.throughput_price))
        .max()
        .unwrap_or(0);
    let compute_lanes = |rating: Power, percent: i128| -> Lanes<2> {
        let energy_mwh = (percent * i128::from(rating.0) * duration_ms / 360_000).min(MAX_SUM[0]);
        [energy_mwh, (energy_mwh * max_price).min(MAX_SUM[1])]
    };
    MixSettings {
        masks: DecayingMasks {
            node_deviation: compute_lanes(own_rating, LINK_MASK_PERCENT * NODE_MASK_FACTOR),
            link_deviation: compute_lanes(own_rating, LINK_MASK_PERCENT),
            decay_per_256: DECAY_PER_256,
        },
        max_running_sum: compute_lanes(largest_rating, LINK_MASK_PERCENT * MAX_SUM_FACTOR),
        silence_limit: SILENCE_LIMIT,
        reset_limit: RESET_LIMIT,
    }
}
