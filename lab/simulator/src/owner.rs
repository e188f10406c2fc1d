//! A site's owner and the treasurer, who agree on one adjustment. The owner keeps the approval across lost disks.

use crate::ledger::{Ledger, LedgerService};
use nexbridge_settlement::{AdjustmentMethod, Approval, History, Registers};
use nexbridge_types::{SecretKey, Signed};

#[derive(Default)]
pub struct Owner {
    /// The energy to add, and the treasurer's key.
    request: Option<(Registers, SecretKey)>,
    approval: Option<Signed<Approval>>,
}

impl Owner {
    pub fn request_adjustment(&mut self, discharged_wh: i64, authority_secret: &SecretKey) {
        (self.request).get_or_insert(([discharged_wh, 0].into(), authority_secret.clone()));
    }

    /// Adds the energy to the newest saved interval of `ledger`.
    fn build_approval(&self, ledger: &Ledger) -> Option<Signed<Approval>> {
        let (energy, authority_secret) = self.request.as_ref()?;
        let entry = ledger.find_last_saved_entry()?;
        let (receipt, mut history) = (&entry.receipt.value, History::default());
        let interval = receipt.get_last_interval()?;
        // The history lacks the intervals of that entry's own adjustments.
        history.add_entry(entry, &entry.open_statement()?).ok();
        let (owner, method) = (
            (receipt.fleet_id, receipt.site),
            AdjustmentMethod::Add(*energy),
        );
        let request = history.build_request(owner, interval..interval + 1, method, "test".into());
        Some(Signed::new(
            Approval {
                request: request.ok()?,
            },
            authority_secret,
        ))
    }

    /// Gives the approval to each process of the site, also after it is filed.
    pub fn submit_approval(&mut self, ledger: &Ledger, service: &mut LedgerService) {
        if self.approval.is_none() {
            self.approval = self.build_approval(ledger);
        }
        if let Some(approval) = &self.approval
            && !std::mem::replace(&mut service.has_approval, true)
        {
            service.settlement.set_approval(approval.clone());
        }
    }
}
