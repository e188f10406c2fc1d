//! An owner's statement of the intervals that release 0.1.0 settled.

use super::view::{LedgerView, get_schedule};
use crate::money::{Cents, PICOS_PER_NANO, format_kwh};
use crate::selection::{Selection, format_start_time};
use nexbridge_settlement::Amount;
use serde::Serialize;
use std::fmt;

/// Positive amounts are due to the site. Exactly: `opening_carried_wh` + `position_wh` =
/// `saved_wh` + `pending_wh` + `carried_wh`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub site_id: u32,
    pub period: String,
    pub interval_count: usize,
    pub metered_wh: i64,
    pub accrued_share_wh: i64,
    pub correction_wh: i64,
    pub fair_share_wh: i64,
    pub position_wh: i64,
    pub opening_carried_wh: i64,
    pub saved_wh: i64,
    pub pending_wh: i64,
    pub carried_wh: i64,
    /// Billionths of the currency unit.
    pub saved_nanos: i128,
    pub pending_nanos: i128,
}

impl Report {
    pub fn new(view: &LedgerView, selection: Selection) -> Self {
        let site = view.summary.site;
        let mut report = Self {
            site_id: site,
            period: selection.to_string(),
            opening_carried_wh: view.opening_balance_wh,
            carried_wh: view.opening_balance_wh,
            ..Self::default()
        };
        for (_, entries, carried_wh) in view.iterate_balances() {
            if let Some(statement) = &entries.statement {
                report.interval_count += 1;
                report.metered_wh += statement.totals.metered_wh;
                report.accrued_share_wh += statement.totals.accrued_share_wh;
                report.correction_wh += statement.correction_wh;
            }
            for record in entries.iterate_saved() {
                report.saved_wh += record.get_receivable_wh(site);
                report.saved_nanos += record.get_receivable_nanos(site);
            }
            for record in &entries.pending {
                report.pending_wh += record.get_receivable_wh(site);
                report.pending_nanos += record.get_receivable_nanos(site);
            }
            report.carried_wh = carried_wh;
        }
        report.fair_share_wh = report.accrued_share_wh + report.correction_wh;
        report.position_wh = report.metered_wh - report.fair_share_wh;
        report
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Site {}, {} (intervals: {}), as settled by release 0.1.0",
            self.site_id, self.period, self.interval_count
        )?;
        writeln!(formatter, "Positive amounts are due to this site.")?;
        let format_money = |nanos| format!("money {}", Cents::from_picos(nanos * PICOS_PER_NANO));
        for (label, energy_wh, note) in [
            ("Metered", self.metered_wh, String::new()),
            ("Fair share", self.fair_share_wh, String::new()),
            ("Position", self.position_wh, String::new()),
            ("Carried in", self.opening_carried_wh, String::new()),
            ("Saved", self.saved_wh, format_money(self.saved_nanos)),
            ("Pending", self.pending_wh, format_money(self.pending_nanos)),
            ("Carried out", self.carried_wh, String::new()),
        ] {
            let energy = format_kwh(energy_wh * Amount::MWH_PER_WH);
            let line = format!("  {label:<12}{energy:>14} kWh   {note}");
            writeln!(formatter, "{}", line.trim_end())?;
        }
        Ok(())
    }
}

/// Displays the arithmetic of every interval in the view.
pub struct Explanation<'a>(pub &'a LedgerView);

impl fmt::Display for Explanation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let summary = &self.0.summary;
        for (interval, entries, carried_wh) in self.0.iterate_balances() {
            let start = format_start_time(get_schedule(summary), interval);
            writeln!(formatter, "Interval {interval}, from {start}")?;
            if let Some(statement) = &entries.statement {
                writeln!(
                    formatter,
                    "  position {} Wh = metered {} - accrued share {} - correction {}; in service {} kWh·s",
                    statement.get_position_wh(),
                    statement.totals.metered_wh,
                    statement.totals.accrued_share_wh,
                    statement.correction_wh,
                    statement.totals.service_kwh_s
                )?;
            }
            let saved = entries.iterate_saved().map(|record| (record, "saved"));
            for (record, state) in saved.chain(entries.pending.iter().map(|r| (r, "pending"))) {
                let peer = record.get_counterparty(summary.site);
                let energy_wh = record.get_receivable_wh(summary.site);
                writeln!(formatter, "  {state} with site {peer}: {energy_wh} Wh")?;
            }
            writeln!(formatter, "  carried {carried_wh} Wh")?;
        }
        Ok(())
    }
}
