//! Runs a scenario: advances the shards window by window, and applies setpoints and faults between windows.

use crate::audit::Audit;
use crate::capture::{Capture, Recorder};
use crate::clock::{NEVER, TimeBase, WALL_ORIGIN};
use crate::host::Host;
use crate::operator::sign_setpoint;
use crate::shard::Shard;
use crate::world::{World, encode_address};
use anyhow::Result;
use nexbridge_battery::{BatteryBank, BatteryModel, Misbehavior, TrueCharge};
use nexbridge_fleet::{FleetSettings, FleetSpecification};
use nexbridge_protocol::{Counters, Masking};
use nexbridge_scenario::traces::{PowerRow, ResourceRow, StatusRow};
use nexbridge_scenario::{NetworkModel, NodeChange, Scenario, Traces, build_timeline};
use nexbridge_types::manifest::Finish;
use nexbridge_types::{Instant, Manifest, NodeId, Power, SecretKey};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::collections::VecDeque;
use std::time::Duration;

/// From the start of the first process to time 0.
const STARTUP_DURATION: Duration = Duration::from_secs(15);
/// The delay of a link whose configured round trip is shorter than twice this.
const MIN_LINK_DELAY: Duration = Duration::from_micros(100);
const MAX_RESTART_DELAY: Duration = Duration::from_millis(20);
/// With fewer shards, a window has too little work to divide.
const MIN_PARALLEL_SHARD_COUNT: usize = 4;
/// IPv4 and UDP.
const HEADER_LENGTH: u64 = 28;

#[derive(Clone, Debug)]
pub struct SimulationOptions {
    pub seed: u64,
    pub masking: Masking,
    /// Whether to run on the current rayon thread pool instead of the calling thread.
    pub is_parallel: bool,
    /// Seconds between the rows of `batteries.csv`, besides those at interval ends.
    pub battery_trace_interval_s: u64,
    /// Whether to keep the power, battery and status traces, without which no promise can be checked.
    pub is_tracing: bool,
}

impl Default for SimulationOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            masking: Masking::Full,
            is_parallel: false,
            battery_trace_interval_s: 1,
            is_tracing: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub traces: Traces,
    /// Summed over all processes of all nodes, start-up included.
    pub counters: Counters,
    /// Broken invariants that only full knowledge reveals.
    pub violations: Vec<String>,
}

/// Sizes the process's thread pool, once. `None` is one thread per core.
pub fn configure_threads(thread_count: Option<usize>) -> Result<()> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count.unwrap_or(0));
    Ok(builder.build_global()?)
}

enum Action {
    ChangeNode(NodeId, NodeChange),
    SubmitSetpoint(Power),
}

pub struct Simulation<'a> {
    scenario: &'a Scenario,
    options: SimulationOptions,
    world: World,
    shards: Vec<Shard>,
    operator: SecretKey,
    setpoint_sequence: u64,
    /// Sorted by time.
    actions: VecDeque<(Instant, Action)>,
    now: Instant,
    next_sample_s: u64,
    /// Each site's counters at time 0.
    initial_counters: Vec<Counters>,
    audit: Audit,
    traces: Traces,
}

