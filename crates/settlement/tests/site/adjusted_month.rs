//! After any mix of meter faults, the adjusted intervals have the true energy wherever a register holds it, and a mark elsewhere.
//!
//! An owner knows only what an electrician finds: from when to when the registers were reversed, or had which gain.

use crate::adjustments::{approve_request, build_history};
use crate::faulty_battery::{Display, FaultyBattery, MAX_RATE_WH, Wiring};
use crate::fleet::{Fleet, SITE_COUNT};
use nexbridge_settlement::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const INTERVAL_S: usize = 40;
/// A wiring lasts for one phase, and so do the effects of the other faults.
const PHASE_INTERVAL_COUNT: usize = 4;
const PHASE_S: usize = PHASE_INTERVAL_COUNT * INTERVAL_S;
const PHASE_COUNT: usize = 3;
/// At the end of a phase, the meter works and the battery moves both ways.
const RECOVERY_S: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Crash,
    LostDisk,
    Silence,
    Zeros,
    Stall,
    Glitch,
    WrongScale,
    Reset,
    Replacement,
}

impl Fault {
    fn is_lossy(self) -> bool {
        matches!(self, Self::Reset | Self::Replacement)
    }

    /// Returns the seconds at the rating that an unmarked interval near the fault may lack. A stall that ends with the power
    /// looks like a late power reading, and so do the zeros of a meter that has shown no other value.
    fn get_max_error_s(self) -> i64 {
        match self {
            Self::Stall | Self::Glitch | Self::Reset | Self::Replacement => 16,
            _ => 4,
        }
    }
}

#[derive(Debug)]
struct Plan {
    wirings: [Wiring; PHASE_COUNT],
    faults: Vec<(Fault, Range<usize>)>,
}

impl Plan {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        use Fault::*;
        let mut kinds = vec![Crash, LostDisk, Silence, Zeros, Stall, Glitch, WrongScale];
        kinds.extend(
            [Reset, Replacement]
                .into_iter()
                .filter(|_| rng.random_bool(0.25)),
        );
        let wirings = [(); PHASE_COUNT].map(|()| match rng.random_range(0..6) {
            0 => Wiring::Reversed,
            1 => Wiring::Gain(2),
            _ => Wiring::Correct,
        });
        let faults = (0..rng.random_range(1..8)).map(|_| {
            let phase_start_s = rng.random_range(0..PHASE_COUNT) * PHASE_S;
            let start_s = rng.random_range(10..PHASE_S - RECOVERY_S - 1);
            let end_s = (start_s + rng.random_range(1..100)).min(PHASE_S - RECOVERY_S);
            (
                *kinds.choose(rng).unwrap(),
                phase_start_s + start_s..phase_start_s + end_s,
            )
        });
        let faults = faults.collect();
        Self { wirings, faults }
    }

    fn is_active(&self, fault: Fault, time_s: usize) -> bool {
        (self.faults.iter()).any(|(other, times)| *other == fault && times.contains(&time_s))
    }

    fn apply_second(&self, fleet: &mut Fleet, index: usize, time_s: usize, rng: &mut ChaCha8Rng) {
        let is_active = |fault| self.is_active(fault, time_s);
        let site = &mut fleet.sites[index];
        let battery = site.battery.as_mut().unwrap();
        battery.wiring = self.wirings[time_s / PHASE_S];
        match PHASE_S - time_s % PHASE_S {
            RECOVERY_S => battery.rate_wh = MAX_RATE_WH / 2,
            remaining_s if remaining_s == RECOVERY_S / 2 => battery.rate_wh = -MAX_RATE_WH / 2,
            remaining_s if remaining_s > RECOVERY_S && rng.random_bool(0.08) => {
                battery.rate_wh = rng.random_range(-MAX_RATE_WH / 2..MAX_RATE_WH / 2)
                    * i64::from(rng.random_bool(0.8));
            }
            _ => {}
        }
        for (fault, _) in self
            .faults
            .iter()
            .filter(|(_, times)| times.start == time_s)
        {
            match fault {
                Fault::Reset => battery.counters_wh = [0; 2],
                Fault::Replacement => {
                    battery.counters_wh = [(); 2].map(|()| rng.random_range(0..90_000_000));
                    battery.serial_number += 1;
                    // The new meter shows none of the old one's values.
                    battery.display = Display::Counts;
                }
                _ => {}
            }
        }
        battery.display = match battery.display {
            _ if is_active(Fault::Silence) => Display::Silent,
            _ if is_active(Fault::Zeros) => Display::Zeros,
            _ if is_active(Fault::Glitch) => Display::Constant([3_000_000_000, 1]),
            _ if is_active(Fault::WrongScale) => Display::Scaled(1_000),
            Display::Constant(values_wh) if is_active(Fault::Stall) && values_wh[1] != 1 => {
                Display::Constant(values_wh)
            }
            _ if is_active(Fault::Stall) => Display::Constant(battery.get_counts_wh()),
            _ => Display::Counts,
        };
        if is_active(Fault::LostDisk) {
            site.store = Default::default();
        }
        if is_active(Fault::Crash) || is_active(Fault::LostDisk) {
            site.machine = None;
        } else if site.machine.is_none() {
            fleet.start_site(index);
        }
    }

    /// Returns what an unmarked `interval` may lack.
    fn compute_max_error_wh(&self, interval: usize) -> i64 {
        let is_near = |times: &Range<usize>| {
            (times.start / INTERVAL_S).saturating_sub(1) <= interval
                && interval <= times.end / INTERVAL_S + 1
        };
        let near = self.faults.iter().filter(|(_, times)| is_near(times));
        near.map(|(fault, _)| fault.get_max_error_s() * MAX_RATE_WH)
            .max()
            .unwrap_or(0)
    }
}

