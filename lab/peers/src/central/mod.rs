//! A central dispatcher over Mosquitto, in real time, with one real TCP connection per site.
//!
//! The dispatcher and the brokers share a network namespace, and the sites share another. The
//! scenario's delay and loss apply to every IP packet between the two. Needs root.

mod broker;
mod dispatcher;
mod faults;
mod messages;
mod network;
mod site;

use crate::traces::build_traces;
use anyhow::{Context as _, Result, anyhow};
use broker::Broker;
use dispatcher::{Dispatcher, WARM_UP_ROUND_COUNT};
use faults::FaultTargets;
use messages::Clock;
use network::{LATENESS_THRESHOLD, Network};
use nexbridge_dispatch::LaneUnit;
use nexbridge_scenario::{Scenario, SetpointRow, Traces};
use nexbridge_types::Instant;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rumqttc::QoS;
use site::{SiteState, run_site};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

const SITE_THREAD_COUNT: usize = 6;
const DISPATCHER_THREAD_COUNT: usize = 2;
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(120);
const SUBSCRIPTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The defaults are a plain installation. `journal/peer-comparison.md` has the gain of each option.
#[derive(Clone, Debug, clap::Parser)]
pub struct CentralOptions {
    /// MQTT quality of service of the commands
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=1))]
    pub qos: u8,
    /// Publish one message per site instead of one broadcast
    #[arg(long = "per-site-topics")]
    pub has_per_site_topics: bool,
    /// Number of Mosquitto processes, which divide the sites
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    pub broker_count: u16,
    /// Publish each setpoint this many times, so that TCP detects a loss without a timeout
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    pub copy_count: u8,
    /// Replace TCP's minimum retransmission timeout of 200 ms, and disable delayed acknowledgements
    /// and exponential backoff
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub min_rto_ms: Option<u32>,
    /// Commission the inverters, so that the sites overdrive them
    #[arg(long = "overdrive")]
    pub is_commissioned: bool,
    /// Seeds the losses and delays
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl CentralOptions {
    fn get_qos(&self) -> QoS {
        match self.qos {
            0 => QoS::AtMostOnce,
            _ => QoS::AtLeastOnce,
        }
    }

    fn get_broker_index(&self, site_index: usize) -> u16 {
        (site_index % usize::from(self.broker_count)) as u16
    }

    fn format_command_topic(&self, site_index: usize) -> String {
        match self.has_per_site_topics {
            true => format!("command/{site_index}"),
            false => "command".to_owned(),
        }
    }
}

/// What the dispatcher's and the sites' tasks share.
struct Context {
    options: CentralOptions,
    clock: Clock,
    site_count: usize,
    subscribed_count: AtomicUsize,
}

/// Runs `scenario`, whose links it uses only to tell the checker that all sites are connected.
pub fn run_central_dispatcher(scenario: &Scenario, options: &CentralOptions) -> Result<Traces> {
    faults::ensure_only_kills(scenario)?;
    let (_, max_file_count) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, max_file_count, max_file_count)?;
    let mut network = Network::start(&scenario.settings, options.min_rto_ms, options.seed)?;
    let mut brokers: Vec<_> = (network.broker_namespace).run_job(|| {
        (0..options.broker_count)
            .map(|index| Broker::start(index).map(Some))
            .collect()
    })?;
    let site_runtime = (network.site_namespace).run_job(|| build_runtime(SITE_THREAD_COUNT))?;
    let context = Arc::new(Context {
        options: options.clone(),
        clock: Clock(tokio::time::Instant::now()),
        site_count: scenario.sites.len(),
        subscribed_count: AtomicUsize::new(0),
    });
    let unit = compute_lane_unit(scenario);
    let (mut states, mut tasks) = (Vec::new(), JoinSet::new());
    for (site_index, site) in scenario.sites.iter().enumerate() {
        let mut state = SiteState::new(site_index, site, unit);
        if options.is_commissioned {
            state.commission(scenario);
        }
        let state = Arc::new(Mutex::new(state));
        let task = run_site(context.clone(), state.clone());
        tasks.spawn_on(task, site_runtime.handle());
        states.push(state);
    }
    let (origin, setpoints) =
        network.broker_namespace.run_job(|| {
            build_runtime(DISPATCHER_THREAD_COUNT)?.block_on(async {
            let dispatcher = Dispatcher::connect(context.clone(), &mut tasks).await?;
let targets = FaultTargets { sites: &states, brokers: &mut brokers };
            tokio::select! {
                result = drive_run(scenario, &context, &dispatcher, &network, targets) => result,
                Some(result) = tasks.join_next() => {
                    result?.context("an MQTT client failed")?;
                    Err(anyhow!("an MQTT client ended before the scenario"))
                }
            }
        })
        })?;
    network.stop()?;
    drop((site_runtime, brokers));
    let writes = states
        .iter()
        .flat_map(|state| std::mem::take(&mut state.lock().expect("a site panicked").writes));
    let mut traces = build_traces(scenario, origin, writes.collect(), setpoints);
    traces.figures.other = summarize_traffic(scenario, &network);
    Ok(traces)
}

