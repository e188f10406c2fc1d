//! A key holder's statistics of the settlement epochs on one link.
//!
//! A site's balances add up to the energy that it has moved toward the fleet's mean. Their masks are
//! bounded, because they become debts, so every transfer reveals a little.

use super::Target;
use super::transfers::{GATHER_STAGE, TransferTracker};
use nexbridge_protocol::Direction;
use nexbridge_push_sum::Mass;
use nexbridge_settlement::{AttemptId, LANE_COUNT, Lanes, decode_epoch_message};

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
}

impl ClearingObserver {
    pub fn new(target: Target) -> Self {
        Self {
            target,
            tracker: TransferTracker::new(),
            window: WindowSums::default(),
        }
    }

    pub fn handle_message(&mut self, direction: Direction, payload: &[u8]) {
        let Some(transfer) = decode_epoch_message(payload)
            .and_then(|(id, message)| self.tracker.handle_message(id, direction, &message))
        else {
            return;
        };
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

    /// Ends the window, and returns the features of its records and of its transfers.
    pub fn take_features(&mut self) -> [Vec<f64>; 2] {
        let (window, target) = (std::mem::take(&mut self.window), &self.target);
        // The best weight is 1/capacity if the noise is weak, and the capacity if it is strong.
        let weigh_energy = |energy_wh: f64| {
            [
                target.convert_to_points(energy_wh),
                energy_wh * target.nameplate.capacity.0 as f64,
            ]
        };
        let [[offer_wh, commit_wh], [own_offer_wh, own_commit_wh]] = window.shares_wh;
        let divisor = target.get_share_divisor();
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
        ]
    }
}
