//! The census's messages.

use nexbridge_fixtures::GoldenBytes;

#[test]
fn messages_are_unchanged() {
    GoldenBytes::default()
        .add_type::<crate::message::Message>("message")
        .assert_unchanged("messages");
}
