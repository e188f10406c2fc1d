//! P3 and the ledger half of P4, against everything that a site ever reported as saved.
//!
//! | Guarantee | Rules |
//! |---|---|
//! | S1: a saved record never changes, and both ends stored it | `saved_records_never_change`, `records_survive_disk_loss`, `matching_copies` |
//! | S2: a clearing's records sum to zero | `matching_copies`; the pool holds the opposite of the other records |
//! | S3: a site's records sum to its position | `position_identity` |
//! | S4: a position depends only on the meter, the headers and approved adjustments | `position_formula`, `headers`, `adjustments` |
//! | S5: no metered energy is lost or counted twice | `metered_energy`, `restart_counts_energy_once` |
//! | S6: no site blocks another | `saved_in_time` |

mod adjustments;
mod clearings;
mod deadlines;
mod headers;
mod meters;
mod positions;
mod records;

use super::{Figures, Rule, Run};

/// Returns the rules of P3, and those of P4.
pub(super) fn check_settlement(run: &Run, figures: &mut Figures) -> (Vec<Rule>, Vec<Rule>) {
    let recovering = deadlines::list_recovering_sites(run);
    let records = records::Records::new(run, &recovering);
    let accounts = positions::Accounts::new(run, &recovering);
    let (metered, restarted) = accounts.check_meters();
    let settlement_rules = vec![
        deadlines::check_timeliness(run, figures),
        records.check_matches(figures),
        records.check_immutability(),
        accounts.check_identities(),
        accounts.check_formula(),
        metered,
        adjustments::check_adjustments(run, |site| !recovering.contains(&site)),
        headers::check_headers(run),
        headers::check_share_index(run),
        clearings::check_counterparties(run, figures),
    ];
    (settlement_rules, vec![restarted, records.check_survival()])
}
