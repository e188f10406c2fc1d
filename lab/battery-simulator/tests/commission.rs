//! The commissioning procedure against models whose parameters are known.

use nexbridge_battery_simulator::{BatteryModel, BatteryParameters, Misbehavior, commission_model};
use nexbridge_dispatch::commission::{Check, CheckKind};
use nexbridge_scenario::{
    GeneratorOptions, Inverter, InverterClass, InverterPopulation, RevertTimer, Site,
    generate_scenario,
};
use nexbridge_types::battery::TimerTolerance;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, NodeId, Power};
use std::time::Duration;

const RATING: Power = Power(1_000_000);
const SITE: Site = Site {
    id: NodeId(0),
    nameplate: Nameplate {
        capacity: Energy(2_000_000),
        max_charge: RATING,
        max_discharge: RATING,
    },
    initial_soc_percent: 50.0,
    round_trip_efficiency_percent: 90.0,
};

fn create_model(inverter: Inverter) -> BatteryModel {
    BatteryModel::new(BatteryParameters::from_site(&SITE, inverter))
}

fn commission_inverter(inverter: Inverter) -> Result<InverterProfile, Check> {
    commission_model(&mut create_model(inverter), None, 1, |_| {})
}

#[test]
fn ideal_inverter_gets_an_exact_profile_with_its_lag() {
    for (seed, lag_s) in (0..).zip([0.05, 0.05, 0.03, 0.2]) {
        for test_power in [None, Some(RATING)] {
            let mut model = create_model(Inverter {
                lag_s,
                ..Inverter::IDEAL
            });
            let profile = commission_model(&mut model, test_power, seed, |_| {}).unwrap();
            assert_eq!(
                (profile.gain, profile.offset_w, profile.noise_w),
                (1.0, 0.0, 0.0)
            );
            assert_eq!((profile.ramp_w_per_s, profile.max_charge_w), (None, None));
            let measured_s = profile.first_order_lag_s.unwrap();
            assert!((measured_s / lag_s - 1.0).abs() < 0.02, "{profile:?}");
            assert_eq!(model.get_violations(), Default::default());
        }
    }
}

#[test]
fn field_inverters_pass_with_profiles_near_their_parameters() {
    let scenario = generate_scenario(&GeneratorOptions {
        site_count: 300,
        inverters: InverterPopulation::Mixed,
        ..GeneratorOptions::default()
    })
    .unwrap();
    let (mut fast_count, mut fitted_count) = (0, 0);
    for (site, inverter) in scenario.sites.iter().zip(scenario.inverters) {
        let rating = site.nameplate.get_rating();
        for (test_power, test_percent) in [(None, 20.0), (Some(rating), 100.0)] {
            let mut model = BatteryModel::new(BatteryParameters::from_site(site, inverter));
            let outcome = commission_model(&mut model, test_power, site.id.0.into(), |_| {});
            let context = format!("{inverter:?} up to {test_percent}% gives {outcome:?}");
            let profile = outcome.expect(&context);
            let convert_to_percent = |power_w: f64| 100.0 * power_w / rating.0 as f64;
            let max_gain_error = 0.3 / inverter.hidden_limit_percent.min(test_percent);
            let delay_s = inverter.dead_time_s + inverter.lag_s;
            let ramp_percent = profile
                .ramp_w_per_s
                .map_or(f64::INFINITY, convert_to_percent);
            let limit_percent = (profile.max_discharge_w)
                .map_or(test_percent, |limit| convert_to_percent(limit.0 as f64));
            let conditions = [
                (profile.gain - inverter.gain).abs() < max_gain_error,
                (convert_to_percent(profile.offset_w) - inverter.offset_percent).abs() < 0.12,
                (0.13..0.3).contains(&convert_to_percent(profile.noise_w)),
                (profile.delay_s - delay_s).abs() < 0.02 + 0.04 * inverter.reading_refresh_s,
                profile.settling_time_s > delay_s + inverter.reading_refresh_s,
                (ramp_percent.recip() - inverter.ramp_limit_percent_per_s.recip()).abs() < 0.01,
                (limit_percent - inverter.hidden_limit_percent.min(test_percent)).abs() < 1.5,
                profile.first_order_lag_s.is_none_or(|lag_s| {
                    inverter.damping_ratio.is_none() && (lag_s / inverter.lag_s - 1.0).abs() < 0.1
                }),
            ];
            assert!(!conditions.contains(&false), "{conditions:?}: {context}");
            if inverter.class == InverterClass::Fast {
                fast_count += 1;
                fitted_count += usize::from(profile.has_lag_model());
            }
        }
    }
    assert!(
        100 * fitted_count >= 98 * fast_count,
        "{fitted_count} of {fast_count}"
    );
}

