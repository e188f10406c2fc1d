//! The command campaign: the production client, admission, stop service and manifest updates under random faults.

mod checker;
mod client;
mod connections;
mod executor;
pub mod history;
mod keys;
mod plan;

pub use checker::check_history;
pub use plan::{ClientPlan, Plan, Step, generate_balanced_fleet, generate_plan};

use crate::{Simulation, SimulationOptions};
use anyhow::Result;
use client::Client;
use connections::Connections;
use executor::Executor;
use history::{Command, History};
use keys::KeyAuthority;
use nexbridge_client::{BaselineEdit, edit_baseline};
use nexbridge_scenario::FaultAction;
use nexbridge_types::baseline::{BaselineOrder, ScheduleStep};
use nexbridge_types::{FleetTime, Power};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::time::Duration;

const SAMPLE_PERIOD: Duration = Duration::from_millis(250);

/// Simulates `plan`. The same `plan` and `seed` give the same history.
pub fn record_history(plan: &Plan, seed: u64) -> Result<History> {
    let options = SimulationOptions {
        seed,
        is_tracing: false,
        ..SimulationOptions::default()
    };
    for fault in &plan.scenario.faults {
        log::debug!(
            "{:.3} s: {:?} of {} for {:?} s, value {:?}",
            fault.time_s,
            fault.action,
            fault.format_nodes(),
            fault.duration_s,
            fault.value
        );
    }
    let mut simulation = Simulation::new(&plan.scenario, options)?;
    simulation.enable_command_services();
    simulation.advance_to(0.0);
    let create_rng = |stream| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(stream);
        rng
    };
    let mut control_room = ControlRoom {
        authority: KeyAuthority::new(&simulation, plan.key_count, create_rng(3))?,
        executor: Executor::new(create_rng(4)),
        connections: Connections::default(),
        clients: Vec::new(),
    };
    let (mut sample_at, time_base) = simulation.get_time();
    let mut steps = VecDeque::from_iter(
        (plan.steps.iter()).map(|(time_s, step)| (time_base.to_instant(*time_s), step)),
    );
    let mut samples = Vec::new();
    while simulation.get_time_s() < plan.scenario.settings.duration_s {
        let now = simulation.get_time().0;
        control_room.executor.set_time(now);
        while let Some((_, step)) = steps.pop_front_if(|(time, _)| *time <= now) {
            control_room.apply_step(&mut simulation, step)?;
        }
        if sample_at <= now {
            sample_at += SAMPLE_PERIOD;
            samples.push(simulation.take_sample());
            control_room.authority.publish_revisions(&mut simulation);
            control_room.authority.record_progress(&simulation);
        }
        control_room.connections.serve_requests(&mut simulation);
        let requests = control_room.executor.run_tasks();
        control_room.connections.add_requests(requests);
        let deadline = (steps
            .front()
            .map_or(sample_at, |step| step.0.min(sample_at)))
        .min(control_room.executor.get_next_deadline())
        .min(control_room.connections.get_next_deadline());
        simulation.advance_to(time_base.to_seconds(deadline));
    }
    let mut faults = plan.scenario.faults.clone();
    faults.retain(|fault| fault.action != FaultAction::ClockSkew);
    Ok(History {
        commands: Vec::from_iter(
            (control_room.clients.iter()).map(|client| client.lock_record().clone()),
        ),
        keys: control_room.authority.list_records(),
        faults,
        samples,
    })
}

struct ControlRoom {
    authority: KeyAuthority,
    executor: Executor,
    connections: Connections,
    clients: Vec<Client>,
}

impl ControlRoom {
    /// Does what `nexbridge schedule import` and `resume` do before they sign. The steps span every plausible anchor.
    fn prepare_schedule(
        &self,
        simulation: &mut Simulation,
        plan: &ClientPlan,
    ) -> Option<BaselineOrder> {
        let Command::Schedule { power } = plan.command else {
            return None;
        };
        let holders =
            (simulation.fetch_statuses().into_iter()).filter(|status| status.holds_command);
        let mut ids =
            holders.map(|status| status.gateway.parse().expect("a status names its gateway"));
        let id = ids.find(|id| plan.gateways.contains(id))?;
        let response = simulation.update_host(id, |host, _| host.fetch_baseline())?;
        let range = FleetTime::PLAUSIBLE_RANGE;
        let steps = [
            (range.start, power),
            (FleetTime(range.end.0 - 1), Power::ZERO),
        ]
        .map(|(starts_at, power)| ScheduleStep {
            starts_at,
            power,
            ramp: Power::ZERO,
        });
        let edits = [
            BaselineEdit::InsertSteps(steps.into()),
            BaselineEdit::Resume,
        ];
        let keys = &self.authority.get_manifest().parameters.operator_keys;
        edit_baseline(response, keys, range.start, &edits).ok()
    }

    fn apply_step(&mut self, simulation: &mut Simulation, step: &Step) -> Result<()> {
        let (_, time_base) = simulation.get_time();
        match step {
            Step::StartClient(plan) => self.clients.push(Client::start(
                self.executor.create_environment(plan.clone(), time_base),
                time_base,
                plan.clone(),
                self.authority.get_secret(plan.key_index),
                &self.authority.get_manifest().parameters,
                self.prepare_schedule(simulation, plan),
            )),
            &Step::AddKey(key_index) => self.authority.add_key(simulation, key_index)?,
            &Step::RemoveKey(key_index) => self.authority.remove_key(simulation, key_index)?,
            &Step::RekeyGateway(id) => self.authority.rekey_gateway(simulation, id)?,
            Step::Reboot(ids) => ids.iter().for_each(|id| simulation.reboot_machine(*id)),
        }
        Ok(())
    }
}
