//! A key holder's statistics of the settlement epochs on one link.
//!
//! A site's balances add up to the energy that it has moved toward the fleet's mean. Their masks are
//! bounded, because they become debts, so every transfer reveals a little.

use super::Target;
use super::likelihood::BalancePosterior;
use super::transfers::{GATHER_STAGE, OFFER_STAGE, TransferTracker};
use nexbridge_protocol::Direction;
use nexbridge_push_sum::Mass;
use nexbridge_settlement_v1::{AttemptId, Interval, LANE_COUNT, Lanes, decode_epoch_message};

/// The largest distance from the mean in the priors, as a fraction of the capacity. A balancing site
/// covers its distance in about an hour.
const MAX_DISTANCE: f64 = 0.35;

fn get_balance_wh(mass: Mass<LANE_COUNT>) -> f64 {
    let lanes = Lanes::from(mass);
    lanes.credit_wh as f64 - lanes.debit_wh as f64
}

#[derive(Default)]
struct WindowSums {
    /// The net transfers, which are the amounts of the link's flow records.
    flow_wh: f64,
    /// The offers and the commits of the peer, then of this node.
    shares_wh: [[f64; 2]; 2],
    /// The net transfers of the peer's gathers without children.
    leaf_wh: f64,
    /// Those with children, each divided by the number of sites in the subtree.
    subtree_wh: f64,
}

pub struct ClearingObserver {
    target: Target,
    tracker: TransferTracker<AttemptId, LANE_COUNT>,
    window: WindowSums,
    /// The newest interval, and the index of the peer's newest attempt at it.
    newest_attempt: Option<(Interval, usize)>,
    /// Of one interval's balance, in this window and in all windows, and of a balance that is carried.
    posteriors: [BalancePosterior; 3],
}

impl ClearingObserver {
    pub fn new(target: Target) -> Self {
        let distance_wh = MAX_DISTANCE * target.nameplate.capacity.0 as f64;
        let interval_wh = distance_wh * target.settlement_interval_s / 3600.0;
        Self {
            target,
            newest_attempt: None,
            posteriors: [interval_wh, interval_wh, distance_wh].map(BalancePosterior::new),
            tracker: TransferTracker::new(),
            window: WindowSums::default(),
        }
    }

    pub fn handle_message(&mut self, direction: Direction, payload: &[u8]) {
        let Some((id, message)) = decode_epoch_message(payload) else {
            return;
        };
        let Some(transfer) = self.tracker.handle_message(id, direction, &message) else {
            return;
        };
        if (direction, transfer.stage) == (Direction::Received, OFFER_STAGE) {
            self.handle_offer(id.interval, &transfer.increment.into());
        }
        let (window, is_own) = (&mut self.window, direction == Direction::Sent);
        let increment_wh = get_balance_wh(transfer.increment);
        window.flow_wh += if is_own { -increment_wh } else { increment_wh };
        if transfer.stage < GATHER_STAGE {
            window.shares_wh[usize::from(is_own)][usize::from(transfer.stage) - 1] += increment_wh;
        } else if !is_own {
            // The count lane has no masks, and its shares round to zero.
            let net_wh = get_balance_wh(transfer.net_transfer);
            match Lanes::from(transfer.net_transfer).site_count {
                ..=1 => window.leaf_wh += net_wh,
                site_count => window.subtree_wh += net_wh / site_count as f64,
            }
        }
    }

    fn handle_offer(&mut self, interval: Interval, offer: &Lanes) {
        let models = &self.target.offer_models;
        let index = (self.newest_attempt.filter(|newest| newest.0 == interval))
            .map_or(0, |(_, index)| (index + 1).min(models.len() - 1));
        self.newest_attempt = Some((interval, index));
        for posterior in &mut self.posteriors {
            posterior.add_offer(offer, &models[index]);
        }
    }

    /// Ends the window, and returns the features of its records, its transfers and its posteriors.
    pub fn take_features(&mut self) -> [Vec<f64>; 3] {
        let (window, target) = (std::mem::take(&mut self.window), &self.target);
        // The best weight is 1/capacity if the noise is weak, and the capacity if it is strong.
        let weigh_energy = |energy_wh: f64| {
            [
                target.convert_to_points(energy_wh),
                energy_wh * target.nameplate.capacity.0 as f64,
            ]
        };
        let [[offer_wh, commit_wh], [own_offer_wh, own_commit_wh]] = window.shares_wh;
        let divisor = target.offer_models[0].divisor;
        let [recent, cumulative, carried] = &mut self.posteriors;
        let means_wh = [
            recent.take_mean_wh(),
            cumulative.compute_mean_wh(),
            carried.compute_mean_wh(),
        ];
        let transfers_wh = [
            offer_wh * divisor,
            offer_wh / divisor,
            commit_wh,
            own_offer_wh,
            own_commit_wh,
            window.leaf_wh,
            window.subtree_wh,
        ];
        [
            weigh_energy(window.flow_wh).into(),
            transfers_wh.into_iter().flat_map(weigh_energy).collect(),
            means_wh
                .map(|mean_wh| target.convert_to_points(mean_wh))
                .into(),
        ]
    }
}