#[test]
fn delay_is_resolved_behind_a_slow_register_without_noise() {
    for damping_ratio in [None, Some(0.7)] {
        let inverter = Inverter {
            dead_time_s: 1.2,
            lag_s: 0.3,
            damping_ratio,
            reading_refresh_s: 3.0,
            ..Inverter::IDEAL
        };
        let delay_s = commission_inverter(inverter).unwrap().delay_s;
        assert!((delay_s - 1.5).abs() < 0.1, "{inverter:?}: {delay_s} s");
    }
}

#[test]
fn second_order_and_ramp_limited_inverters_get_no_first_order_lag() {
    for (damping_ratio, ramp_limit_percent_per_s) in [
        (Some(0.6), f64::INFINITY),
        (Some(1.0), f64::INFINITY),
        (None, 10.0),
        (None, 400.0),
    ] {
        let inverter = Inverter {
            damping_ratio,
            ramp_limit_percent_per_s,
            ..Inverter::IDEAL
        };
        let profile = commission_inverter(inverter).unwrap();
        assert_eq!(profile.first_order_lag_s, None, "{inverter:?}");
        let measured = profile
            .second_order_lag
            .map(|lag| (20.0 * lag.damping_ratio).round() / 20.0);
        assert_eq!(measured, damping_ratio, "{inverter:?}");
    }
}

#[test]
fn unusable_devices_fail_the_check_that_names_the_cause() {
    type AlterReading = fn(&mut BatteryReading);
    let build_inverter = |gain, dead_time_s| Inverter {
        gain,
        dead_time_s,
        ..Inverter::IDEAL
    };
    let cases: [(Inverter, AlterReading, CheckKind); 9] = [
        (build_inverter(-1.0, 0.0), |_| {}, CheckKind::Sign),
        (build_inverter(0.0, 0.0), |_| {}, CheckKind::Sign),
        (build_inverter(0.8, 0.0), |_| {}, CheckKind::Scaling),
        (build_inverter(10.0, 0.0), |_| {}, CheckKind::Scaling),
        (build_inverter(1.0, 7.0), |_| {}, CheckKind::Response),
        (
            Inverter::IDEAL,
            |reading| reading.power += Power(50_000),
            CheckKind::Precondition,
        ),
        (
            Inverter::IDEAL,
            |reading| reading.power = Power(i64::from((reading.power.0 / 5) as i16) * 5),
            CheckKind::Sign,
        ),
        (
            Inverter::IDEAL,
            |reading| reading.charged_energy = Energy::ZERO,
            CheckKind::Meter,
        ),
        (
            Inverter::IDEAL,
            |reading| reading.is_operating = false,
            CheckKind::Precondition,
        ),
    ];
    for (inverter, alter_reading, expected) in cases {
        let mut model = create_model(inverter);
        let check = commission_model(&mut model, None, 1, alter_reading).unwrap_err();
        assert_eq!(check.kind, expected, "{check}");
    }
    let mut model = create_model(Inverter::IDEAL);
    model.set_misbehavior(Instant(0), Misbehavior::ZeroMeter, true);
    assert_eq!(
        commission_model(&mut model, None, 1, |_| {})
            .unwrap_err()
            .kind,
        CheckKind::Meter
    );
}

#[test]
fn reversed_energy_registers_pass_in_a_test_of_one_direction() {
    let full_site = Site {
        initial_soc_percent: 100.0,
        ..SITE
    };
    let mut model = BatteryModel::new(BatteryParameters::from(&full_site));
    let exchange_registers = |reading: &mut BatteryReading| {
        std::mem::swap(&mut reading.discharged_energy, &mut reading.charged_energy);
    };
    commission_model(&mut model, None, 1, exchange_registers).unwrap();
}

#[test]
fn timer_beyond_the_conformance_tolerance_fails() {
    // The model's timer expires after 3 s.
    for (stated_timeout_ms, is_conforming) in
        [(500, false), (1_500, true), (4_500, true), (5_500, false)]
    {
        let outcome = commission_model(&mut create_model(Inverter::IDEAL), None, 1, |reading| {
            reading.revert_timeout = Some(Duration::from_millis(stated_timeout_ms));
        });
        let expected = (!is_conforming).then_some(CheckKind::RevertTimer);
        assert_eq!(
            outcome.err().map(|check| check.kind),
            expected,
            "{stated_timeout_ms} ms"
        );
    }
}

