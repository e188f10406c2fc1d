//! What a node's orders amount to.

use super::limit::HeldLimit;
use super::order::OrderId;
use super::register::Register;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{FleetTime, Instant, StopState};

/// A stop that no certified release has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldStop {
    pub id: OrderId,
    pub sequence: u64,
    pub operator_key: SignerKey,
    /// By the clock of a gateway that has accepted it. It is only displayed.
    pub accepted_at: FleetTime,
    /// When this process first held it. The origin of the clock stands for an earlier process.
    pub held_since: Instant,
    /// Whether a release has ended it. The stop returns if the release's key is removed before its certification.
    pub is_released: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StopSummary {
    pub state: StopState,
    /// By ascending `accepted_at`.
    pub stops: Vec<HeldStop>,
    /// Of the release with `state.sequence`.
    pub release_key: Option<SignerKey>,
    pub limits: Vec<HeldLimit>,
}

impl StopSummary {
    pub fn find_newest_stop(&self) -> Option<&HeldStop> {
        self.stops.iter().rfind(|stop| !stop.is_released)
    }

    /// Returns the summary of `register`, in which the stops that `self` lacks arrived at `now`.
    pub(super) fn derive_next(&self, now: Instant, register: &Register) -> Self {
        let released_ids = register.list_ended_orders(|_| true);
        let ended_ids = register.list_ended_orders(|entry| entry.is_certified(&register.keyring));
        let mut stops = Vec::new();
        for (&id, entry) in register
            .iterate_stops()
            .filter(|(id, _)| !ended_ids.contains(id))
        {
            let stop = entry.order.get_stop().expect("it is a stop");
            let previous = self.stops.iter().find(|previous| previous.id == id);
            let acceptance_times = entry.iterate_acceptances().map(|(_, time)| time);
            stops.push(HeldStop {
                id,
                sequence: stop.sequence,
                operator_key: stop.operator_key,
                accepted_at: (acceptance_times
                    .min_by_key(|time| time.0.abs_diff(stop.issued_at.0)))
                .unwrap_or(stop.issued_at),
                held_since: previous.map_or(now, |previous| previous.held_since),
                is_released: released_ids.contains(&id),
            });
        }
        stops.sort_by_key(|stop| stop.accepted_at);
        let releases = register.iterate_valid_releases().map(|entry| &entry.order);
        let release = (releases.filter(|order| order.get_rank().is_some()))
            .max_by_key(|order| order.get_rank());
        Self {
            state: StopState {
                sequence: release.and_then(|order| order.get_rank()).unwrap_or(0),
                is_stopped: stops.iter().any(|stop| !stop.is_released),
            },
            stops,
            limits: register.list_limits(),
            release_key: release.map(|order| order.get_operator_key()),
        }
    }
}
