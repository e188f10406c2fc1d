//! What the driver does during and after a device's temporary faults.

mod bench;
mod requests;

use crate::modbus::{Exception, Request};
use crate::{DEFAULT_BATTERY_DEVICE, DEFAULT_METER_DEVICE, DeviceDescription, MeterReader};
use bench::{Bench, MockDevice, get_address, get_model_address, is_read_of};
use nexbridge_types::{Energy, Instant, Power};
use std::time::Duration;

const DEVICE_FAILURE: Exception = Exception(4);

fn build_bench(name: &str, has_meter: bool) -> Bench {
    Bench::new(DeviceDescription::load(name).unwrap(), has_meter)
}

fn start_bench() -> Bench {
    let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, false);
    assert!(bench.collect_readings(5).pop().unwrap().is_operating);
    bench
}

#[test]
fn first_reading_after_an_outage_has_current_registers_of_both_devices() {
    for is_battery_silent in [true, false] {
        let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, true);
        bench.collect_readings(3);
        (bench.battery.is_silent, bench.meter.is_silent) = (is_battery_silent, !is_battery_silent);
        bench.collect_readings(20);
        bench.meter.set_point("203.TotWhExp", 13_000);
        bench.battery.set_point("713.SoC", 40);
        (bench.battery.is_silent, bench.meter.is_silent) = (false, false);
        let reading = bench.collect_readings(4)[0];
        assert_eq!(reading.discharged_energy, Energy(13_000));
        assert_eq!(reading.charge.get_percent(), 40.0);
    }
}

#[test]
fn revert_timeout_follows_the_response_time() {
    let mut bench = start_bench();
    for (response_time_ms, expected_s) in [(0, 3..=3), (300, 6..=6), (0, 3..=3)] {
        bench.battery.response_time = Duration::from_millis(response_time_ms);
        bench.collect_readings(15);
        let timeout_s = bench.battery.get_point("704.WSetRvrtTms").into();
        assert!(expected_s.contains(&timeout_s), "{timeout_s} s");
        assert!(expected_s.contains(&bench.driver.status.watchdog.unwrap().as_secs()));
    }
}

#[test]
fn revert_timeout_recovers_from_refused_writes() {
    for (default_timeout_s, duration_s) in [(0, 2), (60, 2), (0, 40), (60, 40)] {
        let mut bench = start_bench();
        bench
            .battery
            .set_point("704.WSetRvrtTms", default_timeout_s);
        bench.battery.connection = None;
        bench.battery.filter_request = Box::new(|request| {
            matches!(request, Request::Write { .. }).then_some(Exception::ILLEGAL_VALUE)
        });
        bench.collect_readings(duration_s);
        bench.battery.filter_request = Box::new(|_| None);
        assert!(bench.collect_readings(8).pop().unwrap().is_operating);
        assert_eq!(bench.battery.get_point("704.WSetRvrtTms"), 3);
    }
}

#[test]
fn failed_reads_lift_neither_a_limit_nor_a_fault() {
    for exception in [DEVICE_FAILURE, Exception::ILLEGAL_ADDRESS] {
        let mut bench = start_bench();
        bench.battery.set_point("702.WMax", 200);
        bench.battery.set_point("715.LocRemCtl", 1);
        bench.collect_readings(6);
        bench.battery.filter_request = Box::new(move |request| {
            (["702.WMax", "715.LocRemCtl"].iter())
                .any(|name| is_read_of(request, get_address(name)))
                .then_some(exception)
        });
        for _ in 0..2 {
            let readings = bench.collect_readings(6);
            assert!(!readings.is_empty());
            for reading in readings {
                assert_eq!(
                    (reading.max_discharge, reading.is_operating),
                    (Some(Power(200_000)), false)
                );
            }
            bench.battery.connection = None;
        }
    }
}

#[test]
fn local_control_is_reported_only_without_another_fault() {
    let mut bench = start_bench();
    for (control, state, expected) in [(0, 3, false), (1, 3, true), (1, 6, false)] {
        bench.battery.set_point("715.LocRemCtl", control);
        bench.battery.set_point("701.InvSt", state);
        let reading = bench.collect_readings(12).pop().unwrap();
        assert_eq!(
            reading.is_under_local_control, expected,
            "{control} {state}"
        );
    }
}

#[test]
fn limits_are_read_as_often_after_refused_reads() {
    let mut bench = start_bench();
    bench.battery.filter_request = Box::new(|_| Some(Exception::ILLEGAL_ADDRESS));
    bench.collect_readings(12);
    bench.battery.filter_request = Box::new(|_| None);
    for limit_kw in [200, 300, 400] {
        bench.battery.set_point("702.WMax", limit_kw);
        let reading = bench.collect_readings(6).pop().unwrap();
        assert_eq!(
            reading.max_discharge,
            Some(Power(1_000 * i64::from(limit_kw)))
        );
    }
}