#[test]
fn measured_tolerance_holds_the_error_of_the_timer() {
    let scenario = generate_scenario(&GeneratorOptions {
        site_count: 400,
        inverters: InverterPopulation::Mixed,
        ..GeneratorOptions::default()
    })
    .unwrap();
    for (revert_timer, min_error_s, max_error_s) in [
        (RevertTimer::Exact, 0.0, 0.0),
        (RevertTimer::WholeSeconds, -1.0, 0.0),
        (RevertTimer::Late { max_delay_s: 1.0 }, 0.0, 1.0),
        (RevertTimer::Late { max_delay_s: 2.0 }, 0.0, 2.0),
    ] {
        let field_inverters = scenario.inverters.iter().copied();
        for (seed, inverter) in (0..).zip(field_inverters.chain([Inverter::IDEAL; 20])) {
            let inverter = Inverter {
                revert_timer,
                ..inverter
            };
            let mut model = BatteryModel::new(BatteryParameters {
                meter_seed: seed,
                ..BatteryParameters::from_site(&SITE, inverter)
            });
            let test_power = (seed % 2 == 0).then_some(RATING);
            let outcome = commission_model(&mut model, test_power, seed, |_| {});
            let context = format!("{inverter:?} gives {outcome:?}");
            let measured = outcome.expect(&context).revert_timer;
            assert_eq!(
                measured.is_none(),
                inverter.reading_refresh_s > 1.5,
                "{context}"
            );
            let Some(measured) = measured else {
                continue;
            };
            // A register that refreshes in step with the timer's tick can hide its error.
            if inverter.reading_refresh_s == 1.0 && measured == TimerTolerance::EXACT {
                continue;
            }
            let max_excess_s = f64::from(max_error_s > 0.0) * (0.5 + inverter.reading_refresh_s);
            assert!(
                measured.min_error_s == min_error_s
                    && (0.0..=max_excess_s).contains(&(measured.max_error_s - max_error_s)),
                "{context}"
            );
        }
    }
}

#[test]
fn coarse_registers_a_full_battery_and_a_blocked_direction_pass() {
    let round_registers = |reading: &mut BatteryReading| {
        for energy in [&mut reading.discharged_energy, &mut reading.charged_energy] {
            energy.0 -= energy.0 % 1_000;
        }
        reading.energy_step = Energy(1_000);
    };
    commission_model(&mut create_model(Inverter::IDEAL), None, 1, round_registers).unwrap();
    let full_site = Site {
        initial_soc_percent: 100.0,
        ..SITE
    };
    let mut model = BatteryModel::new(BatteryParameters::from(&full_site));
    commission_model(&mut model, None, 1, |_| {}).unwrap();
    assert_eq!(model.get_violations(), Default::default());
    let profile = commission_model(&mut create_model(Inverter::IDEAL), None, 1, |reading| {
        reading.power = reading.power.max(Power::ZERO);
        reading.charged_energy = Energy::ZERO;
    });
    assert_eq!(profile.unwrap().max_charge_w, Some(Power::ZERO));
}

#[test]
fn charge_level_tells_a_reversed_meter_from_two_wrong_signs() {
    for (step_percent, has_wrong_signs) in [(0.01, false), (1.0, false), (0.01, true), (1.0, true)]
    {
        let mut model = create_model(Inverter::IDEAL);
        let outcome = commission_model(&mut model, None, 1, |reading| {
            std::mem::swap(&mut reading.discharged_energy, &mut reading.charged_energy);
            let percent = (reading.charge.get_percent() / step_percent).round() * step_percent;
            reading.charge = nexbridge_types::OffsetCharge::from_percent(if has_wrong_signs {
                100.0 - percent
            } else {
                percent
            });
        });
        let expected = has_wrong_signs.then_some(CheckKind::Sign);
        assert_eq!(
            outcome.err().map(|check| check.kind),
            expected,
            "steps of {step_percent}"
        );
    }
}

#[test]
fn late_charge_level_tells_a_reversed_meter_from_two_wrong_signs() {
    for delay_poll_count in (500..=8_500).step_by(500) {
        for has_wrong_signs in [false, true] {
            let mut model = create_model(Inverter {
                dead_time_s: 1.2,
                lag_s: 0.3,
                reading_refresh_s: 3.0,
                reading_noise_percent: 0.2,
                ..Inverter::IDEAL
            });
            let mut levels = std::collections::VecDeque::new();
            let outcome = commission_model(&mut model, None, 1, |reading| {
                std::mem::swap(&mut reading.discharged_energy, &mut reading.charged_energy);
                levels.push_front(reading.charge.get_percent());
                levels.truncate(delay_poll_count + 1);
                let percent = *levels.back().unwrap();
                reading.charge = nexbridge_types::OffsetCharge::from_percent(if has_wrong_signs {
                    100.0 - percent
                } else {
                    percent
                });
            });
            assert_eq!(
                outcome.err().map(|check| check.kind),
                has_wrong_signs.then_some(CheckKind::Sign),
                "delay of {delay_poll_count} polls"
            );
        }
    }
}
