//! Simulates a balanced fleet that unbalanced sites join and leave one at a time, and reduces each visit to
//! what any member computes from the totals.

use crate::observer::STORED_ENERGY_LANE;
use anyhow::Result;
use nexbridge_dispatch::{CIRCULATION_LANES, FleetTotals, RoundedMean, STATUS_LANES, Topic};
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, LimitRow, Scenario, SetpointPattern, Settings,
    generate_scenario,
};
use nexbridge_simulator::{CaptureKind, Simulation, SimulationOptions};
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{Nameplate, NodeId, Power, RoundReport};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

const VISIT_PERIOD_S: f64 = 30.0;
/// Within each period, when the site starts and when it is killed.
const JOIN_TIME_S: f64 = 8.0;
const LEAVE_TIME_S: f64 = 24.0;
/// Under a cap it stays this much longer, until it has had its share for some seconds.
const SHARE_TIME_S: f64 = 12.0;
/// One is below most sites' ratings, and the other above all.
const CAPS: [Power; 2] = [Power(400_000), Power(20_000_000)];
/// How often the true charge of the batteries is read.
const TRUTH_PERIOD_S: f64 = 0.25;
const MAX_DISTANCE_PERCENT: f64 = 30.0;
const CENTER_KNOT_LANE: usize = 3;
const TIME_TO_BAND_LANE: usize = 13;
/// The number of results after which the same sustainable power is summed again.
const STATUS_CYCLE_LENGTH: usize = SustainedPeriod::ALL.len();

/// Estimates of a site's distance from the mean, or values proportional to one.
#[derive(Clone, Copy)]
pub struct Visit {
    pub capacity_wh: i64,
    /// The true distance in points when the site joined, and when it left.
    pub distances: [f64; 2],
    /// From the step of stored energy at the same two times.
    pub stored_steps: [f64; 2],
    /// The same from the stored energy that the status shows.
    pub figure_steps: [f64; 2],
    /// The same from a status that shows the true stored energy of the sites in service.
    pub leaked_figure_steps: [f64; 2],
    /// 1 for a site above the mean, and -1 for one below.
    pub direction: f64,
    /// The balancing power, and the gross power's step, as shares of the site's rating.
    pub power_shares: [f64; 2],
    pub time_to_band: f64,
    /// The held power that the leases state after the site has died, as a share of its rating. Zero if none does.
    pub held_share: f64,
    /// The same for a hold that the control has made proportional to the distance.
    pub leaked_held_share: f64,
    /// From the energy that the site can deliver or absorb in an hour, whichever is less.
    pub sustainable_step: f64,
    /// The steps of `STATUS_LANES` in that period when the site leaves, as shares of its rating. Unlike those of its
    /// arrival, they depend on the earlier totals.
    pub status_steps: [f64; STATUS_LANES.len()],
    /// Under a cap, the steps of `CIRCULATION_LANES` from before its arrival to before it leaves, in W or Wh per Wh of
    /// its capacity. The steps of each pair are summed.
    pub cap_steps: [f64; 4],
    /// The last of those, if it had the energy that the site hides too.
    pub leaked_energy_step: f64,
    /// The error of the step of available power, as an estimate of the site's limit.
    pub limit_error_w: f64,
}

/// One result, with the fleet time at which its epoch started.
struct Sample {
    time_s: f64,
    period: Option<SustainedPeriod>,
    totals: FleetTotals,
    report: RoundReport,
    /// That of the status.
    stored_figure_wh: f64,
    /// The sum of the holds of its first lease.
    held_w: f64,
}

/// The true stored energy at one fleet time.
struct TrueEnergy {
    time_s: f64,
    residents_wh: f64,
    visitor_wh: f64,
}

impl Sample {
    fn decode_lane(&self, lane: usize) -> f64 {
        f64::from(self.totals.lanes[lane]) * f64::from(1 << self.totals.unit.exponent)
    }

    fn get_mean_percent(&self) -> f64 {
        100.0 * self.decode_lane(STORED_ENERGY_LANE) / self.report.in_service_capacity.0 as f64
    }
}

/// Returns how far `sample` is from the line through the ends of `others`.
fn measure_step(
    sample: &Sample,
    others: &[&Sample],
    get_value: impl Fn(&Sample) -> f64,
) -> Option<f64> {
    let [first, .., last] = others else {
        return None;
    };
    let slope = (get_value(last) - get_value(first)) / (last.time_s - first.time_s);
    Some(get_value(sample) - get_value(last) - slope * (sample.time_s - last.time_s))
}

