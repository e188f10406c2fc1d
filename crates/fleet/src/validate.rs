//! Structural rules of manifests.

use crate::topology::{estimate_diameter, graph::Graph};
use anyhow::{Context, Result, ensure};
use nexbridge_migration::manifest::version_1::is_version_1;
use nexbridge_tables::{Link, MAX_SITE_COUNT};
use nexbridge_types::manifest::{MAX_LINK_COUNT, MAX_PRICE_MICROS_PER_KWH};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{
    Energy, FleetParameters, GatewaySet, Manifest, Member, NodeId, NodeManifest, Power,
};
use std::collections::HashMap;
use std::ops::RangeInclusive;

pub const MAX_OPERATOR_KEY_COUNT: usize = 32;
/// Bound of every nameplate value in W or Wh, so that the fleet's totals cannot overflow.
const MAX_NAMEPLATE_VALUE: i64 = 1_000_000_000_000;
const EPOCH_PERIOD_RANGE_MS: RangeInclusive<u32> = 50..=10_000;

/// Sets the fields of `parameters` that summarize `members` and `links`.
pub(crate) fn update_totals(parameters: &mut FleetParameters, members: &[Member], links: &[Link]) {
    let nameplates = || members.iter().map(|member| member.nameplate);
    parameters.gateways = members.iter().map(|member| member.id).collect();
    let gateways = members.iter().filter(|member| member.id.is_gateway());
    parameters.gateway_keys = gateways.clone().map(|member| member.keys.signing).collect();
    let reachable = gateways.filter(|member| member.address.is_some());
    parameters.gateway_members = reachable.cloned().collect();
    parameters.site_count = members
        .iter()
        .filter(|member| !member.id.is_gateway())
        .count() as u32;
    parameters.total_capacity = Energy(
        nameplates()
            .map(|nameplate| nameplate.capacity.0)
            .fold(0, i64::saturating_add),
    );
    let ratings = nameplates().map(|nameplate| nameplate.get_rating().0);
    parameters.total_rating = Power(ratings.fold(0, i64::saturating_add));
    // Validation rejects a link whose end is no member.
    let graph = Graph::new(members.iter().map(|member| member.id), links);
    parameters.site_diameter = graph.map_or(0, |graph| estimate_diameter(&graph));
}

pub fn validate_manifest(manifest: &Manifest) -> Result<()> {
    validate_members(&manifest.members)?;
    crate::zoning::validate_zones(manifest)?;
    validate_parameters(&manifest.parameters)?;
    let mut owners = HashMap::with_capacity(manifest.members.len());
    for member in &manifest.members {
        if let Some(other) = owners.insert(member.keys.signing, member.id) {
            anyhow::bail!("nodes {other} and {} have the same key", member.id);
        }
    }
    if let Some(pair) = manifest.links.windows(2).find(|pair| pair[0] >= pair[1]) {
        anyhow::bail!(
            "link {}-{} is duplicated or out of order",
            pair[1].0,
            pair[1].1
        );
    }
    let mut link_counts = vec![0; manifest.members.len()];
    for &(a, b) in &manifest.links {
        ensure!(
            a < b,
            "link {a}-{b} must join two nodes, with the lower id first"
        );
        let mut is_reachable = false;
        for id in [a, b] {
            let index = (manifest.find_member_index(id))
                .with_context(|| format!("link {a}-{b} names {id}, which is not a member"))?;
            link_counts[index] += 1;
            ensure!(
                link_counts[index] <= MAX_LINK_COUNT,
                "node {id} has more than {MAX_LINK_COUNT} links"
            );
            is_reachable |= manifest.members[index].address.is_some();
        }
        ensure!(is_reachable, "neither end of link {a}-{b} has an address");
    }
    let mut expected = manifest.parameters.clone();
    update_totals(&mut expected, &manifest.members, &manifest.links);
    if is_version_1(&manifest.parameters) {
        expected.gateway_keys.clear();
    }
    if manifest.parameters.gateway_members.is_empty() {
        expected.gateway_members.clear();
    }
    ensure!(
        expected == manifest.parameters,
        "the fleet totals do not match the members and links"
    );
    Ok(())
}

