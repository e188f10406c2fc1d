//! An owner's statement: what was metered, what the fair share was, and what is due.

use crate::database::Identity;
use crate::money::{Cents, format_fine_money, format_kwh, format_price};
use crate::receipts::OpenedEntry;
use crate::rows::{serialize_as_nanos, serialize_as_wh};
use crate::selection::{Selection, format_start_time};
use nexbridge_settlement::{
    AdjustedInterval, Adjustment, AdjustmentCause, Amount, Counterparty, Header, History, Interval,
    Position, Price, Registers,
};
use nexbridge_types::NodeId;
use serde::Serialize;
use std::fmt;
use std::ops::RangeInclusive;

/// The registers and the power readings of a working meter differ by less than this share of the energy, plus a
/// hundredth of the capacity.
const MAX_DISCREPANCY_SHARE: f64 = 0.02;

/// Positive amounts are due to the site. Exactly: `opening_carried` + `position` = `saved` + `pending`
/// in energy, and `opening_carried` + `position` + `throughput` = `saved` + `pending` in money.
/// The adjustments that were filed in the selection are a part of the metered energy, the throughput and the position.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Bill {
    pub site_id: u32,
    /// The selected month, day or interval.
    pub period: String,
    pub interval_count: usize,
    /// The intervals whose energy is partly an estimate, also after all adjustments so far.
    pub estimated_interval_count: usize,
    /// The start of the first interval and the end of the last.
    pub start_time: Option<String>,
    pub end_time: Option<String>,
    /// False while the site still fetches receipts of this time from the gateways.
    pub is_complete: bool,
    #[serde(rename = "metered_wh", serialize_with = "serialize_as_wh")]
    pub metered_mwh: i64,
    #[serde(rename = "fair_share_wh", serialize_with = "serialize_as_wh")]
    pub fair_share_mwh: i64,
    #[serde(rename = "position_wh", serialize_with = "serialize_as_wh")]
    pub position_mwh: i64,
    #[serde(rename = "throughput_wh", serialize_with = "serialize_as_wh")]
    pub throughput_mwh: i64,
    #[serde(rename = "fair_throughput_wh", serialize_with = "serialize_as_wh")]
    pub fair_throughput_mwh: i64,
    /// What the migration from release 0.1.0 took over.
    #[serde(rename = "opening_carried_wh", serialize_with = "serialize_as_wh")]
    pub opening_carried_mwh: i64,
    #[serde(rename = "saved_wh", serialize_with = "serialize_as_wh")]
    pub saved_mwh: i64,
    #[serde(rename = "pending_wh", serialize_with = "serialize_as_wh")]
    pub pending_mwh: i64,
    #[serde(rename = "position_nanos", serialize_with = "serialize_as_nanos")]
    pub position_picos: i128,
    #[serde(rename = "throughput_nanos", serialize_with = "serialize_as_nanos")]
    pub throughput_picos: i128,
    #[serde(
        rename = "opening_carried_nanos",
        serialize_with = "serialize_as_nanos"
    )]
    pub opening_carried_picos: i128,
    #[serde(rename = "saved_nanos", serialize_with = "serialize_as_nanos")]
    pub saved_picos: i128,
    #[serde(rename = "pending_nanos", serialize_with = "serialize_as_nanos")]
    pub pending_picos: i128,
    /// The adjustments that were filed in the selection, for any intervals.
    pub adjustment_count: usize,
    #[serde(rename = "adjustment_wh", serialize_with = "serialize_as_wh")]
    pub adjustment_mwh: i64,
    #[serde(rename = "adjustment_nanos", serialize_with = "serialize_as_nanos")]
    pub adjustment_picos: i128,
    /// What later bills have added for the selected intervals.
    #[serde(rename = "later_adjustment_wh", serialize_with = "serialize_as_wh")]
    pub later_adjustment_mwh: i64,
    #[serde(
        rename = "later_adjustment_nanos",
        serialize_with = "serialize_as_nanos"
    )]
    pub later_adjustment_picos: i128,
    /// Present if the billed energy of the selection disagrees with its power readings.
    pub discrepancy: Option<Discrepancy>,
}

/// Of the intervals that have evidence.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Discrepancy {
    pub billed_discharged_wh: i64,
    pub billed_charged_wh: i64,
    pub integrated_discharged_wh: i64,
    pub integrated_charged_wh: i64,
}

