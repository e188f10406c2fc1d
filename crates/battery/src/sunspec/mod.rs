//! The SunSpec conventions: named points, scale factors and the chain of models.

pub(crate) mod discovery;
pub(crate) mod points;

pub use crate::Measurement;
use nexbridge_types::Power;

/// A decimal exponent from -10 to 10: a point's value is its register times 10 to this power.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScaleFactor(pub i16);

impl ScaleFactor {
    /// The smallest non-negative scale factor at which `max_value` is at most `max_register`.
    pub fn fit(max_value: i64, max_register: i64) -> Self {
        let is_sufficient =
            |exponent: &i16| max_value <= max_register * 10_i64.pow(*exponent as u32);
        Self((0..10).find(is_sufficient).unwrap_or(10))
    }

    /// Multiplies by 10 to the power `exponent`, with exactly representable operands only.
    fn shift_decimal(value: f64, exponent: i16) -> f64 {
        let factor = 10_i64.pow(exponent.unsigned_abs().into()) as f64;
        if exponent < 0 {
            value / factor
        } else {
            value * factor
        }
    }

    pub fn decode(self, register: f64) -> f64 {
        Self::shift_decimal(register, self.0)
    }

    /// The step of a register in watts, rounded up to a whole watt.
    pub fn get_power_step(self) -> Power {
        Power(self.decode(1.0).ceil() as i64)
    }

    /// The register value, not rounded.
    pub fn encode(self, value: f64) -> f64 {
        Self::shift_decimal(value, -self.0)
    }

    /// The nearest value that a register can hold.
    pub fn quantize(self, value: f64) -> f64 {
        self.decode(self.encode(value).round())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Model {
    pub id: u16,
    /// The address of the id register.
    pub address: u16,
    /// It includes the id and length registers.
    pub register_count: u16,
}