/// `None` if the results of one period do not show the site joining and leaving.
fn analyze_visit(
    samples: &[Sample],
    energies: &[TrueEnergy],
    nameplate: Nameplate,
    distances: [f64; 2],
) -> Option<Visit> {
    let get_capacity = |sample: &Sample| sample.report.in_service_capacity;
    let full_capacity = samples.iter().map(get_capacity).max()?;
    let present = Vec::from_iter(
        samples
            .iter()
            .filter(|sample| get_capacity(sample) == full_capacity),
    );
    let (joined, leaving) = (present[0], present[present.len() - 1]);
    let (before, after): (Vec<_>, Vec<_>) = (samples.iter())
        .filter(|sample| get_capacity(sample) + nameplate.capacity == full_capacity)
        .partition(|sample| sample.time_s < joined.time_s);
    let (capacity_wh, rating_w) = (
        nameplate.capacity.0 as f64,
        nameplate.max_discharge.0 as f64,
    );
    let mean_percent = before.last()?.get_mean_percent();
    let last_present = &present[present.len().checked_sub(STATUS_CYCLE_LENGTH)?..];
    let measure_stored_steps = |get_stored_wh: &dyn Fn(&Sample) -> f64| {
        let steps_wh = [
            measure_step(joined, &before, get_stored_wh)?,
            -measure_step(after.first()?, last_present, get_stored_wh)?,
        ];
        Some(steps_wh.map(|step_wh| 100.0 * step_wh / capacity_wh - mean_percent))
    };
    let stored_steps = measure_stored_steps(&|sample| sample.decode_lane(STORED_ENERGY_LANE))?;
    let get_true_wh = |sample: &Sample| {
        let index = energies.partition_point(|energy| energy.time_s < sample.time_s);
        let energy = &energies[index.min(energies.len() - 1)];
        energy.residents_wh + energy.visitor_wh * f64::from(get_capacity(sample) == full_capacity)
    };
    let measure_change = |get_value: &dyn Fn(&Sample) -> f64| {
        get_value(leaving) - get_value(before[before.len() - 1])
    };
    let balancing_w = measure_change(&|sample| sample.decode_lane(CENTER_KNOT_LANE));
    let compute_held_share = |get_held_w: &dyn Fn(&Sample) -> f64| {
        let holds_w = after.iter().map(|sample| get_held_w(sample));
        holds_w
            .max_by(|left, right| left.abs().total_cmp(&right.abs()))
            .unwrap_or(0.0)
            / rating_w
    };
    let direction = stored_steps[0].signum();

    let period = if direction > 0.0 {
        SustainedPeriod::Charge60Minutes
    } else {
        SustainedPeriod::Discharge60Minutes
    };
    let has_period = |sample: &&Sample| sample.period == Some(period);
    let sustainable_wh = measure_step(
        present.iter().copied().find(has_period)?,
        &Vec::from_iter(before.iter().copied().filter(has_period)),
        |sample| sample.report.sustainable_power.0 as f64,
    )?;
    let [settled, left] = [present.clone(), after.clone()].map(|mut samples| {
        samples.retain(has_period);
        samples
    });
    let status_steps = STATUS_LANES.map(|lane| {
        let step = (left.first()).and_then(|sample| {
            measure_step(sample, settled.get(1..)?, |sample| sample.decode_lane(lane))
        });
        -step.unwrap_or(0.0) / rating_w
    });
    let lane_steps = CIRCULATION_LANES.map(|lane| {
        let [first, last] = [&before, &present].map(|samples| {
            let sample = samples
                .iter()
                .rfind(|sample| sample.totals.topic == Topic::CIRCULATION);
            sample.map_or(0.0, |sample| sample.decode_lane(lane))
        });
        (last - first) / capacity_wh
    });
    let cap_steps = std::array::from_fn(|index| lane_steps.iter().skip(2 * index).take(2).sum());
    let hidden_distance = distances[1] - stored_steps[1];
    let headroom_percent = 50.0 - direction * (mean_percent - 50.0);
    Some(Visit {
        capacity_wh: nameplate.capacity.0,
        distances,
        stored_steps,
        figure_steps: measure_stored_steps(&|sample| sample.stored_figure_wh)?,
        leaked_figure_steps: measure_stored_steps(&get_true_wh)?,
        direction,
        power_shares: [
            balancing_w,
            direction * measure_change(&|sample| sample.report.gross_power.0 as f64),
        ]
        .map(|power_w| power_w / rating_w),
        held_share: compute_held_share(&|sample| sample.held_w),
        leaked_held_share: compute_held_share(&|sample| {
            sample.held_w.abs() * distances[1] / MAX_DISTANCE_PERCENT
        }),
        time_to_band: direction * f64::from(leaving.totals.lanes[TIME_TO_BAND_LANE]) * rating_w
            / capacity_wh,
        // A figure that may be the site's rating says nothing about its energy.
        sustainable_step: if rating_w / capacity_wh > (headroom_percent - 5.0) / 100.0 {
            direction * (headroom_percent - 100.0 * sustainable_wh / capacity_wh)
        } else {
            0.0
        },
        status_steps,
        cap_steps,
        leaked_energy_step: cap_steps[3] + direction * hidden_distance / 100.0,
        limit_error_w: measure_change(&|sample| sample.report.available_discharge.0 as f64)
            - rating_w,
    })
}

