//! The checks on a submitted command that only a gateway can make: its time, its size, its rate, and
//! its sequence against the gateway's earlier runs.
//!
//! The watermark is stored after forwarding. A crash in between is covered by refusing commands
//! that were issued before the gateway started. See `journal/setpoint-replay-protection.md`.

use crate::{
    CONCURRENCY_WINDOW_MS, MAX_COMMAND_AGE, MAX_LIFETIME, Refusal, RefusalCode, SEQUENCE_STRIDE,
    compute_max_sequence,
};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::units::format_quantity;
use nexbridge_types::{FleetParameters, FleetTime, Instant, Power, Setpoint, StopState};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_FUTURE_MS: u64 = 5_000;
/// A smaller excess is a command for everything that the fleet has. A larger one is a wrong unit.
const MAX_RATING_MULTIPLE: i64 = 10;
/// Every accepted setpoint floods the mesh, so the rate is limited to 100 a second.
const RATE_INTERVAL: Duration = Duration::from_millis(10);
const BURST_COUNT: u32 = 100;
/// The limit on `sequence` is twice the fleet time in nanoseconds. It grows, so that no accepted
/// sequence can block the fleet for good.
const MAX_SEQUENCE_PER_MS: u64 = 2_000_000;
/// The least such limit, so that a fleet time near 1970 still admits the successors of a correct clock's sequences.
const MIN_SEQUENCE_LIMIT: u64 = 1 << 61;

/// The highest sequence of a setpoint, and the key that signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    sequence: u64,
    #[serde(with = "hex")]
    operator_key: [u8; 32],
    /// When its command was given. Releases up to 0.2.0 did not store it.
    #[serde(default)]
    given_at: Option<FleetTime>,
    /// Only in the stored form: the highest sequence as of when the gateway last held the command, if that is lower.
    #[serde(default)]
    confirmed_sequence: Option<u64>,
}

/// Replaces the `operator_key` of a watermark that the removal of its key has limited.
const REMOVED_KEY: [u8; 32] = [0; 32];

impl Watermark {
    /// Returns `None` once the gateway knows of the key's removal.
    pub fn get_operator_key(self) -> Option<SignerKey> {
        (self.operator_key != REMOVED_KEY).then_some(SignerKey(self.operator_key))
    }
}

pub struct Admission {
    pub watermark: Option<Watermark>,
    /// The watermark as of when the gateway last held the command.
    pub confirmed_watermark: Option<Watermark>,
    pub stop: StopState,
    /// The highest sequence, and when its command was given. Renewals keep that time.
    newest_command: (u64, Option<FleetTime>),
    started_at: Instant,
    /// The theoretical arrival time of the generic cell rate algorithm.
    next_arrival: Instant,
}

impl Admission {
    pub fn new(watermark: Option<Watermark>, now: Instant) -> Self {
        let confirmed_watermark = watermark.map(|watermark| match watermark.confirmed_sequence {
            Some(sequence) => Watermark {
                sequence,
                given_at: None,
                confirmed_sequence: None,
                ..watermark
            },
            None => watermark,
        });
        Self {
            watermark,
            confirmed_watermark,
            stop: StopState::default(),
            newest_command: (0, None),
            started_at: now,
            next_arrival: now,
        }
    }

    pub fn build_stored_watermark(&self) -> Option<Watermark> {
        let sequence = (self.confirmed_watermark).map_or(0, |watermark| watermark.sequence);
        self.watermark.map(|watermark| Watermark {
            confirmed_sequence: (sequence < watermark.sequence).then_some(sequence),
            ..watermark
        })
    }

    /// Of setpoints and releases.
    pub fn get_highest_sequence(&self) -> u64 {
        self.get_setpoint_sequence().max(self.stop.sequence)
    }

    /// Returns when the command with the highest sequence was given, if the gateway knows that.
    pub fn get_highest_sequence_time(&self) -> Option<FleetTime> {
        let (sequence, time) = self.newest_command;
        time.filter(|_| sequence == self.get_highest_sequence())
    }

    /// Takes a command that the gateway holds at `time`, once that counts in the highest sequence.
    pub fn record_command(&mut self, sequence: u64, issued_at: FleetTime, time: FleetTime) {
        let (previous_sequence, previous_time) = self.newest_command;
        if sequence == self.get_highest_sequence() {
            // The stride of a new command may count from before the latest renewals.
            let is_renewal = (sequence.checked_sub(previous_sequence))
                .is_some_and(|step| step < SEQUENCE_STRIDE / 2);
            let given_at = previous_time
                .filter(|_| is_renewal)
                .unwrap_or(issued_at.min(time));
            self.newest_command = (sequence, Some(given_at));
        }
    }

