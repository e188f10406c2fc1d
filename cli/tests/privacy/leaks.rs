//! Nothing that a running fleet emits shows a level, and no random value repeats after a restart.

use crate::harness::wait_until;
use crate::processes::{CAPACITY_WH, CHARGE_PERCENT, CapturedFleet, SITE_COUNT};
use nexbridge_privacy::STORED_ENERGY_LANE;
use nexbridge_types::NodeId;
use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

const MAX_SKIPPED_DATAGRAM_COUNT: usize = 500;

/// Whether `value` is within the offset of one site's or the fleet's stored energy in Wh.
fn is_stored_energy(value: f64) -> bool {
    [1.0, f64::from(SITE_COUNT)]
        .iter()
        .any(|count| (100.0 * value / (count * CAPACITY_WH) - CHARGE_PERCENT).abs() < 1.0)
}

/// Returns the numbers in `text` that could be the level, in percent with decimals or in Wh.
fn find_levels(text: &str) -> Vec<&str> {
    let words = text.split(|symbol: char| !symbol.is_alphanumeric() && symbol != '.');
    let is_level = |word: &&str| {
        word.parse::<f64>().is_ok_and(|value| {
            (word.contains('.') && (value - CHARGE_PERCENT).abs() < 1.0) || is_stored_energy(value)
        })
    };
    words.filter(is_level).collect()
}

fn fetch_page(fleet: &CapturedFleet, path: &str) -> String {
    let mut stream = TcpStream::connect(fleet.get_http_address()).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.contains(" 200 OK"), "{path}: {response}");
    response
}

#[test]
fn no_log_metric_reply_record_or_share_carries_a_level() {
    assert_eq!(
        find_levels("soc=73.9% stored 1467400 Wh at 73 s"),
        ["73.9", "1467400"]
    );
    let mut fleet = CapturedFleet::start_others();
    let capture_name = fleet.start_process("0");
    fleet.wait_for_full_result(&capture_name);
    let data_directory = fleet.fleet.get_directory().get_data_path(NodeId(0));
    // One text per interval, with each record's energy also in Wh.
    let read_records = || {
        let entries = nexbridge_ledger::LedgerReader::open(&data_directory)
            .and_then(|reader| reader.read_entries(&(0..=u32::MAX)))
            .unwrap_or_default();
        let cleared = entries.iter().filter(|entry| !entry.is_opening());
        Vec::from_iter(cleared.map(|entry| {
            let records = entry.list_records().into_iter();
            let records = records.map(|record| (record.amount.energy_mwh / 1_000, record));
            format!("{:?}", Vec::from_iter(records))
        }))
    };

    // The fleet is idle, so a level would be in every sample, unlike a number that only resembles it.
    let sample_outputs = |index: usize| {
        wait_until("site 0 has the next interval's records", || {
            read_records().len() > index
        });
        std::thread::sleep(Duration::from_millis(300));
        [
            fetch_page(&fleet, "/v1/status"),
            fetch_page(&fleet, "/metrics"),
            fleet.fleet.run("status"),
            read_records().swap_remove(index),
        ]
    };
    let samples = [0, 1, 2, 3].map(sample_outputs);
    assert!(samples.iter().all(|sample| sample[3].contains("energy")));
    for (index, text) in samples[0].iter().enumerate() {
        let is_clean = samples
            .iter()
            .any(|sample| find_levels(&sample[index]).is_empty());
        assert!(is_clean, "{:?} in {text}", find_levels(text));
    }
    for entry in fs::read_dir(fleet.fleet.get_path("fleet/logs")).unwrap() {
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        assert!(
            find_levels(&text).is_empty(),
            "{:?} in {text}",
            find_levels(&text)
        );
    }

    // A masked sum is as small as the fleet's stored energy in 0.4% of all cases.
    let list_sums = || {
        let frames = fleet.list_sent_frames(&capture_name, "epoch");
        let lanes = frames
            .iter()
            .map(|frame| &frame["message"]["sum"]["lanes"][STORED_ENERGY_LANE]);
        Vec::from_iter(lanes.filter_map(|lane| lane.as_f64()))
    };
    wait_until("site 0 has sent 10 sums", || list_sums().len() >= 10);
    let sums = list_sums();
    let fleet_capacity_wh = f64::from(SITE_COUNT) * CAPACITY_WH;
    let small_count = sums
        .iter()
        .filter(|sum| sum.abs() < fleet_capacity_wh)
        .count();
    assert!(small_count * 4 < sums.len(), "{sums:?}");

    let directory = fleet.fleet.get_directory();
    for path in [
        directory.get_key_path(NodeId(0)),
        directory.get_key_path(NodeId::from_gateway_index(0)),
        directory.get_authority_key_path(),
        directory.get_operator_key_path(),
        fleet.fleet.get_path(&capture_name),
    ] {
        let mode = fs::metadata(&path).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
    }
}

