//! Turns the findings of an audit into sanctions.
//!
//! A site is named only on signed statements that no honest site makes: an invalid proof, or contradictions
//! with two different peers. A crash can at most suspend the site that has crashed, if it recurs.

use crate::gaps::Gaps;
use crate::inspection::{Findings, Reference};
use crate::{Sanction, Verdict};
use nexbridge_types::NodeId;
use std::collections::BTreeSet;

/// More suspensions for gaps than this come from the network, and would worsen its state.
const MAX_SUSPENSION_COUNT: usize = 4;

/// `verdicts` are in force, and `previous` are the gaps of recent audits.
pub fn decide_sanctions(
    findings: &Findings,
    previous: &Gaps,
    verdicts: &[Verdict],
) -> Vec<(NodeId, Sanction)> {
    let mut links = findings.disputed_links.clone();
    let mut named = findings.liars.clone();
    for verdict in verdicts {
        match verdict.sanction {
            Sanction::Named => drop(named.insert(verdict.site)),
            Sanction::LinkCut { peer } => drop(links.insert((verdict.site, peer))),
            Sanction::Suspended | Sanction::LinkSuspended { .. } => {}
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
        suspensions = decide_gap_sanctions(&findings.gaps, previous, verdicts);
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

/// Every link gap has a faulty end. So with one faulty site, no other has link gaps with two peers.
fn decide_gap_sanctions(
    gaps: &Gaps,
    previous: &Gaps,
    verdicts: &[Verdict],
) -> Vec<(NodeId, Sanction)> {
    let (mut cut_links, mut isolated_sites) = (BTreeSet::new(), BTreeSet::new());
    for verdict in verdicts {
        match verdict.sanction {
            Sanction::Named | Sanction::Suspended => isolated_sites.insert(verdict.site),
            Sanction::LinkCut { peer } | Sanction::LinkSuspended { peer } => {
                cut_links.insert((verdict.site, peer))
            }
        };
    }
    let mut earlier_links = cut_links.clone();
    earlier_links.extend(previous.links.iter().map(|gap| gap.to_link()));
    // An isolated site explains the gaps that it is part of.
    earlier_links
        .retain(|(site, peer)| !isolated_sites.contains(site) && !isolated_sites.contains(peer));
    let (mut sites, mut links) = (BTreeSet::new(), BTreeSet::new());
    let is_excluded =
        |gap: &&Reference| cut_links.contains(&gap.to_link()) || isolated_sites.contains(&gap.node);
    for gap in gaps.links.union(&gaps.nodes).filter(is_excluded) {
        // The referrer claims to use a link that a verdict has cut.
        let is_repeated = previous.links.contains(gap) || previous.nodes.contains(gap);
        sites.extend(is_repeated.then_some(gap.referrer));
    }
    for gap in gaps.nodes.iter().filter(|gap| !is_excluded(gap)) {
        let is_repeated = (previous.nodes.iter()).any(|other| other.node == gap.node);
        sites.extend(is_repeated.then_some(gap.node));
    }
    for gap in gaps.links.iter().filter(|gap| !is_excluded(gap)) {
        let link = gap.to_link();
        let has_other_gap = |node: &NodeId| {
            let mut other_links = earlier_links.iter().filter(|other| **other != link);
            !node.is_gateway() && other_links.any(|(site, peer)| site == node || peer == node)
        };
        sites.extend([gap.referrer, gap.node].into_iter().filter(has_other_gap));
        links.extend(earlier_links.get(&link));
    }
    links.retain(|(site, peer): &(NodeId, NodeId)| {
        site != peer && !sites.contains(site) && !sites.contains(peer)
    });
    if sites.len() + links.len() > MAX_SUSPENSION_COUNT {
        return Vec::new();
    }
    let link_sanctions =
        (links.into_iter()).map(|(site, peer)| (site, Sanction::LinkSuspended { peer }));
    (sites.into_iter().map(|site| (site, Sanction::Suspended)))
        .chain(link_sanctions)
        .collect()
}
