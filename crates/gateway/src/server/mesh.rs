//! The latest census of the links, and its analysis.

use crate::view::mesh::{LiveMesh, MeshSurvey};
use nexbridge_api::mesh::MeshStatus;
use nexbridge_fleet::update::PollingSites;
use nexbridge_membership::CensusResult;
use nexbridge_node::read_clock;
use nexbridge_types::{GatewaySet, Instant};
use std::sync::Arc;
use tokio::sync::watch;

pub(super) struct MeshMonitor {
    pub polling_sites: PollingSites,
    pub survey: watch::Sender<MeshSurvey>,
    /// With the time of its analysis.
    pub mesh: watch::Sender<(Arc<LiveMesh>, Instant)>,
}

impl MeshMonitor {
    pub fn new() -> Self {
        Self {
            polling_sites: PollingSites::default(),
            survey: watch::Sender::default(),
            mesh: watch::Sender::default(),
        }
    }

    pub fn handle_census(&self, result: &mut CensusResult, reachable_gateways: GatewaySet) {
        self.survey.send_modify(|survey| {
            survey.reachable_gateways = reachable_gateways;
            survey.link_faults = std::mem::take(&mut result.link_faults);
            if let Some(sites) = &result.sites {
                let reachable = sites.iter().filter(|(_, site)| site.state.is_reachable());
                survey.reachable_sites = reachable.map(|(id, _)| *id).collect();
            }
        });
    }

    /// Each list has at most `limit` items.
    pub fn get_status(&self, limit: usize) -> MeshStatus {
        let (mesh, analyzed_at) = self.mesh.borrow().clone();
        let age_ms = (read_clock() - analyzed_at).as_millis();
        let polling_sites = self.polling_sites.list_sites(read_clock());
        mesh.get_status(age_ms as f64 / 1e3, &polling_sites, limit)
    }
}
