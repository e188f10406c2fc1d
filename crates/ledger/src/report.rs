//! An owner's statement for a period: what was metered, what is due, and what is still open.

use crate::Period;
use crate::period::format_time;
use nexbridge_settlement_v1::view::LedgerView;
use nexbridge_settlement_v1::{Interval, LinkStatus, Outcome, SiteId, Statement};
use serde::Serialize;
use std::fmt;

/// A link that has not saved the ledger's newest interval, or that is no longer in the manifest.
#[derive(Clone, Debug, Serialize)]
pub struct OpenLink {
    pub counterparty: SiteId,
    pub reason: &'static str,
    /// The pending or released record's energy, positive if this site is paid.
    pub energy_wh: i64,
    /// The flows that were assigned to the link and are not saved, positive if this site is paid. They
    /// are part of the pending and carried amounts.
    pub exposure_wh: i64,
    /// Since the end of the oldest interval that is not saved.
    pub age_s: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct CarriedReason {
    pub reason: String,
    /// Since the end of the first interval, within the period, after which a balance remained.
    pub age_s: u64,
}

/// Positive amounts are due to the site. Exactly: `opening_carried_wh` + `position_wh` =
/// `saved_wh` + `pending_wh` + `carried_wh`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub site_id: SiteId,
    pub period: String,
    pub interval_count: usize,
    /// Whether the site is running and every link has caught up. Otherwise records may be missing.
    pub is_complete: bool,
    pub incomplete_reason: Option<&'static str>,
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
    pub carried: Option<CarriedReason>,
    pub open_links: Vec<OpenLink>,
}

/// Rounds half away from zero, so that opposite amounts stay opposite.
pub(crate) fn round_to_cents(nanos: i128) -> i128 {
    (nanos + nanos.signum() * 5_000_000) / 10_000_000
}

pub fn format_cents(cents: i128) -> String {
    let sign = if cents < 0 { "-" } else { "" };
    format!("{sign}{}.{:02}", cents.abs() / 100, cents.abs() % 100)
}

fn describe_outcome(outcome: &Outcome) -> String {
    match outcome.site_count {
        0 => "the site was down, or no epoch finished in time".into(),
        count if count < outcome.fleet_site_count => {
            format!(
                "only {count} of {} sites took part",
                outcome.fleet_site_count
            )
        }
        _ if !outcome.is_corrected => "a site was catching up or had another manifest".into(),
        _ => "a flow was not recorded on some link".into(),
    }
}

fn list_open_links(view: &LedgerView, get_age_s: impl Fn(Interval) -> u64) -> Vec<OpenLink> {
    let summary = &view.summary;
    let former = (summary.chains.keys()).filter(|peer| !summary.links.contains_key(peer));
    let build_link = |&peer: &SiteId| {
        let chain = summary.chains.get(&peer).cloned().unwrap_or_default();
        let (pending, saved) = (chain.get_pending_record(), chain.get_saved_interval());
        let reason = match (summary.links.get(&peer), pending) {
            (None, None) => return None,
            (None, Some(_)) => "released, because the link was removed",
            (Some(LinkStatus::Forked), _) => "the counterparty holds a different record",
            (Some(LinkStatus::CatchingUp), _) => "not caught up since this site started",
            (Some(LinkStatus::AwaitingWitnesses), _) => {
                "both ends restarted; too few of their neighbors have answered to rule out a lost record"
            }
            (_, Some(_)) if chain.unconfirmed.is_some() => "awaiting confirmation of the record",
            (_, Some(_)) => "awaiting the counterparty's signature",
            _ if saved < summary.last_statement => "awaiting the counterparty",
            _ => return None,
        };
        let oldest = saved.map(|saved| saved + 1).or(summary.first_statement);
        Some(OpenLink {
            counterparty: peer,
            reason,
            energy_wh: pending.map_or(0, |r| r.get_receivable_wh(summary.identity.site)),
            exposure_wh: summary.flows.get_exposure_wh(peer),
            age_s: oldest.map_or(0, &get_age_s),
        })
    };
    summary
        .links
        .keys()
        .chain(former)
        .filter_map(build_link)
        .collect()
}

