//! The layouts of version 1 manifests and updates. Their signatures cover these encodings, so no
//! field may change.

use super::layout;
use nexbridge_types as current;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::Finish;
use nexbridge_types::{Energy, FleetTime, GatewaySet, Nameplate, NodeId, Power, PublicKeys};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Whether `parameters` come from a version 1 file. Such a fleet settles nothing until
/// `fleet upgrade` has added the gateways' keys.
pub fn is_version_1(parameters: &current::FleetParameters) -> bool {
    parameters.gateway_keys.is_empty()
}

#[derive(Serialize, Deserialize)]
pub struct FleetParameters {
    fleet_id: [u8; 16],
    revision: u64,
    authority_key: SignerKey,
    operator_keys: Vec<SignerKey>,
    gateways: GatewaySet,
    site_count: u32,
    total_capacity: Energy,
    total_rating: Power,
    site_diameter: u32,
    settlement_origin: FleetTime,
    settlement_interval_s: u32,
    tariff_micros_per_kwh: i64,
    finish: Finish,
    epoch_period_ms: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    id: NodeId,
    keys: PublicKeys,
    address: Option<SocketAddr>,
    nameplate: Nameplate,
}

pub type Manifest = layout::Manifest<FleetParameters, Member>;
pub type NodeManifest = layout::NodeManifest<FleetParameters, Member>;
pub type ManifestUpdate = layout::ManifestUpdate<FleetParameters, Member>;

impl layout::Domains for FleetParameters {
    const MANIFEST: &'static str = "nexbridge manifest v1\0";
    const NODE_MANIFEST: &'static str = "nexbridge node manifest v1\0";
    const UPDATE: &'static str = "nexbridge manifest update v1\0";
}

/// A field that version 1 lacks takes its `Default`.
impl From<FleetParameters> for current::FleetParameters {
    fn from(old: FleetParameters) -> Self {
        Self {
            fleet_id: old.fleet_id,
            revision: old.revision,
            authority_key: old.authority_key,
            operator_keys: old.operator_keys,
            gateways: old.gateways,
            site_count: old.site_count,
            total_capacity: old.total_capacity,
            total_rating: old.total_rating,
            site_diameter: old.site_diameter,
            settlement_origin: old.settlement_origin,
            settlement_interval_s: old.settlement_interval_s,
            tariff_micros_per_kwh: old.tariff_micros_per_kwh,
            finish: old.finish,
            epoch_period_ms: old.epoch_period_ms,
            ..Self::default()
        }
    }
}

impl From<Member> for current::Member {
    fn from(old: Member) -> Self {
        Self::new(old.id, old.keys, old.address, old.nameplate)
    }
}
