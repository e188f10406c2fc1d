//! What the gateways' recent replies say about the mesh time, the ranks and the gateways. It has no I/O.

use nexbridge_api::Ticket;
use nexbridge_types::{GatewaySet, Instant, MeshTime};
use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

/// Covers three renewals of a hold, each of which brings new reports.
const MAX_REPORT_AGE: Duration = Duration::from_secs(10);

/// A gateway issued `ticket` at some time between `sent_at` and `received_at`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ClockSample {
    pub ticket: Ticket,
    pub sent_at: Instant,
    pub received_at: Instant,
}

impl ClockSample {
    pub fn new(ticket: Ticket, exchange: &Range<Instant>) -> Self {
        Self {
            ticket,
            sent_at: exchange.start,
            received_at: exchange.end,
        }
    }

    /// The largest error of `compute_min_rank`.
    pub fn get_uncertainty(self) -> Duration {
        self.received_at - self.sent_at
    }

    pub fn get_time(self) -> MeshTime {
        MeshTime(self.ticket.mesh_time_ms)
    }

    pub fn is_in_era(self, rank: u64) -> bool {
        MeshTime::from_rank(rank).get_era() == self.get_time().get_era()
    }

    /// The mesh time at `time`, which may precede the sample, is at least this many microseconds.
    pub fn compute_min_rank(self, time: Instant) -> u64 {
        (self.get_time().to_rank()).saturating_add_signed(time.0 as i64 - self.received_at.0 as i64)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct GatewayReport {
    pub clock: ClockSample,
    pub holds_command: bool,
    /// The revision and the gateways of its manifest, if the reply has them.
    pub manifest: Option<(u64, GatewaySet)>,
}

pub(super) struct GatewayReports {
    /// The newest of each gateway.
    reports: Vec<Option<GatewayReport>>,
    /// Of the newest manifest among the gateways that answer.
    pub manifest_gateways: GatewaySet,
}

impl GatewayReports {
    pub fn new(gateway_count: usize, manifest_gateways: GatewaySet) -> Self {
        Self {
            reports: vec![None; gateway_count],
            manifest_gateways,
        }
    }

    fn iterate_recent(&self, now: Instant) -> impl Iterator<Item = &GatewayReport> {
        (self.reports.iter().flatten())
            .filter(move |report| now - report.clock.sent_at <= MAX_REPORT_AGE)
    }

    pub fn insert_report(&mut self, gateway_index: usize, mut report: GatewayReport) {
        let previous = self.reports[gateway_index];
        report.manifest = (report.manifest).or(previous.and_then(|report| report.manifest));
        self.reports[gateway_index] = Some(report);
        let newest_manifest = (self.iterate_recent(report.clock.received_at))
            .filter_map(|report| report.manifest)
            .max_by_key(|(revision, _)| *revision);
        if let Some((_, gateways)) = newest_manifest {
            self.manifest_gateways = gateways;
        }
    }

    /// A gateway that does not answer must not outvote one that does.
    pub fn handle_failure(&mut self, gateway_index: usize) {
        self.reports[gateway_index] = None;
    }

    /// Keeps only the report of `gateway_index`, whose clock has contradicted the estimate.
    pub fn discard_other_reports(&mut self, gateway_index: usize) {
        let report = self.reports[gateway_index];
        self.reports.fill(None);
        self.reports[gateway_index] = report;
    }

    /// Whether a gateway has recently reported the majority.
    pub fn has_majority(&self, now: Instant) -> bool {
        self.iterate_recent(now).any(|report| report.holds_command)
    }

    /// Returns the most precise recent sample of the majority, or else of the latest era.
    pub fn find_clock(&self, now: Instant) -> Option<ClockSample> {
        let report = self.iterate_recent(now).max_by_key(|report| {
            let era = report.clock.get_time().get_era();
            (
                report.holds_command,
                era,
                Reverse(report.clock.get_uncertainty()),
            )
        });
        Some(report?.clock)
    }

    /// Returns the highest rank below `limit` that a gateway has reported to a request from before `deadline`.
    pub fn find_highest_rank(&self, now: Instant, limit: u64, deadline: Instant) -> Option<u64> {
        let reports = (self.iterate_recent(now)).filter(|report| report.clock.sent_at < deadline);
        let ranks = reports.map(|report| report.clock.ticket.highest_rank);
        ranks.filter(|rank| *rank < limit).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mesh time equals the local clock, and the gateway reads it as the request is sent.
    fn build_report(sent_at_ms: u64, round_trip_ms: u64, holds_command: bool) -> GatewayReport {
        GatewayReport {
            clock: ClockSample {
                ticket: Ticket {
                    mesh_time_ms: sent_at_ms,
                    highest_rank: 0,
                },
                sent_at: Instant(sent_at_ms * 1000),
                received_at: Instant((sent_at_ms + round_trip_ms) * 1000),
            },
            holds_command,
            manifest: None,
        }
    }

    #[test]
    fn late_replies_and_minority_clocks_do_not_shift_the_estimate_and_samples_expire() {
        let mut reports = GatewayReports::new(4, GatewaySet(0b1111));
        let mut isolated = build_report(3_000, 0, false);
        isolated.clock.ticket.mesh_time_ms += 60_000;
        reports.insert_report(0, build_report(1_000, 2, true));
        reports.insert_report(1, build_report(1_000, 2_200, true));
        reports.insert_report(2, build_report(1_000, 2_200, true));
        reports.insert_report(3, isolated);
        let now = Instant(5_000_000);
        assert_eq!(
            reports.find_clock(now).unwrap().compute_min_rank(now),
            4_998_000
        );
        assert!(reports.find_clock(Instant(13_000_001)).is_none());
    }

    #[test]
    fn newest_manifest_among_the_answering_gateways_names_the_gateways() {
        let mut reports = GatewayReports::new(2, GatewaySet(0b1));
        let build_revision = |revision, mask| GatewayReport {
            manifest: Some((revision, GatewaySet(mask))),
            ..build_report(0, 0, true)
        };
        reports.insert_report(0, build_revision(3, 0b11111));
        reports.insert_report(1, build_revision(2, 0b111));
        assert_eq!(reports.manifest_gateways.0, 0b11111);
        reports.handle_failure(0);
        reports.insert_report(1, build_report(0, 0, true));
        assert_eq!(reports.manifest_gateways.0, 0b111);
    }
}
