use super::*;

const COMMAND: f64 = 0.03;
/// The time in which a lag of 50 ms comes within 1% of the command after a reversal.
const UNAIDED_TIME_S: f64 = 0.265;

/// Returns the response time and the overshoot, as a share of the command, of each of `count` reversals.
fn measure_reversals(bench: &mut Bench, count: usize) -> Vec<(f64, f64)> {
    bench.set_share(-COMMAND);
    bench.run(2.0);
    let results = [1.0, -1.0].into_iter().cycle().take(count).map(|sign| {
        bench.set_share(sign * COMMAND);
        let mut overshoot = 0_f64;
        let time_s = bench.measure_time_until(2.0, |bench| {
            let error = sign * bench.get_power() / (COMMAND * RATING) - 1.0;
            overshoot = overshoot.max(error);
            error.abs() <= 0.01
        });
        (time_s, overshoot)
    });
    results.collect()
}

#[test]
fn reversal_takes_a_third_of_the_time_with_a_profile_and_without_overshoot() {
    for (time_s, overshoot) in measure_reversals(&mut Bench::commission(Inverter::IDEAL), 6) {
        assert!(
            time_s < 0.085 && overshoot < 0.01,
            "{time_s} s, overshoot {overshoot}"
        );
    }
    let mut bench = Bench::new(build_parameters(Inverter::IDEAL, 1), None);
    let (time_s, overshoot) = measure_reversals(&mut bench, 1)[0];
    assert!((time_s - UNAIDED_TIME_S).abs() < 0.002 && overshoot < 1e-4);
}

#[test]
fn site_ends_its_pulse_with_its_neighbors_only_if_its_timer_is_precise() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    for delay_s in [-HOP_TIME_S, 0.0, HOP_TIME_S] {
        bench.device.set_flood_delay(delay_s);
        let (time_s, overshoot) = measure_reversals(&mut bench, 2)[1];
        assert!(
            (delay_s + time_s - 0.079).abs() < 0.002 && overshoot < 0.001,
            "{time_s} s at a delay of {delay_s} s, overshoot {overshoot}"
        );
    }
    for lateness_ms in [0, 6, 0, 6, 0, 6, 0] {
        bench.timer_lateness = Duration::from_millis(lateness_ms);
        measure_reversals(&mut bench, 1);
    }
    let (time_s, _) = measure_reversals(&mut bench, 1)[0];
    assert!(time_s > 0.075, "{time_s} s");
}

#[test]
fn wrong_lag_is_never_slower_than_no_overdrive_and_its_overshoot_ends() {
    for lag_s in [0.02, 0.035, 0.045, 0.055, 0.07] {
        let parameters = build_parameters(
            Inverter {
                lag_s,
                ..Inverter::IDEAL
            },
            1,
        );
        let mut bench = Bench::new(parameters, Some(measure_profile(Inverter::IDEAL)));
        let results = measure_reversals(&mut bench, 12);
        println!("lag {lag_s} s: {results:.3?}");
        assert!(results.iter().all(|(_, overshoot)| *overshoot < 0.5));
        let max_overshoot = 0.0005 / lag_s;
        for (time_s, overshoot) in &results[8..] {
            assert!(
                *time_s < UNAIDED_TIME_S * lag_s / 0.05 && *overshoot < max_overshoot,
                "lag {lag_s} s"
            );
        }
    }
}

#[test]
fn confirmed_lag_is_measured_at_every_eighth_step() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    let poll_counts = [1.0, -1.0].repeat(8).into_iter().map(|sign| {
        bench.set_share(sign * COMMAND);
        // The bench would hide a requested poll by making it at once.
        bench.run(0.01);
        let end_at = bench.device.get_next_write_time().unwrap();
        let assigned = Power(bench.get_assignment() as i64);
        let power = bench.device.poll_write(end_at, assigned, false).unwrap();
        let is_requested = bench.device.get_next_poll_time() == Some(end_at);
        bench.now = end_at;
        bench.model.set_power(end_at, power);
        bench.run(2.0);
        usize::from(is_requested)
    });
    assert_eq!(
        Vec::from_iter(poll_counts),
        [1, 0, 0, 0, 0, 0, 0, 0].repeat(2)
    );
}

