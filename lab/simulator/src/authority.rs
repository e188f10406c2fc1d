//! The authority: it signs revisions, and repeats `fleet publish` until a gateway that has links accepts them.

use crate::Simulation;
use anyhow::Result;
use nexbridge_api::Status;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::{FleetDirectory, write_manifest, write_secret_key};
use nexbridge_types::{FleetTime, Manifest, NodeId, SecretKey, Signed};
use tempfile::TempDir;

pub struct SimulatedAuthority {
    authority: Authority,
    _directory: TempDir,
}

impl SimulatedAuthority {
    pub fn new(manifest: &Manifest, secret: &SecretKey) -> Result<Self> {
        let temporary_directory = tempfile::tempdir()?;
        let directory = FleetDirectory::new(temporary_directory.path());
        write_secret_key(&directory.get_authority_key_path(), secret)?;
        write_manifest(
            &directory.get_manifest_path(),
            &Signed::new(manifest.clone(), secret),
        )?;
        Ok(Self {
            authority: Authority::open(&directory)?,
            _directory: temporary_directory,
        })
    }

    pub fn get_manifest(&self) -> &Manifest {
        self.authority.get_manifest()
    }

    /// Returns the new revision.
    pub fn sign_change(&mut self, simulation: &Simulation, change: &Change) -> Result<u64> {
        let update = self
            .authority
            .commit_change_at(change, read_fleet_time(simulation))?;
        let (time_s, revision) = (simulation.get_time_s(), update.parameters.revision);
        log::debug!("{time_s:.3} s: signing revision {revision}");
        Ok(revision)
    }

    /// Sends the revisions to the running gateways, unless a site has stored them.
    pub fn publish_revisions(&self, simulation: &mut Simulation) {
        let (site_revisions, _) = simulation.list_stored_revisions();
        if site_revisions.contains(&self.get_manifest().parameters.revision) {
            return;
        }
        let (now, parameters) = (
            simulation.get_time().0,
            &self.authority.get_manifest().parameters,
        );
        for id in parameters
            .gateways
            .iterate_indexes()
            .map(NodeId::from_gateway_index)
        {
            // A gateway that does not answer is tried again.
            drop(simulation.update_host(id, |host, _| {
                (self.authority).publish_updates(|update| host.submit_manifest_update(now, update))
            }));
        }
    }
}

/// Without a gateway's answer, it is the authority's own clock.
fn read_fleet_time(simulation: &Simulation) -> FleetTime {
    let (now, time_base) = simulation.get_time();
    match Status::select_best(&simulation.fetch_statuses()) {
        Some((_, status)) => FleetTime(status.fleet_time_ms),
        None => time_base.read_wall_clock(now, 0.0),
    }
}
