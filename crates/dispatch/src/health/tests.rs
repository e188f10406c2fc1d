use super::thresholds::PROBE_SHARE;
use super::*;
use nexbridge_types::{Energy, Power};

const RATING: f64 = 1e6;

/// Assigns each of `powers` for 1 s to an inverter that maps written to metered power with
/// `respond`, and returns the monitor with the last metered power.
fn run_inverter(powers: &[f64], mut respond: impl FnMut(f64) -> f64) -> (HealthMonitor, f64) {
    let mut monitor = HealthMonitor::new(&Nameplate {
        capacity: Energy(1_000_000),
        max_charge: Power(RATING as i64 / 2),
        max_discharge: Power(RATING as i64),
    });
    let limits = PowerRange::from_points([-RATING / 2.0, RATING].into_iter());
    let (mut now, mut metered) = (Instant(0), 0.0);
    for power in powers {
        let assigned = monitor.get_range().clamp(*power);
        let requested = monitor.prepare_write(now, assigned, limits);
        metered = respond(limits.clamp(requested * monitor.get_gain()));
        now += Duration::from_secs(1);
        monitor.handle_metered_power(now, metered, 100.0);
    }
    (monitor, metered)
}

#[test]
fn gain_error_is_corrected_and_is_no_limit() {
    for gain in [0.985, 1.015] {
        let powers = [1e4, 1e5, 1e5, 1e5, 8e5, -4e5, -4e5];
        let (monitor, metered) = run_inverter(&powers, |power| gain * power);
        assert!((metered + 4e5).abs() < 1.0, "{metered} W at gain {gain}");
        let PowerRange { lowest, highest } = monitor.get_range();
        assert!(lowest.is_infinite() && highest.is_infinite());
    }
}

#[test]
fn tail_of_a_brief_derate_changes_no_gain() {
    let mut factors = [1.0, 0.5, 0.99, 1.0].into_iter();
    let respond = |power: f64| power.min(RATING) * factors.next().unwrap();
    assert_eq!(run_inverter(&[RATING; 4], respond).0.get_gain(), 1.0);
}

#[test]
fn trial_that_a_recovery_interrupts_is_undone() {
    // The battery is stuck at 505 kW for two readings, which starts a trial.
    let mut stuck_powers = [5.05e5; 2].into_iter();
    let respond = |power| stuck_powers.next().unwrap_or(power);
    let (monitor, metered) = run_inverter(&[5e5, 5e5, 4e5, 3e5], respond);
    assert_eq!((metered, monitor.get_gain()), (3e5, 1.0));
}

#[test]
fn recovery_does_not_confirm_a_correction_that_the_rating_clamps() {
    let mut stuck_powers = [0.995 * RATING; 2].into_iter();
    let respond = |power| stuck_powers.next().unwrap_or(power);
    let (monitor, metered) = run_inverter(&[RATING, RATING, RATING, 3e5], respond);
    assert_eq!((metered, monitor.get_gain()), (3e5, 1.0));
}

#[test]
fn ramp_into_a_limit_needs_no_trial() {
    let (monitor, _) = run_inverter(&[5.02e5, 5.06e5], |power| power.min(5e5));
    assert_eq!(monitor.get_range().highest, 5e5);
}

#[test]
fn limit_from_a_moving_reading_is_corrected_by_the_probe() {
    let mut readings = [3e5, 600.0].into_iter();
    let (monitor, _) = run_inverter(&[5e5; 9], |_| readings.next().unwrap_or(0.0));
    let PowerRange { lowest, highest } = monitor.get_range();
    assert_eq!((lowest, highest), (0.0, 0.0));
}

#[test]
fn recovery_in_one_direction_lifts_both_limits() {
    let mut limits = [1e5; 3].into_iter();
    let respond = |power: f64| power.min(limits.next().unwrap_or(RATING));
    let PowerRange { lowest, highest } = run_inverter(&[8e5; 5], respond).0.get_range();
    assert!(lowest.is_infinite() && highest.is_infinite());
}

