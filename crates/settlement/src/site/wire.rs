//! The messages of a clearing between two neighbors.

use crate::{Amount, BlindingSeed, Interval, decode, encode};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

/// The first byte of a clearing's payloads. The transport to the gateways shares their channel.
const CLEARING_TAG: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClearingStep {
    /// The sum of the sender's shares for this link. It may be lost.
    RunningSum { exchange_count: u8, sum: Amount },
    /// The sender uses the link no more in this clearing.
    Reset,
    /// The sum after the last exchange, and the sender's half of the blinding seed.
    FinalSum { sum: Amount, seed: BlindingSeed },
    /// Signs the link record.
    Signature(Signature),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClearingMessage {
    pub interval: Interval,
    pub step: ClearingStep,
}

impl ClearingMessage {
    pub fn to_payload(&self) -> Vec<u8> {
        encode(&(CLEARING_TAG, self))
    }

    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        decode(payload.strip_prefix(&[CLEARING_TAG])?)
    }
}
