mod damage;

use super::schema::SCHEMA;
use super::*;

const START_MS: u64 = 1_800_000_000_000;

fn build_status(time_ms: u64, commanded_w: i64, delivered_w: Option<i64>) -> Record {
    Record::Status(Box::new(Status {
        fleet_time_ms: time_ms,
        holds_command: delivered_w.is_some(),
        min_age_s: Some(0.3),
        max_age_s: Some(4.35),
        commanded_w,
        delivered_w: delivered_w.or(Some(7)),
        shortfall_w: Some(commanded_w - delivered_w.unwrap_or(7)),
        ..Status::default()
    }))
}

fn build_event(time_ms: u64) -> Event {
    Event {
        time_ms,
        kind: EventKind::SitesUnreachable,
        message: "2 sites are unreachable: 1, 2".into(),
        site_ids: vec![1, 2],
    }
}

fn export_table(directory: &Path, table: HistoryTable) -> Vec<String> {
    let (mut content, mut cursor) = (Vec::new(), None);
    loop {
        let reader = HistoryReader::new(directory);
        let (page, next) = reader.export_page(table, &(0..i64::MAX), cursor).unwrap();
        content.extend(page);
        cursor = next;
        if cursor.is_none() {
            return String::from_utf8(content)
                .unwrap()
                .lines()
                .map(String::from)
                .collect();
        }
    }
}

#[test]
fn score_counts_each_second_once_and_unmeasured_commands_as_undelivered() {
    let directory = tempfile::tempdir().unwrap();
    let records: Vec<_> = (0..2 * 3_600 + 20)
        .map(|index| match index / 2 {
            ..1_800 => (index, 1_000, Some(1_000)),
            1_800..3_240 => (index, -1_000, Some(-750)),
            3_240..3_600 => (index, 1_000, None),
            _ => (index, 0, Some(0)),
        })
        .map(|(index, commanded_w, delivered_w)| {
            build_status(START_MS + index * 500, commanded_w, delivered_w)
        })
        .collect();
    for half in records.chunks(3_611) {
        HistoryWriter::open(directory.path(), Arc::default())
            .unwrap()
            .append_records(half)
            .unwrap();
    }
    assert_eq!(
        export_table(directory.path(), HistoryTable::Scores),
        [
            "time,score,commanded_wh,deviation_wh,recorded_s,unmeasured_s",
            "2027-01-15T08:00:00.000Z,0.8,1000,200,3600,360",
            "2027-01-15T09:00:00.000Z,,0,0,10,0",
        ]
    );
    let lines = export_table(directory.path(), HistoryTable::Power);
    assert_eq!(lines.len(), 1 + 3_610);
    assert_eq!(
        lines[3_600],
        "2027-01-15T08:59:59.000Z,1000,,,,,,,0,,,,,,,,"
    );
    let reader = HistoryReader::new(directory.path());
    assert_eq!(reader.read_scores(2).unwrap()[0].score, Some(0.8));
    let samples = reader
        .read_power(START_MS..START_MS + HOUR_MS, HOUR_MS / 2)
        .unwrap();
    let powers_w = samples
        .iter()
        .map(|sample| (sample.commanded_w, sample.delivered_w));
    assert_eq!(
        Vec::from_iter(powers_w),
        [(1_000, Some(1_000)), (-600, Some(-600))]
    );
}

#[test]
fn file_without_ages_keeps_its_rows_and_stores_the_ages_of_new_ones() {
    let directory = tempfile::tempdir().unwrap();
    let statements = format!("{SCHEMA} INSERT INTO power VALUES ({START_MS}, 5, 4, 1, 0, 0);");
    let connection = Connection::open(directory.path().join(FILE_NAME)).unwrap();
    connection.execute_batch(&statements).unwrap();
    HistoryWriter::open(directory.path(), Arc::default())
        .unwrap()
        .append_records(&[build_status(START_MS + 1_000, 5, Some(5))])
        .unwrap();
    assert_eq!(
        export_table(directory.path(), HistoryTable::Power)[1..],
        [
            "2027-01-15T08:00:00.000Z,5,4,1,0,0,,,,,,,,,,,",
            "2027-01-15T08:00:01.000Z,5,5,0,,,300,4350,1,,,0,,,,,",
        ]
    );
}

