//! How a stop, a release, a hand-back, a baseline and a new fleet time reach the gateways. None is signed twice.

use super::gateway_reports::ClockSample;
use super::issuer::{Command, SignedRequest};
use super::transmission::{NO_TIME_REASON, Transmission};
use super::{ClientError, Receipt};
use futures_util::future::join_all;
use nexbridge_api::{ActiveStop, Status};
use nexbridge_commands::{CONCURRENCY_WINDOW_MS, MAX_STOP_COUNT};
use nexbridge_types::{FleetTime, Instant, MeshTime};
use std::collections::BTreeSet;

/// Every JSON parser reads an integer of this many bits exactly.
const NONCE_BIT_COUNT: u32 = 53;

/// What the gateways' statuses say about a release that was given at `given_at`.
#[derive(Default)]
struct ReleaseTerms {
    stops: Vec<ActiveStop>,
    /// The highest rank of the stopped gateways, and that of the others.
    stopped_rank: Option<u64>,
    running_rank: u64,
    /// Whether a gateway that holds the command is stopped. `None` unless such a gateway has answered.
    is_majority_stopped: Option<bool>,
    /// The rank of `given_at`, with whether its gateway holds the command.
    given_rank: Option<(bool, u64)>,
}

impl ReleaseTerms {
    fn add_status(&mut self, status: Status, given_at: Instant, received_at: Instant) {
        let highest_rank = status.ticket.map_or(0, |ticket| ticket.highest_rank);
        if status.stop.is_some() {
            self.stopped_rank = self.stopped_rank.max(Some(highest_rank));
        } else {
            self.running_rank = self.running_rank.max(highest_rank);
        }
        let is_stopped = status.holds_command.then_some(status.stop.is_some());
        self.is_majority_stopped = self.is_majority_stopped.max(is_stopped);
        if let Some(ticket) = status.ticket
            && let clock = ClockSample::new(ticket, &(given_at..received_at))
            && (clock.get_time().is_established() || status.holds_command)
        {
            let rank = (status.holds_command, clock.compute_min_rank(given_at));
            self.given_rank = self.given_rank.max(Some(rank));
        }
        // The operator cannot have seen a stop that has arrived while the request was on its way.
        let min_age_ms =
            ((received_at - given_at).as_millis() as u64).saturating_sub(CONCURRENCY_WINDOW_MS);
        (self.stops).extend(
            status
                .stops
                .into_iter()
                .filter(|stop| stop.age_ms >= min_age_ms),
        );
        // If there are too many, the stops in force come first.
        self.stops.sort_by_key(|stop| stop.is_released);
        let mut ids = BTreeSet::new();
        self.stops.retain(|stop| ids.insert(stop.id.0));
        self.stops.truncate(MAX_STOP_COUNT);
    }

    /// In a stopped fleet it voids the setpoints that were given before the release, and no later one. Otherwise it
    /// voids only those that precede the stop of a cut-off gateway.
    fn compute_sequence(&self) -> Option<u64> {
        let min_rank = (self.stopped_rank).map(|rank| rank.saturating_add(MeshTime::RANKS_PER_MS));
        if self.is_majority_stopped.unwrap_or(min_rank.is_some()) {
            min_rank.max(Some(self.given_rank?.1))
        } else {
            min_rank.max(Some(self.running_rank))
        }
    }
}

impl Transmission {
    pub(super) async fn send_order(self) {
        let request = match self.command {
            Command::Stop => Some(self.sign_stop()),
            Command::SetTime { .. } | Command::HandBack | Command::Baseline(_) => {
                self.sign_setting().await
            }
            _ => self.sign_release().await,
        };
        let Some(request) = request else {
            return;
        };
        (self.receipts).send_modify(|receipt| receipt.sequence = request.sequence);
        let send_request = async |index| {
            let (reply, _) = self.transmitter.post_request(index, &request).await;
            self.record_reply(index, reply);
        };
        join_all((0..self.transmitter.environment.get_gateway_count()).map(send_request)).await;
        if self.receipts.borrow().may_be_accepted() && matches!(self.command, Command::Stop) {
            self.end_earlier_holds();
        }
    }

    fn sign_stop(&self) -> SignedRequest {
        let environment = &self.transmitter.environment;
        let nonce = environment.draw_random_number() >> (u64::BITS - NONCE_BIT_COUNT);
        (self.transmitter.lock_issuer()).sign_stop(nonce, environment.read_wall_clock())
    }

    /// Without a request, the receipt has the reasons.
    async fn sign_setting(&self) -> Option<SignedRequest> {
        self.request_clock().await;
        let (now, issuer) = (
            self.transmitter.read_clock(),
            self.transmitter.lock_issuer(),
        );
        let Some(clock) = issuer.reports.find_clock(now) else {
            self.record_unsent(NO_TIME_REASON);
            return None;
        };
        if let Command::Baseline(order) = &self.command {
            return Some(issuer.sign_baseline(order, clock.compute_min_rank(now)));
        }
        let Command::SetTime { fleet_time } = self.command else {
            let random_number = self.transmitter.environment.draw_random_number();
            let rank = issuer.compute_rank(now, clock, self.origin.given_at, 0, random_number);
            return Some(issuer.sign_hand_back(rank));
        };
        let rank = clock.compute_min_rank(now + clock.get_uncertainty() / 2);
        let elapsed_ms = (now - self.origin.given_at).as_millis() as u64;
        Some(issuer.sign_anchor(
            MeshTime::from_rank(rank),
            FleetTime(fleet_time.0 + elapsed_ms),
        ))
    }

