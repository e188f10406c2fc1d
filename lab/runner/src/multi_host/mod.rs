//! Runs one host's share of a fleet that spans several machines and their real network.
//!
//! The hosts share no disk and send each other no commands. Each derives the same fleet from the
//! same arguments, and follows the scenario on the clock of the operator's host.

mod clock_sync;
mod credentials;
mod layout;
mod load;
mod merge;
mod part;
mod phases;
mod segments;
mod series;

pub use merge::{MergedRun, merge_parts};

use crate::battery_process::BatteryProcess;
use crate::clock::{RunClock, truncate_time};
use crate::directory::{RunDirectory, remove_path};
use crate::execution::{Execution, build_specification, list_gateway_links};
use crate::host::{Host, build_launch, raise_file_limit_for_sites};
use crate::operator::Operator;
use crate::{Interrupt, RunOptions};
use anyhow::{Context, Result, ensure};
use clock_sync::{ClockEstimate, ClockServer, estimate_clock_offset};
use credentials::ApiCredentials;
use layout::{Layout, OPERATOR_HOST_INDEX, get_listen_address};
use load::{CoreLoad, LoadSeries};
use nexbridge_fleet::{
    FleetDirectory, NodeLaunch, NodeSettings, create_fleet_directory, read_manifest,
    read_secret_key,
};
use nexbridge_scenario::{Scenario, Site, Traces};
use nexbridge_types::NodeId;
use part::{BatterySeries, Part, count_power_samples, encode_power};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;

/// The subdirectory of the operator's output directory with its setpoints, status and faults.
const OPERATOR_TRACES: &str = "operator";
const MIN_CLOCK_SYNC_TIMEOUT_S: f64 = 10.0;
/// A restarted host falls back on its stored clock offset after this time.
const RESTART_CLOCK_SYNC_TIMEOUT_S: f64 = 1.0;
/// Other hosts' sites may still need this host's acknowledgements after its own records are saved.
const SETTLEMENT_GRACE_TIME_S: f64 = 5.0;

#[derive(Clone, Debug)]
pub struct HostOptions {
    pub hosts_path: PathBuf,
    pub host_index: usize,
    /// Time 0, in Unix seconds on the wall clock of the operator's host.
    pub start_unix_s: f64,
    /// Derives every key of the fleet.
    pub key_seed: u64,
    /// Holds the fleet, the logs and the raw traces.
    pub work_directory: PathBuf,
}

/// Stored once the fleet's files are durable. A start with the same values resumes the run.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    run_id: u64,
    host_index: usize,
    clock_estimate: ClockEstimate,
}

struct MultiHostRun<'a> {
    scenario: &'a Scenario,
    options: &'a RunOptions,
    host_options: &'a HostOptions,
    layout: Layout,
    directory: RunDirectory,
    /// Equal on all hosts if and only if they were given the same run.
    run_id: u64,
    node_ids: Vec<NodeId>,
    sites: Vec<Site>,
}

/// Runs this host's share of `scenario`, and returns the path of the part that it has written.
pub fn run_host_share(
    scenario: &Scenario,
    options: &RunOptions,
    host_options: &HostOptions,
) -> Result<PathBuf> {
    crate::host::reject_simulator_faults(scenario)?;
    let layout = Layout::load(&host_options.hosts_path, scenario)?;
    let (host_index, start_unix_s) = (host_options.host_index, host_options.start_unix_s);
    ensure!(
        host_index < layout.hosts.len(),
        "the host index is {host_index}, but {} lists {} hosts",
        host_options.hosts_path.display(),
        layout.hosts.len()
    );
    ensure!(
        (0.0..1e11).contains(&start_unix_s),
        "the start time {start_unix_s} is not a Unix time in seconds"
    );
    let node_ids = layout.list_node_ids(host_index);
    let mut sites = scenario.sites.clone();
    sites.retain(|site| node_ids.binary_search(&site.id).is_ok());
    raise_file_limit_for_sites(sites.len())?;
    let mut hasher = DefaultHasher::new();
    (start_unix_s.to_bits(), host_options.key_seed, &layout.nodes).hash(&mut hasher);
    (&scenario.links, scenario.settings.duration_s.to_bits()).hash(&mut hasher);
    options.trace_interval_s.hash(&mut hasher);
    let run = MultiHostRun {
        scenario,
        options,
        host_options,
        layout,
        directory: RunDirectory::lock(&host_options.work_directory)?,
        run_id: hasher.finish(),
        node_ids,
        sites,
    };
    run.run_share()
}

