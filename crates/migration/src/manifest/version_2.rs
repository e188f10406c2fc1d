//! The layouts of version 2 manifests and updates, which have no [`RevisionRecord`]s. Their signatures
//! cover these encodings, so no field may change.
//!
//! [`RevisionRecord`]: nexbridge_types::manifest::RevisionRecord

use super::layout;
use nexbridge_types as current;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::{Finish, WeightChange};
use nexbridge_types::{Energy, FleetTime, GatewaySet, Nameplate, NodeId, Power, PublicKeys};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::num::NonZeroU32;

#[derive(Serialize, Deserialize)]
pub struct FleetParameters {
    fleet_id: [u8; 16],
    revision: u64,
    authority_key: SignerKey,
    operator_keys: Vec<SignerKey>,
    gateways: GatewaySet,
    gateway_keys: Vec<SignerKey>,
    waived_gateways: GatewaySet,
    log_generation: u32,
    site_count: u32,
    total_capacity: Energy,
    total_rating: Power,
    site_diameter: u32,
    settlement_origin: FleetTime,
    settlement_interval_s: u32,
    period_interval_count: Option<NonZeroU32>,
    period_end_revision: u64,
    tariff_micros_per_kwh: i64,
    throughput_price_micros_per_kwh: i64,
    finish: Finish,
    epoch_period_ms: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    id: NodeId,
    keys: PublicKeys,
    address: Option<SocketAddr>,
    nameplate: Nameplate,
    earlier_nameplate: Option<Nameplate>,
    is_retiring: bool,
    weight_changes: Vec<WeightChange>,
}

pub type Manifest = layout::Manifest<FleetParameters, Member>;
pub type NodeManifest = layout::NodeManifest<FleetParameters, Member>;
pub type ManifestUpdate = layout::ManifestUpdate<FleetParameters, Member>;

impl layout::Domains for FleetParameters {
    const MANIFEST: &'static str = "nexbridge manifest v2\0";
    const NODE_MANIFEST: &'static str = "nexbridge node manifest v2\0";
    const UPDATE: &'static str = "nexbridge manifest update v2\0";
}

/// A field that version 2 lacks takes its `Default`.
impl From<FleetParameters> for current::FleetParameters {
    fn from(old: FleetParameters) -> Self {
        Self {
            fleet_id: old.fleet_id,
            revision: old.revision,
            authority_key: old.authority_key,
            operator_keys: old.operator_keys,
            gateways: old.gateways,
            gateway_keys: old.gateway_keys,
            waived_gateways: old.waived_gateways,
            log_generation: old.log_generation,
            site_count: old.site_count,
            total_capacity: old.total_capacity,
            total_rating: old.total_rating,
            site_diameter: old.site_diameter,
            settlement_origin: old.settlement_origin,
            settlement_interval_s: old.settlement_interval_s,
            period_interval_count: old.period_interval_count,
            period_end_revision: old.period_end_revision,
            tariff_micros_per_kwh: old.tariff_micros_per_kwh,
            throughput_price_micros_per_kwh: old.throughput_price_micros_per_kwh,
            finish: old.finish,
            epoch_period_ms: old.epoch_period_ms,
            ..Self::default()
        }
    }
}

impl From<Member> for current::Member {
    fn from(old: Member) -> Self {
        Self {
            earlier_nameplate: old.earlier_nameplate,
            is_retiring: old.is_retiring,
            weight_changes: old.weight_changes,
            ..Self::new(old.id, old.keys, old.address, old.nameplate)
        }
    }
}