    pub fn backdate_command(&mut self, sequence: u64, given_at: FleetTime) {
        if self.newest_command.0 == sequence {
            self.newest_command.1 = self.newest_command.1.min(Some(given_at));
            if let Some(watermark) =
                (self.watermark.as_mut()).filter(|own| own.sequence == sequence)
            {
                watermark.given_at = self.newest_command.1;
            }
        }
    }

    /// Takes a reading `time` of the fleet clock that replaces `previous_time`. A command that would be dated
    /// after `time` has the date of the previous clock, and keeps its age. A slow clock may have limited
    /// the date of a release, which is therefore recorded again after a step forward.
    pub fn apply_time_step(&mut self, previous_time: FleetTime, time: FleetTime) {
        if time.0.saturating_sub(previous_time.0) > CONCURRENCY_WINDOW_MS
            && self.newest_command.0 == self.stop.sequence
        {
            self.newest_command = (0, None);
        }
        if let Some(given_at) = &mut self.newest_command.1
            && *given_at > time
        {
            let age_ms = previous_time.0.saturating_sub(given_at.0);
            *given_at = FleetTime(time.0.saturating_sub(age_ms));
        }
    }

    fn get_setpoint_sequence(&self) -> u64 {
        self.watermark.map_or(0, |watermark| watermark.sequence)
    }

    /// Raises the watermark to the node's newest setpoint. Revoking its key removes only its lead over `time`,
    /// so that the holds which that key has superseded stay refused.
    pub fn update_watermark(
        &mut self,
        newest: Option<&Setpoint>,
        parameters: &FleetParameters,
        time: FleetTime,
    ) {
        let is_revoked = |watermark: &Watermark| {
            (watermark.get_operator_key())
                .is_some_and(|key| !parameters.operator_keys.contains(&key))
        };
        // What a gateway has taken while it was cut off has superseded nothing.
        if self.watermark.as_ref().is_some_and(is_revoked) {
            self.watermark = self.confirmed_watermark;
        }
        if let Some(watermark) = self
            .watermark
            .as_mut()
            .filter(|watermark| is_revoked(watermark))
        {
            let time_us = time.0.saturating_mul(1000);
            // After a release with a lead, every hold has one.
            let max_sequence = if self.stop.sequence > time_us {
                compute_max_sequence(time, self.stop.sequence)
            } else {
                time_us
            };
            watermark.sequence = watermark.sequence.min(max_sequence);
            watermark.operator_key = REMOVED_KEY;
        }
        // A stored date after `time` shows a wrong clock, then or now.
        if let Some(watermark) = self.watermark
            && watermark.sequence > self.newest_command.0
            && watermark.given_at.is_some_and(|given_at| given_at <= time)
        {
            self.newest_command = (watermark.sequence, watermark.given_at);
        }
        if let Some(setpoint) =
            newest.filter(|setpoint| setpoint.sequence > self.get_setpoint_sequence())
        {
            let mut watermark = Watermark {
                sequence: setpoint.sequence,
                operator_key: setpoint.operator_key.0,
                given_at: None,
                confirmed_sequence: None,
            };
            self.watermark = Some(watermark);
            self.record_command(setpoint.sequence, setpoint.issued_at, time);
            let (sequence, given_at) = self.newest_command;
            watermark.given_at = given_at.filter(|_| sequence == setpoint.sequence);
            self.watermark = Some(watermark);
        }
    }

