//! The metered power in a site's offers, as the `meter` module describes it.

use super::Controller;
use crate::lease::Lease;
use nexbridge_types::Instant;

impl Controller {
    /// Takes a switch. If only a battery has caused it, the site polls once the step has settled.
    pub(super) fn request_step_poll(&mut self, now: Instant, lease: &Lease) {
        let site_count = lease.totals.get_site_count();
        if (self.schedule.get_newest_lease(now))
            .is_some_and(|previous| previous.totals.get_site_count() == site_count)
        {
            self.device.meter.request_poll(lease.times.start.max(now));
        }
    }

    /// Returns the value of `METERED_POWER_LANE` in W. All sites of an epoch pass the same `started_at`, so that
    /// their balancing flows cancel.
    pub(super) fn report_power(&self, now: Instant, started_at: Instant) -> f64 {
        let Some(reading) = self.device.get_fresh_reading(now) else {
            return 0.0;
        };
        let meter = &self.device.meter;
        if !reading.is_operating
            || meter.is_off_ramp(started_at)
            || meter.has_write_gap(now, started_at)
        {
            return reading.power.0 as f64;
        }
        let written = meter.compute_mean_write(started_at, |time, target| {
            let assigned = self.compute_past_power(time, target);
            self.device.predict_power(now, assigned.0 as f64)
        });
        meter.add_deviation(written)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offer::*;
    use crate::{LeaseTiming, OfferRequest};
    use nexbridge_types::battery::OffsetCharge;
    use nexbridge_types::{BatteryReading, Energy, Nameplate, Power};
    use std::time::Duration;

    const UNIT: LaneUnit = LaneUnit { exponent: 0 };
    const TARGET: Power = Power(1_000_000);
    const NAMEPLATE: Nameplate = Nameplate {
        capacity: Energy(1_000_000),
        max_charge: TARGET,
        max_discharge: TARGET,
    };

    const TIMING: LeaseTiming = LeaseTiming {
        period: Duration::from_millis(750),
        latency: Duration::ZERO,
    };

    /// Gives the site a lease, starting `now`, in which it delivers `power_w` of `TARGET`.
    fn grant_lease(controller: &mut Controller, now: Instant, power_w: i32, is_switch: bool) {
        let (mut offer, mut lanes) = (Offer::EMPTY, [0; LANE_COUNT]);
        offer.lanes[..KNOT_COUNT].fill(power_w);
        offer.lanes[SITE_COUNT_LANE] = 1;
        lanes[..KNOT_COUNT].fill(TARGET.0 as i32);
        lanes[SITE_COUNT_LANE] = 2;
        let totals = FleetTotals {
            topic: crate::Topic::NONE,
            lanes,
            unit: UNIT,
        };
        let lease = Lease::new(now, TIMING, totals, offer).with_start(now, is_switch);
        controller.handle_lease(now, lease);
    }

    fn build_request(now: Instant) -> OfferRequest {
        OfferRequest {
            unit: UNIT,
            timing: TIMING,
            started_at: now,
            continuity_until: now,
            is_permitted: true,
        }
    }

    fn build_report(controller: &mut Controller, now: Instant) -> i32 {
        (controller.build_offer(now, build_request(now), TARGET)).lanes[METERED_POWER_LANE]
    }

    fn read_and_write(controller: &mut Controller, now: Instant, metered_w: i64) {
        let reading = BatteryReading {
            charge: OffsetCharge::from_percent(50.0),
            power: Power(metered_w),
            power_step: Power(1),
            discharged_energy: Energy(metered_w * now.0 as i64 / 3_600_000_000),
            charged_energy: Energy::ZERO,
            ..BatteryReading::default()
        };
        controller.handle_reading(now, Some(reading));
        controller.poll_write(now, TARGET);
    }

    /// Returns a site that has been assigned 100 kW and has metered `metered_w` until `Instant(20 s)`.
    fn start_site(metered_w: i64) -> Controller {
        let mut controller = Controller::new(NAMEPLATE);
        controller.handle_setpoint(Instant(0));
        for step in 0..=40 {
            let now = Instant(step * 500_000);
            grant_lease(&mut controller, now, 100_000, step == 0);
            read_and_write(&mut controller, now, metered_w);
        }
        controller
    }

    #[test]
    fn stuck_battery_that_stops_answering_withholds_nothing_of_an_assignment_of_zero() {
        let mut controller = start_site(500_000);
        assert!(controller.device.is_stuck());
        let silent_at = Instant(30_000_000);
        for (assigned_w, expected) in [(500_000, false), (0, true)] {
            grant_lease(&mut controller, silent_at, assigned_w, true);
            build_report(&mut controller, silent_at);
            assert_eq!(controller.is_delivering(), expected, "{assigned_w} W");
        }
    }

    /// Runs the half seconds `steps` with `reading`, each with a lease for the center of the site's offer.
    /// Returns the last offer and the largest write.
    fn run_epochs(
        controller: &mut Controller,
        steps: std::ops::Range<u64>,
        mut reading: BatteryReading,
    ) -> (Offer, i64) {
        let (mut offer, mut max_write_w) = (Offer::EMPTY, 0);
        for step in steps {
            let now = Instant(step * 500_000);
            reading.discharged_energy.0 += reading.power.0 / 7_200;
            controller.handle_reading(now, Some(reading));
            offer = controller.build_offer(now, build_request(now), TARGET);
            grant_lease(controller, now, offer.lanes[CENTER_KNOT], true);
            let write = controller.poll_write(now, TARGET).unwrap_or_default();
            max_write_w = max_write_w.max(write.0.abs());
        }
        (offer, max_write_w)
    }

    #[test]
    fn inverter_under_local_control_offers_its_power_and_is_not_idle_after_a_drain() {
        let mut controller = start_site(100_000);
        let reading = BatteryReading {
            power: Power(700_000),
            is_operating: false,
            ..BatteryReading::default()
        };
        for steps in [41..50, 50..70] {
            let (offer, max_write_w) = run_epochs(&mut controller, steps, reading);
            assert_eq!(offer.lanes[..KNOT_COUNT], [700_000; KNOT_COUNT]);
            assert_eq!((offer.is_in_service(), max_write_w), (false, 0));
            controller.set_drained(true);
        }
        assert!(controller.is_drained() && !controller.device.is_idle(Instant(35_000_000)));
        run_epochs(&mut controller, 70..72, BatteryReading::default());
        assert!(controller.device.is_idle(Instant(36_000_000)));
        controller.handle_reading(Instant(36_000_000), None);
        assert!(!controller.device.is_idle(Instant(36_000_000)));
    }

    #[test]
    fn drained_site_writes_zero_during_and_after_a_local_test() {
        let mut controller = Controller::new(NAMEPLATE);
        controller.handle_setpoint(Instant(0));
        controller.set_drained(true);
        for (steps, power_w) in [(0..20, 0), (20..70, 800_000), (70..120, 0)] {
            let reading = BatteryReading {
                power: Power(power_w.into()),
                ..BatteryReading::default()
            };
            let (offer, max_write_w) = run_epochs(&mut controller, steps, reading);
            assert_eq!((offer.lanes[CENTER_KNOT], max_write_w), (power_w, 0));
            assert!(controller.is_drained());
        }
    }

    #[test]
    fn empty_battery_is_trusted_until_the_first_setpoint() {
        for has_had_setpoint in [false, true] {
            let mut controller = Controller::new(NAMEPLATE);
            if has_had_setpoint {
                controller.handle_setpoint(Instant(0));
            }
            controller.handle_stop();
            let reading = BatteryReading {
                charge: OffsetCharge::from_percent(0.0),
                ..BatteryReading::default()
            };
            run_epochs(&mut controller, 0..2, reading);
            assert_eq!(controller.device.is_level_suspect(), has_had_setpoint);
        }
    }

    #[test]
    fn battery_leaves_service_at_its_second_failed_poll() {
        let mut controller = start_site(100_000);
        let mut now = Instant(20_500_000);
        for expected in [true, false] {
            controller.handle_reading(now, None);
            build_report(&mut controller, now);
            assert_eq!(controller.is_delivering(), expected);
            now = controller.get_next_poll_time().unwrap_or(now);
        }
        assert_eq!(now, Instant(21_000_000));
    }

    #[test]
    fn stopped_inverter_is_reported_until_its_ramp_has_ended() {
        let mut controller = Controller::new(NAMEPLATE);
        let profile = crate::meter::tests::build_profile(0.5, Some(100_000.0));
        controller.device.set_profile(profile);
        controller.handle_setpoint(Instant(0));
        for time_s in 0..=24_i64 {
            let now = Instant(time_s as u64 * 1_000_000);
            if time_s == 20 {
                controller.handle_stop();
            }
            grant_lease(&mut controller, now, 800_000, time_s == 0);
            read_and_write(
                &mut controller,
                now,
                100_000 * time_s.min(8).min(28 - time_s),
            );
        }
        let power_w = build_report(&mut controller, Instant(24_000_000));
        assert!((400_000..=525_000).contains(&power_w), "{power_w} W");
    }

    /// Returns a site at 100 kW, with a ramp limit of 10 kW/s, that retires at 20 s, and its new nameplate.
    fn start_ramp_limited_retirement() -> (Controller, Nameplate) {
        let mut controller = Controller::new(NAMEPLATE);
        controller.handle_setpoint(Instant(0));
        for step in 0..=40 {
            let (now, metered_w) = (Instant(step * 500_000), controller.assigned.0);
            grant_lease(&mut controller, now, 100_000, true);
            read_and_write(&mut controller, now, metered_w);
        }
        let profile = crate::meter::tests::build_profile(0.0, Some(10_000.0));
        controller.device.set_profile(profile);
        let nameplate = Nameplate {
            capacity: NAMEPLATE.capacity,
            ..Nameplate::default()
        };
        controller.begin_retirement(Instant(20_000_000), nameplate);
        (controller, nameplate)
    }

    #[test]
    fn retiring_site_offers_no_power_that_a_lower_command_has_taken_from_it() {
        let (mut controller, _) = start_ramp_limited_retirement();
        controller.assigned = Power(30_000);
        let reading = BatteryReading {
            charge: OffsetCharge::from_percent(50.0),
            power: controller.assigned,
            ..BatteryReading::default()
        };
        let (offer, _) = run_epochs(&mut controller, 41..42, reading);
        assert_eq!(offer.lanes[CENTER_KNOT], 30_000);
    }

    #[test]
    fn retiring_site_withdraws_its_offer_at_half_of_its_ramp_limit() {
        let (mut controller, nameplate) = start_ramp_limited_retirement();
        for step in 41..=84 {
            let reading = BatteryReading {
                charge: OffsetCharge::from_percent(50.0),
                power: controller.assigned,
                ..BatteryReading::default()
            };
            let (offer, _) = run_epochs(&mut controller, step..step + 1, reading);
            let expected_w = (100_000 - 2_500 * (step as i32 - 40)).max(0);
            let [lowest_w, center_w] = [0, CENTER_KNOT].map(|knot| offer.lanes[knot]);
            assert!(
                lowest_w == 0 && (center_w - expected_w).abs() <= 1,
                "{lowest_w} and {center_w} W, expected 0 and {expected_w} W"
            );
        }
        assert_eq!(controller.device.get_nameplate(), &nameplate);
    }

    /// Returns the report of a site with a delay of 1.5 s whose share rises by 20 kW/s, whatever the command is.
    fn report_slow_handover(new_command: Power) -> f64 {
        let mut controller = Controller::new(NAMEPLATE);
        let mut profile = crate::meter::tests::build_profile(0.0, None);
        (profile.delay_s, profile.settling_time_s) = (1.5, 3.0);
        controller.device.set_profile(profile);
        controller.allow_counterflow(false);
        controller.handle_setpoint(Instant(0));
        let mut writes = vec![Power::ZERO; 30];
        for step in 0..=440 {
            let now = Instant(step * 50_000);
            if step % 15 == 0 {
                grant_lease(&mut controller, now, 1_000 * step as i32, step == 0);
            }
            let reading = BatteryReading {
                power: writes[step as usize],
                ..BatteryReading::default()
            };
            controller.handle_reading(now, Some(reading));
            let write = controller.poll_write(now, if step < 400 { TARGET } else { new_command });
            writes.push(write.unwrap_or(writes[writes.len() - 1]));
        }
        controller.report_power(Instant(22_000_000), Instant(21_500_000))
    }

    #[test]
    fn report_after_a_new_command_keeps_the_delay_of_a_handover_without_counterflow() {
        let [expected_w, actual_w] = [TARGET, TARGET + Power(1)].map(report_slow_handover);
        assert!(
            (actual_w - expected_w).abs() < 4_000.0,
            "{actual_w} W, expected {expected_w} W"
        );
    }

    #[test]
    fn step_into_an_unknown_limit_is_never_reported_as_delivered() {
        let mut controller = start_site(100_000);
        let step_at = Instant(20_010_000);
        assert_eq!(build_report(&mut controller, step_at), 100_000);
        grant_lease(&mut controller, step_at, 800_000, true);
        read_and_write(&mut controller, step_at, 100_000);
        assert_eq!(build_report(&mut controller, step_at), 100_000);
        // The inverter's delay is 50 ms.
        let reported_at = step_at + Duration::from_millis(50) + crate::READING_AGE;
        for now in (1..=200).map(|step| step_at + Duration::from_millis(10 * step)) {
            if controller
                .get_next_poll_time()
                .is_some_and(|time| time <= now)
            {
                read_and_write(&mut controller, now, 500_000);
            }
            let lowest_w = if now < reported_at { 100_000 } else { 500_000 };
            let power_w = build_report(&mut controller, now);
            assert!(
                (lowest_w..=500_000).contains(&power_w),
                "{power_w} W at {now:?}"
            );
        }
    }

    /// Without a watchdog, the inverter keeps the last write during the pause.
    #[test]
    fn site_that_resumes_reports_its_reading_and_not_the_write_before_its_pause() {
        for (pause_ms, metered_w) in [(30_000, 0), (3_000, 0), (2_500, 0), (30_000, 100_000)] {
            let mut controller = start_site(100_000);
            let resumed_at = Instant(20_000_000) + Duration::from_millis(pause_ms);
            controller.schedule = Default::default();
            controller.poll_write(resumed_at, TARGET);
            for step in 0..12 {
                let now = resumed_at + Duration::from_millis(10 + 250 * step);
                let expected_w = if step == 0 { metered_w } else { 0 };
                read_and_write(&mut controller, now, expected_w);
                let power_w = i64::from(build_report(&mut controller, now));
                assert_eq!(power_w, expected_w, "step {step} after {pause_ms} ms");
            }
        }
    }
}
