//! What gateways store, and send to each other.

use super::command::Command;
use super::links::PeerMessage;
use super::prices::PriceList;
use super::tables::*;
use nexbridge_fixtures::GoldenBytes;
use nexbridge_types::Level;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn add_table<Row: Serialize + DeserializeOwned>(golden: &mut GoldenBytes, table: Table<Row>) {
    golden.add_type::<Row>(&format!("table {}", table.0));
}

fn add_local_table<Row: Serialize + DeserializeOwned>(
    golden: &mut GoldenBytes,
    table: LocalTable<Row>,
) {
    golden.add_type::<Row>(&format!("table {}", table.0));
}

#[test]
fn log_and_tables_are_unchanged() {
    let mut golden = GoldenBytes::default();
    golden
        .add_type::<Command>("command")
        .add_bytes("entry", &Command::Deadline(7).encode_entry(Level::FIRST))
        .add_signable::<PriceList>()
        .add_type::<super::store::State>("state")
        .add_type::<super::store::SnapshotFiles>("snapshot")
        .add_type::<nexbridge_log::DurableState>("state of the log");
    add_table(&mut golden, PROGRESS);
    add_table(&mut golden, HEADERS);
    add_table(&mut golden, PERIODS);

    add_table(&mut golden, TIMELY_RECEIPTS);
    add_table(&mut golden, RESTORED_MATCHES);
    add_table(&mut golden, PRICE_CHANGES);
    add_table(&mut golden, PRICE_LISTS);
    add_table(&mut golden, PRICE_ORIGINS);
    add_table(&mut golden, PUBLICATIONS);
    add_table(&mut golden, PRICE_REPLICA_SEQUENCE);
    add_local_table(&mut golden, HEADER_SIGNATURES);
    add_local_table(&mut golden, ACKNOWLEDGEMENT_SIGNATURES);
    add_local_table(&mut golden, FLEET_ID);
    add_local_table(&mut golden, IS_LOG_CONFIRMED);
    add_table(&mut golden, FIRST_NEW_INTERVAL);
    add_table(&mut golden, UNRETURNED_SEQUENCES);
    add_table(&mut golden, DEFERRED_RECEIPTS);
    add_table(&mut golden, EXCLUSIONS);
    add_local_table(&mut golden, APPLIED_POSITION);
    add_local_table(&mut golden, BATCHES);
    add_local_table(&mut golden, BATCH_SIGNATURES);
    golden.assert_unchanged("log");
}

#[test]
fn messages_are_unchanged() {
    GoldenBytes::default()
        .add_type::<PeerMessage>("message")
        .assert_unchanged("gateway-messages");
}
