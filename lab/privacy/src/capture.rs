//! Decodes the file that `site --capture` writes.

use anyhow::{Context, Result};
use nexbridge_protocol::lanes::EpochMessage;
use nexbridge_protocol::wire::DatagramError;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::{EpochFrame, Frame};
use nexbridge_protocol::wire::mix::MixFrame;
use nexbridge_push_sum::gather::{GatherMessage, Role};
use nexbridge_push_sum::mixing::MixMessage;
use nexbridge_settlement::site::{ClearingMessage, ClearingStep};
use nexbridge_site::capture::CapturedDatagram;
use nexbridge_types::Channel;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

/// Yields one JSON object per datagram of the capture file, or only those of the link to `peer`.
pub fn decode_capture(
    path: &Path,
    peer: Option<String>,
) -> Result<impl Iterator<Item = Result<Value>>> {
    let name = path.display();
    let file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    let lines = BufReader::new(file).lines().zip(1u64..);
    Ok(lines.filter_map(move |(line, number)| {
        let parse_line = || anyhow::Ok(serde_json::from_str::<CapturedDatagram>(&line?)?);
        let datagram = parse_line()
            .with_context(|| format!("{name}, line {number}: expected a captured datagram"));
        match datagram {
            Ok(datagram) if peer.as_ref().is_some_and(|peer| *peer != datagram.peer) => None,
            datagram => Some(datagram.map(describe_datagram)),
        }
    }))
}

fn describe_datagram(datagram: CapturedDatagram) -> Value {
    let (mut input, mut frames) = (&datagram.plaintext[..], Vec::new());
    let outcome = LinkHeader::decode(&mut input).and_then(|header| {
        while !input.is_empty() {
            frames.push(describe_frame(&Frame::decode(&mut input)?));
        }
        Ok::<_, DatagramError>(header)
    });
    json!({
        "index": datagram.index,
        "time_s": datagram.time_s,
        "peer": datagram.peer,
        "direction": if datagram.is_sent { "sent" } else { "received" },
        "length": datagram.plaintext.len(),
        "is_request": outcome.is_ok_and(|header| header.is_request),
        "is_malformed": outcome.is_err(),
        "frames": frames,
    })
}

fn describe_frame(frame: &Frame) -> Value {
    match frame {
        Frame::Epoch(frame) => describe_epoch_frame(frame),
        Frame::Setpoint(setpoint) => json!({
            "type": "setpoint",
            "sequence": setpoint.sequence,
            "power_w": setpoint.power.0,
        }),
        Frame::Mean(frame) => describe_mix_frame("mean", frame),
        Frame::Diffusion(frame) => describe_mix_frame("diffusion", frame),
        Frame::TimeHint(hint) => json!({ "type": "time_hint", "hint": hint }),
        Frame::SilentLinks(report) => json!({ "type": "silent_links", "report": report }),
        Frame::CommandState(state) => json!({ "type": "command_state", "state": state }),
        Frame::SetpointAcknowledgement(id) => {
            json!({ "type": "setpoint_acknowledgement", "sequence": id.times.rank })
        }
        Frame::SetpointRequest => json!({ "type": "setpoint_request" }),
        Frame::SetpointCopyRequest => json!({ "type": "setpoint_copy_request" }),
        Frame::Unknown(frame) => json!({ "type": "unknown", "tag": frame.tag }),
        Frame::Segment(segment) => json!({
            "type": "segment",
            "channel": format!("{:?}", segment.channel).to_lowercase(),
            "sequence": segment.sequence,
            "bytes": hex::encode(segment.bytes),
        }),
        Frame::StreamAcknowledgement(acknowledgement) => json!({
            "type": "stream_acknowledgement",
            "channel": format!("{:?}", acknowledgement.channel).to_lowercase(),
            "next_sequence": acknowledgement.next_sequence,
        }),
        Frame::Message { channel, payload } => {
            let clearing =
                ClearingMessage::from_payload(payload).filter(|_| *channel == Channel::Settlement);
            json!({
                "type": format!("{channel:?}").to_lowercase(),
                "payload": hex::encode(payload),
                "message": clearing.map(describe_clearing_message),
            })
        }
    }
}

fn describe_mix_frame<const N: usize>(name: &str, frame: &MixFrame<N>) -> Value {
    let message = match frame.message {
        MixMessage::RunningSum {
            exchange_count,
            lanes,
        } => {
            json!({ "exchange_count": exchange_count, "running_sum": lanes.map(|lane| lane as i64).to_vec() })
        }
        MixMessage::Reset => json!("reset"),
    };
    json!({ "type": name, "instance_id": frame.instance_id, "message": message })
}

fn describe_epoch_frame(frame: &EpochFrame) -> Value {
    let announcement = frame.announcement.as_ref().map(|announcement| {
        json!({
            "initiator": announcement.statement.initiator.to_string(),
            "lane_exponent": announcement.statement.unit_exponent,
            "age_ms": announcement.age.as_millis(),
            "fleet_time_ms": announcement.statement.time.map(|stated| stated.to_fleet_time().0),
            "result": announcement.statement.get_lease().map(|lease| lease.result).map(|result| json!({
                "sequence": result.sequence,
                "gateways": result.gateways.0,
                "lane_exponent": result.totals.unit.exponent,
                "totals": result.totals.lanes,
            })),
        })
    });
    json!({
        "type": "epoch",
        "rank": frame.id.rank.0,
        "sequence": frame.id.sequence,
        "announcement": announcement,
        "is_recipient_counted": frame.is_recipient_counted,
        "message": describe_gather_message(&frame.message),
    })
}

fn describe_gather_message(message: &EpochMessage) -> Value {
    let GatherMessage::State(state) = message else {
        return json!({ "type": "reset" });
    };
    let sum = match &state.role {
        Role::Child(sum) => {
            Some(json!({ "lanes": sum.lanes[..sum.lane_count.into()], "check": sum.check }))
        }
        Role::Neighbor | Role::PendingChild => None,
    };
    json!({
        "type": "state",
        "version": state.version,
        "seed": state.seed,
        "height": state.height,
        "is_to_parent": state.role != Role::Neighbor,
        "sum": sum,
    })
}

fn describe_clearing_message(message: ClearingMessage) -> Value {
    match message.step {
        ClearingStep::RunningSum {
            exchange_count,
            sum,
        } => json!({
            "type": "running_sum",
            "interval": message.interval,
            "exchange_count": exchange_count,
            "energy_mwh": sum.energy_mwh,
            "money_picos": sum.money_picos.to_string(),
        }),
        step => json!({ "type": format!("{step:?}").to_lowercase(), "interval": message.interval }),
    }
}
