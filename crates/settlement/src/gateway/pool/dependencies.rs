//! Delays another gateway's message until the bundles or the snapshot that it names are on the disk.
//!
//! So a gateway confirms an entry only with its receipts' bodies, and a committed receipt is on a majority. To the
//! log, such a message is merely late or lost.

use super::Pool;
use crate::gateway::command::{Command, list_item_bundles};
use crate::gateway::links::PeerMessage;
use crate::gateway::store::{Disk, SnapshotFiles};
use crate::gateway::transfers::Dependency;
use nexbridge_log::Payload;
use nexbridge_types::{GatewaySet, Instant};
use std::io;
use std::time::Duration;

/// A recent bundle is normally on its way from a third gateway, which may have had to repeat a datagram.
const BUNDLE_DELAY: Duration = Duration::from_millis(300);

/// The credits of the log and of the forwarded items bound the number of these.
pub(super) struct DelayedMessage {
    message: PeerMessage,
    length: usize,
    dependencies: Vec<Dependency>,
    has_failed: bool,
}

impl<D: Disk> Pool<D> {
    /// Returns `None` for a message that need not keep its order among the delayed ones.
    fn list_dependencies(&self, message: &PeerMessage) -> io::Result<Option<Vec<Dependency>>> {
        let payloads = match message {
            PeerMessage::Items(items) => {
                return Ok(Some(
                    list_item_bundles(items)
                        .into_iter()
                        .map(Dependency::Bundle)
                        .collect(),
                ));
            }
            PeerMessage::Log(message) => message.list_payloads(),
            _ => Vec::new(),
        };
        let mut dependencies = Vec::new();
        for &payload in &payloads {
            match payload {
                Payload::Command(command) => dependencies.extend(
                    Command::list_bundles(command)
                        .into_iter()
                        .map(Dependency::Bundle),
                ),
                Payload::Snapshot(index, content) if index > self.store.get_snapshot_index() => {
                    let files = SnapshotFiles::decode(content)?;
                    dependencies.extend([files.state, files.newest_segment].map(Dependency::File));
                }
                Payload::Snapshot(..) => {}
            }
        }
        Ok((!payloads.is_empty()).then_some(dependencies))
    }

    pub(super) fn receive_gateway_message(
        &mut self,
        now: Instant,
        peer: u8,
        message: PeerMessage,
        length: usize,
    ) -> io::Result<()> {
        let Some(dependencies) = self.list_dependencies(&message)? else {
            return self.handle_gateway_message(now, peer, message, length);
        };
        let delay = if self.is_log_running(now) {
            BUNDLE_DELAY
        } else {
            Duration::ZERO
        };
        for &dependency in &dependencies {
            if !dependency.is_stored(&self.store) {
                self.transfers.request_dependency(dependency, now + delay);
            }
        }
        self.delayed_messages
            .entry(peer)
            .or_default()
            .push_back(DelayedMessage {
                message,
                length,
                dependencies,
                has_failed: false,
            });
        self.release_messages(now, peer)
    }

    fn release_messages(&mut self, now: Instant, peer: u8) -> io::Result<()> {
        while let Some(queue) = self.delayed_messages.get_mut(&peer)
            && let Some(delayed) = queue.front()
        {
            // It is checked at the last moment, because the garbage collection may have taken one since its arrival.
            let mut dependencies = delayed.dependencies.iter();
            let absent = dependencies.find(|dependency| !dependency.is_stored(&self.store));
            let absent = absent.copied();
            if let Some(dependency) = absent.filter(|_| !delayed.has_failed) {
                self.transfers.request_dependency(dependency, now);
                break;
            }
            let DelayedMessage {
                message, length, ..
            } = queue.pop_front().expect("it has a front");
            match message {
                message if absent.is_none() => {
                    self.handle_gateway_message(now, peer, message, length)?
                }
                PeerMessage::Log(message) => self.replica.discard_message(now, peer, message),
                // The sites repeat those receipts.
                _ => self
                    .links
                    .send_to_gateway(peer, &PeerMessage::ItemsReceived(length)),
            }
        }
        Ok(())
    }

    /// Returns whether a further call would do more at once.
    pub(super) fn continue_transfers(&mut self, now: Instant) -> io::Result<bool> {
        let peers = GatewaySet(self.manifest.parameters.gateways.0 & !(1 << self.own_index));
        let has_more_work =
            (self.transfers).run_step(now, &mut self.store, &mut self.links, peers)?;
        let failures = std::mem::take(&mut self.transfers.failures);
        if !failures.is_empty() {
            for delayed in self.delayed_messages.values_mut().flatten() {
                delayed.has_failed |= delayed
                    .dependencies
                    .iter()
                    .any(|other| failures.contains(other));
            }
        }
        for peer in peers.iterate_indexes() {
            self.release_messages(now, peer)?;
        }
        Ok(has_more_work)
    }
}
