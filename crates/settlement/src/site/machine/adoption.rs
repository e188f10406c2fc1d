//! Takes the headers and the acknowledged receipts that the gateways send.

use super::SiteSettlement;
use crate::transport::Event;
use crate::{AcknowledgedReceipt, Receipt, StatementKey};
use nexbridge_types::Instant;
use std::time::Duration;

/// A site that needs the newest receipt asks again this long after a stale gateway's answer.
const STALE_ANSWER_DELAY: Duration = Duration::from_secs(2);

impl SiteSettlement {
    pub(super) fn handle_uplink_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::Header(header) => self.headers.insert_header(now, header),
            Event::Acknowledged { receipt, is_newest } => {
                (self.is_enrolled, self.has_gateway_answer) = (true, true);
                self.unopened_receipt = Some((*receipt, is_newest));
                self.open_newest_receipt();
                let is_unopened = self.unopened_receipt.is_some();
                if !is_newest && (is_unopened || self.account.is_restored) {
                    self.uplink
                        .request_acknowledgement(now + STALE_ANSWER_DELAY);
                } else if is_unopened {
                    let peers = self.replicas.list_awaited_peers();
                    let ids = Vec::from_iter(peers.iter().map(ToString::to_string)).join(", ");
                    log::warn!(
                        "the newest receipt was sealed with another key; settlement waits for the key shares of sites {ids}"
                    );
                }
            }
            Event::History(receipts) => {
                self.are_gaps_permanent = receipts.is_empty();
                for gap in &self.gaps {
                    let find_key = |statement: &_| self.replicas.find_statement_key(statement);
                    self.account.restore_receipts(&receipts, gap, find_key);
                }
            }
            Event::LoadAcknowledgement(sequence) => self.account.request_entry(sequence),
            Event::NoReceipt => self.has_gateway_answer = true,
        }
    }

    /// Adopts `unopened_receipt`, unless it needs a key that an absent neighbor may hold.
    pub(super) fn open_newest_receipt(&mut self) {
        let Some((saved, is_newest)) = self.unopened_receipt.take() else {
            return;
        };
        let Receipt {
            sequence,
            statement,
            ..
        } = &saved.receipt.value;
        let key = (self.account.list_statement_keys().into_iter())
            .find(|key| statement.open(key).is_some())
            .or_else(|| self.replicas.find_statement_key(statement));
        // A later receipt, which a stale gateway lacks, contains the key too.
        let may_get_key = !is_newest || !self.is_store_open || self.replicas.has_awaited_peer();
        if key.is_none() && may_get_key && self.account.is_newer(*sequence) {
            self.unopened_receipt = Some((saved, is_newest));
            return;
        }
        self.handle_acknowledged(&saved, key.unwrap_or_default());
        if is_newest {
            self.account.confirm_newest_receipt(*sequence);
            self.has_newest_receipt = true;
        }
    }

    fn handle_acknowledged(&mut self, saved: &AcknowledgedReceipt, key: StatementKey) {
        let account = &mut self.account;
        if account.adopt_receipt(saved, key, |entry| self.replicas.restore_checkpoint(entry)) {
            // Its draft would continue an older receipt.
            self.clearing = None;
            // Otherwise the next receipt would lack a reading of its end.
            let is_newer = |time| {
                (account.recorder.as_ref()).is_none_or(|recorder| time >= recorder.get_stale_time())
            };
            if let Some((time, reading)) = (self.last_reading)
                .filter(|(time, _)| !account.is_meter_current() && is_newer(*time))
            {
                account.handle_reading(time, &reading);
            }
        }
    }
}
