//! Asks the gateways which sites and links work, for the commands that choose links.

use anyhow::{Context, Result};
use nexbridge_api::mesh::LinkState;
use nexbridge_api::{OutageCause, Status};
use nexbridge_client::GatewayClient;
use nexbridge_fleet::topology::LiveState;
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeSet;

/// A site that the gateway's revision lacks is absent.
pub fn fetch_live_state(manifest: &Manifest, client: &GatewayClient) -> Result<LiveState> {
    let fleet_id = hex::encode(manifest.parameters.fleet_id);
    let (indexes, statuses): (Vec<_>, Vec<_>) =
        (client.fetch_all_statuses().into_iter().enumerate())
            .filter_map(|(index, status)| Some((index, status.ok()?)))
            .filter(|(_, status)| status.fleet_id == fleet_id && status.mesh.is_some())
            .unzip();
    let (best_index, best) = Status::select_best(&statuses)
        .filter(|(_, status)| status.holds_command && status.reachable_site_count > Some(0))
        .context("no gateway that holds the command has listed any site")?;
    let mesh = client.fetch_mesh(indexes[best_index], usize::MAX)?;
    let revision = mesh.summary.map_or(0, |summary| summary.manifest_revision);
    let newer_sites = (manifest.members.iter())
        .filter(|member| !member.id.is_gateway() && member.get_first_revision() > revision)
        .map(|member| member.id);
    let absent_sites =
        BTreeSet::from_iter((mesh.unreachable_site_ids.into_iter().map(NodeId)).chain(newer_sites));
    let mut pending_sites = BTreeSet::new();
    if best.pending_site_count > 0 {
        let outages = client
            .fetch_outages(indexes[best_index])?
            .outages
            .into_iter();
        let pending = outages.filter(|outage| outage.cause == OutageCause::Pending);
        pending_sites.extend(pending.map(|outage| NodeId(outage.site_id)));
    }

    // A site may reach only some of the gateways.
    let mut stranded_ids = mesh.stranded_site_ids;
    for (&index, status) in indexes.iter().zip(&statuses) {
        if index != indexes[best_index]
            && status.mesh.is_some_and(|mesh| mesh.stranded_site_count > 0)
        {
            let mesh = client.fetch_mesh(index, usize::MAX);
            stranded_ids.extend(mesh.into_iter().flat_map(|mesh| mesh.stranded_site_ids));
        }
    }
    let dead_links = (mesh.faulty_links.iter())
        .filter(|link| link.state == LinkState::Dead)
        .map(|link| Ok((link.node_a.parse()?, link.node_b.parse()?)));
    let excluded_ids = (best.exclusions.iter()).flat_map(|exclusion| {
        exclusion
            .peer_site_id
            .into_iter()
            .chain([exclusion.site_id])
    });
    Ok(LiveState {
        stranded_sites: &absent_sites & &stranded_ids.into_iter().map(NodeId).collect(),
        pending_sites: &absent_sites & &pending_sites,
        absent_sites,
        dead_links: dead_links.collect::<Result<_>>()?,
        excluded_sites: excluded_ids.map(NodeId).collect(),
    })
}
