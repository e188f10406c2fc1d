//! The ledger's tables, and what the settlement crate does not define of their values.

use super::{Owner, SCHEMA, encode_value};
use nexbridge_fixtures::GoldenBytes;
use nexbridge_settlement::store::ReplicaKey;

#[test]
fn ledger_is_unchanged() {
    let mut golden = GoldenBytes::default();
    let owner: Owner = golden.build_sample();
    golden
        .add_text("schema", SCHEMA)
        .add_bytes("owner with its checksum", &encode_value(&owner))
        .add_type::<ReplicaKey>("replica key")
        .assert_unchanged("ledger");
}
