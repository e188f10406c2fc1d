//! Runs one fleet in the simulator, with a wiretap on every link and every site as a key holder.

mod member;
mod scenario;

use crate::observer::Target;
use crate::plan::{AuditPlan, Masking, list_window_ends_s};
use crate::record::{Exposure, FleetRecord, SiteExposures};
use anyhow::Result;
use member::{Disclosure, Member, WindowContext};
use nexbridge_protocol::Direction;
use nexbridge_scenario::{SETPOINT_REPEAT_PERIOD_S, Scenario};
use nexbridge_simulator::{CaptureKind, Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scenario::{COARSE_RESTART_DELAY_S, ISOLATION_DURATION_S, build_scenario};
use std::time::Duration;

/// One link of the fleet is reset with this period. Every fifth reset falls into a settlement epoch.
const LINK_RESET_PERIOD_S: u32 = 60;

struct Experiment<'a> {
    scenario: &'a Scenario,
    simulation: Simulation<'a>,
    /// Whether datagram sizes leak one bit of the level, as a control for the wiretap's estimators.
    has_size_leak: bool,
    neighbors: Vec<Vec<NodeId>>,
    members: Vec<Member>,
    /// Per site, the true level at the start and now.
    levels_percent: Vec<[f64; 2]>,
    exposures: Vec<SiteExposures>,
    datagram_count: u64,
}

/// Equal arguments give equal records.
pub fn observe_fleet(
    plan: &AuditPlan,
    site_count: usize,
    masking: Masking,
    seed: u64,
) -> Result<FleetRecord> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let duration_s = plan.get_duration_s(masking);
    let scenario = build_scenario(plan, site_count, duration_s, &mut rng)?;
    let mut experiment = Experiment::new(&scenario, masking, rng.random())?;
    let window_ends_s = list_window_ends_s(duration_s);
    for time_s in 0..=duration_s {
        if time_s % LINK_RESET_PERIOD_S == 2 {
            let simulation = &mut experiment.simulation;
            simulation.advance_to(f64::from(time_s) - rng.random_range(0.6..1.0));
            let &(a, b) = scenario.links.choose(&mut rng).expect("a fleet has links");
            simulation.cut_link(a, b, Duration::from_millis(rng.random_range(500..2000)));
        }
        for disclosure in experiment.advance_to(time_s) {
            if let Disclosure::MembershipChange(index, level_percent) = disclosure {
                let exposure = experiment.build_exposure(index, level_percent);
                (experiment.exposures[index].membership_change).get_or_insert(exposure);
            }
        }
        if window_ends_s.contains(&time_s) {
            experiment.close_window(time_s.into());
        }
    }
    for index in 0..site_count {
        experiment.isolate_site(index, duration_s + index as u32 * ISOLATION_DURATION_S);
    }
    let links = (experiment.members.into_iter())
        .flat_map(|member| member.into_records(&experiment.levels_percent));
    Ok(FleetRecord {
        links: links.collect(),
        sites: experiment.exposures,
        datagram_count: experiment.datagram_count,
    })
}

impl<'a> Experiment<'a> {
    fn new(scenario: &'a Scenario, masking: Masking, seed: u64) -> Result<Self> {
        let options = SimulationOptions {
            seed,
            is_tracing: false,
            ..SimulationOptions::default()
        };
        let mut simulation = Simulation::new(scenario, options)?;
        let manifests = simulation.get_manifest().build_node_manifests();
        let (mut neighbors, mut targets) = (Vec::<Vec<_>>::new(), Vec::new());
        for manifest in &manifests[..scenario.sites.len()] {
            simulation.start_capture(manifest.member.id, None);
            neighbors.push(manifest.neighbors.iter().map(|peer| peer.id).collect());
            targets.push(Target::new(manifest));
        }
        let parameters = &manifests[0].parameters;
        let build_member =
            |index: usize| Member::new(index, &neighbors[index], &targets, parameters);
        let levels_percent = scenario
            .sites
            .iter()
            .map(|site| [site.initial_soc_percent; 2]);
        Ok(Self {
            scenario,
            simulation,
            has_size_leak: masking != Masking::Full,
            members: (0..targets.len()).map(build_member).collect(),
            neighbors,
            levels_percent: levels_percent.collect(),
            exposures: vec![SiteExposures::default(); targets.len()],
            datagram_count: 0,
        })
    }

