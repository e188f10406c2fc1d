//! Random fault campaigns: each seed determines one small fleet, its faults and its simulation.

pub(crate) mod faults;
pub(crate) mod fleet;
mod limits;
mod outages;
mod relinks;
mod schedule;
mod settlement;
mod zones;

use crate::commands::{check_history, generate_plan, record_history};
use crate::{Simulation, SimulationOptions};
use anyhow::{Context, Result};
use nexbridge_scenario::traces::ExclusionKind;
use nexbridge_scenario::{
    InverterPopulation, Scenario, TimerPopulation, Verdict, assign_timers, check_promises,
    generate_inverters,
};
use nexbridge_types::manifest::Finish;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::ops::RangeInclusive;

const DURATION_S: f64 = 110.0;
const SETTLEMENT_INTERVAL_S: u32 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Campaign {
    /// Bursts of faults with calm between them, judged on every promise.
    #[default]
    General,
    /// The same with thousands of sites.
    Large,
    /// The seeds of `General` with `finish = "diffuse"`.
    Diffuse,
    /// The seeds of `General` with imperfect inverters.
    Inverters,
    /// The seeds of `Inverters` with inexact reversion timers.
    Timers,
    /// The seeds of `General` with caps on circulating power that change. Half have imperfect inverters, and half of
    /// those inexact timers.
    Limits,
    /// The seeds of `General` with revisions that move links.
    Relinks,
    /// The seeds of `General` with nested zones whose limits change, and the inverters of `Limits`. Some have a cap too,
    /// and some `finish = "diffuse"`.
    Zones,
    /// The seeds of `General` without wrong clocks, and with a schedule to which the setpoints are offsets.
    Schedule,
    /// Faults during clearings, lost disks and changing prices, judged on P3 and P4. Dispatch has no
    /// calm to meet its deadlines in.
    Settlement,
    /// The same with intervals of 45 and 60 s, whose clearings are spread over a longer time.
    LongSettlement,
    /// The seeds of `Settlement`, in which every site or every second one without a gateway link is an inlet.
    Inlets,
    /// The seeds of `Settlement` with revisions that move links.
    SettlementRelinks,
    /// Stops, releases, setpoints, schedules and changes of the keys from many clients, with wrong clocks. It is judged by
    /// [`check_history`], and no scenario describes it whole.
    Commands,
}

/// The scenario of `seed`. Simulating it with the same seed reproduces the campaign's run.
pub fn generate_random_scenario(campaign: Campaign, seed: u64) -> Result<Scenario> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(1);
    let mut scenario = match campaign {
        Campaign::General
        | Campaign::Large
        | Campaign::Diffuse
        | Campaign::Inverters
        | Campaign::Timers
        | Campaign::Relinks
        | Campaign::Zones
        | Campaign::Schedule
        | Campaign::Limits => {
            let site_counts = match campaign {
                Campaign::Large => fleet::LARGE_SITE_COUNTS,
                _ => fleet::SMALL_SITE_COUNTS,
            };
            let mut scenario =
                fleet::generate_fleet(rng, site_counts, DURATION_S, SETTLEMENT_INTERVAL_S)?;
            scenario.faults = faults::generate_faults(&scenario, rng);
            scenario
        }
        Campaign::Settlement | Campaign::SettlementRelinks => {
            settlement::generate_scenario(&settlement::SHORT_INTERVALS, rng)?
        }
        Campaign::Inlets => {
            let mut scenario = settlement::generate_scenario(&settlement::SHORT_INTERVALS, rng)?;
            scenario.settings.sites_per_inlet = 1 + (seed % 2) as u32;
            scenario
        }
        Campaign::LongSettlement => {
            settlement::generate_scenario(&settlement::LONG_INTERVALS, rng)?
        }
        Campaign::Commands => return Ok(generate_plan(seed)?.scenario),
    };
    let simulation = Simulation::new(
        &scenario,
        SimulationOptions {
            seed,
            ..SimulationOptions::default()
        },
    )?;
    let partitions = outages::find_burst_partitions(
        &scenario,
        simulation.get_manifest(),
        simulation.get_network(),
        rng,
    );
    let (manifest, gateway_links) = (
        simulation.get_manifest().clone(),
        simulation.list_gateway_links().to_vec(),
    );
    drop(simulation);
    scenario.faults.extend(partitions);
    // The partitions that bursts of loss cause were derived from the first links.
    if matches!(campaign, Campaign::Relinks | Campaign::SettlementRelinks)
        && scenario.settings.loss_burst_s == 0.0
    {
        scenario = relinks::draw_relinks(scenario, (&manifest, &gateway_links), rng);
    }
    let mut campaign = campaign;
    if campaign == Campaign::Limits {
        use Campaign::*;
        limits::add_limits(&mut scenario, rng);
        campaign = fleet::choose_item(&[General, General, Inverters, Timers], rng);
    }
    if campaign == Campaign::Zones {
        use Campaign::*;
        zones::add_zones(&mut scenario, rng);
        if rng.random_bool(0.15) {
            limits::add_limits(&mut scenario, rng);
        }
        campaign = fleet::choose_item(
            &[General, General, Diffuse, Inverters, Inverters, Timers],
            rng,
        );
    }
    if matches!(campaign, Campaign::Inverters | Campaign::Timers) {
        use InverterPopulation::*;
        let vendor = fleet::choose_item(&[Fast, Standard, RampLimited, Slow], rng);
        let population = fleet::choose_item(&[Mixed, Mixed, vendor], rng);
        scenario.inverters = generate_inverters(population, scenario.sites.len(), rng);
    }
    if campaign == Campaign::Schedule {
        schedule::add_schedule(&mut scenario, rng);
    }
    if campaign == Campaign::Diffuse {
        scenario.settings.finish = Finish::Diffuse;
    }
    if campaign == Campaign::Timers {
        assign_timers(
            TimerPopulation::Mixed,
            &mut scenario.inverters,
            scenario.sites.len(),
            rng,
        );
    }
    scenario
        .faults
        .sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(scenario)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Add)]