    /// Checks a setpoint whose signature is valid. Only one that passes counts toward the rate.
    pub fn admit_setpoint(
        &mut self,
        setpoint: &Setpoint,
        total_rating: Power,
        now: Instant,
        time: FleetTime,
    ) -> Result<(), Refusal> {
        let (lifetime_ms, max_lifetime_ms) =
            (setpoint.lifetime_ms, MAX_LIFETIME.as_millis() as u32);
        if lifetime_ms > max_lifetime_ms {
            let message =
                format!("lifetime_ms is {lifetime_ms}, expected at most {max_lifetime_ms}");
            return Err(Refusal::new(RefusalCode::InvalidRequest, message));
        }
        if setpoint.power.0.saturating_abs() > total_rating.0.saturating_mul(MAX_RATING_MULTIPLE) {
            let message = format!(
                "{} is more than {MAX_RATING_MULTIPLE} times the fleet's rating of {}",
                format_quantity(setpoint.power.0, "W"),
                format_quantity(total_rating.0, "W")
            );
            return Err(Refusal::new(RefusalCode::ExceedsRating, message));
        }
        if self.stop.is_stopped {
            let message = "the fleet is stopped; `nexbridge stop --release` releases it";
            return Err(Refusal::new(RefusalCode::Stopped, message));
        }
        // While sequences are ahead of the fleet time, they do not tell which command was given first.
        let highest_sequence = self.get_highest_sequence();
        let is_overtaking = highest_sequence / 1000 > time.0 + CONCURRENCY_WINDOW_MS
            && (self.get_highest_sequence_time()).is_some_and(|given_at| {
                given_at.0.saturating_sub(setpoint.issued_at.0) > CONCURRENCY_WINDOW_MS
            });
        if is_overtaking && setpoint.sequence > highest_sequence {
            let message = format!(
                "sequence {highest_sequence} was given after issued_at_ms {}",
                setpoint.issued_at.0
            );
            return Err(Refusal::new(RefusalCode::StaleSequence, message));
        }
        let is_newer = setpoint.sequence > highest_sequence;
        self.check_freshness(setpoint.sequence, is_newer, setpoint.issued_at, now, time)?;
        if self.next_arrival - now >= RATE_INTERVAL * BURST_COUNT {
            let message = format!(
                "the limit is one setpoint per {RATE_INTERVAL:?}, in bursts of {BURST_COUNT}"
            );
            return Err(Refusal::new(RefusalCode::RateLimited, message));
        }
        self.next_arrival = self.next_arrival.max(now) + RATE_INTERVAL;
        Ok(())
    }

    /// Whether `setpoint` is the newest command, and would pass if its request had preceded the mesh's copy.
    pub fn is_fresh_copy(&self, setpoint: &Setpoint, now: Instant, time: FleetTime) -> bool {
        let is_newest = !self.stop.is_stopped && setpoint.sequence == self.get_highest_sequence();
        (self.check_freshness(setpoint.sequence, is_newest, setpoint.issued_at, now, time)).is_ok()
    }

    /// The release of a stop must follow every setpoint, so that it revives none.
    pub fn admit_release(&self, sequence: u64) -> Result<(), Refusal> {
        let setpoint_sequence = self.get_setpoint_sequence();
        if !self.stop.is_stopped || sequence.max(self.stop.sequence) > setpoint_sequence {
            return Ok(());
        }
        let message =
            format!("sequence {sequence} does not exceed that of a setpoint, {setpoint_sequence}");
        Err(Refusal::new(RefusalCode::StaleSequence, message))
    }

