//! The repair after damage to each kind of page.

use super::*;
use nexbridge_types::NodeId;
use tempfile::TempDir;

const TABLES: [HistoryTable; 4] = [
    HistoryTable::Power,
    HistoryTable::Scores,
    HistoryTable::Events,
    HistoryTable::Commands,
];

fn append_records(directory: &TempDir, records: &[Record]) {
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    writer.append_records(records).unwrap();
}

fn build_delivered_seconds(range_s: Range<u64>) -> Vec<Record> {
    Vec::from_iter(range_s.map(|time_s| build_status(START_MS + time_s * 1000, 3_600, Some(3_600))))
}

fn create_history(records: &[Record]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    append_records(&directory, records);
    directory
}

/// Zeroes the pages that `clause` selects from `dbstat`, and returns the number of their cells.
fn zero_pages(directory: &TempDir, clause: &str) -> usize {
    let path = directory.path().join(FILE_NAME);
    let query = format!("SELECT pgoffset, pgsize, ncell FROM dbstat WHERE {clause}");
    let pages: Vec<(u32, u32, u32)> = (Connection::open(&path).unwrap().prepare(&query).unwrap())
        .query_map([], |row| row.try_into())
        .unwrap()
        .map(Result::unwrap)
        .collect();
    assert!(!pages.is_empty(), "no page matches {clause}");
    let mut content = std::fs::read(&path).unwrap();
    for &(offset, length, _) in &pages {
        content[offset as usize..][..length as usize].fill(0);
    }
    std::fs::write(&path, content).unwrap();
    pages.iter().map(|page| page.2 as usize).sum()
}

/// Three hours with shortfalls, outages, rows of a fast clock, and events that need overflow pages.
fn build_varied_records() -> Vec<Record> {
    let mut records = Vec::new();
    for time_s in (3_000..3_500).chain(3_700..3_900).chain(10_900..11_500) {
        let (time_ms, power_w) = (START_MS + 1000 * time_s, (time_s as i64 - 3_200).pow(3));
        let delivered_w = (time_s % 100 < 90).then_some(power_w / 2);
        records.push(build_status(time_ms, power_w, delivered_w));
        if time_s % 10 == 0 {
            records.push(Record::Event(Event {
                site_ids: (0..time_s as u32 % 3_000).collect(),
                ..build_event(time_ms)
            }));
            records.push(Record::Command(CommandRecord {
                time_ms,
                sequence: u64::MAX,
                kind: "setpoint",
                power_w: delivered_w,
                operator_key: [7; 32],
                source: "127.0.0.1 Leitstelle Süd".into(),
                outcome: "accepted".into(),
            }));
        }
    }
    records.extend((0..2_000).map(|time_s| build_status(2 * START_MS + 1000 * time_s, 5, None)));
    records.extend(build_delivered_seconds(11_500..11_501));
    records
}

/// Zeroes a sector in the middle of the page that `clause` selects. SQLite reports no error for it.
fn zero_sector(directory: &TempDir, clause: &str) {
    let path = directory.path().join(FILE_NAME);
    let query = format!("SELECT pgoffset FROM dbstat WHERE {clause}");
    let connection = Connection::open(&path).unwrap();
    let offset: u32 = connection.query_row(&query, [], |row| row.get(0)).unwrap();
    drop(connection);
    let mut content = std::fs::read(&path).unwrap();
    content[offset as usize + 3_584..][..512].fill(0);
    std::fs::write(&path, content).unwrap();
}

/// Verifies every hour as the gateway does, and repairs the file if one is damaged.
fn verify_and_repair(directory: &TempDir) -> HistoryWriter {
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    let mut end_ms = i64::MAX;
    while let Ok(Some(hour_ms)) = writer.verify_previous_hour(end_ms) {
        end_ms = hour_ms;
    }
    writer.append_records(&[]).unwrap();
    writer
}

/// Lets `writer`, as gateway g0, ask g1 and g2 until it has no request. Every third reply is lost.
fn refill_history(writer: &mut HistoryWriter, peers: [&TempDir; 2]) {
    let status = Status {
        gateway: "g0".into(),
        gateway_mask: Some(0b111),
        holds_command: true,
        reachable_gateways: ["g0", "g1", "g2"].map(String::from).into(),
        ..Status::default()
    };
    let own_id = NodeId::from_gateway_index(0);
    let (mut exchange, mut request_count, mut idle_count) = (RefillExchange::default(), 0, 0);
    while idle_count < 50 {
        idle_count += 1;
        let Some((peer, request)) = exchange.poll_request(writer, &status).unwrap() else {
            continue;
        };
        (request_count, idle_count) = (request_count + 1, 0);
        assert!(request_count < 1_000, "the refill does not end");
        let path = peers[usize::from(peer.get_gateway_index().unwrap()) - 1].path();
        let mut peer_writer = HistoryWriter::open(path, Arc::default()).unwrap();
        let reply = RefillExchange::default().handle_message(&mut peer_writer, (own_id, request));
        let (_, reply) = reply.unwrap().unwrap();
        if request_count % 3 != 0 {
            exchange.handle_message(writer, (peer, reply)).unwrap();
        }
    }
}

