//! The entry sites that get nothing from the gateways, so that a rebuild need not wait for them.
//!
//! An absent entry site is excluded. It gets the next header from a gateway only after another entry site
//! has stored a list without it. A rebuild awaits every entry site outside the newest list that it has
//! found, and so finds that later list too.

use super::Book;
use crate::gateway::store::Store;
use crate::gateway::tables::EXCLUSIONS;
use crate::{FleetId, Interval};
use nexbridge_types::NodeId;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct ExclusionList {
    /// Counts the changes, across generations.
    pub sequence: u64,
    pub sites: BTreeSet<NodeId>,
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

#[derive(Default, Serialize, Deserialize)]
pub(in crate::gateway) struct Exclusions {
    pub list: ExclusionList,
    /// The sites of `list`, and those of earlier lists until an entry site has stored `list`.
    pub blocked_sites: BTreeSet<NodeId>,
}

impl Book {
    fn set_exclusion_list(
        &mut self,
        store: &mut impl Store,
        list: ExclusionList,
    ) -> io::Result<()> {
        self.exclusions.blocked_sites.extend(&list.sites);
        self.exclusions.list = list;
        EXCLUSIONS.put(store, [0; 2], &self.exclusions)
    }

    pub(super) fn exclude_sites(
        &mut self,
        store: &mut impl Store,
        sites: BTreeSet<NodeId>,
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

    /// An entry site has stored the list with `sequence`.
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
        Ok(list.sites.contains(&site)
            && self.progress.price_sequence >= list.price_sequence
            && self
                .read_newest_header(store)?
                .map(|header| header.interval)
                >= list.header_interval)
    }
}
