//! The range to which a battery's power is clipped, although its device reports no such limit.
//!
//! A limit that is found in one direction is presumed in the other, where a probe can lift it at little
//! cost, whereas finding it later would leave the fleet short for seconds.

use crate::limits::PowerRange;
use nexbridge_types::{Nameplate, Power};

/// The mean over the readings at a limit follows at least this share of each.
const MIN_READING_WEIGHT: f64 = 1.0 / 64.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Direction {
    Charge,
    Discharge,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Charge, Self::Discharge];

    pub fn from_sign(value: f64) -> Self {
        if value < 0.0 {
            Self::Charge
        } else {
            Self::Discharge
        }
    }

    pub fn get_sign(self) -> f64 {
        match self {
            Self::Charge => -1.0,
            Self::Discharge => 1.0,
        }
    }

    pub fn reverse(self) -> Self {
        Self::from_sign(-self.get_sign())
    }
}

/// Powers are positive in the limit's direction.
#[derive(Clone, Copy)]
struct Limit {
    /// The reading that showed the limit. Probes start from it, so that they do not follow a falling mean.
    first: f64,
    mean: f64,
    reading_count: f64,
    is_presumed: bool,
}

impl Limit {
    fn new(power: f64) -> Self {
        Self {
            first: power,
            mean: power,
            reading_count: 1.0,
            is_presumed: false,
        }
    }
}

/// Each array is indexed by [`Direction`].
pub(super) struct LimitEstimator {
    ratings: [f64; 2],
    /// What commissioning found. It applies again when a lower limit is lifted.
    commissioned: [f64; 2],
    limits: [Limit; 2],
    is_stuck: bool,
}

impl LimitEstimator {
    pub fn new(nameplate: &Nameplate, commissioned: [Option<Power>; 2]) -> Self {
        let commissioned =
            commissioned.map(|limit| limit.map_or(f64::INFINITY, |power| (power.0 as f64).abs()));
        Self {
            ratings: [nameplate.max_charge, nameplate.max_discharge].map(|power| power.0 as f64),
            commissioned,
            limits: commissioned.map(Limit::new),
            is_stuck: false,
        }
    }

    pub fn get_range(&self) -> PowerRange {
        PowerRange {
            lowest: -self.limits[0].mean,
            highest: self.limits[1].mean,
        }
    }

    /// Returns the readings for the powers `unlimited`. A device may or may not clip them at its ratings.
    pub fn predict_readings(&self, unlimited: PowerRange) -> PowerRange {
        let ratings = PowerRange {
            lowest: -self.ratings[0],
            highest: self.ratings[1],
        };
        (self.get_range()).clamp_range(unlimited.join(ratings.clamp_range(unlimited)))
    }

    /// Returns the rating, or a lower limit.
    pub fn get_max_magnitude(&self, direction: Direction) -> f64 {
        self.ratings[direction as usize].min(self.limits[direction as usize].mean)
    }

    /// Whether `power` is within `margin` of the rating or of a lower limit. A smaller setpoint may then
    /// yield the same power, because a gain above the estimate is clipped.
    pub fn is_saturated(&self, power: f64, margin: f64) -> bool {
        let limit = self.get_max_magnitude(Direction::from_sign(power));
        limit > margin && (power.abs() - limit).abs() <= margin
    }

    /// Whether the range is a single power, which the setpoint does not affect.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// Returns the magnitude at which the limit was found. A stuck battery has none.
    pub fn get_limit(&self, direction: Direction) -> Option<Power> {
        let power = self.limits[direction as usize].first;
        (power.is_finite() && !self.is_stuck).then_some(Power(power as i64))
    }

    pub fn restore_limit(&mut self, direction: Direction, limit: Power) {
        self.limits[direction as usize] = Limit::new((limit.0 as f64).abs());
    }

    /// Takes a `power` that a larger setpoint in `direction` does not increase. Within `margin` of 0 W or
    /// beyond it, no derate explains that.
    pub fn learn_limit(&mut self, direction: Direction, power: f64, margin: f64) {
        let (index, other_index) = (direction as usize, direction.reverse() as usize);
        let magnitude = direction.get_sign() * power;
        self.is_stuck |= magnitude <= margin;
        let ratio = self.ratings[other_index] / self.ratings[index];
        let presumed = if self.is_stuck {
            -magnitude
        } else {
            magnitude * ratio
        };
        self.limits[index] = Limit::new(magnitude);
        let other = self.limits[other_index];
        let bound = if other.is_presumed {
            self.commissioned[other_index]
        } else {
            other.mean
        };
        if self.is_stuck || presumed < bound && ratio > 0.0 {
            self.limits[other_index] = Limit {
                is_presumed: true,
                ..Limit::new(presumed)
            };
        }
    }

    /// Takes a reading at the limit.
    pub fn average_limit(&mut self, direction: Direction, power: f64) {
        for each in Direction::ALL
            .into_iter()
            .filter(|each| self.is_stuck || *each == direction)
        {
            let limit = &mut self.limits[each as usize];
            limit.reading_count += 1.0;
            let weight = limit.reading_count.recip().max(MIN_READING_WEIGHT);
            limit.mean += weight * (each.get_sign() * power - limit.mean);
            limit.is_presumed &= self.is_stuck;
        }
    }

    /// Takes a reading beyond the limit. Unless the limit was only presumed, its cause has ended, in the
    /// other direction too.
    pub fn lift_limit(&mut self, direction: Direction, margin: f64) {
        let is_presumed = self.limits[direction as usize].is_presumed;
        for each in Direction::ALL {
            let (limit, commissioned) = (
                &mut self.limits[each as usize],
                self.commissioned[each as usize],
            );
            let is_temporary = limit.first < commissioned - margin || self.is_stuck;
            if is_temporary && (each == direction || !is_presumed) {
                *limit = Limit::new(commissioned);
            } else if each == direction {
                *limit = Limit::new(f64::INFINITY);
            } else if self.is_stuck {
                *limit = Limit::new(0.0);
            }
        }
        self.is_stuck = false;
    }
}