#[test]
fn power_rows_state_the_sources_of_the_totals_the_pending_sites_and_the_layers() {
    let directory = tempfile::tempdir().unwrap();
    let mut record = build_status(START_MS, 5, Some(5));
    let Record::Status(status) = &mut record else {
        unreachable!("build_status returns a status");
    };
    status.ratio_mean_site_count = Some(30);
    status.pending_site_count = 7;
    status.layers.schedule_w = Some(4);
    status.layers.recovery_w = Some(-1);
    status.layers.offset_w = Some(2);
    status.stored_wh = Some(70);
    status.ratio_consensus.is_curve_from_ratio = Some(true);
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    writer.append_records(&[record]).unwrap();
    let lines = export_table(directory.path(), HistoryTable::Power);
    assert!(lines[0].ends_with(",ratio_mean_site_count,is_curve_from_ratio,pending_site_count,schedule_w,recovery_w,offset_w,override_w,stored_wh"));
    assert!(lines[1].ends_with(",30,1,7,4,-1,2,,70"), "{}", lines[1]);
}

#[test]
fn rows_are_kept_for_13_months_and_then_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    writer
        .append_records(&[Record::Event(build_event(START_MS))])
        .unwrap();
    for (day_count, expected_count) in [(0, 1), (397, 1), (401, 0)] {
        let status = build_status(START_MS + day_count * 24 * HOUR_MS, 0, Some(0));
        writer.append_records(&[status]).unwrap();
        for table in [
            HistoryTable::Events,
            HistoryTable::Power,
            HistoryTable::Scores,
        ] {
            let lines = export_table(directory.path(), table);
            let first_rows = lines.iter().filter(|line| line.starts_with("2027-01-15"));
            assert_eq!(
                first_rows.count(),
                expected_count,
                "{table:?} on day {day_count}"
            );
        }
    }
}

#[test]
fn export_has_every_row_of_one_millisecond_once() {
    let directory = tempfile::tempdir().unwrap();
    let records = Vec::from_iter((0..4_500).map(|_| Record::Event(build_event(START_MS))));
    HistoryWriter::open(directory.path(), Arc::default())
        .unwrap()
        .append_records(&records)
        .unwrap();
    assert_eq!(
        export_table(directory.path(), HistoryTable::Events).len(),
        1 + 4_500
    );
}

