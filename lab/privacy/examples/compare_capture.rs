//! Compares the datagram sizes and gaps in a real run's packet capture with the simulator's.
//!
//! Usage: `compare_capture SCENARIO_DIRECTORY CAPTURE_FILE`, for a run of at least 150 s that was
//! started with `scenario run --capture`.

use anyhow::{Context, Result, bail};
use nexbridge_protocol::Direction;
use nexbridge_scenario::Scenario;
use nexbridge_simulator::{CaptureKind, Simulation, SimulationOptions};
use pcap_file::pcap::PcapReader;
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;

/// Leaves out start-up and shutdown, and is a multiple of the generator's settlement interval.
const WINDOW_S: Range<f64> = 40.0..130.0;
const GAP_LIMITS_MS: [usize; 7] = [10, 30, 60, 120, 250, 500, usize::MAX];
const IP_AND_UDP_HEADER_LENGTH: usize = 28;

/// Per member index of sender and recipient, the time and length of each datagram.
type Traffic = BTreeMap<[usize; 2], Vec<(f64, usize)>>;

fn read_capture(path: &str) -> Result<Traffic> {
    let mut reader = PcapReader::new(File::open(path).with_context(|| path.to_owned())?)?;
    let (mut traffic, mut start) = (Traffic::new(), None);
    while let Some(packet) = reader.next_packet() {
        let packet = packet?;
        let time = (packet.timestamp).saturating_sub(*start.get_or_insert(packet.timestamp));
        // The member with index i has the address 127.64.0.1 + i.
        let link = [14, 18].map(|offset| {
            usize::from(u16::from_be_bytes([
                packet.data[offset],
                packet.data[offset + 1],
            ])) - 1
        });
        let length = packet.data.len() - IP_AND_UDP_HEADER_LENGTH;
        traffic
            .entry(link)
            .or_default()
            .push((time.as_secs_f64(), length));
    }
    Ok(traffic)
}

fn simulate_links(scenario: &Scenario, real: &Traffic, seed: u64) -> Result<Traffic> {
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(scenario, options)?;
    let ids: Vec<_> = (simulation.get_manifest().members.iter())
        .map(|member| member.id)
        .collect();
    ids.iter()
        .for_each(|id| simulation.start_capture(*id, None));
    simulation.advance_to(WINDOW_S.end);
    let captures: Vec<_> = ids
        .iter()
        .map(|id| simulation.drain_captures(*id))
        .collect();
    let list_datagrams = |&[sender, recipient]: &[usize; 2]| {
        let datagrams = (captures[sender].iter())
            .filter(|capture| capture.kind == CaptureKind::Ciphertext)
            .filter(|capture| {
                capture.direction == Direction::Sent && capture.peer == ids[recipient]
            })
            .map(|capture| (capture.time_s, capture.bytes.len()));
        ([sender, recipient], datagrams.collect())
    };
    Ok(real.keys().map(list_datagrams).collect())
}

/// Returns the shares of the lengths and of the gap classes.
fn summarize_traffic(name: &str, traffic: &Traffic) -> [BTreeMap<usize, f64>; 2] {
    let pairs = traffic.values().flat_map(|datagrams| datagrams.windows(2));
    let pairs: Vec<_> = pairs.filter(|pair| WINDOW_S.contains(&pair[1].0)).collect();
    let mut shares = [BTreeMap::new(), BTreeMap::new()];
    for pair in &pairs {
        let gap_ms = ((pair[1].0 - pair[0].0) * 1000.0) as usize;
        let gap_class = GAP_LIMITS_MS[GAP_LIMITS_MS.partition_point(|limit| *limit <= gap_ms)];
        for (shares, key) in shares.iter_mut().zip([pair[1].1, gap_class]) {
            *shares.entry(key).or_default() += 1.0 / pairs.len() as f64;
        }
    }
    let rate = pairs.len() as f64 / traffic.len() as f64 / (WINDOW_S.end - WINDOW_S.start);
    let mean_length: f64 = shares[0]
        .iter()
        .map(|(length, share)| *length as f64 * share)
        .sum();
    println!("{name}: {rate:.2} datagrams/s per direction, {mean_length:.1} bytes on average");
    let common_lengths = shares[0].iter().filter(|(_, share)| **share > 0.02);
    println!("  lengths: {:.3?}", Vec::from_iter(common_lengths));
    println!(
        "  gaps below {GAP_LIMITS_MS:?} ms: {:.3?}",
        shares[1].values()
    );
    shares
}

fn main() -> Result<()> {
    let [_, scenario_path, capture_path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected the arguments SCENARIO_DIRECTORY CAPTURE_FILE");
    };
    let (scenario, real) = (
        Scenario::load(scenario_path.as_ref())?,
        read_capture(capture_path)?,
    );
    let expected = summarize_traffic("simulator, seed 0", &simulate_links(&scenario, &real, 0)?);
    let other_seed = simulate_links(&scenario, &real, 1)?;
    for (name, traffic) in [("simulator, seed 1", &other_seed), ("real", &real)] {
        let shares = summarize_traffic(name, traffic);
        let [lengths, gaps] = [0, 1].map(|index| {
            let overlaps = (shares[index].iter())
                .filter_map(|(key, share)| Some(share.min(*expected[index].get(key)?)));
            1.0 - overlaps.sum::<f64>()
        });
        println!("  total variation distance to seed 0: lengths {lengths:.3}, gaps {gaps:.3}");
    }
    Ok(())
}
