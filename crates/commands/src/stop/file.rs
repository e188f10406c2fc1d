//! The format of `stop.bin`: a prefix, the BLAKE3 hash of the rest, and the register.

use super::migration::{decode_dated_entries, decode_undated_stop};
use super::order::OrderId;
use super::register::{Changes, Register};
use anyhow::{Context, Result, ensure};
use nexbridge_types::{FleetParameters, FleetTime};

const PREFIX: &[u8] = b"nexbridge stop orders v3\n";

/// The content of a node's stop file.
#[derive(Default)]
pub struct StoredOrders {
    pub(super) register: Register,
    /// Of the orders that an earlier version has stored as valid without their keys.
    pub(super) trusted_ids: Vec<OrderId>,
    /// The stop, with its date, that a gateway of version 0.3.0 has accepted and not yet compared with the fleet time.
    pub(super) undated_stop: Option<(OrderId, FleetTime)>,
}

pub fn encode_register(register: &Register) -> Vec<u8> {
    let bytes = postcard::to_stdvec(register).expect("encoding into a Vec is infallible");
    [PREFIX, blake3::hash(&bytes).as_bytes(), &bytes].concat()
}

impl StoredOrders {
    /// Reads the file of any version.
    pub fn decode(content: &[u8], parameters: &FleetParameters) -> Result<Self> {
        let Some(content) = content.strip_prefix(PREFIX) else {
            return Self::migrate_orders(content, parameters);
        };
        let (hash, bytes) = content
            .split_first_chunk()
            .context("the file is truncated")?;
        ensure!(blake3::hash(bytes) == *hash, "the file is damaged");
        let register: Register = postcard::from_bytes(bytes)?;
        ensure!(
            register.keyring.fleet_id == parameters.fleet_id,
            "the file belongs to another fleet"
        );
        Ok(Self {
            register,
            ..Self::default()
        })
    }

    fn migrate_orders(content: &[u8], parameters: &FleetParameters) -> Result<Self> {
        let mut stored = Self {
            undated_stop: decode_undated_stop(content)
                .map(|stop| (OrderId::from_order(&stop), stop.issued_at)),
            ..Self::default()
        };
        let register = &mut stored.register;
        register.keyring.apply_parameters(parameters);
        for (entry, is_trusted) in decode_dated_entries(content)? {
            let id = register.merge_entry(&entry, &mut Changes::default());
            ensure!(
                register.entries.contains_key(&id),
                "an order is damaged or belongs to another fleet"
            );
            if is_trusted {
                register
                    .keyring
                    .add_former_key(entry.order.get_operator_key());
                stored.trusted_ids.push(id);
            }
        }
        Ok(stored)
    }
}
