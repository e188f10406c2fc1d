//! A bounded flood of junk and replayed handshakes at one site of the test's own fleet.

use crate::processes::{CapturedFleet, is_full_result};
use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

const BURST_COUNT: usize = 1_000;
const BURST_LENGTH: usize = 50;
const BURST_PERIOD: Duration = Duration::from_millis(5);
const MAX_FLOOD_DURATION: Duration = Duration::from_secs(20);
/// Queuing the flood would take over 10 MB.
const MAX_GROWTH_KIB: u64 = 1024;

fn read_heap_kib(process_id: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:"));
    line.unwrap()
        .split_whitespace()
        .nth(1)
        .unwrap()
        .parse()
        .unwrap()
}

/// Takes a genuine initiation, and returns a replay, a forgery of any kind, or noise.
fn build_junk(initiation: &[u8], index: usize) -> Vec<u8> {
    let mut datagram = initiation.to_vec();
    match index % 5 {
        0 => {}
        kind @ 1..=3 => {
            datagram[0] = initiation[0] & 0xf0 | kind as u8;
            datagram[5..13].copy_from_slice(&(index as u64).to_le_bytes());
        }
        _ => {
            datagram = (0..index * 7 % 1400)
                .map(|offset| (index * 31 + offset) as u8)
                .collect()
        }
    }
    datagram
}

#[test]
fn flooded_site_misses_no_round_and_does_not_grow() {
    let mut fleet = CapturedFleet::start_others();
    let address = fleet.get_listen_address("0");
    // Before site 0 starts, its neighbors send initiations to its address.
    let listener = UdpSocket::bind(address).unwrap();
    listener
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    let mut buffer = [0; 2000];
    let initiations = [(); 6].map(|()| {
        let length = listener.recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    });
    drop(listener);
    let capture_name = fleet.start_process("0");
    fleet.wait_for_full_result(&capture_name);

    let process_id = fleet.processes.get_process_id(&"0".to_owned()).unwrap();
    let initial_kib = read_heap_kib(process_id);
    let initial_frame_count = fleet.list_sent_frames(&capture_name, "epoch").len();
    let (socket, started_at) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
    for burst in (0..BURST_COUNT).take_while(|_| started_at.elapsed() < MAX_FLOOD_DURATION) {
        for index in burst * BURST_LENGTH..(burst + 1) * BURST_LENGTH {
            let datagram = build_junk(&initiations[index % initiations.len()], index);
            socket.send_to(&datagram, address).unwrap();
        }
        std::thread::sleep(BURST_PERIOD);
    }
    let growth_kib = read_heap_kib(process_id).saturating_sub(initial_kib);
    assert!(
        growth_kib < MAX_GROWTH_KIB,
        "the site has grown by {growth_kib} KiB"
    );

    let frames = fleet.list_sent_frames(&capture_name, "epoch");
    let mut epochs = BTreeSet::new();
    for frame in &frames[initial_frame_count..] {
        let result = &frame["announcement"]["result"];
        assert!(
            result.is_null() || is_full_result(result),
            "a result lacks a site: {frame}"
        );
        epochs.insert((frame["rank"].as_u64(), frame["sequence"].as_u64().unwrap()));
    }
    let epochs = Vec::from_iter(epochs);
    let has_gap = |pair: &[(_, u64)]| pair[0].0 == pair[1].0 && pair[0].1 + 1 != pair[1].1;
    assert!(
        epochs.len() >= 4 && !epochs.windows(2).any(has_gap),
        "the site joined {epochs:?}"
    );
}