#[test]
fn limit_within_the_gain_error_is_learned_and_presumed_in_the_other_direction() {
    let (monitor, _) = run_inverter(&[5.05e5; 3], |power| power.min(5e5));
    let PowerRange { lowest, highest } = monitor.get_range();
    assert_eq!((lowest, highest, monitor.get_gain()), (-2.5e5, 5e5, 1.0));
}

#[test]
fn probe_lifts_a_presumed_limit_that_does_not_exist() {
    let powers = [8e5, 8e5, -4e5, -4e5, -4e5];
    let (monitor, metered) = run_inverter(&powers, |power| power.min(1e5));
    assert_eq!((metered, monitor.get_range().highest), (-4e5, 1e5));
}

/// An inverter with a lag of 50 ms, whose site writes every 50 ms and polls as the driver does.
struct Bench {
    monitor: HealthMonitor,
    now: Instant,
    written: f64,
    power: f64,
    register: f64,
    /// Of the power register.
    step: f64,
    register_period_ms: u64,
    polled_at: Instant,
    poll_count: u32,
    limited_step_count: u32,
}

impl Bench {
    fn new(rating: f64) -> Self {
        Self {
            monitor: HealthMonitor::new(&Nameplate {
                capacity: Energy(1_000_000),
                max_charge: Power(rating as i64),
                max_discharge: Power(rating as i64),
            }),
            now: Instant(100_000_000),
            written: 0.0,
            power: 0.0,
            register: 0.0,
            step: 10_f64.powf((rating / f64::from(i16::MAX)).log10().ceil()),
            register_period_ms: 50,
            polled_at: Instant(0),
            poll_count: 0,
            limited_step_count: 0,
        }
    }

    /// `respond` maps the written power to the one that the inverter approaches.
    fn assign_power(&mut self, assigned: f64, duration_ms: u64, respond: impl Fn(f64) -> f64) {
        for _ in 0..duration_ms / 50 {
            let (monitor, now) = (&mut self.monitor, self.now);
            if (now.0 / 1_000).is_multiple_of(self.register_period_ms) {
                self.register = (self.power / self.step).round() * self.step;
            }
            let usual_time = self.polled_at + Duration::from_millis(750);
            if now >= monitor.get_next_poll_time().unwrap_or(usual_time) {
                monitor.handle_metered_power(now, self.register, self.step);
                (self.polled_at, self.poll_count) = (now, self.poll_count + 1);
            }
            let assigned = monitor.get_range().clamp(assigned);
            self.written = monitor.prepare_write(now, assigned, PowerRange::UNBOUNDED);
            let target = respond(self.written * monitor.get_gain());
            self.power = target + (self.power - target) * (-1.0_f64).exp();
            self.limited_step_count += u32::from(monitor.get_range().highest.is_finite());
            self.now += Duration::from_millis(50);
        }
    }

    fn return_to_active_fleet(&mut self, respond: impl Fn(f64) -> f64) {
        self.assign_power(0.0, 50, respond);
        self.monitor.detect_return(self.now);
    }
}

#[test]
fn derate_is_learned_within_1400_ms_at_any_phase_of_the_polls() {
    for phase_ms in (0..750).step_by(50) {
        let mut bench = Bench::new(RATING);
        bench.assign_power(1e5, 3_000 + phase_ms, |power| power.min(5e5));
        bench.assign_power(8e5, 1_400, |power| power.min(5e5));
        let highest = bench.monitor.get_range().highest;
        assert!(
            (highest - 5e5).abs() <= 200.0,
            "{highest} W at {phase_ms} ms"
        );
    }
}

#[test]
fn healthy_battery_gets_no_extra_polls() {
    let mut bench = Bench::new(RATING);
    for power in [1e6, -1e6, 0.0, 150.0, -3e5].repeat(15) {
        bench.assign_power(power, 2_000, |power| power);
    }
    assert_eq!((bench.poll_count, bench.limited_step_count), (200, 0));
}

/// A battery of 250 kW whose registers have a step of 1 kW, where 10 W would fit.
fn build_coarse_bench() -> (Bench, impl Fn(f64) -> f64 + Copy) {
    let bench = Bench {
        step: 1e3,
        ..Bench::new(250e3)
    };
    (bench, |power: f64| (power / 1e3).trunc() * 1e3)
}

