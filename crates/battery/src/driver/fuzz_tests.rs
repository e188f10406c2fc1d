//! Seeded property tests of discovery, decoding and encoding on arbitrary register contents.

use super::control::{Control, compute_setpoint_step};
use crate::description::list_points;
use crate::measurement::{MeterSample, decode_charge, find_fault};
use crate::modbus::{Exception, MAX_READ_COUNT, Request, Response};
use crate::register_map::RegisterMap;
use crate::sunspec::Model;
use crate::sunspec::discovery::Discovery;
use crate::{DeviceDescription, Identity, Ratings};
use nexbridge_types::{Instant, Power};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use std::sync::LazyLock;

const MARKER: [u16; 2] = [0x5375, 0x6e53];
const MODEL_IDS: [u16; 11] = [1, 103, 121, 124, 201, 701, 702, 704, 713, 715, 802];
/// Three base addresses, 128 models and the end model.
const MAX_DISCOVERY_REQUEST_COUNT: usize = 132;
const MAX_POLL_COUNT: usize = 64;
const MAX_MAGNITUDE: i64 = 10_i64.pow(15);

static DESCRIPTIONS: LazyLock<[DeviceDescription; 4]> = LazyLock::new(|| {
    [
        "sunspec-704",
        "sunspec-704-percent",
        "sunspec-124",
        "fenecon-fems",
    ]
    .map(|name| DeviceDescription::load(name).unwrap())
});

/// Favors valid enumerations, scale factors and "not implemented" values.
fn generate_register() -> impl Strategy<Value = u16> {
    let edge_values = select(&[10, 11, 0x7fff, 0x8000, 0xfff5, 0xfff6, 0xffff][..]);
    prop_oneof![8 => 0..3_u16, 1 => edge_values, 1 => any::<u16>()]
}

/// Responses to the reads of model headers. Most chains hold every model, and some are cut or too long.
fn generate_headers() -> impl Strategy<Value = Vec<Response>> {
    let length = prop_oneof![60 => 160..400_u16, 3 => 0..160_u16, 1 => any::<u16>()];
    let ids = Just(MODEL_IDS.to_vec()).prop_shuffle();
    let end = prop_oneof![
        vec(generate_register(), 2).prop_map(Ok),
        Just(Ok(vec![0xffff, 0])),
        Just(Err(Exception::ILLEGAL_ADDRESS)),
    ];
    (ids, vec(length, MODEL_IDS.len()), end).prop_map(|(ids, lengths, end)| {
        let headers = ids.into_iter().zip(lengths);
        Vec::from_iter(
            headers
                .map(|(id, length)| Ok(vec![id, length]))
                .chain([end]),
        )
    })
}

/// Answers with `headers` cyclically, so that a chain without an end model never ends by itself.
fn discover_models(base_address: u16, headers: &[Response]) -> Vec<Model> {
    let (mut discovery, mut headers) = (Discovery::default(), headers.iter().cycle());
    let (mut has_marker, mut responses) = (false, std::collections::BTreeMap::new());
    for _ in 0..MAX_DISCOVERY_REQUEST_COUNT {
        let Request::Read { address, count: 2 } = discovery.build_request() else {
            panic!("discovery reads two holding registers at a time");
        };
        let response = if has_marker {
            // A repeated read gets the same response.
            (responses
                .entry(address)
                .or_insert_with(|| headers.next().unwrap().clone()))
            .clone()
        } else if address == base_address {
            has_marker = true;
            Ok(MARKER.to_vec())
        } else {
            Err(Exception::ILLEGAL_ADDRESS)
        };
        if let Some(models) = discovery.handle_response(&response).unwrap() {
            return models;
        }
    }
    panic!("discovery exceeds {MAX_DISCOVERY_REQUEST_COUNT} requests");
}

