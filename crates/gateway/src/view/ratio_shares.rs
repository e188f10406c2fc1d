//! The share of the time for which the mean and the offer curves have come from ratio consensus.

use nexbridge_api::RatioConsensusStatus;
use nexbridge_types::service::TotalsSource;
use nexbridge_types::{Instant, RoundReport};
use std::collections::VecDeque;
use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(600);
/// The window moves in steps of this length.
const BUCKET_LENGTH: Duration = Duration::from_secs(10);
/// A result stands for at most this time, so that a gateway's outage has no weight.
const MAX_RESULT_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
struct Bucket {
    started_at: Instant,
    seconds: f64,
    ratio_curve_seconds: f64,
    site_seconds: f64,
    ratio_mean_site_seconds: f64,
}

#[derive(Default)]
pub(super) struct RatioShares {
    /// Oldest first.
    buckets: VecDeque<Bucket>,
    newest: Option<(Instant, RoundReport)>,
}

impl RatioShares {
    /// Takes each newly leased result.
    pub fn handle_result(&mut self, now: Instant, report: RoundReport) {
        let Some((started_at, previous)) = self.newest.replace((now, report)) else {
            return;
        };
        if (self.buckets.back()).is_none_or(|bucket| now - bucket.started_at >= BUCKET_LENGTH) {
            self.buckets
                .retain(|bucket| now - bucket.started_at < WINDOW);
            self.buckets.push_back(Bucket {
                started_at: now,
                ..Bucket::default()
            });
        }
        let bucket = self.buckets.back_mut().expect("the newest bucket exists");
        let seconds = (now - started_at).min(MAX_RESULT_DURATION).as_secs_f64();
        let ratio_site_count = previous.ratio_mean_site_count.min(previous.site_count);
        bucket.seconds += seconds;
        bucket.ratio_curve_seconds +=
            seconds * f64::from(previous.curve_source == TotalsSource::Ratio);
        bucket.site_seconds += seconds * f64::from(previous.site_count);
        bucket.ratio_mean_site_seconds += seconds * f64::from(ratio_site_count);
    }

    pub fn build_status(&self, now: Instant) -> RatioConsensusStatus {
        let sum_field = |get_field: fn(&Bucket) -> f64| -> f64 {
            let recent = (self.buckets.iter()).filter(|bucket| now - bucket.started_at < WINDOW);
            recent.map(get_field).sum()
        };
        let compute_share =
            |part: f64, whole: f64| (whole > 0.0).then(|| (1e3 * part / whole).round() / 1e3);
        RatioConsensusStatus {
            is_curve_from_ratio: (self.newest)
                .map(|(_, report)| report.curve_source == TotalsSource::Ratio),
            curve_share: compute_share(
                sum_field(|bucket| bucket.ratio_curve_seconds),
                sum_field(|bucket| bucket.seconds),
            ),
            mean_share: compute_share(
                sum_field(|bucket| bucket.ratio_mean_site_seconds),
                sum_field(|bucket| bucket.site_seconds),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_results(shares: &mut RatioShares, times_s: impl Iterator<Item = u64>, is_ratio: bool) {
        for time_s in times_s {
            let report = RoundReport {
                site_count: 4,
                ratio_mean_site_count: if is_ratio { 4 } else { 2 },
                curve_source: if is_ratio {
                    TotalsSource::Ratio
                } else {
                    TotalsSource::Gather
                },
                ..RoundReport::default()
            };
            shares.handle_result(Instant(time_s * 1_000_000), report);
        }
    }

    #[test]
    fn shares_are_weighted_by_time_and_cover_the_last_ten_minutes() {
        let mut shares = RatioShares::default();
        assert_eq!(
            shares.build_status(Instant(0)),
            RatioConsensusStatus::default()
        );
        add_results(&mut shares, 0..100, false);
        add_results(&mut shares, (100..=400).step_by(2), true);
        let expected = RatioConsensusStatus {
            is_curve_from_ratio: Some(true),
            curve_share: Some(0.75),
            mean_share: Some(0.875),
        };
        assert_eq!(shares.build_status(Instant(400_000_000)), expected);
        assert_eq!(
            shares.build_status(Instant(710_000_000)).curve_share,
            Some(1.0)
        );
        assert_eq!(shares.build_status(Instant(1_001_000_000)).mean_share, None);
    }
}