#[test]
fn slightly_late_timer_is_trimmed_away() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.timer_lateness = Duration::from_millis(10);
    for (time_s, overshoot) in measure_reversals(&mut bench, 10).split_off(5) {
        assert!(
            time_s < 0.09 && overshoot < 0.01,
            "{time_s} s, overshoot {overshoot}"
        );
    }
}

#[test]
fn one_late_timer_is_countered_and_does_not_shorten_the_next_pulse() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    measure_reversals(&mut bench, 4);
    bench.timer_lateness = Duration::from_millis(8);
    // The lag alone would need until 0.19 s.
    for (time_s, _) in measure_reversals(&mut bench, 2) {
        assert!(time_s < 0.14, "{time_s} s");
    }
    bench.timer_lateness = Duration::ZERO;
    let (time_s, overshoot) = measure_reversals(&mut bench, 1)[0];
    assert!(
        time_s < 0.085 && overshoot < 0.01,
        "{time_s} s, overshoot {overshoot}"
    );
}

#[test]
fn correction_grows_while_its_write_waits_in_the_driver() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.set_share(0.4);
    bench.run(0.01);
    let assigned = Power(bench.get_assignment() as i64);
    let device = &mut bench.device;
    let end_at = device.get_next_write_time().unwrap();
    let steady = device.poll_write(end_at, assigned, false).unwrap();
    let sent_at = end_at + Duration::from_millis(10);
    assert!(device.poll_write(sent_at, assigned, false).unwrap() < steady);
    device.handle_write_sent(sent_at);
    // The timer is set early by the lateness of the previous write.
    let end_at = device.get_next_write_time().unwrap() + Duration::from_millis(10);
    assert_eq!(device.poll_write(end_at, assigned, false), Some(steady));
}

#[test]
fn late_timer_shrinks_the_pulses_until_it_is_punctual_again() {
    for lateness_ms in [30, 100] {
        let mut bench = Bench::commission(Inverter::IDEAL);
        bench.timer_lateness = Duration::from_millis(lateness_ms);
        for (time_s, overshoot) in measure_reversals(&mut bench, 24).split_off(20) {
            println!("{lateness_ms} ms: {time_s} s, overshoot {overshoot}");
            let is_calm = lateness_ms > 30 || time_s < UNAIDED_TIME_S && overshoot < 0.01;
            assert!(is_calm && overshoot < 0.1);
        }
        bench.timer_lateness = Duration::ZERO;
        let (time_s, _) = measure_reversals(&mut bench, 50)[49];
        assert!(time_s < 0.085, "{time_s} s");
    }
}

/// The device's write interval is half of the shortest hold, which the pulse then has.
#[test]
fn device_that_takes_a_write_every_50_ms_gets_a_longer_pulse() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.alter_reading = |reading| reading.write_interval = Duration::from_millis(50);
    bench.run(10.0);
    for (time_s, overshoot) in measure_reversals(&mut bench, 3) {
        assert!(
            (0.095..0.105).contains(&time_s) && overshoot < 0.01,
            "{time_s} s, overshoot {overshoot}"
        );
    }
}

#[test]
fn step_that_interrupts_a_pulse_does_not_overshoot() {
    for delay_s in [0.01, 0.03, 0.05] {
        let mut bench = Bench::commission(Inverter::IDEAL);
        measure_reversals(&mut bench, 2);
        bench.set_share(COMMAND);
        bench.run(delay_s);
        bench.set_share(-COMMAND);
        let time_s = bench.measure_time_until(1.0, |bench| {
            let share = bench.get_power() / (COMMAND * RATING);
            assert!(share > -1.02, "power is {share} times COMMAND");
            share < -0.99
        });
        assert!(time_s < 0.085, "{time_s} s after a delay of {delay_s} s");
    }
}

#[test]
fn device_that_takes_writes_slowly_gets_no_pulse() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    bench.alter_reading = |reading| reading.write_interval = Duration::from_millis(100);
    bench.run(10.0);
    let (time_s, _) = measure_reversals(&mut bench, 1)[0];
    assert!((time_s - UNAIDED_TIME_S).abs() < 0.002);
}