/// Returns the ephemeral key of the first handshake of a new process of site 0 with site 1.
fn observe_ephemeral_key(fleet: &mut CapturedFleet) -> String {
    fleet.processes.kill(&["1".to_owned()]);
    let socket = UdpSocket::bind(fleet.get_listen_address("1")).unwrap();
    socket
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    fleet.start_process("0");
    let mut datagram = [0; 2000];
    let has_initiation = (0..MAX_SKIPPED_DATAGRAM_COUNT).any(|_| {
        socket.recv(&mut datagram).unwrap();
        // The kind, below the version, and the sender.
        datagram[0] & 15 == 1 && datagram[1..5] == [0; 4]
    });
    assert!(has_initiation, "site 0 sends no initiation");
    drop(socket);
    fleet.processes.kill(&["0".to_owned()]);
    fleet.start_process("1");
    hex::encode(&datagram[5..37])
}

/// Runs site 0, and returns the mask seeds of its epochs and the masked sums of a clearing.
fn observe_masks(fleet: &mut CapturedFleet) -> HashSet<String> {
    let capture_name = fleet.start_process("0");
    let mut values = HashSet::new();
    wait_until("site 0 has sent a masked sum", || {
        let frames = fleet.list_sent_frames(&capture_name, "settlement");
        let sums = frames
            .iter()
            .filter_map(|frame| frame["message"]["money_picos"].as_str());
        values.extend(sums.map(str::to_owned));
        !values.is_empty()
    });
    fleet.wait_for_full_result(&capture_name);
    fleet.processes.kill(&["0".to_owned()]);
    let frames = fleet.list_sent_frames(&capture_name, "epoch");
    let seeds = frames.iter().map(|frame| &frame["message"]["seed"]);
    values.extend(
        seeds
            .filter(|seed| !seed.is_null())
            .map(ToString::to_string),
    );
    values
}

#[test]
fn no_key_nonce_or_mask_repeats_after_a_restart_rollback_or_wipe() {
    let mut fleet = CapturedFleet::start_others();
    let data_directory = fleet.fleet.get_directory().get_data_path(NodeId(0));
    let backup_path = fleet.fleet.get_path("backup");
    let mut seen = HashSet::new();
    for step in ["start", "restart", "rollback", "wipe"] {
        match step {
            "restart" => nexbridge_ledger::back_up_ledger(&data_directory, &backup_path).unwrap(),
            "rollback" => nexbridge_ledger::restore_ledger(&backup_path, &data_directory).unwrap(),
            "wipe" => fs::remove_dir_all(&data_directory).unwrap(),
            _ => {}
        }
        let mut values = observe_masks(&mut fleet);
        values.insert(observe_ephemeral_key(&mut fleet));
        assert!(values.len() > 2, "{values:?}");
        for value in values {
            assert!(seen.insert(value.clone()), "{value} repeats after a {step}");
        }
    }
}
