//! Overdrive after the default commissioning, also at inverters that are neither of first nor of second order.

use super::*;
use crate::commission::{CommissionOptions, Commissioning};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;

const SITE_COUNT: u64 = 12;
const STEP: f64 = 0.06;
/// A reversal's step is twice its command, of which the overshoot may be 3%.
const MAX_OVERSHOOT: f64 = 0.015;
/// It passes each setpoint on to a [`Filter`].
const INSTANT: Inverter = Inverter {
    lag_s: 1e-4,
    ..Inverter::IDEAL
};

/// Maps the input of each tick to the output.
type Filter = Box<dyn FnMut(f64) -> f64>;

fn build_lags(lags_s: &[f64]) -> Filter {
    let mut stages = Vec::from_iter(lags_s.iter().map(|lag_s| (*lag_s, 0.0)));
    Box::new(move |input| {
        stages.iter_mut().fold(input, |input, (lag_s, state)| {
            *state -= (input - *state) * (-TICK.as_secs_f64() / *lag_s).exp_m1();
            *state
        })
    })
}

/// A fast lag of which `share` passes a slow one instead.
fn build_tail(share: f64) -> Filter {
    let (mut fast, mut slow) = (build_lags(&[0.06]), build_lags(&[0.25]));
    Box::new(move |input| (1.0 - share) * fast(input) + share * slow(input))
}

/// The mean of the latest `tick_count` inputs, before a lag.
fn build_average(tick_count: usize, lag_s: f64) -> Filter {
    let (mut inputs, mut sum) = (VecDeque::from(vec![0.0; tick_count]), 0.0);
    let mut lag = build_lags(&[lag_s]);
    Box::new(move |input| {
        inputs.push_back(input);
        sum += input - inputs.pop_front().unwrap();
        lag(sum / tick_count as f64)
    })
}

/// A ramp limit, in ratings per second, before a lag.
fn build_ramp(rate: f64) -> Filter {
    let (max_change, mut state) = (rate * RATING * TICK.as_secs_f64(), 0_f64);
    let mut lag = build_lags(&[0.05]);
    Box::new(move |input| {
        state += (input - state).clamp(-max_change, max_change);
        lag(state)
    })
}

/// A lag whose time constant is `falling_s` while the magnitude falls.
fn build_asymmetric_lag(rising_s: f64, falling_s: f64) -> Filter {
    let mut state = 0.0;
    Box::new(move |input| {
        let lag_s = if (input - state) * state < 0.0 {
            falling_s
        } else {
            rising_s
        };
        state -= (input - state) * (-TICK.as_secs_f64() / lag_s).exp_m1();
        state
    })
}

/// The power register has a noise of 0.2% of the rating, and refreshes every 0.1 to 0.2 s.
fn commission_filter(mut filter: Filter, seed: u64) -> InverterProfile {
    let parameters = build_parameters(INSTANT, seed);
    let mut model = BatteryModel::new(parameters);
    let mut rng = SmallRng::seed_from_u64(seed);
    let options = CommissionOptions {
        nameplate: parameters.nameplate,
        owner_limits: Default::default(),
        test_power: None,
    };
    let mut commissioning = Commissioning::new(Instant(0), options);
    let (refresh_ms, mut register_w) = (rng.random_range(100..200), 0.0);
    for time_ms in 1.. {
        let now = Instant(1_000 * time_ms);
        model.advance(now);
        let power_w = filter(model.get_power().0 as f64);
        if time_ms % refresh_ms == 0 {
            let noise: f64 = (0..3).map(|_| rng.random_range(-1.0..1.0)).sum();
            register_w = power_w + 0.002 * RATING * noise;
        }
        if now >= commissioning.get_next_poll_time() {
            let offset = ChargeOffset::from_secret(&SecretKey::from_bytes([7; 32]));
            let reading = BatteryReading {
                power: Power(register_w as i64),
                ..model.get_reading(offset).unwrap()
            };
            commissioning.handle_reading(now, reading);
            if let Some(power) = commissioning.poll_write(now) {
                model.set_power(now, power);
            }
            if let Some(outcome) = commissioning.get_outcome() {
                return outcome.unwrap();
            }
        }
    }
    unreachable!("the times do not end");
}

/// Returns the power in each tick of a step, as a share of the final one. The site is a hop behind its neighbors,
/// and no reading has trimmed its pulse yet.
fn record_step(
    inverter: Inverter,
    profile: InverterProfile,
    mut filter: Filter,
    lateness: Duration,
) -> Vec<f64> {
    let mut bench = Bench::new(build_parameters(inverter, 1), Some(profile));
    if let Some(overdrive) = &mut bench.device.overdrive {
        overdrive.assume_punctual_timer();
        overdrive.flood_delay_s = HOP_TIME_S;
    }
    let initial_w = bench.get_power();
    bench.timer_lateness = lateness;
    bench.set_share(STEP);
    let mut powers_w = Vec::new();
    // Each of up to three pulses ends late.
    bench.measure_time_until(1.2 + 3.0 * lateness.as_secs_f64(), |bench| {
        powers_w.push(filter(bench.get_power() - initial_w));
        true
    });
    let final_w = powers_w[powers_w.len() - 1];
    Vec::from_iter(powers_w.iter().map(|power_w| power_w / final_w))
}

