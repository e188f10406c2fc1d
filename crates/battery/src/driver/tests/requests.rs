//! Which requests the driver sends, in which order and how often.

use super::bench::{Bench, get_address};
use super::{build_bench, start_bench};
use crate::modbus::{Exception, Request};
use crate::{DEFAULT_BATTERY_DEVICE, DeviceDescription};
use nexbridge_types::battery::{REVERT_TIMEOUT, TimerTolerance};
use nexbridge_types::{Instant, Power};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

const WRITTEN_POINTS: [&str; 6] = [
    "704.WSetEna",
    "704.WSetMod",
    "704.WSet",
    "704.WSetRvrt",
    "704.WSetEnaRvrt",
    "704.WSetRvrtTms",
];

/// Returns the times and the points of the writes since the device's requests were last cleared.
fn list_writes(bench: &Bench) -> Vec<(Instant, &'static str)> {
    let mut writes = Vec::new();
    for (time, request) in &bench.battery.requests {
        if let Request::Write { address, values } = request {
            let range = *address..address + values.len() as u16;
            let names = (WRITTEN_POINTS.iter()).filter(|name| range.contains(&get_address(name)));
            writes.extend(names.map(|name| (*time, *name)));
        }
    }
    writes
}

fn collect_written_points(bench: &mut Bench, duration_s: u64) -> Vec<&'static str> {
    bench.battery.requests.clear();
    bench.collect_readings(duration_s);
    Vec::from_iter(list_writes(bench).into_iter().map(|(_, name)| name))
}

#[test]
fn each_setpoint_restarts_the_timer_and_rewrites_no_setting() {
    for power in [Power(10_000), Power::ZERO] {
        let mut bench = start_bench();
        bench.power = power;
        let names = collect_written_points(&mut bench, 12);
        assert!(names.len() >= 60, "{names:?}");
        for pair in names.chunks_exact(2) {
            assert_eq!(pair, ["704.WSet", "704.WSetRvrtTms"]);
        }
    }
}

#[test]
fn setting_that_the_device_has_lost_is_written_once() {
    let mut bench = start_bench();
    bench.battery.set_point("704.WSetEna", 0);
    let names = collect_written_points(&mut bench, 10);
    assert_eq!(
        names.iter().filter(|name| **name == "704.WSetEna").count(),
        1
    );
    assert_eq!(bench.battery.get_point("704.WSetEna"), 1);
}

#[test]
fn timer_that_may_have_expired_is_restarted_before_the_next_power() {
    let mut bench = start_bench();
    bench.next_write_at = bench.now + Duration::from_secs(10);
    bench.collect_readings(9);
    assert_eq!(
        collect_written_points(&mut bench, 2)[..3],
        ["704.WSetRvrtTms", "704.WSet", "704.WSetRvrtTms"]
    );
}

#[test]
fn vendor_registers_are_written_as_the_file_lists_them() {
    let format_point = |name, point_type| {
        let address = get_address(name) - u16::from(point_type != "uint16");
        format!("{{ address = {address}, type = '{point_type}' }}")
    };
    let text = format!(
        "extends = 'sunspec-704'\nstart = [{{ point = {}, value = 'watchdog_s' }}]\n\
         setpoint = [{{ point = {}, value = 1 }}, {{ point = {}, value = 'power' }}]",
        format_point("704.WSetRvrtTms", "uint32"),
        format_point("704.WSetMod", "uint16"),
        format_point("704.WSet", "int32"),
    );
    let mut bench = Bench::new(DeviceDescription::parse(&text).unwrap(), false);
    bench.collect_readings(5);
    let names = collect_written_points(&mut bench, 3);
    assert_eq!(names, ["704.WSetMod", "704.WSet"].repeat(names.len() / 2));
    assert!(!names.is_empty());
}