impl<'a> Simulation<'a> {
    /// Builds the fleet. Its processes start 15 s before time 0, in the first call of [`Self::advance_to`].
    pub fn new(scenario: &'a Scenario, options: SimulationOptions) -> Result<Self> {
        let settings = &scenario.settings;
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let specification = FleetSpecification {
            sites: scenario
                .sites
                .iter()
                .map(|site| (site.id, site.nameplate))
                .collect(),
            links: scenario.links.clone(),
            gateway_count: settings.gateway_count,
            settings: FleetSettings {
                settlement_interval_s: settings.settlement_interval_s,
                finish: settings.finish,
                epoch_period_ms: settings.epoch_period_ms,
                ..FleetSettings::new(WALL_ORIGIN)
            },
            key_seed: Some(rng.random()),
        };
        let mut host_indexes = 0..;
        let fleet = specification.generate_fleet(|_| host_indexes.next().map(encode_address))?;
        let node_manifests = fleet.manifest.build_node_manifests();
        let time_base = TimeBase {
            origin: Instant(0) + STARTUP_DURATION,
        };
        let world = World::new(
            fleet.manifest,
            time_base,
            NetworkModel::new(settings, &scenario.faults, rng.random()),
            options.masking,
            Duration::from_micros((settings.round_trip_ms * 500.0) as u64).max(MIN_LINK_DELAY),
        );
        let shard_length = 1 << world.shard_bits;
        let mut hosts = node_manifests
            .into_iter()
            .zip(fleet.secrets)
            .enumerate()
            .map(|(index, (manifest, secret))| {
                Host::new(
                    index as u32,
                    index % shard_length,
                    manifest,
                    secret,
                    SmallRng::from_rng(&mut rng),
                )
            });
        let mut models = scenario
            .sites
            .iter()
            .map(|site| BatteryModel::new(site.into()));
        let shards = (0..world.manifest.members.len().div_ceil(shard_length))
            .map(|index| {
                let mut batteries = BatteryBank::new(models.by_ref().take(shard_length).collect());
                batteries.start_sampling(time_base.origin);
                Shard::new(
                    index,
                    hosts.by_ref().take(shard_length).collect(),
                    batteries,
                )
            })
            .collect();
        let traces = Traces {
            setpoints: scenario.build_setpoint_schedule(),
            faults: scenario.faults.clone(),
            gateway_links: (world.manifest.links.iter())
                .filter(|(a, b)| !a.is_gateway() && b.is_gateway())
                .map(|&(site, gateway)| (gateway, site))
                .collect(),
            ..Traces::default()
        };
        let mut actions = Vec::new();
        for event in build_timeline(&scenario.faults, settings.duration_s) {
            let time = time_base.to_instant(event.time_s);
            actions.extend(
                event
                    .changes
                    .into_iter()
                    .map(|(id, change)| (time, Action::ChangeNode(id, change))),
            );
        }
        actions.extend(traces.setpoints.iter().map(|row| {
            (
                time_base.to_instant(row.time_s),
                Action::SubmitSetpoint(row.power),
            )
        }));
        actions.sort_by_key(|(time, _)| *time);
        Ok(Self {
            scenario,
            options,
            world,
            shards,
            operator: fleet.operator,
            setpoint_sequence: rng.random::<u64>() >> 1,
            actions: actions.into(),
            now: Instant(0),
            next_sample_s: 0,
            initial_counters: Vec::new(),
            audit: Audit::default(),
            traces,
        })
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.world.manifest
    }

    /// Records the node's link to `peer`, or all of its links, from now on and across restarts.
    pub fn start_capture(&mut self, id: NodeId, peer: Option<NodeId>) {
        self.update_host(id, |host, _| host.set_recorder(Recorder::new(peer)));
    }

    /// Removes the node's captures, oldest first.
    pub fn drain_captures(&mut self, id: NodeId) -> Vec<Capture> {
        self.update_host(id, |host, _| {
            host.recorder
                .as_ref()
                .map(Recorder::drain)
                .unwrap_or_default()
        })
    }

    /// Drops all datagrams between `a` and `b` for `duration`. The checkers do not know of this fault.
    pub fn cut_link(&mut self, a: NodeId, b: NodeId, duration: Duration) {
        self.world.cut_links.retain(|(_, until)| self.now < *until);
        self.world
            .cut_links
            .push(((a.min(b), a.max(b)), self.now + duration));
    }

    /// The site's battery at the current time, with its true charge, power and energy.
    pub fn inspect_battery(&mut self, site_id: NodeId) -> BatteryModel {
        let now = self.now;
        self.update_host(site_id, |host, batteries| {
            batteries
                .advance_model(host.battery_index.expect("site_id is a site"), now)
                .clone()
        })
    }

    pub fn get_charge_offset_percent(&mut self, site_id: NodeId) -> f64 {
        self.update_host(site_id, |host, _| {
            host.charge_offset
                .apply(TrueCharge::from_percent(0.0))
                .get_percent()
        })
    }