/// The part of a ledger that a bill covers.
pub struct BilledEntries<'a> {
    pub identity: Identity,
    pub entries: &'a [OpenedEntry],
    /// It has at least `intervals`.
    pub history: &'a History,
    pub intervals: RangeInclusive<Interval>,
}

impl BilledEntries<'_> {
    fn list_positions(&self, entry: &OpenedEntry) -> Vec<(Header, Position)> {
        let mut positions = entry.list_positions();
        positions.retain(|(header, _)| self.intervals.contains(&header.interval));
        positions
    }

    fn list_adjustments(&self, entry: &OpenedEntry) -> Vec<Adjustment> {
        let mut adjustments = entry.list_adjustments();
        adjustments.retain(|_| self.intervals.contains(&entry.interval));
        adjustments
    }

    /// A month shows an error of the meter that is too small for the mark of an interval.
    fn find_discrepancy(&self) -> Option<Discrepancy> {
        let (mut billed, mut integrated, mut margin_wh) =
            (Registers::default(), Registers::default(), 0.0);
        for interval in self.history.iterate_intervals(self.intervals.clone()) {
            if let Some(energy) = interval.sum_integrated_energy() {
                billed += interval.sum_energy();
                integrated += energy;
                margin_wh = f64::from(interval.weight_kwh) * 10.0;
            }
        }
        let is_excessive = |(billed_wh, integrated_wh): (i64, i64)| {
            (billed_wh - integrated_wh).abs() as f64
                > MAX_DISCREPANCY_SHARE * billed_wh as f64 + margin_wh
        };
        (billed
            .to_array()
            .into_iter()
            .zip(integrated.to_array())
            .any(is_excessive))
        .then_some(Discrepancy {
            billed_discharged_wh: billed.discharged_wh,
            billed_charged_wh: billed.charged_wh,
            integrated_discharged_wh: integrated.discharged_wh,
            integrated_charged_wh: integrated.charged_wh,
        })
    }

    pub fn build_bill(&self, selection: Selection, is_complete: bool) -> Bill {
        let NodeId(site_id) = self.identity.site;
        let mut bill = Bill {
            site_id,
            period: selection.to_string(),
            is_complete,
            discrepancy: self.find_discrepancy(),
            ..Bill::default()
        };
        let mut billed_intervals = Vec::new();
        for entry in self.entries {
            let mut due = Amount::ZERO;
            if entry.is_opening() {
                due = entry.sum_records();
                bill.opening_carried_mwh = due.energy_mwh;
                bill.opening_carried_picos = due.money_picos;
            }
            for (header, position) in self.list_positions(entry) {
                bill.add_position(&header, &position);
                billed_intervals.push(header.interval);
                due += position.amount;
            }
            for adjustment in self.list_adjustments(entry) {
                bill.add_adjustment(&adjustment);
                due += adjustment.amount;
            }
            if entry.is_saved() {
                bill.saved_mwh += due.energy_mwh;
                bill.saved_picos += due.money_picos;
            } else {
                bill.pending_mwh += due.energy_mwh;
                bill.pending_picos += due.money_picos;
            }
        }
        for interval in self.history.iterate_intervals(self.intervals.clone()) {
            bill.estimated_interval_count += usize::from(interval.is_estimated());
            for part in
                (interval.parts.iter()).filter(|part| part.filing_interval > *self.intervals.end())
            {
                let amount = interval.compute_part_amount(part);
                bill.later_adjustment_mwh += amount.energy_mwh;
                bill.later_adjustment_picos += amount.money_picos;
            }
        }
        let format_start = |interval| format_start_time(self.identity.schedule, interval);
        bill.interval_count = billed_intervals.len();
        bill.start_time = billed_intervals.first().map(|first| format_start(*first));
        bill.end_time = billed_intervals.last().map(|last| format_start(last + 1));
        bill
    }
}

impl Bill {
    fn add_adjustment(&mut self, Adjustment { energy, amount, .. }: &Adjustment) {
        self.adjustment_count += 1;
        self.adjustment_mwh += amount.energy_mwh;
        self.adjustment_picos += amount.money_picos;
        self.metered_mwh += amount.energy_mwh;
        self.position_mwh += amount.energy_mwh;
        self.position_picos += amount.money_picos;
        self.throughput_mwh += (energy.discharged_wh + energy.charged_wh) * Amount::MWH_PER_WH;
    }

