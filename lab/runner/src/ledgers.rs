//! Waits for the last complete settlement interval, and collects the sites' ledger rows.

use crate::execution::Execution;
use anyhow::{Context, Result};
use nexbridge_ledger::{TraceRows, read_trace_rows};
use nexbridge_scenario::traces::RecordState;
use nexbridge_types::NodeId;
use rayon::prelude::*;
use std::collections::{HashMap, HashSet};

/// P3 allows this long after the end of an interval or a reconnection.
const SETTLEMENT_TIMEOUT_S: f64 = 30.0;
const POLL_PERIOD_S: f64 = 0.5;

impl Execution<'_> {
    /// Kills the nodes once settlement is over, and returns the rows of the complete intervals.
    pub fn collect_ledgers(&mut self) -> Result<TraceRows> {
        let settings = &self.scenario.settings;
        let interval_s = f64::from(settings.settlement_interval_s);
        let interval_count = (settings.duration_s / interval_s) as u64;
        if interval_count > 0 {
            let fault_ends = self.scenario.faults.iter().map(|fault| fault.get_end_s());
            let start_s = (fault_ends.filter(|end_s| *end_s < settings.duration_s))
                .fold(interval_count as f64 * interval_s, f64::max);
            self.wait_for_settlement(interval_count - 1, start_s + SETTLEMENT_TIMEOUT_S)?;
            let grace_end_s = self.clock.get_time_s() + self.settlement_grace_time_s;
            self.wait_until(grace_end_s)?;
        }
        self.host.check_health()?;
        self.host.kill_nodes();
        let site_ids: Vec<_> = self.host.list_site_ids().collect();
        let mut all_rows = TraceRows::default();
        for rows in self.read_ledgers(&site_ids)? {
            all_rows.records.extend(rows.records);
            all_rows.statements.extend(rows.statements);
            all_rows.saves.extend(rows.saves);
        }
        (all_rows.records).retain(|row| row.interval < interval_count);
        (all_rows.statements).retain(|row| row.interval < interval_count);
        all_rows.saves.retain(|row| row.interval < interval_count);
        Ok(all_rows)
    }

    /// Counts each site's links at whose ends no fault lasts until the end of the run.
    fn count_working_links(&self) -> HashMap<NodeId, usize> {
        let faulty_ids: HashSet<_> = (self.scenario.faults.iter())
            .filter(|fault| fault.get_end_s() >= self.scenario.settings.duration_s)
            .flat_map(|fault| &fault.nodes)
            .collect();
        let mut link_counts = HashMap::new();
        for ends in self.scenario.links.iter().map(|&(a, b)| [a, b]) {
            if !ends
                .iter()
                .any(|id| id.is_gateway() || faulty_ids.contains(id))
            {
                ends.into_iter()
                    .for_each(|id| *link_counts.entry(id).or_default() += 1);
            }
        }
        link_counts
    }

    /// Returns when every running site has a statement for `last_interval`, a record of it for each
    /// working link and no pending record up to it, or at `deadline_s`.
    fn wait_for_settlement(&mut self, last_interval: u64, deadline_s: f64) -> Result<()> {
        let link_counts = self.count_working_links();
        let is_settled = |id: NodeId, rows: &TraceRows| {
            let last_records = (rows.records.iter()).filter(|row| row.interval == last_interval);
            (rows.statements.iter()).any(|row| row.interval >= last_interval)
                && last_records.count() >= link_counts.get(&id).copied().unwrap_or(0)
                && (rows.records.iter())
                    .all(|row| row.interval > last_interval || row.state == RecordState::Saved)
        };
        (self.options.print_progress)(&format!("waiting for interval {last_interval} to settle"));
        let site_ids = self.host.list_site_ids();
        let mut unsettled_ids: Vec<_> = site_ids.filter(|id| self.host.is_running(*id)).collect();
        while self.clock.get_time_s() < deadline_s {
            self.host.check_health()?;
            // Stopping at the first unsettled site keeps the polling from delaying the settlement.
            // A ledger that cannot be read now is reported by the final read.
            while let Some(&id) = unsettled_ids.last()
                && read_trace_rows(&self.host.fleet.get_data_path(id))
                    .is_ok_and(|rows| is_settled(id, &rows))
            {
                unsettled_ids.pop();
            }
            if unsettled_ids.is_empty() {
                break;
            }
            self.wait_until(self.clock.get_time_s() + POLL_PERIOD_S)?;
        }
        Ok(())
    }

    fn read_ledgers(&self, site_ids: &[NodeId]) -> Result<Vec<TraceRows>> {
        let fleet = &self.host.fleet;
        let ledgers = site_ids.par_iter().map(|&id| {
            read_trace_rows(&fleet.get_data_path(id))
                .with_context(|| format!("cannot read the ledger of site {id}"))
        });
        ledgers.collect()
    }
}
