//! The sites that balance together.

use super::Run;
use super::samples::Snapshot;
use crate::Site;

/// The sites of one component that have no battery fault.
pub(super) struct Group<'a> {
    pub run: &'a Run<'a>,
    pub site_indexes: Vec<usize>,
    /// All sites of the scenario, with the power limits that they can count on.
    pub sites: &'a [Site],
    pub holds_command: bool,
}

impl Group<'_> {
    pub fn list_levels<'s>(
        &'s self,
        snapshot: &'s Snapshot,
    ) -> impl Iterator<Item = (&'s Site, f64)> + Clone {
        self.site_indexes
            .iter()
            .map(|index| (&self.sites[*index], snapshot.rows[*index].soc_percent))
    }

    /// The mean is weighted by capacity.
    pub fn measure_deviations(&self, snapshot: &Snapshot) -> (f64, f64) {
        let (mut capacity, mut stored, mut lowest, mut highest) =
            (0.0, 0.0, f64::INFINITY, f64::NEG_INFINITY);
        for (site, level) in self.list_levels(snapshot) {
            capacity += site.nameplate.capacity.0 as f64;
            stored += site.nameplate.capacity.0 as f64 * level;
            (lowest, highest) = (lowest.min(level), highest.max(level));
        }
        (lowest - stored / capacity, highest - stored / capacity)
    }

    pub fn measure_spread(&self, snapshot: &Snapshot) -> f64 {
        let (lowest, highest) = self.measure_deviations(snapshot);
        highest.max(-lowest)
    }

    pub fn list_commands(&self, start_s: f64, end_s: f64) -> Vec<(f64, f64)> {
        if self.holds_command {
            self.run.list_commands(start_s, end_s)
        } else {
            vec![(end_s - start_s, 0.0)]
        }
    }

    /// Whether every site's capacity share of every command in the interval is within its limits.
    pub fn are_shares_within_limits(&self, start_s: f64, end_s: f64) -> bool {
        let nameplates = self
            .site_indexes
            .iter()
            .map(|index| self.sites[*index].nameplate);
        let capacity_wh: f64 = nameplates
            .clone()
            .map(|nameplate| nameplate.capacity.0 as f64)
            .sum();
        self.list_commands(start_s, end_s)
            .into_iter()
            .all(|(_, command_w)| {
                nameplates.clone().all(|nameplate| {
                    let share_w = command_w * nameplate.capacity.0 as f64 / capacity_wh;
                    (-nameplate.max_charge.0 as f64..=nameplate.max_discharge.0 as f64)
                        .contains(&share_w)
                })
            })
    }

    pub fn format_name(&self) -> String {
        match self.holds_command {
            true => "the connected sites".to_owned(),
            false => format!(
                "the island of site {}",
                self.run.scenario.sites[self.site_indexes[0]].id
            ),
        }
    }
}
