//! Runs stop services on a network that delivers every message within a chosen component.

use super::super::*;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::stop::{KeyHistory, KeyRemoval};
use nexbridge_types::{Member, Nameplate, NodeManifest, PublicKeys, RoundReport};
use std::sync::LazyLock;

pub const FIRST: SecretKey = SecretKey::from_bytes([10; 32]);
pub const SECOND: SecretKey = SecretKey::from_bytes([11; 32]);
pub const SITE: usize = 3;
pub const ALL: [usize; 4] = [0, 1, 2, SITE];

static PUBLIC_KEYS: LazyLock<PublicKeys> = LazyLock::new(|| FIRST.derive_public_keys());

pub fn get_key(secret: &SecretKey) -> SignerKey {
    secret.derive_public_keys().signing
}

pub fn get_id(index: usize) -> NodeId {
    match index {
        SITE => NodeId(0),
        _ => NodeId::from_gateway_index(index as u8),
    }
}

/// A gateway starts with the key of its index.
pub fn build_gateway_secret(key_index: usize) -> SecretKey {
    SecretKey::from_bytes([100 + key_index as u8; 32])
}

pub fn build_parameters(
    revision: u64,
    operators: &[SecretKey],
    gateway_key_indexes: &[usize],
) -> FleetParameters {
    let gateway_keys = gateway_key_indexes
        .iter()
        .map(|index| get_key(&build_gateway_secret(*index)));
    FleetParameters {
        revision,
        operator_keys: operators.iter().map(get_key).collect(),
        gateway_keys: gateway_keys.collect(),
        site_count: 1,
        ..FleetParameters::default()
    }
}

/// Returns what the manifest service gives the others when it applies the last of `revisions`.
pub fn build_manifest_events(revisions: &[FleetParameters]) -> [ServiceEvent; 2] {
    let mut history = KeyHistory::default();
    for (old, new) in revisions.iter().zip(&revisions[1..]) {
        let revision = new.revision;
        (history.removals).extend(
            old.operator_keys
                .iter()
                .map(|&key| KeyRemoval { key, revision }),
        );
        (history.removals).retain(|removal| !new.operator_keys.contains(&removal.key));
        (history.gateway_keys).extend([old.gateway_keys.clone(), new.gateway_keys.clone()]);
    }
    let keys = *PUBLIC_KEYS;
    let members = ALL.map(|index| Member::new(get_id(index), keys, None, Nameplate::default()));
    let manifest = NodeManifest {
        parameters: revisions.last().unwrap().clone(),
        member: members[0].clone(),
        neighbors: members.into(),
    };
    [
        ServiceEvent::OperatorKeyHistory(history),
        ServiceEvent::ManifestChanged(Box::new(manifest)),
    ]
}

pub fn build_round(site_count: u32) -> ServiceEvent {
    ServiceEvent::Round(RoundReport {
        is_manifest_current: true,
        site_count,
        ..RoundReport::default()
    })
}

pub fn sign_stop(secret: &SecretKey, time_ms: u64) -> Signed<StopOrder> {
    let stop = StopOrder {
        fleet_id: [0; 16],
        sequence: time_ms,
        is_stopped: true,
        issued_at: FleetTime(time_ms),
        operator_key: get_key(secret),
    };
    Signed::new(stop, secret)
}

pub fn sign_release(secret: &SecretKey, sequence: u64, stop_ids: Vec<OrderId>) -> Signed<Release> {
    let release = Release {
        fleet_id: [0; 16],
        sequence,
        stop_ids,
        operator_key: get_key(secret),
    };
    Signed::new(release, secret)
}

pub struct Host {
    pub service: StopService,
    pub is_stopped: bool,
    pub limits: LimitSet,
    /// Of the stop file.
    pub content: Option<Vec<u8>>,
    pub is_disk_full: bool,
    /// By recipient.
    backlog_byte_counts: BTreeMap<usize, usize>,
}

impl Host {
    pub fn start(
        parameters: &FleetParameters,
        content: Option<Vec<u8>>,
        secret: Option<SecretKey>,
    ) -> Self {
        let stored =
            (content.as_ref()).map(|content| StoredOrders::decode(content, parameters).unwrap());
        let service = StopService::new(parameters, stored.unwrap_or_default(), secret);
        Self {
            is_stopped: service.get_summary().state.is_stopped,
            limits: LimitSet::default(),
            service,
            content,
            is_disk_full: false,
            backlog_byte_counts: BTreeMap::new(),
        }
    }

    pub fn handle_event(&mut self, event: ServiceEvent) {
        self.service.handle_event(Instant(0), &event);
    }

    /// Applies and stores the orders, and returns the next message.
    fn poll_message(&mut self) -> Option<(NodeId, Vec<u8>)> {
        if !self.is_disk_full {
            self.content = self.service.poll_store().or(self.content.take());
            self.service.handle_stored(self.service.written_version);
        }
        loop {
            match self.service.poll_output(Instant(0))? {
                ServiceOutput::ApplyStop(state) => self.is_stopped = state.is_stopped,
                ServiceOutput::ApplyLimits(limits) => self.limits = limits,
                ServiceOutput::SendReliable { peer, payload } => return Some((peer, payload)),
                output => panic!("unexpected {output:?}"),
            }
        }
    }
}

pub struct Mesh {
    pub hosts: Vec<Host>,
    /// Those that the authority has signed, from revision 1 on.
    pub revisions: Vec<FleetParameters>,
    pub sent_byte_count: usize,
    pub max_backlog_byte_count: usize,
}

