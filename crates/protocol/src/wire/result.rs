//! The totals of an epoch.

use nexbridge_dispatch::{FleetTotals, LANE_COUNT, LaneUnit, Topic};
use nexbridge_types::GatewaySet;
use nexbridge_types::service::TotalsSource;
use serde::{Deserialize, Serialize};

/// The totals of a finished epoch of the same term as the announcement that carries them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EpochResult {
    pub sequence: u32,
    pub gateways: GatewaySet,
    /// The sum of a random number per site, so two results with equal ones count the same sites.
    #[serde(with = "postcard::fixint::le")]
    pub membership_digest: i32,
    /// Whether it counts every site of its epoch's basis.
    pub keeps_basis: bool,
    /// Whether it counts more sites than that basis.
    pub has_gained_sites: bool,
    /// That of the summed curve. All other totals are gathered.
    pub source: TotalsSource,
    #[serde(with = "fixed_length_totals")]
    pub totals: FleetTotals,
}

/// The length of a variable-length integer would show a wiretap the magnitude of each total.
mod fixed_length_totals {
    use super::*;
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(totals: &FleetTotals, output: S) -> Result<S::Ok, S::Error> {
        let words = totals.lanes.map(i32::to_le_bytes);
        (totals.unit.exponent, totals.topic, words.as_flattened()).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<FleetTotals, D::Error> {
        let (exponent, topic, bytes) = <(u8, Topic, &[u8])>::deserialize(input)?;
        let words: &[[u8; 4]; LANE_COUNT] = (bytes.as_chunks().0.first_chunk())
            .ok_or_else(|| D::Error::invalid_length(bytes.len(), &"LANE_COUNT lanes"))?;
        Ok(FleetTotals {
            lanes: words.map(i32::from_le_bytes),
            unit: LaneUnit { exponent },
            topic,
        })
    }
}