#[test]
fn crash_between_the_two_writes_leaves_a_bounded_excess_until_the_revert() {
    for (share, delay_s, expected_peak) in [(0.4, 0.0, 0.5), (0.9, 0.0, 1.0), (0.4, 1.0, 0.6)] {
        let mut bench = Bench::commission(Inverter::IDEAL);
        bench.device.set_flood_delay(delay_s);
        measure_reversals(&mut bench, 1);
        bench.set_share(0.0);
        bench.run(2.0);
        bench.set_share(share);
        bench.run(0.01);
        let revert_at = bench.written_at + nexbridge_battery::REVERT_TIMEOUT;
        bench.model.advance(revert_at);
        assert!((bench.get_power() / RATING - expected_peak).abs() < 1e-4);
        bench.model.advance(revert_at + Duration::from_secs(1));
        assert_eq!(bench.get_power(), 0.0);
        assert_eq!(bench.model.get_violations(), Default::default());
    }
}

#[test]
fn changes_during_a_pulse_do_not_distort_the_later_pulses() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    for sign in [1.0, -1.0].repeat(4) {
        bench.set_share(sign * COMMAND);
        bench.run(0.04);
        bench.share -= 0.3 * sign * COMMAND * RATING;
        bench.run(2.0);
    }
    let (time_s, overshoot) = measure_reversals(&mut bench, 1)[0];
    assert!(
        time_s < 0.085 && overshoot < 0.01,
        "{time_s} s, overshoot {overshoot}"
    );
}

#[test]
fn one_reading_of_an_undershoot_does_not_extend_the_next_pulse() {
    let mut bench = Bench::commission(Inverter::IDEAL);
    // The ninth step is the next that is measured.
    measure_reversals(&mut bench, 6);
    bench.set_share(0.0);
    bench.run(2.0);
    bench.set_share(COMMAND);
    bench.alter_reading = |reading| reading.power.0 /= 2;
    bench.run(0.1);
    bench.alter_reading = |_| {};
    bench.run(2.0);
    bench.set_share(-COMMAND);
    bench.measure_time_until(2.0, |bench| {
        let share = bench.get_power() / (COMMAND * RATING);
        assert!(share > -1.01, "power is {share} times COMMAND");
        share < -0.99
    });
}

#[test]
fn pulse_starts_when_its_write_is_sent() {
    let [end_at, delayed_end_at] = [0, 30].map(|delay_ms| {
        let mut bench = Bench::commission(Inverter::IDEAL);
        bench.set_share(COMMAND);
        let assigned = Power(bench.get_assignment() as i64);
        bench.device.poll_write(bench.now, assigned, false).unwrap();
        (bench.device).handle_write_sent(bench.now + Duration::from_millis(delay_ms));
        bench.device.get_next_write_time().unwrap()
    });
    assert_eq!(delayed_end_at, end_at + Duration::from_millis(30));
}

#[test]
fn underdamped_inverter_does_not_overshoot_with_a_profile() {
    for inverter in [FAST, STANDARD] {
        for damping_ratio in [0.4, 0.6, 0.7] {
            let inverter = Inverter {
                damping_ratio: Some(damping_ratio),
                ..inverter
            };
            let profile = measure_profile(inverter);
            let unshaped = InverterProfile {
                overshoot: None,
                second_order_lag: None,
                ..profile
            };
            let [shaped_share, unshaped_share] = [profile, unshaped].map(|profile| {
                let mut bench = Bench::new(build_parameters(inverter, 1), Some(profile));
                bench.set_share(0.5);
                let mut peak = 0_f64;
                let time_s = bench.measure_time_until(6.0, |bench| {
                    peak = peak.max(bench.get_power() / bench.share);
                    (bench.get_power() / bench.share - 1.0).abs() < 0.01
                });
                println!("{time_s} s, peak {peak}: {:?}", profile.overshoot);
                peak - 1.0
            });
            assert!(
                shaped_share < unshaped_share / 2.0,
                "overshoot {shaped_share}, and {unshaped_share} without shaping: {inverter:?}"
            );
        }
    }
}
