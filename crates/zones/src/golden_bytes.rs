//! The messages that distribute plans.

use nexbridge_fixtures::GoldenBytes;

#[test]
fn messages_are_unchanged() {
    GoldenBytes::default()
        .add_type::<crate::service::Message>("message")
        .add_type::<crate::plan::Plan>("plan")
        .assert_unchanged("messages");
}
