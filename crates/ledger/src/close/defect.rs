//! Why a member's position is not its final one.

use super::Status;
use nexbridge_settlement::{ApprovalId, Interval};

/// The order is that of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub(super) enum Defect {
    #[error("has no statement from interval {0} on")]
    Behind(Interval),
    #[error(
        "has filed receipts from interval {0} on that its statement lacks; it must sign its newest ledger"
    )]
    Outdated(Interval),
    #[error(
        "has unreported energy in interval {0}, whose prices are unknown; pass --with-gateways"
    )]
    UnknownPrice(Interval),
    #[error(
        "has a reading from interval {0} that ends after its removal; --accept counts all its energy, and --final only what an earlier file states"
    )]
    ExtendedReading(Interval),
    #[error(
        "has unreported energy from interval {0} on, and release 0.2.0 has not dated its removal; --accept counts that energy, and --final does not"
    )]
    UndatedRemoval(Interval),
    #[error(
        "states one total for unreported energy that has different terms; it must run `ledger sign --per-interval`"
    )]
    UndividedEnergy,
    #[error(
        "states its unreported energy at the last price that it knew; it must sign again with this release, or --accept pays that price"
    )]
    UnverifiedPrice,
    #[error("and a neighbor state different records; the pool holds the difference")]
    LinkMismatch,
    #[error(
        "has no complete statement of release 0.1.0; pass its file, or --accept it to use its neighbors' records"
    )]
    MissingV1Records,
    #[error("has no statement")]
    Missing,
    #[error(
        "states other records of release 0.1.0 than a neighbor, and no opening receipt confirms them; it must sign its newest ledger with this release"
    )]
    UnconfirmedV1Records,
    #[error(
        "has migrated without its newest ledger of release 0.1.0, and its recovered records end before those of other sites; --accept bills it no share of the time between"
    )]
    UnknownV1Share,
    #[error(
        "has computed its position with a weight of {0} kWh, which is not its enrolled one; --accept pays it anyway"
    )]
    WrongWeight(u32),
    #[error(
        "has begun its receipts anew after a rebuild of the log, so it may have lost those before interval {0}; --accept bills what it states now"
    )]
    LostReceipts(Interval),
    #[error(
        "has filed adjustment {0:08x}, whose approval is not among those of `ledger approve`; pass --approvals, or --accept pays it anyway"
    )]
    UnknownApproval(ApprovalId),
    #[error("states an amount that is not the sum of its receipts")]
    Contradicted,
    #[error("claims more than its rating allows in this time, so its amount is withheld")]
    BeyondRating,
    #[error("is withheld on request")]
    WithheldOnRequest,
}

impl Defect {
    pub fn get_status(self) -> Status {
        match self {
            Self::Behind(_)
            | Self::Outdated(_)
            | Self::UnknownPrice(_)
            | Self::ExtendedReading(_)
            | Self::UndatedRemoval(_)
            | Self::UndividedEnergy
            | Self::UnverifiedPrice => Status::Provisional,
            Self::Missing | Self::MissingV1Records => Status::Missing,
            Self::LinkMismatch
            | Self::UnconfirmedV1Records
            | Self::UnknownV1Share
            | Self::WrongWeight(_)
            | Self::LostReceipts(_)
            | Self::UnknownApproval(_)
            | Self::Contradicted => Status::Disputed,
            Self::BeyondRating | Self::WithheldOnRequest => Status::Withheld,
        }
    }

    /// Whether the position ends before the period does.
    pub fn is_statement_partial(self) -> bool {
        self.get_status() == Status::Provisional
            && !matches!(self, Self::ExtendedReading(_) | Self::UndatedRemoval(_))
    }

    /// Whether the member's amount is zero.
    pub fn is_amount_withheld(self, is_forced: bool) -> bool {
        match self.get_status() {
            Status::Final | Status::Provisional => false,
            Status::Missing => !is_forced,
            Status::Disputed | Status::Withheld => self != Self::LinkMismatch,
        }
    }
}
