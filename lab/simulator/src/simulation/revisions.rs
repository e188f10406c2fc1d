//! Changes of the links and the members while a simulation runs.

use super::Simulation;
use crate::authority::SimulatedAuthority;
use anyhow::{Context, Result, ensure};
use nexbridge_fleet::change::{Change, LinkChanges};
use nexbridge_scenario::check::are_relinks_neutral;
use nexbridge_scenario::{DiskState, NodeChange, RelinkRow};
use nexbridge_types::{Manifest, NodeId};
use std::sync::Arc;

/// Returns the time and the change of each revision.
pub fn list_revisions(rows: &[RelinkRow]) -> impl Iterator<Item = (f64, Change)> {
    rows.chunk_by(|left, right| left.time_s == right.time_s)
        .map(|rows| {
            let list_links = |is_added| {
                let rows = rows.iter().filter(move |row| row.is_added == is_added);
                rows.map(|row| row.link).collect()
            };
            let changes = LinkChanges {
                added: list_links(true),
                removed: list_links(false),
            };
            (rows[0].time_s, Change::Relink(changes))
        })
}

/// Fails unless the authority would sign each revision of `rows`.
pub fn check_revisions(manifest: &Manifest, rows: &[RelinkRow]) -> Result<()> {
    let mut manifest = manifest.clone();
    for (time_s, change) in list_revisions(rows) {
        manifest = (change.derive_live_manifest(&manifest, &Default::default()))
            .with_context(|| format!("relinks.csv at {time_s} s"))?;
    }
    Ok(())
}

impl Simulation<'_> {
    pub(super) fn prepare_relinks(&mut self) -> Result<()> {
        let manifest = self.get_manifest().clone();
        check_revisions(&manifest, &self.scenario.relinks)?;
        ensure!(
            are_relinks_neutral(self.scenario, &self.traces.gateway_links),
            "relinks.csv changes which nodes are connected, and the checkers cannot tell when"
        );
        self.start_authority(manifest)
    }

    pub(crate) fn list_gateway_links(&self) -> &[(NodeId, NodeId)] {
        &self.traces.gateway_links
    }

    /// Starts the fleet from `manifest`, which may lack sites of the scenario. Those stay off until [`Self::start_site`].
    /// Must precede [`Self::advance_to`].
    pub fn start_authority(&mut self, manifest: Manifest) -> Result<()> {
        self.authority = Some(SimulatedAuthority::new(&manifest, &self.authority_secret)?);
        let (manifest, time) = (Arc::new(manifest), self.get_time());
        for member in &self.world.manifest.clone().members {
            self.update_host(member.id, |host, batteries| {
                if manifest.find_member(member.id).is_some() {
                    host.install_manifest(manifest.clone(), None);
                } else {
                    host.apply_change(time, NodeChange::Kill, batteries);
                }
            });
        }
        Ok(())
    }

    /// Signs and publishes the next revision, and returns it.
    ///
    /// # Panics
    /// Without [`Self::start_authority`].
    pub fn commit_change(&mut self, change: &Change) -> Result<Arc<Manifest>> {
        let mut authority = self
            .authority
            .take()
            .expect("the authority has been started");
        let outcome = authority.sign_change(self, change);
        let manifest = Arc::new(authority.get_manifest().clone());
        self.authority = Some(authority);
        self.publish_revisions();
        outcome.map(|_| manifest)
    }

    pub(super) fn publish_revisions(&mut self) {
        if let Some(authority) = self.authority.take() {
            authority.publish_revisions(self);
            self.authority = Some(authority);
        }
    }

    /// Starts a site that has been off, with its excerpt of `manifest`.
    pub fn start_site(&mut self, id: NodeId, manifest: Arc<Manifest>) {
        let time = self.get_time();
        self.update_host(id, |host, batteries| {
            host.install_manifest(manifest, None);
            host.apply_change(time, NodeChange::Restart(DiskState::Intact), batteries);
        });
    }
}
