//! The messages of the settlement channel.

use crate::clearing::{AttemptId, Resolution};
use crate::exchange::{Head, Proposal};
use crate::keyring::SealedKeyring;
use crate::link::Evidence;
use crate::store::Entry;
use crate::{Interval, SiteId};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    Sync(Box<Sync>),
    /// A sealed [`crate::Checkpoint`], which the recipient holds for the sender. A gateway sends it
    /// back after the site's restart.
    Checkpoint(Vec<u8>),
    Clearing(ClearingMessage),
    FleetSum(ClearingMessage),
    /// A site's sealed checkpoint, from the gateway that has received it to another gateway.
    RelayedCheckpoint(SiteId, Vec<u8>),
    /// The same on its way back, after the first gateway's restart.
    ReturnedCheckpoint(SiteId, Vec<u8>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClearingMessage {
    pub attempt: AttemptId,
    pub needs_reply: bool,
    pub body: ClearingBody,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum ClearingBody {
    /// An encoded `nexbridge_push_sum::Message`.
    Epoch(Vec<u8>),
    Totals(Resolution),
}

/// Names one version of a site's [`LinkState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version {
    /// Random. It changes whenever the site may have lost state.
    pub session: u64,
    pub sequence: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sync {
    pub version: Version,
    /// The newest version that the sender has received and whose effects it has stored.
    pub acknowledged: Option<Version>,
    /// `None` in a pure acknowledgement.
    pub state: Option<LinkState>,
}

/// The subject under which a substitute holds the records with `peer`. That series has gaps, so it
/// must stay separate from the complete one that the same neighbor holds if it becomes the holder.
pub(crate) fn to_substitute_subject(peer: SiteId) -> SiteId {
    !peer
}

/// The site whose statements or records `subject` names. Site ids have the highest bit clear.
pub(crate) fn to_subject_site(subject: SiteId) -> SiteId {
    subject.min(!subject)
}

/// Everything that a site tells one neighbor. A later version supersedes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkState {
    pub head: Option<Head>,
    /// Asks for the recipient's record of the head's interval, which differs.
    pub is_forked: bool,
    pub evidence: Evidence,
    pub proposal: Option<Proposal>,
    /// The newest interval per subject of the backups that the sender holds for the recipient.
    pub held_heads: Vec<(SiteId, Interval)>,
    /// The subjects that the sender asks to have back, each with the newest interval that it has.
    pub restore_requests: Vec<(SiteId, Option<Interval>)>,
    /// The recipient's last checkpoint, until the recipient has acknowledged a version.
    pub checkpoint: Option<Vec<u8>>,
    /// How many of the recipient's former keys the sender holds.
    pub held_key_count: u8,
    pub keyring: Option<KeyringTransfer>,
    pub batches: Vec<Batch>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum KeyringTransfer {
    /// The recipient's, until the recipient has acknowledged a version.
    Restore(SealedKeyring),
    /// The sender's, until the recipient holds it.
    Backup(SealedKeyring),
}

/// In order of precedence. A peer with a new key accepts its older records only from its own backups,
/// so restores must not wait behind those records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stream {
    /// Sealed entries of the recipient, which it has asked to have back.
    Restore { subject: SiteId },
    /// The link's own records.
    Records,
    /// Sealed entries of the sender, for the recipient to hold.
    Backup { subject: SiteId },
}

/// The entries that follow the newest one that the recipient has announced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Batch {
    pub stream: Stream,
    pub entries: Vec<Entry>,
}