#[test]
fn events_of_the_first_release_are_imported_once_and_a_damaged_file_is_set_aside() {
    let directory = tempfile::tempdir().unwrap();
    let encode_event = |time_ms| serde_json::to_string(&build_event(time_ms)).unwrap();
    for (name, content) in [
        ("events.1.jsonl", encode_event(1)),
        (
            "events.jsonl",
            format!("{{\"time_ms\":2,\"ki\n{}\n", encode_event(3)),
        ),
        (FILE_NAME, "not a database".repeat(100)),
    ] {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    for _ in 0..2 {
        HistoryWriter::open(directory.path(), Arc::default()).unwrap();
        let events = HistoryReader::new(directory.path()).read_events(10, false);
        assert_eq!(events.unwrap(), [build_event(1), build_event(3)]);
    }
    let names = std::fs::read_dir(directory.path()).unwrap();
    let mut names = names.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    assert!(names.any(|name| name.starts_with("history.damaged-")));
}

#[test]
fn command_counts_as_undelivered_while_the_gateway_is_down_or_cut_off() {
    let build_stop = || {
        Record::Event(Event {
            kind: EventKind::Stopped,
            ..build_event(START_MS + 3_700_000)
        })
    };
    let build_statuses = |range_s: Range<u64>, commanded_w, delivered_w| {
        Vec::from_iter(
            range_s.map(|time_s| build_status(START_MS + 1000 * time_s, commanded_w, delivered_w)),
        )
    };
    let build_minority_statuses = |unreachable_site_count| {
        let mut records = build_statuses(3_500..3_900, 0, None);
        for record in &mut records {
            if let Record::Status(status) = record {
                status.is_fresh = true;
                status.unreachable_site_count = Some(unreachable_site_count);
            }
        }
        records
    };
    for (gap_records, expected) in [
        (vec![], [(Some(0.5), 100), (Some(0.25), 300)]),
        (
            build_statuses(3_500..3_900, 0, None),
            [(Some(0.5), 100), (Some(0.25), 300)],
        ),
        (vec![build_stop()], [(Some(0.5), 100), (Some(0.5), 100)]),
        (
            build_minority_statuses(1),
            [(Some(0.5), 100), (Some(0.25), 300)],
        ),
        (
            build_minority_statuses(0),
            [(Some(1.0), 100), (Some(1.0), 300)],
        ),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let [before, after] =
            [3_400..3_500, 3_900..4_000].map(|range_s| build_statuses(range_s, 800, Some(800)));
        for records in [before, gap_records, after] {
            HistoryWriter::open(directory.path(), Arc::default())
                .unwrap()
                .append_records(&records)
                .unwrap();
        }
        let reader = HistoryReader::new(directory.path());
        let hours = reader.read_scores(2).unwrap();
        assert_eq!(
            Vec::from_iter(hours.iter().map(|hour| (hour.score, hour.unmeasured_s))),
            expected
        );
        let samples = reader
            .read_power(START_MS..START_MS + 2 * HOUR_MS, HOUR_MS)
            .unwrap();
        assert_eq!(
            Vec::from_iter(
                samples
                    .iter()
                    .map(|sample| (sample.delivered_w, sample.unmeasured_s))
            ),
            [(Some(400), 100), (Some(200), 300)]
        );
    }
}

#[test]
fn history_of_release_0_2_0_keeps_its_rows_and_takes_new_ones() {
    let directory = tempfile::tempdir().unwrap();
    let fixture_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/fixtures/release-0.2.0-history.sqlite"
    );
    std::fs::copy(fixture_path, directory.path().join(FILE_NAME)).unwrap();
    for time_ms in [1_799_529_520_000, 1_799_529_521_000] {
        HistoryWriter::open(directory.path(), Arc::default())
            .unwrap()
            .append_records(&[build_status(time_ms, 5, Some(5))])
            .unwrap();
    }
    let lines = export_table(directory.path(), HistoryTable::Power);
    assert_eq!(
        lines[6],
        "2027-01-09T21:18:39.000Z,2000000,0,0,0,0,716,,,,,,,,,,"
    );
    assert_eq!(
        lines[8],
        "2027-01-09T21:18:41.000Z,5,5,0,,,300,4350,1,,,0,,,,,"
    );
    for (table, row_count) in [
        (HistoryTable::Scores, 1),
        (HistoryTable::Commands, 1),
        (HistoryTable::Events, 3),
    ] {
        assert_eq!(export_table(directory.path(), table).len(), 1 + row_count);
    }
}

#[test]
fn history_of_release_0_3_0_keeps_its_rows_and_gets_digests() {
    let directory = tempfile::tempdir().unwrap();
    let fixture_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/fixtures/release-0.3.0-history.sqlite"
    );
    let path = directory.path().join(FILE_NAME);
    std::fs::copy(fixture_path, &path).unwrap();
    HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    for (table, row_count) in [
        (HistoryTable::Power, 50),
        (HistoryTable::Scores, 1),
        (HistoryTable::Commands, 5),
        (HistoryTable::Events, 10),
    ] {
        assert_eq!(export_table(directory.path(), table).len(), 1 + row_count);
    }
    let change = "UPDATE power SET delivered_w = delivered_w + 1 WHERE rowid = (SELECT max(rowid) FROM power)";
    Connection::open(path).unwrap().execute(change, []).unwrap();
    let reader = HistoryReader::new(directory.path());
    assert!(
        reader.read_power(0..2 * START_MS, HOUR_MS).is_err() && reader.repair_state.is_damaged()
    );
}

