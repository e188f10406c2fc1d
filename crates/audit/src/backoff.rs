//! Makes audits rarer while they find nobody, for as long as the signs of a lie stay the same.

use crate::Suspicion;
use crate::detector::Signs;
use std::time::Duration;

/// Lets a verdict take effect before the next audit.
const MIN_AUDIT_GAP: Duration = Duration::from_secs(4);
/// A sign that has grown by more than this factor has a cause that no audit has looked for.
const MAX_SIGN_GROWTH: f64 = 1.25;

#[derive(Default)]
pub struct Backoff {
    /// At the start of the last audit, without those that have ended since.
    audited_signs: Signs,
    inconclusive_count: u32,
}

impl Backoff {
    pub fn handle_signs(&mut self, signs: Signs) {
        for (audited, sign) in self.audited_signs.iter_mut().zip(signs) {
            if sign as f64 > *audited as f64 * MAX_SIGN_GROWTH {
                self.inconclusive_count = 0;
            }
            if sign == 0 {
                *audited = 0;
            }
        }
        // A fleet without results delivers nothing until an audit succeeds.
        let stalls = [Suspicion::UnfinishedEpochs, Suspicion::ImplausibleTotals];
        if stalls.iter().any(|stall| signs[*stall as usize] > 0) {
            self.inconclusive_count = 0;
        }
    }

    pub fn handle_audit_start(&mut self, signs: Signs) {
        self.audited_signs = signs;
    }

    pub fn handle_audit_end(&mut self, is_inconclusive: bool) {
        self.inconclusive_count = if is_inconclusive {
            self.inconclusive_count + 1
        } else {
            0
        };
    }

    /// Returns the time from the end of one audit to the next.
    pub fn compute_gap(&self) -> Duration {
        MIN_AUDIT_GAP.saturating_mul(2u32.saturating_pow(self.inconclusive_count.saturating_sub(1)))
    }
}
