//! `nexbridge site probe`.

use super::device::DeviceArguments;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    device: DeviceArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut driver = arguments.device.open_driver()?;
    let reading = driver.wait_for_reading()?;
    let (identity, status) = (driver.get_identity(), driver.get_status());
    print_field("Manufacturer", &identity.manufacturer);
    print_field("Model", &identity.model);
    print_field("Version", &identity.version);
    print_field("Serial number", &identity.serial_number);
    let ratings = status.ratings;
    print_quantity("Capacity", ratings.capacity.map(|energy| energy.0), "kWh");
    print_quantity("Max charge", ratings.max_charge.map(|power| power.0), "kW");
    print_quantity(
        "Max discharge",
        ratings.max_discharge.map(|power| power.0),
        "kW",
    );
    let state = (status.problem.as_ref()).map_or("yes".into(), |problem| format!("no: {problem}"));
    print_field("Operating", &state);
    print_field(
        "State of charge",
        &format!("{}%", reading.charge.get_percent()),
    );
    print_quantity("Power", Some(reading.power.0), "kW");
    let has_counters = !status.is_energy_integrated;
    print_quantity(
        "Discharged energy",
        has_counters.then_some(reading.discharged_energy.0),
        "kWh",
    );
    print_quantity(
        "Charged energy",
        has_counters.then_some(reading.charged_energy.0),
        "kWh",
    );
    Ok(ExitCode::SUCCESS)
}

/// An empty `value` stands for a point that the device does not implement.
fn print_field(label: &str, value: &str) {
    let value = if value.is_empty() {
        "not implemented"
    } else {
        value
    };
    println!("{:<19}{value}", format!("{label}:"));
}

/// Prints `value`, in watts or watt-hours, in the 1,000 times larger `unit`.
fn print_quantity(label: &str, value: Option<i64>, unit: &str) {
    let text = value.map(|value| format!("{} {unit}", value as f64 / 1e3));
    print_field(label, &text.unwrap_or_default());
}
