//! The parts of an export that both ledger versions produce.

use crate::money::{PICOS_PER_NANO, divide_rounding};
use nexbridge_settlement::{Amount, Interval};
use nexbridge_types::NodeId;
use serde::{Serialize, Serializer};

/// Writes milliwatt-hours as watt-hours with up to three decimals, exactly below a terawatt-hour.
pub(crate) fn serialize_as_wh<S: Serializer>(mwh: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    if mwh % Amount::MWH_PER_WH == 0 {
        serializer.serialize_i64(mwh / Amount::MWH_PER_WH)
    } else {
        serializer.serialize_f64(*mwh as f64 / Amount::MWH_PER_WH as f64)
    }
}

pub(crate) fn serialize_as_nanos<S: Serializer>(
    picos: &i128,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_i128(divide_rounding(*picos, PICOS_PER_NANO))
}

/// The saved records of each interval that has a statement or a record.
pub type SavedAmounts = Vec<(Interval, Vec<Amount>)>;

#[derive(Debug, Serialize)]
pub struct IntervalRow {
    pub site_id: NodeId,
    pub interval: Interval,
    pub start_time: String,
    #[serde(rename = "metered_wh", serialize_with = "serialize_as_wh")]
    pub metered_mwh: i64,
    #[serde(rename = "fair_share_wh", serialize_with = "serialize_as_wh")]
    pub fair_share_mwh: i64,
    #[serde(rename = "saved_wh", serialize_with = "serialize_as_wh")]
    pub saved_mwh: i64,
    #[serde(rename = "pending_wh", serialize_with = "serialize_as_wh")]
    pub pending_mwh: i64,
    /// The balance after this interval's records.
    #[serde(rename = "carried_wh", serialize_with = "serialize_as_wh")]
    pub carried_mwh: i64,
}