    fn advance_to(&mut self, time_s: u32) -> Vec<Disclosure> {
        self.simulation.advance_to(time_s.into());
        for (site, [_, level]) in self.scenario.sites.iter().zip(&mut self.levels_percent) {
            let battery = self.simulation.inspect_battery(site.id);
            *level = battery.get_charge().expose_percent();
        }
        let leaked_levels_percent = self.has_size_leak.then_some(&self.levels_percent[..]);
        let mut disclosures = Vec::new();
        for (site, member) in self.scenario.sites.iter().zip(&mut self.members) {
            for capture in self.simulation.drain_captures(site.id) {
                self.datagram_count += u64::from(
                    (capture.kind, capture.direction) == (CaptureKind::Ciphertext, Direction::Sent),
                );
                member.handle_capture(&capture, leaked_levels_percent, &mut disclosures);
            }
        }
        disclosures
    }

    fn build_exposure(&self, index: usize, observed_percent: f64) -> Exposure {
        Exposure {
            observed_percent,
            expected_percent: self.levels_percent[index][1],
        }
    }

    fn close_window(&mut self, time_s: f64) {
        let setpoints = self.scenario.setpoints.iter();
        let commanded_wh: f64 = (setpoints.take_while(|row| row.time_s < time_s))
            .map(|row| row.power.0 as f64 * SETPOINT_REPEAT_PERIOD_S / 3600.0)
            .sum();
        let capacity_wh = self.simulation.get_manifest().parameters.total_capacity.0 as f64;
        let mut all_link_features: Vec<_> = (self.members.iter_mut())
            .map(|member| member.traffic.take_features())
            .collect();
        let site_count = all_link_features.len() as f64;
        let fleet_features: Vec<f64> = (0..all_link_features[0].len())
            .map(|index| {
                all_link_features
                    .iter()
                    .map(|site| site[index] / site_count)
                    .sum()
            })
            .collect();
        for features in &mut all_link_features {
            features.extend(&fleet_features);
        }
        let context = WindowContext {
            time_s,
            levels_percent: &self.levels_percent,
            setpoint_features: &[commanded_wh / capacity_wh],
            all_link_features: &all_link_features,
        };
        for member in &mut self.members {
            member.close_window(&context);
        }
    }

    /// Cuts all of a site's links but one, on which its masks then cancel.
    fn isolate_site(&mut self, index: usize, start_s: u32) {
        let id = self.scenario.sites[index].id;
        let duration = Duration::from_secs((ISOLATION_DURATION_S - 1).into());
        for peer in &self.neighbors[index][1..] {
            self.simulation.cut_link(id, *peer, duration);
        }
        let offset_percent = self.simulation.get_charge_offset_percent(id);
        for elapsed_s in 1..=ISOLATION_DURATION_S {
            for disclosure in self.advance_to(start_s + elapsed_s) {
                let level_percent = match disclosure {
                    Disclosure::LastLink(site, level_percent) if site == index => level_percent,
                    _ => continue,
                };
                let mut exposure = self.build_exposure(index, level_percent);
                let exposures = &mut self.exposures[index];
                if elapsed_s <= COARSE_RESTART_DELAY_S + 1 {
                    exposures.last_link.get_or_insert(exposure);
                } else {
                    exposure.expected_percent = offset_percent;
                    exposures.coarse_reading.get_or_insert(exposure);
                }
            }
        }
    }
}
