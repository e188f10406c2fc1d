//! Turns the findings of an audit into sanctions.
//!
//! A site is named only on signed statements that no honest site makes: an invalid proof, or contradictions
//! with two different peers. A gap suspends a site or a link only if witnesses have confirmed it, and recurs.

use crate::gaps::Gap;
use crate::inspection::Findings;
use crate::{POWER_CAP, Sanction, Verdict};
use nexbridge_types::NodeId;
use std::collections::BTreeSet;

/// The gaps of earlier audits.
#[derive(Default)]
pub struct GapHistory {
    /// The suspects of each confirmed gap. The manifest's members and links bound it.
    confirmed: BTreeSet<(NodeId, NodeId)>,
    last_unconfirmed: Option<Gap>,
}

impl GapHistory {
    pub fn record_findings(&mut self, findings: &Findings) {
        match findings.confirmed_gap {
            Some(gap) => _ = self.confirmed.insert(gap.get_suspects()),
            None => self.last_unconfirmed = findings.gap.or(self.last_unconfirmed),
        }
    }
}

/// The sites that have admitted an excess of power in spite of a cap.
#[derive(Default)]
pub struct ExcessHistory(BTreeSet<NodeId>);

impl ExcessHistory {
    /// Judges a `site` that admits more power than it is enrolled with. `verdicts` are in force.
    pub fn decide_sanction(
        &mut self,
        site: NodeId,
        has_lasting_sign: bool,
        verdicts: &[Verdict],
    ) -> Option<Sanction> {
        let is_in_force = |sanction| {
            (verdicts.iter()).any(|verdict| (verdict.site, verdict.sanction) == (site, sanction))
        };
        let sanction = if !is_in_force(POWER_CAP) {
            self.0.remove(&site);
            Sanction::ExcessPower {
                is_capped: has_lasting_sign,
            }
        } else if self.0.insert(site) {
            // After a restart, the site may join an epoch before the cap arrives.
            return None;
        } else {
            Sanction::Suspended
        };
        (!is_in_force(sanction)).then_some(sanction)
    }
}

/// `verdicts` are in force.
pub fn decide_sanctions(
    findings: &Findings,
    history: &GapHistory,
    verdicts: &[Verdict],
) -> Vec<(NodeId, Sanction)> {
    let mut links = findings.disputed_links.clone();
    let mut named = findings.liars.clone();
    for verdict in verdicts {
        match verdict.sanction {
            Sanction::Named => drop(named.insert(verdict.site)),
            Sanction::LinkCut { peer } => drop(links.insert((verdict.site, peer))),
            Sanction::Suspended
            | Sanction::LinkSuspended { .. }
            | Sanction::Unaudited { .. }
            | Sanction::ExcessPower { .. } => {}
        }
    }
    // A named site explains the disputes that it is part of.
    links.retain(|(site, peer)| !named.contains(site) && !named.contains(peer));
    for &(site, peer) in &links {
        let count_disputes = |node| {
            links
                .iter()
                .filter(|link| link.0 == node || link.1 == node)
                .count()
        };
        // Gateways are trusted, and have higher ids than sites.
        if peer.is_gateway() || count_disputes(site) > 1 {
            named.insert(site);
        }
        if count_disputes(peer) > 1 {
            named.insert(peer);
        }
    }
    links.retain(|(site, peer)| !named.contains(site) && !named.contains(peer));
    let mut suspensions = Vec::from_iter(
        (findings.out_of_bounds_sites.difference(&named)).map(|site| (*site, Sanction::Suspended)),
    );
    if !findings.has_culprit() {
        suspensions = match findings.confirmed_gap {
            Some(gap) => decide_gap_sanctions(gap, history, verdicts),
            None => Vec::from_iter(find_unaudited_site(findings, history)),
        };
    }
    let is_new = |(site, sanction): &(NodeId, Sanction)| {
        let is_same = |verdict: &Verdict| (verdict.site, verdict.sanction) == (*site, *sanction);
        !site.is_gateway() && !verdicts.iter().any(is_same)
    };
    (named.iter().map(|site| (*site, Sanction::Named)))
        .chain(suspensions)
        .chain(
            links
                .into_iter()
                .map(|(site, peer)| (site, Sanction::LinkCut { peer })),
        )
        .filter(is_new)
        .collect()
}

/// Every confirmed gap has a faulty suspect. So with one faulty site, no other is a suspect with two peers.
fn decide_gap_sanctions(
    gap: Gap,
    history: &GapHistory,
    verdicts: &[Verdict],
) -> Vec<(NodeId, Sanction)> {
    let (mut earlier_gaps, mut isolated_sites) = (history.confirmed.clone(), BTreeSet::new());
    for verdict in verdicts {
        match verdict.sanction {
            Sanction::Named | Sanction::Suspended => _ = isolated_sites.insert(verdict.site),
            Sanction::LinkCut { peer } | Sanction::LinkSuspended { peer } => {
                earlier_gaps.insert((verdict.site, peer));
            }
            Sanction::Unaudited { .. } | Sanction::ExcessPower { .. } => {}
        }
    }
    // An isolated site explains the gaps that it is part of.
    earlier_gaps
        .retain(|(site, peer)| !isolated_sites.contains(site) && !isolated_sites.contains(peer));
    let (site, peer) = gap.get_suspects();
    let is_repeated_link = site != peer && earlier_gaps.remove(&(site, peer));
    let mut suspects = BTreeSet::from([site, peer]);
    suspects.retain(|node| {
        !node.is_gateway()
            && (earlier_gaps.iter()).any(|(left, right)| left == node || right == node)
    });
    if suspects.is_empty() && is_repeated_link {
        return vec![(site, Sanction::LinkSuspended { peer })];
    }
    Vec::from_iter(suspects.into_iter().map(|site| (site, Sanction::Suspended)))
}

/// Returns the site that is an end of this unconfirmed gap and of the previous one.
fn find_unaudited_site(findings: &Findings, history: &GapHistory) -> Option<(NodeId, Sanction)> {
    let previous = history.last_unconfirmed?.get_reference();
    let current = findings.gap?.get_reference();
    let (site, peer) = [
        (current.node, current.referrer),
        (current.referrer, current.node),
    ]
    .into_iter()
    .find(|(site, _)| [previous.node, previous.referrer].contains(site))?;
    Some((site, Sanction::Unaudited { peer }))
}
