//! The times and the holds of an announced lease. Most depend on charge levels, so all have a fixed length.

use super::announcement::EpochResult;
use nexbridge_dispatch::{HOLD_COUNT, Hold, INSTANT_MARGIN, LeaseTimes};
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::{Instant, Power};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A duration, rounded to the nearest millisecond. It saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milliseconds(#[serde(with = "postcard::fixint::le")] pub u16);

impl From<Duration> for Milliseconds {
    fn from(duration: Duration) -> Self {
        Self(u16::try_from((duration.as_micros() + 500) / 1_000).unwrap_or(u16::MAX))
    }
}

impl From<Milliseconds> for Duration {
    fn from(count: Milliseconds) -> Self {
        Self::from_millis(count.0.into())
    }
}

/// A power in W that needs only a small relative error.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CoarsePower(f32);

impl From<Power> for CoarsePower {
    fn from(power: Power) -> Self {
        Self(power.0 as f32)
    }
}

impl From<CoarsePower> for Power {
    fn from(power: CoarsePower) -> Self {
        Self(power.0 as i64).clamp(-MAX_SETPOINT_POWER, MAX_SETPOINT_POWER)
    }
}

/// As [`Hold`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct AnnouncedHold {
    pub id: u8,
    pub lowest_power: CoarsePower,
    pub highest_power: CoarsePower,
    pub command: CoarsePower,
    pub earliest_end: Milliseconds,
    pub latest_end: Milliseconds,
}

/// The fields are those of [`LeaseTimes`]. Instants count from the start of the announced epoch.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct AnnouncedTimes {
    pub start: Milliseconds,
    pub ramp_duration: Milliseconds,
    pub end: Milliseconds,
    pub final_ramp_duration: Milliseconds,
    pub renewal_at: Milliseconds,
    /// The steps per period.
    pub step_count: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AnnouncedLease {
    pub result: EpochResult,
    pub times: AnnouncedTimes,
    pub holds: [AnnouncedHold; HOLD_COUNT],
}

impl AnnouncedLease {
    /// `times.renewal_at` must not precede `announced_at`.
    pub(crate) fn new(
        announced_at: Instant,
        period: Duration,
        result: EpochResult,
        times: LeaseTimes,
        holds: [Hold; HOLD_COUNT],
    ) -> Self {
        let encode_time = |time: Instant| Milliseconds::from(time - announced_at);
        Self {
            result,
            times: AnnouncedTimes {
                start: encode_time(times.start),
                ramp_duration: times.ramp_duration.into(),
                end: encode_time(times.end),
                final_ramp_duration: times.final_ramp_duration.into(),
                renewal_at: encode_time(times.renewal_at),
                step_count: period.div_duration_f64(times.step_interval).round() as u8,
            },
            holds: holds.map(|hold| AnnouncedHold {
                id: hold.id,
                lowest_power: hold.lowest_power.into(),
                highest_power: hold.highest_power.into(),
                command: hold.command.into(),
                earliest_end: encode_time(hold.earliest_end),
                latest_end: encode_time(hold.latest_end),
            }),
        }
    }

    pub fn decode_times(&self, announced_at: Instant, period: Duration) -> LeaseTimes {
        let times = self.times;
        LeaseTimes {
            start: announced_at + times.start.into(),
            ramp_duration: times.ramp_duration.into(),
            end: announced_at + times.end.into(),
            final_ramp_duration: times.final_ramp_duration.into(),
            renewal_at: announced_at + times.renewal_at.into(),
            step_interval: (period / times.step_count.max(1).into()).max(INSTANT_MARGIN),
        }
    }

    pub fn decode_holds(&self, announced_at: Instant) -> [Hold; HOLD_COUNT] {
        self.holds.map(|hold| Hold {
            id: hold.id,
            lowest_power: hold.lowest_power.into(),
            highest_power: hold.highest_power.into(),
            command: hold.command.into(),
            earliest_end: announced_at + hold.earliest_end.into(),
            latest_end: announced_at + hold.latest_end.into(),
        })
    }
}
