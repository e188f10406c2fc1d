//! The close of a month: one amount per member, from its own statement and the pool.
//!
//! A member's position never depends on another member's statement. The pool holds the opposite of all
//! positions. While any is unknown, the pool holds that too, so it is shared out only when none is, or
//! when the treasurer gives up waiting.

mod account;
mod approvals;
mod basis;
mod claim;
mod coverage;
mod defect;
mod enrollment;
mod evidence;
mod files;
mod invoice;
mod lines;
mod previous;
mod scope;
mod settled;
mod terms;
mod unfiled;
mod v1_records;

pub use basis::Basis;
pub use enrollment::list_unproven_joiners;
pub use evidence::Evidence;
pub use invoice::Invoice;
pub use lines::{CloseOptions, Closing, Line, Status};
pub use previous::{PreviousAmount, PreviousError, read_previous_amounts};
pub use scope::Scope;

use crate::money::Cents;
use crate::selection::Selection;
use crate::v1::MigrationState;
use account::{Account, Part, count_intervals};
use coverage::check_coverage;
use defect::Defect;
use enrollment::{Enrollment, list_enrollments};
use lines::build_closing;
use nexbridge_settlement::{Header, Period, Schedule};
use nexbridge_types::manifest::RevisionKind;
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeSet;
use terms::{MigratedPart, PeriodTerms};
use v1_records::{V1Records, find_upgrade_revision, may_have_undated_upgrade};

#[derive(Debug, thiserror::Error)]
pub enum CloseError {
    #[error("no statement or header covers that time")]
    NoEvidence,
    #[error("the members are those of manifest revision {0}, which is newer than this manifest")]
    OldManifest(u64),
    #[error("site {0} has a receipt, but joined after the revision of this manifest")]
    UnknownSite(NodeId),
    #[error(
        "the gateways have signed other weights than this manifest has in revision {0}, so it is not the fleet's"
    )]
    DifferentWeights(u64),
    #[error("--previous is the close of {previous}, but this is that of {current}")]
    DifferentScope { previous: Scope, current: Scope },
    #[error(
        "--previous has no row for site {0}, so it is truncated; to state other payments, delete the column `scope`"
    )]
    MissingPreviousRow(NodeId),
}

