//! A receipt without its records, and its completion into a signed entry.

use super::clearing::SignedLink;
use crate::{
    Amount, Certified, Entry, Header, Opening, PeriodOpening, Receipt, RecordSecret, Sample,
    Sequence, Statement,
};
use nexbridge_types::{NodeManifest, SecretKey, Signed};
use rand::Rng;

pub(super) struct Draft {
    pub sequence: Sequence,
    pub headers: Vec<Certified<Header>>,
    /// The positions, without the adjustments.
    pub balance: Amount,
    /// It has no records yet, and its sums are those before this receipt.
    pub statement: Statement,
    pub is_final: bool,
}

impl Draft {
    pub fn new_opening(sample: Sample, balance: Amount) -> Self {
        Self {
            sequence: 0,
            headers: Vec::new(),
            balance,
            statement: Statement {
                last_sample: sample,
                period_total: Some(Opening::default()),
                ..Statement::default()
            },
            is_final: false,
        }
    }

    /// Assigns the pool the adjustments, and whatever `links` leave of the balance.
    pub fn into_entry(
        self,
        links: &[SignedLink],
        manifest: &NodeManifest,
        secret: &SecretKey,
        rng: &mut impl Rng,
    ) -> Entry {
        let (fleet_id, site) = (manifest.parameters.fleet_id, manifest.member.id);
        let mut statement = self.statement;
        let adjustments =
            statement.list_adjustments(self.headers.iter().map(|header| &header.value));
        let due = self.balance + adjustments.iter().map(|found| found.amount).sum();
        statement.position += due;
        statement.links = links.iter().map(|signed| signed.secret).collect();
        statement.residual = RecordSecret {
            amount: due - statement.links.iter().map(|link| link.amount).sum(),
            blinding_seed: rng.random(),
        };
        let residual_opening = statement.residual.to_residual_opening();
        if let Some(total) = &mut statement.period_total {
            *total += residual_opening;
            for SignedLink { link, secret, .. } in links {
                let opening = secret.to_link_opening(site, link.peer);
                *total += if site < link.peer { opening } else { -opening };
            }
        }
        let last_header = self.headers.last().map(|header| header.value);
        let next_interval = last_header.map_or(0, |header| header.interval + 1);
        let period_opening = (last_header.filter(|header| header.is_period_end || self.is_final))
            .zip(statement.period_total)
            .and_then(|(header, opening)| {
                let opening = PeriodOpening {
                    fleet_id,
                    site,
                    period: header.period,
                    next_interval,
                    opening,
                    weights_kwh: statement.period_weights_kwh,
                    chain_start: statement.chain_start,
                    approvals: statement.approvals,
                };
                opening.seal(&manifest.parameters.authority_key, rng.random())
            });
        let receipt = Receipt {
            fleet_id,
            site,
            sequence: self.sequence,
            intervals: next_interval - self.headers.len() as u32..next_interval,
            links: links.iter().map(|signed| signed.link).collect(),
            residual: residual_opening.compute_commitment(),
            statement: statement.seal(secret, rng.random()),
            is_final: self.is_final,
            period_opening,
        };
        assert!(receipt.is_well_formed());
        Entry {
            statement_key: receipt.statement.derive_key(secret),
            receipt: Signed::new(receipt, secret),
            headers: self.headers,
            acknowledgement: None,
            peer_signatures: links.iter().map(|signed| signed.peer_signature).collect(),
        }
    }
}
