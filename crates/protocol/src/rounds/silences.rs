//! The neighbors of all gateways that have fallen silent, by which an initiator detects and dates a loss.
//!
//! One gateway's neighbors miss a loss of 3% of 4,000 sites in one case of four, and those of three in one of eighty.

use super::bounded_queue::push_bounded;
use super::stalls::has_stalling_peer;
use crate::context::LinkActivity;
use crate::wire::silent_link::{MAX_SILENT_LINK_COUNT, SilenceReport, SilentLink};
use nexbridge_types::{Instant, NodeId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// No epoch that meets a fault takes this long and still finishes before the lost sites stop.
const MAX_SILENCE_AGE: Duration = Duration::from_secs(5);

/// A link to a site that has timed out. The fields are those of [`LinkActivity`].
#[derive(Clone, Copy)]
pub struct Silence {
    pub heard_until: Instant,
    pub unanswered_since: Instant,
    pub round_trip: Duration,
}

#[derive(Default)]
pub struct Silences {
    /// What each other gateway has reported in its newest datagram.
    reports: BTreeMap<NodeId, Report>,
    /// Those of this gateway's neighbors that have restarted since, oldest first.
    ended: VecDeque<Silence>,
    /// By neighbor, the timeout of its link, until that is up again.
    pending: BTreeMap<NodeId, Silence>,
    /// When the neighbor was last heard that has last fallen silent while no host stalled.
    pub suspect_heard_until: Option<Instant>,
}

struct Report {
    sent_at: Instant,
    silences: Vec<Silence>,
    has_stalling_peer: bool,
}

impl Silences {
    /// Takes a link of this gateway that has gone down.
    pub fn handle_link_down(&mut self, link: &LinkActivity) {
        // A gateway may have failed on its own, before the sites.
        if let Some(unanswered_since) = link.unanswered_since.filter(|_| !link.peer.is_gateway()) {
            let silence = Silence {
                heard_until: link.heard_until,
                unanswered_since,
                round_trip: link.round_trip,
            };
            self.pending.insert(link.peer, silence);
        }
    }

    /// A `peer` that has restarted was lost, which a total may yet show. Any other one was not.
    pub fn handle_link_up(&mut self, peer: NodeId, has_restarted: bool) {
        if let Some(silence) = self.pending.remove(&peer).filter(|_| has_restarted) {
            push_bounded(&mut self.ended, silence);
        }
    }

    fn iterate_own(&self) -> impl Iterator<Item = Silence> {
        self.pending.values().chain(&self.ended).copied()
    }

    pub(super) fn record_report(
        &mut self,
        gateway: NodeId,
        sent_at: Instant,
        report: &SilenceReport,
    ) {
        let links = report.links.iter().take(MAX_SILENT_LINK_COUNT);
        let silences = links.map(|link| Silence {
            heard_until: sent_at - Duration::from(link.heard_age),
            unanswered_since: sent_at - Duration::from(link.unanswered_age),
            round_trip: link.round_trip.into(),
        });
        let report = Report {
            sent_at,
            silences: silences.collect(),
            has_stalling_peer: report.has_stalling_peer,
        };
        self.reports.insert(gateway, report);
    }

    pub(super) fn list_all(&self) -> Vec<Silence> {
        let reported = self.reports.values().flat_map(|report| &report.silences);
        self.iterate_own().chain(reported.copied()).collect()
    }

    /// Whether a neighbor of any gateway has stalled recently. `links` are this node's.
    pub(super) fn has_recent_stall(&self, now: Instant, links: &[LinkActivity]) -> bool {
        has_stalling_peer(links)
            || (self.reports.values())
                .any(|report| report.has_stalling_peer && now - report.sent_at < MAX_SILENCE_AGE)
    }

    /// Returns the report on this gateway's `links`, for a datagram that is sent `now`.
    pub fn build_report(
        &self,
        now: Instant,
        links: &[LinkActivity],
        has_loss_bursts: bool,
    ) -> SilenceReport {
        // Under bursts of loss, the silence of a link shows nothing about its peer.
        let recent = self
            .iterate_own()
            .filter(|silence| !has_loss_bursts && now - silence.heard_until < MAX_SILENCE_AGE);
        let mut silences = Vec::from_iter(recent);
        silences.sort_by_key(|silence| Reverse(silence.heard_until));
        let newest = silences.into_iter().take(MAX_SILENT_LINK_COUNT);
        SilenceReport {
            links: Vec::from_iter(newest.map(|silence| SilentLink {
                heard_age: (now - silence.heard_until).into(),
                unanswered_age: (now - silence.unanswered_since).into(),
                round_trip: silence.round_trip.into(),
            })),
            suspect_heard_age: (self.suspect_heard_until.map(|time| now - time))
                .filter(|age| *age < MAX_SILENCE_AGE)
                .map(Into::into),
            has_stalling_peer: has_stalling_peer(links),
        }
    }
}
