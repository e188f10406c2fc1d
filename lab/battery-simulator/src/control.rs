//! The JSON lines on the standard input and output of `nexbridge battery`.

use crate::{LimitViolations, Misbehavior, TransportFaults};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// One line of standard input. The end of the input acts as `Finish`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum Command {
    /// Sets time 0 and starts the traces. The wall clock is read once, on arrival.
    Start {
        origin_unix_us: u64,
        /// The traces end here, or at `Finish` if that is earlier. The devices keep running.
        duration_s: Option<f64>,
        /// `batteries.csv` has rows at every multiple of this, whatever the trace interval.
        settlement_interval_s: Option<f64>,
    },
    SetTransportFaults {
        site_id: NodeId,
        faults: TransportFaults,
    },
    SetMisbehavior {
        site_id: NodeId,
        misbehavior: Misbehavior,
        is_active: bool,
    },
    /// Flushes the traces, prints [`Event::Finished`] and exits.
    Finish,
}

/// One line of standard output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// Every device accepts connections.
    Ready {
        devices: Vec<DeviceAddress>,
        /// The address of a meter of the sum of all devices.
        grid_meter: SocketAddr,
    },
    /// The traces are complete. `violations` is the sum over all devices.
    Finished { violations: LimitViolations },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceAddress {
    pub site_id: NodeId,
    pub address: SocketAddr,
    pub unit_id: u8,
}
