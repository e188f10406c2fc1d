//! What an operator signs in order to hand control back to the remote clients, such as the IEC 104 station.

use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct HandBack {
    pub fleet_id: [u8; 16],
    /// A rank. Only a manual setpoint with a higher one takes control again.
    pub sequence: u64,
    pub operator_key: SignerKey,
}

impl Signable for HandBack {
    const DOMAIN: &'static str = "nexbridge hand-back v1\0";
}
