//! When a site sends and commits. Every time here depends only on the manifest and the protocol's
//! progress, never on an amount. See `journal/settlement-cost.md`.
//!
//! A link that is on schedule takes one step of the exchange per dispatch epoch: its state travels in
//! dispatch's datagrams, and one commit between two epochs stores the steps of all links. A link that
//! is behind sends datagrams of its own, and its changes are committed without that delay.

use crate::SiteId;
use nexbridge_types::FleetParameters;
use std::time::Duration;

/// With a longer epoch period, the exchange would not finish within [`MAX_PIGGYBACK_TIME`].
const MAX_EPOCH_PERIOD: Duration = Duration::from_secs(1);
/// From a statement until a link that has not saved its record counts as behind.
pub(crate) const MAX_PIGGYBACK_TIME: Duration = Duration::from_secs(5);
/// The same limit from the interval's end, so that a late statement can still be saved within 10 s.
pub(crate) const PIGGYBACK_DEADLINE_MS: u64 = 7_000;
/// Covers the transit times and the difference between two sites' phases in an epoch.
const ACKNOWLEDGEMENT_MARGIN: Duration = Duration::from_millis(200);

/// The schedule of a site's links while none is behind.
#[derive(Clone, Copy)]
pub(crate) struct Pacing {
    epoch_period: Duration,
}

impl Pacing {
    /// `None` if dispatch sends too rarely.
    pub fn new(parameters: &FleetParameters) -> Option<Self> {
        let epoch_period = Duration::from_millis(parameters.epoch_period_ms.into());
        (epoch_period <= MAX_EPOCH_PERIOD).then_some(Self { epoch_period })
    }

    /// A state waits up to one period for a datagram, and its acknowledgement another.
    pub fn get_retransmission_timeout(self) -> Duration {
        2 * self.epoch_period + ACKNOWLEDGEMENT_MARGIN
    }

    /// From the first change until its commit: a third to half of the period, by site id. By then the
    /// epoch's datagrams have arrived on all links, and sites that share a disk do not commit at once.
    pub fn get_commit_delay(self, site: SiteId) -> Duration {
        self.epoch_period / 3 + self.epoch_period / 6 * (site % 32) / 32
    }
}
