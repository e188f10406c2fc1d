//! The checks on a submitted setpoint that only a gateway can make: its time, its rate, and its
//! sequence against the gateway's earlier runs.
//!
//! The watermark is stored after forwarding. A crash in between is covered by refusing setpoints
//! that were issued before the gateway started. See `journal/setpoint-replay-protection.md`.

use crate::api::{Refusal, RefusalCode};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{FleetParameters, FleetTime, Instant, Setpoint};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Bounds how long gateways that are cut off can deliver a setpoint that the others have not seen.
pub const MAX_LIFETIME: Duration = Duration::from_secs(30);
/// A setpoint may be as old as its lifetime, or as this if that is longer.
const MIN_AGE_LIMIT_MS: u32 = 2_000;
const MAX_FUTURE_MS: u64 = 5_000;
/// Every accepted setpoint floods the mesh, so the rate is limited to 20 a second.
const RATE_INTERVAL: Duration = Duration::from_millis(50);
const BURST_COUNT: u32 = 40;
/// The limit on `sequence` is twice the fleet time in nanoseconds. It grows, so that no accepted
/// sequence can block the fleet for good.
const MAX_SEQUENCE_PER_MS: u64 = 2_000_000;

/// The highest sequence seen, and the key that signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    sequence: u64,
    #[serde(with = "hex")]
    operator_key: [u8; 32],
}

pub(super) struct Admission {
    pub watermark: Option<Watermark>,
    started_at: Instant,
    /// The theoretical arrival time of the generic cell rate algorithm.
    next_arrival: Instant,
}

impl Admission {
    pub fn new(watermark: Option<Watermark>, now: Instant) -> Self {
        Self {
            watermark,
            started_at: now,
            next_arrival: now,
        }
    }

    pub fn get_highest_sequence(&self) -> u64 {
        self.watermark.map_or(0, |watermark| watermark.sequence)
    }

    /// Raises the watermark to the node's newest setpoint. Revoking its key clears it.
    pub fn update_watermark(&mut self, newest: Option<&Setpoint>, parameters: &FleetParameters) {
        self.watermark.take_if(|watermark| {
            !parameters
                .operator_keys
                .contains(&SignerKey(watermark.operator_key))
        });
        if let Some(setpoint) =
            newest.filter(|setpoint| setpoint.sequence > self.get_highest_sequence())
        {
            self.watermark = Some(Watermark {
                sequence: setpoint.sequence,
                operator_key: setpoint.operator_key.0,
            });
        }
    }

