//! Analyzes the links and the absent sites of each census off the node's thread.

use super::blocking::JobClass;
use super::state::GatewayState;
use crate::view::mesh::MeshSurvey;
use anyhow::Result;
use nexbridge_node::read_clock;
use std::sync::Arc;
use std::time::Duration;

/// The first list of sites follows the start of a gateway by seconds, and needs the log's answer.
const UNFILED_RETRY_PERIOD: Duration = Duration::from_millis(250);
const UNFILED_PERIOD: Duration = Duration::from_secs(30);

/// Call it before the first census. A census that ends during an analysis replaces any other that waits.
pub(super) fn monitor_mesh(state: Arc<GatewayState>) -> impl Future<Output = ()> {
    let mut surveys = state.mesh.survey.subscribe();
    async move {
        while surveys.changed().await.is_ok() {
            let (job_state, survey) = (state.clone(), surveys.borrow_and_update().clone());
            let job = move || analyze_survey(&job_state, &survey);
            if let Err(error) = state.thread_quotas.run_job(JobClass::OutageList, job).await {
                log::warn!("cannot analyze the mesh: {error:#}");
            }
        }
    }
}

/// Keeps the view informed of the sites from which the settlement log has no receipt.
pub(super) async fn monitor_unfiled_sites(state: Arc<GatewayState>) {
    loop {
        let mut period = UNFILED_RETRY_PERIOD;
        if let Some(unfiled) = state.pool.list_unfiled_sites().await {
            state.lock_view().set_unfiled_sites(unfiled);
            period = UNFILED_PERIOD;
        }
        tokio::time::sleep(period).await;
    }
}

fn analyze_survey(state: &GatewayState, survey: &MeshSurvey) -> Result<()> {
    let manifest = (state.manifests.get_manifest()).expect("a gateway has the full manifest");
    let time_ms = state.build_status().fleet_time_ms;
    let previous = state.mesh.mesh.borrow().0.clone();
    let (mut mesh, mut events) = previous.apply_survey(&manifest.links, survey, time_ms)?;
    mesh.record_absences(&manifest, survey);
    let polling_sites = state.mesh.polling_sites.list_sites(read_clock());
    events.extend(mesh.detect_stranded_sites(&polling_sites, time_ms));
    state.mesh.mesh.send_replace((Arc::new(mesh), read_clock()));
    events
        .into_iter()
        .for_each(|event| state.record_event(event));
    Ok(())
}
