//! The JSON files of a gateway. Its verdicts are in the golden bytes of the audit.

use crate::view::WatchdogTimeouts;
use nexbridge_api::Outage;
use nexbridge_fixtures::GoldenBytes;

#[test]
fn files_are_unchanged() {
    GoldenBytes::default()
        .add_json_type::<Vec<Outage>>("outages")
        .add_json_type::<WatchdogTimeouts>("watchdog timeouts")
        .assert_unchanged("files");
}