/// Polls a device that repeats `registers` over its addresses, and refuses reads above `max_count`.
fn read_registers(map: &mut RegisterMap, registers: &[u16], max_count: u16) {
    for _ in 0..MAX_POLL_COUNT {
        let mut is_complete = true;
        for index in Vec::from_iter(map.select_poll_blocks(Instant(0), true, Default::default())) {
            let (Request::Read { address, count } | Request::ReadInput { address, count }) =
                map.build_request(index)
            else {
                panic!("a poll only reads");
            };
            assert!((1..=MAX_READ_COUNT).contains(&count) && address.checked_add(count).is_some());
            let values = (address..address + count)
                .map(|address| registers[usize::from(address) % registers.len()]);
            let response = (count <= max_count).then(|| values.collect());
            is_complete &=
                map.store_response(Instant(0), index, response.ok_or(Exception::ILLEGAL_VALUE));
        }
        if is_complete {
            return;
        }
    }
    panic!("the blocks still split after {MAX_POLL_COUNT} polls");
}

prop_compose! {
    fn generate_device()(
        description_index in 0..DESCRIPTIONS.len(),
        headers in generate_headers(),
        registers in vec(generate_register(), 1..500),
        max_count in prop_oneof![3 => Just(MAX_READ_COUNT), 1 => 0..MAX_READ_COUNT],
    ) -> (usize, Vec<Response>, Vec<u16>, u16) {
        (description_index, headers, registers, max_count)
    }
}

fn poll_device(
    (description_index, headers, registers, max_count): &(usize, Vec<Response>, Vec<u16>, u16),
) -> (&'static DeviceDescription, RegisterMap) {
    let description = &DESCRIPTIONS[*description_index];
    let (models, points) = (discover_models(40_000, headers), list_points(description));
    let mut map = RegisterMap::new(models, &points, description.get_max_read_count());
    read_registers(&mut map, registers, *max_count);
    (description, map)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn discovery_ends_with_adjacent_models_on_any_chain(
        base_address in select(&[0, 40_000, 50_000][..]),
        headers in generate_headers(),
    ) {
        let mut expected_address = u32::from(base_address) + 2;
        for model in discover_models(base_address, &headers) {
            prop_assert_eq!(u32::from(model.address), expected_address);
            expected_address += u32::from(model.register_count);
        }
        prop_assert!(expected_address <= u16::MAX.into());
    }

    #[test]
    fn decoded_values_are_within_range(device in generate_device()) {
        let (description, map) = poll_device(&device);
        prop_assert!(!Identity::decode(&map).manufacturer.contains(char::is_control));
        prop_assert!(find_fault(&map, description).is_none_or(|cause| !cause.is_empty()));
        let ratings = Ratings::decode(&map, description);
        for limit in [ratings.max_charge, ratings.max_discharge].into_iter().flatten() {
            prop_assert!((0..=MAX_MAGNITUDE).contains(&limit.0));
        }
        if let Ok(charge) = decode_charge(&map, description) {
            prop_assert!((0.0..=100.0).contains(&charge.expose_percent()));
        }
        if let Ok(sample) = MeterSample::decode(&map, description) {
            prop_assert!(sample.power.0.abs() <= MAX_MAGNITUDE);
            prop_assert!((1..=MAX_MAGNITUDE).contains(&sample.power_step.0));
            for energy in sample.energy.iter().flat_map(|energy| [energy.charged, energy.discharged]) {
                prop_assert!((0..=MAX_MAGNITUDE).contains(&energy.0));
            }
        }
    }

    #[test]
    fn written_power_has_the_sign_of_the_setpoint_and_exceeds_neither_it_nor_a_rating(
        mut device in generate_device(),
        power_w in prop_oneof![-5_000_000..5_000_000_i64, -MAX_MAGNITUDE..MAX_MAGNITUDE],
    ) {
        device.0 = 0;
        let (description, map) = poll_device(&device);
        let point = description.find_power_points().next().unwrap();
        let control = Control::new(description);
        let writes = control.build_setpoint_requests(&map, description, Power(power_w), true);
        prop_assert!(!writes.is_empty() || compute_setpoint_step(&map, description).is_err());
        if let Some((_, Request::Write { values, .. })) = writes.last() {
            let value = point.decode_registers(&values[values.len() - 2..]).unwrap();
            let written_w = value * map.get_step(point).unwrap_or(f64::MAX);
            let allowed_w = Ratings::decode(&map, description).clamp_power(Power(power_w)).0 as f64;
            prop_assert!(written_w * allowed_w >= 0.0, "wrote {written_w} W for {allowed_w} W");
            prop_assert!(written_w.abs() <= allowed_w.abs() * (1.0 + 1e-12), "wrote {written_w} W for {allowed_w} W");
        }
    }
}
