//! Signs a consistent monthly statement for every site of a fleet directory, to time `ledger close`.
//!
//! Usage: `write_statements FLEET_DIRECTORY YYYY-MM OUTPUT_DIRECTORY`. Every link moves one currency unit.

use anyhow::{Result, bail};
use nexbridge_fleet::{FleetDirectory, read_manifest, read_secret_key};
use nexbridge_ledger::close::{LinkNet, MonthlyStatement};
use nexbridge_types::Signed;
use std::fs;

fn main() -> Result<()> {
    let [_, fleet_path, month, output_directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("expected FLEET_DIRECTORY YYYY-MM OUTPUT_DIRECTORY");
    };
    let directory = FleetDirectory::new(fleet_path);
    fs::create_dir_all(output_directory)?;
    let manifest = read_manifest(&directory.get_manifest_path())?.value;
    for node in manifest.build_node_manifests() {
        let id = node.member.id;
        if id.is_gateway() {
            continue;
        }
        let peers = node.neighbors.iter().filter(|peer| !peer.id.is_gateway());
        let links = peers.map(|peer| {
            let net = LinkNet {
                amount_nanos: id.cmp(&peer.id) as i128 * 1_000_000_000,
                ..LinkNet::default()
            };
            (peer.id.0, net)
        });
        let statement = MonthlyStatement {
            fleet_id: node.parameters.fleet_id,
            site_id: id.0,
            month: month.clone(),
            is_final: true,
            links: links.collect(),
        };
        let signed = Signed::new(statement, &read_secret_key(&directory.get_key_path(id))?);
        let path = format!("{output_directory}/{id}.statement");
        fs::write(path, serde_json::to_vec(&signed)?)?;
    }
    Ok(())
}
