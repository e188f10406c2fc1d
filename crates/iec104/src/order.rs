//! Keeps a setpoint that was delayed on one connection from overriding a newer one of another. It has no I/O.

use super::TICK_PERIOD;
use nexbridge_commands::CONCURRENCY_WINDOW_MS;
use nexbridge_types::Instant;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

/// A master has processed a frame this long after it was sent, unless the connection has stalled.
pub(super) const MAX_FRAME_DELAY: Duration = Duration::from_secs(1);
/// The clocks of a master and the station drift apart by less than 1 part in this.
const DRIFT_DIVISOR: i64 = 5_000;
/// Some masters truncate their tags to this.
const COARSE_RESOLUTION_MS: i64 = 1_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct TimeTag {
    /// On the master's clock.
    pub time_ms: i64,
    /// The same time on the station's clock, but not after the command's arrival.
    pub given_at: Instant,
    /// By how much the command was slower than the earlier ones of its connection, whatever the clock's offset.
    pub excess_delay: Duration,
}

/// Compares the time tags of one connection with their arrivals.
#[derive(Default)]
pub(super) struct DelayEstimator {
    /// The tag and the arrival of the frame with the least delay.
    reference: Option<(i64, Instant)>,
    /// Whether a command's tag has had a fraction of a second.
    has_fine_tags: bool,
    /// The arrival of the first of the newest frames whose delay is too long for the connection.
    queued_since: Option<Instant>,
}

impl DelayEstimator {
    /// Returns the excess delay of a frame with the tag `time_ms` that arrives `now`. One above `max_delay` is that
    /// of the master's queue, until a later frame shows that the master's clock has stepped back instead.
    pub fn measure_delay(&mut self, now: Instant, time_ms: i64, max_delay: Duration) -> Duration {
        self.has_fine_tags |= time_ms % COARSE_RESOLUTION_MS != 0;
        let delay = self.reference.and_then(|(reference_ms, received_at)| {
            let elapsed_ms = (now - received_at).as_millis() as i64;
            let delay_ms = reference_ms + elapsed_ms - elapsed_ms / DRIFT_DIVISOR - time_ms;
            let window_ms = CONCURRENCY_WINDOW_MS as i64;
            if !self.has_fine_tags && (0..COARSE_RESOLUTION_MS + window_ms).contains(&delay_ms) {
                return Some(Duration::ZERO);
            }
            let delay = Duration::from_millis(delay_ms.try_into().ok()?);
            let has_stepped =
                time_ms < reference_ms || self.queued_since.is_some_and(|time| now - time > delay);
            (delay <= max_delay || !has_stepped).then_some(delay)
        });
        if delay.is_none() {
            self.reference = Some((time_ms, now));
        }
        let is_queued = delay.is_some_and(|delay| delay > max_delay);
        self.queued_since = is_queued.then(|| self.queued_since.unwrap_or(now));
        delay.unwrap_or_default()
    }

    /// Takes the time of a clock synchronization, with which a master announces a step of its clock.
    pub fn record_synchronization(&mut self, now: Instant, time_ms: i64, max_delay: Duration) {
        let has_fine_tags = self.has_fine_tags;
        if self.measure_delay(now, time_ms, max_delay) > max_delay {
            (self.reference, self.queued_since) = (Some((time_ms, now)), None);
        }
        // Its resolution says nothing about that of the commands.
        self.has_fine_tags = has_fine_tags;
    }
}

/// The newest period in which the station has not read a connection.
#[derive(Default)]
pub(super) struct Pause(Range<Instant>);

impl Pause {
    /// Takes the time between two reads. Returns since when the bytes of the second may have waited.
    pub fn record_interval(&mut self, interval: Range<Instant>) -> Instant {
        let now = interval.end;
        if now - interval.start > Duration::from_millis(CONCURRENCY_WINDOW_MS) {
            self.0 = interval;
        }
        // The timer may fire before the socket is reported as readable.
        if now - self.0.end < TICK_PERIOD {
            self.0.start
        } else {
            now
        }
    }
}

