//! The metered power in a site's offers, as the `meter` module describes it.

use super::Controller;
use crate::offer::FleetTotals;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// The meters follow a ramp by less than this. A report that led them could show a shortfall that the
/// next result prevents.
const RAMP_LAG: Duration = Duration::from_millis(150);

impl Controller {
    /// Must precede a result that is to apply at once, because the earlier ones no longer sum to the
    /// target. `totals` are that result's.
    pub fn handle_interruption(&mut self, now: Instant, totals: &FleetTotals) {
        if let Some((previous, target)) = self.reported_for
            && previous.get_site_count() == totals.get_site_count()
        {
            let power = self.compute_reported_power(now, Some(&previous), target);
            self.device.meter.hold_report(now, power);
        }
        self.discard_outcomes();
    }

    /// Returns the value of `METERED_POWER_LANE` in W for the offer that is being built.
    pub(super) fn report_power(
        &mut self,
        now: Instant,
        totals: Option<&FleetTotals>,
        target: Power,
    ) -> f64 {
        self.device.meter.handle_target(now, totals.map(|_| target));
        self.reported_for = totals.map(|totals| (*totals, target));
        (self.device.meter.take_held_report())
            .unwrap_or_else(|| self.compute_reported_power(now, totals, target))
    }

    fn compute_reported_power(
        &self,
        now: Instant,
        totals: Option<&FleetTotals>,
        target: Power,
    ) -> f64 {
        let Some(reading) = self.device.get_fresh_reading(now) else {
            return 0.0;
        };
        if !reading.is_operating {
            return reading.power.0 as f64;
        }
        let (target, time) = self
            .device
            .meter
            .get_metered_target(now)
            .unwrap_or((target, now));
        let ramp_time = Instant(time.0.saturating_sub(RAMP_LAG.as_micros() as u64));
        let compute_power = |target| {
            self.blender.compute_aligned_power(ramp_time, target)
                - self.compute_withheld_power(ramp_time, target)
        };
        let expected = match totals.filter(|_| self.is_fleet_active) {
            None => self.device.predict_power(now, 0.0),
            // The balancing flows sum to zero, so all sites must start to report them in the same epoch.
            Some(totals) if totals.is_idle() => compute_power(target) - compute_power(Power::ZERO),
            Some(_) => compute_power(target),
        };
        expected + self.device.meter.get_deviation()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EpochOutcome;
    use crate::offer::*;
    use nexbridge_types::battery::OffsetCharge;
    use nexbridge_types::{BatteryReading, Energy, Nameplate};

    const UNIT: LaneUnit = LaneUnit { exponent: 0 };
    const TARGET: Power = Power(1_000_000);
    const NAMEPLATE: Nameplate = Nameplate {
        capacity: Energy(1_000_000),
        max_charge: TARGET,
        max_discharge: TARGET,
    };

    /// A result in which the site delivers `power_w` of `TARGET`.
    fn build_outcome(now: Instant, power_w: i32) -> EpochOutcome {
        let (mut offer, mut lanes) = (Offer::EMPTY, [0; LANE_COUNT]);
        offer.lanes[..KNOT_COUNT].fill(power_w);
        lanes[..KNOT_COUNT].fill(TARGET.0 as i32);
        lanes[SITE_COUNT_LANE] = 2;
        EpochOutcome {
            totals: FleetTotals { lanes, unit: UNIT },
            offer,
            age: Duration::ZERO,
            announced_at: now,
            epoch_period: Duration::from_millis(750),
            is_unstable: false,
        }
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
        let assigned = controller.compute_assignment(now, TARGET);
        controller.handle_assignment(now, assigned);
    }

    #[test]
    fn stuck_battery_that_stops_answering_withholds_nothing_of_an_assignment_of_zero() {
        let mut controller = Controller::new(NAMEPLATE);
        controller.handle_setpoint(Instant(0));
        controller.handle_outcome(Instant(0), build_outcome(Instant(0), 100_000));
        for second in 0..=10 {
            read_and_write(&mut controller, Instant(second * 1_000_000), 500_000);
        }
        assert!(controller.device.is_stuck());
        let silent_at = Instant(20_000_000);
        for (assigned_w, expected) in [(500_000, false), (0, true)] {
            let outcome = build_outcome(silent_at, assigned_w);
            controller.handle_interruption(silent_at, &outcome.totals);
            controller.handle_outcome(silent_at, outcome);
            controller.build_offer(silent_at, UNIT, Some(&outcome.totals), TARGET);
            assert_eq!(controller.is_delivering(), expected, "{assigned_w} W");
        }
    }

    #[test]
    fn unstable_result_gives_the_same_report_for_the_previous_and_the_new_target() {
        // The site's curve is flat, so all of its power is a balancing flow that others cancel.
        let outcome = EpochOutcome {
            is_unstable: true,
            ..build_outcome(Instant(0), 100_000)
        };
        let mut controller = Controller::new(NAMEPLATE);
        controller.handle_outcome(Instant(0), outcome);
        let reports = [Power::ZERO, TARGET]
            .map(|target| controller.blender.compute_aligned_power(Instant(0), target));
        assert_eq!(reports, [100_000.0; 2]);
    }

    #[test]
    fn step_into_an_unknown_limit_is_never_reported_as_delivered() {
        let mut controller = Controller::new(NAMEPLATE);
        let (start, step_at) = (Instant(0), Instant(20_000_000));
        controller.handle_setpoint(start);
        let before = build_outcome(start, 100_000);
        controller.handle_outcome(start, before);
        for second in 0..=20 {
            read_and_write(&mut controller, Instant(second * 1_000_000), 100_000);
        }
        let report = |controller: &mut Controller, now, totals| {
            controller
                .build_offer(now, UNIT, Some(&totals), TARGET)
                .lanes[METERED_POWER_LANE]
        };
        assert_eq!(report(&mut controller, step_at, before.totals), 100_000);

        let after = build_outcome(step_at, 800_000);
        controller.handle_interruption(step_at, &after.totals);
        controller.handle_outcome(step_at, after);
        read_and_write(&mut controller, step_at, 100_000);
        assert_eq!(report(&mut controller, step_at, after.totals), 100_000);
        let poll_at = controller.get_next_poll_time().unwrap();
        let next_offer_at = step_at + after.epoch_period;
        assert!(poll_at < next_offer_at);
        read_and_write(&mut controller, poll_at, 500_000);
        assert_eq!(
            report(&mut controller, next_offer_at, after.totals),
            500_000
        );
    }
}