impl Report {
    pub fn new(
        view: &LedgerView,
        period: Period,
        incomplete_reason: Option<&'static str>,
        now_ms: u64,
    ) -> Self {
        let (site, schedule) = (view.summary.identity.site, view.summary.identity.schedule);
        let get_age_s = |interval| now_ms.saturating_sub(schedule.get_end_ms(interval)) / 1000;
        let mut report = Self {
            site_id: site,
            period: period.to_string(),
            is_complete: incomplete_reason.is_none(),
            incomplete_reason,
            opening_carried_wh: view.get_opening_balance_wh(),
            carried_wh: view.get_opening_balance_wh(),
            open_links: list_open_links(view, get_age_s),
            ..Self::default()
        };
        let (mut carried_since, mut outcome) = (None, Outcome::default());
        for (interval, entries, carried_wh) in view.iterate_balances() {
            if let Some(statement) = &entries.statement {
                report.interval_count += 1;
                report.metered_wh += statement.totals.metered_wh;
                report.accrued_share_wh += statement.totals.accrued_share_wh;
                report.correction_wh += statement.correction_wh;
                outcome = statement.outcome;
            }
            for record in entries.saved.iter().map(|saved| &saved.signed.record) {
                report.saved_wh += record.get_receivable_wh(site);
                report.saved_nanos += record.get_receivable_nanos(site);
            }
            for record in &entries.pending {
                report.pending_wh += record.get_receivable_wh(site);
                report.pending_nanos += record.get_receivable_nanos(site);
            }
            report.carried_wh = carried_wh;
            carried_since = carried_since.or(Some(interval)).filter(|_| carried_wh != 0);
        }
        report.fair_share_wh = report.accrued_share_wh + report.correction_wh;
        report.position_wh = report.metered_wh - report.fair_share_wh;
        report.carried = carried_since.map(|interval| CarriedReason {
            reason: describe_outcome(&outcome),
            age_s: get_age_s(interval),
        });
        report
    }
}

fn format_kwh(energy_wh: i64) -> String {
    format!("{:.3} kWh", energy_wh as f64 / 1e3)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            site_id,
            period,
            interval_count,
            ..
        } = self;
        writeln!(
            formatter,
            "Site {site_id}, {period} (intervals: {interval_count})"
        )?;
        writeln!(formatter, "Positive amounts are due to this site.")?;
        if let Some(reason) = self.incomplete_reason {
            writeln!(formatter, "INCOMPLETE: {reason}; records may be missing.")?;
        }
        let format_money = |nanos| format!("money {}", format_cents(round_to_cents(nanos)));
        let carried = (self.carried.as_ref()).map(|c| format!("for {} s: {}", c.age_s, c.reason));
        for (label, energy_wh, note) in [
            ("Metered", self.metered_wh, String::new()),
            ("Fair share", self.fair_share_wh, String::new()),
            ("Position", self.position_wh, String::new()),
            ("Carried in", self.opening_carried_wh, String::new()),
            ("Saved", self.saved_wh, format_money(self.saved_nanos)),
            ("Pending", self.pending_wh, format_money(self.pending_nanos)),
            ("Carried out", self.carried_wh, carried.unwrap_or_default()),
        ] {
            let line = format!("  {label:<12}{:>18}   {note}", format_kwh(energy_wh));
            writeln!(formatter, "{}", line.trim_end())?;
        }
        for OpenLink {
            counterparty,
            reason,
            energy_wh,
            exposure_wh,
            age_s,
        } in &self.open_links
        {
            let (energy, exposure) = (format_kwh(*energy_wh), format_kwh(*exposure_wh));
            writeln!(
                formatter,
                "Link with site {counterparty}: pending {energy}, exposure {exposure}, for {age_s} s: {reason}"
            )?;
        }
        Ok(())
    }
}

/// Displays the arithmetic of every interval in the view.
pub struct Explanation<'a>(pub &'a LedgerView);

fn explain_statement(formatter: &mut fmt::Formatter<'_>, statement: &Statement) -> fmt::Result {
    let (totals, outcome) = (statement.totals, statement.outcome);
    writeln!(
        formatter,
        "  position {} Wh = metered {} - accrued share {} - correction {}; in service {} kWh·s",
        statement.get_position_wh(),
        totals.metered_wh,
        totals.accrued_share_wh,
        statement.correction_wh,
        totals.service_kwh_s
    )?;
    if outcome.is_corrected {
        writeln!(
            formatter,
            "  corrections to date are this site's part of {} Wh, by its share of {} kWh·s",
            outcome.discrepancy_wh, outcome.total_service_kwh_s
        )
    } else {
        writeln!(formatter, "  no correction: {}", describe_outcome(&outcome))
    }
}

impl fmt::Display for Explanation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let identity = self.0.summary.identity;
        for (interval, entries, carried_wh) in self.0.iterate_balances() {
            let start = format_time(identity.schedule.get_start_ms(interval));
            writeln!(formatter, "Interval {interval}, from {start}")?;
            if let Some(statement) = &entries.statement {
                explain_statement(formatter, statement)?;
            }
            let saved = entries
                .saved
                .iter()
                .map(|saved| (&saved.signed.record, "saved"));
            for (record, state) in saved.chain(entries.pending.iter().map(|r| (r, "pending"))) {
                let peer = record.get_counterparty(identity.site);
                let energy_wh = record.get_receivable_wh(identity.site);
                writeln!(formatter, "  {state} with site {peer}: {energy_wh} Wh")?;
            }
            writeln!(formatter, "  carried {carried_wh} Wh")?;
        }
        Ok(())
    }
}
