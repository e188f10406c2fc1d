//! The metered power in a site's offers, as the `meter` module describes it.

use super::Controller;
use crate::schedule::Lease;
use nexbridge_types::Instant;

impl Controller {
    /// Takes an interrupted lease. If only a battery has caused it, the site polls once the step has settled.
    pub(super) fn request_step_poll(&mut self, now: Instant, lease: &Lease) {
        let site_count = lease.totals.get_site_count();
        if (self.schedule.get_newest_lease(now))
            .is_some_and(|previous| previous.totals.get_site_count() == site_count)
        {
            self.device.meter.request_poll(lease.start.max(now));
        }
    }

    /// Returns the value of `METERED_POWER_LANE` in W. All sites of an epoch pass the same `started_at`, so that
    /// their balancing flows cancel.
    pub(super) fn report_power(&self, now: Instant, started_at: Instant) -> f64 {
        let Some(reading) = self.device.get_fresh_reading(now) else {
            return 0.0;
        };
        let meter = &self.device.meter;
        if !reading.is_operating || meter.is_off_ramp(started_at) {
            return reading.power.0 as f64;
        }
        let written = meter.compute_mean_write(started_at, |time, target| {
            let assigned = self.schedule.compute_continuous_power(time, target);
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
    use nexbridge_types::{BatteryReading, Energy, GatewaySet, Nameplate, Power};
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
    fn grant_lease(controller: &mut Controller, now: Instant, power_w: i32, is_interrupted: bool) {
        let (mut offer, mut lanes) = (Offer::EMPTY, [0; LANE_COUNT]);
        offer.lanes[..KNOT_COUNT].fill(power_w);
        offer.lanes[SITE_COUNT_LANE] = 1;
        lanes[..KNOT_COUNT].fill(TARGET.0 as i32);
        lanes[SITE_COUNT_LANE] = 2;
        let lease = Lease {
            announced_at: now,
            start: now,
            timing: TIMING,
            is_interrupted,
            totals: FleetTotals { lanes, unit: UNIT },
            offer,
            gateways: GatewaySet(1),
            holds_command: true,
        };
        controller.handle_lease(now, lease);
    }

    fn build_report(controller: &mut Controller, now: Instant) -> i32 {
        let request = OfferRequest {
            unit: UNIT,
            timing: TIMING,
            started_at: now,
            continuity_until: now,
            is_permitted: true,
        };
        controller.build_offer(now, request, TARGET).lanes[METERED_POWER_LANE]
    }

    fn read_and_write(controller: &mut Controller, now: Instant, metered_w: i64) {
        let reading = BatteryReading {
            charge: OffsetCharge::from_percent(50.0),
            power: Power(metered_w),
            power_step: Power(1),
            discharged_energy: Energy::ZERO,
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
}
