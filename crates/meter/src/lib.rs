//! Turns battery readings into metered energy, as utilities do: validate, estimate, true up.
//!
//! An increase of a register that the rating allows is billed, whatever the power register and the charge level show. While a
//! register has no such value, the integrated power is billed as an estimate, which the register's return replaces.

mod charge;
mod discrepancy;
mod estimate;
mod interpolation;
mod limits;
mod meter;
mod motion;
mod orientation;
mod register;
mod sample;
mod step;

pub use charge::{ChargeChange, ChargeMask};
pub use estimate::MAX_READING_GAP_MS;
pub use interpolation::interpolate_reading;
pub use limits::Limits;
pub use meter::{Increase, Meter, MeterFault, build_sample, has_decreased};
pub use register::TrueUp;
pub use sample::{MaskedCharge, Orientation, RegisterState, Registers, Sample};
