//! The prices that an operator publishes.

use crate::{FleetId, GatewayKeys, Interval, Price};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::MAX_PRICE_MICROS_PER_KWH;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, Manifest, Signed};
use serde::{Deserialize, Serialize};

/// A list of this length fits one command of the log.
pub const MAX_PRICE_CHANGE_COUNT: usize = 4_000;

/// It holds until the next change. A price that is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriceChange {
    pub first_interval: Interval,
    pub energy_price: Option<Price>,
    pub throughput_price: Option<Price>,
}

impl PriceChange {
    /// Returns the combined effect of `earlier` and then `self`.
    pub fn merge_over(self, earlier: Self) -> Self {
        Self {
            energy_price: self.energy_price.or(earlier.energy_price),
            throughput_price: self.throughput_price.or(earlier.throughput_price),
            ..self
        }
    }

    /// Returns the energy price and the throughput price.
    pub(super) fn get_prices(&self) -> [Option<Price>; 2] {
        [self.energy_price, self.throughput_price]
    }
}

/// Each price replaces the published changes of that price until the list's next row. An absent price
/// replaces nothing. An interval that already has a header keeps its prices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriceList {
    pub fleet_id: FleetId,
    /// Must exceed that of every accepted list, so that none can be replayed. Clients use the Unix
    /// time in microseconds.
    pub sequence: u64,
    /// One of the manifest's `operator_keys`, or a gateway's key in a replica.
    pub operator_key: SignerKey,
    /// By strictly ascending interval.
    pub changes: Vec<PriceChange>,
}

impl Signable for PriceList {
    const DOMAIN: &'static str = "nexbridge price list v2\0";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PriceError {
    #[error("the prices belong to another fleet")]
    WrongFleet,
    #[error("the prices are not signed by one of the manifest's operator keys")]
    InvalidSignature,
    #[error(
        "expected 1 to {MAX_PRICE_CHANGE_COUNT} price changes with strictly ascending intervals"
    )]
    InvalidChanges,
    #[error(
        "interval {0} has a price beyond {MAX_PRICE_MICROS_PER_KWH} micros per kWh, or a negative throughput price"
    )]
    InvalidPrice(Interval),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PriceOutcome {
    /// The log has committed the list. It changes no interval before this one.
    Accepted { first_interval: Interval },
    /// The log has committed the list, but later changes have already ended all of its prices.
    Outdated,
    /// The log has accepted a list with this sequence, which is not lower, instead.
    Superseded { sequence: u64 },
}

impl PriceList {
    /// Whether `operator_key` is, or has been, the key of a gateway.
    pub(super) fn is_replica(&self, manifest: &Manifest) -> bool {
        let history = GatewayKeys::list_history(manifest);
        (history.iter().flat_map(|keys| &keys.0)).any(|(_, key)| *key == self.operator_key)
    }

    pub(super) fn compute_hash(&self) -> [u8; 32] {
        blake3::hash(&self.to_signed_bytes()).into()
    }

    pub(super) fn get_row_key(&self) -> [u32; 2] {
        [(self.sequence >> 32) as u32, self.sequence as u32]
    }
}

pub(super) fn verify_price_list(
    signed: &Signed<PriceList>,
    parameters: &FleetParameters,
) -> Result<(), PriceError> {
    let list = &signed.value;
    if list.fleet_id != parameters.fleet_id {
        return Err(PriceError::WrongFleet);
    }
    if !(1..=MAX_PRICE_CHANGE_COUNT).contains(&list.changes.len())
        || !list
            .changes
            .is_sorted_by(|a, b| a.first_interval < b.first_interval)
    {
        return Err(PriceError::InvalidChanges);
    }
    for change in &list.changes {
        let is_within = |price: Option<Price>, minimum| {
            price.is_none_or(|price| (minimum..=MAX_PRICE_MICROS_PER_KWH).contains(&price.0))
        };
        if !is_within(change.energy_price, -MAX_PRICE_MICROS_PER_KWH)
            || !is_within(change.throughput_price, 0)
        {
            return Err(PriceError::InvalidPrice(change.first_interval));
        }
    }
    if !parameters.operator_keys.contains(&list.operator_key)
        || !signed.is_signed_by(&list.operator_key)
    {
        return Err(PriceError::InvalidSignature);
    }
    Ok(())
}
