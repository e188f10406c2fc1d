//! An audit's request, and the reports that answer it.

use bulletproofs::RangeProof;
use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use nexbridge_dispatch::OfferQuantity;
use nexbridge_protocol::EpochSums;
use nexbridge_protocol::lanes::EpochSum;
use nexbridge_protocol::wire::announcement::EpochId;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, Nameplate, NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One site in this many proves its input in a routine audit.
const ROUTINE_SAMPLE_PERIOD: u64 = 16;
/// Paces the reports, so that the sites near the gateway relay at most 0.4 MB/s together.
const REPORT_SPACING: Duration = Duration::from_micros(2_500);
/// The same rate for reports without a range proof.
const SHORT_REPORT_SPACING: Duration = Duration::from_millis(1);
const ROUTINE_SPACING_FACTOR: u32 = 4;

/// Random, and never used twice.
pub type AuditId = [u8; 16];
/// The hash of a masked sum.
pub type SumId = [u8; 16];

pub fn compute_sum_id(sum: &EpochSum) -> SumId {
    derive_bytes("nexbridge audit sum id", sum)
}

pub fn compute_newest_sum_id(epoch: &EpochSums) -> Option<SumId> {
    Some(compute_sum_id(&epoch.records.last()?.sum))
}

/// `context` must be a unique constant per purpose.
pub fn derive_bytes<const N: usize>(context: &str, input: &impl Serialize) -> [u8; N] {
    let mut output = [0; N];
    let mut hasher = blake3::Hasher::new_derive_key(context);
    hasher.update(&encode_value(input));
    hasher.finalize_xof().fill(&mut output);
    output
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into a Vec is infallible")
}

pub fn is_signed_by_gateway(
    signed: &Signed<impl Signable>,
    gateway: NodeId,
    parameters: &FleetParameters,
) -> bool {
    let index = gateway.get_gateway_index();
    let key = index.and_then(|index| parameters.get_gateway_key(index));
    key.is_some_and(|key| signed.is_signed_by(&key))
}

/// The function of each site's input that an audit examines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    CheckLane,
    /// The set of gateways, to which no site adds.
    Gateways,
    Offer(OfferQuantity),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub fleet_id: [u8; 16],
    pub id: AuditId,
    pub gateway: NodeId,
    pub epoch: EpochId,
    pub subject: Subject,
    /// Whether only a sample of the sites proves its input.
    pub is_routine: bool,
}

impl Signable for Request {
    const DOMAIN: &'static str = "nexbridge audit request v1\0";
}

impl Request {
    fn draw_number(&self, context: &str, node: NodeId) -> u64 {
        u64::from_le_bytes(derive_bytes(context, &(self.id, node)))
    }

    /// Gateways are trusted.
    pub fn requires_proof(&self, node: NodeId) -> bool {
        let number = self.draw_number("nexbridge audit sample", node);
        !node.is_gateway() && (!self.is_routine || number.is_multiple_of(ROUTINE_SAMPLE_PERIOD))
    }

    pub fn compute_max_report_delay(&self, parameters: &FleetParameters) -> Duration {
        let factor = if self.is_routine {
            ROUTINE_SPACING_FACTOR
        } else {
            1
        };
        let spacing = match self.subject {
            Subject::CheckLane | Subject::Gateways => SHORT_REPORT_SPACING,
            Subject::Offer(_) => REPORT_SPACING,
        };
        spacing * factor * parameters.site_count
    }

    pub fn compute_report_delay(&self, node: NodeId, parameters: &FleetParameters) -> Duration {
        let number = self.draw_number("nexbridge audit delay", node);
        (self.compute_max_report_delay(parameters)).mul_f64(number as f64 / u64::MAX as f64)
    }
}

/// Shows that a site's input is within the bounds of the audit's subject.
#[derive(Clone, Serialize, Deserialize)]
pub enum Proof {
    /// The audit requires none, or the site admits that its input is out of bounds.
    None,
    /// The blinding factor of the input's commitment, if the bounds allow only one value.
    Opening(Scalar),
    Range(Box<RangeProof>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ChildCommitment {
    pub peer: NodeId,
    pub sum_id: SumId,
    pub commitment: CompressedRistretto,
}

/// Pedersen commitments to a sum and its terms. Both ends of a link compute the same one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evidence {
    pub sum: CompressedRistretto,
    pub children: Vec<ChildCommitment>,
    /// By ascending peer, to the mask that the end with the lower id adds.
    pub masks: Vec<(NodeId, CompressedRistretto)>,
    /// The sum minus its terms is the input plus this multiple of the lane's modulus.
    pub carry: [u8; 8],
    /// The source of the proof's bounds.
    pub nameplate: Nameplate,
    pub proof: Proof,
}

/// A node's answer about one sum.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub audit_id: AuditId,
    pub node: NodeId,
    /// The neighbor that has asked, or `node` at the root.
    pub parent: NodeId,
    pub sum_id: SumId,
    /// `None` denies that the node has sent the sum.
    pub evidence: Option<Evidence>,
}

impl Signable for Report {
    const DOMAIN: &'static str = "nexbridge audit report v1\0";
}