#[test]
fn damaged_pages_cost_only_their_own_hours_and_no_later_row() {
    const ROW_COUNT: u64 = 6 * 3_600 - 100;
    const PAGE_LENGTH: usize = 4_096;
    let build_statuses = |range_s: Range<u64>| {
        Vec::from_iter(range_s.map(|time_s| build_status(START_MS + time_s * 1000, 5, Some(5))))
    };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    let mut records = build_statuses(0..ROW_COUNT);
    records.push(Record::Event(build_event(START_MS)));
    let open_writer = || HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    open_writer().append_records(&records).unwrap();
    let mut expected_rows = export_table(directory.path(), HistoryTable::Power);

    // The writer reads the first and the last page of a table, and only an export reads the others.
    let query =
        "SELECT pageno FROM dbstat WHERE name = 'power' AND pagetype = 'leaf' ORDER BY path";
    let pages: Vec<u32> = (Connection::open(&path).unwrap().prepare(query).unwrap())
        .query_map([], |row| row.get(0))
        .unwrap()
        .map(Result::unwrap)
        .collect();
    let mut content = std::fs::read(&path).unwrap();
    for index in [0, pages.len() * 5 / 12, pages.len() - 1] {
        content[(pages[index] as usize - 1) * PAGE_LENGTH..][..PAGE_LENGTH].fill(0xff);
    }
    std::fs::write(&path, content).unwrap();

    let later_records = build_statuses(ROW_COUNT..ROW_COUNT + 1);
    open_writer().append_records(&later_records).unwrap();
    let mut rows = export_table(directory.path(), HistoryTable::Power);
    assert!(rows.pop().unwrap() > expected_rows[ROW_COUNT as usize]);
    expected_rows.retain(|row| !["T08", "T10", "T13"].iter().any(|hour| row.contains(hour)));
    assert_eq!(rows.len(), expected_rows.len());
    assert!(rows == expected_rows);
    let events = HistoryReader::new(directory.path()).read_events(10, false);
    assert_eq!(events.unwrap(), [build_event(START_MS)]);
}

#[test]
fn rows_that_a_fast_clock_has_dated_block_and_delete_no_measurement() {
    for offset_ms in [3_000, HOUR_MS, 2 * RETENTION_MS] {
        let directory = tempfile::tempdir().unwrap();
        let build_statuses = |range_s: Range<u64>, offset_ms, delivered_w| {
            range_s.map(move |time_s| {
                build_status(START_MS + time_s * 1000 + offset_ms, 3_600, delivered_w)
            })
        };
        let records: Vec<_> = build_statuses(0..10, 0, Some(3_600))
            .chain(build_statuses(8..12, offset_ms, None))
            .chain(build_statuses(10..20, 0, Some(3_600)))
            .collect();
        let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
        writer.append_records(&records).unwrap();
        let rows = export_table(directory.path(), HistoryTable::Power);
        let measured_rows = rows.iter().filter(|row| row.contains(",3600,3600,"));
        assert_eq!((rows.len(), measured_rows.count()), (21, 20), "{offset_ms}");
        assert_eq!(
            export_table(directory.path(), HistoryTable::Scores)[1..],
            ["2027-01-15T08:00:00.000Z,1,20,0,20,0"]
        );
    }
}

#[test]
fn events_keep_their_order_when_the_time_steps_back() {
    let directory = tempfile::tempdir().unwrap();
    let times_ms = [10, 20, 900, 910, 30, 40, 35, 905, 920];
    let mut events = times_ms.map(|time_ms| build_event(START_MS + time_ms));
    (events[3].kind, events[5].kind) = (EventKind::Stopped, EventKind::Released);
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    writer.append_records(&events.map(Record::Event)).unwrap();
    let connection = Connection::open(directory.path().join(FILE_NAME)).unwrap();
    digests::register_hash_function(&connection).unwrap();
    let refill = "INSERT INTO events VALUES (?, 'released', '', '')";
    connection.execute(refill, [START_MS as i64 + 15]).unwrap();
    let expected_ms = [10, 15, 20, 900, 910, 30, 40, 35, 905, 920];
    let reader = HistoryReader::new(directory.path());
    for limit in 1..=expected_ms.len() {
        let events = reader.read_events(limit as u32, false).unwrap();
        let times_ms = Vec::from_iter(events.iter().map(|event| event.time_ms - START_MS));
        assert_eq!(times_ms, expected_ms[expected_ms.len() - limit..]);
    }
    assert!(!reader.has_unreleased_stop().unwrap());
}

#[test]
fn export_of_a_part_of_an_hour_has_the_score_of_that_hour() {
    let directory = tempfile::tempdir().unwrap();
    let records = [0, 1, 2].map(|hour| build_status(START_MS + hour * HOUR_MS, 0, Some(0)));
    let mut writer = HistoryWriter::open(directory.path(), Arc::default()).unwrap();
    writer.append_records(&records).unwrap();
    let start_ms = (START_MS + HOUR_MS + 600_000) as i64;
    let (page, _) = HistoryReader::new(directory.path())
        .export_page(HistoryTable::Scores, &(start_ms..start_ms + 180_000), None)
        .unwrap();
    let page = String::from_utf8(page).unwrap();
    let times = Vec::from_iter(page.lines().skip(1).map(|row| &row[..16]));
    assert_eq!(times, ["2027-01-15T09:00"]);
}
