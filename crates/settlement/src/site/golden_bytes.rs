//! What sites sign, store and send.

use super::{ClearingMessage, replicas};
use crate::transport::{LogReplica, gateway_routes, message};
use crate::{
    Acknowledgement, Entry, Header, LinkRecord, PeriodOpening, Reading, Receipt, Statement,
};
use nexbridge_fixtures::GoldenBytes;

#[test]
fn records_are_unchanged() {
    GoldenBytes::default()
        .add_signable::<Header>()
        .add_signable::<Receipt>()
        .add_signable::<LinkRecord>()
        .add_signable::<Acknowledgement>()
        .add_signable::<PeriodOpening>()
        .add_type::<Statement>("statement")
        .add_type::<Entry>("entry")
        .add_type::<Reading>("reading")
        .add_type::<LogReplica>("log replica")
        .assert_unchanged("records");
}

#[test]
fn messages_are_unchanged() {
    GoldenBytes::default()
        .add_type::<ClearingMessage>("clearing")
        .add_type::<replicas::Message>("replicas")
        .add_type::<message::Message>("transport")
        .add_signable::<gateway_routes::Beacon>()
        .assert_unchanged("site-messages");
}