pub struct CampaignSummary {
    pub seed_count: u64,
    /// The seeds that break an invariant, or a rule other than those on a fault's cost.
    pub failed_seed_count: u64,
    /// The seeds that break a rule on a fault's cost.
    pub fault_cost_seed_count: u64,
    pub fault_count: u64,
    /// Only in [`Campaign::Commands`].
    pub command_count: u64,
    pub audited_result_count: u64,
    /// The seeds in which status has reported a possible lie. No campaign has a liar.
    pub false_alarm_seed_count: u64,
    pub named_site_count: u64,
    pub suspended_site_count: u64,
    pub cut_link_count: u64,
}

/// Simulates the seeds in parallel, and checks every promise and invariant.
///
/// `handle_failure` receives each failed seed with one line per broken rule or invariant. A line
/// starts with the name and a colon. The rules on a fault's cost are only counted.
pub fn run_campaign(
    campaign: Campaign,
    seeds: RangeInclusive<u64>,
    handle_failure: impl Fn(u64, &[String]) -> Result<()> + Sync,
) -> Result<CampaignSummary> {
    run_fault_cost_campaign(campaign, seeds, false, handle_failure)
}

/// Like [`run_campaign`]. With `lists_fault_cost`, `handle_failure` receives the rules on a fault's cost too.
pub fn run_fault_cost_campaign(
    campaign: Campaign,
    seeds: RangeInclusive<u64>,
    lists_fault_cost: bool,
    handle_failure: impl Fn(u64, &[String]) -> Result<()> + Sync,
) -> Result<CampaignSummary> {
    // Seeds start in order, so that the lowest failures appear first.
    let summaries = seeds.par_bridge().map(|seed| {
        // A release build aborts on a panic, so the seed must be printed beforehand.
        log::debug!("starting seed {seed}");
        let (summary, failures) =
            run_seed(campaign, seed, lists_fault_cost).with_context(|| format!("seed {seed}"))?;
        if !failures.is_empty() {
            handle_failure(seed, &failures)?;
        }
        Ok(summary)
    });
    summaries.try_reduce(CampaignSummary::default, |left, right| Ok(left + right))
}

fn run_command_seed(seed: u64) -> Result<(CampaignSummary, Vec<String>)> {
    let plan = generate_plan(seed)?;
    let history = record_history(&plan, seed)?;
    let failures = check_history(&history);
    let summary = CampaignSummary {
        seed_count: 1,
        failed_seed_count: u64::from(!failures.is_empty()),
        fault_count: plan.scenario.faults.len() as u64,
        command_count: history.commands.len() as u64,
        ..CampaignSummary::default()
    };
    Ok((summary, failures))
}

fn run_seed(
    campaign: Campaign,
    seed: u64,
    lists_fault_cost: bool,
) -> Result<(CampaignSummary, Vec<String>)> {
    if campaign == Campaign::Commands {
        return run_command_seed(seed);
    }
    let scenario = generate_random_scenario(campaign, seed)?;
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(&scenario, options)?.finish();
    let report = check_promises(&scenario, &outcome.traces);
    let rules = (report.promises.iter())
        .filter(|promise| {
            !matches!(
                campaign,
                Campaign::Settlement
                    | Campaign::LongSettlement
                    | Campaign::Inlets
                    | Campaign::SettlementRelinks
            ) || ["P3", "P4"].contains(&promise.id)
        })
        .flat_map(|promise| &promise.rules);
    let broken_rules = rules.filter(|rule| rule.verdict == Verdict::Fail);
    let has_failed =
        !outcome.violations.is_empty() || broken_rules.clone().any(|rule| !rule.is_fault_cost());
    let exceeds_fault_cost = broken_rules.clone().any(|rule| rule.is_fault_cost());
    let mut failures = outcome.violations;
    failures.extend(
        broken_rules
            .filter(|rule| lists_fault_cost || !rule.is_fault_cost())
            .map(|rule| format!("{}: {}", rule.name, rule.reason)),
    );
    failures.dedup_by(|later, earlier| later.split(':').next() == earlier.split(':').next());
    let count_exclusions = |kind| {
        let rows = outcome.traces.exclusions.iter();
        rows.filter(|row| row.kind == kind).count() as u64
    };
    let summary = CampaignSummary {
        seed_count: 1,
        failed_seed_count: has_failed.into(),
        fault_cost_seed_count: exceeds_fault_cost.into(),
        fault_count: scenario.faults.len() as u64,
        command_count: 0,
        audited_result_count: outcome.traces.figures.audited_result_count.unwrap_or(0),
        false_alarm_seed_count: outcome.has_lie_alarm.into(),
        named_site_count: count_exclusions(ExclusionKind::Named),
        suspended_site_count: count_exclusions(ExclusionKind::Suspended),
        cut_link_count: count_exclusions(ExclusionKind::LinkCut),
    };
    Ok((summary, failures))
}