    /// Runs every event before `time_s`, which may be negative during start-up.
    pub fn advance_to(&mut self, time_s: f64) {
        let end = self.world.time_base.to_instant(time_s);
        while self.now < end {
            let sample_time = self.world.time_base.to_instant(self.next_sample_s as f64);
            let action_time = self.actions.front().map_or(NEVER, |(time, _)| *time);
            let stop_time = end.min(sample_time).min(action_time);
            if self.options.is_parallel && self.shards.len() >= MIN_PARALLEL_SHARD_COUNT {
                // Inside the pool, a window starts without waking a sleeping thread.
                rayon::scope(|_| self.run_windows(stop_time, true));
            } else {
                self.run_windows(stop_time, false);
            }
            if self.now == sample_time {
                self.record_samples();
                self.next_sample_s += 1;
            }
            while let Some((_, action)) = self.actions.pop_front_if(|(time, _)| *time <= self.now) {
                self.apply_action(action);
            }
        }
    }

    /// Runs until the end of the scenario.
    pub fn finish(mut self) -> Outcome {
        let duration_s = self.scenario.settings.duration_s;
        self.advance_to(duration_s);
        if duration_s.fract() != 0.0 {
            self.record_samples();
        }
        let mut datagram_count = 0;
        let hosts = || self.shards.iter().flat_map(Shard::get_hosts);
        for (host, initial) in hosts()
            .zip(&self.initial_counters)
            .filter(|(host, _)| !host.id.is_gateway())
        {
            let counters = host.get_counters();
            let sent_count = counters.datagrams_sent - initial.datagrams_sent;
            let byte_count = counters.bytes_sent - initial.bytes_sent + sent_count * HEADER_LENGTH;
            datagram_count += sent_count;
            self.traces.resources.push(ResourceRow {
                site_id: host.id,
                cpu_percent: None,
                pss_bytes: None,
                sent_bytes_per_s: Some(byte_count as f64 / duration_s),
            });
        }
        let counters = hosts()
            .map(Host::get_counters)
            .fold(Counters::default(), add_counters);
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
        self.audit.judge_epochs(NEVER);
        if counters.check_lane_failures > 0 && self.scenario.settings.finish == Finish::Gather {
            self.audit.record_violation(format!(
                "check_lane: {} gathered results lacked mass",
                counters.check_lane_failures
            ));
        }
        self.traces.figures.audited_result_count = Some(self.audit.audited_result_count);
        self.traces.figures.wrong_result_count = Some(self.audit.wrong_result_count);
        let datagrams_per_s = datagram_count as f64 / duration_s / self.scenario.sites.len() as f64;
        self.traces.figures.other.insert(
            "Datagrams sent per site per second".to_owned(),
            (datagrams_per_s * 100.0).round() / 100.0,
        );
        Outcome {
            traces: self.traces,
            counters,
            violations: self.audit.violations,
        }
    }

    /// # Panics
    /// If `id` is not a member of the fleet.
    fn update_host<T>(
        &mut self,
        id: NodeId,
        update: impl FnOnce(&mut Host, &mut BatteryBank) -> T,
    ) -> T {
        let index = self
            .world
            .manifest
            .find_member_index(id)
            .expect("id is a member of the fleet");
        let shard_length = 1 << self.world.shard_bits;
        self.shards[index / shard_length].update_host(index % shard_length, update)
    }

    /// Conservative parallel simulation: no datagram sent in a window arrives in the same window.
    fn run_windows(&mut self, end: Instant, is_parallel: bool) {
        while self.now < end {
            let window_end = end.min(self.now + self.world.lookahead);
            self.world.start_window();
            let run_window = |shard: &mut Shard| shard.run_window(&self.world, window_end);
            let next_event_time = match is_parallel {
                true => self.shards.par_iter_mut().map(run_window).min(),
                false => self.shards.iter_mut().map(run_window).min(),
            };
            self.now = next_event_time.unwrap_or(NEVER).clamp(window_end, end);
        }
    }

