//! Polls the meter at the grid connection for the audit.

use nexbridge_audit::AuditHandle;
use nexbridge_battery::{DeviceAddress, MeterReader};
use nexbridge_node::read_clock;
use std::time::Duration;
use std::{io, thread};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The thread runs until the process exits.
pub(super) fn start_grid_meter(address: DeviceAddress, audit: AuditHandle) -> io::Result<()> {
    let mut reader = MeterReader::open(address, read_clock)?;
    let mut is_failing = false;
    let poll_meter = move || {
        loop {
            let power = reader.read_power();
            match &power {
                Err(error) if !is_failing => log::warn!("cannot read the grid {error}"),
                Ok(_) if is_failing => log::info!("the grid meter answers again"),
                _ => {}
            }
            is_failing = power.is_err();
            audit.set_grid_power(power.ok());
            thread::sleep(POLL_INTERVAL);
        }
    };
    thread::Builder::new()
        .name("grid-meter".into())
        .spawn(poll_meter)?;
    Ok(())
}
