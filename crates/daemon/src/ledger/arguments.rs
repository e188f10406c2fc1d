//! The options that several `ledger` commands share.

use clap::{Args, ValueEnum};
use nexbridge_ledger::Selection;
use nexbridge_ledger::export::Format;

#[derive(Args)]
#[group(multiple = false)]
pub struct SelectionArguments {
    /// One settlement interval, counted from 0
    #[arg(long, value_name = "INDEX")]
    interval: Option<u32>,
    /// The intervals that start on this day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = Selection::parse_day)]
    day: Option<Selection>,
    /// The intervals that start in this month, in UTC
    #[arg(long, value_name = "YYYY-MM", value_parser = Selection::parse_month)]
    month: Option<Selection>,
}

impl SelectionArguments {
    pub fn get_selection(&self) -> Option<Selection> {
        let interval = self.interval.map(Selection::Interval);
        interval.or(self.day).or(self.month)
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum FormatName {
    Csv,
    Json,
}

impl From<FormatName> for Format {
    fn from(name: FormatName) -> Self {
        match name {
            FormatName::Csv => Self::Csv,
            FormatName::Json => Self::Json,
        }
    }
}
