//! Keeps at the entry sites what a rebuild needs, and takes it back from them.

use super::Pool;
use crate::gateway::attendance::AttendanceReport;
use crate::gateway::certificates::Certifier;
use crate::gateway::command::Item;
use crate::gateway::exclusion_list::ExclusionReplica;
use crate::gateway::links::PeerMessage;
use crate::gateway::receipt_replicas::is_replica_needed;
use crate::gateway::requests::{restore_exclusion_list, restore_receipt};
use crate::gateway::store::Disk;

use crate::transport::message::Message;
use crate::transport::routes::UNREACHABLE;
use crate::transport::{LogReplica, LogReplicaKey};
use crate::{decode, encode};
use ed25519_dalek::Signer;
use nexbridge_types::signed::Signable;
use nexbridge_types::{Instant, NodeId, Signed};
use std::io;

impl<D: Disk> Pool<D> {
    pub(super) fn replicate_prices(&mut self) -> io::Result<()> {
        if self.can_apply_entry() {
            return Ok(());
        }
        let fleet_id = self.manifest.parameters.fleet_id;
        let replicas = &mut self.price_replicas;
        let renewed =
            replicas.renew_replica(&self.book, &self.store, fleet_id, &self.signing_key)?;
        if let Some(message) = renewed {
            self.links.send_to_sites(&message);
        }
        Ok(())
    }

    pub(super) fn replicate_receipts(&mut self, is_repeat_due: bool) -> io::Result<()> {
        let Some(cursor) = self.book.progress.cursor.filter(|_| self.is_caught_up()) else {
            return Ok(());
        };
        let (replicas, links) = (&mut self.receipt_replicas, &mut self.links);
        if is_repeat_due {
            replicas.set_open_period(self.book.find_open_period(&self.store)?);
        }
        let mut certifier = Certifier::new(&self.store, &self.manifest.parameters);
        for (&peer, inventory) in &mut self.entry_sites.inventories {
            if links.blocked_sites.contains(&peer) {
                continue;
            }
            let is_needed = |key, sequence| {
                is_replica_needed(&self.store, &self.book, &self.manifest, key, sequence)
            };
            if is_repeat_due {
                replicas.renew_budget(peer, cursor.period);
                replicas.request_replicas(links, (peer, inventory), is_needed)?;
            }
            replicas.send_replicas(&mut certifier, links, is_needed, (peer, inventory))?;
            let subjects = certifier.incomplete_subjects.drain(..);
            // The other gateways' signatures are normally on their way.
            (links.requested_subjects).extend(subjects.filter(|_| is_repeat_due));
        }
        Ok(())
    }

    /// Call it after applying entries, before anything that follows from them is sent.
    pub(super) fn apply_exclusions(&mut self) {
        let blocked_sites = self.book.exclusions.blocked_sites.keys().copied().collect();
        let previous = std::mem::replace(&mut self.links.blocked_sites, blocked_sites);
        let changed_sites = &previous ^ &self.links.blocked_sites;
        for peer in Vec::from_iter(self.links.iterate_sites()) {
            if changed_sites.contains(&peer) {
                self.greet_site(peer);
            }
        }
        if self.is_caught_up()
            && self.published_exclusion_sequence < self.book.exclusions.list.sequence
        {
            self.published_exclusion_sequence = self.book.exclusions.list.sequence;
            self.links
                .send_to_sites(&Message::Replica(self.build_exclusion_replica()));
        }
    }

    fn build_exclusion_replica(&self) -> LogReplica {
        let value = ExclusionReplica {
            fleet_id: self.manifest.parameters.fleet_id,
            list: self.book.exclusions.list.clone(),
        };
        let signature = self.signing_key.sign(&value.to_signed_bytes());
        LogReplica {
            key: LogReplicaKey::Exclusions,
            sequence: value.list.sequence,
            body: encode(&Signed { value, signature }),
        }
    }

    /// Tells a site what it may have missed while it was not connected, or blocked.
    pub(super) fn greet_site(&mut self, peer: NodeId) {
        let mut messages = vec![
            Message::EvidenceRequest,
            Message::Distance(self.announced_distance),
        ];
        if self.links.blocked_sites.contains(&peer) {
            messages.push(Message::Distance(UNREACHABLE));
        }
        messages.extend(
            (self.published_exclusion_sequence > 0)
                .then(|| Message::Replica(self.build_exclusion_replica())),
        );
        messages.extend(self.newest_header.clone().map(Message::Header));
        messages.extend(self.price_replicas.build_message());
        for message in &messages {
            self.links.send_to_site(peer, message);
        }
    }

    pub(super) fn report_attendance(&mut self, now: Instant) {
        let exclusions = &self.book.exclusions;
        let sequence = exclusions.list.sequence;
        let is_stored = self
            .entry_sites
            .inventories
            .iter()
            .any(|(site, inventory)| {
                inventory.get(&LogReplicaKey::Exclusions) >= Some(&sequence)
                    && self.attendance.is_witnessed(exclusions, *site)
            });
        let report = AttendanceReport {
            connected_sites: self.links.iterate_sites().collect(),
            stored_sequence: if is_stored { sequence } else { 0 },
        };
        for &site in &report.connected_sites {
            if !is_stored
                && exclusions.blocked_sites.contains_key(&site)
                && !exclusions.list.sites.contains_key(&site)
            {
                let request = Message::WitnessRequest(self.build_exclusion_replica());
                self.links.send_to_site(site, &request);
            }
        }
        (self.links).send_to_gateways(&PeerMessage::Attendance(report.clone()));
        let own_id = NodeId::from_gateway_index(self.own_index);
        self.attendance.insert_report(now, own_id, report);
    }

    pub(super) fn handle_returned_replica(
        &mut self,
        now: Instant,
        replica: &LogReplica,
    ) -> io::Result<()> {
        match replica.key {
            LogReplicaKey::Prices => (self.price_replicas).handle_returned_replica(
                &self.book,
                &self.store,
                &self.manifest,
                replica,
            )?,
            LogReplicaKey::Exclusions => {
                restore_exclusion_list(&mut self.split_requests(now).1, replica);
            }
            LogReplicaKey::Receipt(..) => {
                if let Some(receipt) = decode(&replica.body) {
                    restore_receipt(&mut self.split_requests(now).1, receipt)?;
                }
            }
        }
        Ok(())
    }

    /// A site that the authority has removed returns nothing.
    pub(super) fn update_awaited_sites(&mut self, now: Instant) -> io::Result<()> {
        self.are_awaited_sites_stale = !self.has_recently_applied_commits(now);
        self.awaited_sites = self
            .book
            .list_awaited_sites(&self.store, &self.entry_sites.ids)?;
        if let Some(leader) = &mut self.leader {
            for &site in &self.awaited_sites {
                if self.manifest.find_member(site).is_none() {
                    leader.push_item(Item::Report(site, None));
                }
            }
        }
        Ok(())
    }
}
