//! A site without a meter or a clearing. It signs receipts of the real size, and files them with the production [`Uplink`].

use crate::report::Save;
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::transport::{Event, Uplink, build_distance_announcement};
use nexbridge_settlement::{
    Acknowledgement, Amount, ClearingTimes, Commitment, FleetId, Header, Interval, LinkCommitment,
    MAX_RECEIPT_INTERVAL_COUNT, Opening, Receipt, SealedStatement,
};
use nexbridge_types::{
    Instant, Member, NodeId, NodeManifest, SecretKey, ServiceEvent, ServiceOutput, Signed,
};
use rand::Rng;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

/// A large fleet's processes start within about this time.
const START_WINDOW: Duration = Duration::from_secs(10);
/// In bytes, as in the ledgers of real sites.
const STATEMENT_BASE_LENGTH: usize = 280;
const STATEMENT_LENGTH_PER_LINK: usize = 40;

/// Every record has it, so all links can match. The gateways' work does not depend on its value.
static COMMITMENT: LazyLock<Commitment> =
    LazyLock::new(|| Opening::new(Amount::ZERO, &[1; 16]).compute_commitment());

pub struct VirtualSite {
    id: NodeId,
    fleet_id: FleetId,
    secret: SecretKey,
    peers: Vec<NodeId>,
    uplink: Uplink,
    /// From a header to the receipt of its clearing.
    filing_window: Range<Duration>,
    /// See [`Self::skip_clearings`].
    skips_clearings: bool,
    acknowledgement: Option<Acknowledgement>,
    newest_interval: Option<Interval>,
    /// When the next receipt is due, and whether it follows a clearing.
    filing: Option<(Instant, bool)>,
    is_pending: bool,
    /// Since the last acknowledgement.
    request_count: u32,
}

impl VirtualSite {
    pub fn new(manifest: &NodeManifest, secret: SecretKey, entry_site: &Member) -> Self {
        let mut uplink_manifest = NodeManifest {
            neighbors: vec![entry_site.clone()],
            ..manifest.clone()
        };
        uplink_manifest.parameters.inlets = Default::default();
        let mut uplink = Uplink::new(&uplink_manifest, rand::random());
        let (now, peer) = (Instant::default(), entry_site.id);
        let link_up = ServiceEvent::LinkUp {
            peer,
            is_new_session: true,
        };
        uplink.handle_event(now, &link_up);
        if let ServiceOutput::SendReliable { payload, .. } = build_distance_announcement(peer, 1) {
            uplink.handle_event(now, &ServiceEvent::Message { peer, payload });
        }
        // Discards the site's own announcement.
        while uplink.poll_output(now).is_some() {}
        let neighbor_ids = manifest.neighbors.iter().map(|neighbor| neighbor.id);
        Self {
            id: manifest.member.id,
            fleet_id: manifest.parameters.fleet_id,
            secret,
            peers: neighbor_ids.filter(|id| !id.is_gateway()).collect(),
            uplink,
            filing_window: ClearingTimes::new(&manifest.parameters).get_filing_window(),
            skips_clearings: false,
            acknowledgement: None,
            newest_interval: None,
            filing: None,
            is_pending: false,
            request_count: 0,
        }
    }

    /// Makes the site file at once, and one receipt with links for each interval even if it is late.
    pub fn skip_clearings(&mut self) {
        self.skips_clearings = true;
        self.filing_window = Duration::ZERO..Duration::from_millis(500);
    }

    /// Schedules the opening receipt.
    pub fn start(&mut self, now: Instant) {
        let delay = rand::rng().random_range(Duration::ZERO..START_WINDOW);
        self.filing = Some((now + delay, false));
    }

    pub fn handle_header(&mut self, now: Instant, header: &Header) {
        self.newest_interval = Some(header.interval);
        // A site with a pending receipt misses the clearing.
        if !self.is_pending && self.filing.is_none() {
            let delay = rand::rng().random_range(self.filing_window.clone());
            self.filing = Some((now + delay, true));
            self.uplink.set_filing_end(now + self.filing_window.end);
        }
    }

    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.uplink.handle_event(now, event);
    }

    /// Files a receipt that is due, and returns one that is acknowledged.
    pub fn advance(&mut self, now: Instant) -> Option<Save> {
        let mut save = None;
        while let Some(event) = self.uplink.poll_event() {
            if let Event::Acknowledged { receipt, .. } = event {
                let acknowledgement = receipt.acknowledgement.value;
                save = Some(Save {
                    time: read_wall_clock(None),
                    intervals: receipt.receipt.value.intervals,
                    peer_count: self.peers.len() as u32,
                    matched_count: acknowledgement.matched_links.count_ones(),
                    request_count: std::mem::take(&mut self.request_count),
                });
                self.acknowledgement = Some(acknowledgement);
                self.is_pending = false;
                if self.newest_interval >= Some(acknowledgement.next_interval) {
                    self.filing = Some((now, self.skips_clearings));
                }
            }
        }
        if let Some((_, has_links)) = self.filing.take_if(|(time, _)| now >= *time) {
            let receipt = Signed::new(self.build_receipt(has_links), &self.secret);
            self.uplink.submit_receipt(now, receipt);
            self.is_pending = true;
        }
        save
    }

    fn build_receipt(&self, has_links: bool) -> Receipt {
        let (sequence, intervals) = match self.acknowledgement.zip(self.newest_interval) {
            Some((last, newest)) => {
                let max_count = if self.skips_clearings {
                    1
                } else {
                    MAX_RECEIPT_INTERVAL_COUNT
                };
                let end = (newest + 1).min(last.next_interval + max_count);
                (last.sequence + 1, last.next_interval..end)
            }
            None => (0, 0..0),
        };
        let peers = self.peers.iter().filter(|_| has_links);
        let links = Vec::from_iter(peers.map(|&peer| LinkCommitment {
            peer,
            commitment: *COMMITMENT,
        }));
        let statement_length = STATEMENT_BASE_LENGTH + STATEMENT_LENGTH_PER_LINK * links.len();
        let mut ciphertext = vec![0; statement_length];
        rand::rng().fill(&mut ciphertext[..]);
        Receipt {
            fleet_id: self.fleet_id,
            site: self.id,
            sequence,
            intervals,
            links,
            residual: *COMMITMENT,
            statement: SealedStatement {
                salt: rand::random(),
                ciphertext,
            },
            is_final: false,
            period_opening: None,
        }
    }

    /// Returns the next request for the entry site.
    pub fn poll_payload(&mut self, now: Instant) -> Option<Vec<u8>> {
        let ServiceOutput::SendReliable { payload, .. } = self.uplink.poll_output(now)? else {
            unreachable!("a site without other neighbors sends only requests");
        };
        self.request_count += 1;
        Some(payload)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let filing_time = self.filing.map(|(time, _)| time);
        (filing_time.into_iter().chain(self.uplink.poll_timeout())).min()
    }
}
