//! The battery models' true energy, and how closely a site can know it from its registers.

use super::deadlines::SAVE_DEADLINE_S;
use crate::FaultAction::{
    BatterySilent, MeterReset, MeterRollover, MeterStall, MeterZero, Pause, Rollback, Wipe,
};
use crate::check::{DISPATCH_DEADLINE_S, Run};
use std::collections::BTreeMap;
use std::ops::Range;

/// A site's view of an interval boundary may be off by this much, and its last reading this old.
pub(super) const BOUNDARY_ERROR_S: f64 = 1.5;
/// A running site stores its registers at least this often.
const STORE_PERIOD_S: f64 = 10.0;
/// A restarted site has the gateways' time this long after it is connected.
const TIME_ACQUISITION_S: f64 = 5.0;
/// Resolution of the energy registers at both ends of a difference.
const METER_ROUNDING_WH: f64 = 2.0;
/// The opening receipt is assumed to precede time 0 by at most this long.
const MAX_STARTUP_S: f64 = 60.0;

/// The faults of one site that affect its readings.
#[derive(Default)]
struct MeterFaults {
    /// The registers return no value or a false one.
    register_outages: Vec<Range<f64>>,
    /// The site is dead or paused, has a register outage, or has readings that only a lost disk held.
    reading_gaps: Vec<Range<f64>>,
    /// The reading gaps that a lost disk causes.
    disk_gaps: Vec<Range<f64>>,
    reset_times: Vec<f64>,
    /// The register outages in which the battery does not answer, and so stops.
    silences: Vec<Range<f64>>,
}

impl MeterFaults {
    fn find_register_outage(&self, time_s: f64) -> Option<&Range<f64>> {
        self.register_outages.iter().find(|outage| {
            outage.start <= time_s + BOUNDARY_ERROR_S && outage.end >= time_s - DISPATCH_DEADLINE_S
        })
    }

    /// Whether `time_s` is in a silence that no other fault of the readings comes near, after the battery has stopped,
    /// and the statements up to `stated_end_s` have the adjustment for it.
    fn is_adjusted_silence(&self, time_s: f64, stated_end_s: f64) -> bool {
        self.silences.iter().any(|silence| {
            let is_near = |other: &&Range<f64>| {
                other.start <= silence.end + DISPATCH_DEADLINE_S
                    && other.end >= silence.start - DISPATCH_DEADLINE_S
            };
            (silence.start + DISPATCH_DEADLINE_S..silence.end).contains(&time_s)
                && silence.end + DISPATCH_DEADLINE_S < stated_end_s
                && self.register_outages.iter().filter(is_near).count() == 1
                && self.reading_gaps.iter().filter(is_near).count() == 1
        })
    }

    /// The time of the last valid reading before `time_s`.
    fn find_last_reading_s(&self, time_s: f64) -> f64 {
        let mut reading_s = time_s - BOUNDARY_ERROR_S;
        while let Some(gap) = (self.reading_gaps.iter())
            .find(|gap| gap.end > reading_s && gap.start < reading_s + BOUNDARY_ERROR_S - 1e-6)
        {
            reading_s = gap.start - BOUNDARY_ERROR_S;
        }
        reading_s
    }

    /// The time by which a site has a valid reading after `time_s`.
    fn find_next_reading_s(&self, time_s: f64) -> f64 {
        let mut reading_s = time_s;
        while let Some(gap) = (self.reading_gaps.iter())
            .find(|gap| gap.start <= reading_s && gap.end + BOUNDARY_ERROR_S > reading_s)
        {
            reading_s = gap.end + BOUNDARY_ERROR_S;
        }
        reading_s
    }
}

/// The end of the last interval whose readings the gateways must hold at `time_s`.
fn find_acknowledged_end_s(run: &Run, site_index: usize, time_s: f64) -> f64 {
    let ends_s = run
        .iterate_intervals()
        .map(|interval| run.get_interval_end_s(interval));
    ends_s
        .take_while(|end_s| end_s + SAVE_DEADLINE_S <= time_s)
        .filter(|end_s| run.find_save_deadline_s(site_index, *end_s) <= time_s)
        .fold(0.0, f64::max)
}

/// Returns `time_s`, or the start of the pauses that last until then. A paused site stores no registers.
fn find_last_running_s(run: &Run, site_index: usize, time_s: f64) -> f64 {
    let id = run.scenario.sites[site_index].id;
    let mut running_s = time_s;
    while let Some(pause) = run.traces.faults.iter().find(|fault| {
        fault.action == Pause
            && fault.nodes.contains(&id)
            && fault.time_s < running_s
            && fault.get_end_s() >= running_s
    }) {
        running_s = pause.time_s;
    }
    running_s
}

