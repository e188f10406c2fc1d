//! The times and the holds of an announced lease. Most depend on charge levels, so all have a fixed length.

use super::result::EpochResult;
use nexbridge_dispatch::{HOLD_COUNT, Hold, INSTANT_MARGIN, LeaseTimes, RampDown};
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::{Instant, Power};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const RAMP_DOWN_UNIT: Duration = Duration::from_millis(100);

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

/// The milliseconds from an announcement to an instant, which may precede it. It saturates.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TimeOffset(#[serde(with = "postcard::fixint::le")] i16);

impl TimeOffset {
    fn new(announced_at: Instant, time: Instant) -> Self {
        Self(((time.0 as f64 - announced_at.0 as f64) / 1e3).round() as i16)
    }

    fn to_instant(self, announced_at: Instant) -> Instant {
        Instant((announced_at.0).saturating_add_signed(i64::from(self.0) * 1_000))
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
    pub earliest_end: TimeOffset,
    pub latest_end: TimeOffset,
    /// In units of 1 / 255.
    pub ramp_down_share: u8,
    /// In units of [`RAMP_DOWN_UNIT`].
    pub ramp_down_duration: u8,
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
    /// The `command` of the newest hold, at which a site that the lease omits computes its part.
    pub held_command: CoarsePower,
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
            held_command: holds[0].command.into(),
            holds: holds.map(|hold| AnnouncedHold {
                id: hold.id,
                lowest_power: hold.lowest_power.into(),
                highest_power: hold.highest_power.into(),
                ramp_down_share: (hold.ramp_down.share * f64::from(u8::MAX)).round() as u8,
                ramp_down_duration: (hold.ramp_down.duration)
                    .div_duration_f64(RAMP_DOWN_UNIT)
                    .round() as u8,
                earliest_end: TimeOffset::new(announced_at, hold.earliest_end),
                latest_end: TimeOffset::new(announced_at, hold.latest_end),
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
            command: self.held_command.into(),
            ramp_down: RampDown {
                share: f64::from(hold.ramp_down_share) / f64::from(u8::MAX),
                duration: RAMP_DOWN_UNIT * hold.ramp_down_duration.into(),
            },
            earliest_end: hold.earliest_end.to_instant(announced_at),
            latest_end: hold.latest_end.to_instant(announced_at),
        })
    }
}