fn assert_same_rows(directory: &TempDir, intact: &TempDir, description: &str) {
    for table in TABLES {
        let [expected, rows] = [intact, directory].map(|copy| export_table(copy.path(), table));
        assert_eq!(rows.len(), expected.len(), "{table:?} after {description}");
        assert!(rows == expected, "{table:?} differs after {description}");
    }
}

#[test]
fn damage_to_indexes_scores_or_digests_costs_no_row() {
    for clause in [
        "name = 'scores'",
        "name = 'digests'",
        "name LIKE '%_by_time'",
    ] {
        let [intact, damaged] = [(); 2].map(|()| create_history(&build_varied_records()));
        zero_pages(&damaged, clause);
        for directory in [&intact, &damaged] {
            let records = build_delivered_seconds(11_600..11_601);
            verify_and_repair(directory)
                .append_records(&records)
                .unwrap();
        }
        assert_same_rows(&damaged, &intact, clause);
    }
}

/// The damaged gateway's next record is at 11,600 s. One of the others has an empty history.
fn assert_refill_restores_all_rows(description: &str, damage: impl Fn(&TempDir)) {
    let [intact, damaged] = [(); 2].map(|()| create_history(&build_varied_records()));
    damage(&damaged);
    let records = build_delivered_seconds(11_600..11_601);
    append_records(&intact, &records);
    let mut writer = verify_and_repair(&damaged);
    writer.append_records(&records).unwrap();
    refill_history(&mut writer, [&create_history(&[]), &intact]);
    assert_same_rows(&damaged, &intact, description);
}

#[test]
fn other_gateways_refill_what_damaged_pages_have_cost() {
    for clause in [
        "name = 'power' AND path = '/'",
        "name = 'sqlite_schema'",
        "name = 'power' ORDER BY path DESC LIMIT 1",
        "name = 'events' AND pagetype = 'overflow' LIMIT 1 OFFSET 5",
        "name = 'commands' AND pagetype = 'leaf' LIMIT 1 OFFSET 1",
        "pagetype = 'internal' OR name = 'scores' OR name LIKE '%_by_time'",
    ] {
        assert_refill_restores_all_rows(clause, |directory| _ = zero_pages(directory, clause));
    }
}

#[test]
fn other_gateways_refill_what_a_damaged_sector_has_cost() {
    for name in ["power", "scores", "events", "commands", "digests"] {
        let clause = format!("name = '{name}' AND pagetype = 'leaf'");
        assert_refill_restores_all_rows(&clause, |directory| zero_sector(directory, &clause));
    }
}

#[test]
fn other_gateways_refill_a_deleted_history() {
    assert_refill_restores_all_rows("the deletion", |directory| {
        std::fs::remove_file(directory.path().join(FILE_NAME)).unwrap();
    });
}

#[test]
fn repair_counts_the_seconds_of_a_lost_last_page_once() {
    for (row_count, page_count) in [(6_600, 1), (7_210, 2), (10_900, 30)] {
        let records = build_delivered_seconds(0..row_count);
        let [intact, damaged] = [(); 2].map(|()| create_history(&records));
        zero_pages(
            &damaged,
            &format!("name = 'power' ORDER BY path DESC LIMIT {page_count}"),
        );
        // The gateway restarts between the repair and its next measurement, and has a later outage.
        let [expected, rows] = [intact, damaged].map(|directory| {
            let time_ms = START_MS + (row_count + 10) * 1000;
            append_records(&directory, &[build_status(time_ms, 0, None)]);
            for time_s in [row_count + 20, row_count + 30] {
                append_records(&directory, &build_delivered_seconds(time_s..time_s + 1));
            }
            export_table(directory.path(), HistoryTable::Scores)
        });
        assert_eq!(rows, expected);
    }
}

const MIDDLE_PAGE_CLAUSE: &str = "name = 'power' ORDER BY path LIMIT 1 OFFSET 3";

