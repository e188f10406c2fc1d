//! Changes of the operator keys and of the gateways' keys, and how far each has spread.

use super::history::KeyRecord;
use crate::Simulation;
use crate::authority::SimulatedAuthority;
use anyhow::Result;
use nexbridge_fleet::change::Change;
use nexbridge_types::{Manifest, Member, NodeId, SecretKey};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

struct OperatorKey {
    secret: SecretKey,
    added_revision: Option<u64>,
    removed_revision: Option<u64>,
    record: KeyRecord,
}

pub struct KeyAuthority {
    authority: SimulatedAuthority,
    keys: Vec<OperatorKey>,
    rng: ChaCha8Rng,
}

impl KeyAuthority {
    pub fn new(simulation: &Simulation, key_count: usize, mut rng: ChaCha8Rng) -> Result<Self> {
        let (manifest, (authority, operator)) =
            (simulation.get_manifest(), simulation.get_secrets());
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
            authority: SimulatedAuthority::new(manifest, authority)?,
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
        let revision = self
            .authority
            .sign_change(simulation, &Change::AddOperator(key))?;
        self.keys[key_index].added_revision = Some(revision);
        Ok(())
    }

    pub fn remove_key(&mut self, simulation: &Simulation, key_index: usize) -> Result<()> {
        let key = self.keys[key_index].secret.derive_public_keys().signing;
        let revision = self
            .authority
            .sign_change(simulation, &Change::RemoveOperator(key))?;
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
        self.authority
            .sign_change(simulation, &Change::Rekey(member))?;
        let manifest = Arc::new(self.get_manifest().clone());
        simulation.update_host(id, |host, _| host.install_manifest(manifest, Some(secret)));
        Ok(())
    }

    pub fn publish_revisions(&self, simulation: &mut Simulation) {
        self.authority.publish_revisions(simulation);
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
