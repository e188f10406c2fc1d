//! The threads that run a real site's settlement.

use crate::books::Books;
use nexbridge_ledger::{LedgerOptions, LedgerService};
use nexbridge_types::{Instant, NodeId, Service, ServiceEvent, ServiceOutput};
use std::sync::{Arc, Once, mpsc};
use std::time::Duration;

#[test]
fn full_queue_keeps_a_message_that_is_sent_only_once() {
    let books = Books::new(&[1000; 3]);
    let manifest = books.fleet.manifest.build_node_manifest(NodeId(0)).unwrap();
    let (release, (wake_sender, wake_receiver)) = (Arc::new(Once::new()), mpsc::channel());
    let awaited_release = release.clone();
    let options = LedgerOptions {
        data_directory: books.directory.path().into(),
        statement_roots: Vec::new(),
        saved_trace_path: None,
        wait_for_dispatch: Arc::new(move || awaited_release.wait()),
        wake: Box::new(move || _ = wake_sender.send(())),
        observe_saved_interval: Box::new(drop),
        observe_meter_fault: Box::new(drop),
    };
    let mut service = LedgerService::start(books.get_secret(0), &manifest, options).unwrap();
    let (now, peer) = (Instant(1), NodeId(1));
    service.handle_event(
        now,
        &ServiceEvent::LinkUp {
            peer,
            is_new_session: true,
        },
    );
    (0..5_000).for_each(|_| service.handle_event(now, &ServiceEvent::Battery(None)));
    // A transport message (1) states the distance (0) of one hop.
    service.handle_event(
        now,
        &ServiceEvent::Message {
            peer,
            payload: vec![1, 0, 1],
        },
    );
    release.call_once(|| {});
    // The site then has a route for its request (2).
    let is_request = |output| matches!(output, ServiceOutput::SendReliable { payload, .. } if payload.starts_with(&[1, 2]));
    while !std::iter::from_fn(|| service.poll_output(now)).any(is_request) {
        wake_receiver
            .recv_timeout(Duration::from_secs(30))
            .expect("the site sends a request");
    }
}
