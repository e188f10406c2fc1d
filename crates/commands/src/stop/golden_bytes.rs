//! Stop orders, their messages and their file.

use super::entry::Entry;
use super::exchange::Message;
use super::file::encode_register;
use super::order::{Release, StopOrder};
use nexbridge_fixtures::GoldenBytes;

#[test]
fn stops_are_unchanged() {
    let mut golden = GoldenBytes::default();
    let register = golden.build_sample();
    golden
        .add_bytes("file", &encode_register(&register))
        .add_signable::<StopOrder>()
        .add_signable::<Release>()
        .add_signable::<super::LimitOrder>()
        .add_signable::<super::LimitRelease>()
        .add_type::<Entry>("entry")
        .add_type::<Message>("message")
        .assert_unchanged("stops");
}
