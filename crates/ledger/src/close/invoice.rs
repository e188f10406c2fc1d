//! One member's line of a close as a document for that member.

use super::{Line, Status};
use crate::money::Cents;
use nexbridge_types::NodeId;
use std::fmt;

pub struct Invoice<'a> {
    pub site: NodeId,
    /// The month, or the period in it.
    pub title: &'a str,
    pub line: &'a Line,
}

impl Invoice<'_> {
    /// Returns the text with which every invoice for `site` starts.
    pub fn format_prefix(site: NodeId) -> String {
        format!("Invoice for site {site}, ")
    }
}

impl fmt::Display for Invoice<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { site, title, line } = self;
        writeln!(formatter, "{}{title}", Self::format_prefix(*site))?;
        writeln!(formatter, "Positive amounts are due to you.\n")?;
        for (label, amount) in [
            ("Energy and throughput beyond your share", line.position),
            ("Your part of the pool", line.pool_share),
            (
                "Your part of the grid operator's payment",
                line.operator_share,
            ),
            ("Total", line.amount),
            ("Already settled", line.previous),
        ] {
            writeln!(formatter, "  {label:<42}{amount:>14}")?;
        }
        let (label, amount) = if line.due.0 < 0 {
            ("You pay the cooperative", -line.due)
        } else {
            ("The cooperative pays you", line.due)
        };
        writeln!(formatter, "\n  {label:<42}{amount:>14}\n")?;
        let note = match line.status {
            Status::Final => "This invoice is final.",
            Status::Provisional => {
                "This invoice is provisional. A later one settles any difference."
            }
            Status::Missing => {
                "Your statement is missing. Start your site, or send the output of `nexbridge ledger sign`."
            }
            Status::Disputed => {
                "Your statement differs from other signed records. Run `nexbridge ledger verify`, and contact the treasurer."
            }
            Status::Withheld => "Your amount is withheld. Contact the treasurer.",
        };
        writeln!(formatter, "{note}")?;
        if line.max_owed != Cents::ZERO {
            let max_owed = line.max_owed;
            writeln!(
                formatter,
                "For the time that is not stated, you may owe up to {max_owed}."
            )?;
        }
        Ok(())
    }
}
