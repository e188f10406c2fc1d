//! The authority: it signs changes of the keys, and repeats `fleet publish` until a gateway that has links accepts them.

use super::history::KeyRecord;
use crate::Simulation;
use anyhow::Result;
use nexbridge_api::Status;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::{FleetDirectory, write_manifest, write_secret_key};
use nexbridge_types::{FleetTime, Manifest, Member, NodeId, SecretKey, Signed};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;
use tempfile::TempDir;

struct OperatorKey {
    secret: SecretKey,
    added_revision: Option<u64>,
    removed_revision: Option<u64>,
    record: KeyRecord,
}

pub struct KeyAuthority {
    authority: Authority,
    _directory: TempDir,
    keys: Vec<OperatorKey>,
    rng: ChaCha8Rng,
}

impl KeyAuthority {
    pub fn new(simulation: &Simulation, key_count: usize, mut rng: ChaCha8Rng) -> Result<Self> {
        let (manifest, (authority, operator)) =
            (simulation.get_manifest(), simulation.get_secrets());
        let temporary_directory = tempfile::tempdir()?;
        let directory = FleetDirectory::new(temporary_directory.path());
        write_secret_key(&directory.get_authority_key_path(), authority)?;
        write_manifest(
            &directory.get_manifest_path(),
            &Signed::new(manifest.clone(), authority),
        )?;
        let revision = manifest.parameters.revision;
        let build_key = |index| OperatorKey {
            secret: match index {
                0 => operator.clone(),
                _ => SecretKey::from_bytes(rng.random()),
            },
            added_revision: (index == 0).then_some(revision),
            removed_revision: None,
            record: KeyRecord {
                added_s: f64::INFINITY,
                removal_signed_s: f64::INFINITY,
                removal_confirmed_s: f64::INFINITY,
            },
        };
        Ok(Self {
            authority: Authority::open(&directory)?,
            _directory: temporary_directory,
            keys: (0..key_count).map(build_key).collect(),
            rng,
        })
    }

    pub fn get_manifest(&self) -> &Manifest {
        self.authority.get_manifest()
    }

    pub fn get_secret(&self, key_index: usize) -> SecretKey {
        self.keys[key_index].secret.clone()
    }

    pub fn list_records(&self) -> Vec<KeyRecord> {
        self.keys.iter().map(|key| key.record).collect()
    }

    pub fn add_key(&mut self, simulation: &Simulation, key_index: usize) -> Result<()> {
        let key = self.keys[key_index].secret.derive_public_keys().signing;
        let revision = self.sign_change(simulation, &Change::AddOperator(key))?;
        self.keys[key_index].added_revision = Some(revision);
        Ok(())
    }

    pub fn remove_key(&mut self, simulation: &Simulation, key_index: usize) -> Result<()> {
        let key = self.keys[key_index].secret.derive_public_keys().signing;
        let revision = self.sign_change(simulation, &Change::RemoveOperator(key))?;
        let key = &mut self.keys[key_index];
        (key.removed_revision, key.record.removal_signed_s) =
            (Some(revision), simulation.get_time_s());
        Ok(())
    }

    pub fn rekey_gateway(&mut self, simulation: &mut Simulation, id: NodeId) -> Result<()> {
        let secret = SecretKey::from_bytes(self.rng.random());
        let member = Member {
            keys: secret.derive_public_keys(),
            ..(self.get_manifest().find_member(id).cloned()).expect("no gateway retires")
        };
        self.sign_change(simulation, &Change::Rekey(member))?;
        let manifest = Arc::new(self.get_manifest().clone());
        simulation.update_host(id, |host, _| host.install_manifest(manifest, Some(secret)));
        Ok(())
    }

    /// Returns the new revision.
    fn sign_change(&mut self, simulation: &Simulation, change: &Change) -> Result<u64> {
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

    /// Notes which changes have reached enough disks to count.
    pub fn record_progress(&mut self, simulation: &Simulation) {
        let (sites, gateways) = simulation.list_stored_revisions();
        let time_s = simulation.get_time_s();
        let have_most = |revisions: &[u64], revision| {
            revisions.iter().filter(|own| **own >= revision).count() * 2 > revisions.len()
        };
        for key in &mut self.keys {
            if let Some(revision) = key.added_revision
                && sites.iter().chain(&gateways).all(|own| *own >= revision)
            {
                key.record.added_s = key.record.added_s.min(time_s);
            }
            if let Some(revision) = key.removed_revision
                && have_most(&sites, revision)
                && have_most(&gateways, revision)
            {
                key.record.removal_confirmed_s = key.record.removal_confirmed_s.min(time_s);
            }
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