/// Returns the time between two visits, and the times within it at which a site starts and is killed.
fn get_visit_times_s(is_capped: bool) -> (f64, [f64; 2]) {
    let delay_s = f64::from(is_capped) * SHARE_TIME_S;
    (
        VISIT_PERIOD_S + delay_s,
        [JOIN_TIME_S, LEAVE_TIME_S + delay_s],
    )
}

/// The last sites of the scenario are the visitors. A constant command favors the observer.
fn build_scenario(
    resident_count: usize,
    visit_count: usize,
    is_capped: bool,
    rng: &mut impl Rng,
) -> Result<Scenario> {
    let (period_s, times_s) = get_visit_times_s(is_capped);
    let mean_percent = rng.random_range(40.0..60.0);
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: resident_count + visit_count,
        seed: rng.random(),
        settings: Settings {
            duration_s: period_s * (visit_count + 1) as f64,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        initial_soc_percent: Some(mean_percent..=mean_percent),
        ..GeneratorOptions::default()
    })?;
    for (index, site) in scenario.sites[resident_count..].iter_mut().enumerate() {
        site.initial_soc_percent +=
            rng.random_range(5.0..MAX_DISTANCE_PERCENT) * if rng.random() { 1.0 } else { -1.0 };
        let start_s = period_s * (index + 1) as f64;
        let outages = [
            (0.0, Some(start_s + times_s[0])),
            (start_s + times_s[1], None),
        ];
        scenario
            .faults
            .extend(outages.map(|(time_s, duration_s)| Fault {
                time_s,
                action: FaultAction::Kill,
                nodes: vec![site.id],
                duration_s,
                value: None,
            }));
    }
    if is_capped {
        scenario.limits = vec![LimitRow {
            time_s: 0.0,
            circulating: Some(CAPS[rng.random_range(0..CAPS.len())]),
        }];
    }
    (scenario.faults).sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(scenario)
}

/// Returns the results that `observer` has seen since the last call, oldest first.
fn drain_samples(simulation: &mut Simulation, observer: NodeId) -> Vec<Sample> {
    let (mut start_times_s, mut samples) = (BTreeMap::new(), BTreeMap::new());
    let captures = simulation.drain_captures(observer);
    for capture in captures
        .iter()
        .filter(|capture| capture.kind == CaptureKind::Plaintext)
    {
        let mut plaintext = &capture.bytes[LinkHeader::LENGTH..];
        while !plaintext.is_empty() {
            let frame = Frame::decode(&mut plaintext).expect("a simulated node sends valid frames");
            if let Frame::Epoch(frame) = frame
                && let Some(announcement) = frame.announcement
                && let Some(time) = announcement.statement.time
            {
                start_times_s.insert(
                    (frame.id.rank, frame.id.sequence),
                    time.to_fleet_time().0 as f64 / 1e3,
                );
                if let Some(lease) = announcement.statement.get_lease()
                    && let Some(&time_s) =
                        start_times_s.get(&(frame.id.rank, lease.result.sequence))
                {
                    let sample = Sample {
                        time_s,
                        period: lease.result.totals.topic.get_sustained_period(),
                        totals: lease.result.totals,
                        report: lease.result.totals.build_report(Power::ZERO),
                        stored_figure_wh: RoundedMean::new(
                            &lease.result.totals,
                            lease.result.membership_digest,
                        )
                        .map_or(0.0, |mean| mean.to_stored_energy().0 as f64),
                        held_w: (lease.holds.iter())
                            .flat_map(|hold| [hold.lowest_power, hold.highest_power])
                            .map(|power| Power::from(power).0 as f64 / 2.0)
                            .sum(),
                    };
                    samples.entry(time_s.to_bits()).or_insert(sample);
                }
            }
        }
    }
    samples.into_values().collect()
}

