//! The sites that have never connected. They are unreachable, but no fault.
//!
//! A site moves no power before the settlement log has its first receipt. So the log tells a gateway that has lost its
//! disk, or was absent, which unreachable sites it can have relied on.

use nexbridge_types::{FleetParameters, Member, NodeId, RoundReport};
use std::collections::BTreeSet;
use std::ops::{Add, Sub};

/// What the settlement log says of the sites of one revision.
pub struct UnfiledSites {
    pub revision: u64,
    /// Those without any receipt.
    pub ids: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SiteTotals {
    pub count: i64,
    pub capacity_wh: i64,
}

impl Add for SiteTotals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            capacity_wh: self.capacity_wh + other.capacity_wh,
        }
    }
}

impl Sub for SiteTotals {
    type Output = Self;

    /// Neither figure falls below zero.
    fn sub(self, other: Self) -> Self {
        Self {
            count: (self.count - other.count).max(0),
            capacity_wh: (self.capacity_wh - other.capacity_wh).max(0),
        }
    }
}

impl SiteTotals {
    fn from_fleet(parameters: &FleetParameters) -> Self {
        Self {
            count: parameters.site_count.into(),
            capacity_wh: parameters.total_capacity.0,
        }
    }

    fn from_round(report: &RoundReport) -> Self {
        Self {
            count: report.site_count.into(),
            capacity_wh: report.reachable_capacity.0,
        }
    }
}

/// An unreachable site that no list of this gateway has had.
struct UnseenSite {
    id: NodeId,
    first_revision: u64,
    capacity_wh: i64,
}

#[derive(Default)]
pub(super) struct PendingSites {
    /// `None` until the log has answered.
    unfiled: Option<UnfiledSites>,
    unseen_sites: Vec<UnseenSite>,
    /// Those of `unseen_sites` without a receipt.
    ids: BTreeSet<NodeId>,
    totals: SiteTotals,
    /// The unreachable sites of the newest list. `None` before the first.
    unreachable: Option<SiteTotals>,
    /// The most that the list or a round since then has reached.
    peak_reachable: SiteTotals,
}

impl PendingSites {
    pub fn contains(&self, site_id: u32) -> bool {
        self.ids.contains(&NodeId(site_id))
    }

    pub fn apply_list<'a>(
        &mut self,
        parameters: &FleetParameters,
        unreachable: SiteTotals,
        unseen_members: impl Iterator<Item = &'a Member>,
    ) {
        self.unseen_sites = Vec::from_iter(unseen_members.map(|member| UnseenSite {
            id: member.id,
            first_revision: member.get_first_revision(),
            capacity_wh: member.nameplate.capacity.0,
        }));
        self.unreachable = Some(unreachable);
        self.peak_reachable = SiteTotals::from_fleet(parameters) - unreachable;
        self.select_sites();
    }

    pub fn set_unfiled_sites(&mut self, unfiled: UnfiledSites) {
        self.unfiled = Some(unfiled);
        self.select_sites();
    }

    fn select_sites(&mut self) {
        (self.ids, self.totals) = Default::default();
        let Some(unfiled) = &self.unfiled else { return };
        for site in &self.unseen_sites {
            if site.first_revision > unfiled.revision || unfiled.ids.contains(&site.id) {
                self.ids.insert(site.id);
                self.totals.count += 1;
                self.totals.capacity_wh += site.capacity_wh;
            }
        }
    }

    pub fn handle_round(&mut self, report: &RoundReport) {
        let reachable = SiteTotals::from_round(report);
        if reachable.count > self.peak_reachable.count {
            self.peak_reachable = reachable;
        }
    }

    /// Sites that were enrolled since the list count as pending. Sites that have connected since then are taken to be
    /// pending ones, so that a fault is never hidden.
    pub fn estimate_totals(
        &self,
        parameters: &FleetParameters,
        report: &RoundReport,
    ) -> SiteTotals {
        let Some(unreachable) = self.unreachable else {
            return SiteTotals::default();
        };
        let reachable = SiteTotals::from_round(report);
        let missing = SiteTotals::from_fleet(parameters) - reachable;
        let faulty = (unreachable - self.totals) + (self.peak_reachable - reachable);
        match missing - faulty {
            SiteTotals { count: 0, .. } => SiteTotals::default(),
            _ if faulty.count == 0 => missing,
            pending => pending,
        }
    }
}
