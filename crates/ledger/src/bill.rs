//! An owner's statement: what was metered, what the fair share was, and what is due.

use crate::database::Identity;
use crate::money::{Cents, format_fine_money, format_kwh, format_price};
use crate::receipts::OpenedEntry;
use crate::rows::{serialize_as_nanos, serialize_as_wh};
use crate::selection::{Selection, format_start_time};
use nexbridge_settlement::{Amount, Counterparty, Header, Interval, Position, Price};
use nexbridge_types::NodeId;
use serde::Serialize;
use std::fmt;
use std::ops::RangeInclusive;

/// Positive amounts are due to the site. Exactly: `opening_carried` + `position` = `saved` + `pending`
/// in energy, and `opening_carried` + `position` + `throughput` = `saved` + `pending` in money.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Bill {
    pub site_id: u32,
    /// The selected month, day or interval.
    pub period: String,
    pub interval_count: usize,
    /// The intervals whose energy is partly an estimate, because no register has counted it.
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
}

/// The part of a ledger that a bill covers.
pub struct BilledEntries<'a> {
    pub identity: Identity,
    pub entries: &'a [OpenedEntry],
    pub intervals: RangeInclusive<Interval>,
}

impl BilledEntries<'_> {
    fn list_positions(&self, entry: &OpenedEntry) -> Vec<(Header, Position)> {
        let mut positions = entry.list_positions();
        positions.retain(|(header, _)| self.intervals.contains(&header.interval));
        positions
    }

    pub fn build_bill(&self, selection: Selection, is_complete: bool) -> Bill {
        let NodeId(site_id) = self.identity.site;
        let mut bill = Bill {
            site_id,
            period: selection.to_string(),
            is_complete,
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
                bill.estimated_interval_count += usize::from(entry.is_estimated(header.interval));
                due += position.amount;
            }
            if entry.is_saved() {
                bill.saved_mwh += due.energy_mwh;
                bill.saved_picos += due.money_picos;
            } else {
                bill.pending_mwh += due.energy_mwh;
                bill.pending_picos += due.money_picos;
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
        let excess_mwh = self.throughput_mwh - self.fair_throughput_mwh;
        let mut lines = vec![
            ("Metered", self.metered_mwh, None),
            ("Fair share", self.fair_share_mwh, None),
            ("Position", self.position_mwh, Some(self.position_picos)),
            ("Throughput", self.throughput_mwh, None),
            ("Fair throughput", self.fair_throughput_mwh, None),
            ("Excess throughput", excess_mwh, Some(self.throughput_picos)),
        ];
        if self.opening_carried_mwh != 0 {
            let money_picos = Some(self.opening_carried_picos);
            lines.push(("Carried in", self.opening_carried_mwh, money_picos));
        }
        lines.push(("Saved", self.saved_mwh, Some(self.saved_picos)));
        lines.push(("Pending", self.pending_mwh, Some(self.pending_picos)));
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

/// The items of the bill: two per interval.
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
                if entry.is_estimated(interval) {
                    writeln!(formatter, "  Partly estimated from power readings")?;
                }
                writeln!(formatter, "  {}", describe_receipt(entry))?;
                total_picos += position.amount.money_picos;
            }
        }
        write_columns(
            formatter,
            "Total",
            ["", "", "", "", &format_fine_money(total_picos)],
        )
    }
}
