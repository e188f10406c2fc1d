//! A manifest for unit tests.

use nexbridge_types::manifest::Finish;
use nexbridge_types::*;

pub const OPERATOR_SECRET: SecretKey = SecretKey::from_bytes([1; 32]);
/// Odd, so that a lane cannot represent it exactly.
pub const SITE_CAPACITY_WH: i64 = 1_000_001;

/// Three gateways and `site_count` sites of 1 MW, without links.
pub fn build_manifest(site_count: u32) -> Manifest {
    let keys = OPERATOR_SECRET.derive_public_keys();
    let nameplate = Nameplate {
        capacity: Energy(SITE_CAPACITY_WH),
        max_charge: Power(1_000_000),
        max_discharge: Power(1_000_000),
    };
    let sites = (0..site_count).map(|id| (NodeId(id), nameplate));
    let gateways = (0..3).map(|index| (NodeId::from_gateway_index(index), Nameplate::default()));
    Manifest {
        parameters: FleetParameters {
            fleet_id: [7; 16],
            revision: 1,
            authority_key: keys.signing,
            operator_keys: vec![keys.signing],
            gateways: GatewaySet(0b111),
            site_count,
            total_capacity: Energy(SITE_CAPACITY_WH * i64::from(site_count)),
            total_rating: Power(1_000_000 * i64::from(site_count)),
            site_diameter: 0,
            settlement_origin: FleetTime(0),
            settlement_interval_s: 60,
            tariff_micros_per_kwh: 0,
            finish: Finish::Gather,
            epoch_period_ms: 500,
        },
        members: (sites.chain(gateways))
            .map(|(id, nameplate)| Member {
                id,
                keys,
                address: None,
                nameplate,
            })
            .collect(),
        links: Vec::new(),
        former_members: Vec::new(),
    }
}

pub fn build_setpoint(sequence: u64, issued_at_ms: u64) -> Setpoint {
    let parameters = build_manifest(0).parameters;
    Setpoint {
        fleet_id: parameters.fleet_id,
        sequence,
        power: Power(1_000),
        issued_at: FleetTime(issued_at_ms),
        lifetime_ms: 10_000,
        gateways: parameters.gateways,
        operator_key: parameters.operator_keys[0],
    }
}
