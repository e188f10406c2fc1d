//! An owner's request for an adjustment, and the treasurer's approval of it.

use super::{Adjustment, AdjustmentCause};
use crate::{Amount, FleetId, Interval, Registers, Sequence};
use nexbridge_types::NodeId;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;
use std::ops::Range;

/// In bytes.
pub const MAX_REASON_LENGTH: usize = 200;
const PARTS_PER_MILLION: i128 = 1_000_000;

/// A prefix of a request's hash. Zero stands for none.
pub type ApprovalId = u32;

/// How the energy of each interval changes. The auditor applies it again, so the request needs no interval's energy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdjustmentMethod {
    /// The meter has counted discharge as charge and vice versa.
    Exchange,
    /// Multiplies the discharge and the charge by these millionths.
    Scale([u32; 2]),
    /// Bills the integrated power instead of the registers.
    IntegratedPower,
    /// Adds this to a single interval.
    Add(Registers),
}

impl AdjustmentMethod {
    /// Returns the new energy of an interval, or `None` if the method needs `integrated` and that is unknown.
    pub(super) fn compute_energy(
        self,
        energy: Registers,
        integrated: Option<Registers>,
    ) -> Option<Registers> {
        let energies_wh = energy.to_array();
        match self {
            Self::Exchange => Some([energies_wh[1], energies_wh[0]].into()),
            Self::Scale(factors_ppm) => {
                let scale_energy = |index: usize| {
                    let product = i128::from(energies_wh[index]) * i128::from(factors_ppm[index]);
                    ((product + PARTS_PER_MILLION / 2) / PARTS_PER_MILLION) as i64
                };
                Some([0, 1].map(scale_energy).into())
            }
            Self::IntegratedPower => integrated,
            Self::Add(addition) => {
                let additions_wh = addition.to_array();
                Some(
                    [0, 1]
                        .map(|index| energies_wh[index].saturating_add(additions_wh[index]))
                        .into(),
                )
            }
        }
    }
}

/// The site signs it for the treasurer, who learns only these totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdjustmentRequest {
    pub fleet_id: FleetId,
    pub site: NodeId,
    /// `method` applies to the energy after the adjustments of the receipts up to this one.
    pub sequence: Sequence,
    /// The newest approval in those receipts. A site files a request only directly after that one, and so only once.
    pub previous_id: ApprovalId,
    pub intervals: Range<Interval>,
    pub method: AdjustmentMethod,
    /// The sums of the changes.
    pub energy: Registers,
    pub amount: Amount,
    pub reason: String,
}

impl Signable for AdjustmentRequest {
    const DOMAIN: &'static str = "nexbridge adjustment request v4\0";
}

impl AdjustmentRequest {
    pub fn compute_id(&self) -> ApprovalId {
        let hash = blake3::hash(&self.to_signed_bytes());
        let prefix =
            u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        NonZeroU32::new(prefix).unwrap_or(NonZeroU32::MAX).get()
    }

    /// Checks the rules that need neither the ledger nor the manifest.
    pub fn is_well_formed(&self) -> bool {
        let net_wh = i128::from(self.energy.discharged_wh) - i128::from(self.energy.charged_wh);
        let has_valid_intervals = match self.method {
            AdjustmentMethod::Add(energy) => self.intervals.len() == 1 && energy == self.energy,
            _ => !self.intervals.is_empty(),
        };
        has_valid_intervals
            && net_wh * i128::from(Amount::MWH_PER_WH) == i128::from(self.amount.energy_mwh)
            && self.amount.money_picos.unsigned_abs() < 1 << 96
            && self.reason.len() <= MAX_REASON_LENGTH
    }

    pub fn to_adjustment(&self) -> Adjustment {
        Adjustment {
            cause: AdjustmentCause::Approval,
            intervals: self.intervals.clone(),
            energy: self.energy,
            amount: self.amount,
        }
    }
}

/// The treasurer signs it with the authority key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    pub request: AdjustmentRequest,
}

impl Signable for Approval {
    const DOMAIN: &'static str = "nexbridge adjustment approval v4\0";
}

/// The approvals that a site has filed in a period: from `newest_id`, by [`AdjustmentRequest::previous_id`], back to `start_id`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalChain {
    /// The newest one before the period.
    #[serde(with = "postcard::fixint::le")]
    pub start_id: ApprovalId,
    #[serde(with = "postcard::fixint::le")]
    pub newest_id: ApprovalId,
}

impl ApprovalChain {
    pub fn is_empty(&self) -> bool {
        self.start_id == self.newest_id
    }
}