/// Equal arguments give equal visits.
pub fn observe_visits(
    resident_count: usize,
    visit_count: usize,
    is_capped: bool,
    seed: u64,
) -> Result<Vec<Visit>> {
    let (period_s, times_s) = get_visit_times_s(is_capped);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let scenario = build_scenario(resident_count, visit_count, is_capped, &mut rng)?;
    let options = SimulationOptions {
        seed: rng.random(),
        is_tracing: false,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(&scenario, options)?;
    let (residents, visitors) = scenario.sites.split_at(resident_count);
    simulation.advance_to(period_s);
    simulation.start_capture(residents[0].id, None);
    let mut visits = Vec::new();
    for (index, visitor) in visitors.iter().enumerate() {
        let start_s = period_s * (index + 1) as f64;
        let mut energies = Vec::new();
        let origin_s = simulation.fetch_statuses()[0].fleet_time_ms as f64 / 1e3 - start_s;
        let mut distances = [0.0; 2];
        for step in 0..=(period_s / TRUTH_PERIOD_S) as u32 {
            let time_s = f64::from(step) * TRUTH_PERIOD_S;
            simulation.advance_to(start_s + time_s);
            let levels = Vec::from_iter(residents.iter().chain([visitor]).map(|site| {
                let percent = simulation
                    .inspect_battery(site.id)
                    .get_charge()
                    .expose_percent();
                (percent, percent / 100.0 * site.nameplate.capacity.0 as f64)
            }));
            let (resident_levels, (visitor_percent, visitor_wh)) =
                (&levels[..resident_count], levels[resident_count]);
            if let Some(index) = times_s.iter().position(|other_s| *other_s == time_s) {
                let level_sum: f64 = resident_levels.iter().map(|level| level.0).sum();
                distances[index] = visitor_percent - level_sum / resident_count as f64;
            }
            energies.push(TrueEnergy {
                time_s: origin_s + start_s + time_s,
                residents_wh: resident_levels.iter().map(|level| level.1).sum(),
                visitor_wh,
            });
        }
        let samples = drain_samples(&mut simulation, residents[0].id);
        visits.extend(analyze_visit(
            &samples,
            &energies,
            visitor.nameplate,
            distances,
        ));
    }
    Ok(visits)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A site of a fleet this small hides only a part of its distance, so the estimators must find the rest.
    #[test]
    fn totals_give_the_claimed_distance_and_the_limit_of_a_visitor() {
        let visits = observe_visits(200, 3, false, 1).unwrap();
        assert_eq!(visits.len(), 3);
        for visit in visits {
            // The budget of 0.05 points on the mean of 200 sites of 2.25 MWh.
            let hidden_distance = 0.05 * 200.0 * 2.25e6 / visit.capacity_wh as f64;
            let distance = visit.distances[1];
            let distance = (distance.abs() - hidden_distance)
                .max(5.0)
                .copysign(distance);
            // The lane counts units of 4 s, and 1C moves a point in 36 s.
            let travel = visit.time_to_band * 4.0 / 36.0;
            for estimate in [visit.stored_steps[0], visit.stored_steps[1], travel] {
                assert!(
                    (estimate - distance).abs() < 2.5,
                    "{estimate} points, expected {distance}"
                );
            }
            for (estimate, true_distance) in visit.leaked_figure_steps.iter().zip(visit.distances) {
                assert!(
                    (estimate - true_distance).abs() < 2.5,
                    "the control gives {estimate} points, expected {true_distance}"
                );
            }
            assert_eq!(visit.direction, distance.signum());
            let final_rating_step = visit.status_steps[1];
            assert!(
                (final_rating_step - 1.0).abs() < 0.01,
                "{final_rating_step}"
            );
            // A site this far out balances at full power, so its hold gives only the side.
            assert!(
                (visit.held_share - visit.direction).abs() < 0.1,
                "held_share is {}",
                visit.held_share
            );
            assert!(
                visit.limit_error_w.abs() < 100.0,
                "{} W",
                visit.limit_error_w
            );
        }
    }

    #[test]
    fn lanes_of_a_cap_give_no_more_than_the_claimed_distance() {
        let visits = observe_visits(200, 2, true, 1).unwrap();
        assert_eq!(visits.len(), 2);
        for visit in visits {
            // The energy counts from about 1 point.
            let estimate = 100.0 * visit.cap_steps[3] + 1.0;
            let claimed_distance = visit.stored_steps[1].abs();
            assert!(
                (estimate - claimed_distance).abs() < 1.0,
                "{estimate} points, expected {claimed_distance}"
            );
            assert!(
                visit.cap_steps[0] > 0.1,
                "the flows are {} W per Wh",
                visit.cap_steps[0]
            );
        }
    }
}