/// What the station knows about when a master sent a setpoint.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    /// Identifies the connection.
    pub peer: SocketAddr,
    pub received_at: Instant,
    pub tag: Option<TimeTag>,
    /// When the station sent the oldest frame that the setpoint's N(R) does not acknowledge.
    pub unacknowledged_since: Option<Instant>,
    /// When it sent the newest frame that the N(R) acknowledges. The setpoint was sent after that.
    pub acknowledged_until: Option<Instant>,
}

impl Arrival {
    /// Returns when the setpoint was given. A tag alone may be that of a slow clock, so a delay counts only if the
    /// earlier tags or the N(R) show it.
    pub fn estimate_given_at(&self) -> Instant {
        let window = Duration::from_millis(CONCURRENCY_WINDOW_MS);
        let measured_at = (self.tag.filter(|tag| tag.excess_delay > window))
            .map(|tag| self.received_at - tag.excess_delay);
        let Some(stalled_since) =
            (self.unacknowledged_since).filter(|time| *time + MAX_FRAME_DELAY < self.received_at)
        else {
            return measured_at.unwrap_or(self.received_at);
        };
        let earliest = self.acknowledged_until.unwrap_or(stalled_since);
        let latest = stalled_since + MAX_FRAME_DELAY;
        // The earlier tags may have been delayed too.
        if let Some(time) = measured_at.filter(|time| *time <= latest) {
            return time;
        }
        match self.tag {
            // A current tag shows that the stall was in the direction to the master.
            Some(tag) if self.received_at - tag.given_at <= window => {
                measured_at.unwrap_or(tag.given_at)
            }
            Some(tag) if tag.given_at <= latest => tag.given_at.max(earliest),
            // Where the order is unknown, the setpoint is refused and overrides nothing.
            _ => earliest,
        }
    }

