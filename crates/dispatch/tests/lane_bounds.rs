//! The lanes' sums fit 32 bits in the largest fleets.

use nexbridge_dispatch::{Controller, FleetTotals, LaneUnit, LeaseTiming, OfferRequest, Topic};
use nexbridge_types::{
    BatteryReading, Energy, FleetParameters, Instant, Nameplate, OffsetCharge, Power,
};
use std::time::Duration;

/// Sums the first offers of `site_count` equal sites of 1C that have restarted at `level_percent`.
fn sum_first_offers(site_count: i32, capacity_wh: i64, level_percent: f64) -> FleetTotals {
    let total = capacity_wh * i64::from(site_count);
    let parameters = FleetParameters {
        site_count: site_count as u32,
        total_capacity: Energy(total),
        total_rating: Power(total),
        ..FleetParameters::default()
    };
    let unit = LaneUnit::from_parameters(&parameters);
    let mut controller = Controller::new(Nameplate {
        capacity: Energy(capacity_wh),
        max_charge: Power(capacity_wh),
        max_discharge: Power(capacity_wh),
    });
    let now = Instant(0);
    controller.handle_restart();
    let reading = BatteryReading {
        charge: OffsetCharge::from_percent(level_percent),
        ..BatteryReading::default()
    };
    controller.handle_reading(now, Some(reading));
    let request = OfferRequest {
        unit,
        timing: LeaseTiming::new(Duration::from_millis(750), Duration::ZERO),
        started_at: now,
        continuity_until: now,
        is_permitted: true,
    };
    let mut offer = controller.build_offer(now, request, Power::ZERO);
    controller.write_status_lanes(
        now,
        &mut offer,
        unit,
        Topic::select_for_epoch(0, false, false),
        &parameters,
    );
    let lanes = std::array::from_fn(|lane| {
        (offer.lanes[lane].checked_mul(site_count)).unwrap_or_else(|| {
            panic!("lane {lane} overflows with {site_count} sites at {level_percent}%")
        })
    });
    FleetTotals {
        topic: Topic::select_for_epoch(0, false, false),
        lanes,
        unit,
    }
}

#[test]
fn restarted_fleet_overflows_no_lane_and_reports_its_exact_capacity() {
    for site_count in [1, 4_000, 500_000] {
        for capacity_wh in [5_003, 2_249_999, 4_194_303] {
            for level_percent in [0.0, 50.0, 100.0] {
                let report = sum_first_offers(site_count, capacity_wh, level_percent)
                    .build_report(Power::ZERO);
                let expected = Energy(capacity_wh * i64::from(site_count));
                assert_eq!(report.in_service_capacity, expected);
                assert_eq!(report.reachable_capacity, expected);
            }
        }
    }
}
