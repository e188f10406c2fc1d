//! The three clocks: a local one for timeouts, the mesh time for commands, and UTC for settlement and records.

use serde::{Deserialize, Serialize};
use std::ops::{Add, AddAssign, Range, Sub};
use std::time::Duration;

/// Microseconds on a monotonic clock with an arbitrary origin. Never stored, and only its low bits are sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// Saturates at the origin.
impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros() as u64))
    }
}

/// Saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Milliseconds since the Unix epoch: the mesh time plus the offset of the fleet's anchor.
///
/// No step of a wall clock affects it, but a new anchor does, so it orders and expires no command.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FleetTime(pub u64);

impl FleetTime {
    /// The years 2025 to 2499. A wall clock outside them has never been set.
    pub const PLAUSIBLE_RANGE: Range<Self> = Self(1_735_689_600_000)..Self(16_725_225_600_000);
}

/// Milliseconds on the clock that gateways sign and every node extrapolates. It has no relation to UTC.
///
/// Its high bits are the *era*, within which it never steps. A later era starts after a blackout.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MeshTime(pub u64);

impl MeshTime {
    /// 8.7 years. A time that lasts longer runs on into the next era.
    pub const ERA_LENGTH_MS: u64 = 1 << 38;
    /// The era of every time that no gateway majority has started. It exceeds all of UTC until the year 2527.
    pub const PROVISIONAL_ERA: u64 = 64;
    /// Keeps a rank below 2^63.
    pub const ERA_LIMIT: u64 = 1 << 15;
    pub const RANKS_PER_MS: u64 = 1_000;

    pub const fn from_era(era: u64) -> Self {
        Self(era * Self::ERA_LENGTH_MS)
    }

    /// Returns the time at which the command with `rank` was given.
    pub fn from_rank(rank: u64) -> Self {
        Self(rank / Self::RANKS_PER_MS)
    }

    /// Returns the lowest rank of a command that is given at this time.
    pub fn to_rank(self) -> u64 {
        self.0.saturating_mul(Self::RANKS_PER_MS)
    }

    pub fn get_era(self) -> u64 {
        self.0 / Self::ERA_LENGTH_MS
    }

    /// Whether a gateway majority has started its era.
    pub fn is_established(self) -> bool {
        self.get_era() > Self::PROVISIONAL_ERA
    }
}