/// A restarted site dates no reading before it has the gateways' time.
fn find_connection_s(run: &Run, site_index: usize, restart_s: f64) -> f64 {
    (run.topology
        .find_outage_end(site_index, restart_s, restart_s.next_up()))
    .unwrap_or(restart_s)
        + TIME_ACQUISITION_S
}

pub(super) struct Meters<'a> {
    run: &'a Run<'a>,
    /// By site index.
    faults: BTreeMap<usize, MeterFaults>,
}

impl<'a> Meters<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        let mut faults = BTreeMap::<_, MeterFaults>::new();
        for fault in &run.traces.faults {
            let period = match fault.action {
                MeterReset | MeterRollover => fault.time_s..fault.time_s,
                BatterySilent | MeterStall | MeterZero | Pause => fault.time_s..fault.get_end_s(),
                action if action.is_kill() => fault.time_s..fault.get_end_s(),
                _ => continue,
            };
            for index in (fault.nodes.iter()).filter_map(|id| run.scenario.find_site_index(*id)) {
                let site_faults = faults.entry(index).or_default();
                if fault.action.is_battery() {
                    site_faults.register_outages.push(period.clone());
                }
                if fault.action == BatterySilent {
                    site_faults.silences.push(period.clone());
                }
                if fault.action == MeterReset {
                    site_faults.reset_times.push(fault.time_s);
                }
                if matches!(fault.action, Wipe | Rollback) {
                    let start_s = find_acknowledged_end_s(run, index, fault.time_s);
                    let gap = start_s..find_connection_s(run, index, period.end);
                    site_faults.disk_gaps.push(gap.clone());
                    site_faults.reading_gaps.push(gap);
                } else if fault.action.is_kill() {
                    let end_s = find_connection_s(run, index, period.end);
                    let start_s = find_last_running_s(run, index, period.start) - STORE_PERIOD_S;
                    site_faults.reading_gaps.push(start_s..end_s);
                } else if !period.is_empty() {
                    site_faults.reading_gaps.push(period.clone());
                }
            }
        }
        Self { run, faults }
    }

    /// The site's true net energy since its opening receipt, and the error that its readings allow.
    /// `None` if no register holds that energy. The site's statements reach `stated_end_s`.
    pub fn read_meter(
        &self,
        site_index: usize,
        time_s: f64,
        stated_end_s: f64,
    ) -> Option<(f64, f64)> {
        let run = self.run;
        let snapshot = run.get_snapshots(time_s - 1e-3, time_s + 1e-3).first()?;
        let faults = self.faults.get(&site_index);
        if faults.is_some_and(|faults| {
            faults.find_register_outage(time_s).is_some()
                && !faults.is_adjusted_silence(time_s, stated_end_s)
        }) {
            return None;
        }
        let energy_wh = snapshot.rows[site_index].net_energy_wh
            - run.snapshots[0].rows[site_index].net_energy_wh;
        let timing_wh = self.find_peak_w(site_index, time_s, time_s) * BOUNDARY_ERROR_S / 3600.0;
        let destroyed_wh = self.bound_destroyed_wh(site_index, time_s);
        let [min_wh, max_wh] = self.bound_standby_wh(site_index);
        let tolerance_wh = METER_ROUNDING_WH + timing_wh + destroyed_wh + (max_wh - min_wh) / 2.0;
        Some((energy_wh + min_wh.midpoint(max_wh), tolerance_wh))
    }

    /// The range of the net energy from the opening receipt to time 0, as far as an idle inverter explains it.
    fn bound_standby_wh(&self, site_index: usize) -> [f64; 2] {
        let (scenario, openings) = (self.run.scenario, &self.run.traces.openings);
        let (site, inverter) = (
            &scenario.sites[site_index],
            scenario.get_inverter(site_index),
        );
        let energy_wh = self.run.snapshots[0].rows[site_index].net_energy_wh;
        let (range_wh, noise_percent) =
            match openings.binary_search_by_key(&site.id, |row| row.site_id) {
                // The site corrects the offset by its noisy readings.
                Ok(index) => (
                    [openings[index].max_energy_wh, openings[index].min_energy_wh]
                        .map(|opening_wh| energy_wh - opening_wh),
                    inverter.reading_noise_percent,
                ),
                Err(_) => ([energy_wh.min(0.0), energy_wh.max(0.0)], 0.0),
            };
        let limit_w = (inverter.offset_percent.abs() + noise_percent) / 100.0
            * site.nameplate.get_rating().0 as f64;
        let limit_wh = limit_w * MAX_STARTUP_S / 3600.0;
        range_wh.map(|standby_wh| standby_wh.clamp(-limit_wh, limit_wh))
    }

    /// A reset that only a lost disk has recorded leaves no trace if both registers regain their last
    /// acknowledged values. The statements then lack exactly the net value that was reset. Returns each
    /// such value until `time_s`, with its error.
    pub fn list_hidden_resets_wh(&self, site_index: usize, time_s: f64) -> Vec<(f64, f64)> {
        let Some(faults) = self.faults.get(&site_index) else {
            return Vec::new();
        };
        let find_hidden_wh = |&reset_s: &f64| {
            let earlier_times = faults
                .reset_times
                .iter()
                .filter(|other_s| **other_s < reset_s);
            let origin_s = earlier_times.copied().fold(0.0, f64::max);
            let [old_wh, reset_wh, new_wh] = [
                origin_s..faults.find_last_reading_s(reset_s),
                origin_s..reset_s,
                reset_s.floor()..faults.find_next_reading_s(reset_s),
            ]
            .map(|period| self.sum_directions_wh(site_index, period));
            let is_hidden = reset_s <= time_s
                && faults.disk_gaps.iter().any(|gap| gap.contains(&reset_s))
                && (0..2).all(|index| new_wh[index] + METER_ROUNDING_WH >= old_wh[index]);
            let error_wh = self.bound_energy_wh(site_index, reset_s.floor(), reset_s);
            is_hidden.then_some((reset_wh[0] - reset_wh[1], error_wh))
        };
        faults
            .reset_times
            .iter()
            .filter_map(find_hidden_wh)
            .collect()
    }

    /// The discharged and the charged energy between the rows in `period`.
    fn sum_directions_wh(&self, site_index: usize, period: Range<f64>) -> [f64; 2] {
        let mut sums_wh = [0.0; 2];
        for pair in self.run.get_snapshots(period.start, period.end).windows(2) {
            let step_wh =
                pair[1].rows[site_index].net_energy_wh - pair[0].rows[site_index].net_energy_wh;
            sums_wh[usize::from(step_wh < 0.0)] += step_wh.abs();
        }
        sums_wh
    }

    /// A reset destroys what the registers have counted since the site's last valid reading.
    pub fn bound_destroyed_wh(&self, site_index: usize, time_s: f64) -> f64 {
        let Some(faults) = self.faults.get(&site_index) else {
            return 0.0;
        };
        let reset_times = faults
            .reset_times
            .iter()
            .filter(|reset_s| **reset_s <= time_s);
        reset_times
            .map(|&reset_s| {
                self.bound_energy_wh(site_index, faults.find_last_reading_s(reset_s), reset_s)
            })
            .sum()
    }

    fn bound_energy_wh(&self, site_index: usize, start_s: f64, end_s: f64) -> f64 {
        let start_s = start_s.max(0.0);
        self.find_peak_w(site_index, start_s, end_s) * (end_s - start_s) / 3600.0
    }

    /// The site's highest absolute power within 2 s of the interval, or its rating if the trace
    /// lacks a row per second there.
    fn find_peak_w(&self, site_index: usize, start_s: f64, end_s: f64) -> f64 {
        let (from_s, to_s) = ((start_s - 2.0).max(0.0), end_s + 2.0);
        let nearby = self.run.get_snapshots(from_s, to_s);
        if nearby.len() as f64 + 1e-3 < (to_s - from_s).floor() {
            let nameplate = self.run.scenario.sites[site_index].nameplate;
            return nameplate.get_rating().0 as f64;
        }
        let powers = nearby
            .iter()
            .map(|snapshot| snapshot.rows[site_index].power_w.abs());
        // The energy also shows a peak between two rows.
        let mean_powers = nearby.windows(2).map(|pair| {
            let [before, after] = [&pair[0], &pair[1]].map(|snapshot| snapshot.rows[site_index]);
            (after.net_energy_wh - before.net_energy_wh).abs() * 3600.0
                / (after.time_s - before.time_s)
        });
        powers.chain(mean_powers).fold(0.0, f64::max)
    }
}
