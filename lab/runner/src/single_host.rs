//! Runs a whole fleet on this machine, behind the network emulator.

use crate::RunOptions;
use crate::battery_process::BatteryProcess;
use crate::capacity::count_cores;
use crate::clock::{RunClock, read_unix_time_s, truncate_time};
use crate::directory::RunDirectory;
use crate::emulator::{Capture, Emulator, LinkModel};
use crate::execution::{
    Execution, PREPARATION_TIME_S, build_specification, compute_warmup_time_s, list_gateway_links,
};
use crate::host::{Host, build_launch, raise_file_limit_for_sites, reject_simulator_faults};
use crate::operator::{HttpPorts, Operator};
use anyhow::{Result, ensure};
use nexbridge_fleet::{NodeSettings, create_fleet_directory};
use nexbridge_scenario::{Delivery, Link, NetworkModel, Scenario, Traces};
use nexbridge_types::NodeId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Instant;

/// Time 0 is in the signed manifest, so it is chosen before the first process starts. A fleet that
/// is not up by then is started again with twice the allowance.
const MAX_ATTEMPT_COUNT: u32 = 4;
const STARTUP_BASE_TIME_S: f64 = 4.0;
const STARTUP_ROUND_TRIP_COUNT: f64 = 25.0;
/// Of a site's 50 ms, the part that the other terms of the estimate do not cover. See `journal/start-up.md`.
const STARTUP_CPU_TIME_PER_SITE_S: f64 = 0.035;
/// Creating files and processes does not scale with the cores.
const STARTUP_SERIAL_TIME_PER_SITE_S: f64 = 0.002;

#[derive(Clone)]
struct ScenarioLinks {
    model: Arc<NetworkModel>,
    node_ids: Arc<[NodeId]>,
    clock: RunClock,
    /// The network stays as it is at this time, while the last interval settles.
    final_time_s: f64,
    rng: SmallRng,
}

impl LinkModel for ScenarioLinks {
    fn route_datagram(&mut self, sent_at: Instant, source: usize, destination: usize) -> Delivery {
        let time_s = self.clock.convert_instant(sent_at).min(self.final_time_s);
        let (source, destination) = (self.node_ids[source], self.node_ids[destination]);
        (self.model).route_datagram(&mut self.rng, time_s, source, destination)
    }
}

struct SingleHostRun<'a> {
    scenario: &'a Scenario,
    options: &'a RunOptions,
    directory: RunDirectory,
    /// Sites, then gateways. The position of an id is its node index in the emulator.
    node_ids: Arc<[NodeId]>,
    /// Pairs of node indexes.
    captured_links: Vec<(usize, usize)>,
}

/// Runs `scenario`, writes every trace to the output directory, and returns the traces. The
/// datagrams of `captured_links` go to `capture.pcap`.
pub fn run_scenario(
    scenario: &Scenario,
    options: &RunOptions,
    captured_links: &[Link],
) -> Result<Traces> {
    reject_simulator_faults(scenario)?;
    raise_file_limit_for_sites(scenario.sites.len())?;
    // A trial manifest reveals bad input before any process starts. Its addresses are never used.
    let mut trial_ips = (Ipv4Addr::LOCALHOST.to_bits()..).map(Ipv4Addr::from_bits);
    let manifest = build_specification(scenario, 0.0, None)
        .generate_fleet(|_| trial_ips.next().map(|ip| (ip, 1).into()))?
        .manifest;
    let captured_links = captured_links.iter().map(|&(a, b)| {
        ensure!(
            manifest.links.contains(&(a.min(b), a.max(b))),
            "cannot capture {a}-{b}: the fleet has no such link"
        );
        let [a, b] = [a, b].map(|id| manifest.find_member_index(id).expect("links join members"));
        Ok((a, b))
    });
    let run = SingleHostRun {
        scenario,
        options,
        captured_links: captured_links.collect::<Result<_>>()?,
        directory: RunDirectory::lock(&options.output_directory)?,
        node_ids: manifest.members.iter().map(|member| member.id).collect(),
    };
    let mut allowance_s =
        (options.startup_time_s).map_or(estimate_startup_time_s(scenario), f64::from);
    let mut attempt_count = 0;
    loop {
        let message = match run.attempt_run(allowance_s)? {
            Ok(traces) => return Ok(traces),
            Err(deficit) => format!("the fleet was not up after {allowance_s:.1} s: {deficit}"),
        };
        attempt_count += 1;
        ensure!(attempt_count < MAX_ATTEMPT_COUNT, message);
        (options.print_progress)(&message);
        allowance_s *= 2.0;
    }
}

