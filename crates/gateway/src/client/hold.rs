//! Holds a command by renewing it, so that it expires soon after its client has gone.

use super::{OperatorClient, Submission};
use nexbridge_types::Power;
use std::time::{Duration, Instant};

const RENEWED_LIFETIME: Duration = Duration::from_secs(10);
/// Two renewals in a row may fail without the command expiring.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

pub struct Holder {
    operator: OperatorClient,
    /// The time of the next renewal and the end of the hold.
    schedule: Option<(Instant, Instant)>,
}

impl Holder {
    pub fn new(operator: OperatorClient) -> Self {
        Self {
            operator,
            schedule: None,
        }
    }

    /// Issues `power` and holds it for `duration`, in place of the current command.
    pub fn hold_power(&mut self, power: Power, duration: Duration) -> Submission {
        let now = Instant::now();
        self.schedule = Some((now + RENEWAL_INTERVAL, now + duration));
        self.operator
            .submit_setpoint(power, duration.min(RENEWED_LIFETIME))
    }

    /// Stops renewing, which lets the command expire.
    pub fn release_power(&mut self) {
        self.schedule = None;
    }

    /// The time until `poll_renewal` must be called, or `None` if nothing is held.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.schedule
            .map(|(renew_at, end)| renew_at.min(end) - Instant::now())
    }

    /// Renews the command if that is due. The hold ends early if another client has taken over.
    pub fn poll_renewal(&mut self) -> Option<Submission> {
        let now = Instant::now();
        self.schedule
            .take_if(|(_, end)| now >= *end || self.operator.is_superseded());
        let (renew_at, end) = self
            .schedule
            .as_mut()
            .filter(|(renew_at, _)| now >= *renew_at)?;
        *renew_at = now + RENEWAL_INTERVAL;
        Some(
            self.operator
                .renew_setpoint((*end - now).min(RENEWED_LIFETIME)),
        )
    }
}
