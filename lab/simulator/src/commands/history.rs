//! What the operators sent and got back, and what the batteries did, in true time. It names no mechanism.

use nexbridge_client::Outcome;
use nexbridge_scenario::Fault;
use nexbridge_types::{NodeId, Power};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    /// No two setpoints of a history have the same `power`.
    Setpoint {
        power: Power,
        hold_s: f64,
    },
    /// It replaces every earlier one with this constant power, and resumes the baseline.
    Schedule {
        power: Power,
    },
    Stop,
    Release,
    HandBack,
}

#[derive(Clone, Debug)]
pub struct CommandRecord {
    pub command: Command,
    /// Of the operator key that signs it.
    pub key_index: usize,
    /// Whether its client acts as the IEC 104 station.
    pub is_remote: bool,
    /// Whether it is a setpoint that adds to the schedule.
    pub is_offset: bool,
    pub given_s: f64,
    /// Whether the client can connect to a gateway from the start.
    pub is_connected: bool,
    /// What the client has first reported, and when. It is `Unknown` at infinity until then.
    pub outcome: Outcome,
    pub answered_s: f64,
    /// When the client first reported the command or a renewal as delivered, or infinity.
    pub delivered_s: f64,
    pub acknowledging_gateways: Vec<NodeId>,
    /// Those that have called it delivered.
    pub delivering_gateways: Vec<NodeId>,
}

impl CommandRecord {
    pub fn is_schedule(&self) -> bool {
        matches!(self.command, Command::Schedule { .. })
    }
}

/// Each time is infinite until it has happened.
#[derive(Clone, Copy, Debug)]
pub struct KeyRecord {
    /// When every node first had the revision that adds the key.
    pub added_s: f64,
    pub removal_signed_s: f64,
    /// When a gateway majority and most sites first had the revision that removes it.
    pub removal_confirmed_s: f64,
}

#[derive(Clone, Debug)]
pub struct BatterySample {
    pub site_id: NodeId,
    pub power: Power,
    /// The fleet's command that the site's process has.
    pub commanded_power: Option<Power>,
}

#[derive(Clone, Debug)]
pub struct Sample {
    pub time_s: f64,
    pub batteries: Vec<BatterySample>,
    /// Of the running gateways, those whose status shows a stop, and those whose status does not.
    pub stopped_gateway_count: usize,
    pub released_gateway_count: usize,
    /// Whether every running gateway has an anchored fleet time.
    pub is_time_anchored: bool,
}

impl Sample {
    pub fn sum_power(&self) -> Power {
        self.batteries.iter().map(|battery| battery.power).sum()
    }
}

#[derive(Clone, Debug, Default)]
pub struct History {
    /// In the order in which they were given.
    pub commands: Vec<CommandRecord>,
    pub keys: Vec<KeyRecord>,
    /// Wrong clocks are not among them, because they excuse nothing.
    pub faults: Vec<Fault>,
    pub samples: Vec<Sample>,
}
