//! Keeps a setpoint that was delayed on one connection from overriding a newer one of another. It has no I/O.

use crate::view::CONCURRENCY_WINDOW_MS;
use nexbridge_types::Instant;
use std::net::SocketAddr;
use std::time::Duration;

/// A master has processed a frame this long after it was sent, unless the connection has stalled.
pub(super) const MAX_FRAME_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) struct TimeTag {
    /// On the master's clock.
    pub time_ms: i64,
    /// The same time on the station's clock, but not after the command's arrival.
    pub given_at: Instant,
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
    /// Returns when the setpoint was given. It is backdated only if its N(R) shows a stall, because a tag alone
    /// may be that of a slow clock. The tag then selects a time within the bounds of the N(R).
    pub fn estimate_given_at(&self) -> Instant {
        let latest =
            (self.unacknowledged_since).map_or(self.received_at, |time| time + MAX_FRAME_DELAY);
        if latest >= self.received_at {
            return self.received_at;
        }
        let window = Duration::from_millis(CONCURRENCY_WINDOW_MS);
        match (self.tag, self.acknowledged_until) {
            // A current tag shows that the stall was in the direction to the master.
            (Some(tag), _) if self.received_at - tag.given_at <= window => tag.given_at,
            (Some(tag), Some(earliest)) => tag.given_at.max(earliest).min(latest),
            _ => latest,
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

    /// A known issue: the setpoint directly follows the frame at 6 s, which its N(R) cannot show.
    #[test]
    #[should_panic(expected = "dated over 0.2 s late")]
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
            (Some((0, 6_000)), Some(6_200), 7_200),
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
            (9_000, 6_000, Some(6_500), 7_500),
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

    /// A known issue: a stall of 0.6 s gives the same tag and N(R) as a clock that is 0.6 s slow.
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

    /// A known issue: the setpoint is sent at 6 s, and its unsynchronized master's clock is 4 s fast.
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
