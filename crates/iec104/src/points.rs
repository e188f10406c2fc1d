//! The points that the station reports. `docs/iec104.md` lists them.

use super::asdu::{Asdu, type_id};
use nexbridge_api::{Control, Status};
use nexbridge_client::Outcome;
use nexbridge_types::Instant;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

pub(super) const WATTS_PER_MEGAWATT: f64 = 1e6;
const NOT_TOPICAL_FLAG: u8 = 0x40;
const INVALID_FLAG: u8 = 0x80;
const MEASUREMENT_ADDRESSES: RangeInclusive<u32> = 101..=114;
const OUTCOME_ADDRESS: u32 = 112;
const MIN_AGE_ADDRESS: u32 = 113;
const MAX_AGE_ADDRESS: u32 = 114;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Point {
    pub address: u32,
    type_id: u8,
    /// The value and the quality descriptor.
    elements: Vec<u8>,
}

/// What the station knows of the fleet.
#[derive(Clone, Default)]
pub(super) struct Snapshot {
    /// By address: the last value from a gateway with the majority, and whether the newest poll gave it.
    measurements: BTreeMap<u32, (f64, bool)>,
    /// From the request of the newest poll to its reply.
    pub exchange: Range<Instant>,
    holds_command: bool,
    is_stopped: bool,
    control: Control,
    /// The number of executions that masters have requested.
    pub command_count: u64,
    /// Of the newest of them.
    pub outcome: Option<Outcome>,
}

/// An outdated point keeps its last value. One that has never had a value is 0.
fn get_quality(has_value: bool, is_current: bool) -> u8 {
    match (has_value, is_current) {
        (true, true) => 0,
        (true, false) => INVALID_FLAG | NOT_TOPICAL_FLAG,
        (false, _) => INVALID_FLAG,
    }
}

fn build_measurement(address: u32, value: Option<f64>, is_current: bool) -> Point {
    let mut elements = (value.unwrap_or(0.0) as f32).to_le_bytes().to_vec();
    elements.push(get_quality(value.is_some(), is_current));
    Point {
        address,
        type_id: type_id::M_ME_NC_1,
        elements,
    }
}

fn build_indication(address: u32, is_on: bool, is_current: bool) -> Point {
    Point {
        address,
        type_id: type_id::M_SP_NA_1,
        elements: vec![u8::from(is_on) | get_quality(true, is_current)],
    }
}

fn list_measurements(status: &Status) -> [(u32, Option<f64>); 13] {
    let convert_power = |power_w: Option<i64>| Some(power_w? as f64 / WATTS_PER_MEGAWATT);
    let sustainable = &status.sustainable;
    [
        (101, convert_power(status.delivered_w)),
        (102, convert_power(status.available_discharge_w)),
        (103, convert_power(status.available_charge_w)),
        (104, convert_power(Some(status.commanded_w))),
        (105, convert_power(status.shortfall_w)),
        (106, status.unreachable_site_count.map(f64::from)),
        (107, convert_power(status.circulating_w)),
        (108, convert_power(sustainable.discharge_15_min_w)),
        (109, convert_power(sustainable.charge_15_min_w)),
        (110, convert_power(sustainable.discharge_60_min_w)),
        (111, convert_power(sustainable.charge_60_min_w)),
        (MIN_AGE_ADDRESS, status.min_age_s),
        (MAX_AGE_ADDRESS, status.max_age_s),
    ]
}

impl Snapshot {
    /// `status` is `None` if no gateway has answered.
    pub fn apply_status(&mut self, status: Option<&Status>, exchange: Range<Instant>) {
        self.exchange = exchange;
        self.is_stopped = status.map_or(self.is_stopped, |status| status.stop.is_some());
        self.control = status.map_or(self.control, |status| status.control);
        // A gateway outside the majority measures only its own component.
        let status = status.filter(|status| status.holds_command);
        self.holds_command = status.is_some();
        for (_, is_current) in self.measurements.values_mut() {
            *is_current = false;
        }
        let values = status.into_iter().flat_map(list_measurements);
        (self.measurements)
            .extend(values.filter_map(|(address, value)| Some((address, (value?, true)))));
    }