pub fn close_month(
    manifest: &Manifest,
    evidence: &Evidence,
    options: &CloseOptions,
) -> Result<Closing, CloseError> {
    let headers: Vec<_> = (evidence.headers.values())
        .filter(|header| options.covers_period(header))
        .collect();
    check_manifest(manifest, evidence, &headers)?;
    let v1_records = V1Records::new(evidence);
    if headers.is_empty() && (v1_records.statements.is_empty() || options.period.is_some()) {
        return Err(CloseError::NoEvidence);
    }
    let scope = Scope {
        basis: Basis::Complete,
        month: Selection::find_month(
            Schedule::new(&manifest.parameters),
            *options.intervals.start(),
        ),
        periods: (headers.first().zip(headers.last()))
            .map(|(first, last)| [first.period, last.period]),
        is_open: headers.last().is_some_and(|last| !last.is_period_end),
    };
    let mut coverage = check_coverage(&manifest.parameters, evidence, &headers, options);
    check_previous_scope(scope, !coverage.gaps.is_empty(), options)?;
    // The opening balances are in the log's first period, and cancel the masks in the old statements.
    let has_migration = headers.first().is_some_and(|header| header.period == 0)
        && (manifest
            .find_newest_revision(RevisionKind::Upgrade)
            .is_some()
            || !v1_records.statements.is_empty()
            || (evidence.migrations.values())
                .any(|migration| migration.state != MigrationState::Empty));
    let upgrade_revision = find_upgrade_revision(manifest);
    let enrollments = list_enrollments(manifest, evidence, &headers, options, |site| {
        ((headers.is_empty() || has_migration) && v1_records.has_site(site))
            || (headers.is_empty() && manifest.get_weight_kwh(site, upgrade_revision) > 0)
    });
    if enrollments.is_empty() {
        return Err(CloseError::NoEvidence);
    }
    let sites: Vec<_> = enrollments.iter().map(|entry| entry.site).collect();
    let build_part = |header: &&Header| {
        let migrated_part = (has_migration && header.period == 0).then_some(MigratedPart {
            first_interval: *options.intervals.start(),
            records: &v1_records,
        });
        build_period_part(
            manifest,
            evidence,
            &enrollments,
            header,
            migrated_part,
            options,
        )
    };
    let mut parts = Vec::from_iter(headers.iter().map(build_part));
    check_previous_rows(&sites, &parts, options)?;
    if let Some(note) = describe_omitted_periods(scope, options) {
        coverage.note = Some(
            coverage
                .note
                .map_or(note.clone(), |other| format!("{other}\n{note}")),
        );
    }
    let get_v1_weight_kwh = |site| v1_records.get_weight_kwh(manifest, site, upgrade_revision);
    let is_membership_unknown = |site| {
        v1_records.may_have_joined_later(site, upgrade_revision)
            && !options.accepted_sites.contains(&site)
    };
    let weights_kwh = (sites.iter())
        .map(|&site| get_v1_weight_kwh(site) * u64::from(!is_membership_unknown(site)));
    if has_migration {
        let interval_count = headers[0].totals.first_interval - options.intervals.start();
        for (payment_weight, weight_kwh) in parts[0].payment_weights.iter_mut().zip(weights_kwh) {
            *payment_weight += weight_kwh * u64::from(interval_count);
        }
    } else if parts.is_empty() {
        parts.push(build_v1_part(&v1_records, &sites, weights_kwh.collect()));
    } else if options.period.is_none()
        && !options.is_forced
        && !v1_records.mirrored_picos.is_empty()
    {
        coverage.gaps.push(
            "records of release 0.1.0 are left out, because they belong to the month of the upgrade; their sites must migrate and sign both months again".into(),
        );
    }
    let has_v1_time = (headers.first()).is_none_or(|header| {
        !v1_records.mirrored_picos.is_empty()
            && has_migration
            && header.totals.first_interval > *options.intervals.start()
    });
    let needs_weights =
        has_v1_time && options.operator_payment != Cents::ZERO && !options.is_forced;
    for &site in sites.iter().filter(|_| needs_weights) {
        if is_membership_unknown(site) && get_v1_weight_kwh(site) > 0 {
            coverage.gaps.push(format!(
                "site {site} has no record of release 0.1.0 in this month and may have joined later; --final pays it no operator share for that time, and --accept {site} pays it one"
            ));
        } else if v1_records.is_weight_unknown(manifest, site, upgrade_revision) {
            coverage.gaps.push(format!(
                "site {site} may have had another capacity in this month, because release 0.1.0 dated no change; --final uses its last one"
            ));
        }
    }
    if let Some(header) = headers.first().filter(|header| header.period == 0)
        && !has_migration
        && may_have_undated_upgrade(manifest, header.weight_revision)
    {
        // A member that ran release 0.1.0 in this month states that in its file.
        let mut members = (sites.iter())
            .filter(|site| manifest.get_weight_kwh(**site, header.weight_revision) > 0);
        let has_file = |site| evidence.signers.contains(site);
        if !(members.clone().all(has_file) || options.is_forced && members.any(has_file)) {
            coverage.gaps.push(
                "release 0.2.0 may have upgraded this fleet from 0.1.0 in this month, whose earlier part only the members' files state; pass them with --with-gateways, or for a fleet that never ran 0.1.0 any one of them with --final".into(),
            );
        }
    }
    Ok(build_closing(&sites, &parts, coverage, scope, options))
}

/// The column `due` would reverse any amount that was settled for another time. A close with a gap keeps
/// the previous amounts.
fn check_previous_scope(
    current: Scope,
    has_gap: bool,
    options: &CloseOptions,
) -> Result<(), CloseError> {
    let mut scopes = (options.previous_amounts.values()).filter_map(|amount| amount.scope);
    let is_outside = |previous: &Scope| {
        previous.month != current.month
            || (options.period.is_some() && previous.periods != current.periods)
            || (!has_gap && previous.exceeds(current))
    };
    match scopes.find(is_outside) {
        Some(previous) => Err(CloseError::DifferentScope { previous, current }),
        None => Ok(()),
    }
}

/// Yields the first and the last period of each previous amount.
fn iterate_previous_periods(options: &CloseOptions) -> impl Iterator<Item = [Period; 2]> {
    (options.previous_amounts.values()).filter_map(|amount| amount.scope?.periods)
}

