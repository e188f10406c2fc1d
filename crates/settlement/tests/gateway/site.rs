//! A site that files a receipt for every header, with commitments that its neighbors can predict.

use nexbridge_settlement::transport::{Event, LogReplica, LogReplicaKey, Uplink};
use nexbridge_settlement::*;
use nexbridge_types::{Instant, NodeId, NodeManifest, SecretKey, Signed};
use std::collections::BTreeMap;

pub struct Site {
    pub manifest: NodeManifest,
    pub secret: SecretKey,
    pub uplink: Uplink,
    pub headers: BTreeMap<Interval, Certified<Header>>,
    pub saved: BTreeMap<Sequence, AcknowledgedReceipt>,
    pub pending: Option<Signed<Receipt>>,
    /// Changes the site's commitments, so that its links do not match.
    pub salt: i64,
    /// The site does not answer when a rebuilt log asks for this receipt.
    pub withheld_sequence: Option<Sequence>,
    pub is_retiring: bool,
    requested_interval: Option<Interval>,
    pub log_replicas: BTreeMap<LogReplicaKey, LogReplica>,
}

fn build_commitment(energy_mwh: i64) -> Commitment {
    Opening::new(
        Amount {
            energy_mwh,
            money_picos: 0,
        },
        &[0; 16],
    )
    .compute_commitment()
}

impl Site {
    pub fn new(now: Instant, manifest: NodeManifest, secret: SecretKey, seed: [u8; 32]) -> Self {
        let mut uplink = Uplink::new(&manifest, seed);
        uplink.set_history(now, None, &[]);
        Self {
            manifest,
            secret,
            uplink,
            headers: BTreeMap::new(),
            saved: BTreeMap::new(),
            pending: None,
            salt: 0,
            withheld_sequence: None,
            is_retiring: false,
            requested_interval: None,
            log_replicas: BTreeMap::new(),
        }
    }

    pub fn restart(&mut self, now: Instant, manifest: NodeManifest, seed: [u8; 32]) {
        self.uplink = Uplink::new(&manifest, seed);
        self.manifest = manifest;
        self.requested_interval = None;
        self.uplink
            .load_replicas(self.log_replicas.values().cloned().collect());
        let last_saved = self.saved.values().last();
        (self.uplink).load_acknowledgement(last_saved.map(|saved| saved.acknowledgement.clone()));
        self.report_history(now);
        if let Some(receipt) = self.pending.clone() {
            self.uplink.submit_receipt(now, receipt);
        }
    }

    fn report_history(&mut self, now: Instant) {
        let headers = Vec::from_iter(self.headers.values().rev().take(2).rev().cloned());
        self.uplink
            .set_history(now, self.saved.keys().last().copied(), &headers);
    }

    fn request_history(&mut self, now: Instant) {
        let sequences = 0..self.get_last().map_or(0, |last| last.sequence);
        let missing = sequences.filter(|sequence| !self.saved.contains_key(sequence));
        let gaps = missing.rev().map(|sequence| sequence..sequence + 1);
        self.uplink.request_history(now, gaps.collect());
    }

    pub fn get_last(&self) -> Option<&Acknowledgement> {
        self.saved
            .values()
            .last()
            .map(|saved| &saved.acknowledgement.value)
    }

    /// Returns the newly acknowledged receipts.
    pub fn run_step(&mut self, now: Instant) -> Vec<AcknowledgedReceipt> {
        for replica in self.uplink.take_unstored_replicas() {
            if replica.is_deletion() {
                self.log_replicas.remove(&replica.key);
            } else {
                self.log_replicas.insert(replica.key, replica);
            }
        }
        self.uplink.handle_stored_replicas();
        let mut acknowledged = Vec::new();
        while let Some(event) = self.uplink.poll_event() {
            match event {
                Event::Header(header) => {
                    let previous = self.headers.insert(header.value.interval, header.clone());
                    assert!(
                        previous.is_none_or(|previous| previous.value == header.value),
                        "a header has changed"
                    );
                }
                Event::Acknowledged { mut receipt, .. } => {
                    let Receipt {
                        sequence,
                        ref intervals,
                        ..
                    } = receipt.receipt.value;
                    if receipt.headers.is_empty() {
                        receipt.headers = intervals
                            .clone()
                            .map(|interval| self.headers[&interval].clone())
                            .collect();
                    }
                    self.pending
                        .take_if(|pending| pending.value.sequence <= sequence);
                    self.saved.insert(sequence, *receipt.clone());
                    self.report_history(now);
                    self.request_history(now);
                    acknowledged.push(*receipt);
                }
                Event::History(receipts) => {
                    for receipt in receipts {
                        (self.saved).insert(receipt.receipt.value.sequence, receipt.clone());
                        self.request_history(now);
                        acknowledged.push(receipt);
                    }
                }

                Event::LoadAcknowledgement(sequence)
                    if Some(sequence) == self.withheld_sequence => {}
                Event::LoadAcknowledgement(sequence) => match self.saved.get(&sequence) {
                    Some(saved) => self.uplink.restore_acknowledgement(now, saved.clone()),
                    None => self.uplink.skip_acknowledgement(now, sequence),
                },
                Event::NoReceipt => {}
            }
        }
        if self.pending.is_none()
            && let Some(receipt) = self.build_receipt(now)
        {
            self.uplink.submit_receipt(
                now,
                self.pending
                    .insert(Signed::new(receipt, &self.secret))
                    .clone(),
            );
        }
        acknowledged
    }

    fn build_receipt(&mut self, now: Instant) -> Option<Receipt> {
        let site = self.manifest.member.id;
        let (sequence, intervals) = match self.get_last() {
            None => (0, 0..0),
            Some(last) => (
                last.sequence + 1,
                last.next_interval..last.next_interval + 1,
            ),
        };
        if sequence > 0 && !self.headers.contains_key(&intervals.start) {
            if self.uplink.get_newest_interval() > Some(intervals.start)
                && self.requested_interval.replace(intervals.start) != Some(intervals.start)
            {
                self.uplink.request_headers(now, intervals.start);
            }
            return None;
        }
        let peers = self
            .manifest
            .neighbors
            .iter()
            .map(|member| member.id)
            .filter(|id| !id.is_gateway() && sequence > 0);
        let build_link = |peer: NodeId| LinkCommitment {
            peer,
            commitment: build_commitment(i64::from(site.0 * peer.0 + intervals.start) + self.salt),
        };
        Some(Receipt {
            fleet_id: self.manifest.parameters.fleet_id,
            site,
            sequence,
            links: peers.map(build_link).collect(),
            intervals,
            residual: build_commitment(self.salt + i64::from(sequence)),
            statement: SealedStatement {
                salt: [0; 16],
                ciphertext: vec![0; 300],
            },
            is_final: self.is_retiring,
            period_opening: None,
        })
    }
}
