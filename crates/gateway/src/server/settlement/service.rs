//! The ends of the pool's thread: a service on the node's event loop, which only moves bytes, and a
//! handle for the HTTP handlers.

use super::disk::DiskStore;
use super::input_queue::{Input, InputQueue, Shared};
use super::link_thread::{LinkHandle, LinkInput, LinkThread, create_link_channel};
use super::status::describe_status;
use super::worker::Worker;
use nexbridge_api::settlement::SettlementStatus;
use nexbridge_api::{Refusal, RefusalCode};
use nexbridge_fleet::update::ManifestStore;
use nexbridge_node::{Runtime, read_clock};
use nexbridge_settlement::Interval;
use nexbridge_settlement::gateway::{PeerLinks, Pool, Recipient, build_withdrawal};
use nexbridge_types::{Channel, Instant, NodeId, SecretKey, Service, ServiceEvent, ServiceOutput};
use rand::TryRngCore;
use rand::rngs::OsRng;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};

const MAX_JOB_COUNT: usize = 8;
/// Longer than a start or an election.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// A pool steps at least once a second, unless its disk blocks.
const STEP_TIMEOUT: Duration = Duration::from_secs(4);

impl Shared {
    fn is_blocked(&self, now: Instant) -> bool {
        now - Instant(self.last_step_time.load(Ordering::Relaxed)) > STEP_TIMEOUT
    }
}

pub(in crate::server) struct PoolService {
    shared: Arc<Shared>,
    inputs: InputQueue,
    links: LinkHandle,
    outputs: Receiver<ServiceOutput>,
    /// The connected sites that have had no withdrawal since the pool's last step.
    routed_sites: BTreeSet<NodeId>,
    withdrawn_sites: BTreeSet<NodeId>,
    is_blocked: bool,
}

pub(in crate::server) struct PoolHandle {
    shared: Arc<Shared>,
    inputs: Sender<Input>,
    job_permits: Arc<Semaphore>,
}

pub(in crate::server) fn start_pool(
    id: NodeId,
    secret: SecretKey,
    data_directory: &Path,
    manifests: ManifestStore,
    runtime: &mut Runtime,
) -> io::Result<(PoolService, PoolHandle)> {
    let shared = Arc::new(Shared {
        status: Mutex::new(Err("settlement is starting".into())),
        archive_error: Mutex::default(),
        last_current_time: read_clock().0.into(),
        last_step_time: read_clock().0.into(),
        queued_length: AtomicUsize::new(0),
    });
    let (input_sender, input_receiver) = mpsc::channel();
    let (output_sender, output_receiver) = mpsc::channel();
    let (links, link_inputs) = create_link_channel()?;
    let manifest = manifests.get_node_manifest();
    let link_thread = LinkThread {
        peer_links: PeerLinks::new(read_clock(), &manifest, &secret, OsRng.unwrap_err()),
        socket: runtime.open_bulk_socket()?,
        inputs: link_inputs,
        pool_inputs: InputQueue::new(shared.clone(), input_sender.clone()),
        mesh_outputs: output_sender,
        node: runtime.get_handle(),
    };
    std::thread::Builder::new()
        .name("peer-links".into())
        .spawn(move || {
            link_thread
                .run()
                .expect("polling an open socket does not fail")
        })?;
    let worker = Worker {
        id,
        secret,
        directory: data_directory.join("settlement"),
        manifests,
        links: links.clone(),
        shared: shared.clone(),
        inputs: input_receiver,
        up_peers: Default::default(),
        site_messages: Default::default(),
    };
    std::thread::Builder::new()
        .name("settlement".into())
        .spawn(move || worker.run())?;
    let handle = PoolHandle {
        shared: shared.clone(),
        inputs: input_sender.clone(),
        job_permits: Arc::new(Semaphore::new(MAX_JOB_COUNT)),
    };
    Ok((
        PoolService {
            inputs: InputQueue::new(shared.clone(), input_sender),
            shared,
            links,
            outputs: output_receiver,
            routed_sites: BTreeSet::new(),
            withdrawn_sites: BTreeSet::new(),
            is_blocked: false,
        },
        handle,
    ))
}