fn estimate_startup_time_s(scenario: &Scenario) -> f64 {
    let site_time_s =
        STARTUP_SERIAL_TIME_PER_SITE_S + STARTUP_CPU_TIME_PER_SITE_S / count_cores() as f64;
    let round_trip_s = (scenario.settings.round_trip_ms + scenario.settings.jitter_ms) / 1e3;
    STARTUP_BASE_TIME_S
        + compute_warmup_time_s(scenario)
        + STARTUP_ROUND_TRIP_COUNT * round_trip_s
        + site_time_s * scenario.sites.len() as f64
}

impl SingleHostRun<'_> {
    /// The inner error tells what was missing `allowance_s` after the start.
    fn attempt_run(&self, allowance_s: f64) -> Result<Result<Traces, String>> {
        let (scenario, options, directory) = (self.scenario, self.options, &self.directory);
        directory.clear()?;
        (options.print_progress)(&format!(
            "starting {} sites and {} gateways; time 0 is in {allowance_s:.1} s",
            scenario.sites.len(),
            scenario.settings.gateway_count
        ));
        let origin_unix_s = ((read_unix_time_s() + allowance_s) * 1e3).round() / 1e3;
        let clock = RunClock::from_unix_origin(origin_unix_s);
        let mut emulator = self.start_emulator(clock)?;
        let battery = BatteryProcess::start(
            options,
            directory,
            scenario,
            &scenario.sites,
            &directory.root,
            false,
        )?;
        let http_ports = HttpPorts::reserve(scenario.settings.gateway_count)?;
        let get_http_address = |gateway_index| http_ports.get_address(gateway_index);
        let addresses = emulator.get_addresses();
        let specification = build_specification(scenario, origin_unix_s, None);
        let fleet = create_fleet_directory(&directory.get_fleet_path(), &specification, |id| {
            let index = self.get_node_index(id);
            let listen = addresses.get_listen_address(index).into();
            NodeSettings {
                address: Some(addresses.get_relay_address(index).into()),
                launch: Some(build_launch(id, listen, Some(&battery), get_http_address)),
            }
        })?;
        let manifest = fleet.manifest.value;
        let operator = Operator::new(
            &http_ports.build_client_options(),
            fleet.operator,
            &manifest.parameters,
        )?;
        let dashboard_url = operator.get_dashboard_url().to_owned();
        let launches = fleet.nodes.into_iter().collect();
        let mut execution = Execution {
            host: Host::start(
                options,
                directory,
                Some(battery),
                launches,
                Vec::new(),
                scenario,
            )?,
            operator: Some(operator),
            options,
            scenario,
            clock,
            trace_directory: directory.root.clone(),
            settlement_grace_time_s: 0.0,
        };
        if let Err(deficit) = execution.wait_until_ready()? {
            emulator.take_statistics()?;
            return Ok(Err(deficit));
        }
        let startup_s = truncate_time(clock.get_time_s() + allowance_s);
        (options.print_progress)(&format!(
            "the fleet is up after {startup_s:.1} s; setpoints start in {:.1} s; dashboard: {dashboard_url}",
            allowance_s - startup_s
        ));

        execution.wait_until(-PREPARATION_TIME_S)?;
        emulator.take_statistics()?;
        let faults = execution.run_timeline()?;
        let statistics = emulator.take_statistics()?;
        (options.print_progress)(&format!("network emulator: {statistics}"));
        let get_sent_bytes = |id| Some(statistics.sent_bytes[self.get_node_index(id)]);
        let mut traces = execution.finish(faults, get_sent_bytes)?;
        traces.figures.origin_unix_s = Some(origin_unix_s);
        traces.figures.startup_s = Some(startup_s);
        traces.figures.other.extend(statistics.list_figures());
        traces.gateway_links = list_gateway_links(&manifest);
        traces.save_without_battery_traces(&directory.root)?;
        Ok(Ok(traces))
    }

    fn start_emulator(&self, clock: RunClock) -> Result<Emulator> {
        let (settings, faults) = (&self.scenario.settings, &self.scenario.faults);
        let model = Arc::new(NetworkModel::new(settings, faults, rand::random()));
        let node_count = self.node_ids.len();
        let models = (0..Emulator::choose_thread_count(node_count)).map(|_| ScenarioLinks {
            model: Arc::clone(&model),
            node_ids: Arc::clone(&self.node_ids),
            clock,
            final_time_s: settings.duration_s.next_down(),
            rng: SmallRng::from_os_rng(),
        });
        let capture_path = self.directory.root.join("capture.pcap");
        let capture = (!self.captured_links.is_empty())
            .then(|| Capture::create(&capture_path, &self.captured_links));
        Emulator::start(node_count, models.collect(), capture.transpose()?)
    }

    fn get_node_index(&self, id: NodeId) -> usize {
        self.node_ids.binary_search(&id).expect("`id` is a member")
    }
}
