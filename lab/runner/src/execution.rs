//! One host's part of a scenario, from time 0 to its end.

use crate::battery_process::BatteryProcess;
use crate::clock::{RunClock, truncate_time};
use crate::host::Host;
use crate::limits::{find_limit_deficit, submit_limits};
use crate::operator::Operator;
use crate::stalls::{build_stall_rows, record_core_stalls, record_stalls};
use crate::{Interrupt, RunOptions};
use anyhow::Result;
use nexbridge_fleet::{FleetSettings, FleetSpecification};
use nexbridge_scenario::{
    Fault, FaultAction, FaultEvent, Scenario, Traces, build_timeline, compute_snapshot_time_s,
    write_faults,
};
use nexbridge_types::{FleetTime, Manifest, NodeId};
use std::path::PathBuf;

const HEALTH_CHECK_PERIOD_S: f64 = 0.25;
const STARTUP_POLL_PERIOD_S: f64 = 0.1;
/// The work before the first setpoint must end this long before time 0.
pub const PREPARATION_TIME_S: f64 = 0.2;
const WARMUP_EPOCH_COUNT: f64 = 4.0;

enum Step {
    TakeSnapshots { fault_index: usize },
    ApplyEvent(FaultEvent),
}

pub struct Execution<'a> {
    pub host: Host<'a>,
    /// `None` on a host without gateways.
    pub operator: Option<Operator>,
    pub options: &'a RunOptions,
    pub scenario: &'a Scenario,
    pub clock: RunClock,
    /// Receives the traces that are written during the run.
    pub trace_directory: PathBuf,
    /// How long the nodes keep running after their last interval has settled.
    pub settlement_grace_time_s: f64,
}

impl Execution<'_> {
    /// Waits until status counts every site and the prices are published, or returns what is missing
    /// when the warm-up must start.
    pub fn wait_until_ready(&mut self) -> Result<Result<(), String>> {
        let deadline_s = -compute_warmup_time_s(self.scenario);
        loop {
            self.host.check_health()?;
            let deficit = self.operator.as_ref().and_then(|operator| {
                let deficit = operator.find_startup_deficit();
                (deficit.or_else(|| operator.publish_prices(self.scenario).err()))
                    .or_else(|| find_limit_deficit(&operator.build_limit_client(), self.scenario))
            });
            let time_s = self.clock.get_time_s();
            match (deficit, time_s < deadline_s) {
                (None, true) => return Ok(Ok(())),
                (Some(_), true) => self.wait_until(time_s + STARTUP_POLL_PERIOD_S)?,
                (None, false) => return Ok(Err("the fleet was up too late".to_owned())),
                (Some(deficit), false) => return Ok(Err(deficit)),
            }
        }
    }

    /// Sleeps, and meanwhile watches for signals and for processes that exit.
    pub fn wait_until(&mut self, time_s: f64) -> Result<()> {
        while self.clock.get_time_s() + 2.0 * HEALTH_CHECK_PERIOD_S < time_s {
            self.host.check_health()?;
            let check_time_s = self.clock.get_time_s() + HEALTH_CHECK_PERIOD_S;
            (self.clock).sleep_until(check_time_s, &self.options.interrupt)?;
        }
        Ok(self.clock.sleep_until(time_s, &self.options.interrupt)?)
    }

    /// Issues the setpoints and applies the faults until the scenario's duration is over. Returns
    /// the faults with their real times.
    pub fn run_timeline(&mut self) -> Result<Vec<Fault>> {
        let (scenario, options, clock) = (self.scenario, self.options, self.clock);
        let duration_s = scenario.settings.duration_s;
        if let Some(battery) = &mut self.host.battery {
            battery.start_traces(&clock, &scenario.settings)?;
        }
        let (operator, directory) = (self.operator.take(), self.trace_directory.clone());
        let stop = Interrupt::default();
        std::thread::scope(|scope| {
            let (directory, stop, clock) = (&directory, &stop, &clock);
            let threads = operator.as_ref().map(|operator| {
                [
                    scope.spawn(|| operator.submit_setpoints(scenario, clock, directory, stop)),
                    scope.spawn(|| {
                        submit_limits(
                            &operator.build_limit_client(),
                            scenario,
                            clock,
                            directory,
                            stop,
                        )
                    }),
                    scope.spawn(|| {
                        operator.record_status(options, duration_s, clock, directory, stop)
                    }),
                ]
            });
            let probes = [
                ("stalls.csv", scope.spawn(|| record_stalls(clock, stop))),
                (
                    "core_stalls.csv",
                    scope.spawn(|| record_core_stalls(clock, stop)),
                ),
            ];
            let faults = self.apply_faults();
            stop.set();
            let site_ids = Vec::from_iter(self.host.list_site_ids());
            for (name, probe) in probes {
                let stalls = probe.join().expect("no probe panics");
                write_faults(&directory.join(name), &build_stall_rows(&stalls, &site_ids))?;
            }
            for thread in threads.into_iter().flatten() {
                thread.join().expect("no operator thread panics")?;
            }
            faults
        })
    }

    fn apply_faults(&mut self) -> Result<Vec<Fault>> {
        let settings = &self.scenario.settings;
        let scheduled_faults = &self.scenario.faults;
        let start_time_s = self.clock.get_time_s();
        let mut faults = scheduled_faults.clone();
        self.wait_until(-PREPARATION_TIME_S)?;
        self.host.set_metering(true);
        for (time_s, step) in build_steps(self.scenario) {
            self.wait_until(time_s)?;
            let event = match step {
                Step::TakeSnapshots { fault_index } => {
                    (self.host).take_snapshots(fault_index, &scheduled_faults[fault_index])?;
                    continue;
                }
                Step::ApplyEvent(event) => event,
            };
            let scheduled = &scheduled_faults[event.fault_index];
            // The emulator applies network faults on schedule. A host that restarts during the run
            // skips the faults that are over.
            if scheduled.action.is_network() || scheduled.get_end_s() < start_time_s {
                continue;
            }
            let real_time_s = truncate_time(self.clock.get_time_s()).max(time_s);
            self.host.apply_event(&event, scheduled)?;
            self.host.check_health()?;
            let fault = &mut faults[event.fault_index];
            match event.is_start {
                true => fault.time_s = real_time_s,
                false => fault.duration_s = Some(truncate_time(real_time_s - fault.time_s + 5e-5)),
            }
        }
        self.wait_until(settings.duration_s)?;
        self.host.set_metering(false);
        self.host.check_health()?;
        faults.retain(|fault| fault.time_s < settings.duration_s);
        faults.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        Ok(faults)
    }

    /// Lets the last complete interval settle, stops all processes, and returns this host's traces.
    pub fn finish(
        mut self,
        faults: Vec<Fault>,
        get_sent_bytes: impl Fn(NodeId) -> Option<u64>,
    ) -> Result<Traces> {
        let resources = self.host.measure_resources(get_sent_bytes);
        let ledgers = self.collect_ledgers()?;
        let violation_count = self
            .host
            .battery
            .take()
            .map(BatteryProcess::finish)
            .transpose()?;
        let mut traces = Traces {
            faults,
            resources,
            offsets: self.host.read_offsets()?,
            ledgers,
            ..Traces::load(&self.trace_directory, self.scenario)?
        };
        traces.figures.limit_violation_count = violation_count;
        traces.figures.unexpected_exit_count = Some(0);
        Ok(traces)
    }
}

