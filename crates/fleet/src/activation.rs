//! Whether a fleet is ready for its next protocol level. No I/O.

use crate::topology::TopologyReport;
use anyhow::{Result, ensure};
use nexbridge_types::{FleetParameters, Level, Manifest, NodeId, SUPPORTED_LEVELS};

/// The share of the capacity that may become outdated.
const MAX_OUTDATED_PERCENT: i64 = 1;

/// Fails unless this release can activate `level`. No option overrides that.
pub fn check_next_level(parameters: &FleetParameters, level: Level) -> Result<()> {
    let current_level = parameters.protocol_level;
    ensure!(
        level > current_level,
        "the fleet already has protocol level {current_level}, and a level only rises"
    );
    ensure!(
        SUPPORTED_LEVELS.contains(level),
        "this release supports only up to level {}; run the command of a release that has level {level}",
        SUPPORTED_LEVELS.highest
    );
    Ok(())
}

/// Returns the reasons against an activation after which only the nodes that are `is_ready` remain in service.
pub fn list_objections(
    manifest: &Manifest,
    is_ready: impl Fn(NodeId) -> bool,
) -> Result<Vec<String>> {
    let mut objections = Vec::new();
    let (ready, outdated): (Vec<_>, Vec<_>) =
        (manifest.members.iter()).partition(|member| is_ready(member.id));
    for gateway in outdated.iter().filter(|member| member.id.is_gateway()) {
        objections.push(format!(
            "gateway {} lacks the level or has not answered",
            gateway.id
        ));
    }
    let outdated_wh: i64 = outdated
        .iter()
        .map(|member| member.nameplate.capacity.0)
        .sum();
    let total_wh = manifest.parameters.total_capacity.0;
    if outdated_wh > total_wh * MAX_OUTDATED_PERCENT / 100 {
        objections.push(format!(
            "{:.2}% of the capacity would drop out, more than {MAX_OUTDATED_PERCENT}%",
            100.0 * outdated_wh as f64 / total_wh as f64
        ));
    }
    let links = Vec::from_iter(
        (manifest.links.iter().copied()).filter(|&(a, b)| is_ready(a) && is_ready(b)),
    );
    let report = TopologyReport::new(ready.iter().map(|member| member.id), &links)?;
    if !report.is_healthy() {
        objections.push(format!(
            "the other sites would fail `fleet check`: components {}, cut points {}, sites with too few neighbors {}, \
             with too many {}, diameter {} (limit {})",
            report.component_count,
            report.cut_points.len(),
            report.low_degree_sites.len(),
            report.high_degree_sites.len(),
            report.diameter.hop_count,
            report.get_diameter_limit()
        ));
    }
    Ok(objections)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fleet::{assert_error, build_specification, create_authority};

    /// Returns 200 equal sites, of which each links to its successors at the `distances`.
    fn build_manifest(distances: &[u32]) -> Manifest {
        let (_temporary, _, authority) = create_authority(&build_specification(200, None));
        let mut manifest = authority.get_manifest().clone();
        let list_links = |id| {
            distances
                .iter()
                .map(move |distance| (NodeId(id), NodeId((id + distance) % 200)))
        };
        manifest.links = (0..200).flat_map(list_links).collect();
        manifest
    }

    #[test]
    fn each_rule_has_its_own_objection() {
        let (dense, sparse) = (build_manifest(&[1, 7, 41]), build_manifest(&[9, 10]));
        let every_site = Vec::from_iter((0..200).map(NodeId));
        for (manifest, outdated_ids, expected) in [
            (&dense, &[][..], &[][..]),
            (&dense, &[0, 100].map(NodeId), &[]),
            (
                &dense,
                &[0, 50, 100].map(NodeId),
                &["1.50% of the capacity"],
            ),
            (&dense, &[NodeId::from_gateway_index(1)], &["gateway g1"]),
            (
                &dense,
                &every_site,
                &["100.00% of the capacity", "components 0"],
            ),
            (&sparse, &[], &[]),
            (&sparse, &[NodeId(0)], &["too few neighbors 4"]),
        ] {
            let objections = list_objections(manifest, |id| !outdated_ids.contains(&id)).unwrap();
            assert_eq!(objections.len(), expected.len(), "{objections:?}");
            for (objection, part) in objections.iter().zip(expected) {
                assert!(objection.contains(part), "{objection}");
            }
        }
    }

    #[test]
    fn level_must_rise_and_be_supported() {
        let parameters = FleetParameters::default();
        assert_error(check_next_level(&parameters, Level::FIRST), "only rises");
        let level = Level(SUPPORTED_LEVELS.highest.0 + 1);
        assert_error(check_next_level(&parameters, level), "supports only up to");
    }
}
