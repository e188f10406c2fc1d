//! Holds a setpoint by renewing it, so that it expires soon after its client has gone.

use super::{OperatorClient, Submission};
use crate::api::RefusalCode;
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
}

/// A setpoint that lasts at most 10 s unless [`Hold::renew_until_end`] runs.
pub struct Hold {
    pub submission: Submission,
    ends_at: Instant,
}

impl OperatorClient {
    /// Issues `power`, which is to be held for `duration`. It does not block.
    pub fn start_hold(&self, power: Power, duration: Duration) -> Hold {
        Hold {
            ends_at: self.read_clock() + duration,
            submission: self.submit_setpoint(power, duration.min(RENEWED_LIFETIME)),
        }
    }
}

impl Hold {
    /// Passes each renewal to `handle_renewal`, which must not block. No renewal is valid beyond the end
    /// of the hold, on a clock that counts a suspend.
    pub async fn renew_until_end(self, mut handle_renewal: impl FnMut(Submission)) -> HoldEnd {
        let (mut newest, mut is_renewal) = (self.submission, false);
        let operator = newest.operator.clone();
        loop {
            let receipt = newest.receive_receipt().await;
            if receipt.has_refusal(RefusalCode::Stopped) {
                return HoldEnd::Stopped;
            }
            let is_replaced = || operator.lock_issuer().oldest_held_command > newest.command_number;
            if receipt.has_refusal(RefusalCode::StaleSequence) && !receipt.is_delivered() {
                return if newest.is_newest() {
                    HoldEnd::Superseded
                } else {
                    HoldEnd::Replaced
                };
            }
            if is_renewal {
                handle_renewal(newest.clone());
            }
            let wake_at = self.ends_at.min(newest.submitted_at + RENEWAL_INTERVAL);
            tokio::time::sleep(wake_at - operator.read_clock()).await;
            let now = operator.read_clock();
            if is_replaced() {
                return HoldEnd::Replaced;
            } else if now >= self.ends_at {
                return HoldEnd::Expired;
            }
            newest = newest.renew_until(self.ends_at.min(now + RENEWED_LIFETIME));
            is_renewal = true;
        }
    }
}
