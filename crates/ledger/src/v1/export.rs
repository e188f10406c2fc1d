//! The export rows of a version 1 ledger.

use super::view::{LedgerView, get_schedule};
use crate::money::PICOS_PER_NANO;
use crate::rows::{IntervalRow, SavedAmounts};
use crate::selection::format_start_time;
use nexbridge_migration::ledger::{FlowRecord, SignedRecord, Statement};
use nexbridge_settlement::{Amount, Interval};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};

/// One site's copy of a record with both signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordRow {
    pub holder: u32,
    #[serde(with = "hex")]
    pub fleet_id: [u8; 16],
    pub site_a: u32,
    pub site_b: u32,
    pub interval: Interval,
    pub energy_wh: i64,
    pub tariff_micros_per_kwh: i64,
    #[serde(with = "hex")]
    pub previous_hash: [u8; 32],
    #[serde(with = "hex")]
    pub signature_a: [u8; 64],
    #[serde(with = "hex")]
    pub signature_b: [u8; 64],
    /// False if the counterparty had not confirmed storing the record.
    pub is_saved: bool,
}

impl RecordRow {
    fn new(holder: u32, signed: &SignedRecord, is_saved: bool) -> Self {
        let record = &signed.record;
        Self {
            holder,
            fleet_id: record.fleet_id,
            site_a: record.site_a,
            site_b: record.site_b,
            interval: record.interval,
            energy_wh: record.energy_wh,
            tariff_micros_per_kwh: record.tariff_micros_per_kwh,
            previous_hash: record.previous_hash,
            signature_a: signed.signature_a,
            signature_b: signed.signature_b,
            is_saved,
        }
    }

    pub(super) fn to_record(&self) -> FlowRecord {
        FlowRecord {
            fleet_id: self.fleet_id,
            site_a: self.site_a,
            site_b: self.site_b,
            interval: self.interval,
            energy_wh: self.energy_wh,
            tariff_micros_per_kwh: self.tariff_micros_per_kwh,
            previous_hash: self.previous_hash,
        }
    }
}

impl LedgerView {
    pub fn list_saved_amounts(&self) -> SavedAmounts {
        let site = self.summary.site;
        let to_amount = |record: &FlowRecord| Amount {
            energy_mwh: record.get_receivable_wh(site) * Amount::MWH_PER_WH,
            money_picos: record.get_receivable_nanos(site) * PICOS_PER_NANO,
        };
        (self.intervals.iter())
            .map(|(interval, view)| (*interval, view.iterate_saved().map(to_amount).collect()))
            .collect()
    }

    pub fn build_interval_rows(&self) -> Vec<IntervalRow> {
        let site = self.summary.site;
        let mut rows = Vec::new();
        for (interval, view, carried_wh) in self.iterate_balances() {
            let statement = view.statement.as_ref();
            let metered_wh = statement.map_or(0, |statement| statement.totals.metered_wh);
            let fair_share_wh = statement.map_or(0, Statement::get_fair_share_wh);
            rows.push(IntervalRow {
                site_id: NodeId(site),
                interval,
                start_time: format_start_time(get_schedule(&self.summary), interval),
                metered_mwh: metered_wh * Amount::MWH_PER_WH,
                fair_share_mwh: fair_share_wh * Amount::MWH_PER_WH,
                saved_mwh: view.sum_saved_wh(site) * Amount::MWH_PER_WH,
                pending_mwh: view.sum_pending_wh(site) * Amount::MWH_PER_WH,
                carried_mwh: carried_wh * Amount::MWH_PER_WH,
            });
        }
        rows
    }

    pub fn build_record_rows(&self) -> Vec<RecordRow> {
        let holder = self.summary.site;
        let saved = self.intervals.values().flat_map(|view| &view.saved);
        let unconfirmed = (self.summary.chains.values())
            .filter_map(|chain| chain.unconfirmed)
            .filter(|signed| self.intervals.contains_key(&signed.record.interval));
        (saved.map(|signed| RecordRow::new(holder, signed, true)))
            .chain(unconfirmed.map(|signed| RecordRow::new(holder, &signed, false)))
            .collect()
    }
}
