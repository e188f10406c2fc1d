//! Breaks a scenario's traffic down by frame.
//!
//! Usage: `traffic_by_frame SCENARIO_DIRECTORY`. The rates are means over the sites. A datagram counts
//! toward its first frame, which is the one that caused it.

use anyhow::{Result, bail};
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::{EpochFrame, Frame};
use nexbridge_push_sum::gather::{GatherMessage, Role};
use nexbridge_scenario::Scenario;
use nexbridge_simulator::{Capture, CaptureKind, Simulation, SimulationOptions};
use std::collections::BTreeMap;

const IP_AND_UDP_HEADER_LENGTH: usize = 28;

#[derive(Clone, Copy, Default, derive_more::Add, derive_more::Sum)]
struct Counts {
    frame_count: usize,
    datagram_count: usize,
    byte_count: usize,
}

#[derive(Default)]
struct Breakdown {
    by_frame: BTreeMap<String, Counts>,
    /// At IP level.
    total_byte_count: usize,
}

fn classify_epoch_frame(frame: &EpochFrame) -> &'static str {
    match frame.message {
        GatherMessage::Reset(_) => "epoch reset",
        GatherMessage::State(state) if matches!(state.role, Role::Child(_)) => "epoch sum",
        GatherMessage::State(_) if frame.announcement.is_some() => "epoch state and announcement",
        GatherMessage::State(_) => "epoch state",
    }
}

fn classify_frame(frame: &Frame) -> String {
    match frame {
        Frame::Epoch(frame) => classify_epoch_frame(frame).into(),
        Frame::Setpoint { .. } => "setpoint".into(),
        Frame::SetpointAcknowledgement(_) => "setpoint acknowledgement".into(),
        Frame::Message { channel, .. } => format!("message, {channel:?}"),
        Frame::Segment(segment) => format!("segment, {:?}", segment.channel),
        Frame::StreamAcknowledgement(_) => "stream acknowledgement".into(),
        Frame::TimeHint(_) => "time hint".into(),
        Frame::Mean(_) => "mean".into(),
        Frame::Diffusion(_) => "diffusion".into(),
        Frame::SetpointRequest => "setpoint request".into(),
        Frame::SetpointCopyRequest => "setpoint copy request".into(),
        Frame::Unknown(_) => "unknown".into(),
        Frame::SilentLinks(_) => "silent links".into(),
        Frame::CommandState(_) => "command state".into(),
    }
}

impl Breakdown {
    fn add_capture(&mut self, capture: &Capture) -> Result<()> {
        if capture.kind == CaptureKind::Ciphertext {
            self.total_byte_count += IP_AND_UDP_HEADER_LENGTH + capture.bytes.len();
            return Ok(());
        }
        let mut input = &capture.bytes[..];
        let is_request = LinkHeader::decode(&mut input)?.is_request;
        let suffix = if is_request { " (request)" } else { "" };
        let mut first_name = None;
        while !input.is_empty() {
            let remaining_length = input.len();
            let name = classify_frame(&Frame::decode(&mut input)?) + suffix;
            let counts = self.by_frame.entry(name.clone()).or_default();
            counts.frame_count += 1;
            counts.byte_count += remaining_length - input.len();
            first_name.get_or_insert(name);
        }
        let name = first_name.unwrap_or_else(|| format!("no frame{suffix}"));
        self.by_frame.entry(name).or_default().datagram_count += 1;
        Ok(())
    }

    fn print_rates(&self, site_seconds: f64) {
        let print_row = |name: &str, counts: Counts| {
            println!(
                "{name:<40}{:>10.2}{:>13.2}{:>9.0}",
                counts.frame_count as f64 / site_seconds,
                counts.datagram_count as f64 / site_seconds,
                counts.byte_count as f64 / site_seconds
            );
        };
        println!("{:<40}  frames/s  datagrams/s  bytes/s", "");
        for (name, counts) in &self.by_frame {
            print_row(name, *counts);
        }
        let frames: Counts = self.by_frame.values().copied().sum();
        let headers = Counts {
            byte_count: self.total_byte_count - frames.byte_count,
            ..Counts::default()
        };
        print_row("headers, tags and handshakes", headers);
        print_row("total", frames + headers);
    }
}

fn main() -> Result<()> {
    let [_, scenario_path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected the argument SCENARIO_DIRECTORY");
    };
    let scenario = Scenario::load(scenario_path.as_ref())?;
    let options = SimulationOptions {
        is_parallel: true,
        is_tracing: false,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(&scenario, options)?;
    simulation.advance_to(0.0);
    for site in &scenario.sites {
        simulation.start_capture(site.id, None);
    }
    let mut breakdown = Breakdown::default();
    let duration_s = scenario.settings.duration_s as usize;
    for time_s in 1..=duration_s {
        simulation.advance_to(time_s as f64);
        for site in &scenario.sites {
            for capture in simulation.drain_captures(site.id) {
                if capture.direction == Direction::Sent {
                    breakdown.add_capture(&capture)?;
                }
            }
        }
    }
    breakdown.print_rates((duration_s * scenario.sites.len()) as f64);
    Ok(())
}
