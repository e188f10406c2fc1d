//! The points that the station reports. `docs/iec104.md` lists them.

use super::asdu::{Asdu, type_id};
use crate::api::Status;
use crate::client::Outcome;

pub(super) const WATTS_PER_MEGAWATT: f64 = 1e6;
const NOT_TOPICAL_FLAG: u8 = 0x40;
const INVALID_FLAG: u8 = 0x80;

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
    /// The newest status that any gateway has given.
    pub status: Status,
    /// Whether a gateway answered the newest poll.
    pub has_gateway: bool,
    /// Of the newest command that was sent to the gateways.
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

impl Snapshot {
    /// Points of one type are adjacent.
    pub fn list_points(&self) -> Vec<Point> {
        let (status, sustainable) = (&self.status, &self.status.sustainable);
        // A gateway outside the majority measures only its own component.
        let is_current = self.has_gateway && status.holds_command;
        let build_power = |address, power_w: Option<i64>| {
            let power_mw = power_w.map(|power_w| power_w as f64 / WATTS_PER_MEGAWATT);
            build_measurement(address, power_mw, is_current)
        };
        let outcome_code = self.outcome.map_or(0.0, |outcome| match outcome {
            Outcome::Delivered => 1.0,
            Outcome::Refused => 2.0,
            Outcome::Unknown => 3.0,
        });
        vec![
            build_power(101, status.delivered_w),
            build_power(102, status.available_discharge_w),
            build_power(103, status.available_charge_w),
            build_power(104, Some(status.commanded_w)),
            build_power(105, status.shortfall_w),
            build_measurement(
                106,
                status.unreachable_site_count.map(f64::from),
                is_current,
            ),
            build_power(107, status.circulating_w),
            build_power(108, sustainable.discharge_15_min_w),
            build_power(109, sustainable.charge_15_min_w),
            build_power(110, sustainable.discharge_60_min_w),
            build_power(111, sustainable.charge_60_min_w),
            build_measurement(112, Some(outcome_code), true),
            build_measurement(113, status.min_age_s, is_current),
            build_measurement(114, status.max_age_s, is_current),
            build_indication(201, is_current, true),
            build_indication(202, status.stop.is_some(), self.has_gateway),
        ]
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