    fn apply_action(&mut self, action: Action) {
        let now = self.now;
        match action {
            Action::SubmitSetpoint(power) => {
                let manifest = self.world.manifest.clone();
                let issued_at = self.world.time_base.read_wall_clock(now, 0.0);
                self.setpoint_sequence += 1;
                let setpoint = sign_setpoint(
                    &self.operator,
                    &manifest.parameters,
                    issued_at,
                    self.setpoint_sequence,
                    power,
                );
                for gateway in &manifest.members[self.scenario.sites.len()..] {
                    self.update_host(gateway.id, |host, _| host.submit_setpoint(now, &setpoint));
                }
            }
            Action::ChangeNode(id, change) => self.update_host(id, |host, batteries| {
                let mut set_misbehavior = |action, value, is_active| {
                    if let (Some(index), Some(misbehavior)) =
                        (host.battery_index, Misbehavior::from_fault(action, value))
                    {
                        batteries.set_misbehavior(index, now, misbehavior, is_active);
                    }
                };
                match change {
                    NodeChange::StartBatteryFault(action, value) => {
                        set_misbehavior(action, value, true)
                    }
                    NodeChange::EndBatteryFault(action) => set_misbehavior(action, None, false),
                    NodeChange::Kill => host.kill(),
                    NodeChange::Restart(_) => host.schedule_start(now, MAX_RESTART_DELAY),
                    NodeChange::Pause => host.set_paused(now, true),
                    NodeChange::Resume => host.set_paused(now, false),
                    NodeChange::SetClockOffset(offset_s) => host.wall_clock_offset_s = offset_s,
                }
            }),
        }
    }

    fn record_samples(&mut self) {
        let (now, time_base) = (self.now, self.world.time_base);
        let time_s = time_base.to_seconds(now);
        if self.next_sample_s == 0 {
            self.initial_counters = self
                .shards
                .iter()
                .flat_map(Shard::get_hosts)
                .map(Host::get_counters)
                .collect();
        }
        let first_row = self.traces.power.len();
        self.audit.judge_epochs(now);
        for shard in &mut self.shards {
            self.audit.merge(now, &mut shard.audit);
            let samples = shard.batteries.drain_power_samples(now);
            for (row_index, sample) in (first_row..)
                .zip(samples)
                .filter(|_| self.options.is_tracing)
            {
                if row_index == self.traces.power.len() {
                    self.traces.power.push(PowerRow {
                        time_s: time_base.to_seconds(sample.time),
                        total_power_w: 0.0,
                    });
                }
                self.traces.power[row_index].total_power_w += sample.total_power.0 as f64;
            }
        }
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
        let parameters = &self.world.manifest.parameters;
        let gateways = self
            .shards
            .iter()
            .flat_map(Shard::get_hosts)
            .rev()
            .take(settings.gateway_count.into());
        let statuses = gateways
            .filter_map(Host::get_running_process)
            .filter_map(|process| {
                let (adopted_at, report) = process.observer.newest?;
                let local_now = process.clock.read(now);
                let commanded_w = process
                    .node
                    .get_setpoint(local_now)
                    .filter(|status| !status.remaining_lifetime.is_zero())
                    .map_or(0, |status| status.setpoint.value.power.0);
                let row = StatusRow {
                    time_s,
                    commanded_w: Some(commanded_w),
                    delivered_w: Some(report.metered_power.0),
                    shortfall_w: Some(commanded_w - report.metered_power.0),
                    reachable_site_count: Some(report.site_count),
                    unreachable_site_count: Some(parameters.site_count - report.site_count),
                    unreachable_capacity_wh: Some(
                        (parameters.total_capacity - report.reachable_capacity).0,
                    ),
                    age_s: Some((local_now - adopted_at + report.age).as_secs_f64()),
                    is_balancing_power_limited: Some(report.unbalanced_site_count > 0),
                };
                Some((report.holds_command, row))
            });
        self.traces.status.extend(
            statuses
                .max_by_key(|(holds_command, _)| *holds_command)
                .map(|(_, row)| row),
        );
    }
}

pub(crate) fn add_counters(left: Counters, right: Counters) -> Counters {
    macro_rules! add_fields {
        ($($field:ident),*) => { Counters { $($field: left.$field + right.$field,)* ..left } };
    }
    add_fields!(
        datagrams_sent,
        bytes_sent,
        malformed_datagrams,
        forged_datagrams,
        replayed_datagrams,
        rejected_setpoints,
        retransmissions,
        link_failures,
        epochs_initiated,
        results_adopted,
        check_lane_failures,
        dropped_messages,
        pauses
    )
}
