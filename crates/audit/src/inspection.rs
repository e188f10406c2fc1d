//! One audit at its gateway: the verified reports, and what follows from them.

use crate::gaps::Gap;
use crate::message::*;
use crate::proof::Claim;
use crate::reference::Reference;
use nexbridge_dispatch::LaneUnit;
use nexbridge_types::{Member, NodeId, SecretKey, Signed};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProofState {
    /// Also if the audit requires no proof, or the report is a denial.
    Valid,
    Invalid,
    /// The site admits that its input is out of bounds.
    Absent,
    /// The site's nameplate exceeds that in the gateway's revision.
    Inconclusive,
}

/// A report with a valid signature.
pub struct VerifiedReport {
    report: Report,
    proof_state: ProofState,
}

impl VerifiedReport {
    /// `member` is the report's node, and `secret` the gateway's.
    pub fn verify(
        signed: Signed<Report>,
        (request, unit): (Request, LaneUnit),
        member: &Member,
        secret: &SecretKey,
    ) -> Option<Self> {
        if !signed.is_signed_by(&member.keys.signing) {
            return None;
        }
        let mut report = signed.value;
        let peak = member.compute_peak_nameplate();
        // A site that lacks the newest revision proves narrower bounds.
        let nameplate = (report.evidence.as_ref()).map_or(peak, |evidence| evidence.nameplate);
        let is_within_peak = (0..=peak.capacity.0).contains(&nameplate.capacity.0)
            && (0..=peak.max_charge.0).contains(&nameplate.max_charge.0)
            && (0..=peak.max_discharge.0).contains(&nameplate.max_discharge.0);
        let claim = Claim {
            request,
            node: member.id,
            nameplate,
            unit,
        };
        let proof_state = match &report.evidence {
            None => ProofState::Valid,
            Some(evidence) if !is_well_formed(member.id, evidence) => ProofState::Invalid,
            Some(_) if !request.requires_proof(member.id) => ProofState::Valid,
            Some(_) if !is_within_peak => ProofState::Inconclusive,
            Some(evidence) if matches!(evidence.proof, Proof::None) => ProofState::Absent,
            Some(evidence) if claim.verify_proof(evidence, secret) => ProofState::Valid,
            Some(_) => ProofState::Invalid,
        };
        if let Some(evidence) = &mut report.evidence {
            evidence.proof = Proof::None;
        }
        Some(Self {
            report,
            proof_state,
        })
    }
}

/// A repeated term, or a link to the node itself, would escape the comparison with the other end.
fn is_well_formed(node: NodeId, evidence: &Evidence) -> bool {
    let has_link = |peer| evidence.masks.iter().any(|(other, _)| *other == peer);
    evidence.masks.is_sorted_by(|left, right| left.0 < right.0)
        && evidence
            .children
            .is_sorted_by(|left, right| left.peer < right.peer)
        && evidence.children.iter().all(|child| has_link(child.peer))
        && !has_link(node)
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Sites that have signed an invalid proof.
    pub liars: BTreeSet<NodeId>,
    /// Links whose ends have signed contradicting reports, with the lower id first.
    pub disputed_links: BTreeSet<(NodeId, NodeId)>,
    /// Sites that admit an input that is out of bounds.
    pub out_of_bounds_sites: BTreeSet<NodeId>,
    pub gap: Option<Gap>,
    /// What the neighbors' testimony leaves of `gap`.
    pub confirmed_gap: Option<Gap>,
    /// The sum nearest to the root that has no report. Any relay may have dropped it.
    pub missing_report: Option<(Reference, SumId)>,
    /// A peer that shares a mask with a node of the tree, but is not in the tree.
    pub uncounted_peer: Option<Reference>,
    pub counted_sums: BTreeMap<NodeId, SumId>,
}

impl Findings {
    pub fn has_culprit(&self) -> bool {
        !(self.liars.is_empty()
            && self.disputed_links.is_empty()
            && self.out_of_bounds_sites.is_empty())
    }

    fn add_dispute(&mut self, node: NodeId, peer: NodeId) {
        self.disputed_links.insert((node.min(peer), node.max(peer)));
    }
}

pub struct Inspection {
    pub request: Request,
    pub unit: LaneUnit,
    pub root_sum_id: SumId,
    /// By node, parent and sum.
    reports: BTreeMap<(NodeId, NodeId, SumId), VerifiedReport>,
}

impl Inspection {
    pub fn new(request: Request, unit: LaneUnit, root_sum_id: SumId) -> Self {
        Self {
            request,
            unit,
            root_sum_id,
            reports: BTreeMap::new(),
        }
    }

    pub fn add_report(&mut self, verified: VerifiedReport) {
        let Report {
            node,
            parent,
            sum_id,
            ..
        } = verified.report;
        self.reports
            .entry((node, parent, sum_id))
            .or_insert(verified);
    }

    /// Walks the tree of sums from the root, as far as its reports have arrived.
    pub fn compute_findings(&self) -> Findings {
        let mut findings = Findings::default();
        let mut tree = BTreeMap::new();
        let gateway = self.request.gateway;
        let mut pending = VecDeque::from([(gateway, gateway, self.root_sum_id, None)]);
        while let Some((node, parent, sum_id, commitment)) = pending.pop_front() {
            let reference = Reference::new(parent, node);
            let verified = self.reports.get(&(node, parent, sum_id));
            let Some(VerifiedReport {
                report,
                proof_state,
            }) = verified
            else {
                findings.missing_report.get_or_insert((reference, sum_id));
                continue;
            };
            let Some(evidence) = &report.evidence else {
                findings.add_dispute(node, parent);
                continue;
            };
            if commitment.is_some_and(|commitment| commitment != evidence.sum) {
                findings.add_dispute(node, parent);
            }
            match proof_state {
                ProofState::Valid => {}
                ProofState::Invalid => _ = findings.liars.insert(node),
                ProofState::Absent => _ = findings.out_of_bounds_sites.insert(node),
                ProofState::Inconclusive => findings.gap = Some(Gap::Node(reference)),
            }
            // A sum whose masks do not cancel can count a node twice.
            if tree.insert(node, evidence).is_some() {
                findings.gap = Some(Gap::Link(reference));
                continue;
            }
            findings.counted_sums.insert(node, sum_id);
            let children = evidence.children.iter();
            pending.extend(
                children.map(|child| (child.peer, node, child.sum_id, Some(child.commitment))),
            );
        }
        compare_masks(&tree, &mut findings);
        findings
    }
}

fn compare_masks(tree: &BTreeMap<NodeId, &Evidence>, findings: &mut Findings) {
    for (&node, evidence) in tree {
        for (peer, mask) in &evidence.masks {
            let reference = Reference::new(node, *peer);
            let Some(peer_evidence) = tree.get(peer) else {
                findings.uncounted_peer.get_or_insert(reference);
                continue;
            };
            match peer_evidence.masks.iter().find(|(other, _)| *other == node) {
                Some((_, peer_mask)) if peer_mask == mask => {}
                Some(_) => findings.add_dispute(node, *peer),
                None => findings.gap = Some(Gap::Link(reference)),
            }
        }
    }
}
