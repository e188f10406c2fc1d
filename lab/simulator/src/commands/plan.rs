//! Draws a fleet, and bursts of faults, commands and key changes with calm between them.

use super::history::Command;
use crate::campaign::faults::{draw_unreliable_gateway, round_to_ms};
use crate::campaign::fleet::choose_item;
use crate::{Simulation, SimulationOptions};
use anyhow::Result;
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, Settings, generate_scenario,
};
use nexbridge_types::{Energy, Nameplate, NodeId, Power};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const BURST_COUNT: usize = 2;
/// Faults start and end, and commands are given, within this time from the start of a burst.
const BURST_LENGTH_S: f64 = 30.0;
/// The commands of the calm fleet follow this long after the start of a burst.
const CALM_START_S: f64 = BURST_LENGTH_S + 22.0;
const BURST_SPACING_S: f64 = CALM_START_S + 24.0;
/// Seconds, a time zone, a day, and a clock that was reset to 1970.
const CLOCK_OFFSETS_S: [f64; 9] = [
    -3.0, 3.0, -60.0, 60.0, -7_200.0, 7_200.0, -86_400.0, 86_400.0, -1.798e9,
];
/// One such battery can deliver every setpoint.
const NAMEPLATE: Nameplate = Nameplate {
    capacity: Energy(4_000_000),
    max_charge: Power(1_000_000),
    max_discharge: Power(1_000_000),
};

/// One run of the operator's client.
#[derive(Clone, Debug)]
pub struct ClientPlan {
    pub command: Command,
    pub key_index: usize,
    /// Whether it acts as the IEC 104 station.
    pub is_remote: bool,
    /// Whether its setpoint adds to the schedule.
    pub is_offset: bool,
    /// The client's `--url`.
    pub gateways: Vec<NodeId>,
    /// Of a request, and of its reply.
    pub latency: Duration,
    pub clock_offset_s: f64,
    /// Connections fail for this long from the start.
    pub outage: Duration,
    /// Whether it repeats a setpoint that no gateway accepts, as `setpoint -` does.
    pub is_persistent: bool,
}

#[derive(Clone, Debug)]
pub enum Step {
    StartClient(ClientPlan),
    AddKey(usize),
    RemoveKey(usize),
    /// The gateway has the new key from its next start.
    RekeyGateway(NodeId),
    /// The machines, whose processes are dead, lose their boot clocks.
    Reboot(Vec<NodeId>),
}

pub struct Plan {
    /// It has the faults, and no setpoints.
    pub scenario: Scenario,
    /// Sorted by time.
    pub steps: Vec<(f64, Step)>,
    pub key_count: usize,
}

struct Generator {
    rng: ChaCha8Rng,
    plan: Plan,
    sites: Vec<NodeId>,
    gateways: Vec<NodeId>,
    /// The nodes that may lose their disks: fewer than half of the sites, and one gateway of three or more.
    unreliable_nodes: Vec<NodeId>,
    /// The indexes of the operator keys that the newest revision lists.
    current_keys: Vec<usize>,
}

pub fn generate_plan(seed: u64) -> Result<Plan> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(2);
    let scenario = draw_fleet(seed, &mut rng)?;
    let sites = Vec::from_iter(scenario.sites.iter().map(|site| site.id));
    let mut unreliable_nodes =
        (sites.iter().copied()).choose_multiple(&mut rng, (sites.len() - 1) / 2);
    unreliable_nodes.extend(draw_unreliable_gateway(&scenario, &mut rng));
    let mut generator = Generator {
        rng,
        sites,
        gateways: Vec::from_iter(
            (0..scenario.settings.gateway_count).map(NodeId::from_gateway_index),
        ),
        unreliable_nodes,
        current_keys: vec![0],
        plan: Plan {
            scenario,
            steps: Vec::new(),
            key_count: 1,
        },
    };
    for index in 0..BURST_COUNT {
        let start_s = 1.0 + index as f64 * BURST_SPACING_S;
        for _ in 0..generator.rng.random_range(1..=4) {
            generator.add_random_fault(start_s);
        }
        generator.add_burst_steps(start_s);
        generator.add_calm_commands(start_s + CALM_START_S);
    }
    if generator.rng.random() {
        generator.add_layers();
    }
    let mut plan = generator.plan;
    (plan.scenario.faults).sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    plan.steps.sort_by(|left, right| left.0.total_cmp(&right.0));
    Ok(plan)
}