    /// The ages are those at `now`. Points of one type are adjacent.
    pub fn list_points(&self, now: Instant) -> Vec<Point> {
        let outcome_code = self.outcome.map_or(0.0, |outcome| match outcome {
            Outcome::Delivered => 1.0,
            Outcome::Refused => 2.0,
            Outcome::Unknown => 3.0,
        });
        let build_point = |address| {
            let (value, is_current) = match (address, self.measurements.get(&address).copied()) {
                (OUTCOME_ADDRESS, _) => (outcome_code, true),
                (MIN_AGE_ADDRESS, Some((age_s, true))) => {
                    (age_s + (now - self.exchange.end).as_secs_f64(), true)
                }
                (MAX_AGE_ADDRESS, Some((age_s, true))) => {
                    (age_s + (now - self.exchange.start).as_secs_f64(), true)
                }
                (_, Some(measurement)) => measurement,
                (_, None) => return build_measurement(address, None, false),
            };
            build_measurement(address, Some(value), is_current)
        };
        let is_remote = self.control == Control::Remote;
        let indications = [
            build_indication(
                201,
                self.holds_command && !self.is_stopped && is_remote,
                true,
            ),
            build_indication(202, self.is_stopped, self.holds_command),
            build_indication(203, is_remote, self.holds_command),
        ];
        MEASUREMENT_ADDRESSES
            .map(build_point)
            .chain(indications)
            .collect()
    }
}

/// Returns one ASDU per type.
pub(super) fn encode_points(
    points: &[Point],
    cause: u8,
    originator: u8,
    common_address: u16,
) -> Vec<Asdu> {
    let encode_group = |group: &[Point]| Asdu {
        type_id: group[0].type_id,
        structure: group.len() as u8,
        cause,
        is_negative: false,
        is_test: false,
        originator,
        common_address,
        objects: (group.iter())
            .flat_map(|point| [&point.address.to_le_bytes()[..3], &point.elements].concat())
            .collect(),
    };
    let groups = points.chunk_by(|first, second| first.type_id == second.type_id);
    groups.map(encode_group).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_snapshot() -> Snapshot {
        let status = Status {
            holds_command: true,
            delivered_w: Some(3_000_000),
            min_age_s: Some(0.5),
            max_age_s: Some(3.0),
            ..Status::default()
        };
        let mut snapshot = Snapshot::default();
        snapshot.apply_status(Some(&status), Instant(0)..Instant(2_000_000));
        snapshot
    }

    #[test]
    fn measurement_keeps_its_last_value_without_a_new_one_from_the_majority() {
        for (holds_command, delivered_w) in [(false, Some(0)), (true, None)] {
            let status = Status {
                holds_command,
                delivered_w,
                ..Status::default()
            };
            let mut snapshot = build_snapshot();
            snapshot.apply_status(Some(&status), Range::default());
            assert_eq!(
                snapshot.list_points(Instant(0))[0],
                build_measurement(101, Some(3.0), false)
            );
        }
    }

    #[test]
    fn stopped_fleet_does_not_follow_commands() {
        let mut snapshot = build_snapshot();
        for is_stopped in [false, true] {
            snapshot.is_stopped = is_stopped;
            assert!(
                (snapshot.list_points(Instant(0))).contains(&build_indication(
                    201,
                    !is_stopped,
                    true
                ))
            );
        }
    }

    #[test]
    fn stop_point_is_not_topical_from_a_gateway_without_the_majority() {
        let mut snapshot = build_snapshot();
        snapshot.apply_status(Some(&Status::default()), Range::default());
        assert!((snapshot.list_points(Instant(0))).contains(&build_indication(202, false, false)));
    }

    #[test]
    fn ages_include_the_time_since_the_gateway_answered() {
        let points = build_snapshot().list_points(Instant(3_000_000));
        for (address, age_s) in [(MIN_AGE_ADDRESS, 1.5), (MAX_AGE_ADDRESS, 6.0)] {
            assert!(points.contains(&build_measurement(address, Some(age_s), true)));
        }
    }
}
