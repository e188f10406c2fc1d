//! What sites sign, store and send.

use super::{ClearingMessage, replicas};
use crate::merkle::Sibling;
use crate::transport::{LogReplica, backlog, gateway_routes, message};
use crate::{
    Acknowledgement, AdjustmentRequest, Approval, Certified, Entry, Header, LinkRecord,
    PeriodOpening, Reading, Receipt, Statement, encode,
};
use nexbridge_fixtures::GoldenBytes;

#[test]
fn records_are_unchanged() {
    let mut golden = GoldenBytes::default();
    // A sample has signatures where the long form has an empty list.
    let mut certified: Certified<Acknowledgement> = golden.build_sample();
    certified.path = vec![Sibling::Left([1; 32]), Sibling::Right([2; 32])];
    golden
        .add_bytes("batch certificate", &encode(&certified))
        .add_bytes("batch root", &certified.to_signed_bytes())
        .add_signable::<Header>()
        .add_signable::<Receipt>()
        .add_signable::<LinkRecord>()
        .add_signable::<Acknowledgement>()
        .add_signable::<PeriodOpening>()
        .add_signable::<AdjustmentRequest>()
        .add_signable::<Approval>()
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
        .add_signable::<backlog::BacklogNotice>()
        .assert_unchanged("site-messages");
}