    fn add_position(&mut self, header: &Header, position: &Position) {
        let energy_picos = header
            .energy_price
            .compute_value(position.amount.energy_mwh);
        self.metered_mwh += position.metered_mwh;
        self.fair_share_mwh += position.fair_share_mwh;
        self.position_mwh += position.amount.energy_mwh;
        self.throughput_mwh += position.throughput_mwh;
        self.fair_throughput_mwh += position.fair_throughput_mwh;
        self.position_picos += energy_picos;
        self.throughput_picos += position.amount.money_picos - energy_picos;
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Site {}, {} (intervals: {})",
            self.site_id, self.period, self.interval_count
        )?;
        if let Some((start, end)) = self.start_time.as_ref().zip(self.end_time.as_ref()) {
            writeln!(formatter, "From {start} to {end}.")?;
        }
        writeln!(formatter, "Positive amounts are due to this site.")?;
        if !self.is_complete {
            let reason = "the site has not fetched all its receipts from the gateways yet";
            writeln!(formatter, "INCOMPLETE: {reason}.")?;
        }
        if self.estimated_interval_count > 0 {
            writeln!(
                formatter,
                "ESTIMATED: the meter has not counted all energy (intervals: {}).",
                self.estimated_interval_count
            )?;
        }
        if let Some(found) = self.discrepancy {
            let [billed_discharged, billed_charged, discharged, charged] = [
                found.billed_discharged_wh,
                found.billed_charged_wh,
                found.integrated_discharged_wh,
                found.integrated_charged_wh,
            ]
            .map(|wh| format_kwh(wh * Amount::MWH_PER_WH));
            writeln!(
                formatter,
                "CHECK THE METER: {billed_discharged} kWh of discharge and {billed_charged} kWh of charge are billed, but its power readings give {discharged} and {charged} kWh."
            )?;
        }
        let excess_mwh = self.throughput_mwh - self.fair_throughput_mwh;
        let mut lines = vec![
            ("Metered", self.metered_mwh, None),
            ("Fair share", self.fair_share_mwh, None),
            ("Position", self.position_mwh, Some(self.position_picos)),
            ("Throughput", self.throughput_mwh, None),
            ("Fair throughput", self.fair_throughput_mwh, None),
            ("Excess throughput", excess_mwh, Some(self.throughput_picos)),
        ];
        if self.adjustment_count > 0 {
            lines.insert(
                3,
                (
                    "  by adjustments",
                    self.adjustment_mwh,
                    Some(self.adjustment_picos),
                ),
            );
        }
        if self.opening_carried_mwh != 0 {
            let money_picos = Some(self.opening_carried_picos);
            lines.push(("Carried in", self.opening_carried_mwh, money_picos));
        }
        lines.push(("Saved", self.saved_mwh, Some(self.saved_picos)));
        lines.push(("Pending", self.pending_mwh, Some(self.pending_picos)));
        if (self.later_adjustment_mwh, self.later_adjustment_picos) != (0, 0) {
            lines.push((
                "In later bills",
                self.later_adjustment_mwh,
                Some(self.later_adjustment_picos),
            ));
        }
        for (label, energy_mwh, money_picos) in lines {
            write!(formatter, "  {label:<18}{:>14} kWh", format_kwh(energy_mwh))?;
            if let Some(money_picos) = money_picos {
                write!(formatter, "   money {}", Cents::from_picos(money_picos))?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

fn write_columns(formatter: &mut fmt::Formatter<'_>, label: &str, cells: [&str; 5]) -> fmt::Result {
    write!(formatter, "{label:<18}")?;
    (cells.iter()).try_for_each(|cell| write!(formatter, " {cell:>12}"))?;
    writeln!(formatter)
}

fn write_item(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    [own_mwh, fair_mwh]: [i64; 2],
    price: Price,
) -> fmt::Result {
    let [own, fair, excess] = [own_mwh, fair_mwh, own_mwh - fair_mwh].map(format_kwh);
    let money = format_fine_money(price.compute_value(own_mwh - fair_mwh));
    let cells = [own, fair, excess, format_price(price), money];
    write_columns(formatter, label, cells.each_ref().map(String::as_str))
}

fn describe_receipt(entry: &OpenedEntry) -> String {
    let get_site = |counterparty| match counterparty {
        Counterparty::Site(id) => Some(id.to_string()),
        Counterparty::Pool => None,
    };
    let records = entry.list_records().into_iter();
    let sites: Vec<_> = records.filter_map(|r| get_site(r.counterparty)).collect();
    let counterparties = match sites.len() {
        0 => "the pool".to_owned(),
        1 => format!("site {} and the pool", sites[0]),
        _ => format!("sites {} and the pool", sites.join(", ")),
    };
    let state = if entry.is_saved() { "Saved" } else { "Pending" };
    let sequence = entry.entry.get_sequence();
    format!("{state} in receipt {sequence}, with {counterparties}")
}

fn write_remarks(formatter: &mut fmt::Formatter<'_>, interval: &AdjustedInterval) -> fmt::Result {
    if interval.is_awaited() {
        writeln!(formatter, "  Estimated until the meter's register returns")?;
    } else if interval.is_estimated() {
        writeln!(formatter, "  Partly estimated from power readings")?;
    }
    for part in &interval.parts {
        let energy = format_kwh(interval.compute_part_amount(part).energy_mwh);
        writeln!(
            formatter,
            "  Adjusted by {energy} kWh in receipt {}",
            part.sequence
        )?;
    }
    Ok(())
}

fn write_adjustment(
    formatter: &mut fmt::Formatter<'_>,
    adjustment: &Adjustment,
    entry: &OpenedEntry,
) -> fmt::Result {
    let cause = match (&entry.statement.approval, adjustment.cause) {
        (Some(signed), AdjustmentCause::Approval) => {
            format!(
                "approved by the treasurer: {}",
                signed.value.request.reason.escape_debug()
            )
        }
        _ => "after the return of a register".into(),
    };
    let (first, last) = (
        adjustment.intervals.start,
        adjustment.intervals.end.saturating_sub(1),
    );
    writeln!(
        formatter,
        "Adjustment of intervals {first} to {last} at their prices, {cause}"
    )?;
    let energy = format_kwh(adjustment.amount.energy_mwh);
    let money = format_fine_money(adjustment.amount.money_picos);
    write_columns(formatter, "  Net discharge", ["", "", &energy, "", &money])
}

/// The items of the bill: two per interval, and the adjustments.
impl fmt::Display for BilledEntries<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let titles = ["Yours kWh", "Fair kWh", "Excess kWh", "Price", "Amount"];
        write_columns(formatter, "", titles)?;
        let mut total_picos = 0;
        for entry in self.entries {
            let carried = entry.sum_records();
            if entry.is_opening() && carried != Amount::ZERO {
                let energy = format_kwh(carried.energy_mwh);
                let money = format_fine_money(carried.money_picos);
                writeln!(formatter, "Balance from release 0.1.0, at its tariff")?;
                write_columns(formatter, "  Carried in", ["", "", &energy, "", &money])?;
                total_picos += carried.money_picos;
            }
            for (header, position) in self.list_positions(entry) {
                let start = format_start_time(self.identity.schedule, header.interval);
                let (interval, weight_kwh) = (header.interval, entry.statement.weight_kwh);
                writeln!(
                    formatter,
                    "Interval {interval}, from {start}, weight {weight_kwh} kWh"
                )?;
                let energies = [position.metered_mwh, position.fair_share_mwh];
                write_item(formatter, "  Net discharge", energies, header.energy_price)?;
                let energies = [position.throughput_mwh, position.fair_throughput_mwh];
                write_item(formatter, "  Throughput", energies, header.throughput_price)?;
                if let Some(adjusted) = self.history.get_interval(interval) {
                    write_remarks(formatter, adjusted)?;
                }
                writeln!(formatter, "  {}", describe_receipt(entry))?;
                total_picos += position.amount.money_picos;
            }
            for adjustment in self.list_adjustments(entry) {
                write_adjustment(formatter, &adjustment, entry)?;
                total_picos += adjustment.amount.money_picos;
            }
        }
        write_columns(
            formatter,
            "Total",
            ["", "", "", "", &format_fine_money(total_picos)],
        )
    }
}