#[test]
fn rounding_of_coarse_registers_is_no_limit() {
    let (mut bench, truncate) = build_coarse_bench();
    for power in [100_900.0, -40_700.0, 900.0, 249_999.0] {
        bench.assign_power(power, 5_000, truncate);
    }
    assert_eq!(
        (bench.limited_step_count, bench.monitor.get_gain()),
        (0, 1.0)
    );
}

#[test]
fn probe_finds_the_end_of_a_derate_through_coarse_registers() {
    let (mut bench, truncate) = build_coarse_bench();
    bench.assign_power(2e5, 5_000, |power| truncate(power).min(1e5));
    assert_eq!(bench.monitor.get_range().highest, 1e5);
    bench.assign_power(2e5, 5_000, truncate);
    assert_eq!(bench.register, 2e5);
}

#[test]
fn glitch_of_a_scale_factor_causes_no_large_probe_and_does_not_last() {
    let mut bench = Bench::new(RATING);
    bench.assign_power(8e5, 5_000, |power| power.min(5e5));
    for (step, expected_probe) in [(1e10, 500.0), (1e3, 2e3), (100.0, 500.0)] {
        bench.monitor.handle_metered_power(bench.now, 5e5, step);
        let written = (bench.monitor).prepare_write(bench.now, 5e5, PowerRange::UNBOUNDED);
        assert_eq!(written, 5e5 + expected_probe, "step of {step} W");
    }
}

#[test]
fn limit_between_two_steps_of_the_register_is_kept() {
    let mut bench = Bench::new(3_623e3);
    for limit in [1_811_499.0, 1_811_501.0] {
        bench.assign_power(3e6, 5_000, |power| power.min(limit));
        assert!((bench.monitor.get_range().highest - limit).abs() < 500.0);
    }
    assert_eq!(bench.limited_step_count, 181);
}

#[test]
fn returning_site_finds_an_ignored_setpoint_without_an_assignment() {
    let mut bench = Bench::new(RATING);
    bench.return_to_active_fleet(|_| 0.0);
    bench.assign_power(0.0, 1_500, |_| 0.0);
    assert!(bench.monitor.is_stuck());

    let mut bench = Bench::new(RATING);
    bench.return_to_active_fleet(|power| power);
    for _ in 0..20 {
        bench.assign_power(0.0, 50, |power| power);
        assert!(bench.written <= RATING * PROBE_SHARE);
    }
    assert_eq!((bench.written, bench.limited_step_count), (0.0, 0));
}

#[test]
fn small_assignment_tells_an_ignored_setpoint_from_a_deadband() {
    for (deadband, is_stuck) in [(f64::INFINITY, true), (5e3, false)] {
        let mut bench = Bench::new(RATING);
        let respond = |power: f64| if power.abs() < deadband { 0.0 } else { power };
        bench.assign_power(300.0, 2_000, respond);
        assert_eq!(bench.monitor.is_stuck(), is_stuck);
        bench.assign_power(3e3, 60_000, respond);
        assert_eq!(bench.limited_step_count > 0, is_stuck);
    }
}

#[test]
fn slow_meter_is_soon_no_longer_misjudged() {
    let steps = [2e5, 6e5, -4e5].map(|power| (power, 10_050));
    let ramps: Vec<_> = (-300_i32..300)
        .map(|index| (1e3 * f64::from(index.abs()) - 1e5, 50))
        .collect();
    for register_period_ms in [250, 500, 1_000] {
        for (assignments, gain) in [(&steps[..], 1.0), (&steps, 0.99), (&ramps, 1.0)] {
            let mut bench = Bench::new(RATING);
            bench.register_period_ms = register_period_ms;
            let mut count_limited_steps = |period_count| {
                bench.limited_step_count = 0;
                for (power, duration_ms) in assignments.repeat(period_count) {
                    bench.assign_power(power, duration_ms, |power| gain * power);
                }
                bench.limited_step_count
            };
            count_limited_steps(40);
            assert_eq!(
                count_limited_steps(40),
                0,
                "{register_period_ms} ms at gain {gain}"
            );
        }
    }
}

