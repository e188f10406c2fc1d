//! Finds the approved adjustments that a member's amount includes.

use super::claim::Claim;
use super::defect::Defect;
use super::evidence::Evidence;
use nexbridge_settlement::AdjustmentRequest;
use nexbridge_types::NodeId;

/// Returns those that `site` has filed in the period of `claim`, from the newest to the oldest.
pub(super) fn list_filed_requests(
    evidence: &Evidence,
    site: NodeId,
    claim: &Claim,
) -> Result<Vec<AdjustmentRequest>, Defect> {
    let (mut requests, mut id) = (Vec::new(), claim.approvals.newest_id);
    while id != claim.approvals.start_id {
        let request = (evidence.approved_requests.get(&(site, id)))
            .filter(|request| !requests.contains(*request))
            .ok_or(Defect::UnknownApproval(id))?;
        requests.push(request.clone());
        id = request.previous_id;
    }
    Ok(requests)
}
