//! The entry sites that get nothing from the gateways, so that a rebuild need not wait for them.
//!
//! An absent entry site is excluded. It gets the next header from a gateway only after a list without it is
//! stored at another entry site, or at half of its neighbors. A rebuild awaits every entry site, except an
//! excluded one most of whose neighbors have reported, and so finds that later list.

use super::Book;
use crate::gateway::store::Store;
use crate::gateway::tables::EXCLUSIONS;
use crate::transport::{LogReplica, LogReplicaKey};
use crate::{FleetId, GatewayKeys, Interval, decode};
use nexbridge_types::signed::Signable;
use nexbridge_types::{NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// Each site with its neighbors at the time of its exclusion.
pub(in crate::gateway) type ExcludedSites = BTreeMap<NodeId, BTreeSet<NodeId>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct ExclusionList {
    /// Counts the changes, across generations.
    pub sequence: u64,
    pub sites: ExcludedSites,
    /// All of them. A rebuild awaits these even if every gateway has been replaced.
    pub entry_sites: BTreeSet<NodeId>,
    /// The newest header and the newest prices that `sites` may have received from a gateway.
    header_interval: Option<Interval>,
    price_sequence: u64,
}

/// What the other entry sites store, with a gateway's signature.
#[derive(Serialize, Deserialize)]
pub(in crate::gateway) struct ExclusionReplica {
    pub fleet_id: FleetId,
    pub list: ExclusionList,
}

impl Signable for ExclusionReplica {
    const DOMAIN: &'static str = "nexbridge exclusion list v1\0";
}

/// Returns the list in `replica` if a gateway of `key_history` has signed it.
pub(in crate::gateway) fn verify_exclusion_replica(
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
pub(in crate::gateway) struct Exclusions {
    pub list: ExclusionList,
    /// The sites of `list`, and those of earlier lists until a rebuild would find `list`.
    pub blocked_sites: ExcludedSites,
}

impl Book {
    fn set_exclusion_list(
        &mut self,
        store: &mut impl Store,
        list: ExclusionList,
    ) -> io::Result<()> {
        self.exclusions.blocked_sites.extend(list.sites.clone());
        self.exclusions.list = list;
        EXCLUSIONS.put(store, [0; 2], &self.exclusions)
    }

    pub(super) fn exclude_sites(
        &mut self,
        store: &mut impl Store,
        sites: ExcludedSites,
        entry_sites: BTreeSet<NodeId>,
    ) -> io::Result<()> {
        let list = ExclusionList {
            sequence: self.exclusions.list.sequence + 1,
            sites,
            entry_sites,
            header_interval: self
                .read_newest_header(store)?
                .map(|header| header.interval),
            price_sequence: self.progress.price_sequence,
        };
        self.set_exclusion_list(store, list)
    }

    /// A rebuild would find the list with `sequence`.
    pub(super) fn admit_sites(&mut self, store: &mut impl Store, sequence: u64) -> io::Result<()> {
        let exclusions = &mut self.exclusions;
        if sequence == exclusions.list.sequence {
            exclusions.blocked_sites.clone_from(&exclusions.list.sites);
        }
        EXCLUSIONS.put(store, [0; 2], exclusions)
    }

    pub(super) fn restore_exclusion_list(
        &mut self,
        store: &mut impl Store,
        list: &ExclusionList,
    ) -> io::Result<()> {
        self.set_exclusion_list(store, list.clone())?;
        if self.progress.is_restoring {
            return Ok(());
        }
        // A log that has run without the list may have given its sites newer headers.
        self.exclude_sites(store, list.sites.clone(), list.entry_sites.clone())
    }

    /// Whether the log has every header and price that `site` can have received from a gateway.
    pub(super) fn is_exclusion_covered(
        &self,
        store: &impl Store,
        site: NodeId,
    ) -> io::Result<bool> {
        let list = &self.exclusions.list;
        let Some(neighbors) = list.sites.get(&site) else {
            return Ok(false);
        };
        let mut report_count = 0;
        for neighbor in neighbors {
            report_count += usize::from(!self.lacks_report(store, *neighbor)?);
        }
        Ok(2 * report_count > neighbors.len()
            && self.progress.price_sequence >= list.price_sequence
            && self
                .read_newest_header(store)?
                .map(|header| header.interval)
                >= list.header_interval)
    }
}
