//! A verdict's way from a gateway to a site, after restarts and changes of the gateways' keys.

use super::*;
use crate::Sanction;
use nexbridge_types::Manifest;
use std::sync::{Arc, Mutex};

const SITE: NodeId = NodeId(0);
const LIAR: NodeId = NodeId(1);

fn build_secret(key_byte: u8) -> SecretKey {
    SecretKey::from_bytes([key_byte; 32])
}

fn build_manifest(gateway_key_bytes: [u8; 3]) -> Arc<Manifest> {
    let mut manifest = nexbridge_fixtures::build_manifest(2);
    manifest.links = vec![(SITE, LIAR), (SITE, NodeId::from_gateway_index(0))];
    let derive_key = |key_byte| build_secret(key_byte).derive_public_keys().signing;
    manifest.parameters.gateway_keys = gateway_key_bytes.map(derive_key).into();
    manifest.into()
}

fn build_verdict(manifest: &Manifest) -> Verdict {
    Verdict {
        fleet_id: manifest.parameters.fleet_id,
        gateway: NodeId::from_gateway_index(1),
        issued_at: FleetTime(0),
        site: LIAR,
        site_key: manifest.members[1].keys.signing,
        site_rating: manifest.members[1].nameplate.get_rating(),
        sanction: Sanction::Named,
    }
}

/// Starts `g0`, whose key byte is 0.
fn start_gateway(manifest: Arc<Mutex<Arc<Manifest>>>, handle: AuditHandle) -> AuditService {
    let get_manifest = move || manifest.lock().unwrap().clone();
    let excerpt = get_manifest().build_node_manifest(NodeId::from_gateway_index(0));
    let identity = (&excerpt.unwrap(), &build_secret(0));
    let (history, executor) = (SumHistory::default(), Box::new(drop));
    AuditService::for_gateway(
        Instant(0),
        identity,
        history,
        executor,
        Box::new(get_manifest),
        handle,
    )
}

fn start_site(manifest: &Manifest) -> AuditService {
    let excerpt = manifest.build_node_manifest(SITE).unwrap();
    AuditService::for_site(
        (&excerpt, &build_secret(9)),
        SumHistory::default(),
        Box::new(drop),
    )
}

fn apply_manifest(service: &mut AuditService, manifest: &Manifest) {
    let excerpt = manifest.build_node_manifest(service.manifest.member.id);
    service.handle_event(
        Instant(0),
        &ServiceEvent::ManifestChanged(excerpt.unwrap().into()),
    );
}

fn deliver_messages(sender: &mut AuditService, recipient: &mut AuditService) {
    let peer = sender.manifest.member.id;
    while let Some(output) = sender.poll_output(Instant(0)) {
        if let ServiceOutput::SendReliable { payload, .. } = output {
            recipient.handle_event(Instant(0), &ServiceEvent::Message { peer, payload });
        }
    }
}

#[test]
fn verdict_outlasts_its_signers_key_at_a_site_that_restarts() {
    let (old, new) = (build_manifest([0, 1, 2]), build_manifest([0, 5, 2]));
    let (manifest, handle) = (Arc::new(Mutex::new(old.clone())), AuditHandle::default());
    let mut gateway = start_gateway(manifest.clone(), handle.clone());
    let verdict = Signed::new(build_verdict(&old), &build_secret(1));
    gateway.handle_message(Instant(0), SITE, Message::Verdict(verdict));
    *manifest.lock().unwrap() = new.clone();
    apply_manifest(&mut gateway, &new);
    let mut site = start_site(&new);
    gateway.send_verdicts(SITE);
    deliver_messages(&mut gateway, &mut site);
    assert_eq!(site.verdicts.list_blocked_peers(&site.manifest), [LIAR]);
    assert_eq!(handle.get_status().verdicts.len(), 1);
}

#[test]
fn stored_verdict_reaches_a_site_that_gets_the_gateways_new_key_later() {
    let (old, new) = (build_manifest([5, 1, 2]), build_manifest([0, 1, 2]));
    let start = || start_gateway(Arc::new(Mutex::new(new.clone())), AuditHandle::default());
    let (mut gateway, (sender, receiver)) = (start(), std::sync::mpsc::channel());
    let store = Box::new(move |verdicts: &[Verdict]| sender.send(verdicts.to_vec()).unwrap());
    gateway.restore_verdicts(Instant(0), Vec::new(), store);
    let verdict = Signed::new(build_verdict(&old), &build_secret(1));
    gateway.handle_message(Instant(0), SITE, Message::Verdict(verdict));

    let (mut gateway, mut site) = (start(), start_site(&old));
    gateway.restore_verdicts(Instant(0), receiver.try_recv().unwrap(), Box::new(|_| {}));
    deliver_messages(&mut gateway, &mut site);
    assert_eq!(site.verdicts.list_blocked_peers(&site.manifest), []);
    apply_manifest(&mut site, &new);
    deliver_messages(&mut site, &mut gateway);
    deliver_messages(&mut gateway, &mut site);
    assert_eq!(site.verdicts.list_blocked_peers(&site.manifest), [LIAR]);
}