/// Returns the overshoot of the mean of `responses`, and the time from which it is within 1% of the step.
fn measure_fleet(responses: &[Vec<f64>]) -> (f64, f64) {
    let errors = Vec::from_iter((0..responses[0].len()).map(|index| {
        responses
            .iter()
            .map(|response| response[index] - 1.0)
            .sum::<f64>()
            / responses.len() as f64
    }));
    let tick_count = errors.iter().rposition(|error| error.abs() > 0.01).unwrap();
    (
        errors.iter().copied().fold(0.0, f64::max),
        tick_count as f64 * TICK.as_secs_f64(),
    )
}

fn remove_lag(profile: InverterProfile) -> InverterProfile {
    InverterProfile {
        first_order_lag_s: None,
        second_order_lag: None,
        ..profile
    }
}

#[test]
fn fleet_of_another_response_neither_overshoots_nor_is_slower() {
    type BuildFilter = fn() -> Filter;
    let cases: [(&str, BuildFilter); 12] = [
        ("lags of 75 and 8 ms", || build_lags(&[0.075, 0.008])),
        ("lags of 75 and 20 ms", || build_lags(&[0.075, 0.02])),
        ("three lags", || build_lags(&[0.05, 0.02, 0.02])),
        ("five lags", || build_lags(&[0.02; 5])),
        ("tail of 5%", || build_tail(0.05)),
        ("tail of 20%", || build_tail(0.2)),
        ("average of 150 ms", || build_average(150, 0.002)),
        ("average of 60 ms and a lag", || build_average(60, 0.05)),
        ("ramp of 500%/s", || build_ramp(5.0)),
        ("ramp of 1,500%/s", || build_ramp(15.0)),
        ("slower fall", || build_asymmetric_lag(0.06, 0.08)),
        ("faster fall", || build_asymmetric_lag(0.09, 0.05)),
    ];
    let mut failures = Vec::new();
    for (name, build_filter) in cases {
        let profiles =
            Vec::from_iter((0..SITE_COUNT).map(|seed| commission_filter(build_filter(), seed)));
        let [(overshoot, time_s), (_, unaided_time_s)] =
            [|profile| profile, remove_lag].map(|alter_profile| {
                measure_fleet(&Vec::from_iter(profiles.iter().map(|profile| {
                    record_step(
                        INSTANT,
                        alter_profile(*profile),
                        build_filter(),
                        Duration::ZERO,
                    )
                })))
            });
        let fitted_count = profiles
            .iter()
            .filter(|profile| profile.has_lag_model())
            .count();
        println!(
            "{name}: {fitted_count} fitted, overshoot {overshoot:.4}, {time_s} s instead of {unaided_time_s} s"
        );
        if overshoot > MAX_OVERSHOOT || time_s > unaided_time_s + 0.02 {
            failures.push(name);
        }
    }
    assert_eq!(failures, [""; 0]);
}

fn record_field_fleet(
    damping_ratio: Option<f64>,
    lateness: Duration,
    alter_profile: fn(InverterProfile) -> InverterProfile,
) -> (f64, f64) {
    let inverter = Inverter {
        damping_ratio,
        ..FAST
    };
    measure_fleet(&Vec::from_iter((0..SITE_COUNT).map(|seed| {
        let mut model = BatteryModel::new(build_parameters(inverter, seed));
        let profile = commission_model(&mut model, None, seed, |_| {}).unwrap();
        record_step(
            inverter,
            alter_profile(profile),
            Box::new(|power| power),
            lateness,
        )
    })))
}

#[test]
fn fleet_of_field_inverters_settles_sooner_without_overshoot() {
    for damping_ratio in [None, Some(0.6), Some(0.8), Some(1.0)] {
        let (overshoot, time_s) =
            record_field_fleet(damping_ratio, Duration::ZERO, |profile| profile);
        let (_, unaided_time_s) = record_field_fleet(damping_ratio, Duration::ZERO, remove_lag);
        println!(
            "{damping_ratio:?}: overshoot {overshoot:.4}, {time_s} s instead of {unaided_time_s} s"
        );
        assert!(
            overshoot <= MAX_OVERSHOOT && time_s < 0.85 * unaided_time_s,
            "{damping_ratio:?}"
        );
    }
}

/// A stall of a tenth of the fleet may cause an overshoot of 10% of the command, or half of a stalled site's step.
#[test]
fn stall_during_a_pulse_overshoots_by_little_more_than_its_excess() {
    for damping_ratio in [None, Some(0.6), Some(1.0)] {
        for stall_ms in [100, 400] {
            let lateness = Duration::from_millis(stall_ms);
            let (overshoot, _) = record_field_fleet(damping_ratio, lateness, |profile| profile);
            println!("{damping_ratio:?}, {stall_ms} ms: overshoot {overshoot:.3}");
            assert!(overshoot < 0.4, "{damping_ratio:?}, {stall_ms} ms");
        }
    }
}
