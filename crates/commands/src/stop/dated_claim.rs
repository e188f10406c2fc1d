//! What the gateways of release 0.3.0 have signed about an order.

use super::order::Order;
use nexbridge_types::FleetTime;
use serde::{Deserialize, Serialize};

const STATEMENT_DOMAIN: &[u8] = b"nexbridge stop statement v1\0";

/// What a gateway of version 0.3.0 has stated. Only `Countersigned` and `AcceptedAt` still have an effect.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DatedClaim {
    Countersigned,
    Attested,
    Witnessed,
    /// Corrects the date of a stop.
    AcceptedAt(FleetTime),
    ReleasedAt(FleetTime),
    AcceptedUnder(u64),
}

impl DatedClaim {
    pub fn to_signed_bytes(self, order: &Order) -> Vec<u8> {
        let order_bytes = match order {
            Order::Stop(order) => order.get_bytes(),
            _ => &[],
        };
        postcard::to_extend(&self, [STATEMENT_DOMAIN, order_bytes].concat())
            .expect("encoding into a Vec is infallible")
    }
}
