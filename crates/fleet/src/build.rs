//! Builds the first revision of a manifest. No I/O and no randomness.

use crate::topology::endpoint::list_endpoints;
use crate::topology::entry_sites::{add_entry_sites, enable_inlets};
use crate::topology::graph::Graph;
use crate::topology::list_link_peers;
use crate::validate::{update_totals, validate_manifest};
use anyhow::Result;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::{DEFAULT_EPOCH_PERIOD_MS, Finish};
use nexbridge_types::{FleetParameters, FleetTime, Manifest, Member, NodeId};
use std::num::NonZeroU32;

pub const DEFAULT_GATEWAY_COUNT: u8 = 3;
pub const FIRST_REVISION: u64 = 1;

/// The freely chosen fields of `FleetParameters`, where they are described.
#[derive(Clone, Copy, Debug)]
pub struct FleetSettings {
    pub settlement_origin: FleetTime,
    pub settlement_interval_s: u32,
    pub period_interval_count: Option<NonZeroU32>,
    pub tariff_micros_per_kwh: i64,
    pub throughput_price_micros_per_kwh: i64,
    pub finish: Finish,
    pub epoch_period_ms: u32,
    /// For tests. With 0, only a large fleet has inlets.
    pub sites_per_inlet: u32,
}

impl FleetSettings {
    /// Returns the defaults: 5-minute intervals, monthly periods, 0.10 per kWh of net energy and 0.03
    /// per kWh of throughput.
    pub fn new(settlement_origin: FleetTime) -> Self {
        Self {
            settlement_origin,
            settlement_interval_s: 300,
            period_interval_count: None,
            tariff_micros_per_kwh: 100_000,
            throughput_price_micros_per_kwh: 30_000,
            finish: Finish::default(),
            epoch_period_ms: DEFAULT_EPOCH_PERIOD_MS,
            sites_per_inlet: 0,
        }
    }
}

/// Builds and validates a manifest, and links every gateway to entry sites and to the other gateways.
///
/// `members` holds sites and gateways in any order. `site_links` may be in any order and direction.
/// The fleet id is derived from `authority_key`, so an authority key serves one fleet only.
pub fn build_manifest(
    mut members: Vec<Member>,
    site_links: &[(NodeId, NodeId)],
    authority_key: SignerKey,
    operator_keys: Vec<SignerKey>,
    settings: FleetSettings,
) -> Result<Manifest> {
    members.sort_unstable_by_key(|member| member.id);
    let graph = Graph::new(members.iter().map(|member| member.id), site_links)?;
    let mut links: Vec<_> = site_links.iter().map(|&(a, b)| order_link(a, b)).collect();
    attach_gateways(&graph, &members, &mut links, |_| true);

    let digest = blake3::derive_key("nexbridge v1 fleet id", &authority_key.0);
    let mut parameters = FleetParameters {
        fleet_id: std::array::from_fn(|index| digest[index]),
        revision: FIRST_REVISION,
        authority_key,
        operator_keys,
        settlement_origin: settings.settlement_origin,
        settlement_interval_s: settings.settlement_interval_s,
        period_interval_count: settings.period_interval_count,
        tariff_micros_per_kwh: settings.tariff_micros_per_kwh,
        throughput_price_micros_per_kwh: settings.throughput_price_micros_per_kwh,
        finish: settings.finish,
        epoch_period_ms: settings.epoch_period_ms,
        protocol_level: nexbridge_types::SUPPORTED_LEVELS.highest,
        ..FleetParameters::default()
    };
    parameters.inlets.site_spacing = settings.sites_per_inlet;
    enable_inlets(&mut parameters.inlets, members.len());
    update_totals(&mut parameters, &members, &links);
    let manifest = Manifest {
        parameters,
        members,
        links,
        former_members: Vec::new(),
        revisions: Vec::new(),
        zones: Default::default(),
    };
    validate_manifest(&manifest)?;
    Ok(manifest)
}

/// Adds the missing links from each gateway to entry sites and other gateways, and sorts `links`. A new entry
/// site's link can work, and `is_allowed` accepts it.
pub(crate) fn attach_gateways(
    graph: &Graph,
    members: &[Member],
    links: &mut Vec<(NodeId, NodeId)>,
    is_allowed: impl Fn((NodeId, NodeId)) -> bool,
) {
    let gateways = &members[graph.ids.len()..];
    let list_entry_sites = |gateway: &Member| {
        let peers = list_link_peers(links, gateway.id);
        peers.filter_map(|peer| graph.find_vertex(peer)).collect()
    };
    let mut entry_sites: Vec<_> = gateways.iter().map(list_entry_sites).collect();
    let endpoints = list_endpoints(members);
    add_entry_sites(graph, &mut entry_sites, &|index, vertex| {
        endpoints[vertex].can_link_to(endpoints[graph.ids.len() + index])
            && is_allowed((graph.ids[vertex], gateways[index].id))
    });
    for (index, gateway) in gateways.iter().enumerate() {
        links.extend((entry_sites[index].iter()).map(|&vertex| (graph.ids[vertex], gateway.id)));
        links.extend(gateways[..index].iter().map(|other| (other.id, gateway.id)));
    }
    links.sort_unstable();
    links.dedup();
}

fn order_link(a: NodeId, b: NodeId) -> (NodeId, NodeId) {
    (a.min(b), a.max(b))
}