    /// Checks a setpoint whose signature is valid. Only one that passes counts toward the rate.
    pub fn admit_setpoint(
        &mut self,
        setpoint: &Setpoint,
        now: Instant,
        time: FleetTime,
    ) -> Result<(), Refusal> {
        let Setpoint {
            sequence,
            issued_at: FleetTime(issued_at_ms),
            ..
        } = *setpoint;
        let highest_sequence = self.get_highest_sequence();
        let max_age_ms = u64::from(setpoint.lifetime_ms.max(MIN_AGE_LIMIT_MS));
        let uptime_ms = (now - self.started_at).as_millis() as u64;
        let earliest_ms = time.0.saturating_sub(max_age_ms.min(uptime_ms));
        let latest_ms = time.0 + MAX_FUTURE_MS;
        let max_sequence = time.0.saturating_mul(MAX_SEQUENCE_PER_MS);
        let (lifetime_ms, max_lifetime_ms) =
            (setpoint.lifetime_ms, MAX_LIFETIME.as_millis() as u32);
        let (code, message) = if lifetime_ms > max_lifetime_ms {
            (
                RefusalCode::InvalidRequest,
                format!("lifetime_ms is {lifetime_ms}, expected at most {max_lifetime_ms}"),
            )
        } else if sequence <= highest_sequence {
            (
                RefusalCode::StaleSequence,
                format!(
                    "sequence {sequence} does not exceed the highest sequence, {highest_sequence}"
                ),
            )
        } else if !(earliest_ms..=latest_ms).contains(&issued_at_ms) {
            (
                RefusalCode::StaleTime,
                format!("issued_at_ms is {issued_at_ms}, expected {earliest_ms} to {latest_ms}"),
            )
        } else if sequence > max_sequence {
            (
                RefusalCode::InvalidRequest,
                format!("sequence {sequence} exceeds the limit of {max_sequence}"),
            )
        } else if self.next_arrival - now >= RATE_INTERVAL * BURST_COUNT {
            (
                RefusalCode::RateLimited,
                format!(
                    "the limit is one setpoint per {RATE_INTERVAL:?}, in bursts of {BURST_COUNT}"
                ),
            )
        } else {
            self.next_arrival = self.next_arrival.max(now) + RATE_INTERVAL;
            return Ok(());
        };
        Err(Refusal {
            highest_sequence: Some(highest_sequence),
            fleet_time_ms: Some(time.0),
            ..Refusal::new(code, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_fixtures::{build_manifest, build_setpoint};

    const TIME: FleetTime = FleetTime(1_000_000);

    fn find_refusal(
        admission: &mut Admission,
        uptime_s: u64,
        sequence: u64,
        issued_at_ms: u64,
    ) -> Option<RefusalCode> {
        let now = admission.started_at + Duration::from_secs(uptime_s);
        admission
            .admit_setpoint(&build_setpoint(sequence, issued_at_ms), now, TIME)
            .err()
            .map(|refusal| refusal.code)
    }

    #[test]
    fn issued_at_must_be_recent_and_after_the_start() {
        let mut admission = Admission::new(None, Instant(0));
        for (uptime_s, issued_at_ms, is_accepted) in [
            (2, 997_999, false),
            (2, 998_000, true),
            (100, 989_999, false),
            (100, 990_000, true),
            (100, 1_005_000, true),
            (100, 1_005_001, false),
        ] {
            let expected_code = (!is_accepted).then_some(RefusalCode::StaleTime);
            assert_eq!(
                find_refusal(&mut admission, uptime_s, 1, issued_at_ms),
                expected_code,
                "{issued_at_ms}"
            );
        }
    }

    #[test]
    fn lifetime_above_30_seconds_is_refused() {
        for (lifetime_ms, is_accepted) in [(30_000, true), (30_001, false)] {
            let setpoint = Setpoint {
                lifetime_ms,
                ..build_setpoint(1, TIME.0)
            };
            let outcome =
                Admission::new(None, Instant(0)).admit_setpoint(&setpoint, Instant(0), TIME);
            assert_eq!(outcome.is_ok(), is_accepted);
        }
    }

    #[test]
    fn the_watermark_holds_until_its_key_is_revoked() {
        let mut parameters = build_manifest(0).parameters;
        let mut admission = Admission::new(None, Instant(0));
        admission.update_watermark(Some(&build_setpoint(9, 0)), &parameters);
        admission.update_watermark(Some(&build_setpoint(3, 0)), &parameters);
        assert_eq!(
            find_refusal(&mut admission, 0, 9, TIME.0),
            Some(RefusalCode::StaleSequence)
        );
        assert_eq!(
            find_refusal(&mut admission, 0, u64::MAX, TIME.0),
            Some(RefusalCode::InvalidRequest)
        );
        parameters.operator_keys.clear();
        admission.update_watermark(None, &parameters);
        assert_eq!(find_refusal(&mut admission, 0, 9, TIME.0), None);
    }

    #[test]
    fn only_admitted_setpoints_count_toward_the_rate() {
        let mut admission = Admission::new(None, Instant(0));
        let mut count_admitted = |uptime_s, sequence| {
            (0..100)
                .filter(|_| find_refusal(&mut admission, uptime_s, sequence, TIME.0).is_none())
                .count()
        };
        assert_eq!(count_admitted(0, 0), 0);
        assert_eq!(count_admitted(0, 1), 40);
        assert_eq!(count_admitted(1, 1), 20);
    }
}