#[test]
fn reading_states_whether_the_energy_registers_roll_over_at_65_536_wh() {
    for (point_type, factor, expected) in [
        ("uint16", 1, true),
        ("uint16", 1_000, false),
        ("uint32", 1, false),
    ] {
        let address = get_address("704.WSetMod");
        let points =
            format!("[{{ address = {address}, type = '{point_type}', factor = {factor} }}]");
        let text = format!(
            "extends = 'sunspec-704'\ndischarged_energy = {points}\ncharged_energy = {points}"
        );
        let mut bench = Bench::new(DeviceDescription::parse(&text).unwrap(), false);
        let reading = bench.collect_readings(5).pop().unwrap();
        assert_eq!(reading.has_narrow_energy_registers, expected, "{points}");
    }
}

/// docs/devices.md states these counts.
#[test]
fn steady_setpoint_takes_the_documented_requests() {
    let mut bench = start_bench();
    bench.battery.requests.clear();
    let reading_count = bench.collect_readings(60).len();
    let setpoint_count = list_writes(&bench).len() / 2;
    let heartbeat_count = 60;
    assert!((48..=80).contains(&reading_count), "{reading_count}");
    assert!(
        bench.battery.requests.len() <= 3 * setpoint_count + 3 * reading_count + heartbeat_count
    );
}

#[test]
fn timeout_covers_the_measured_error_of_the_timer() {
    for (errors_s, expected) in [
        (None, Duration::from_secs(3)),
        (Some((-1.0, 0.0)), Duration::from_secs(2)),
        (Some((0.0, 2.0)), REVERT_TIMEOUT),
    ] {
        let mut description = DeviceDescription::load(DEFAULT_BATTERY_DEVICE).unwrap();
        description.timer_tolerance = errors_s.map(|(min_error_s, max_error_s)| TimerTolerance {
            min_error_s,
            max_error_s,
        });
        let mut bench = Bench::new(description, false);
        let reading = bench.collect_readings(10).pop().unwrap();
        assert_eq!(reading.revert_timeout, Some(expected));
        assert_eq!(
            u64::from(bench.battery.get_point("704.WSetRvrtTms")),
            expected.as_secs()
        );
    }
}

#[test]
fn device_that_needs_a_pause_gets_it_without_any_setting() {
    for early_exception in [None, Some(Exception::BUSY)] {
        for (gap_ms, expected_ms) in [(40, 55), (300, 330), (850, 935), (1_000, 1_100)] {
            let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, false);
            bench.battery.min_request_gap = Duration::from_millis(gap_ms);
            bench.battery.early_exception = early_exception;
            bench.collect_readings(50);
            bench.battery.requests.clear();
            (bench.battery.dropped_count, bench.failed_poll_count) = (0, 0);
            let readings = bench.collect_readings(200);
            let context = format!("{gap_ms} ms, {early_exception:?}");
            assert!(readings.len() >= 25, "{context}");
            assert_eq!(bench.failed_poll_count, 0, "{context}");
            assert!(bench.battery.dropped_count <= 3, "{context}");
            assert_eq!(
                bench.driver.status.request_interval.as_millis(),
                expected_ms,
                "{context}"
            );
            assert_eq!(bench.battery.get_point("704.WSet"), 10_000, "{context}");
            let timeout = Duration::from_secs(bench.battery.get_point("704.WSetRvrtTms").into());
            let earliest = TimerTolerance::SUNSPEC.compute_window(timeout).earliest;
            let mut writes = list_writes(&bench);
            writes.retain(|(_, name)| *name == "704.WSetRvrtTms");
            assert!(
                writes
                    .windows(2)
                    .all(|pair| pair[1].0 - pair[0].0 < earliest),
                "{context}"
            );
        }
    }
}

#[test]
fn pause_that_is_only_tried_is_not_reported() {
    let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, false);
    bench.battery.min_request_gap = Duration::from_secs(1);
    // The trials start at several phases of a request cycle.
    let readings = bench.collect_readings(2_000);
    let expected = 6 * Duration::from_millis(1_100);
    assert!(
        readings
            .iter()
            .all(|reading| reading.request_cycle >= expected)
    );
}

