//! A key holder's statistics of the clearings on one link.
//!
//! A site's balances add up to the energy that it has moved toward the fleet's mean. Their masks are
//! bounded, so every share reveals a little.

use super::Target;
use nexbridge_protocol::Direction;
use nexbridge_settlement::site::{ClearingMessage, ClearingStep, build_mix_settings};
use nexbridge_settlement::{Amount, Header, Interval, Price};
use nexbridge_types::NodeManifest;

/// The exchanges whose shares are features of their own. Later ones hold too little of one balance.
const EARLY_EXCHANGE_COUNT: usize = 4;
/// The deviation of a balancing site's energy per hour, as a fraction of its capacity.
const PRIOR_RATE_PER_HOUR: f64 = 0.2;

/// What is public about a site's shares.
#[derive(Clone, Copy)]
pub struct ShareModel {
    pub link_count: f64,
    price: Price,
    /// The money lane's weight in the best estimate of the energy. Its masks are independent.
    money_weight: f64,
    /// Of the noise in a first share times `link_count`, with both lanes combined.
    noise_variance: f64,
    prior_variance: f64,
}

impl ShareModel {
    pub fn new(manifest: &NodeManifest) -> Self {
        let parameters = &manifest.parameters;
        let header = Header {
            energy_price: Price(parameters.tariff_micros_per_kwh),
            throughput_price: Price(parameters.throughput_price_micros_per_kwh),
            ..Header::default()
        };
        let masks = build_mix_settings(manifest, &[header]).masks;
        let sites = manifest
            .neighbors
            .iter()
            .filter(|peer| !peer.id.is_gateway());
        let link_count = sites.count() as f64;
        let [energy_variance, money_variance] =
            [(0, 1), (1, header.energy_price.0)].map(|(lane, scale)| {
                let [node_wh, link_wh] = [masks.node_deviation, masks.link_deviation]
                    .map(|deviation| deviation[lane] as f64 / scale as f64 / 1e3);
                node_wh.powi(2) + (link_count * link_wh).powi(2)
            });
        let interval_h = f64::from(parameters.settlement_interval_s) / 3600.0;
        let capacity_wh = manifest.member.nameplate.capacity.0 as f64;
        Self {
            link_count,
            price: header.energy_price,
            money_weight: energy_variance / (energy_variance + money_variance),
            noise_variance: 1.0 / (1.0 / energy_variance + 1.0 / money_variance),
            prior_variance: (PRIOR_RATE_PER_HOUR * interval_h * capacity_wh).powi(2),
        }
    }

    fn combine_lanes_wh(&self, sum: Amount) -> f64 {
        let money_mwh = sum.money_picos as f64 / self.price.0 as f64;
        ((1.0 - self.money_weight) * sum.energy_mwh as f64 + self.money_weight * money_mwh) / 1e3
    }
}

/// The newest running sum of one direction.
#[derive(Clone, Copy, Default)]
struct RunningSum {
    interval: Interval,
    exchange_count: u8,
    energy_wh: f64,
}

#[derive(Default)]
struct WindowSums {
    /// The net transfers, which are the amounts of the link's records.
    flow_wh: f64,
    /// The early shares of the peer, then of this node.
    shares_wh: [[f64; EARLY_EXCHANGE_COUNT]; 2],
}

pub struct ClearingObserver {
    target: Target,
    /// Of the peer, then of this node.
    sums: [RunningSum; 2],
    window: WindowSums,
    /// In a control, the fall of the peer's level since the start. Its first shares then have no masks.
    pub leaked_drop_points: Option<f64>,
    /// The part of that fall that earlier clearings have shown.
    cleared_drop_points: f64,
}

impl ClearingObserver {
    pub fn new(target: Target) -> Self {
        Self {
            target,
            sums: Default::default(),
            window: WindowSums::default(),
            leaked_drop_points: None,
            cleared_drop_points: 0.0,
        }
    }

    pub fn get_capacity_wh(&self) -> i64 {
        self.target.nameplate.capacity.0
    }

    /// The last exchange travels on the reliable stream, and adds 0.01% of a mask to what is seen here.
    pub fn handle_message(&mut self, direction: Direction, payload: &[u8]) {
        let Some(ClearingMessage {
            interval,
            step:
                ClearingStep::RunningSum {
                    exchange_count,
                    sum,
                },
        }) = ClearingMessage::from_payload(payload)
        else {
            return;
        };
        let is_own = direction == Direction::Sent;
        let newest = &mut self.sums[usize::from(is_own)];
        if (interval, exchange_count) <= (newest.interval, newest.exchange_count) {
            return;
        }
        let energy_wh = self.target.shares.combine_lanes_wh(sum);
        let previous_wh = if interval == newest.interval {
            newest.energy_wh
        } else {
            0.0
        };
        let mut share_wh = energy_wh - previous_wh;
        if let Some(drop_points) =
            (self.leaked_drop_points).filter(|_| !is_own && exchange_count == 1)
        {
            let points =
                drop_points - std::mem::replace(&mut self.cleared_drop_points, drop_points);
            share_wh = points / self.target.convert_to_points(self.target.shares.link_count);
        }
        *newest = RunningSum {
            interval,
            exchange_count,
            energy_wh,
        };
        self.window.flow_wh += if is_own { -share_wh } else { share_wh };
        let shares_wh = &mut self.window.shares_wh[usize::from(is_own)];
        if let Some(total_wh) = shares_wh.get_mut(usize::from(exchange_count) - 1) {
            *total_wh += share_wh;
        }
    }

    /// Ends the window, and returns the features of its records, its shares and its posteriors.
    pub fn take_features(&mut self) -> [Vec<f64>; 3] {
        let (window, target) = (std::mem::take(&mut self.window), &self.target);
        let model = target.shares;
        // The best weight is 1/capacity if the noise is weak, and the capacity if it is strong.
        let weigh_energy = |energy_wh: f64| {
            [
                target.convert_to_points(energy_wh),
                energy_wh * target.nameplate.capacity.0 as f64,
            ]
        };
        // Masks are sums of three uniform values, so the posterior mean is nearly that of a Gaussian.
        let gain = model.prior_variance / (model.prior_variance + model.noise_variance);
        let estimate_points =
            |energy_wh: f64| target.convert_to_points(gain * model.link_count * energy_wh);
        let shares_wh = window.shares_wh.into_iter().flatten();
        [
            weigh_energy(window.flow_wh).into(),
            shares_wh.clone().flat_map(weigh_energy).collect(),
            shares_wh
                .chain([window.flow_wh])
                .map(estimate_points)
                .collect(),
        ]
    }
}
