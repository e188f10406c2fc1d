//! What a node does with the bytes of a later release.

use super::frame::{Frame, UnknownFrame};
use super::parameters::LinkParameters;
use super::setpoint::CompactSetpoint;
use crate::CommandState;
use crate::flood::{Flood, PeerFloodState};
use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest, build_setpoint};
use nexbridge_types::signed::{Signable, sign_bytes};
use nexbridge_types::{Instant, MeshTime, SUPPORTED_LEVELS, SecretKey, SetpointTimes, Signed};

#[test]
fn unknown_frame_and_appended_field_do_not_hide_the_following_frames() {
    let mut bytes = Vec::new();
    let state = CommandState {
        confirmed_rank: 5,
        ..Default::default()
    };
    Frame::CommandState(state).encode(&mut bytes);
    bytes[1] += 2;
    bytes.extend([9, 9]);
    let (tag, body) = (200, &[7; 300]);
    Frame::Unknown(UnknownFrame { tag, body }).encode(&mut bytes);
    Frame::SetpointRequest.encode(&mut bytes);
    let input = &mut &bytes[..];
    assert!(matches!(
        Frame::decode(input),
        Ok(Frame::CommandState(decoded)) if decoded == state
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
    let (value, extension) = (
        build_setpoint(1, MeshTime::from_era(MeshTime::PROVISIONAL_ERA).0),
        [1, 2, 3],
    );
    let signature = sign_bytes(
        &[&value.to_signed_bytes()[..], &[0], &extension].concat(),
        &OPERATOR_SECRET,
    );
    let (signed, parameters) = (Signed { value, signature }, build_manifest(0).parameters);
    let (mut flood, now) = (Flood::default(), Instant(0));
    let mut accept = |extension: &[u8]| {
        flood.accept(
            now,
            signed.clone(),
            &CompactSetpoint::new(&signed, extension),
            &parameters,
        )
    };
    assert!(accept(&[]).is_err() && accept(&[1, 2, 4]).is_err());
    accept(&extension).unwrap();
    let (mut forwarded, mut expected) = (Vec::new(), Vec::new());
    let frame = flood.poll_frame(&mut PeerFloodState::default());
    frame.unwrap().encode(&mut forwarded);
    Frame::Setpoint(CompactSetpoint::new(&signed, &extension)).encode(&mut expected);
    assert_eq!(forwarded, expected);
}

#[test]
fn setpoint_in_fleet_time_needs_a_conversion_that_a_gateway_has_signed_for_it() {
    let gateway_secret = SecretKey::from_bytes([2; 32]);
    let mut parameters = build_manifest(0).parameters;
    parameters.gateway_keys = vec![gateway_secret.derive_public_keys().signing];
    let issued_at = MeshTime::from_era(MeshTime::PROVISIONAL_ERA);
    for (issued_at_ms, secret, is_accepted) in [
        (5, Some(&gateway_secret), true),
        (5, None, false),
        (5, Some(&OPERATOR_SECRET), false),
        (issued_at.0, Some(&gateway_secret), false),
    ] {
        let signed = Signed::new(build_setpoint(1, issued_at_ms), &OPERATOR_SECRET);
        let mut compact = CompactSetpoint::new(&signed, &[]);
        if let Some(secret) = secret {
            compact.add_conversion(SetpointTimes { rank: 9, issued_at }, 0, secret);
        }
        let outcome = Flood::default().accept(Instant(0), signed, &compact, &parameters);
        assert_eq!(outcome.is_ok(), is_accepted);
    }
}

#[test]
fn relay_cannot_turn_a_remote_setpoint_into_a_manual_one() {
    let mut value = build_setpoint(1, MeshTime::from_era(MeshTime::PROVISIONAL_ERA).0);
    value.is_remote = true;
    let mut signed = Signed::new(value, &OPERATOR_SECRET);
    signed.value.is_remote = false;
    let (compact, parameters) = (
        CompactSetpoint::new(&signed, &[1]),
        build_manifest(0).parameters,
    );
    let outcome = Flood::default().accept(Instant(0), signed, &compact, &parameters);
    assert_eq!(outcome, Err(crate::SetpointError::InvalidSignature));
}
