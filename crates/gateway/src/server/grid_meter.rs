//! Polls the meter at the grid connection for the audit and for takeovers.

use nexbridge_audit::AuditHandle;
use nexbridge_battery::{DeviceAddress, MeterReader};
use nexbridge_node::read_clock;
use nexbridge_protocol::GridReadings;
use std::{io, thread};

/// The thread runs until the process exits.
pub(super) fn start_grid_meter(
    address: DeviceAddress,
    audit: AuditHandle,
    readings: GridReadings,
) -> io::Result<()> {
    let mut reader = MeterReader::open(address, read_clock)?;
    let mut is_failing = false;
    let poll_meter = move || {
        loop {
            let requested_at = read_clock();
            let power = reader.read_power();
            match &power {
                Err(error) if !is_failing => log::warn!("cannot read the grid {error}"),
                Ok(_) if is_failing => log::info!("the grid meter answers again"),
                _ => {}
            }
            is_failing = power.is_err();
            if let Ok(power) = power {
                readings.record_reading(requested_at, power);
            }
            audit.set_grid_power(power.ok());
            thread::sleep(GridReadings::POLL_INTERVAL);
        }
    };
    thread::Builder::new()
        .name("grid-meter".into())
        .spawn(poll_meter)?;
    Ok(())
}
