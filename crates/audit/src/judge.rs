//! Turns the findings of an audit into sanctions.
//!
//! A site is named only on signed statements that no honest site makes: an invalid proof, or contradictions
//! with two different peers. A crash or a lost message can at most suspend it.

use crate::inspection::Findings;
use crate::{Sanction, Verdict};
use nexbridge_types::NodeId;
use std::collections::BTreeSet;

/// More repeated gaps than this come from the network, and suspensions would worsen them.
const MAX_SUSPENSION_COUNT: usize = 4;

/// `verdicts` are in force, and `previously_unproven` is from the previous audit of the same alarm.
pub fn decide_sanctions(
    findings: &Findings,
    previously_unproven: &BTreeSet<NodeId>,
    verdicts: &[Verdict],
) -> Vec<(NodeId, Sanction)> {
    let mut links = findings.disputed_links.clone();
    let mut named = findings.liars.clone();
    for verdict in verdicts {
        match verdict.sanction {
            Sanction::Named => drop(named.insert(verdict.site)),
            Sanction::LinkCut { peer } => drop(links.insert((verdict.site, peer))),
            Sanction::Suspended => {}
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
    let mut suspended = findings.out_of_bounds_sites.clone();
    let repeated = findings.unproven_nodes.intersection(previously_unproven);
    if !findings.has_culprit() && repeated.clone().count() <= MAX_SUSPENSION_COUNT {
        suspended.extend(repeated);
    }
    let is_new = |(site, sanction): &(NodeId, Sanction)| {
        let is_same = |verdict: &Verdict| (verdict.site, verdict.sanction) == (*site, *sanction);
        !site.is_gateway() && !verdicts.iter().any(is_same)
    };
    (named.iter().map(|site| (*site, Sanction::Named)))
        .chain(
            suspended
                .difference(&named)
                .map(|site| (*site, Sanction::Suspended)),
        )
        .chain(
            links
                .into_iter()
                .map(|(site, peer)| (site, Sanction::LinkCut { peer })),
        )
        .filter(is_new)
        .collect()
}