    /// Whether it was sent before `executed`, which arrived earlier.
    pub fn is_older_than(&self, executed: &Self) -> bool {
        if self.peer == executed.peer || self.acknowledged_until > Some(executed.received_at) {
            return false;
        }
        // Two masters may have different clocks, and one master may have synchronized only one of its
        // connections. The tags decide if both clocks give the same order.
        if let (Some(tag), Some(other)) = (self.tag, executed.tag)
            && (tag.time_ms < other.time_ms) == (tag.given_at < other.given_at)
            && (tag.time_ms % COARSE_RESOLUTION_MS != 0
                || !(1..COARSE_RESOLUTION_MS).contains(&(other.time_ms - tag.time_ms)))
        {
            return tag.time_ms < other.time_ms;
        }
        (self.unacknowledged_since)
            .is_some_and(|time| time + MAX_FRAME_DELAY < executed.received_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_arrival(
        port: u16,
        tag_ms: Option<(i64, u64)>,
        unacknowledged_ms: Option<u64>,
    ) -> Arrival {
        Arrival {
            peer: ([127, 0, 0, 1], port).into(),
            received_at: Instant(10_000_000),
            tag: tag_ms.map(|(time_ms, given_at_ms)| TimeTag {
                time_ms,
                given_at: Instant(given_at_ms * 1000),
                excess_delay: Duration::ZERO,
            }),
            acknowledged_until: None,
            unacknowledged_since: unacknowledged_ms.map(|time_ms| Instant(time_ms * 1000)),
        }
    }

    #[test]
    fn stalled_setpoint_without_a_tag_is_older_than_its_arrival() {
        let arrival = build_arrival(1, None, Some(2_000));
        assert!(
            arrival.estimate_given_at() < arrival.received_at,
            "it is dated at its arrival"
        );
    }

    #[test]
    fn stalled_setpoint_without_a_tag_is_dated_within_the_concurrency_window() {
        let arrival = Arrival {
            acknowledged_until: Some(Instant(6_000_000)),
            ..build_arrival(1, None, Some(6_500))
        };
        assert!(
            arrival.estimate_given_at() <= Instant(6_200_000),
            "it is dated over 0.2 s late"
        );
    }

    #[test]
    fn bytes_that_waited_through_a_short_pause_date_from_its_start() {
        let (mut pause, mut read_at) = (Pause::default(), Instant(1_000_000));
        let tick_ms = TICK_PERIOD.as_millis() as u64;
        for (interval_ms, expected_age_ms) in [(tick_ms, 0), (600, 600), (1, 601), (tick_ms, 0)] {
            let now = read_at + Duration::from_millis(interval_ms);
            let age = now - pause.record_interval(read_at..now);
            assert_eq!(age, Duration::from_millis(expected_age_ms));
            read_at = now;
        }
    }

    #[test]
    fn acknowledgement_of_a_later_frame_outweighs_an_earlier_tag() {
        let executed = build_arrival(1, Some((10_000, 10_000)), None);
        let arrival = Arrival {
            received_at: Instant(12_000_000),
            acknowledged_until: Some(Instant(11_000_000)),
            ..build_arrival(2, Some((9_000, 9_000)), None)
        };
        assert!(!arrival.is_older_than(&executed));
    }

    #[test]
    fn setpoint_is_backdated_only_if_its_tag_and_its_acknowledgement_agree() {
        for (tag_ms, unacknowledged_ms, expected_ms) in [
            (Some((0, 6_000)), Some(6_200), 6_200),
            (Some((0, 6_000)), None, 10_000),
            (Some((0, 10_000)), Some(6_200), 10_000),
        ] {
            let given_at = build_arrival(1, tag_ms, unacknowledged_ms).estimate_given_at();
            assert_eq!(given_at, Instant(expected_ms * 1000));
        }
    }

    #[test]
    fn tag_dates_a_setpoint_within_the_bounds_of_its_acknowledgement() {
        for (tag_ms, acknowledged_ms, unacknowledged_ms, expected_ms) in [
            (6_020, 6_000, Some(6_500), 6_020),
            (3_000, 6_000, Some(6_500), 6_000),
            (9_000, 6_000, Some(6_500), 6_000),
            (9_990, 6_000, Some(6_500), 9_990),
            (7_000, 9_600, None, 10_000),
        ] {
            let arrival = Arrival {
                acknowledged_until: Some(Instant(acknowledged_ms * 1000)),
                ..build_arrival(1, Some((0, tag_ms)), unacknowledged_ms)
            };
            assert_eq!(arrival.estimate_given_at(), Instant(expected_ms * 1000));
        }
    }

    /// The master acknowledges within `MAX_FRAME_DELAY`, and the tag is 0.6 s before the arrival at 10 s.
    fn build_arrival_with_earlier_tag() -> Arrival {
        Arrival {
            acknowledged_until: Some(Instant(9_200_000)),
            ..build_arrival(1, Some((0, 9_400)), Some(9_700))
        }
    }

    #[test]
    fn setpoint_of_a_master_with_a_slow_clock_is_dated_at_its_arrival() {
        let arrival = build_arrival_with_earlier_tag();
        assert_eq!(arrival.estimate_given_at(), arrival.received_at);
    }

    /// The connection has had a tag at 1 s. The setpoint is given at `given_at_ms`, and arrives at 10 s.
    #[test]
    fn earlier_tag_dates_a_stalled_setpoint_whatever_the_offset_of_the_master_clock() {
        for offset_ms in [-600, 0, 4_000] {
            for (given_at_ms, step_ms) in [(6_000, 0), (9_400, 0), (10_000, 0), (10_000, -3_000)] {
                let mut estimator = DelayEstimator::default();
                estimator.measure_delay(Instant(1_000_000), 1_000 + offset_ms, Duration::MAX);
                let time_ms = given_at_ms as i64 + offset_ms + step_ms;
                let mut arrival = Arrival {
                    acknowledged_until: Some(Instant((given_at_ms - 200) * 1000)),
                    ..build_arrival(
                        1,
                        Some((time_ms, time_ms.min(10_000) as u64)),
                        Some(given_at_ms + 300),
                    )
                };
                if step_ms != 0 {
                    let max_delay = Duration::from_millis(200);
                    estimator.record_synchronization(
                        Instant(9_000_000),
                        time_ms - 1_000,
                        max_delay,
                    );
                }
                let max_delay = arrival.received_at - arrival.acknowledged_until.unwrap();
                arrival.tag.as_mut().unwrap().excess_delay =
                    estimator.measure_delay(arrival.received_at, time_ms, max_delay);
                let error_us = arrival.estimate_given_at().0.abs_diff(given_at_ms * 1000);
                assert!(error_us <= 2_000, "{arrival:?}");
            }
        }
    }

    #[test]
    fn synchronization_with_milliseconds_makes_no_tag_of_whole_seconds_late() {
        let mut estimator = DelayEstimator::default();
        estimator.record_synchronization(Instant(1_250_000), 1_250, Duration::MAX);
        let delay = estimator.measure_delay(Instant(5_900_000), 5_000, Duration::from_millis(300));
        assert_eq!(delay, Duration::ZERO);
    }

    /// A known issue: a tag that falls on a whole second looks like a truncated one.
    #[test]
    #[should_panic(expected = "the stall goes unnoticed")]
    fn stalled_setpoint_on_a_whole_second_shows_its_delay() {
        let mut estimator = DelayEstimator::default();
        estimator.measure_delay(Instant(1_000_000), 1_000, Duration::MAX);
        let delay = estimator.measure_delay(Instant(5_900_000), 5_000, Duration::MAX);
        assert!(!delay.is_zero(), "the stall goes unnoticed");
    }

    /// A known issue: the first tag after a step back of 3 s has the bytes and the arrival of one that was queued for 3 s.
    #[test]
    #[should_panic(expected = "the step counts as a delay")]
    fn setpoint_after_an_unannounced_clock_step_is_dated_at_its_arrival() {
        for offset_ms in [-600, 0, 4_000] {
            let mut estimator = DelayEstimator::default();
            estimator.measure_delay(Instant(1_000_000), 1_000 + offset_ms, Duration::MAX);
            let max_delay = Duration::from_millis(200);
            let delay = estimator.measure_delay(Instant(10_000_000), 7_000 + offset_ms, max_delay);
            assert!(delay.is_zero(), "the step counts as a delay of {delay:?}");
        }
    }

    /// A known issue: without an earlier tag, a stall of 0.6 s looks like a clock that is 0.6 s slow.
    #[test]
    #[should_panic(expected = "dated over 0.2 s late")]
    fn briefly_stalled_setpoint_is_dated_within_the_concurrency_window() {
        assert!(
            build_arrival_with_earlier_tag().estimate_given_at() <= Instant(9_600_000),
            "it is dated over 0.2 s late"
        );
    }

    #[test]
    fn setpoint_of_another_connection_is_older_by_its_tag_or_its_acknowledgement() {
        let executed = build_arrival(1, Some((10_000, 10_000)), None);
        for (port, tag_ms, unacknowledged_ms, is_older) in [
            (2, Some((9_990, 9_990)), None, true),
            (2, Some((10_010, 10_010)), Some(8_000), false),
            (1, Some((8_000, 8_000)), Some(8_000), false),
            (2, Some((500, 10_010)), None, false),
            (2, Some((8_000, 10_010)), Some(8_000), true),
            (2, None, Some(8_000), true),
            (2, None, Some(9_900), false),
            (2, None, None, false),
        ] {
            let arrival = build_arrival(port, tag_ms, unacknowledged_ms);
            assert_eq!(arrival.is_older_than(&executed), is_older, "{arrival:?}");
        }
    }

    #[test]
    fn tag_with_whole_seconds_is_not_older_than_one_of_the_same_second() {
        let executed = build_arrival(1, Some((9_500, 9_500)), None);
        for (tag_ms, is_older) in [(9_000, false), (8_000, true)] {
            let arrival = build_arrival(2, Some((tag_ms, tag_ms as u64)), None);
            assert_eq!(arrival.is_older_than(&executed), is_older, "{tag_ms}");
        }
    }

    /// A known issue: the connection's first tagged setpoint is sent at 6 s, and the master's clock is 4 s fast.
    #[test]
    #[should_panic(expected = "given_at = ")]
    fn stalled_setpoint_of_a_master_with_a_fast_clock_is_dated_before_a_newer_one() {
        let arrival = Arrival {
            acknowledged_until: Some(Instant(6_000_000)),
            ..build_arrival(1, Some((10_000, 10_000)), Some(6_500))
        };
        let (given_at, newer_given_at) = (arrival.estimate_given_at(), Instant(8_000_000));
        assert!(given_at < newer_given_at, "given_at = {given_at:?}");
    }
}