fn build_runtime(thread_count: usize) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    Ok(builder.worker_threads(thread_count).enable_all().build()?)
}

/// Returns the smallest unit in which the sum of all capacities and limits fits 30 bits.
fn compute_lane_unit(scenario: &Scenario) -> LaneUnit {
    let nameplates = scenario.sites.iter().map(|site| site.nameplate);
    let bound: i64 = nameplates
        .map(|nameplate| nameplate.capacity.0 + nameplate.max_charge.0 + nameplate.max_discharge.0)
        .sum();
    LaneUnit {
        exponent: bound.max(1).ilog2().saturating_sub(29) as u8,
    }
}

/// Waits for all subscriptions and follows the scenario. Returns time 0 and the submitted setpoints.
async fn drive_run(
    scenario: &Scenario,
    context: &Context,
    dispatcher: &Dispatcher,
    network: &Network,
    mut targets: FaultTargets<'_>,
) -> Result<(Instant, Vec<SetpointRow>)> {
    let clock = context.clock;
    while context.subscribed_count.load(Relaxed) < context.site_count {
        anyhow::ensure!(
            clock.0.elapsed() < SUBSCRIPTION_TIMEOUT,
            "{} of {} sites subscribed within {SUBSCRIPTION_TIMEOUT:?}",
            context.subscribed_count.load(Relaxed),
            context.site_count
        );
        tokio::time::sleep(SUBSCRIPTION_POLL_INTERVAL).await;
    }
    let origin_round = clock.get_round() + 1 + u64::from(WARM_UP_ROUND_COUNT);
    let origin = Instant(0) + Duration::from_secs(origin_round);
    let inject_faults = async {
        clock.sleep_until(origin).await;
        network.downlink.reset();
        network.uplink.reset();
        targets.inject_faults(scenario, clock, origin).await
    };
    let (setpoints, ()) =
        tokio::try_join!(dispatcher.follow_scenario(scenario, origin), inject_faults)?;
    Ok((origin, setpoints))
}

fn summarize_traffic(scenario: &Scenario, network: &Network) -> BTreeMap<String, f64> {
    let site_seconds = scenario.sites.len() as f64 * scenario.settings.duration_s;
    let late_name = format!("packets over {LATENESS_THRESHOLD:?} late, %");
    let mut figures = BTreeMap::new();
    for (direction, counters) in [("Downlink", &network.downlink), ("Uplink", &network.uplink)] {
        let load = |counter: &AtomicU64| counter.load(Relaxed) as f64;
        let compute_percent = |counter| 100.0 * load(counter) / load(&counters.packet_count);
        for (name, value) in [
            (
                "bytes/s per site",
                load(&counters.byte_count) / site_seconds,
            ),
            (
                "packets dropped, %",
                compute_percent(&counters.dropped_count),
            ),
            (&late_name, compute_percent(&counters.late_count)),
        ] {
            figures.insert(format!("{direction} {name}"), value);
        }
    }
    figures
}
