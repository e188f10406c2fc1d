//! Collects what the checkers need: samples while the scenario runs, and ledgers after it.

use super::{Outcome, Simulation};
use crate::clock::NEVER;
use crate::disk::Disk;
use crate::host::Host;
use crate::operator::build_status_row;
use crate::traffic::Traffic;
use nexbridge_audit::Suspicion;
use nexbridge_battery::TrueCharge;
use nexbridge_battery_simulator::BatteryModel;
use nexbridge_runner::record_exclusions;
use nexbridge_scenario::traces::OffsetRow;
use nexbridge_scenario::traces::{PowerRow, ResourceRow};
use nexbridge_types::Power;
use rayon::prelude::*;
use strum::VariantArray;

/// P3 allows this long after the end of an interval or a reconnection.
const SETTLEMENT_TIMEOUT_S: f64 = 30.0;

impl Simulation<'_> {
    /// Runs until the end of the scenario, and then until its last whole interval is settled.
    pub fn finish(mut self) -> Outcome {
        let settings = &self.scenario.settings;
        self.advance_to(settings.duration_s);
        if settings.duration_s.fract() != 0.0 {
            (self.shards.iter_mut()).for_each(|shard| shard.sample_power(self.now));
            self.record_samples();
        }
        self.record_costs();
        self.options.is_tracing = false;
        let interval_count =
            (settings.duration_s / f64::from(settings.settlement_interval_s)) as u32;
        self.wait_for_settlement(interval_count);
        self.record_ledgers();
        self.merge_audits();
        self.audit.judge_epochs(NEVER);
        self.traces.figures.audited_result_count = Some(self.audit.audited_result_count);
        self.traces.figures.wrong_result_count = Some(self.audit.wrong_result_count);
        Outcome {
            traffic: self.iterate_hosts().map(|host| host.traffic).sum(),
            has_lie_alarm: self.has_lie_alarm,
            traces: self.traces,
            violations: self.audit.violations,
        }
    }

    /// Must follow `Shard::sample_power` on every shard.
    pub(super) fn read_grid_power(&self) -> Option<Power> {
        let last_samples = (self.shards.iter()).filter_map(|shard| shard.power_samples.last());
        let offset = Power((self.scenario.settings.grid_meter_offset_mw * 1e6) as i64);
        let power = offset + last_samples.map(|sample| sample.total_power).sum::<Power>();
        self.scenario.settings.has_grid_meter.then_some(power)
    }

    /// Must follow `Shard::sample_power` on every shard.
    pub(super) fn record_samples(&mut self) {
        let (now, time_base) = (self.now, self.world.time_base);
        let time_s = time_base.to_seconds(now);
        if self.next_sample_s == 0 {
            self.initial_traffic = self.iterate_hosts().map(|host| host.traffic).collect();
        }
        self.merge_audits();
        self.audit.judge_epochs(now);
        self.world.grid_power = self.read_grid_power();
        let first_row = self.traces.power.len();
        for shard in &mut self.shards {
            for (row_index, sample) in (first_row..)
                .zip(std::mem::take(&mut shard.power_samples))
                .filter(|_| self.options.is_tracing)
            {
                if row_index == self.traces.power.len() {
                    self.traces.power.push(PowerRow {
                        time_s: time_base.to_seconds(sample.time),
                        total_power_w: 0.0,
                        gross_power_w: None,
                    });
                }
                let row = &mut self.traces.power[row_index];
                row.total_power_w += sample.total_power.0 as f64;
                *row.gross_power_w.get_or_insert(0.0) += sample.gross_power.0 as f64;
            }
        }
        self.record_zone_powers();
        if !self.options.is_tracing {
            return;
        }
        let settings = &self.scenario.settings;
        let intervals_s = [
            self.options.battery_trace_interval_s,
            settings.settlement_interval_s.into(),
        ];
        if time_s >= settings.duration_s
            || intervals_s
                .iter()
                .any(|interval_s| self.next_sample_s.is_multiple_of(*interval_s))
        {
            let models = self
                .shards
                .iter_mut()
                .flat_map(|shard| shard.batteries.advance_all(now));
            self.traces.batteries.extend(
                models
                    .zip(&self.scenario.sites)
                    .map(|(model, site)| model.to_trace_row(site.id, time_s)),
            );
        }
        let statuses = self.fetch_statuses();
        for status in &statuses {
            self.record_zone_deliveries(time_s, status);
            record_exclusions(&mut self.traces.exclusions, time_s, status);
            self.has_lie_alarm |= status.alarms.iter().any(|alarm| {
                (Suspicion::VARIANTS.iter()).any(|suspicion| alarm.message == suspicion.to_string())
            });
        }
        if settings.charge_target.is_some() {
            self.record_recovery(time_s, &statuses);
        }
        self.traces.status.push(build_status_row(time_s, &statuses));
    }

    fn merge_audits(&mut self) {
        for shard in &mut self.shards {
            self.audit.merge(self.now, &mut shard.audit);
        }
    }

    fn record_costs(&mut self) {
        let (sites, duration_s) = (&self.scenario.sites, self.scenario.settings.duration_s);
        let hosts = self.iterate_hosts().take(sites.len());
        let traffic: Vec<_> = hosts
            .zip(&self.initial_traffic)
            .map(|(host, initial)| host.traffic - *initial)
            .collect();
        let rows = sites
            .iter()
            .zip(&traffic)
            .map(|(site, traffic)| ResourceRow {
                site_id: site.id,
                cpu_percent: None,
                pss_bytes: None,
                sent_bytes_per_s: Some(traffic.byte_count as f64 / duration_s),
            });
        self.traces.resources = rows.collect();
        let offsets = (self.iterate_hosts().take(sites.len())).map(|host| OffsetRow {
            site_id: host.id,
            offset_percent: host
                .charge_offset
                .apply(TrueCharge::from_percent(0.0))
                .get_percent(),
        });
        self.traces.offsets = offsets.collect();
        self.traces.openings = self
            .iterate_hosts()
            .filter_map(|host| host.opening)
            .collect();
        let datagram_count = traffic.into_iter().sum::<Traffic>().datagram_count;
        let rate = datagram_count as f64 / duration_s / sites.len() as f64;
        self.traces.figures.other.insert(
            "Datagrams per site per second".to_owned(),
            (rate * 100.0).round() / 100.0,
        );
        let models = self
            .shards
            .iter_mut()
            .flat_map(|shard| shard.batteries.advance_all(self.now));
        let violations = models.map(BatteryModel::get_violations);
        self.traces.figures.limit_violation_count = Some(
            violations
                .map(|counts| counts.power_count + counts.charge_count)
                .sum(),
        );
    }

    fn wait_for_settlement(&mut self, interval_count: u32) {
        let settings = &self.scenario.settings;
        let last_end_s = f64::from(interval_count) * f64::from(settings.settlement_interval_s);
        let fault_ends = self.scenario.faults.iter().map(|fault| fault.get_end_s());
        let deadline_s = fault_ends
            .filter(|end_s| *end_s < settings.duration_s)
            .fold(last_end_s, f64::max)
            + SETTLEMENT_TIMEOUT_S;
        let is_settled = |host: &Host| {
            host.id.is_gateway()
                || !host.is_running()
                || host.disk.directory.ledger.is_complete(interval_count)
        };
        let mut time_s = settings.duration_s;
        while time_s < deadline_s && !self.iterate_hosts().all(is_settled) {
            time_s = deadline_s.min(time_s + 1.0);
            self.advance_to(time_s);
        }
    }

    fn record_ledgers(&mut self) {
        let disks = Vec::from_iter(self.iterate_hosts().map(|host| &host.disk));
        let ledgers: Vec<_> = if self.options.is_parallel {
            disks.into_par_iter().map(Disk::list_ledger_rows).collect()
        } else {
            disks.into_iter().map(Disk::list_ledger_rows).collect()
        };
        for rows in ledgers {
            self.traces.ledgers.add_ledger(rows);
        }
    }
}
