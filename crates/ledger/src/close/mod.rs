//! The close of a month: one amount per member, from its own statement and the pool.
//!
//! A member's position never depends on another member's statement. The pool holds the opposite of all
//! positions. While any is unknown, the pool holds that too, so it is shared out only when none is, or
//! when the treasurer gives up waiting.

mod account;
mod evidence;
mod invoice;
mod lines;
mod previous;

pub use evidence::Evidence;
pub use invoice::Invoice;
pub use lines::{CloseOptions, Closing, Line, Status};
pub use previous::read_previous_amounts;

use account::{Account, Defect, Enrollment, MigratedPart, PeriodTerms, count_intervals};
use lines::{Part, build_closing};
use nexbridge_settlement::Header;
use nexbridge_types::{Manifest, Member, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, thiserror::Error)]
pub enum CloseError {
    #[error("no statement or header covers that time")]
    NoEvidence,
    #[error("the weights are those of manifest revision {0}, which is newer than this manifest")]
    OldManifest(u64),
}

pub fn close_month(
    manifest: &Manifest,
    evidence: &Evidence,
    options: &CloseOptions,
) -> Result<Closing, CloseError> {
    let headers: Vec<_> = (evidence.headers.values())
        .filter(|header| options.covers_period(header))
        .collect();
    let enrollments = list_enrollments(manifest, evidence, &headers, options);
    if enrollments.is_empty() {
        return Err(CloseError::NoEvidence);
    }
    let revision = headers.iter().map(|header| header.weight_revision).max();
    if let Some(revision) = revision.filter(|needed| *needed > manifest.parameters.revision) {
        return Err(CloseError::OldManifest(revision));
    }
    let parts = if !headers.is_empty() {
        let build_part =
            |header| build_period_part(manifest, evidence, &enrollments, header, options);
        headers.iter().copied().map(build_part).collect()
    } else if !evidence.v1_statements.is_empty() {
        vec![build_v1_part(manifest, evidence, &enrollments)]
    } else {
        return Err(CloseError::NoEvidence);
    };
    let sites: Vec<_> = enrollments.iter().map(|entry| entry.site).collect();
    Ok(build_closing(&sites, &parts, options))
}

/// The members that take part in a period or have an earlier amount, sorted by id.
fn list_enrollments(
    manifest: &Manifest,
    evidence: &Evidence,
    headers: &[&Header],
    options: &CloseOptions,
) -> Vec<Enrollment> {
    let mut former_entries = BTreeMap::<_, Vec<&Member>>::new();
    for former in &manifest.former_members {
        let member = &former.member;
        former_entries.entry(member.id).or_default().push(member);
    }
    let mut sites: BTreeSet<_> = manifest.members.iter().map(|member| member.id).collect();
    sites.extend(former_entries.keys().chain(options.previous_amounts.keys()));
    let build_enrollment = |site| {
        let entries = former_entries.get(&site).map_or(&[][..], Vec::as_slice);
        Enrollment::new(manifest, site, entries)
    };
    let has_line = |enrollment: &Enrollment| {
        let site = enrollment.site;
        let is_v1_member = headers.is_empty() && manifest.find_member(site).is_some();
        !site.is_gateway()
            && (is_v1_member
                || (headers.iter()).any(|header| enrollment.takes_part(manifest, header, evidence))
                || evidence.v1_statements.contains_key(&site)
                || options.previous_amounts.contains_key(&site))
    };
    let enrollments = sites.into_iter().map(build_enrollment);
    enrollments.filter(has_line).collect()
}

fn build_period_part(
    manifest: &Manifest,
    evidence: &Evidence,
    enrollments: &[Enrollment],
    header: &Header,
    options: &CloseOptions,
) -> Part {
    // The opening balances are in the log's first period, and cancel the masks in the old statements.
    let has_migration = header.period == 0 && !evidence.v1_statements.is_empty();
    let migrated_part = has_migration.then_some(MigratedPart {
        first_interval: *options.intervals.start(),
    });
    let mut part = Part {
        weights_kwh: Vec::new(),
        interval_count: count_intervals(header),
        accounts: Vec::new(),
        has_ended: header.is_period_end,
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
        part.accounts.push(account);
    }
    part
}

/// Each member is paid its own saved total, and the pool takes what the two ends of a link disagree on.
fn build_v1_part(manifest: &Manifest, evidence: &Evidence, enrollments: &[Enrollment]) -> Part {
    let statements = &evidence.v1_statements;
    let mut disputed_sites = BTreeSet::new();
    for (&site, statement) in statements {
        for peer in statement.links.keys().copied().map(NodeId) {
            if (statements.get(&peer)).is_some_and(|other| !statement.agrees_with(other)) {
                disputed_sites.extend([site, peer]);
            }
        }
    }
    let build_account = |enrollment: &Enrollment| {
        let mut account = Account::default();
        match statements.get(&enrollment.site) {
            Some(statement) => {
                account.position.money_picos = statement.sum_rounded_links().to_picos()
            }
            None => account.add_defect(Defect::Missing),
        }
        if disputed_sites.contains(&enrollment.site) {
            account.add_defect(Defect::LinkMismatch);
        }
        account
    };
    let revision = manifest.parameters.revision;
    Part {
        weights_kwh: (enrollments.iter())
            .map(|enrollment| manifest.get_weight_kwh(enrollment.site, revision))
            .collect(),
        interval_count: 1,
        accounts: enrollments.iter().map(build_account).collect(),
        has_ended: statements.values().all(|statement| statement.is_final),
    }
}