/// Every close has a line for each member with a weight in its periods.
fn check_previous_rows(
    sites: &[NodeId],
    parts: &[Part],
    options: &CloseOptions,
) -> Result<(), CloseError> {
    let periods = BTreeSet::from_iter(iterate_previous_periods(options).flatten());
    let missing = (parts.iter())
        .filter(|part| part.period.is_some_and(|period| periods.contains(&period)))
        .flat_map(|part| sites.iter().zip(&part.weights_kwh))
        .find(|(site, weight_kwh)| {
            **weight_kwh > 0 && !options.previous_amounts.contains_key(site)
        });
    missing.map_or(Ok(()), |(site, _)| {
        Err(CloseError::MissingPreviousRow(*site))
    })
}

/// No file shows whether another close has paid the periods before those of `--previous`.
fn describe_omitted_periods(current: Scope, options: &CloseOptions) -> Option<String> {
    let [previous_first, _] = iterate_previous_periods(options).min()?;
    (current.periods?[0] < previous_first).then(|| format!(
        "--previous starts with period {previous_first}, so `due` pays the month's earlier periods in full"
    ))
}

/// An older manifest would omit the members that have joined since. One from a restored fleet
/// directory may have other revisions with the same numbers.
fn check_manifest(
    manifest: &Manifest,
    evidence: &Evidence,
    headers: &[&Header],
) -> Result<(), CloseError> {
    let revisions = headers
        .iter()
        .map(|header| header.weight_revision.max(header.next_weight_revision));
    if let Some(revision) = revisions
        .max()
        .filter(|needed| *needed > manifest.parameters.revision)
    {
        return Err(CloseError::OldManifest(revision));
    }
    for header in headers {
        if manifest.sum_weights_kwh(header.weight_revision) != header.total_weight_kwh {
            return Err(CloseError::DifferentWeights(header.weight_revision));
        }
    }
    for ((site, _), claims) in &evidence.claims {
        for claim in claims {
            if let Some(revision) = claim.header.map(|header| header.next_weight_revision)
                && revision <= manifest.parameters.revision
                && manifest.get_weight_kwh(*site, revision) != u64::from(claim.next_weight_kwh)
            {
                return Err(CloseError::DifferentWeights(revision));
            }
        }
    }
    let mut sites = evidence.claims.keys().map(|(site, _)| *site);
    match sites.find(|site| manifest.list_signing_keys(*site).next().is_none()) {
        Some(site) => Err(CloseError::UnknownSite(site)),
        None => Ok(()),
    }
}

fn build_period_part(
    manifest: &Manifest,
    evidence: &Evidence,
    enrollments: &[Enrollment],
    header: &Header,
    migrated_part: Option<MigratedPart>,
    options: &CloseOptions,
) -> Part {
    let mut part = Part {
        period: Some(header.period),
        weights_kwh: Vec::new(),
        payment_weights: Vec::new(),
        accounts: Vec::new(),
        has_ended: header.is_period_end,
        end_interval: header.interval + 1,
    };
    for enrollment in enrollments {
        let terms = PeriodTerms {
            manifest,
            enrollment,
            header,
            weight_kwh: manifest.get_weight_kwh(enrollment.site, header.weight_revision),
            migrated_part: migrated_part.as_ref(),
            is_accepted: options.accepted_sites.contains(&enrollment.site),
        };
        let mut account = Account::default();
        account.add_period(&terms, evidence);
        part.weights_kwh.push(terms.weight_kwh);
        part.payment_weights
            .push(terms.weight_kwh * u64::from(count_intervals(header)));
        part.accounts.push(account);
    }
    part
}

/// Each member is paid its own saved total, and the pool takes what the two ends of a link disagree on.
fn build_v1_part(records: &V1Records, sites: &[NodeId], weights_kwh: Vec<u64>) -> Part {
    let build_account = |site| {
        let mut account = Account::default();
        match records.statements.get(site) {
            Some(statement) => {
                account.position.money_picos = statement.sum_rounded_links().to_picos()
            }
            None => {
                account.add_defect(Defect::Missing);
                account.unstated_start = Some(0);
            }
        }
        if records.mismatched_sites.contains(site) {
            account.add_defect(Defect::LinkMismatch);
        }
        account
    };
    Part {
        period: None,
        end_interval: 0,
        payment_weights: weights_kwh.clone(),
        weights_kwh,
        accounts: sites.iter().map(build_account).collect(),
        has_ended: records
            .statements
            .values()
            .all(|statement| statement.is_final),
    }
}
