//! Totals come from the network and readings from a device, so either may hold any value.

use nexbridge_dispatch::{
    Controller, FleetTotals, LANE_COUNT, LaneUnit, Lease, LeaseTiming, OfferRequest, Topic,
};
use nexbridge_types::{BatteryReading, Energy, Instant, Nameplate, OffsetCharge, Power};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::time::Duration;

fn generate_lanes_and_exponent() -> impl Strategy<Value = ([i32; LANE_COUNT], u8)> {
    let lane = prop_oneof![any::<i32>(), -2..3, Just(i32::MIN), Just(i32::MAX)];
    (prop::array::uniform::<_, LANE_COUNT>(lane), any::<u8>())
}

fn generate_reading() -> impl Strategy<Value = BatteryReading> {
    let percent = prop_oneof![-0.9..100.9, prop::num::f64::ANY];
    (percent, any::<[i64; 4]>(), prop::bool::weighted(0.9)).prop_map(
        |(percent, [power, step, discharged, charged], is_operating)| BatteryReading {
            charge: OffsetCharge::from_percent(percent),
            power: Power(power),
            power_step: Power(step),
            discharged_energy: Energy(discharged),
            charged_energy: Energy(charged),
            is_operating,
            ..BatteryReading::default()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn written_power_stays_within_the_nameplate(
        [capacity, max_charge, max_discharge] in prop::array::uniform3(prop_oneof![Just(0), 0..5_000_000_i64]),
        rounds in prop::collection::vec((generate_lanes_and_exponent(), generate_reading(), -10_000_000..10_000_000_i64, 1..4_usize), 1..20),
    ) {
        let (max_charge, max_discharge) = (Power(max_charge), Power(max_discharge));
        let mut controller = Controller::new(Nameplate { capacity: Energy(capacity), max_charge, max_discharge });
        let (mut now, period) = (Instant(0), Duration::from_millis(500));
        controller.handle_stop_order();
        controller.handle_setpoint(now);
        for ((lanes, exponent), reading, target, repeat_count) in rounds {
            let totals = FleetTotals { topic: Topic::select_for_epoch(0, false, false), lanes, unit: LaneUnit { exponent } };
            for _ in 0..repeat_count {
                now += 2 * period;
                controller.handle_reading(now, Some(reading));
                let timing = LeaseTiming::new(period, period * repeat_count.pow(3) as u32);
                let request = OfferRequest { unit: totals.unit, timing, started_at: now, continuity_until: now, is_permitted: true };
                let offer = controller.build_offer(now, request, Power(target));
                controller.handle_lease(now, Lease::new(now, timing, totals, offer).with_start(now, repeat_count == 1));
                totals.build_report(Power(target));
                let written = controller.poll_write(now, Power(target)).expect("a renewal is due");
                prop_assert!((-max_charge..=max_discharge).contains(&written));
                prop_assert!(controller.get_next_write_time() > now);
            }
        }
    }
}
