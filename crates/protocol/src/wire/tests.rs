//! What a node does with the bytes of a later release.

use super::frame::{Frame, UnknownFrame};
use super::parameters::LinkParameters;
use super::setpoint::CompactSetpoint;
use crate::flood::{Flood, PeerFloodState};
use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest, build_setpoint};
use nexbridge_types::signed::{Signable, sign_bytes};
use nexbridge_types::{FleetTime, Instant, SUPPORTED_LEVELS, Signed};

#[test]
fn unknown_frame_and_appended_field_do_not_hide_the_following_frames() {
    let mut bytes = Vec::new();
    Frame::SiteClock(FleetTime(5)).encode(&mut bytes);
    bytes[1] += 2;
    bytes.extend([9, 9]);
    let (tag, body) = (200, &[7; 300]);
    Frame::Unknown(UnknownFrame { tag, body }).encode(&mut bytes);
    Frame::SetpointRequest.encode(&mut bytes);
    let input = &mut &bytes[..];
    assert!(matches!(
        Frame::decode(input),
        Ok(Frame::SiteClock(FleetTime(5)))
    ));
    assert!(
        matches!(Frame::decode(input), Ok(Frame::Unknown(frame)) if frame.get_epoch_id().is_none())
    );
    assert!(matches!(Frame::decode(input), Ok(Frame::SetpointRequest)));
    assert!(input.is_empty());
}

#[test]
fn handshake_skips_unknown_parameters_and_requires_the_known_ones() {
    let parameters = LinkParameters {
        incarnation: 7,
        levels: SUPPORTED_LEVELS,
    };
    let bytes = parameters.encode();
    let extended = [&[40, 3, 1, 2, 3], &bytes[..], &[41, 0]].concat();
    assert_eq!(LinkParameters::decode(&extended), Ok(parameters));
    for length in 0..bytes.len() {
        assert!(LinkParameters::decode(&bytes[..length]).is_err());
    }
}

#[test]
fn setpoint_is_verified_and_forwarded_with_its_extension() {
    let (value, extension) = (build_setpoint(1, 0), [1, 2, 3]);
    let signature = sign_bytes(
        &[&value.to_signed_bytes()[..], &extension].concat(),
        &OPERATOR_SECRET,
    );
    let (signed, parameters) = (Signed { value, signature }, build_manifest(0).parameters);
    let (mut flood, now) = (Flood::default(), Instant(0));
    let mut accept = |extension| flood.accept(now, signed.clone(), extension, 1_000, &parameters);
    assert!(accept(&[]).is_err() && accept(&[1, 2, 4]).is_err());
    accept(&extension).unwrap();
    let (mut forwarded, mut expected) = (Vec::new(), Vec::new());
    let frame = flood.poll_frame(now, &mut PeerFloodState::default());
    frame.unwrap().encode(&mut forwarded);
    let frame = Frame::Setpoint {
        setpoint: CompactSetpoint::new(&signed, &extension),
        remaining_lifetime_ms: 1_000,
    };
    frame.encode(&mut expected);
    assert_eq!(forwarded, expected);
}
