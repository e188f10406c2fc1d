//! SunSpec data types over 16-bit registers.

use super::points::{UNIMPLEMENTED_SIGNED, UNIMPLEMENTED_UNSIGNED};
use nexbridge_types::Power;
use std::ops::Range;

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

/// A model's registers, starting at its id. Getters return `None` for "not implemented".
#[derive(Clone, Copy)]
pub struct Registers<'a>(pub &'a [u16]);

impl Registers<'_> {
    fn get_bits(self, offset: usize, register_count: usize) -> Option<u64> {
        let registers = self.0.get(offset..offset + register_count)?;
        Some(
            registers
                .iter()
                .fold(0, |bits, &register| bits << 16 | u64::from(register)),
        )
    }

    pub fn get_u16(self, offset: usize) -> Option<u16> {
        self.0
            .get(offset)
            .copied()
            .filter(|&value| value != UNIMPLEMENTED_UNSIGNED)
    }

    pub fn get_i16(self, offset: usize) -> Option<i16> {
        self.0
            .get(offset)
            .filter(|&&value| value != UNIMPLEMENTED_SIGNED)
            .map(|value| value.cast_signed())
    }

    pub fn get_u32(self, offset: usize) -> Option<u32> {
        self.get_bits(offset, 2)
            .map(|bits| bits as u32)
            .filter(|&value| value != u32::MAX)
    }

    pub fn get_i32(self, offset: usize) -> Option<i32> {
        self.get_bits(offset, 2)
            .map(|bits| bits as i32)
            .filter(|&value| value != i32::MIN)
    }

    pub fn get_u64(self, offset: usize) -> Option<u64> {
        self.get_bits(offset, 4).filter(|&value| value != u64::MAX)
    }

    pub fn get_scale_factor(self, offset: usize) -> Option<ScaleFactor> {
        self.get_i16(offset)
            .filter(|exponent| (-10..=10).contains(exponent))
            .map(ScaleFactor)
    }

    /// The text up to the first NUL, without control characters.
    pub fn get_string(self, range: Range<usize>) -> String {
        let registers = self.0.get(range).unwrap_or_default().iter();
        let bytes: Vec<u8> = registers
            .flat_map(|value| value.to_be_bytes())
            .take_while(|&byte| byte != 0)
            .collect();
        String::from_utf8_lossy(&bytes)
            .trim()
            .replace(char::is_control, "\u{fffd}")
    }
}
