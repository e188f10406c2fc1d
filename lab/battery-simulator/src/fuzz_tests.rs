//! Seeded property tests of every decoder that reads network bytes.

use crate::server::Shard;
use nexbridge_battery::modbus::{Exception, FrameBuffer, Header, Request};
use nexbridge_scenario::Site;
use nexbridge_types::{Energy, Instant, Nameplate, NodeId, Power};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

const HEADER: Header = Header {
    transaction_id: 513,
    unit_id: 1,
};

/// Favors valid enumerations, scale factors and "not implemented" values.
fn generate_register() -> impl Strategy<Value = u16> {
    prop_oneof![4 => 0..2_u16, 1 => select(&[10, 0x7fff, 0x8000, 0xfff6, 0xffff][..]), 1 => any::<u16>()]
}

fn generate_request() -> impl Strategy<Value = Request> {
    let address = || prop_oneof![39_990..40_400_u16, 40_298..40_311_u16, any::<u16>()];
    let values = prop_oneof![
        vec(generate_register(), 1..=11),
        vec(generate_register(), 1..=123)
    ];
    prop_oneof![
        (address(), 1..=125_u16).prop_map(|(address, count)| Request::Read { address, count }),
        (address(), values).prop_map(|(address, values)| Request::Write { address, values }),
    ]
}

fn generate_mutations() -> impl Strategy<Value = Vec<(Index, u8)>> {
    vec(any::<(Index, u8)>(), 0..3)
}

fn apply_mutations(bytes: &mut [u8], mutations: &[(Index, u8)]) {
    for (index, value) in mutations {
        // The structural fields are in the first 13 bytes.
        bytes[index.index(bytes.len().min(13))] = *value;
    }
}

fn encode_request(request: &Request) -> Vec<u8> {
    let mut bytes = Vec::new();
    request.encode(HEADER, &mut bytes);
    bytes
}

fn create_buffer(mut bytes: &[u8]) -> FrameBuffer {
    let mut buffer = FrameBuffer::new();
    buffer.read_from(&mut bytes).unwrap();
    buffer
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn requests_round_trip_in_any_segmentation(requests in vec(generate_request(), 1..6), segment_length in 1..600_usize) {
        let bytes: Vec<_> = requests.iter().flat_map(encode_request).collect();
        let (mut buffer, mut decoded) = (FrameBuffer::new(), Vec::new());
        for mut segment in bytes.chunks(segment_length) {
            while !segment.is_empty() {
                buffer.read_from(&mut segment).unwrap();
                while let Some(frame) = buffer.pop_frame().unwrap() {
                    decoded.push(frame.decode_request().unwrap());
                }
            }
        }
        prop_assert_eq!(decoded, requests);
    }

    #[test]
    fn client_accepts_only_canonical_responses(
        request in generate_request(),
        exception in any::<Option<u8>>(),
        mutations in generate_mutations(),
    ) {
        let response = match (exception, &request) {
            (Some(code), _) => Err(Exception(code)),
            (None, Request::Read { count, .. } | Request::ReadInput { count, .. }) => Ok((0..*count).collect()),
            (None, Request::Write { .. }) => Ok(Vec::new()),
        };
        let encode_response = |response| {
            let mut bytes = Vec::new();
            let mut buffer = create_buffer(&encode_request(&request));
            buffer.pop_frame().unwrap().unwrap().encode_response(response, &mut bytes);
            bytes
        };
        let mut bytes = encode_response(&response);
        apply_mutations(&mut bytes, &mutations);
        let mut buffer = create_buffer(&bytes);
        let frame = buffer.pop_frame().ok().flatten();
        let decoded = frame.and_then(|frame| frame.decode_response(HEADER, &request).ok());
        if mutations.is_empty() {
            prop_assert_eq!(decoded.as_ref(), Some(&response));
        }
        if let Some(decoded) = &decoded {
            prop_assert_eq!(encode_response(decoded), bytes);
        }
    }

    #[test]
    fn server_answers_every_frame_and_stays_within_the_ratings(
        requests in vec((generate_request(), generate_mutations(), 0..3_000_000_u64), 1..12),
    ) {
        let nameplate = Nameplate { capacity: Energy(100), max_charge: Power(50_000), max_discharge: Power(50_000) };
        let site = Site { id: NodeId(0), nameplate, initial_soc_percent: 50.0, round_trip_efficiency_percent: 90.0 };
        let mut shard = Shard::new(&[site], &[]);
        let mut now = Instant(0);
        for (request, mutations, delay_us) in requests {
            now.0 += delay_us;
            let mut bytes = encode_request(&request);
            apply_mutations(&mut bytes, &mutations);
            if let Ok(Some(frame)) = create_buffer(&bytes).pop_frame() {
                let mut output = Vec::new();
                shard.handle_frame(now, frame, &mut output);
                let mut buffer = create_buffer(&output);
                let response = buffer.pop_frame().unwrap().unwrap();
                prop_assert_eq!(response.header, frame.header);
                prop_assert!(!mutations.is_empty() || response.decode_response(HEADER, &request).is_ok());
            }
        }
        prop_assert!(shard.advance_models(now)[0].get_power().0.abs() <= 50_000);
    }
}
