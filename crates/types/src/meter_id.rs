//! Names the origin of energy counts, because only counts of one meter may be subtracted.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MeterSource {
    /// Any meter: releases before 0.3.0 stored no id.
    #[default]
    Unknown,
    /// The battery has never answered.
    Absent,
    /// The driver integrates the power of a device without energy registers.
    Integrator,
    Registers,
}

/// Its encoding has a constant length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeterId {
    pub source: MeterSource,
    layout_hash: [u8; 4],
    /// Zero if the device reports no serial number.
    serial_hash: [u8; 4],
}

impl From<MeterSource> for MeterId {
    fn from(source: MeterSource) -> Self {
        Self {
            source,
            ..Self::default()
        }
    }
}

impl MeterId {
    /// `layout` describes which registers are read and how. `serial_number` may be empty.
    pub fn from_registers(layout: &str, serial_number: &str) -> Self {
        let [layout_hash, serial_hash] = [layout, serial_number].map(|text| {
            let hash = blake3::hash(text.as_bytes());
            std::array::from_fn(|index| hash.as_bytes()[index] * u8::from(!text.is_empty()))
        });
        Self {
            source: MeterSource::Registers,
            layout_hash,
            serial_hash,
        }
    }

    fn has_serial_number(self) -> bool {
        self.serial_hash != [0; 4]
    }

    /// Whether both are read from the same registers in the same way.
    pub fn has_same_layout(self, other: Self) -> bool {
        (self.source, self.layout_hash) == (other.source, other.layout_hash)
    }

    /// Returns whether both name one meter, or `None` if that is unknown.
    pub fn compare_meters(self, other: Self) -> Option<bool> {
        let sources = [self.source, other.source];
        if sources.contains(&MeterSource::Unknown) && !sources.contains(&MeterSource::Absent) {
            return None;
        }
        if !self.has_same_layout(other) {
            return Some(false);
        }
        (self.has_serial_number() && other.has_serial_number()).then_some(self == other)
    }
}
