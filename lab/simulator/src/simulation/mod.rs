//! Runs a scenario: advances the shards window by window, and applies setpoints and faults between windows.

mod baseline;
mod control_room;
mod evidence;
mod limits;
mod mean_use;
pub(crate) mod revisions;
mod zone_traces;

pub use mean_use::MeanUse;

use crate::audit::Audit;
use crate::authority::SimulatedAuthority;
use crate::capture::{Capture, Recorder};
use crate::clock::{NEVER, TimeBase, WALL_ORIGIN};
use crate::executor::run_windows;
use crate::host::Host;
use crate::operator::Operator;
use crate::schedule::{Action, build_schedule};
use crate::shard::Shard;
use crate::traffic::Traffic;
use crate::world::{World, encode_address};
use anyhow::{Result, ensure};
use nexbridge_api::Status;
use nexbridge_battery::TrueCharge;
use nexbridge_battery_simulator::{BatteryBank, BatteryModel, BatteryParameters, commission_site};
use nexbridge_client::{RENEWAL_INTERVAL, Receipt};
use nexbridge_fleet::{FleetSettings, FleetSpecification};
use nexbridge_protocol::GridReadings;
use nexbridge_runner::needs_renewal;
use nexbridge_scenario::{NetworkModel, Scenario, Settings, Traces};
use nexbridge_settlement::gateway::MAX_PRICE_CHANGE_COUNT;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{Instant, Manifest, NodeId, SecretKey, Setpoint, Signed};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use std::collections::VecDeque;
use std::time::Duration;

/// From the start of the first process to time 0.
const STARTUP_DURATION: Duration = Duration::from_secs(15);
/// Slow links add this many round trips to it, in which the sites get the time, file their first receipts
/// and enter service.
const STARTUP_ROUND_TRIP_COUNT: f64 = 100.0;
/// The delay of a link whose configured round trip is shorter than twice this.
const MIN_LINK_DELAY: Duration = Duration::from_micros(100);

#[derive(Clone, Debug)]
pub struct SimulationOptions {
    pub seed: u64,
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
            is_parallel: false,
            battery_trace_interval_s: 1,
            is_tracing: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub traces: Traces,
    /// Summed over all nodes, start-up included.
    pub traffic: Traffic,
    /// Broken invariants that only full knowledge reveals.
    pub violations: Vec<String>,
    /// Whether a status has shown an alarm about a possible lie.
    pub has_lie_alarm: bool,
}

/// Sizes the process's thread pool, once. `None` is one thread per core.
pub fn configure_threads(thread_count: Option<usize>) -> Result<()> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count.unwrap_or(0));
    Ok(builder.build_global()?)
}

pub struct Simulation<'a> {
    scenario: &'a Scenario,
    options: SimulationOptions,
    world: World,
    shards: Vec<Shard>,
    operator: Operator,
    limit_changes: limits::LimitChanges,
    authority_secret: SecretKey,
    /// Only in a run that changes links or members.
    authority: Option<SimulatedAuthority>,
    /// Sorted by time.
    actions: VecDeque<(Instant, Action)>,
    now: Instant,
    window_index: u64,
    next_sample_s: u64,
    /// Each host's traffic at time 0.
    initial_traffic: Vec<Traffic>,
    audit: Audit,
    has_lie_alarm: bool,
    traces: Traces,
}