fn run_month(seed: u64) -> (Fleet, [Plan; SITE_COUNT]) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let plans = [(); SITE_COUNT].map(|()| Plan::draw(rng));
    let mut fleet = Fleet::new();
    fleet.manifest.parameters.settlement_interval_s = INTERVAL_S as u32;
    fleet.start_empty_gateway();
    for index in 0..SITE_COUNT {
        // Some registers roll over.
        let start_wh = *[5_000_000, (1 << 32) - 20_000].choose(rng).unwrap();
        let battery = fleet.sites[index].battery.insert(FaultyBattery::default());
        battery.counters_wh = [start_wh, 5_600_000];
        fleet.start_site(index);
    }
    fleet.run_until(3.0);
    fleet.publish_prices((0..30).map(|_| rng.random_range(-200_000..900_000)));
    for time_s in 3..PHASE_COUNT * PHASE_S {
        for (index, plan) in plans.iter().enumerate() {
            plan.apply_second(&mut fleet, index, time_s, rng);
        }
        fleet.run_until((time_s + 1) as f64);
    }
    (fleet.sites.iter_mut()).for_each(|site| site.battery.as_mut().unwrap().rate_wh = 0);
    fleet.run_until((PHASE_COUNT * PHASE_S + INTERVAL_S + 20) as f64);
    for phase in 0..PHASE_COUNT {
        for (index, plan) in plans.iter().enumerate() {
            let method = match plan.wirings[phase] {
                Wiring::Correct => continue,
                Wiring::Reversed => AdjustmentMethod::Exchange,
                Wiring::Gain(gain) => AdjustmentMethod::Scale([1_000_000 / gain as u32; 2]),
            };
            let [start, end] =
                [phase, phase + 1].map(|phase| (phase * PHASE_INTERVAL_COUNT) as Interval);
            approve_request(&mut fleet, index, start..end, method);
        }
        fleet.run_until((PHASE_COUNT * PHASE_S + (phase + 2) * INTERVAL_S + 20) as f64);
    }
    (fleet, plans)
}

/// Returns the number of intervals that are exact after an adjustment.
fn check_site(fleet: &Fleet, index: usize, plan: &Plan) -> Result<usize, String> {
    let (site, mut exact_count) = (&fleet.sites[index], 0);
    let history = build_history(site);
    let energies = site.battery.as_ref().unwrap().energies.chunks(INTERVAL_S);
    let (mut total_error, mut due) = (Registers::default(), Amount::ZERO);
    for (number, (interval, energies)) in history.iterate_intervals(..).zip(energies).enumerate() {
        let error = interval.sum_energy() - energies.iter().copied().sum();
        total_error += error;
        due += interval.compute_position().amount;
        exact_count += usize::from(!interval.parts.is_empty() && error == Registers::default());
        let max_error_wh = plan.compute_max_error_wh(number);
        if !interval.is_estimated() && error.to_array().iter().any(|wh| wh.abs() > max_error_wh) {
            return Err(format!(
                "interval {number} has no mark, and an error of {error:?}"
            ));
        }
        let is_wired_correctly = (plan.wirings.get(number / PHASE_INTERVAL_COUNT))
            .is_none_or(|wiring| *wiring == Wiring::Correct);
        // Values after a reset or a replacement that another fault hides are estimates until they have proven their rate.
        let may_be_unproven = (plan.faults.iter()).any(|(fault, times)| {
            fault.is_lossy() && times.start / PHASE_S <= number / PHASE_INTERVAL_COUNT
        });
        let has_cause = max_error_wh > 0 || !is_wired_correctly;
        if !may_be_unproven && (interval.is_awaited() || interval.is_estimated() && !has_cause) {
            return Err(format!("interval {number} has a mark without a fault"));
        }
    }
    // Each interval rounds its division by the gain.
    let max_error_wh = plan
        .wirings
        .iter()
        .filter(|wiring| matches!(wiring, Wiring::Gain(_)))
        .count()
        * PHASE_INTERVAL_COUNT;
    if !plan.faults.iter().any(|(fault, _)| fault.is_lossy())
        && total_error
            .to_array()
            .iter()
            .any(|wh| wh.abs() > max_error_wh as i64)
    {
        return Err(format!(
            "the registers hold all energy, but the total has an error of {total_error:?}"
        ));
    }
    let recorded = site.list_statements().pop().unwrap().position;
    if recorded != due {
        return Err(format!(
            "the records sum to {recorded:?}, and the adjusted intervals at their prices to {due:?}"
        ));
    }
    Ok(exact_count)
}

fn assert_months_are_right(seeds: Range<u64>) {
    let (mut failures, mut exact_count) = (Vec::new(), 0);
    for seed in seeds {
        let (fleet, plans) = run_month(seed);
        for (index, plan) in plans.iter().enumerate() {
            match check_site(&fleet, index, plan) {
                Ok(count) => exact_count += count,
                Err(problem) => {
                    failures.push(format!("seed {seed}, site {index}: {problem}; {plan:?}"))
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(exact_count > 0);
}

#[test]
fn adjusted_month_has_the_true_energy_at_the_true_prices_or_a_mark() {
    assert_months_are_right(0..12);
}