#[test]
fn export_that_meets_damage_continues_with_the_intact_hours_after_the_repair() {
    for damage in [zero_sector, |directory: &TempDir, clause: &str| {
        _ = zero_pages(directory, clause)
    }] {
        let directory = create_history(&build_delivered_seconds(2_100..4_000));
        damage(&directory, MIDDLE_PAGE_CLAUSE);
        let reader = HistoryReader::new(directory.path());
        let mut writer =
            HistoryWriter::open(directory.path(), reader.repair_state.clone()).unwrap();
        let (page, _) = std::thread::scope(|scope| {
            let export =
                scope.spawn(|| reader.export_page(HistoryTable::Power, &(0..i64::MAX), None));
            while !export.is_finished() {
                writer.append_records(&[]).unwrap();
                std::thread::sleep(Duration::from_millis(10));
            }
            export.join().unwrap().unwrap()
        });
        assert_eq!(String::from_utf8(page).unwrap().lines().count(), 1 + 400);
        assert!(!reader.repair_state.is_damaged());
        assert_eq!(reader.read_scores(2).unwrap()[0].recorded_s, 1_500);
    }
}

/// Makes the copy of a repair fail, as a full disk does.
fn block_copy(directory: &TempDir) {
    std::fs::create_dir(directory.path().join("history.copy-journal")).unwrap();
}

fn continue_unwritable_history_without_a_copy() -> (TempDir, HistoryReader) {
    let directory = create_history(&build_delivered_seconds(0..1_500));
    zero_pages(&directory, "name = 'power' ORDER BY path DESC LIMIT 1");
    block_copy(&directory);
    let reader = HistoryReader::new(directory.path());
    let mut writer = HistoryWriter::open(directory.path(), reader.repair_state.clone()).unwrap();
    (writer.append_records(&build_delivered_seconds(1_500..1_501))).unwrap();
    (directory, reader)
}

#[test]
fn replacement_by_an_empty_history_raises_the_warning() {
    let (_directory, reader) = continue_unwritable_history_without_a_copy();
    assert!(reader.repair_state.is_damaged());
}

#[test]
#[should_panic(expected = "the old rows are missing")]
fn known_issue_repair_on_a_full_disk_keeps_the_old_rows() {
    let (directory, _) = continue_unwritable_history_without_a_copy();
    let line_count = export_table(directory.path(), HistoryTable::Power).len();
    assert!(line_count > 1_000, "the old rows are missing");
}

#[test]
fn writable_history_stays_in_use_if_its_copy_fails() {
    let directory = create_history(&build_delivered_seconds(0..1_500));
    zero_pages(&directory, MIDDLE_PAGE_CLAUSE);
    block_copy(&directory);
    let reader = HistoryReader::new(directory.path());
    let mut writer = HistoryWriter::open(directory.path(), reader.repair_state.clone()).unwrap();
    assert!(reader.read_power(0..2 * START_MS, HOUR_MS).is_err());
    (writer.append_records(&build_delivered_seconds(1_500..1_501))).unwrap();
    assert_eq!(reader.read_scores(1).unwrap()[0].recorded_s, 1_501);
    let page = reader.export_page(HistoryTable::Power, &(0..i64::MAX), None);
    let message = page.err().unwrap().to_string();
    assert!(message.contains("the history is damaged"), "{message}");
    assert!(reader.repair_state.is_damaged() && !reader.repair_state.is_repair_requested());
}

#[test]
fn failed_write_does_not_change_whether_the_command_is_known() {
    let build_record = |time_s: u64, holds_command, unreachable_site_count| {
        Record::Status(Box::new(Status {
            fleet_time_ms: START_MS + 1000 * time_s,
            is_fresh: true,
            holds_command,
            unreachable_site_count: Some(unreachable_site_count),
            ..Status::default()
        }))
    };
    let directory = tempfile::tempdir().unwrap();
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    writer.append_records(&[build_record(0, true, 2)]).unwrap();
    let connection = Connection::open(directory.path().join(FILE_NAME)).unwrap();
    let trigger =
        "CREATE TRIGGER failure BEFORE INSERT ON events BEGIN SELECT raise(FAIL, ''); END";
    connection.execute_batch(trigger).unwrap();
    let records = [
        build_record(1, false, 2),
        build_record(2, true, 0),
        Record::Event(build_event(START_MS)),
    ];
    assert!(writer.append_records(&records).is_err());
    connection.execute_batch("DROP TRIGGER failure").unwrap();
    writer.append_records(&records).unwrap();
    assert_eq!(
        export_table(directory.path(), HistoryTable::Power)[2],
        "2027-01-15T08:00:01.000Z,0,,,,,,,1,,,,,,,,"
    );
}

#[test]
fn full_disk_keeps_the_shared_memory_file_mapped() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    let limit_pages = |writer: &HistoryWriter, page_count: u32| {
        let connection = writer
            .connection
            .as_ref()
            .expect("the connection is closed");
        (connection.pragma_update(None, "max_page_count", page_count)).unwrap();
    };
    let records = build_delivered_seconds(0..1_500);
    limit_pages(&writer, 1);
    assert!(writer.append_records(&records).is_err());
    limit_pages(&writer, 1 << 20);
    writer.append_records(&records).unwrap();
    assert_eq!(
        export_table(directory.path(), HistoryTable::Power).len(),
        1 + 1_500
    );
}
