//! Keeps a setpoint that was delayed on one connection from overriding a newer one of another. It has no I/O.

use super::TICK_PERIOD;
use nexbridge_commands::CONCURRENCY_WINDOW_MS;
use nexbridge_types::Instant;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

/// A master has processed a frame this long after it was sent, unless the connection has stalled.
pub(super) const MAX_FRAME_DELAY: Duration = Duration::from_secs(1);
/// Some masters truncate their tags to this.
const COARSE_RESOLUTION_MS: i64 = 1_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct TimeTag {
    /// On the master's clock.
    pub time_ms: i64,
    /// The same time on the station's clock, but not after the command's arrival.
    pub given_at: Instant,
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
    /// N(R) shows it.
    pub fn estimate_given_at(&self) -> Instant {
        let window = Duration::from_millis(CONCURRENCY_WINDOW_MS);
        let Some(stalled_since) =
            (self.unacknowledged_since).filter(|time| *time + MAX_FRAME_DELAY < self.received_at)
        else {
            return self.received_at;
        };
        let earliest = self.acknowledged_until.unwrap_or(stalled_since);
        let latest = stalled_since + MAX_FRAME_DELAY;
        match self.tag {
            // A current tag shows that the stall was in the direction to the master.
            Some(tag) if self.received_at - tag.given_at <= window => tag.given_at,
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

    /// A known issue: a stall of 0.6 s looks like a clock that is 0.6 s slow.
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

    /// A known issue: the setpoint is sent at 6 s, and the master's clock is 4 s fast.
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