impl Service for PoolService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match *event {
            ServiceEvent::LinkUp { peer, .. } if !peer.is_gateway() => {
                self.routed_sites.insert(peer);
            }
            ServiceEvent::LinkDown { peer } => {
                self.routed_sites.remove(&peer);
                self.withdrawn_sites.remove(&peer);
            }
            _ => {}
        }
        let recipient = Recipient::select(event);
        if recipient != Recipient::Pool {
            (self.links).send_input(LinkInput::MeshEvent(Box::new(event.clone())));
        }
        if recipient != Recipient::PeerLinks {
            self.inputs.send_event(now, event.clone());
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if let Ok(output) = self.outputs.try_recv() {
            return Some(output);
        }
        let is_blocked = self.shared.is_blocked(now);
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            self.links.send_input(LinkInput::PoolBlocked(is_blocked));
        }
        if is_blocked {
            let peer = self.routed_sites.pop_first()?;
            self.withdrawn_sites.insert(peer);
            return Some(build_withdrawal(peer));
        }
        // The pool announces its distance to a site whose link comes up.
        for peer in std::mem::take(&mut self.withdrawn_sites) {
            self.handle_event(
                now,
                &ServiceEvent::LinkUp {
                    peer,
                    is_new_session: false,
                },
            );
        }
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

impl PoolHandle {
    pub fn get_status(&self) -> SettlementStatus {
        let is_stalled = read_clock()
            - Instant(self.shared.last_current_time.load(Ordering::Relaxed))
            > STALL_TIMEOUT;
        let mut status = self
            .shared
            .status
            .lock()
            .expect("no holder of the status lock panics")
            .clone();
        if status.is_ok() && self.shared.is_blocked(read_clock()) {
            status = Err(format!(
                "settlement has waited for the disk for over {STEP_TIMEOUT:?}"
            ));
        }
        let mut status = describe_status(&status, is_stalled);
        if let Some(message) = &*self.shared.lock_archive_error() {
            status.description += &format!("; {message}");
        }
        status
    }

    /// Passes the number of `sites` that have settled `interval` to `handle_count`, on the pool's thread.
    pub fn count_settled_sites(
        &self,
        sites: Vec<NodeId>,
        interval: Interval,
        handle_count: impl FnOnce(u32) + Send + 'static,
    ) {
        drop(self.inputs.send(Input::Job(Box::new(move |pool| {
            let count = pool.run_query(|queries| queries.count_settled_sites(&sites, interval))?;
            if let Some(count) = count {
                handle_count(count);
            }
            Ok(())
        }))));
    }

    /// Returns `None` unless the log is current.
    pub async fn list_unfiled_sites(&self) -> Option<crate::view::UnfiledSites> {
        let query = self.run_job(|pool| {
            let revision = pool.get_manifest().parameters.revision;
            let ids = pool.list_unfiled_sites(nexbridge_node::read_clock());
            Ok(ids.map(|ids| crate::view::UnfiledSites { revision, ids }))
        });
        query.await.ok()?
    }

    /// Runs `job` on the pool's thread.
    pub(super) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Pool<DiskStore>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let permit = self.job_permits.clone().acquire_owned().await;
        let (sender, receiver) = oneshot::channel();
        // A job that fails, or that a stopped pool discards, drops `sender`.
        let _ = self.inputs.send(Input::Job(Box::new(move |pool| {
            let _permit = permit;
            job(pool).map(|result| drop(sender.send(result)))
        })));
        receiver
            .await
            .map_err(|_| Refusal::new(RefusalCode::Unavailable, self.get_status().description))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_pool_is_withdrawn_until_its_next_step() {
        let shared = Arc::new(Shared {
            status: Mutex::new(Err(String::new())),
            archive_error: Mutex::default(),
            last_current_time: 0.into(),
            last_step_time: 0.into(),
            queued_length: 0.into(),
        });
        let (inputs, input_receiver) = mpsc::channel();
        let (links, _link_inputs) = create_link_channel().unwrap();
        let mut service = PoolService {
            shared: shared.clone(),
            inputs: InputQueue::new(shared.clone(), inputs),
            links,
            outputs: mpsc::channel().1,
            routed_sites: BTreeSet::from([NodeId(3)]),
            withdrawn_sites: BTreeSet::new(),
            is_blocked: false,
        };
        assert!(service.poll_output(Instant(0) + STEP_TIMEOUT).is_none());
        let now = Instant(0) + 2 * STEP_TIMEOUT;
        let outputs = Vec::from_iter(std::iter::from_fn(|| service.poll_output(now)));
        assert_eq!(
            format!("{outputs:?}"),
            format!("{:?}", [build_withdrawal(NodeId(3))])
        );
        shared.last_step_time.store(now.0, Ordering::Relaxed);
        assert!(service.poll_output(now).is_none());
        assert!(matches!(
            input_receiver.try_recv(),
            Ok(Input::Event(_, event)) if matches!(*event, ServiceEvent::LinkUp { peer: NodeId(3), .. })
        ));
    }
}
