//! The JSON bodies for prices and settlement. A price is in millionths of the currency unit per kWh.

use ed25519_dalek::Signature;
use nexbridge_settlement::gateway::{PriceChange, PriceList};
use nexbridge_settlement::{Header, Price, Schedule};
use nexbridge_types::Signed;
use nexbridge_types::keys::SignerKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SettlementState {
    Running,
    /// The gateway is getting the newest log.
    Recovering,
    NoMajority,
    /// Nothing is settled until `fleet rebuild-log`.
    DataLost,
    /// The sites are returning their receipts, after `fleet rebuild-log`.
    Restoring,
    /// This gateway cannot use its disk.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettlementStatus {
    /// The state of the settlement log at this gateway.
    pub state: SettlementState,
    /// The state and its remedy, as text for the operator.
    pub description: String,
    /// Whether the state has not been `running` for 30 s.
    pub is_stalled: bool,
    /// The first interval without a header, once the log has started.
    pub next_interval: Option<u32>,
    /// The period of `next_interval`.
    pub period: Option<u32>,
    /// The number of log entries that this gateway has applied.
    pub applied_index: u64,
    /// The gateways that vote in the log, such as `g0`. There are several sets while they change.
    #[serde(default)]
    pub voter_sets: Vec<Vec<String>>,
    /// The gateways that have taken part in the log in the last 5 s, this one included.
    #[serde(default)]
    pub responsive_gateways: Vec<String>,
    /// The files of receipts that this gateway lacks or cannot read. It fetches them from the others.
    #[serde(default)]
    pub missing_file_count: u64,
    /// The sites that pass receipts directly to this gateway. A small fleet has none.
    #[serde(default)]
    pub inlet_count: u32,
    /// Those of them whose link works. The loss of an idle one shows within about 30 s.
    #[serde(default)]
    pub connected_inlet_count: u32,
}

/// It holds until the next row. An absent price stays as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PriceRow {
    /// The first interval with these prices.
    pub first_interval: u32,
    /// The price of net discharge, in millionths of the currency unit.
    pub energy_price_micros_per_kwh: Option<i64>,
    /// The price of charge plus discharge, in millionths of the currency unit.
    pub throughput_price_micros_per_kwh: Option<i64>,
}

impl From<PriceChange> for PriceRow {
    fn from(change: PriceChange) -> Self {
        Self {
            first_interval: change.first_interval,
            energy_price_micros_per_kwh: change.energy_price.map(|price| price.0),
            throughput_price_micros_per_kwh: change.throughput_price.map(|price| price.0),
        }
    }
}

impl From<PriceRow> for PriceChange {
    fn from(row: PriceRow) -> Self {
        Self {
            first_interval: row.first_interval,
            energy_price: row.energy_price_micros_per_kwh.map(Price),
            throughput_price: row.throughput_price_micros_per_kwh.map(Price),
        }
    }
}

/// Price changes and the operator's Ed25519 signature over them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PriceRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// The Unix time in microseconds. It must exceed that of every accepted request.
    pub sequence: u64,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// 1 to 4,000 rows, by strictly ascending interval.
    pub changes: Vec<PriceRow>,
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<Signed<PriceList>> for PriceRequest {
    fn from(Signed { value, signature }: Signed<PriceList>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            sequence: value.sequence,
            operator_key: value.operator_key.0,
            changes: value.changes.into_iter().map(Into::into).collect(),
            signature: signature.to_bytes(),
        }
    }
}

impl From<PriceRequest> for Signed<PriceList> {
    fn from(request: PriceRequest) -> Self {
        Self {
            value: PriceList {
                fleet_id: request.fleet_id,
                sequence: request.sequence,
                operator_key: SignerKey(request.operator_key),
                changes: request.changes.into_iter().map(Into::into).collect(),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PriceReceipt {
    /// The first interval that the request affects. An interval that had ended keeps its prices.
    /// It is null if later changes have already ended all prices of the request.
    pub first_interval: Option<u32>,
}

/// The public terms of a finished interval, from which an owner can recompute a bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeaderSummary {
    /// The index of the interval.
    pub interval: u32,
    /// The fleet time at which the interval starts.
    pub start_ms: u64,
    /// The index of the billing period.
    pub period: u32,
    /// Whether this is the last interval of `period`.
    pub is_period_end: bool,
    /// The price of net discharge, in millionths of the currency unit.
    pub energy_price_micros_per_kwh: i64,
    /// The price of charge plus discharge, in millionths of the currency unit.
    pub throughput_price_micros_per_kwh: i64,
    /// The fair share of net discharge, in milliwatt-hours per kWh of weight.
    pub share_mwh_per_kwh: i64,
    /// The fair share of charge plus discharge per kWh of weight.
    pub throughput_mwh_per_kwh: i64,
    /// The sum of the members' weights.
    pub total_weight_kwh: u64,
}

impl HeaderSummary {
    pub fn new(header: &Header, schedule: Schedule) -> Self {
        Self {
            interval: header.interval,
            start_ms: schedule.get_start_time(header.interval).0,
            period: header.period,
            is_period_end: header.is_period_end,
            energy_price_micros_per_kwh: header.energy_price.0,
            throughput_price_micros_per_kwh: header.throughput_price.0,
            share_mwh_per_kwh: header.share_index,
            throughput_mwh_per_kwh: header.throughput_index,
            total_weight_kwh: header.total_weight_kwh,
        }
    }
}