#[test]
fn probe_of_a_limit_that_has_ended_stays_within_a_small_tolerance() {
    let mut bench = Bench::new(RATING);
    bench.monitor.set_fleet_scale(80.0, 1.0);
    bench.assign_power(8e5, 5_000, |power| power.min(5e5));
    for _ in 0..100 {
        bench.assign_power(8e5, 50, |power| power);
        let excess = bench.written - bench.monitor.get_range().clamp(8e5);
        assert!(excess <= 60.0, "the probe is {excess} W");
    }
    assert_eq!(bench.written, 8e5);
}

#[test]
fn tail_of_a_step_into_a_presumed_limit_does_not_lift_it() {
    for phase_ms in (0..750).step_by(50) {
        let mut bench = Bench::new(RATING);
        let respond = |power: f64| power.clamp(-5e5, 5e5);
        bench.assign_power(8e5, 3_000 + phase_ms, respond);
        bench.assign_power(-8e5, 5_000, respond);
        let PowerRange { lowest, highest } = bench.monitor.get_range();
        assert_eq!((lowest, highest), (-5e5, 5e5), "at {phase_ms} ms");
    }
}

#[test]
fn derate_is_remembered_through_another_fault_and_a_restart() {
    let mut bench = Bench::new(RATING);
    bench.assign_power(8e5, 5_000, |power| power.min(5e5));
    bench.assign_power(1e5, 5_000, |_| 0.0);
    assert!(bench.monitor.is_stuck());
    let mut restarted = Bench::new(RATING);
    (restarted.monitor).restore_limits(bench.monitor.get_learned_limits());
    for bench in [&mut bench, &mut restarted] {
        bench.assign_power(1e5, 5_000, |power| power);
        let PowerRange { lowest, highest } = bench.monitor.get_range();
        assert_eq!((lowest, highest), (-5e5, 5e5));
        bench.assign_power(8e5, 3_000, |power| power);
        assert_eq!(bench.monitor.get_learned_limits(), LearnedLimits::default());
    }
}

#[test]
fn only_a_derate_outlasts_an_ignored_setpoint() {
    for (held_power, expected_limit) in [(5e5, 5e5), (7e5, f64::INFINITY)] {
        let mut bench = Bench::new(RATING);
        bench.assign_power(7e5, 3_000, |power| power);
        bench.assign_power(8e5, 2_000, |_| held_power);
        assert_eq!(bench.monitor.get_range().highest, held_power);
        bench.assign_power(8e5, 6_000, |_| 0.0);
        bench.assign_power(1e5, 3_000, |power| power);
        assert_eq!(bench.monitor.get_range().highest, expected_limit);
    }
}

#[test]
fn first_setpoint_of_a_new_fleet_starts_no_test() {
    let mut bench = Bench::new(RATING);
    bench.monitor.handle_first_start();
    bench.return_to_active_fleet(|power| power);
    bench.assign_power(0.0, 100, |power| power);
    assert_eq!(
        (bench.written, bench.monitor.get_next_poll_time()),
        (0.0, None)
    );
}

#[test]
fn power_at_which_a_battery_froze_never_returns_as_a_limit() {
    let mut bench = Bench::new(RATING);
    bench.assign_power(7e5, 3_000, |power| power);
    bench.assign_power(4e5, 2_000, |_| 6e5);
    assert_eq!(bench.monitor.get_range().lowest, 6e5);
    assert_eq!(bench.monitor.get_learned_limits(), LearnedLimits::default());
    bench.assign_power(4e5, 6_000, |_| 0.0);
    bench.assign_power(1e5, 3_000, |power| power);
    assert_eq!(bench.written, 1e5);
    assert!(!bench.monitor.limits.is_limited());
}

#[test]
fn battery_that_froze_briefly_is_released_whatever_its_assignment() {
    let mut bench = Bench::new(RATING);
    bench.assign_power(7e5, 3_000, |power| power);
    bench.assign_power(4e5, 1_500, |_| 7e5);
    assert!(bench.monitor.is_stuck());
    bench.assign_power(9e5, 2_000, |power| power);
    assert!(!bench.monitor.limits.is_limited());
}