#[test]
fn stated_pause_is_kept_from_the_first_request() {
    let text = "extends = 'sunspec-704'\nmin_request_interval_ms = 850";
    let mut bench = Bench::new(DeviceDescription::parse(text).unwrap(), false);
    bench.battery.min_request_gap = Duration::from_millis(850);
    for _ in 0..2 {
        assert!(bench.collect_readings(60).pop().unwrap().is_operating);
        bench.battery.connection = None;
    }
    assert_eq!(bench.battery.dropped_count, 0);
}

#[test]
fn pause_ends_when_the_device_no_longer_needs_it() {
    let mut bench = start_bench();
    for (gap_ms, expected_ms) in [(500, 550), (0, 0)] {
        bench.battery.min_request_gap = Duration::from_millis(gap_ms);
        bench.collect_readings(120);
        assert_eq!(
            bench.driver.status.request_interval.as_millis(),
            expected_ms
        );
    }
}

#[test]
fn busy_or_late_responses_cause_no_pause() {
    let mut bench = start_bench();
    let mut rng = SmallRng::seed_from_u64(1);
    bench.battery.filter_request =
        Box::new(move |_| rng.random_bool(0.2).then_some(Exception::BUSY));
    for second in 0..120 {
        if second == 60 {
            bench.battery.filter_request = Box::new(|_| None);
        }
        let is_stalled = second >= 60 && second % 3 == 0;
        bench.battery.response_time = Duration::from_millis(400) * u32::from(is_stalled);
        bench.collect_readings(1);
        assert_eq!(
            bench.driver.status.request_interval,
            Duration::ZERO,
            "at {second} s"
        );
    }
}

fn start_paced_bench() -> Bench {
    let text = "extends = 'sunspec-704'\nmin_request_interval_ms = 1000";
    let mut bench = Bench::new(DeviceDescription::parse(text).unwrap(), false);
    bench.collect_readings(40);
    bench
}

#[test]
fn large_change_takes_the_next_requests_of_a_device_that_needs_a_pause() {
    let mut bench = start_paced_bench();
    // The durations vary the phase within the request cycle.
    for duration_s in 14..28 {
        let power_w = [20_000, 0, 40_000][duration_s as usize % 3];
        (bench.power, bench.next_write_at) = (Power(power_w.into()), bench.now);
        // One pause precedes the read of the scale factor, which 0 W does not need, and another the write.
        bench.collect_readings(2);
        bench.collect_readings(u64::from(power_w > 0));
        assert_eq!(bench.battery.get_point("704.WSet"), power_w);
        bench.collect_readings(duration_s);
    }
}

#[test]
fn changing_setpoints_do_not_starve_the_polls_of_such_a_device() {
    let mut bench = start_paced_bench();
    bench.failed_poll_count = 0;
    let mut reading_count = 0;
    for second in 0..140 {
        bench.power = Power(if second % 2 == 0 { 5_000 } else { -5_000 } * (1 + second % 7));
        reading_count += bench.collect_readings(1).len();
    }
    assert!(reading_count >= 10, "{reading_count}");
    assert_eq!(bench.failed_poll_count, 0);
}

#[test]
fn power_that_waited_for_its_pause_is_not_written_after_a_pause_of_the_process() {
    let mut bench = start_paced_bench();
    // The timer may have expired, so its write precedes the power's.
    bench.next_write_at = bench.now + Duration::from_secs(30);
    bench.collect_readings(30);
    bench.power = Power(20_000);
    while collect_written_points(&mut bench, 1).is_empty() {}
    bench.now += Duration::from_secs(30);
    bench.power = Power(10_000);
    bench.battery.alter_registers = |device| assert_eq!(device.get_point("704.WSet"), 10_000);
    assert!(collect_written_points(&mut bench, 10).contains(&"704.WSet"));
}
