//! The points that the station reports. `docs/iec104.md` lists them.

use super::asdu::{Asdu, encode_time, type_id};
use nexbridge_api::{Control, Status};
use nexbridge_client::Outcome;
use nexbridge_types::Instant;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

pub(super) const WATTS_PER_MEGAWATT: f64 = 1e6;
const NOT_TOPICAL_FLAG: u8 = 0x40;
const INVALID_FLAG: u8 = 0x80;
const MEASUREMENT_ADDRESSES: RangeInclusive<u32> = 101..=117;
const OUTCOME_ADDRESS: u32 = 112;
const MIN_AGE_ADDRESS: u32 = 113;
const MAX_AGE_ADDRESS: u32 = 114;
/// The commanded power, the baseline, the offset and the ages are as of the status. All others come from its round.
const STATUS_TIME_ADDRESSES: [u32; 5] = [104, MIN_AGE_ADDRESS, MAX_AGE_ADDRESS, 115, 116];
/// So many time-tagged measurements fit an ASDU of 249 bytes.
const MAX_OBJECT_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct Point {
    pub address: u32,
    type_id: u8,
    /// The value and the quality descriptor.
    elements: Vec<u8>,
    time_tag: Option<[u8; 7]>,
}

/// A newer time tag alone is no change.
impl PartialEq for Point {
    fn eq(&self, other: &Self) -> bool {
        (self.address, &self.elements) == (other.address, &other.elements)
    }
}

/// What the station knows of the fleet.
#[derive(Clone, Default)]
pub(super) struct Snapshot {
    /// By address: the last value from a gateway with the majority, and whether the newest poll gave it.
    measurements: BTreeMap<u32, (f64, bool)>,
    /// By address, the time of that value. `None` if the station sends no time tags.
    time_tags: Option<BTreeMap<u32, [u8; 7]>>,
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
        time_tag: None,
    }
}

fn build_indication(address: u32, is_on: bool, is_current: bool) -> Point {
    Point {
        address,
        type_id: type_id::M_SP_NA_1,
        elements: vec![u8::from(is_on) | get_quality(true, is_current)],
        time_tag: None,
    }
}

fn list_measurements(status: &Status) -> [(u32, Option<f64>); 16] {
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
        (115, convert_power(Some(status.layers.compute_baseline_w()))),
        (116, convert_power(status.layers.offset_w.or(Some(0)))),
        (117, convert_power(status.stored_wh)),
    ]
}

impl Snapshot {
    pub fn new(has_time_tags: bool) -> Self {
        Self {
            time_tags: has_time_tags.then(BTreeMap::new),
            ..Self::default()
        }
    }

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
        let Some(status) = status else { return };
        for (address, value) in list_measurements(status) {
            let Some(value) = value else { continue };
            self.measurements.insert(address, (value, true));
            let age_s = (status.age_s).filter(|_| !STATUS_TIME_ADDRESSES.contains(&address));
            let time_ms =
                (status.fleet_time_ms).saturating_sub((age_s.unwrap_or(0.0) * 1e3) as u64);
            if let Some(tags) = &mut self.time_tags {
                tags.insert(address, encode_time(time_ms, status.clocks.is_anchored));
            }
        }
    }

    /// The outcome is the station's own state and no measurement, so it has no tag. A point without a value has an invalid one.
    fn add_time_tag(&self, point: Point) -> Point {
        match self
            .time_tags
            .as_ref()
            .filter(|_| point.address != OUTCOME_ADDRESS)
        {
            Some(tags) => Point {
                type_id: type_id::M_ME_TF_1,
                time_tag: Some(*tags.get(&point.address).unwrap_or(&encode_time(0, false))),
                ..point
            },
            None => point,
        }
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
        let mut points = Vec::from_iter(
            MEASUREMENT_ADDRESSES.map(|address| self.add_time_tag(build_point(address))),
        );
        points.sort_by_key(|point| point.time_tag.is_none());
        points.extend(indications);
        points
    }
}

/// Adjacent points of one type share an ASDU.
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
            .flat_map(|point| {
                let time_tag = point.time_tag.as_slice().as_flattened();
                [&point.address.to_le_bytes()[..3], &point.elements, time_tag].concat()
            })
            .collect(),
    };
    let groups = points.chunk_by(|first, second| first.type_id == second.type_id);
    (groups.flat_map(|group| group.chunks(MAX_OBJECT_COUNT)))
        .map(encode_group)
        .collect()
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
    fn time_tag_is_that_of_the_measurement_and_stays_with_an_outdated_value() {
        let mut status = Status {
            holds_command: true,
            fleet_time_ms: 1_800_000_061_234,
            age_s: Some(1.5),
            delivered_w: Some(3_000_000),
            ..Status::default()
        };
        status.clocks.is_anchored = true;
        let mut snapshot = Snapshot::new(true);
        snapshot.apply_status(Some(&status), Range::default());
        snapshot.apply_status(None, Range::default());
        let points = snapshot.list_points(Instant(0));
        for (address, expected_ms) in [
            (101, Some(1_800_000_059_734)),
            (104, Some(1_800_000_061_234)),
            (102, None),
        ] {
            let point = points
                .iter()
                .find(|point| point.address == address)
                .unwrap();
            assert_eq!(
                crate::asdu::decode_time(&point.time_tag.unwrap()),
                expected_ms
            );
        }
        assert!((encode_points(&points, 3, 0, 1).iter()).all(|asdu| asdu.encode().len() <= 249));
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