    /// Its refusals carry what the client needs to sign again.
    fn check_freshness(
        &self,
        sequence: u64,
        is_newer: bool,
        FleetTime(issued_at_ms): FleetTime,
        now: Instant,
        time: FleetTime,
    ) -> Result<(), Refusal> {
        let highest_sequence = self.get_highest_sequence();
        let max_age_ms = MAX_COMMAND_AGE.min(now - self.started_at).as_millis() as u64;
        let (earliest_ms, latest_ms) = (time.0.saturating_sub(max_age_ms), time.0 + MAX_FUTURE_MS);
        let max_sequence =
            (time.0.saturating_mul(MAX_SEQUENCE_PER_MS)).max(MIN_SEQUENCE_LIMIT + time.0);
        let (code, message) = if !is_newer {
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
        } else {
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
    const RATING: Power = Power(53_000_000);

    fn find_refusal(
        admission: &mut Admission,
        uptime_s: u64,
        sequence: u64,
        issued_at_ms: u64,
    ) -> Option<RefusalCode> {
        let now = admission.started_at + Duration::from_secs(uptime_s);
        admission
            .admit_setpoint(&build_setpoint(sequence, issued_at_ms), RATING, now, TIME)
            .err()
            .map(|refusal| refusal.code)
    }

    #[test]
    fn issued_at_must_be_recent_and_after_the_start() {
        let mut admission = Admission::new(None, Instant(0));
        for (uptime_s, issued_at_ms, is_accepted) in [
            (1, 998_999, false),
            (1, 999_000, true),
            (100, 997_999, false),
            (100, 998_000, true),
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
    fn long_lifetime_and_power_far_beyond_the_rating_are_refused() {
        for (lifetime_ms, power_w, expected_code) in [
            (30_000, -530_000_000, None),
            (30_001, 0, Some(RefusalCode::InvalidRequest)),
            (30_000, -530_000_001, Some(RefusalCode::ExceedsRating)),
            (30_000, 180_000_000_000, Some(RefusalCode::ExceedsRating)),
            (30_000, i64::MIN, Some(RefusalCode::ExceedsRating)),
        ] {
            let setpoint = Setpoint {
                lifetime_ms,
                power: Power(power_w),
                ..build_setpoint(1, TIME.0)
            };
            let mut admission = Admission::new(None, Instant(0));
            let outcome = admission.admit_setpoint(&setpoint, RATING, Instant(0), TIME);
            assert_eq!(outcome.err().map(|refusal| refusal.code), expected_code);
        }
    }

    #[test]
    fn stop_refuses_every_setpoint_and_its_release_must_follow_them() {
        let parameters = build_manifest(0).parameters;
        let mut admission = Admission::new(None, Instant(0));
        admission.update_watermark(Some(&build_setpoint(9, 0)), &parameters, TIME);
        admission.stop.is_stopped = true;
        assert_eq!(
            [9, 10].map(|sequence| admission.admit_release(sequence).is_ok()),
            [false, true]
        );
        for (sequence, is_stopped, expected) in [
            (0, true, Some(RefusalCode::Stopped)),
            (10, false, None),
            (30, false, Some(RefusalCode::StaleSequence)),
        ] {
            admission.stop = StopState {
                sequence,
                is_stopped,
            };
            assert_eq!(find_refusal(&mut admission, 0, 20, TIME.0), expected);
        }
    }

    #[test]
    fn stored_watermark_keeps_the_date_of_its_command() {
        let parameters = build_manifest(0).parameters;
        let mut admission = Admission::new(None, Instant(0));
        for (sequence, issued_at_ms) in [(9_000, 500), (9_001, 700)] {
            let setpoint = build_setpoint(sequence, issued_at_ms);
            admission.update_watermark(Some(&setpoint), &parameters, TIME);
        }
        let mut stored = serde_json::to_value(admission.watermark).unwrap();
        let restore_date = |stored: &serde_json::Value, time| {
            let watermark = serde_json::from_value(stored.clone()).unwrap();
            let mut admission = Admission::new(Some(watermark), Instant(0));
            admission.update_watermark(None, &parameters, time);
            admission.get_highest_sequence_time()
        };
        assert_eq!(restore_date(&stored, TIME), Some(FleetTime(500)));
        assert_eq!(restore_date(&stored, FleetTime(499)), None);
        // Earlier releases stored no date.
        stored.as_object_mut().unwrap().remove("given_at");
        assert_eq!(restore_date(&stored, TIME), None);
    }

    #[test]
    fn restart_confirms_no_setpoint_that_a_removed_key_has_given_without_a_majority() {
        for (is_confirmed, expected) in [(false, None), (true, Some(RefusalCode::StaleSequence))] {
            let mut parameters = build_manifest(0).parameters;
            let mut admission = Admission::new(None, Instant(0));
            admission.update_watermark(Some(&build_setpoint(5_000, 0)), &parameters, TIME);
            admission.confirmed_watermark = admission.watermark;
            admission.update_watermark(Some(&build_setpoint(9_000, 0)), &parameters, TIME);
            if is_confirmed {
                admission.confirmed_watermark = admission.watermark;
            }
            for _ in 0..2 {
                admission = Admission::new(admission.build_stored_watermark(), Instant(0));
            }
            parameters.operator_keys.clear();
            admission.update_watermark(None, &parameters, TIME);
            let stale = find_refusal(&mut admission, 0, 5_000, TIME.0);
            assert_eq!(stale, Some(RefusalCode::StaleSequence));
            assert_eq!(find_refusal(&mut admission, 0, 5_001, TIME.0), expected);
        }
    }

    #[test]
    fn the_watermark_only_rises() {
        let parameters = build_manifest(0).parameters;
        let mut admission = Admission::new(None, Instant(0));
        admission.update_watermark(Some(&build_setpoint(9, 0)), &parameters, TIME);
        admission.update_watermark(Some(&build_setpoint(3, 0)), &parameters, TIME);
        assert_eq!(
            find_refusal(&mut admission, 0, 9, TIME.0),
            Some(RefusalCode::StaleSequence)
        );
        assert_eq!(
            find_refusal(&mut admission, 0, u64::MAX, TIME.0),
            Some(RefusalCode::InvalidRequest)
        );
    }

    #[test]
    fn removal_of_a_key_frees_the_sequences_ahead_of_the_fleet_time_and_no_superseded_hold() {
        let time_us = TIME.0 * 1000;
        for (stop_sequence, removed_sequence, lowest_accepted_sequence) in [
            (0, time_us - 500, time_us - 499),
            (0, time_us * 9, time_us + 1),
            (time_us * 2, time_us * 2 + 3_000, time_us * 2 + 3_001),
        ] {
            let mut parameters = build_manifest(0).parameters;
            let mut admission = Admission::new(None, Instant(0));
            admission.stop.sequence = stop_sequence;
            admission.update_watermark(
                Some(&build_setpoint(removed_sequence, 0)),
                &parameters,
                TIME,
            );
            admission.confirmed_watermark = admission.watermark;
            parameters.operator_keys.clear();
            admission.update_watermark(None, &parameters, TIME);
            let refusals = [lowest_accepted_sequence - 1, lowest_accepted_sequence]
                .map(|sequence| find_refusal(&mut admission, 0, sequence, TIME.0));
            assert_eq!(refusals, [Some(RefusalCode::StaleSequence), None]);
        }
    }

    #[test]
    fn highest_sequence_has_the_time_of_its_command_and_not_of_a_renewal() {
        let parameters = build_manifest(0).parameters;
        let mut admission = Admission::new(None, Instant(0));
        for (sequence, issued_at_ms, expected_ms) in [
            (5_000, 10, 10),
            (5_001, 20, 10),
            (6_000, 30, 30),
            (9_000, TIME.0 * 2, TIME.0),
        ] {
            admission.update_watermark(
                Some(&build_setpoint(sequence, issued_at_ms)),
                &parameters,
                TIME,
            );
            assert_eq!(
                admission.get_highest_sequence_time(),
                Some(FleetTime(expected_ms))
            );
        }
    }

    #[test]
    fn setpoint_of_a_removed_key_at_an_isolated_gateway_supersedes_no_hold() {
        let mut parameters = build_manifest(0).parameters;
        let mut admission = Admission::new(None, Instant(0));
        admission.update_watermark(Some(&build_setpoint(9, 0)), &parameters, TIME);
        parameters.operator_keys.clear();
        admission.update_watermark(None, &parameters, TIME);
        assert_eq!(find_refusal(&mut admission, 0, 5, TIME.0), None);
    }

    #[test]
    fn older_setpoint_with_a_higher_sequence_loses_while_sequences_are_ahead() {
        let (parameters, sequence) = (build_manifest(0).parameters, TIME.0 * 2_000);
        let mut admission = Admission::new(None, Instant(0));
        admission.update_watermark(
            Some(&build_setpoint(sequence, TIME.0 - 300)),
            &parameters,
            TIME,
        );
        let refusals = [700, 400]
            .map(|age_ms| find_refusal(&mut admission, 9, sequence + 500, TIME.0 - age_ms));
        assert_eq!(refusals, [Some(RefusalCode::StaleSequence), None]);
    }

    #[test]
    fn only_admitted_setpoints_count_toward_the_rate() {
        let mut admission = Admission::new(None, Instant(0));
        let mut count_admitted = |uptime_s, sequence| {
            (0..300)
                .filter(|_| find_refusal(&mut admission, uptime_s, sequence, TIME.0).is_none())
                .count()
        };
        assert_eq!(count_admitted(0, 0), 0);
        assert_eq!(count_admitted(0, 1), 100);
        assert_eq!(count_admitted(1, 1), 100);
    }

    /// A known issue: nodes discard a removed key's setpoint, so the returning gateway never learns its sequence.
    #[test]
    #[should_panic(expected = "left: [Some(StaleSequence), None]")]
    fn gateway_that_has_missed_the_setpoint_of_a_removed_key_refuses_the_superseded_hold() {
        let refusals = [true, false].map(|has_received_setpoint| {
            let mut parameters = build_manifest(0).parameters;
            let mut admission = Admission::new(None, Instant(0));
            admission.update_watermark(Some(&build_setpoint(5_000, 0)), &parameters, TIME);
            let newer = has_received_setpoint.then(|| build_setpoint(9_000, 0));
            admission.update_watermark(newer.as_ref(), &parameters, TIME);
            admission.confirmed_watermark = admission.watermark;
            parameters.operator_keys.clear();
            admission.update_watermark(None, &parameters, TIME);
            find_refusal(&mut admission, 0, 5_001, TIME.0)
        });
        assert_eq!(refusals, [Some(RefusalCode::StaleSequence); 2]);
    }
}
