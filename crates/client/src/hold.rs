//! Holds a setpoint by renewing it, so that it expires soon after its client has gone.

use super::issuer::Command;
use super::{GatewayClient, OperatorClient, Submission};
use nexbridge_types::{Instant, Power};
use std::time::Duration;

const RENEWED_LIFETIME: Duration = Duration::from_secs(10);
/// Two renewals in a row may fail without the command expiring.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldEnd {
    Expired,
    /// By a later command of the same client.
    Replaced,
    /// By another client's command.
    Superseded,
    Stopped,
    /// No gateway would ever accept its power.
    Refused,
}

/// A setpoint that lasts at most 10 s unless [`Hold::renew_until_end`] runs.
pub struct Hold<C = GatewayClient> {
    pub submission: Submission<C>,
    pub ends_at: Instant,
}

impl<C: Clone> OperatorClient<C> {
    /// Issues `power`, which is to be held for `duration`. It does not block.
    pub fn start_hold(&self, power: Power, duration: Duration) -> Hold<C> {
        self.start_delayed_hold(power, duration, self.read_clock())
    }

    /// Like `start_hold`, but the hold and its order among all commands count from `given_at`.
    pub fn start_delayed_hold(
        &self,
        power: Power,
        duration: Duration,
        given_at: Instant,
    ) -> Hold<C> {
        self.submit_hold(power, duration, given_at, false)
    }

    /// Like `start_delayed_hold`, for a setpoint that the caller renews even if no gateway accepts it.
    pub fn start_persistent_hold(
        &self,
        power: Power,
        duration: Duration,
        given_at: Instant,
    ) -> Hold<C> {
        self.submit_hold(power, duration, given_at, true)
    }

    fn submit_hold(
        &self,
        power: Power,
        duration: Duration,
        given_at: Instant,
        is_repeated: bool,
    ) -> Hold<C> {
        let ends_at = given_at + duration;
        let expires_at = ends_at.min(self.read_clock() + RENEWED_LIFETIME);
        let command = Command::Setpoint { power, expires_at };
        Hold {
            ends_at,
            submission: self.start_command(command, given_at, is_repeated),
        }
    }
}

impl<C: Clone> Hold<C> {
    /// Passes each renewal to `handle_renewal`, which must not block. No renewal is valid beyond the end
    /// of the hold, on a clock that counts a suspend.
    pub async fn renew_until_end(self, mut handle_renewal: impl FnMut(Submission<C>)) -> HoldEnd {
        let (mut newest, mut is_renewal) = (self.submission, false);
        let operator = newest.operator.clone();
        loop {
            newest.receive_receipt().await;
            if let Some(end) = find_end(&newest) {
                return end;
            }
            if is_renewal {
                handle_renewal(newest.clone());
            }
            let wake_at = self.ends_at.min(newest.submitted_at + RENEWAL_INTERVAL);
            operator.transmitter.sleep_until(wake_at).await;
            let now = operator.read_clock();
            // Slower gateways have answered since.
            if let Some(end) = find_end(&newest) {
                return end;
            } else if now >= self.ends_at {
                return HoldEnd::Expired;
            }
            newest = newest.renew_until(self.ends_at.min(now + RENEWED_LIFETIME));
            is_renewal = true;
        }
    }
}

fn find_end<C: Clone>(submission: &Submission<C>) -> Option<HoldEnd> {
    let (operator, number) = (&submission.operator, submission.origin.number);
    let is_replaced =
        (operator.lock_issuer()).has_ended_hold(number, operator.transmitter.is_offset);
    match submission.get_receipt().find_hold_end() {
        Some(HoldEnd::Superseded) if !submission.is_newest() => Some(HoldEnd::Replaced),
        None if is_replaced => Some(HoldEnd::Replaced),
        end => end,
    }
}