fn draw_fleet(seed: u64, rng: &mut impl Rng) -> Result<Scenario> {
    let options = GeneratorOptions {
        site_count: rng.random_range(5..=10),
        seed: rng.random(),
        settings: Settings {
            duration_s: BURST_COUNT as f64 * BURST_SPACING_S,
            settlement_interval_s: 30,
            loss_percent: choose_item(&[0.0, 2.0, 5.0], rng),
            round_trip_ms: choose_item(&[4.0, 40.0, 40.0, 200.0], rng),
            gateway_count: choose_item(&[1, 3, 3, 3, 5], rng),
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    };
    generate_balanced_fleet(&options, seed)
}

/// Returns a scenario without setpoints, for a plan that is simulated with `seed`.
pub fn generate_balanced_fleet(options: &GeneratorOptions, seed: u64) -> Result<Scenario> {
    let mut scenario = generate_scenario(options)?;
    scenario.setpoints.clear();
    // With equal offset levels no site balances, so every watt is a command's.
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(&scenario, options)?;
    let offsets_percent = Vec::from_iter(
        (scenario.sites.iter()).map(|site| simulation.get_charge_offset_percent(site.id)),
    );
    for (site, offset_percent) in scenario.sites.iter_mut().zip(offsets_percent) {
        (site.nameplate, site.initial_soc_percent) = (NAMEPLATE, 50.0 - offset_percent);
    }
    Ok(scenario)
}

impl Generator {
    fn draw_subset(&mut self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let count = self.rng.random_range(1..=nodes.len());
        nodes.into_iter().choose_multiple(&mut self.rng, count)
    }

    /// One gateway, some gateways, one gateway with some sites, or any nodes.
    fn draw_nodes(&mut self) -> Vec<NodeId> {
        let gateway = choose_item(&self.gateways, &mut self.rng);
        match self.rng.random_range(0..4) {
            0 => vec![gateway],
            1 => self.draw_subset(self.gateways.clone()),
            2 => [vec![gateway], self.draw_subset(self.sites.clone())].concat(),
            _ => self.draw_subset(self.list_nodes()),
        }
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        [&self.sites[..], &self.gateways].concat()
    }

    fn add_fault(
        &mut self,
        action: FaultAction,
        mut nodes: Vec<NodeId>,
        time_s: f64,
        duration_s: f64,
        value: Option<f64>,
    ) {
        nodes.sort_unstable();
        self.plan.scenario.faults.push(Fault {
            time_s: round_to_ms(time_s),
            action,
            nodes,
            duration_s: Some(round_to_ms(duration_s)),
            value,
        });
    }

    fn add_random_fault(&mut self, burst_s: f64) {
        use FaultAction::*;
        let latest_s = choose_item(&[5.0, BURST_LENGTH_S - 1.0], &mut self.rng);
        let start_s = burst_s + self.rng.random_range(0.0..latest_s);
        let remaining_s = burst_s + BURST_LENGTH_S - start_s;
        let long_s = self.rng.random_range(remaining_s / 2.0..remaining_s);
        let any_s = choose_item(&[long_s, long_s / 10.0], &mut self.rng);
        let nodes = self.draw_nodes();
        match self.rng.random_range(0..10) {
            0 | 1 => self.add_fault(Partition, nodes, start_s, long_s, None),
            2 => self.add_fault(Pause, nodes, start_s, any_s, None),
            3 => self.add_fault(Kill, nodes, start_s, any_s, None),
            4 | 5 => {
                let action = choose_item(&[Wipe, Rollback], &mut self.rng);
                let nodes = self.draw_subset(self.unreliable_nodes.clone());
                self.add_fault(action, nodes, start_s, any_s, None);
            }
            6 => self.add_reboot(self.list_nodes(), start_s, any_s),
            _ => {
                // The machines often return without their links.
                if self.rng.random_bool(0.7) {
                    self.add_fault(Partition, nodes.clone(), start_s, long_s, None);
                }
                self.add_reboot(nodes, start_s, long_s / 10.0);
            }
        }
    }

    /// Some of the machines return with an equally wrong clock, which may be corrected later.
    fn add_reboot(&mut self, nodes: Vec<NodeId>, start_s: f64, duration_s: f64) {
        let time_s = start_s + duration_s / 2.0;
        self.add_fault(FaultAction::Kill, nodes.clone(), start_s, duration_s, None);
        self.plan.steps.push((time_s, Step::Reboot(nodes.clone())));
        let wrong_nodes = self.draw_subset(nodes);
        let offset_s = choose_item(&CLOCK_OFFSETS_S, &mut self.rng);
        let error_s = choose_item(&[20.0, 1_000.0], &mut self.rng);
        self.add_fault(
            FaultAction::ClockSkew,
            wrong_nodes,
            time_s,
            error_s,
            Some(offset_s),
        );
    }

    fn add_burst_steps(&mut self, burst_s: f64) {
        let mut time_s = burst_s;
        while time_s < burst_s + BURST_LENGTH_S {
            match self.rng.random_range(0..22) {
                0..=6 => {
                    let hold_s = choose_item(&[4.0, 20.0, 60.0, 60.0], &mut self.rng);
                    self.add_random_client(time_s, self.build_setpoint(hold_s));
                }
                7..=10 => self.add_random_client(time_s, Command::Stop),
                11..=15 => self.add_random_client(time_s, Command::Release),
                16..=18 => self.add_key_change(time_s),
                20 | 21 => self.add_random_client(time_s, Command::HandBack),
                _ if time_s + 2.0 < burst_s + BURST_LENGTH_S => {
                    let id = choose_item(&self.gateways, &mut self.rng);
                    self.plan.steps.push((time_s, Step::RekeyGateway(id)));
                    self.add_fault(FaultAction::Kill, vec![id], time_s + 1.0, 1.0, None);
                }
                _ => {}
            }
            time_s +=
                choose_item(&[0.5, 2.0, 3.0, 6.0], &mut self.rng) * self.rng.random_range(0.5..1.5);
        }
    }

    /// Turns some setpoints into offsets, and adds schedules to the bursts and to the calm after each.
    fn add_layers(&mut self) {
        for (_, step) in &mut self.plan.steps {
            if let Step::StartClient(client) = step
                && matches!(client.command, Command::Setpoint { .. })
            {
                client.is_offset = self.rng.random();
            }
        }
        for index in 0..BURST_COUNT {
            let start_s = 1.0 + index as f64 * BURST_SPACING_S;
            let count = self.rng.random_range(1..=4);
            let mut times_s = Vec::from_iter(
                (0..count).map(|_| start_s + self.rng.random_range(0.0..BURST_LENGTH_S)),
            );
            times_s.push(start_s + CALM_START_S + 7.0);
            for time_s in times_s {
                self.current_keys = self.list_keys(time_s);
                // Its remainder in steps of 10 kW, which the setpoints take, tells it from all others.
                let power = Power(200_000 + 50 * self.plan.steps.len() as i64);
                let command = Command::Schedule { power };
                if time_s < start_s + BURST_LENGTH_S {
                    self.add_random_client(time_s, command);
                } else {
                    let client = self.build_client(command);
                    self.plan.steps.push((time_s, Step::StartClient(client)));
                }
            }
        }
    }

    /// Returns the indexes of the operator keys in the newest revision at `time_s`.
    fn list_keys(&self, time_s: f64) -> Vec<usize> {
        let mut keys = vec![0];
        for (_, step) in self.plan.steps.iter().filter(|step| step.0 <= time_s) {
            match step {
                Step::AddKey(index) => keys.push(*index),
                Step::RemoveKey(index) => keys.retain(|key| key != index),
                _ => {}
            }
        }
        keys
    }

    fn add_key_change(&mut self, time_s: f64) {
        let step = if self.current_keys.len() == 1 {
            self.current_keys.push(self.plan.key_count);
            self.plan.key_count += 1;
            Step::AddKey(self.plan.key_count - 1)
        } else {
            let index = self.rng.random_range(0..self.current_keys.len());
            Step::RemoveKey(self.current_keys.remove(index))
        };
        self.plan.steps.push((time_s, step));
    }

    fn build_setpoint(&self, hold_s: f64) -> Command {
        let step_count = self.plan.steps.len() as i64;
        let sign = if step_count % 2 == 0 { 1 } else { -1 };
        Command::Setpoint {
            power: Power(sign * (400_000 + 10_000 * step_count)),
            hold_s,
        }
    }

    /// A client with a current key and good connections to all gateways, whatever its clock.
    fn build_client(&mut self, command: Command) -> ClientPlan {
        let has_wrong_clock = self.rng.random_bool(0.3);
        let clock_offset_s = choose_item(&CLOCK_OFFSETS_S, &mut self.rng);
        ClientPlan {
            command,
            key_index: *self
                .current_keys
                .choose(&mut self.rng)
                .expect("one key remains"),
            gateways: self.gateways.clone(),
            latency: Duration::from_millis(choose_item(&[1, 20], &mut self.rng)),
            clock_offset_s: if has_wrong_clock { clock_offset_s } else { 0.0 },
            outage: Duration::ZERO,
            is_persistent: false,
            is_remote: false,
            is_offset: false,
        }
    }

    fn add_random_client(&mut self, time_s: f64, command: Command) {
        let mut client = self.build_client(command);
        let rng = &mut self.rng;
        if rng.random_bool(0.25) {
            client.key_index = rng.random_range(0..self.plan.key_count);
        }
        if rng.random_bool(0.15) {
            client.latency = Duration::from_millis(rng.random_range(50..400));
        }
        client.is_remote = rng.random_bool(0.3);
        client.is_persistent = rng.random_bool(0.3);
        if client.is_persistent && rng.random_bool(0.3) {
            client.outage = Duration::from_secs(rng.random_range(1..10));
        }
        if rng.random_bool(0.6) {
            client.gateways = self.draw_reached_gateways(time_s);
        }
        self.plan.steps.push((time_s, Step::StartClient(client)));
    }

    /// Those on one side of a partition, if there is one.
    fn draw_reached_gateways(&mut self, time_s: f64) -> Vec<NodeId> {
        let partitions = (self.plan.scenario.faults.iter())
            .filter(|fault| fault.action == FaultAction::Partition && fault.is_active(time_s));
        let mut gateways = self.gateways.clone();
        if let Some(partition) = partitions.choose(&mut self.rng) {
            let side = partition
                .nodes
                .contains(&choose_item(&gateways, &mut self.rng));
            gateways.retain(|id| partition.nodes.contains(id) == side);
            return gateways;
        }
        self.draw_subset(gateways)
    }

    /// Whatever the burst has left behind, a release and a setpoint must now work, and for the station a hand-back.
    fn add_calm_commands(&mut self, time_s: f64) {
        let is_remote = self.rng.random_bool(0.3);
        let mut commands = vec![(0.0, Command::Release), (6.0, self.build_setpoint(40.0))];
        commands.extend(is_remote.then_some((0.0, Command::HandBack)));
        for (delay_s, command) in commands {
            let client = ClientPlan {
                is_remote,
                ..self.build_client(command)
            };
            (self.plan.steps).push((time_s + delay_s, Step::StartClient(client)));
        }
    }
}