    /// Names the stops of all gateways that answer. Without a request, the receipt has the reasons.
    async fn sign_release(&self) -> Option<SignedRequest> {
        let mut replies = self.transmitter.request_all_statuses();
        let mut errors = vec![None; self.transmitter.environment.get_gateway_count()];
        let mut terms = ReleaseTerms::default();
        while let Some((index, reply)) = replies.recv().await {
            match reply {
                Ok(status) => {
                    terms.add_status(status, self.origin.given_at, self.transmitter.read_clock())
                }
                Err(error) => errors[index] = Some(Err(error)),
            }
        }
        let mut issuer = self.transmitter.lock_issuer();
        let sequence = if issuer.command_count == self.origin.number {
            (terms.compute_sequence()).ok_or(NO_TIME_REASON)
        } else {
            Err("a later command has replaced it")
        };
        if let Err(reason) = sequence {
            for error in &mut errors {
                error.get_or_insert(Err(ClientError::NotSent(reason)));
            }
        }
        if errors.iter().all(Option::is_some) {
            (self.receipts).send_modify(|receipt: &mut Receipt| receipt.replies = errors);
            return None;
        }
        let stop_ids = terms.stops.iter().map(|stop| stop.id.into()).collect();
        let request = issuer.sign_release(sequence.ok()?, stop_ids);
        (self.receipts).send_modify(|receipt| receipt.named_stops = terms.stops);
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_api::{StopId, Ticket};

    const ERA_START: MeshTime = MeshTime::from_era(MeshTime::PROVISIONAL_ERA + 1);

    /// A gateway 100 s into its era, with one stop for each age.
    fn build_status(ages_ms: &[u64], is_established: bool) -> Status {
        let build_stop = |&age_ms| ActiveStop {
            id: StopId([(age_ms / 100) as u8; 16]),
            age_ms,
            ..ActiveStop::default()
        };
        Status {
            stop: ages_ms.first().map(build_stop),
            stops: ages_ms.iter().map(build_stop).collect(),
            ticket: Some(Ticket {
                mesh_time_ms: MeshTime::from_era(
                    MeshTime::PROVISIONAL_ERA + u64::from(is_established),
                )
                .0 + 100_000,
                highest_rank: 7_000,
            }),
            ..Status::default()
        }
    }

    #[test]
    fn release_names_the_stops_of_all_gateways_but_none_that_arrived_after_it() {
        let mut terms = ReleaseTerms::default();
        for ages_ms in [[5_000, 700], [5_000, 900]] {
            terms.add_status(build_status(&ages_ms, true), Instant(0), Instant(1_000_000));
        }
        let ages_ms = Vec::from_iter(terms.stops.iter().map(|stop| stop.age_ms));
        assert_eq!(ages_ms, [5_000, 900]);
    }

    #[test]
    fn release_takes_no_sequence_from_a_provisional_time_and_no_time_after_it_was_given() {
        for (is_established, expected) in [
            (true, Some(ERA_START.to_rank() + 99_000_000)),
            (false, None),
        ] {
            let mut terms = ReleaseTerms::default();
            let (given_at, received_at) = (Instant(5_000_000), Instant(6_000_000));
            terms.add_status(
                build_status(&[5_000], is_established),
                given_at,
                received_at,
            );
            assert_eq!(terms.compute_sequence(), expected);
        }
    }

    #[test]
    fn release_voids_no_setpoint_of_a_fleet_that_is_not_stopped() {
        let running = Status {
            stop: None,
            ticket: Some(Ticket {
                mesh_time_ms: ERA_START.0,
                highest_rank: 90_000_000,
            }),
            ..build_status(&[5_000], true)
        };
        let majority = Status {
            holds_command: true,
            ..running.clone()
        };
        for statuses in [vec![running], vec![build_status(&[5_000], true), majority]] {
            let mut terms = ReleaseTerms::default();
            for status in statuses {
                terms.add_status(status, Instant(0), Instant(0));
            }
            assert_eq!(
                (terms.stops.len(), terms.compute_sequence()),
                (1, Some(90_000_000))
            );
        }
    }

    #[test]
    fn release_names_the_stop_in_force_before_any_number_of_released_ones() {
        let build_stop = |index: usize| ActiveStop {
            id: StopId((index as u128).to_le_bytes()),
            is_released: index < MAX_STOP_COUNT,
            ..ActiveStop::default()
        };
        let status = Status {
            stops: (0..=MAX_STOP_COUNT).map(build_stop).collect(),
            ..Status::default()
        };
        let mut terms = ReleaseTerms::default();
        terms.add_status(status, Instant(0), Instant(0));
        assert_eq!(
            (terms.stops.len(), terms.stops[0].is_released),
            (MAX_STOP_COUNT, false)
        );
    }
}