#[test]
fn models_after_a_failed_header_read_are_found() {
    for (model_id, exception, mut failure_count) in [
        (713, DEVICE_FAILURE, 1),
        (713, DEVICE_FAILURE, 4),
        (715, Exception::ILLEGAL_ADDRESS, 1),
    ] {
        let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, false);
        bench.battery.set_point("715.LocRemCtl", 1);
        bench.battery.filter_request = Box::new(move |request| {
            (failure_count > 0 && is_read_of(request, get_model_address(model_id))).then(|| {
                failure_count -= 1;
                exception
            })
        });
        assert!(!bench.collect_readings(10).pop().unwrap().is_operating);
    }
}

#[test]
fn solar_inputs_are_a_dc_source() {
    for (model_id, expected) in [(715, false), (160, true)] {
        let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, false);
        (bench.battery).set_registers(get_model_address(715), &[model_id]);
        assert_eq!(bench.collect_readings(8)[0].has_dc_source, expected);
    }
}

#[test]
fn models_that_appear_after_a_boot_are_found() {
    let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, false);
    for (id, has_readings) in [(0xffff, false), (713, true)] {
        bench.battery.set_registers(get_model_address(713), &[id]);
        assert_eq!(!bench.collect_readings(8).is_empty(), has_readings);
    }
}

#[test]
fn percentage_stays_within_100_in_both_directions() {
    let mut bench = build_bench("sunspec-704-percent", false);
    bench.battery.set_point("702.WMax", 300);
    bench.power = Power(-500_000);
    assert_eq!(
        bench.collect_readings(3)[0].max_charge,
        Some(Power(300_000))
    );
    assert_eq!(bench.battery.get_point("704.WSetPct") as i16, -100);
}

#[test]
fn device_that_accepts_only_zero_returns_to_service_ever_less_often() {
    let mut bench = start_bench();
    bench.battery.filter_request = Box::new(|request| {
        matches!(request, Request::Write { values, .. } if values.ends_with(&[10_000]))
            .then_some(Exception::ILLEGAL_VALUE)
    });
    bench.collect_readings(40);
    let readings = bench.collect_readings(40);
    assert!(
        readings
            .iter()
            .filter(|reading| reading.is_operating)
            .count()
            <= 2
    );
    bench.battery.filter_request = Box::new(|_| None);
    assert!(bench.collect_readings(70).pop().unwrap().is_operating);
}

#[test]
fn isolated_refusals_of_an_accepted_power_do_not_lengthen_the_outage() {
    let mut bench = start_bench();
    for refusal_index in 0..4 {
        let mut has_refused = false;
        bench.battery.filter_request = Box::new(move |request| {
            (matches!(request, Request::Write { values, .. } if values.ends_with(&[10_000]))
                && !std::mem::replace(&mut has_refused, true))
            .then_some(DEVICE_FAILURE)
        });
        bench.collect_readings(3);
        let readings = bench.collect_readings(7);
        assert!(
            readings.iter().all(|reading| reading.is_operating),
            "refusal {refusal_index}"
        );
    }
}

/// Returns a bench whose device file writes the revert timer only with each setpoint.
fn build_setpoint_timer_bench() -> Bench {
    let text = "extends = 'sunspec-704'\nstart = []\nsetpoint = [\
        { point = '704.WSetRvrtTms', value = 'watchdog_s' }, { point = '704.WSet', value = 'power' }]";
    Bench::new(DeviceDescription::parse(text).unwrap(), false)
}

#[test]
fn timer_in_the_setpoint_is_doubled_while_the_device_refuses_it() {
    let mut bench = build_setpoint_timer_bench();
    bench.battery.filter_request = Box::new(|request| {
        matches!(request, Request::Write { address, values }
            if address + 1 == get_address("704.WSetRvrtTms") && values[1] < 5)
        .then_some(Exception::ILLEGAL_VALUE)
    });
    bench.collect_readings(4);
    let readings = bench.collect_readings(30);
    assert!(readings.iter().all(|reading| reading.is_operating));
    assert_eq!(bench.battery.get_point("704.WSetRvrtTms"), 6);
}

#[test]
fn timer_in_the_setpoint_is_read_back() {
    let mut bench = build_setpoint_timer_bench();
    bench.battery.alter_registers = |device| device.set_point("704.WSetRvrtTms", 30);
    bench.collect_readings(12);
    assert_eq!(bench.driver.status.watchdog, Some(Duration::from_secs(30)));
}

