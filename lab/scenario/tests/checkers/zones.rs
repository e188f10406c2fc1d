//! The zones' limits, and their effect on the expected power.

use super::*;
use nexbridge_scenario::LimitChange;
use nexbridge_scenario::traces::{ZoneDeliveryRow, ZonePowerRow};
use nexbridge_types::Power;
use nexbridge_types::limit::LimitKind;
use nexbridge_types::zone::{Direction, Zone, ZoneId};

/// Puts all sites into a zone without limits, whose parent has `limit_w` in both directions.
fn add_zones(fleet: &mut IdealFleet, limit_w: i64) {
    let zoning = &mut fleet.scenario.zoning;
    for (id, name, parent, limit) in [
        (0, "outer", None, Some(Power(limit_w))),
        (1, "inner", Some(ZoneId(0)), None),
    ] {
        let (name, limits) = (name.parse().unwrap(), [limit; 2]);
        zoning.zones.insert(
            ZoneId(id),
            Zone {
                name,
                parent,
                limits,
            },
        );
    }
    zoning.site_zones = fleet
        .scenario
        .sites
        .iter()
        .map(|site| (site.id, ZoneId(1)))
        .collect();
}

fn judge_rule(fleet: &IdealFleet, traces: &Traces, name: &str) -> Verdict {
    check_promises(&fleet.scenario, traces)
        .find_rule(name)
        .unwrap()
        .verdict
}

#[test]
fn limit_of_the_manifest_binds_the_sites_of_inner_zones_in_both_directions() {
    for (command_kw, expected) in [
        (499, Verdict::Pass),
        (501, Verdict::Fail),
        (-501, Verdict::Fail),
    ] {
        let mut fleet = IdealFleet::new();
        fleet.set_commands(&[(0.0, command_kw)]);
        let traces = fleet.simulate();
        add_zones(&mut fleet, 500_000);
        assert_eq!(
            judge_rule(&fleet, &traces, "zone_limits"),
            expected,
            "{command_kw} kW"
        );
    }
}

#[test]
fn limit_of_the_operator_binds_from_its_deadline_or_its_delivery_until_it_is_raised() {
    let mut fleet = IdealFleet::new();
    fleet.set_commands(&[(0.0, 1)]);
    let mut traces = fleet.simulate();
    add_zones(&mut fleet, 500_000);
    let (zone_id, direction, limit_w) = (ZoneId(1), Direction::Import, 100_000);
    let kind = LimitKind::Zone("inner".parse().unwrap(), direction);
    traces.zone_limits = [(10.0, Some(Power(limit_w))), (40.0, None)]
        .map(|(time_s, power)| LimitChange {
            time_s,
            kind,
            power,
        })
        .into();
    for (delivered_s, time_s, expected) in [
        (20.0, 12.9, Verdict::Pass),
        (20.0, 13.1, Verdict::Fail),
        (11.0, 11.5, Verdict::Fail),
        (11.0, 39.9, Verdict::Fail),
        (11.0, 40.1, Verdict::Pass),
    ] {
        traces.zone_deliveries = vec![ZoneDeliveryRow {
            time_s: delivered_s,
            zone_id,
            direction,
            limit_w,
        }];
        traces.zone_power = vec![ZonePowerRow {
            time_s,
            end_s: time_s,
            zone_id,
            min_power_w: -100_100.0,
            max_power_w: 0.0,
        }];
        assert_eq!(
            judge_rule(&fleet, &traces, "zone_limits"),
            expected,
            "at {time_s} s, delivered at {delivered_s} s"
        );
    }
}

#[test]
fn fleet_must_deliver_what_its_zones_leave_of_the_command() {
    let mut fleet = IdealFleet::new();
    fleet.set_commands(&[(0.0, 500)]);
    let mut traces = fleet.simulate();
    fleet.set_commands(&[(0.0, 900)]);
    traces.setpoints = fleet.scenario.build_setpoint_schedule();
    for (limit_w, expected) in [
        (500_000, Verdict::Pass),
        (520_000, Verdict::Fail),
        (480_000, Verdict::Fail),
    ] {
        add_zones(&mut fleet, limit_w);
        assert_eq!(
            judge_rule(&fleet, &traces, "power_tolerance"),
            expected,
            "{limit_w} W"
        );
    }
}

/// Asserts that a fleet which needs minutes to balance misses its deadline, in spite of `change_traces`.
#[track_caller]
fn assert_late_balancing_fails(mut fleet: IdealFleet, change_traces: impl Fn(&mut Traces)) {
    fleet.scenario.settings.duration_s = 130.0;
    fleet.set_commands(&[(0.0, 0)]);
    add_zones(&mut fleet, 1_000_000_000);
    for (limit_fraction, expected) in [(1.0, Verdict::Pass), (0.02, Verdict::Fail)] {
        fleet.limit_fraction = limit_fraction;
        let mut traces = fleet.simulate();
        change_traces(&mut traces);
        assert_eq!(judge_rule(&fleet, &traces, "balance_time"), expected);
    }
}

fn list_export_limits(limits_w: &[(f64, Option<i64>)]) -> Vec<LimitChange> {
    let rows = limits_w.iter().map(|&(time_s, limit_w)| LimitChange {
        time_s,
        kind: LimitKind::Zone("inner".parse().unwrap(), Direction::Export),
        power: limit_w.map(Power),
    });
    rows.collect()
}

#[test]
fn balancing_has_a_deadline_once_the_envelopes_of_returned_sites_have_grown() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..8, 2.0, 20.0));
    assert_late_balancing_fails(fleet, |_| {});
}

#[test]
fn balancing_has_a_deadline_once_a_raised_limit_has_taken_effect() {
    assert_late_balancing_fails(IdealFleet::new(), |traces| {
        traces.zone_limits = list_export_limits(&[(0.5, Some(0)), (10.0, None)]);
    });
}

#[test]
fn limit_that_cuts_no_envelope_does_not_restart_the_deadline_of_balancing() {
    assert_late_balancing_fails(IdealFleet::new(), |traces| {
        traces.zone_limits =
            list_export_limits(&[(40.0, Some(900_000_000)), (80.0, Some(800_000_000))]);
    });
}
