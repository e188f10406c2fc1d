//! Fleets for unit tests.

use crate::authority::Authority;
use crate::topology::mesh::{MeshKind, generate_mesh};
use crate::{
    FleetDirectory, FleetSettings, FleetSpecification, create_fleet_directory, generate_secret_key,
};
use crate::{NodeLaunch, NodeSettings, Role};
use nexbridge_tables::Link;
use nexbridge_types::{Energy, FleetTime, Member, Nameplate, NodeId, Power};
use std::net::SocketAddr;
use tempfile::TempDir;

const NAMEPLATE: Nameplate = Nameplate {
    capacity: Energy(2_000_000),
    max_charge: Power(500_000),
    max_discharge: Power(1_000_000),
};

pub fn list_ids(site_count: u32) -> Vec<NodeId> {
    (0..site_count).map(NodeId).collect()
}

/// No test opens a socket at this address.
pub fn get_address(id: NodeId) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1 + id.0 as u16))
}

pub fn generate_member(id: NodeId) -> Member {
    let nameplate = if id.is_gateway() {
        Nameplate::default()
    } else {
        NAMEPLATE
    };
    Member::new(
        id,
        generate_secret_key().derive_public_keys(),
        Some(get_address(id)),
        nameplate,
    )
}

/// `None` generates a random mesh.
pub fn build_specification(site_count: u32, links: Option<Vec<Link>>) -> FleetSpecification {
    let ids = list_ids(site_count);
    FleetSpecification {
        sites: ids.iter().map(|&id| (id, NAMEPLATE)).collect(),
        links: links.unwrap_or_else(|| generate_mesh(MeshKind::Random, &ids, 1)),
        gateway_count: 3,
        settings: FleetSettings::new(FleetTime(0)),
        zoning: Default::default(),
        key_seed: Some(1),
    }
}

pub fn create_directory(specification: &FleetSpecification) -> (TempDir, FleetDirectory) {
    let temporary = tempfile::tempdir().unwrap();
    let get_settings = |id| {
        let listen = get_address(id);
        NodeSettings {
            address: Some(listen),
            launch: Some(NodeLaunch {
                listen,
                role: Role::Gateway { http: listen },
            }),
        }
    };
    let directory = create_fleet_directory(temporary.path(), specification, get_settings)
        .unwrap()
        .directory;
    (temporary, directory)
}

pub fn create_authority(
    specification: &FleetSpecification,
) -> (TempDir, FleetDirectory, Authority) {
    let (temporary, directory) = create_directory(specification);
    let authority = Authority::open(&directory).unwrap();
    (temporary, directory, authority)
}

#[track_caller]
pub fn assert_error<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().expect("the operation must fail"));
    assert!(
        message.contains(expected),
        "`{message}` does not contain `{expected}`"
    );
}
