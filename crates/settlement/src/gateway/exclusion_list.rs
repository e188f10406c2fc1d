//! The list of the excluded entry sites, and its signed replica. `book/exclusions.rs` explains its use.

use crate::transport::{LogReplica, LogReplicaKey};
use crate::{FleetId, GatewayKeys, Interval, decode};
use nexbridge_types::signed::Signable;
use nexbridge_types::{NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Each site with its neighbors at the time of its exclusion.
pub(super) type ExcludedSites = BTreeMap<NodeId, BTreeSet<NodeId>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ExclusionList {
    /// Counts the changes, across generations.
    pub sequence: u64,
    pub sites: ExcludedSites,
    /// All of them. A rebuild awaits these even if every gateway has been replaced.
    pub entry_sites: BTreeSet<NodeId>,
    /// The newest header and the newest prices that `sites` may have received from a gateway.
    pub header_interval: Option<Interval>,
    pub price_sequence: u64,
}

/// What the other entry sites store, with a gateway's signature.
#[derive(Serialize, Deserialize)]
pub(super) struct ExclusionReplica {
    pub fleet_id: FleetId,
    pub list: ExclusionList,
}

impl Signable for ExclusionReplica {
    const DOMAIN: &'static str = "nexbridge exclusion list v1\0";
}

/// Returns the list in `replica` if a gateway of `key_history` has signed it.
pub(super) fn verify_exclusion_replica(
    replica: &LogReplica,
    fleet_id: FleetId,
    key_history: &[GatewayKeys],
) -> Option<ExclusionList> {
    let signed: Signed<ExclusionReplica> = decode(&replica.body)?;
    let is_genuine = (signed.value.fleet_id, signed.value.list.sequence)
        == (fleet_id, replica.sequence)
        && (key_history.iter().flat_map(|keys| &keys.0)).any(|(_, key)| signed.is_signed_by(key));
    is_genuine.then_some(signed.value.list)
}

/// For a site that gets `replica` from another site.
pub(crate) fn is_genuine_exclusion_replica(
    replica: &LogReplica,
    fleet_id: FleetId,
    keys: &GatewayKeys,
) -> bool {
    replica.key == LogReplicaKey::Exclusions
        && verify_exclusion_replica(replica, fleet_id, std::slice::from_ref(keys)).is_some()
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Exclusions {
    pub list: ExclusionList,
    /// The sites of `list`, and those of earlier lists until a rebuild would find `list`.
    pub blocked_sites: ExcludedSites,
}
