//! The encodings of a header. At the first level, they equal those of the releases without levels.

use super::{Header, PeriodTotals};
use crate::{FleetId, Interval, Period, Price};
use nexbridge_types::{Level, SUPPORTED_LEVELS};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct BinaryHeader {
    fleet_id: FleetId,
    interval: Interval,
    period: Period,
    /// Bit 0 is `is_period_end`, and the others count the levels above the first.
    flags: u8,
    energy_price: Price,
    throughput_price: Price,
    #[serde(with = "postcard::fixint::le")]
    share_index: i64,
    #[serde(with = "postcard::fixint::le")]
    throughput_index: i64,
    weight_revision: u64,
    next_weight_revision: u64,
    total_weight_kwh: u64,
    totals: PeriodTotals,
}

pub(super) fn is_first_level(level: &Level) -> bool {
    *level == Level::FIRST
}

impl From<&Header> for BinaryHeader {
    fn from(header: &Header) -> Self {
        Self {
            flags: (header.level.0 - Level::FIRST.0) << 1 | u8::from(header.is_period_end),
            fleet_id: header.fleet_id,
            interval: header.interval,
            period: header.period,
            energy_price: header.energy_price,
            throughput_price: header.throughput_price,
            share_index: header.share_index,
            throughput_index: header.throughput_index,
            weight_revision: header.weight_revision,
            next_weight_revision: header.next_weight_revision,
            total_weight_kwh: header.total_weight_kwh,
            totals: header.totals,
        }
    }
}

impl From<BinaryHeader> for Header {
    fn from(binary: BinaryHeader) -> Self {
        Self {
            level: Level(Level::FIRST.0 + (binary.flags >> 1)),
            is_period_end: binary.flags & 1 != 0,
            fleet_id: binary.fleet_id,
            interval: binary.interval,
            period: binary.period,
            energy_price: binary.energy_price,
            throughput_price: binary.throughput_price,
            share_index: binary.share_index,
            throughput_index: binary.throughput_index,
            weight_revision: binary.weight_revision,
            next_weight_revision: binary.next_weight_revision,
            total_weight_kwh: binary.total_weight_kwh,
            totals: binary.totals,
        }
    }
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // `remote = "Self"` makes the derived implementation an inherent function.
            return Self::serialize(self, serializer);
        }
        BinaryHeader::from(self).serialize(serializer)
    }
}

/// Refuses a later level, whose header may have another meaning.
impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let header = if deserializer.is_human_readable() {
            Self::deserialize(deserializer)?
        } else {
            BinaryHeader::deserialize(deserializer)?.into()
        };
        if !(Level::FIRST..=SUPPORTED_LEVELS.highest).contains(&header.level) {
            return Err(D::Error::custom(format_args!(
                "the header has protocol level {}, but this release supports only up to level {}",
                header.level, SUPPORTED_LEVELS.highest
            )));
        }
        Ok(header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn header_of_a_later_level_is_refused() {
        for is_period_end in [false, true] {
            let mut header = Header {
                is_period_end,
                level: SUPPORTED_LEVELS.highest,
                ..Header::default()
            };
            assert_eq!(decode(&encode(&header)), Some(header));
            header.level.0 += 1;
            assert_eq!(decode::<Header>(&encode(&header)), None);
        }
    }
}
