//! Waits for the last complete settlement interval, and collects the sites' ledger rows.

use crate::execution::Execution;
use anyhow::{Context, Result};
use nexbridge_ledger::{ErrorKind, LedgerError, LedgerReader, read_saved_entries};
use nexbridge_scenario::traces::LedgerRows;
use nexbridge_types::NodeId;
use rayon::prelude::*;
use std::path::Path;

/// P3 allows this long after the end of an interval or a reconnection.
const SETTLEMENT_TIMEOUT_S: f64 = 30.0;
const POLL_PERIOD_S: f64 = 0.5;

/// Whether the ledger has every receipt up to `last_interval`.
fn is_settled(data_path: &Path, last_interval: u32) -> Result<bool, LedgerError> {
    let reader = LedgerReader::open(data_path)?;
    Ok(reader.find_saved_interval()? >= Some(last_interval) && !reader.has_gap(&(0..=u32::MAX))?)
}

/// Returns what the ledger holds now, and everything that the site has ever reported as saved.
fn read_site_rows(data_path: &Path, trace_path: &Path, origin_unix_s: f64) -> Result<LedgerRows> {
    let entries = match LedgerReader::open(data_path) {
        Err(error) if matches!(error.kind, ErrorKind::Missing) => Vec::new(),
        reader => reader?.read_entries(&(0..=u32::MAX))?,
    };
    let mut rows = LedgerRows::from_entries(entries.iter().map(|opened| (&opened.entry, None)));
    let saves = read_saved_entries(trace_path)?;
    let reported = LedgerRows::from_entries(
        (saves.iter()).map(|(time_ms, entry)| (entry, Some(*time_ms as f64 / 1e3 - origin_unix_s))),
    );
    rows.add_lost_ledger(reported);
    Ok(rows)
}

impl Execution<'_> {
    /// Kills the nodes once settlement is over, and returns the rows of their ledgers.
    pub fn collect_ledgers(&mut self) -> Result<LedgerRows> {
        let settings = &self.scenario.settings;
        let interval_s = f64::from(settings.settlement_interval_s);
        let interval_count = (settings.duration_s / interval_s) as u32;
        if interval_count > 0 {
            let fault_ends = self.scenario.faults.iter().map(|fault| fault.get_end_s());
            let start_s = (fault_ends.filter(|end_s| *end_s < settings.duration_s))
                .fold(f64::from(interval_count) * interval_s, f64::max);
            self.wait_for_settlement(interval_count - 1, start_s + SETTLEMENT_TIMEOUT_S)?;
            let grace_end_s = self.clock.get_time_s() + self.settlement_grace_time_s;
            self.wait_until(grace_end_s)?;
        }
        self.host.check_health()?;
        self.host.kill_nodes();
        let origin_unix_s = self.clock.get_unix_origin_s();
        let get_paths = |id| {
            (
                id,
                self.host.fleet.get_data_path(id),
                self.host.get_saved_trace_path(id),
            )
        };
        let paths: Vec<_> = self.host.list_site_ids().map(get_paths).collect();
        let ledgers = paths.par_iter().map(|(id, data_path, trace_path)| {
            read_site_rows(data_path, trace_path, origin_unix_s)
                .with_context(|| format!("cannot read the ledger of site {id}"))
        });
        let mut all_rows = LedgerRows::default();
        for rows in ledgers.collect::<Result<Vec<_>>>()? {
            all_rows.add_ledger(rows);
        }
        Ok(all_rows)
    }

    /// Returns when every running site has saved `last_interval`, or at `deadline_s`.
    fn wait_for_settlement(&mut self, last_interval: u32, deadline_s: f64) -> Result<()> {
        (self.options.print_progress)(&format!("waiting for interval {last_interval} to settle"));
        // A host without sites cannot see when the others' sites have saved, and they need its gateways.
        if self.host.list_site_ids().next().is_none() {
            return self.wait_until(deadline_s);
        }
        let site_ids = self.host.list_site_ids();
        let mut unsettled_ids: Vec<NodeId> =
            site_ids.filter(|id| self.host.is_running(*id)).collect();
        while self.clock.get_time_s() < deadline_s {
            self.host.check_health()?;
            // Stopping at the first unsettled site keeps the polling from delaying the settlement.
            // A ledger that cannot be read now is reported by the final read.
            while let Some(&id) = unsettled_ids.last()
                && is_settled(&self.host.fleet.get_data_path(id), last_interval).unwrap_or(false)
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
}
