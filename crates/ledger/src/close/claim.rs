//! What a member or the gateways state about the member's records, once its signatures are verified.

use crate::keys::FleetKeys;
use crate::supplement::Supplement;
use crate::v1::MonthlyStatement;
use nexbridge_settlement::{
    Acknowledgement, Amount, ApprovalChain, Certified, ChainStart, Commitment, Header, Opening,
    Period, Sequence,
};
use nexbridge_types::NodeId;

/// What is known of the sum of a member's records. The order is that of preference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Disclosure {
    #[default]
    Absent,
    /// The member has stated an amount that is not the one to which it had committed.
    Contradicted,
    Opened,
}

/// One member's records of one period, up to some receipt.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claim {
    pub disclosure: Disclosure,
    /// Zero unless `disclosure` is `Opened`.
    pub net: Amount,
    pub sequence: Sequence,
    /// That of the last interval that `net` covers, if it covers any.
    pub header: Option<Header>,
    pub is_final: bool,
    /// The weight that the gateways have signed for the interval after `header`.
    pub next_weight_kwh: u32,
    /// The lowest and the highest weight with which the member has computed `net`, if it states them.
    pub weights_kwh: Option<[u32; 2]>,
    pub chain_start: Option<ChainStart>,
    pub approvals: ApprovalChain,
    /// The gateways' commitment to `net`, if there is a receipt.
    pub period_sum: Option<Commitment>,
    /// Only in a file of release 0.2.0.
    pub unfiled: Option<Amount>,
}

pub(super) enum Item {
    Signer(NodeId),
    Supplement(NodeId, Box<Supplement>),
    Claim(NodeId, Period, Box<Claim>),
    V1Statement(MonthlyStatement),
}

pub(super) const NOT_CERTIFIED: &str = "the gateways of this fleet have not signed it";

pub(super) fn build_claim(
    keys: &FleetKeys,
    certified: &Certified<Acknowledgement>,
    header: Option<&Certified<Header>>,
    opening: Option<Opening>,
) -> Result<Claim, String> {
    let acknowledgement = certified.value;
    let is_own_header = |header: &Certified<Header>| {
        keys.is_fleet_header(header)
            && header.value.interval.checked_add(1) == Some(acknowledgement.next_interval)
    };
    if acknowledgement.fleet_id != keys.fleet_id
        || !keys.is_certified(certified)
        || !header.map_or(acknowledgement.sequence == 0, is_own_header)
    {
        return Err(NOT_CERTIFIED.into());
    }
    let (disclosure, net) = match opening {
        None => (Disclosure::Absent, Amount::ZERO),
        Some(opening) if opening.compute_commitment() == acknowledgement.period_sum => {
            (Disclosure::Opened, opening.amount)
        }
        Some(_) => (Disclosure::Contradicted, Amount::ZERO),
    };
    Ok(Claim {
        disclosure,
        net,
        sequence: acknowledgement.sequence,
        next_weight_kwh: acknowledgement.next_weight_kwh,
        period_sum: Some(acknowledgement.period_sum),
        header: header.map(|header| header.value),
        ..Claim::default()
    })
}