pub fn validate_node_manifest(manifest: &NodeManifest) -> Result<()> {
    let id = manifest.member.id;
    validate_parameters(&manifest.parameters)?;
    validate_member(&manifest.member)?;
    validate_members(&manifest.neighbors)?;
    ensure!(
        manifest.neighbors.len() <= MAX_LINK_COUNT,
        "node {id} has more than {MAX_LINK_COUNT} links"
    );
    ensure!(
        manifest.neighbors.iter().all(|neighbor| neighbor.id != id),
        "node {id} is its own neighbor"
    );
    Ok(())
}

fn validate_parameters(parameters: &FleetParameters) -> Result<()> {
    let FleetParameters {
        site_count,
        epoch_period_ms,
        tariff_micros_per_kwh,
        throughput_price_micros_per_kwh,
        ..
    } = parameters;
    ensure!(
        (1..=MAX_SITE_COUNT).contains(&(*site_count as usize)),
        "the fleet has {site_count} sites, expected 1 to {MAX_SITE_COUNT}"
    );
    ensure!(parameters.gateways.0 != 0, "the fleet has no gateway");
    let operator_key_count = parameters.operator_keys.len();
    ensure!(
        (1..=MAX_OPERATOR_KEY_COUNT).contains(&operator_key_count),
        "the fleet has {operator_key_count} operator keys, expected 1 to {MAX_OPERATOR_KEY_COUNT}"
    );
    ensure!(
        parameters.settlement_interval_s > 0,
        "settlement_interval_s is 0, expected at least 1"
    );
    ensure!(
        EPOCH_PERIOD_RANGE_MS.contains(epoch_period_ms),
        "epoch_period_ms is {epoch_period_ms}, expected {EPOCH_PERIOD_RANGE_MS:?}"
    );
    ensure!(
        tariff_micros_per_kwh.unsigned_abs() <= MAX_PRICE_MICROS_PER_KWH.unsigned_abs(),
        "tariff_micros_per_kwh is {tariff_micros_per_kwh}, expected a magnitude of at most {MAX_PRICE_MICROS_PER_KWH}"
    );
    ensure!(
        (0..=MAX_PRICE_MICROS_PER_KWH).contains(throughput_price_micros_per_kwh),
        "throughput_price_micros_per_kwh is {throughput_price_micros_per_kwh}, expected 0 to {MAX_PRICE_MICROS_PER_KWH}"
    );
    let remaining_gateways = GatewaySet(!parameters.waived_gateways.0);
    ensure!(
        remaining_gateways.is_majority_of(parameters.gateways),
        "the gateways that are not waived must be a majority"
    );
    Ok(())
}

fn validate_members(members: &[Member]) -> Result<()> {
    if let Some(pair) = members.windows(2).find(|pair| pair[0].id >= pair[1].id) {
        anyhow::bail!("node {} is duplicated or out of order", pair[1].id);
    }
    members.iter().try_for_each(validate_member)
}

pub(crate) fn validate_member(member: &Member) -> Result<()> {
    let Member { id, nameplate, .. } = member;
    ensure!(
        *id < NodeId::from_gateway_index(MAX_GATEWAY_COUNT),
        "node id {} is out of range",
        id.0
    );
    crate::address::validate_connectivity(member)?;
    for (name, value, minimum) in [
        (
            "capacity in Wh",
            nameplate.capacity.0,
            i64::from(!id.is_gateway()),
        ),
        ("charge limit in W", nameplate.max_charge.0, 0),
        ("discharge limit in W", nameplate.max_discharge.0, 0),
    ] {
        let maximum = if id.is_gateway() {
            0
        } else {
            MAX_NAMEPLATE_VALUE
        };
        ensure!(
            (minimum..=maximum).contains(&value),
            "node {id}: the {name} is {value}, expected {minimum} to {maximum}"
        );
    }
    Ok(())
}
