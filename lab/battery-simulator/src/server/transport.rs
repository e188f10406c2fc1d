//! Faults of a device's Modbus interface, as opposed to those of its inverter.

use serde::{Deserialize, Serialize};

/// The default is a device without faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportFaults {
    /// The share of the requests that get exception 6 and have no effect.
    pub busy_percent: f64,
    /// The time that each response takes. The responses on one connection wait for each other.
    pub response_delay_ms: u16,
    /// Requests in this first part of a connection get no response and have no effect.
    pub lost_start_ms: u16,
    /// Reads of more registers are refused.
    pub max_read_count: Option<u16>,
    /// The value of `WSet_SF`, from 0 to 4. It applies from the next write on.
    pub setpoint_scale: u8,
    /// Writes that include `WSetPct` or `WSetPctRvrt`, which are not implemented, are refused.
    pub refuses_unimplemented: bool,
    /// The revert timer is accepted and never expires.
    pub ignores_revert_timer: bool,
}