impl<'a> Simulation<'a> {
    /// Builds the fleet. Its processes start 15 s before time 0, in the first call of [`Self::advance_to`].
    pub fn new(scenario: &'a Scenario, options: SimulationOptions) -> Result<Self> {
        let settings = &scenario.settings;
        let change_count = scenario.list_price_changes().len();
        ensure!(
            change_count <= MAX_PRICE_CHANGE_COUNT,
            "prices.csv changes the price of {change_count} intervals, expected at most {MAX_PRICE_CHANGE_COUNT}"
        );
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let get_delay_ms = |settings: &Settings| settings.round_trip_ms + settings.jitter_ms;
        let excess_ms = (get_delay_ms(settings) - get_delay_ms(&Settings::default())).max(0.0);
        let slow_startup = Duration::from_secs_f64(STARTUP_ROUND_TRIP_COUNT * excess_ms / 1e3);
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
                period_interval_count: settings.period_interval_count,
                sites_per_inlet: settings.sites_per_inlet,
                finish: settings.finish,
                epoch_period_ms: settings.epoch_period_ms,
                ..FleetSettings::new(WALL_ORIGIN)
            },
            zoning: scenario.zoning.clone(),
            key_seed: Some(rng.random()),
        };
        let mut host_indexes = 0..;
        let fleet = specification.generate_fleet(|_| host_indexes.next().map(encode_address))?;
        let node_manifests = fleet.manifest.build_node_manifests();
        let time_base = TimeBase {
            origin: Instant(0) + STARTUP_DURATION + slow_startup,
        };
        let mut world = World::new(
            fleet.manifest,
            time_base,
            NetworkModel::new(settings, &scenario.faults, rng.random()),
            Duration::from_micros((settings.round_trip_ms * 500.0) as u64).max(MIN_LINK_DELAY),
        );
        let (indexes, commission) = (0..scenario.sites.len(), |index| {
            commission_site(scenario, index)
        });
        world.profiles = if options.is_parallel {
            indexes.into_par_iter().map(commission).collect()
        } else {
            indexes.map(commission).collect()
        };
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
        let mut models = scenario.sites.iter().enumerate().map(|(index, site)| {
            let tolerance = InverterProfile::get_timer_tolerance(world.profiles[index]);
            BatteryModel::new(BatteryParameters::from_site(
                site,
                scenario.get_inverter(index),
            ))
            .with_revert_timeout(tolerance.select_timeout(Duration::ZERO))
        });
        let shards = (0..world.manifest.members.len().div_ceil(shard_length))
            .map(|index| {
                let mut batteries = BatteryBank::new(models.by_ref().take(shard_length).collect());
                batteries.start_sampling(time_base.origin);
                let sites = scenario
                    .sites
                    .iter()
                    .skip(index * shard_length)
                    .take(shard_length);
                let zone_ids = sites.map(|site| scenario.zoning.site_zones.get(&site.id).copied());
                batteries.start_zone_sampling(time_base.origin, zone_ids.collect());
                Shard::new(
                    index,
                    hosts.by_ref().take(shard_length).collect(),
                    batteries,
                )
            })
            .collect();
        let mut traces = Traces {
            setpoints: scenario.build_setpoint_schedule(),
            limits: scenario.limits.clone(),
            zone_limits: scenario.zone_limits.clone(),
            faults: scenario.faults.clone(),
            gateway_links: (world.manifest.links.iter())
                .filter(|(a, b)| !a.is_gateway() && b.is_gateway())
                .map(|&(site, gateway)| (gateway, site))
                .collect(),
            ..Traces::default()
        };
        if options.is_tracing {
            // A day has gigabytes of these rows, and every thread would wait while they are moved.
            // If the reservation fails, the rows grow on demand.
            let duration_s = settings.duration_s as u64;
            let sample_count = duration_s / options.battery_trace_interval_s
                + duration_s / u64::from(settings.settlement_interval_s)
                + 2;
            let row_count = scenario.sites.len().saturating_mul(sample_count as usize);
            let _ = traces.batteries.try_reserve_exact(row_count);
        }
        let mut simulation = Self {
            limit_changes: Default::default(),
            scenario,
            options,
            world,
            shards,
            operator: Operator::new(fleet.operator, scenario.has_baseline()),
            authority_secret: fleet.authority,
            authority: None,
            actions: build_schedule(scenario, time_base),
            now: Instant(0),
            window_index: 0,
            next_sample_s: 0,
            initial_traffic: Vec::new(),
            has_lie_alarm: false,
            audit: Audit::default(),
            traces,
        };
        if !scenario.list_limit_changes().is_empty() || scenario.has_baseline() {
            simulation.enable_command_services();
        }
        if !scenario.relinks.is_empty() {
            simulation.prepare_relinks()?;
        }
        Ok(simulation)
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.world.manifest
    }

    pub(crate) fn get_network(&self) -> &NetworkModel {
        &self.world.network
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
            let poll_time = self.find_meter_poll_time(sample_time);
            let stop_time = end
                .min(poll_time)
                .min(action_time)
                .min(self.operator.renew_at);
            run_windows(
                &mut self.shards,
                &self.world,
                (self.now, stop_time),
                &mut self.window_index,
                self.options.is_parallel,
                |shard| {
                    if stop_time == poll_time {
                        shard.sample_power(poll_time);
                    }
                },
            );
            self.now = stop_time;
            if self.now == poll_time {
                self.poll_grid_meter();
            }
            if self.now == sample_time {
                self.record_samples();
                self.answer_time_alarms();
                self.publish_revisions();
                self.next_sample_s += 1;
            }
            while let Some((_, action)) = self.actions.pop_front_if(|(time, _)| *time <= self.now) {
                self.apply_action(action);
            }
            if self.operator.renew_at <= self.now {
                self.renew_setpoint();
            }
        }
    }

    fn answer_time_alarms(&mut self) {
        let wall_time = self.world.time_base.read_wall_clock(self.now, 0.0);
        if (self.fetch_statuses().iter()).any(|status| Operator::needs_anchor(wall_time, status)) {
            self.set_fleet_time(0.0);
        }
    }

    /// Does what `nexbridge fleet set-time --force` does on a machine whose clock is `offset_s` fast.
    pub fn set_fleet_time(&mut self, offset_s: f64) {
        let (now, time_base) = (self.now, self.world.time_base);
        let wall_time = time_base.read_wall_clock(now, offset_s);
        let statuses = self.fetch_statuses();
        let Some(request) = Status::select_best(&statuses).and_then(|(_, best)| {
            (self.operator).sign_anchor(wall_time, &self.world.manifest.parameters, &best)
        }) else {
            return;
        };
        for status in statuses {
            let id = status.gateway.parse().expect("a status names its gateway");
            self.update_host(id, |host, _| {
                host.submit_anchor((now, time_base), request.clone())
            });
        }
    }

    /// Makes the next start of the killed process `id` follow a reboot of its machine.
    pub fn reboot_machine(&mut self, id: NodeId) {
        let now = self.now;
        self.update_host(id, |host, _| host.clock.reboot(now));
    }

    /// Returns the gateways' next poll of the grid meter, up to the next sample.
    fn find_meter_poll_time(&self, sample_time: Instant) -> Instant {
        let interval_us = GridReadings::POLL_INTERVAL.as_micros() as u64;
        let count = (sample_time.0 - self.now.0).saturating_sub(1) / interval_us;
        Instant(sample_time.0 - count * interval_us)
    }

    fn poll_grid_meter(&mut self) {
        let (now, Some(power)) = (self.now, self.read_grid_power()) else {
            return;
        };
        for id in (0..self.scenario.settings.gateway_count).map(NodeId::from_gateway_index) {
            self.update_host(id, |host, _| host.record_grid_reading(now, power));
        }
    }

    fn renew_setpoint(&mut self) {
        self.operator.renew_at = self.now + RENEWAL_INTERVAL;
        let newest = self
            .operator
            .history
            .last()
            .expect("a submission set renew_at");
        let is_held = || {
            self.iterate_hosts()
                .any(|host| host.holds_setpoint(self.now, newest))
        };
        if (self.operator.receipt.as_ref()).is_some_and(|receipt| needs_renewal(receipt, is_held)) {
            self.apply_action(Action::SubmitSetpoint(newest.value.power));
        }
    }

    fn iterate_hosts(&self) -> impl DoubleEndedIterator<Item = &Host> {
        self.shards.iter().flat_map(Shard::get_hosts)
    }

    /// Sums the counters of the running processes.
    pub fn count_rejected_announcements(&self) -> u64 {
        let counters = self.iterate_hosts().filter_map(Host::get_counters);
        counters
            .map(|counters| counters.rejected_announcements)
            .sum()
    }

    /// Of the running gateways.
    pub fn fetch_statuses(&self) -> Vec<Status> {
        let gateways = self
            .iterate_hosts()
            .rev()
            .take_while(|host| host.id.is_gateway());
        gateways
            .filter_map(|host| host.fetch_status(self.now))
            .collect()
    }

    /// # Panics
    /// If `id` is not a member of the fleet.
    pub(crate) fn update_host<T>(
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

    fn apply_action(&mut self, action: Action) {
        let (now, time_base) = (self.now, self.world.time_base);
        match action {
            Action::ChangeNode(
                id,
                nexbridge_scenario::NodeChange::RequestAdjustment(energy_wh),
            ) => {
                let secret = self.authority_secret.clone();
                self.update_host(id, |host, _| {
                    host.owner.request_adjustment(energy_wh, &secret)
                });
            }
            Action::ChangeNode(id, change) => self.update_host(id, |host, batteries| {
                host.apply_change((now, time_base), change, batteries)
            }),
            Action::TakeSnapshot(id) => self.update_host(id, |host, _| host.take_snapshot()),
            Action::StartRollback(id) => self.update_host(id, |host, _| host.disk.start_rollback()),
            Action::SubmitSetpoint(power) => {
                let (statuses, wall_time) = (
                    self.fetch_statuses(),
                    self.world.time_base.read_wall_clock(now, 0.0),
                );
                let setpoint = self.operator.sign_setpoint(
                    wall_time,
                    &self.world.manifest.parameters,
                    &statuses,
                    power,
                );
                (self.world.submission_times).insert(setpoint.value.sequence, now);
                let replies = (0..self.scenario.settings.gateway_count)
                    .map(NodeId::from_gateway_index)
                    .map(|id| {
                        self.update_host(id, |host, _| {
                            host.submit_setpoint((now, time_base), &setpoint).map(Ok)
                        })
                    })
                    .collect();
                self.operator.receipt = Some(Receipt {
                    sequence: setpoint.value.sequence,
                    replies,
                    ..Receipt::default()
                });
                self.operator.renew_at = now + RENEWAL_INTERVAL;
            }
            Action::SubmitPrices => {
                let parameters = &self.world.manifest.parameters;
                let prices =
                    (self.operator).sign_prices(parameters, self.scenario.list_price_changes());
                for id in (0..self.scenario.settings.gateway_count).map(NodeId::from_gateway_index)
                {
                    self.update_host(id, |host, _| host.submit_prices(now, &prices));
                }
            }
            Action::SubmitBaseline => self.submit_baseline(),
            Action::ChangeLimit(row) => self.change_limit(row),
            Action::RetryLimitOrders => self.retry_limit_orders(),
            Action::CommitChange(change) => {
                (self.commit_change(&change)).expect("`prepare_relinks` has checked the change");
            }
            Action::ReplaySetpoints(id) => {
                for setpoint in self.operator.history.clone() {
                    self.replay_setpoint(id, &setpoint);
                }
            }
        }
    }

    fn replay_setpoint(&mut self, id: NodeId, setpoint: &Signed<Setpoint>) {
        let (now, time_base) = (self.now, self.world.time_base);
        self.update_host(id, |host, _| {
            host.submit_setpoint((now, time_base), setpoint)
        });
    }
}
