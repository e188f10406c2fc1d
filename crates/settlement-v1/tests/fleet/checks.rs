//! The settlement promises, checked against the harness's meters.

use crate::harness::{Fleet, INTERVAL_MS};
use nexbridge_settlement_v1::{Interval, SignedRecord};
use nexbridge_types::ledger_rows::{RecordState, StatementRow};
use std::collections::{BTreeMap, HashSet};

/// Every record that any site has ever reported as saved.
#[derive(Default)]
pub struct History {
    records: BTreeMap<(u32, u32, Interval), SignedRecord>,
    /// Every signed record that has been on a site's disk.
    stored: HashSet<(u32, SignedRecord)>,
}

fn list_saved_records(fleet: &Fleet, index: usize) -> Vec<SignedRecord> {
    let intervals = (fleet.sites[index].disk.read_view().into_iter()).flat_map(|v| v.intervals);
    (intervals
        .flat_map(|(_, view)| view.saved)
        .map(|saved| saved.signed))
    .collect()
}

/// The saved records, and those that only await the counterparty's confirmation.
fn list_stored_records(fleet: &Fleet, index: usize) -> Vec<SignedRecord> {
    let summary = fleet.sites[index].disk.read_view().map(|view| view.summary);
    let chains = summary.iter().flat_map(|summary| summary.chains.values());
    (chains
        .filter_map(|chain| chain.unconfirmed)
        .chain(list_saved_records(fleet, index)))
    .collect()
}

impl History {
    /// Asserts that no saved record has changed, and that the counterparty of each newly saved one
    /// has it durably. Must be called before every loss of a disk.
    pub fn observe_ledgers(&mut self, fleet: &Fleet) {
        let mut saved = Vec::new();
        for index in 0..fleet.sites.len() {
            let stored = list_stored_records(fleet, index).into_iter();
            self.stored
                .extend(stored.map(|signed| (index as u32, signed)));
            saved.extend(list_saved_records(fleet, index));
        }
        for signed in saved {
            let record = signed.record;
            let key = (record.site_a, record.site_b, record.interval);
            assert_eq!(
                *self.records.entry(key).or_insert(signed),
                signed,
                "a record changed"
            );
            for site in [record.site_a, record.site_b] {
                assert!(
                    self.stored.contains(&(site, signed)),
                    "{site} never stored {key:?}"
                );
            }
        }
    }

    /// Asserts that every member holds every record that was ever saved with it.
    pub fn assert_nothing_lost(&mut self, fleet: &Fleet) {
        self.observe_ledgers(fleet);
        for index in (0..fleet.sites.len()).filter(|index| fleet.is_member(*index)) {
            let held = list_stored_records(fleet, index);
            for (key, signed) in &self.records {
                let is_party = [key.0, key.1].contains(&(index as u32));
                assert!(
                    !is_party || held.contains(signed),
                    "site {index} has lost {key:?}"
                );
            }
        }
    }
}

pub fn list_statements(fleet: &Fleet, index: usize) -> Vec<StatementRow> {
    fleet.sites[index].disk.read_trace_rows().statements
}

/// The sum of the site's positions.
pub fn sum_positions_wh(fleet: &Fleet, index: usize) -> i64 {
    (list_statements(fleet, index)
        .iter()
        .map(|row| row.metered_wh - row.fair_share_wh))
    .sum()
}

/// Stops the batteries and runs until the last interval with energy in it, and `extra_count` more,
/// have had `delay_ms` to be saved. Returns the last of these intervals.
pub fn finish_run(fleet: &mut Fleet, extra_count: u64, delay_ms: u64) -> u64 {
    fleet.load = 0.0;
    let last = (fleet.get_time_ms() + 1_500) / INTERVAL_MS + extra_count;
    fleet.run_until((last + 1) * INTERVAL_MS + delay_ms);
    last
}

/// Asserts that everything through `last` is saved, that every metered watt-hour is booked once, that
/// each fair share is within `tolerance_wh` of the ideal, and that each site was paid its position.
pub fn assert_settled(fleet: &Fleet, last: u64, tolerance_wh: f64) {
    for (index, site) in fleet
        .sites
        .iter()
        .enumerate()
        .filter(|(i, _)| fleet.is_member(*i))
    {
        let mut rows = site.disk.read_trace_rows();
        rows.statements.retain(|row| row.interval <= last);
        rows.records.retain(|row| row.interval <= last);
        let intervals: Vec<_> = rows.statements.iter().map(|row| row.interval).collect();
        assert_eq!(
            intervals,
            Vec::from_iter(0..=last),
            "statements of site {index}"
        );
        let metered_wh: i64 = rows.statements.iter().map(|row| row.metered_wh).sum();
        assert_eq!(
            metered_wh,
            site.get_metered_wh(),
            "metered energy of site {index}"
        );
        let share_wh: i64 = rows.statements.iter().map(|row| row.fair_share_wh).sum();
        assert!(
            (share_wh as f64 - site.ideal_share_wh).abs() <= tolerance_wh,
            "site {index} has a share of {share_wh} Wh, expected {:.0}",
            site.ideal_share_wh
        );
        assert!(
            rows.records
                .iter()
                .all(|row| row.state == RecordState::Saved),
            "site {index}"
        );
        let paid_wh: i64 = (rows.records.iter())
            .map(|row| row.energy_wh * if row.site_a == row.holder { 1 } else { -1 })
            .sum();
        assert_eq!(paid_wh, metered_wh - share_wh, "payments of site {index}");
        assert_eq!(
            rows.statements.last().unwrap().carried_wh,
            0,
            "site {index}"
        );
        for (a, b) in fleet
            .list_links()
            .filter(|(a, b)| [*a, *b].contains(&index))
        {
            let on_link = (rows.records.iter())
                .filter(|row| (row.site_a.0 as usize, row.site_b.0 as usize) == (a, b));
            assert_eq!(
                on_link.count() as u64,
                last + 1,
                "records of link {a}-{b} at {index}"
            );
        }
    }
}