#[test]
fn strings_are_read_in_parts_of_max_read_count() {
    let description = DeviceDescription::parse("extends = 'sunspec-704'\nmax_read_count = 10");
    let mut bench = Bench::new(description.unwrap(), false);
    bench
        .battery
        .set_registers(get_model_address(1) + 2, &[0x4142; 16]);
    bench.battery.filter_request = Box::new(|request| {
        assert!(!matches!(request, Request::Read { count: 11.., .. }));
        None
    });
    bench.collect_readings(2);
    assert_eq!(
        bench.driver.get_identity().unwrap().manufacturer,
        "AB".repeat(16)
    );
}

#[test]
fn charge_slightly_above_100_percent_counts_as_full() {
    let mut bench = start_bench();
    for (percent, expected) in [(101, Some(100.0)), (200, None)] {
        bench.battery.set_point("713.SoC", percent);
        bench.collect_readings(1);
        let reading = bench.collect_readings(2).pop();
        assert_eq!(
            reading.map(|reading| reading.charge.get_percent()),
            expected
        );
    }
}

#[test]
fn revert_timeout_is_rounded_up_to_the_step_of_its_register() {
    let timer = "{ model = 704, address = 31, type = 'uint32', factor = 60 }";
    let text =
        format!("extends = 'sunspec-704'\nstart = [{{ point = {timer}, value = 'watchdog_s' }}]");
    let mut bench = Bench::new(DeviceDescription::parse(&text).unwrap(), false);
    bench.collect_readings(3);
    assert_eq!(bench.driver.status.watchdog, Some(Duration::from_secs(60)));
}

#[test]
fn meter_that_is_replaced_behind_an_open_connection_has_another_id() {
    for has_outage in [true, false] {
        let mut bench = build_bench(DEFAULT_BATTERY_DEVICE, true);
        let serial_address = get_address("1.SN") - 15;
        bench.meter.set_registers(serial_address, &[0x4131]);
        let old_id = bench.collect_readings(3).pop().unwrap().meter_id;
        if has_outage {
            bench.meter.filter_request = Box::new(|_| Some(DEVICE_FAILURE));
            bench.collect_readings(5);
            bench.meter.filter_request = Box::new(|_| None);
        }
        bench.meter.set_registers(serial_address, &[0x4232]);
        if !has_outage {
            bench.collect_readings(61);
        }
        let new_id = bench.collect_readings(3)[0].meter_id;
        assert_eq!(old_id.compare_meters(new_id), Some(false));
    }
}

#[test]
fn grid_meter_needs_no_energy_registers() {
    let mut meter = MockDevice::new();
    meter.set_point("203.W", 500);
    let scale_point = crate::Point::from_name("203.TotWhExp")
        .unwrap()
        .get_scale_point()
        .unwrap();
    meter.set_registers(get_model_address(203) + scale_point.address, &[0x8000]);
    for name in ["203.TotWhExp", "203.TotWhImp"] {
        meter.set_point(name, 1);
    }
    let address = meter.build_address(DeviceDescription::load(DEFAULT_METER_DEVICE).unwrap());
    let reader = std::thread::spawn(|| MeterReader::open(address, || Instant(1))?.read_power());
    while !reader.is_finished() {
        meter.serve_requests(Instant(1));
        std::thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(reader.join().unwrap().unwrap(), Power(500));
}

#[test]
fn host_is_resolved_again_after_a_failed_connection() {
    let mut bench = start_bench();
    let mut moved = bench::MockDevice::new();
    let address = moved.build_address(DeviceDescription::default()).address;
    bench.driver.battery.address.host = Some(address.to_string());
    assert!(!bench.collect_readings(2).is_empty());
    // The listener at the old address stays open, but does not answer.
    std::mem::swap(&mut bench.battery, &mut moved);
    moved.connection = None;
    assert!((0..20).any(|_| !bench.collect_readings(1).is_empty()));
}

#[test]
fn address_that_has_never_worked_is_replaced_although_its_host_name_has_it() {
    let mut bench = start_bench();
    let silent_device = bench::MockDevice::new();
    let address = silent_device.build_address(bench.driver.battery.address.description.clone());
    let addresses = vec![address.address, bench.driver.battery.address.address];
    bench.driver.battery = super::Session::new(address);
    assert!((0..60).any(|_| {
        (bench.driver.battery.resolver).complete_lookup(addresses.clone());
        // The bench skips real time while its device is silent.
        bench.battery.is_silent = bench.driver.battery.address.address != addresses[1];
        !bench.collect_readings(1).is_empty()
    }));
}
