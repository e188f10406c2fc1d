use super::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const UNIT: LaneUnit = LaneUnit { exponent: 0 };
const RATING_W: f64 = 1e6;

fn sum_offers(offers: &[Offer]) -> FleetTotals {
    FleetTotals {
        lanes: std::array::from_fn(|lane| offers.iter().map(|offer| offer.lanes[lane]).sum()),
        unit: UNIT,
        topic: Topic::CIRCULATION,
    }
}

/// Most flows discharge, so that the result must scale them.
fn draw_offer(rng: &mut impl Rng) -> Offer {
    let mut curve: Curve = std::array::from_fn(|_| rng.random_range(-RATING_W..RATING_W).round());
    curve.sort_by(f64::total_cmp);
    let flow = (rng.random_range(-0.1..0.3) * RATING_W).round();
    curve::set_flow(&mut curve, flow);
    let (mut offer, Flows { discharge, charge }) = (Offer::EMPTY, Flows::from_power(flow));
    offer.lanes[..KNOT_COUNT].copy_from_slice(&curve.map(|power| power as i32));
    offer.lanes[FLOW_LANES[0]] = discharge as i32;
    offer.lanes[FLOW_LANES[1]] = charge as i32;
    offer
}

#[test]
fn capped_offers_clear_to_every_command_and_none_opposes_it_by_more_than_its_flow() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for site_count in (1..=12).cycle().take(300) {
        let offers = Vec::from_iter((0..site_count).map(|_| draw_offer(rng)));
        let totals = sum_offers(&offers);
        for command_w in [0, 1, -1, 50_000, -50_000, 900_000, -900_000, 1 << 40] {
            let command = totals.clamp_power(Power(command_w));
            let mut sum_w = 0;
            for offer in &offers {
                let power_w = totals.compute_site_power(offer, command).0;
                let range = UNIT
                    .decode_flows(&offer.lanes, FLOW_LANES)
                    .compute_permitted_range(command);
                assert_eq!(
                    range.clamp(power_w as f64),
                    power_w as f64,
                    "for {command:?}"
                );
                sum_w += power_w;
            }
            assert!(
                sum_w.abs_diff(command.0) <= site_count,
                "{sum_w} W for {command:?}"
            );
        }
    }
}

#[test]
fn shares_of_a_result_sum_to_the_whole_cap_whichever_direction_needs_more() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for cap_w in [0, 1_000, 2_000_000, 900_000_000] {
        let offers = [(); 20].map(|()| {
            let demand = Demand {
                flows: Flows::from_power(rng.random_range(-RATING_W..0.2 * RATING_W)),
                rooms_wh: Flows::from_power(rng.random_range(-2e6..2e6)),
                energy_wh: 0.0,
            };
            let mut offer = Offer::EMPTY;
            demand.encode(&mut offer.lanes, UNIT);
            offer
        });
        let totals = sum_offers(&offers);
        let shares = offers.map(|offer| totals.compute_cap_share(&offer, Power(cap_w)));
        for sum in [
            shares.iter().map(|share| share.discharge).sum::<f64>(),
            shares.iter().map(|share| share.charge).sum(),
        ] {
            assert!((sum - 1.0).abs() < 1e-9, "{sum} of {cap_w} W");
        }
    }
}
