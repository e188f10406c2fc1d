//! The entry sites that get nothing from the gateways, so that a rebuild need not wait for them.
//!
//! An absent entry site is excluded. It gets the next header from a gateway only after a list without it is
//! stored at another entry site, or at half of its neighbors. A rebuild awaits every entry site, except an
//! excluded one most of whose neighbors have reported, and so finds that later list.

use super::Book;
use crate::gateway::exclusion_list::{ExcludedSites, ExclusionList};
use crate::gateway::store::Store;
use crate::gateway::tables::EXCLUSIONS;
use nexbridge_types::NodeId;
use std::collections::BTreeSet;
use std::io;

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