/// The time between a complete status and time 0, in which the idle fleet builds its offer curves.
pub fn compute_warmup_time_s(scenario: &Scenario) -> f64 {
    PREPARATION_TIME_S + WARMUP_EPOCH_COUNT * f64::from(scenario.settings.epoch_period_ms) / 1e3
}

/// Returns the fault events and the snapshots for rollbacks, sorted by time.
fn build_steps(scenario: &Scenario) -> Vec<(f64, Step)> {
    let interval_s = f64::from(scenario.settings.settlement_interval_s);
    let mut steps = Vec::new();
    for event in build_timeline(&scenario.faults, scenario.settings.duration_s) {
        let fault_index = event.fault_index;
        if event.is_start && scenario.faults[fault_index].action == FaultAction::Rollback {
            let time_s = compute_snapshot_time_s(event.time_s, interval_s);
            steps.push((time_s, Step::TakeSnapshots { fault_index }));
        }
        steps.push((event.time_s, Step::ApplyEvent(event)));
    }
    steps.sort_by(|left, right| left.0.total_cmp(&right.0));
    steps
}

/// Describes the fleet of `scenario`, whose settlement interval 0 starts at `origin_unix_s`.
pub fn build_specification(
    scenario: &Scenario,
    origin_unix_s: f64,
    key_seed: Option<u64>,
) -> FleetSpecification {
    let sites = scenario.sites.iter().map(|site| (site.id, site.nameplate));
    FleetSpecification {
        zoning: scenario.zoning.clone(),
        sites: sites.collect(),
        links: scenario.links.clone(),
        gateway_count: scenario.settings.gateway_count,
        settings: FleetSettings {
            settlement_interval_s: scenario.settings.settlement_interval_s,
            period_interval_count: scenario.settings.period_interval_count,
            sites_per_inlet: scenario.settings.sites_per_inlet,
            finish: scenario.settings.finish,
            epoch_period_ms: scenario.settings.epoch_period_ms,
            ..FleetSettings::new(FleetTime((origin_unix_s * 1e3).round() as u64))
        },
        key_seed,
    }
}

/// Returns pairs of gateway and site.
pub fn list_gateway_links(manifest: &Manifest) -> Vec<(NodeId, NodeId)> {
    let links = manifest
        .links
        .iter()
        .map(|&(lower, higher)| (higher, lower));
    (links.filter(|(gateway, site)| gateway.is_gateway() && !site.is_gateway())).collect()
}
