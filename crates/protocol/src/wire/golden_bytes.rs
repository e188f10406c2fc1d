//! The frames, the headers and the lanes.

use super::announcement::{Announcement, Statement};
use super::datagram::{Acknowledgement, Header, Kind, LinkHeader, Timestamp};
use super::frame::{EpochFrame, Frame};
use super::lanes::{EpochMessage, EpochSum, Layout};
use super::mix::MixFrame;
use super::parameters::LinkParameters;
use nexbridge_fixtures::{GoldenBytes, OPERATOR_SECRET, build_manifest};
use nexbridge_push_sum::mixing::MixMessage;
use nexbridge_types::{Channel, Level, NodeId, Setpoint};

fn build_mix_frame<const N: usize>() -> MixFrame<N> {
    MixFrame {
        instance_id: 1,
        message: MixMessage::RunningSum {
            exchange_count: 2,
            lanes: [3; N],
        },
    }
}

#[test]
fn frames_are_unchanged() {
    let mut golden = GoldenBytes::default();
    golden
        .add_type::<Statement>("statement")
        .add_type::<EpochMessage>("gather")
        .add_signable::<Setpoint>();
    let (id, parameters) = (golden.build_sample(), build_manifest(0).parameters);
    let announcement = Announcement::new(
        id,
        golden.build_sample(),
        &parameters,
        Some(&OPERATOR_SECRET),
    );
    let frames = [
        Frame::Epoch(EpochFrame {
            id,
            announcement: Some(announcement),
            is_recipient_counted: true,
            message: golden.build_sample(),
        }),
        Frame::Setpoint(golden.build_sample()),
        Frame::SetpointAcknowledgement(golden.build_sample()),
        Frame::SetpointRequest,
        Frame::SetpointCopyRequest,
        Frame::Message {
            channel: Channel::Stop,
            payload: &[7],
        },
        Frame::Segment(golden.build_sample()),
        Frame::StreamAcknowledgement(golden.build_sample()),
        Frame::TimeHint(golden.build_sample()),
        Frame::CommandState(golden.build_sample()),
        Frame::SilentLinks(golden.build_sample()),
        Frame::Mean(build_mix_frame()),
        Frame::Diffusion(build_mix_frame()),
    ];
    for frame in frames {
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        golden.add_bytes("frame", &bytes);
    }
    golden
        .add_text("channels", &format!("{:?}", Channel::ALL))
        .assert_unchanged("frames");
}

#[test]
fn headers_and_masks_are_unchanged() {
    let mut golden = GoldenBytes::default();
    let mut bytes = Vec::new();
    for kind in [
        Kind::Initiation,
        Kind::Response,
        Kind::Data,
        Kind::Challenge,
        Kind::Sealed,
    ] {
        Header {
            kind,
            sender: NodeId(7),
        }
        .encode(&mut bytes);
    }
    let link_header = LinkHeader {
        sent_at: Timestamp(1),
        is_request: true,
        acknowledgement: Some(Acknowledgement {
            counter: 2,
            delay_ms: 3,
        }),
    };
    link_header.encode(&mut bytes);
    let parameters = LinkParameters {
        incarnation: 7,
        levels: golden.build_sample(),
    };
    golden
        .add_bytes("headers", &bytes)
        .add_bytes("handshake parameters", &parameters.encode())
        .add_bytes(
            "mask",
            &postcard::to_stdvec(&EpochSum::derive_mask(1, 2, 3)).unwrap(),
        )
        .assert_unchanged("headers");
}

/// No byte shows the meaning of a lane, so this reads the lists of `define_lanes!`.
#[test]
fn lanes_are_unchanged() {
    let mut golden = GoldenBytes::default();
    for source in [
        include_str!("../../../dispatch/src/offer.rs"),
        include_str!("lanes.rs"),
    ] {
        for list in source.split("\ndefine_lanes! {").skip(1) {
            let lines = list.lines().take_while(|line| *line != "}");
            let definitions = lines.filter(|line| !line.contains("///"));
            let names = definitions.filter_map(|line| line.split_whitespace().last());
            golden.add_text("lanes", &Vec::from_iter(names).join(" "));
        }
    }
    golden
        .add_text("layout", &format!("{:?}", Layout::from_level(Level::FIRST)))
        .assert_unchanged("lanes");
}
