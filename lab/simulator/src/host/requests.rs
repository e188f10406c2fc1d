//! What a host does for the control room: the work of a gateway's HTTP handlers, without HTTP.

use super::Host;
use crate::clock::TimeBase;
use crate::command_services::CommandServices;
use crate::process::{Process, Role};
use anyhow::{Context, Result};
use nexbridge_api::baseline::BaselineResponse;
use nexbridge_api::{Acknowledgement, AnchorRequest, OperatorRequest, Refusal};
use nexbridge_commands::{BaselineService, StopService};
use nexbridge_gateway::view::{FleetView, OrderServices, PendingAnswer, VerifiedRequest};
use nexbridge_protocol::Node;
use nexbridge_types::{Instant, Manifest, Power, SecretKey};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProcessState {
    Dead,
    Paused,
    Running,
}

impl Process {
    fn split_gateway(&mut self) -> (&mut FleetView, &mut Node, &mut CommandServices) {
        let (Role::Gateway(gateway, _), Some(services)) = (&mut self.role, &mut self.commands)
        else {
            panic!("the process is no gateway with command services");
        };
        (&mut gateway.view, &mut self.event_loop.node, services)
    }
}

impl Host {
    pub fn get_process_state(&self) -> ProcessState {
        match self.process {
            None => ProcessState::Dead,
            Some(_) if self.is_paused => ProcessState::Paused,
            Some(_) => ProcessState::Running,
        }
    }

    /// The next process runs the command services, with these files and this key.
    pub fn install_manifest(&mut self, manifest: Arc<Manifest>, secret: Option<SecretKey>) {
        self.manifest = (manifest.build_node_manifest(self.id)).expect("the host is a member");
        self.installed_manifest = Some(manifest);
        if let Some(secret) = secret {
            self.secret = secret;
        }
    }

    /// Returns the command that the running process follows.
    pub fn get_commanded_power(&self, now: Instant) -> Option<Power> {
        let process = self.process.as_ref().filter(|_| !self.is_paused)?;
        (process.event_loop.node).get_commanded_power(process.clock.read(now))
    }

    /// `None` unless the host is a running gateway.
    pub fn fetch_baseline(&self) -> Option<BaselineResponse> {
        match &self.process.as_ref().filter(|_| !self.is_paused)?.role {
            Role::Gateway(gateway, _) => Some(gateway.view.build_baseline_response()),
            Role::Site(_) => None,
        }
    }

    fn wake_process(&mut self, now: Instant) -> &mut Process {
        self.wake_at = now;
        let process = self.process.as_mut().expect("the process is running");
        process.event_loop.wake_services(process.clock.read(now));
        process
    }

    /// A refusal needs no answer, because the alarm that has caused the request stays.
    pub fn submit_anchor(&mut self, (now, time_base): (Instant, TimeBase), request: AnchorRequest) {
        let wall_time = self.clock.read(now, time_base).wall_time;
        let process = self.wake_process(now);
        let body = serde_json::to_vec(&request).expect("a request is valid JSON");
        if let Role::Gateway(gateway, _) = &mut process.role
            && let parameters = gateway.view.get_parameters()
            && let Ok(request) = VerifiedRequest::parse(AnchorRequest::PATH, &body, parameters)
        {
            let (now, node) = (process.clock.read(now), &mut process.event_loop.node);
            // The process may have no command services, and an anchor needs none.
            let services = OrderServices {
                stops: &mut StopService::new(parameters, Default::default(), None),
                baseline: &mut BaselineService::new(node.get_manifest(), Default::default()),
            };
            drop((gateway.view).handle_request(now, node, wall_time, services, request));
        }
    }

    /// Returns the gateway's newest revision.
    pub fn submit_manifest_update(&mut self, now: Instant, update: &[u8]) -> Result<u64> {
        (self.is_running().then_some(())).context("the gateway does not answer")?;
        let (_, _, services) = self.wake_process(now).split_gateway();
        services.manifests.apply_update(update)?;
        Ok(services.manifests.get_log_revision())
    }

    /// # Panics
    /// If the host is not a running gateway.
    pub fn submit_command(
        &mut self,
        (now, time_base): (Instant, TimeBase),
        path: &str,
        body: &[u8],
    ) -> Result<PendingAnswer, Refusal> {
        let wall_time = self.clock.read(now, time_base).wall_time;
        let process = self.wake_process(now);
        let now = process.clock.read(now);
        let (view, node, services) = process.split_gateway();
        let request = VerifiedRequest::parse(path, body, view.get_parameters())?;
        view.handle_request(now, node, wall_time, services.get_order_services(), request)
    }

    /// # Panics
    /// If the process that has returned `pending` is not running.
    pub fn poll_answer(
        &mut self,
        now: Instant,
        pending: &PendingAnswer,
    ) -> Option<Acknowledgement> {
        let process = self.process.as_mut().expect("the process is running");
        let now = process.clock.read(now);
        let (view, node, services) = process.split_gateway();
        let answer = view.poll_answer(now, node, services.get_order_services(), pending);
        answer.is_final.then_some(answer.acknowledgement)
    }

    /// Does what the disk and a gateway's other threads do with the command services after a pass.
    pub(super) fn finish_command_pass(&mut self, now: Instant, time_base: TimeBase) {
        let Some(process) = &mut self.process else {
            return;
        };
        let Some(services) = &mut process.commands else {
            return;
        };
        let local_now = process.clock.read(now);
        if let Some(deadline) = services.advance_disk(local_now, &mut self.disk.directory) {
            self.wake_at = (self.wake_at).min(process.clock.compute_wake_time(now, deadline));
        }
        if let Role::Gateway(gateway, settlement) = &mut process.role {
            let (node, clocks) = (&process.event_loop.node, self.clock.read(now, time_base));
            gateway
                .view
                .set_stops(local_now, services.stop.get_summary());
            gateway
                .view
                .synchronize_node(local_now, node, clocks.wall_time);
            let manifest = services.manifests.get_manifest().expect("it is a gateway");
            let pool = &mut settlement.pool;
            pool.set_published_revision(services.manifests.get_log_revision());
            if gateway.replace_manifest(&manifest) {
                (pool.set_manifest(local_now, manifest)).expect("a store in memory cannot fail");
                self.wake_process(now);
            }
        }
    }
}
