//! The sums that a node has computed in recent gateway epochs, for an audit to examine.

use super::open_epoch::OpenEpoch;
use crate::wire::announcement::EpochId;
use crate::wire::lanes::{DispatchEpoch, EpochSum, MAX_LANE_COUNT};
use nexbridge_dispatch::LaneUnit;
use nexbridge_push_sum::gather::{LinkTerm, Progress};
use nexbridge_types::{Instant, NodeId};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// 24 s at the default period. The seeds of older masks are dropped.
const MAX_EPOCH_COUNT: usize = 48;
/// A sum changes when a link below the node is reset.
const MAX_SUM_COUNT: usize = 16;

/// It reveals the node's input, so it has no `Debug`.
#[derive(Clone)]
pub struct SumRecord {
    pub sum: EpochSum,
    pub terms: Vec<LinkTerm<MAX_LANE_COUNT>>,
}

#[derive(Clone)]
pub struct EpochSums {
    pub id: EpochId,
    pub initiator: NodeId,
    pub unit: LaneUnit,
    pub started_at: Instant,
    /// The longest time until the next epoch of the term.
    pub period: Duration,
    /// The node's neighbors at the time, by link index.
    pub peers: Arc<[NodeId]>,
    pub progress: Progress<usize>,
    /// The links that the node counts, as bits. Zero if it has abandoned the epoch, as it does without a
    /// parent, or to keep its input from its only counted neighbor.
    pub active_links: u64,
    /// The newest ones, oldest first. At the initiator, one with a zero check lane is the total.
    pub records: Vec<SumRecord>,
    /// Whether `records` has every sum that the node has sent in this epoch.
    pub is_complete: bool,
}

/// Clones share it.
#[derive(Clone, Default)]
pub struct SumHistory(Arc<Mutex<VecDeque<EpochSums>>>);

impl SumHistory {
    /// The epochs are in the order in which the node joined them.
    pub fn lock_epochs(&self) -> MutexGuard<'_, VecDeque<EpochSums>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Ignores a site's epoch, so that no site can evict the evidence against it.
    pub(super) fn record_epoch(&self, epoch: &OpenEpoch, period: Duration, peers: Arc<[NodeId]>) {
        let (id, statement) = (epoch.id, &epoch.announcement.statement);
        if !id.rank.is_gateway_term() {
            return;
        }
        let mut epochs = self.lock_epochs();
        if epochs.len() == MAX_EPOCH_COUNT {
            epochs.pop_front();
        }
        epochs.push_back(EpochSums {
            id,
            initiator: statement.initiator,
            unit: statement.get_unit(),
            started_at: epoch.started_at,
            period,
            peers,
            progress: Progress::default(),
            active_links: 0,
            records: Vec::new(),
            is_complete: true,
        });
    }

    /// `new_sum` is the sum of `engine`, if its last step has changed that.
    pub(super) fn record_step(
        &self,
        id: EpochId,
        new_sum: Option<EpochSum>,
        engine: &DispatchEpoch,
    ) {
        let mut epochs = self.lock_epochs();
        let Some(epoch) = epochs.iter_mut().rfind(|epoch| epoch.id == id) else {
            return;
        };
        epoch.progress = engine.get_progress();
        let counted_links = engine.get_counted_links();
        let has_current_sum =
            engine.get_sum().is_some() && engine.get_summed_links() == counted_links;
        let is_active = has_current_sum || epoch.progress.awaited.is_some();
        epoch.active_links = if is_active { counted_links } else { 0 };
        let Some(sum) = new_sum else { return };
        if epoch.records.len() == MAX_SUM_COUNT {
            epoch.records.remove(0);
            epoch.is_complete = false;
        }
        let terms = engine.list_link_terms();
        epoch.records.reserve_exact(1);
        epoch.records.push(SumRecord { sum, terms });
    }
}
