//! Vectors of integers with wrapping arithmetic, in which sums are exact.

use std::ops::{Add, AddAssign, Sub, SubAssign};

/// The modulus of the lanes. Intermediate values may wrap; the total must fit the signed range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LaneWidth {
    Bits32,
    Bits64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mass<const N: usize>(pub [i64; N]);

impl<const N: usize> Mass<N> {
    pub const ZERO: Self = Self([0; N]);

    /// Reduces every lane to the signed range of `width`.
    pub fn wrap(self, width: LaneWidth) -> Self {
        match width {
            LaneWidth::Bits32 => Self(self.0.map(|lane| i64::from(lane as i32))),
            LaneWidth::Bits64 => self,
        }
    }

    pub(crate) fn divide(self, divisor: i64) -> Self {
        Self(self.0.map(|lane| lane / divisor))
    }
}

impl<const N: usize> Add for Mass<N> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| {
            self.0[lane].wrapping_add(other.0[lane])
        }))
    }
}

impl<const N: usize> Sub for Mass<N> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| {
            self.0[lane].wrapping_sub(other.0[lane])
        }))
    }
}

impl<const N: usize> AddAssign for Mass<N> {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl<const N: usize> SubAssign for Mass<N> {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