impl MultiHostRun<'_> {
    fn run_share(&self) -> Result<PathBuf> {
        let (scenario, options, directory) = (self.scenario, self.options, &self.directory);
        let host_index = self.host_options.host_index;
        let local_clock = RunClock::from_unix_origin(self.host_options.start_unix_s);
        let launch_time_s = local_clock.get_time_s();
        let stored_estimate = self.load_checkpoint().map(|stored| stored.clock_estimate);
        if stored_estimate.is_none() {
            ensure!(
                launch_time_s < scenario.settings.duration_s,
                "the start time is {launch_time_s:.0} s in the past, so the run is over"
            );
            directory.clear()?;
        }
        fs::create_dir_all(&options.output_directory)?;
        let part_path = Part::get_path(&options.output_directory, host_index);
        remove_path(&part_path)?;

        let is_operator = host_index == OPERATOR_HOST_INDEX;
        let clock_address = get_listen_address(self.layout.hosts[OPERATOR_HOST_INDEX]);
        let (_clock_server, clock_estimate) = match is_operator {
            true => {
                let server = ClockServer::start(clock_address, self.run_id, local_clock)?;
                (Some(server), ClockEstimate::default())
            }
            false => (None, self.synchronize_clock(&local_clock, stored_estimate)?),
        };
        let clock =
            RunClock::from_unix_origin(local_clock.get_unix_origin_s() - clock_estimate.offset_s);
        (options.print_progress)(&format!(
            "host {host_index} starts {} nodes at {:.1} s; clock offset {:.1} ms",
            self.node_ids.len(),
            clock.get_time_s(),
            clock_estimate.offset_s * 1e3
        ));

        let segments_path = directory.get_segments_path();
        let segment_path = segments::create_segment(&segments_path, clock.get_time_s())?;
        let start_battery = || {
            BatteryProcess::start(
                options,
                directory,
                scenario,
                &self.sites,
                &segment_path,
                true,
            )
        };
        let battery = (!self.sites.is_empty()).then(start_battery).transpose()?;
        let launches = self.node_ids.iter().map(|&id| {
            let listen = get_listen_address(self.layout.nodes[&id].1);
            (id, build_launch(id, listen, battery.as_ref(), |_| listen))
        });
        let launches = launches.collect();
        if stored_estimate.is_none() {
            self.create_fleet(&launches, clock_estimate)?;
        }
        let api_addresses = self.layout.list_gateway_addresses();
        let credentials = ApiCredentials::derive(self.host_options.key_seed, &api_addresses)?;
        let gateway_arguments = credentials.store_files(&directory.get_fleet_path())?;
        let (operator, gateway_links) = match is_operator {
            true => {
                let fleet = FleetDirectory::new(directory.get_fleet_path());
                let manifest = read_manifest(&fleet.get_manifest_path())?.value;
                let secret = read_secret_key(&fleet.get_operator_key_path())?;
                let client_options = credentials.build_client_options(&api_addresses);
                let operator = Operator::new(&client_options, secret, &manifest.parameters)?;
                (Some(operator), list_gateway_links(&manifest))
            }
            false => (None, Vec::new()),
        };
        let mut execution = Execution {
            host: Host::start(
                options,
                directory,
                battery,
                launches,
                gateway_arguments,
                scenario,
            )?,
            operator,
            options,
            scenario,
            clock,
            trace_directory: segment_path.clone(),
            settlement_grace_time_s: SETTLEMENT_GRACE_TIME_S,
        };
        let startup_s = match is_operator && clock.get_time_s() < 0.0 {
            true => self.measure_startup(&mut execution, launch_time_s)?,
            false => None,
        };

        let stop = Interrupt::default();
        let (mut traces, load) = std::thread::scope(|scope| {
            let synchronizer = scope.spawn(|| segments::sync_segment(&segment_path, &clock, &stop));
            let sampler = scope.spawn(|| CoreLoad::record(&clock, &stop));
            let faults = execution.run_timeline();
            stop.set();
            synchronizer
                .join()
                .expect("`sync_segment` does not panic")?;
            let load = sampler.join().expect("`record` does not panic")?;
            anyhow::Ok((execution.finish(faults?, |_| None)?, load))
        })?;
        traces.gateway_links = gateway_links;
        traces.figures.startup_s = startup_s;
        let outages = segments::join_segments(&segments_path, scenario, &mut traces)?;
        // A battery simulator that is stopped early ends with rows that no other host has.
        let periods_s = [
            options.trace_interval_s,
            scenario.settings.settlement_interval_s,
        ];
        traces.batteries.retain(|row| {
            (periods_s.iter()).any(|period_s| row.time_s % f64::from(*period_s) == 0.0)
                || row.time_s > scenario.settings.duration_s - 1e-3
        });
        if is_operator {
            traces.save(&options.output_directory.join(OPERATOR_TRACES))?;
        }
        self.build_part(traces, &load, outages, clock_estimate)
            .save(&part_path)?;
        Ok(part_path)
    }

    fn get_checkpoint_path(&self) -> PathBuf {
        self.directory.get_fleet_path().join("checkpoint.json")
    }

    fn load_checkpoint(&self) -> Option<Checkpoint> {
        let bytes = fs::read(self.get_checkpoint_path()).ok()?;
        serde_json::from_slice(&bytes)
            .ok()
            .filter(|stored: &Checkpoint| {
                (stored.run_id, stored.host_index) == (self.run_id, self.host_options.host_index)
            })
    }

    fn synchronize_clock(
        &self,
        clock: &RunClock,
        stored_estimate: Option<ClockEstimate>,
    ) -> Result<ClockEstimate> {
        let server = self.layout.hosts[OPERATOR_HOST_INDEX];
        let timeout_s = match stored_estimate {
            Some(_) => RESTART_CLOCK_SYNC_TIMEOUT_S,
            None => MIN_CLOCK_SYNC_TIMEOUT_S.max(-clock.get_time_s()),
        };
        let interrupt = &self.options.interrupt;
        let estimate = estimate_clock_offset(server, self.run_id, clock, timeout_s, interrupt)?;
        estimate.or(stored_estimate).with_context(|| {
            format!(
                "host 0 did not answer at {server} within {timeout_s:.0} s; it must run the same \
                 binary with the same scenario, hosts file, start time, seed and trace interval"
            )
        })
    }

    /// Writes the files of this host's nodes, then the checkpoint, and makes both durable.
    fn create_fleet(
        &self,
        launches: &BTreeMap<NodeId, NodeLaunch>,
        clock_estimate: ClockEstimate,
    ) -> Result<()> {
        let options = self.host_options;
        let specification =
            build_specification(self.scenario, options.start_unix_s, Some(options.key_seed));
        let fleet_path = self.directory.get_fleet_path();
        create_fleet_directory(&fleet_path, &specification, |id| NodeSettings {
            address: Some(self.layout.nodes[&id].1),
            launch: launches.get(&id).copied(),
        })?;
        let checkpoint = Checkpoint {
            run_id: self.run_id,
            host_index: options.host_index,
            clock_estimate,
        };
        let file_system = File::open(fleet_path)?;
        nix::unistd::syncfs(&file_system)?;
        fs::write(self.get_checkpoint_path(), serde_json::to_vec(&checkpoint)?)?;
        Ok(nix::unistd::syncfs(&file_system)?)
    }

    /// The other hosts cannot be told to wait, so the run starts even if the fleet is incomplete.
    fn measure_startup(
        &self,
        execution: &mut Execution,
        launch_time_s: f64,
    ) -> Result<Option<f64>> {
        let readiness = execution.wait_until_ready()?;
        let startup_s = truncate_time(execution.clock.get_time_s() - launch_time_s);
        (self.options.print_progress)(&match &readiness {
            Ok(()) => format!("the fleet is up after {startup_s:.1} s"),
            Err(deficit) => format!("warning: the fleet is not up at time 0: {deficit}"),
        });
        Ok(readiness.ok().map(|()| startup_s))
    }

    fn build_part(
        &self,
        traces: Traces,
        load: &CoreLoad,
        outages: Vec<(f64, f64)>,
        clock_estimate: ClockEstimate,
    ) -> Part {
        Part {
            run_id: self.run_id,
            host_index: self.host_options.host_index,
            host_count: self.layout.hosts.len(),
            node_ids: self.node_ids.clone(),
            clock_estimate,
            outages,
            stalls: (traces.stalls.iter())
                .map(|stall| (stall.time_s, stall.get_end_s()))
                .collect(),
            power: encode_power(
                &traces.power,
                &self.sites,
                count_power_samples(self.scenario),
            ),
            load: LoadSeries::encode(load),
            batteries: BatterySeries::encode(&traces.batteries),
            ledgers: traces.ledgers,
            resources: traces.resources,
            limit_violation_count: traces.figures.limit_violation_count.unwrap_or(0),
        }
    }
}
