//! The ledger's tables, what the settlement crate does not define of their values, and the owner's signed statements.

use super::{Owner, SCHEMA, encode_value};
use crate::member_statement::MemberStatement;
use crate::v1::MonthlyStatement;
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

#[test]
fn signed_statements_are_unchanged() {
    let hash = "00112233445566778899aabbccddeeff00112233445566778899aabbccddeeff";
    GoldenBytes::default()
        .set_field_text("fleet_id", &hash[..32])
        .set_field_text("last_hash", hash)
        .add_signable::<MemberStatement>()
        .add_json_type::<MemberStatement>("file of a statement")
        .add_signable::<MonthlyStatement>()
        .assert_unchanged("statements");
}
