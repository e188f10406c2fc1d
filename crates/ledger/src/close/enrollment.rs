//! Which members a close must account for.

use super::{CloseOptions, Evidence};
use nexbridge_settlement::Header;
use nexbridge_types::manifest::{FormerMember, RevisionKind};
use nexbridge_types::{Manifest, Member, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// What the manifest says of one member, now or earlier.
pub(super) struct Enrollment {
    pub site: NodeId,
    /// The largest that it has had.
    pub rating_w: i128,
    /// Zero if the manifest has never listed it.
    pub first_revision: u64,
    pub is_retiring: bool,
    /// The revision that has removed it.
    pub removal_revision: Option<u64>,
}

impl Enrollment {
    fn new(manifest: &Manifest, site: NodeId, former_entries: &[&FormerMember]) -> Self {
        let member = manifest.find_member(site);
        let entries = former_entries
            .iter()
            .map(|former| &former.member)
            .chain(member);
        let first_revision = entries.clone().map(Member::get_first_revision).min();
        let ratings = entries.map(|entry| entry.nameplate.get_rating().0);
        let last_entry = former_entries.last().filter(|_| member.is_none());
        Self {
            site,
            rating_w: ratings.max().unwrap_or(0).into(),
            first_revision: first_revision.unwrap_or(0),
            is_retiring: member.is_none_or(|member| member.is_retiring),
            removal_revision: last_entry.map(|former| former.last_revision + 1),
        }
    }

    /// Whether the close needs this member's statement for the period of `header`. One that has joined
    /// during the period has no weight, but may have moved energy unless it is known to have no receipt.
    pub fn takes_part(&self, manifest: &Manifest, header: &Header, evidence: &Evidence) -> bool {
        let has_joined = self.first_revision > header.weight_revision
            && (!header.is_period_end || self.first_revision <= header.next_weight_revision);
        let has_no_receipt = || {
            evidence.opening_periods.get(&self.site) > Some(&header.period)
                || self.is_log_complete(manifest, header, evidence)
        };
        manifest.get_weight_kwh(self.site, header.weight_revision) > 0
            || evidence.claims.contains_key(&(self.site, header.period))
            || (has_joined && !has_no_receipt())
    }

    /// Whether the gateways have shown the member's newest receipt of the period. A log that was
    /// rebuilt since has only what the sites have returned so far.
    pub fn is_log_complete(
        &self,
        manifest: &Manifest,
        header: &Header,
        evidence: &Evidence,
    ) -> bool {
        let parameters = &manifest.parameters;
        // Release 0.2.0 recorded no kind, so any of its revisions may be the rebuild.
        let rebuild_revision = (manifest.find_newest_revision(RevisionKind::LogRebuild))
            .unwrap_or(manifest.get_last_undated_revision());
        evidence.has_log
            && evidence.gateway_revision <= parameters.revision
            && (parameters.log_generation == 0
                || rebuild_revision <= header.weight_revision.max(self.first_revision))
    }
}

/// The members that take part in a period, or have records of release 0.1.0 or an earlier amount, sorted by id.
pub(super) fn list_enrollments(
    manifest: &Manifest,
    evidence: &Evidence,
    headers: &[&Header],
    options: &CloseOptions,
    is_v1_member: impl Fn(NodeId) -> bool,
) -> Vec<Enrollment> {
    let mut former_entries = BTreeMap::<_, Vec<_>>::new();
    for former in &manifest.former_members {
        former_entries
            .entry(former.member.id)
            .or_default()
            .push(former);
    }
    let mut sites: BTreeSet<_> = manifest.members.iter().map(|member| member.id).collect();
    sites.extend(former_entries.keys().chain(options.previous_amounts.keys()));
    let build_enrollment = |site| {
        let entries = former_entries.get(&site).map_or(&[][..], Vec::as_slice);
        Enrollment::new(manifest, site, entries)
    };
    let has_line = |enrollment: &Enrollment| {
        let site = enrollment.site;
        !site.is_gateway()
            && ((headers.iter()).any(|header| enrollment.takes_part(manifest, header, evidence))
                || is_v1_member(site)
                || options.previous_amounts.contains_key(&site))
    };
    sites
        .into_iter()
        .map(build_enrollment)
        .filter(has_line)
        .collect()
}

/// Returns the members that have joined during a period of the close, and that a rebuilt log may wrongly
/// show without a receipt in it.
pub fn list_unproven_joiners(
    manifest: &Manifest,
    evidence: &Evidence,
    options: &CloseOptions,
) -> Vec<NodeId> {
    let headers = Vec::from_iter(
        evidence
            .headers
            .values()
            .filter(|header| options.covers_period(header)),
    );
    let is_unproven = |enrollment: &Enrollment| {
        headers.iter().any(|header| {
            enrollment.first_revision > header.weight_revision
                && enrollment.takes_part(manifest, header, evidence)
                && !evidence
                    .claims
                    .contains_key(&(enrollment.site, header.period))
        })
    };
    let enrollments = list_enrollments(manifest, evidence, &headers, options, |_| false);
    Vec::from_iter(
        enrollments
            .into_iter()
            .filter(is_unproven)
            .map(|enrollment| enrollment.site),
    )
}
