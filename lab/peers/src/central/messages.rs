//! The MQTT payloads, and the clock that numbers the rounds.

use nexbridge_dispatch::LANE_COUNT;
use nexbridge_types::{Instant, Power};
use serde::{Deserialize, Serialize};

pub const REPORT_TOPIC: &str = "report";
/// A command uses the reports of this many rounds ago, each of which has had at least 1 s to arrive.
const REPORT_AGE_ROUNDS: u64 = 2;

/// A site's offer curve, stored energy and metered power, sent once per round of 1 s.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SiteReport {
    pub site_index: usize,
    pub round: u64,
    pub lanes: [i32; LANE_COUNT],
}

/// The setpoint, and the sum of the reports of `round`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FleetCommand {
    /// `None` before the first setpoint.
    pub setpoint: Option<Power>,
    pub round: u64,
    pub lanes: [i32; LANE_COUNT],
}

impl FleetCommand {
    /// `histories` has one entry per site.
    pub fn new(setpoint: Option<Power>, current_round: u64, histories: &[ReportHistory]) -> Self {
        let round = current_round.saturating_sub(REPORT_AGE_ROUNDS);
        let mut lanes = [0_i32; LANE_COUNT];
        for report in (histories.iter()).filter_map(|history| history.find_report(round)) {
            for (sum, lane) in lanes.iter_mut().zip(report.lanes) {
                *sum = sum.wrapping_add(lane);
            }
        }
        Self {
            setpoint,
            round,
            lanes,
        }
    }
}

/// The newest reports of one site, oldest first.
#[derive(Clone, Default)]
pub struct ReportHistory(std::collections::VecDeque<SiteReport>);

impl ReportHistory {
    const MAX_LENGTH: usize = 8;

    pub fn push_report(&mut self, report: SiteReport) {
        if self.0.len() == Self::MAX_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back(report);
    }

    pub fn find_report(&self, round: u64) -> Option<&SiteReport> {
        self.0.iter().rfind(|report| report.round == round)
    }
}

/// The dispatcher and the sites share it, as they would through NTP.
#[derive(Clone, Copy)]
pub struct Clock(pub tokio::time::Instant);

impl Clock {
    pub fn get_time(self) -> Instant {
        Instant(self.0.elapsed().as_micros() as u64)
    }

    pub fn get_round(self) -> u64 {
        self.0.elapsed().as_secs()
    }

    pub async fn sleep_until(self, time: Instant) {
        tokio::time::sleep_until(self.0 + (time - Instant(0))).await;
    }
}