impl Mesh {
    pub fn start(operators: &[SecretKey]) -> Self {
        Self::start_with_gateways(operators, &[0, 1, 2])
    }

    pub fn start_with_gateways(operators: &[SecretKey], gateway_key_indexes: &[usize]) -> Self {
        let parameters = build_parameters(1, operators, gateway_key_indexes);
        let start_host = |index| {
            Host::start(
                &parameters,
                None,
                (index != SITE).then(|| build_gateway_secret(index)),
            )
        };
        let mut mesh = Self {
            hosts: ALL.map(start_host).into(),
            revisions: vec![parameters],
            sent_byte_count: 0,
            max_backlog_byte_count: 0,
        };
        mesh.update_manifests(&ALL);
        mesh.connect_hosts(&ALL);
        mesh
    }

    /// The new process has `revision` installed, and no sessions.
    pub fn restart_host(&mut self, index: usize, revision: usize, content: Option<Vec<u8>>) {
        let secret = (index != SITE).then(|| build_gateway_secret(index));
        self.hosts[index] = Host::start(&self.revisions[revision - 1], content, secret);
    }

    pub fn sign_revision(&mut self, operators: &[SecretKey], gateway_key_indexes: &[usize]) {
        let revision = self.revisions.len() as u64 + 1;
        (self.revisions).push(build_parameters(revision, operators, gateway_key_indexes));
    }

    /// Signs a revision that keeps the three gateways.
    pub fn set_operators(&mut self, operators: &[SecretKey]) {
        self.sign_revision(operators, &[0, 1, 2]);
    }

    /// Makes each host of the component `indexes` apply the newest revision, and join a round with the site.
    pub fn update_manifests(&mut self, indexes: &[usize]) {
        for &index in indexes {
            for event in build_manifest_events(&self.revisions) {
                self.hosts[index].handle_event(event);
            }
            self.hosts[index].handle_event(build_round(1));
            self.exchange_messages(indexes);
        }
    }

    /// Ends the rounds of `indexes`, as a partition does.
    pub fn expire_rounds(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.hosts[index].handle_event(ServiceEvent::RoundExpired);
        }
    }

    pub fn start_sessions(&mut self, indexes: &[usize]) {
        for &index in indexes {
            for &other in indexes.iter().filter(|other| **other != index) {
                let (peer, is_new_session) = (get_id(other), true);
                self.hosts[index].handle_event(ServiceEvent::LinkUp {
                    peer,
                    is_new_session,
                });
            }
        }
    }

    pub fn connect_hosts(&mut self, indexes: &[usize]) {
        self.start_sessions(indexes);
        self.exchange_messages(indexes);
    }

    /// Connects all hosts, which only then learn of the newest revision.
    pub fn heal_partition(&mut self) {
        self.connect_hosts(&ALL);
        self.update_manifests(&ALL);
    }

    /// Passes on one message of `sender`, or drops it if its recipient is not in `indexes`.
    pub fn deliver_message(&mut self, sender: usize, indexes: &[usize]) -> bool {
        let Some((peer, payload)) = self.hosts[sender].poll_message() else {
            return false;
        };
        if let Some(&recipient) = indexes.iter().find(|other| get_id(**other) == peer) {
            let backlog = self.hosts[sender]
                .backlog_byte_counts
                .entry(recipient)
                .or_default();
            *backlog += payload.len();
            self.max_backlog_byte_count = self.max_backlog_byte_count.max(*backlog);
            self.sent_byte_count += payload.len();
            let (host, peer) = (&mut self.hosts[recipient], get_id(sender));
            host.handle_event(ServiceEvent::Message { peer, payload });
        }
        true
    }

    /// Runs the hosts of `indexes` until they have nothing to send, and drops their messages to the others.
    pub fn exchange_messages(&mut self, indexes: &[usize]) {
        loop {
            while indexes
                .iter()
                .any(|&index| self.deliver_message(index, indexes))
            {}
            let mut is_drained = true;
            for &index in indexes {
                for recipient in
                    std::mem::take(&mut self.hosts[index].backlog_byte_counts).into_keys()
                {
                    let peer = get_id(recipient);
                    self.hosts[index].handle_event(ServiceEvent::Drained { peer });
                    is_drained = false;
                }
            }
            if is_drained {
                return;
            }
        }
    }

    /// Submits a stop to the first host of the component `indexes`, whose clock reads `time_ms`.
    pub fn submit_stop(&mut self, indexes: &[usize], secret: &SecretKey, time_ms: u64) -> OrderId {
        let service = &mut self.hosts[indexes[0]].service;
        let id = service.submit_stop(Instant(0), FleetTime(time_ms), sign_stop(secret, time_ms));
        self.exchange_messages(indexes);
        id
    }

    /// Submits a release of its stops to the first host of the component `indexes`.
    pub fn submit_release(
        &mut self,
        indexes: &[usize],
        secret: &SecretKey,
        sequence: u64,
    ) -> OrderId {
        let service = &mut self.hosts[indexes[0]].service;
        let stop_ids = service
            .get_summary()
            .stops
            .iter()
            .map(|stop| stop.id)
            .collect();
        let id = service.submit_release(Instant(0), sign_release(secret, sequence, stop_ids));
        self.exchange_messages(indexes);
        id
    }

    #[track_caller]
    pub fn assert_stopped(&self, expected: bool) {
        let actual = Vec::from_iter(self.hosts.iter().map(|host| host.is_stopped));
        assert_eq!(actual, [expected; 4]);
    }
}
