//! `nexbridge site probe`.

use anyhow::Context;
use nexbridge_battery::DeviceClient;
use std::net::ToSocketAddrs;
use std::process::ExitCode;

/// Selects a SunSpec device.
#[derive(clap::Args)]
pub struct DeviceArguments {
    /// The battery's Modbus TCP address
    #[arg(long, value_name = "HOST:PORT")]
    battery: String,
    /// The battery's Modbus unit id
    #[arg(long, value_name = "N", default_value_t = 1)]
    battery_unit: u8,
}

impl DeviceArguments {
    /// Connects, runs `operation`, and adds the device's address to any error.
    pub fn run_with_client<T>(
        &self,
        operation: impl FnOnce(&mut DeviceClient) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let connect = || -> anyhow::Result<_> {
            let address = self
                .battery
                .to_socket_addrs()?
                .next()
                .context("the host has no address")?;
            Ok(DeviceClient::connect(address, self.battery_unit)?)
        };
        connect()
            .and_then(|mut client| operation(&mut client))
            .with_context(|| format!("battery {} unit {}", self.battery, self.battery_unit))
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    device: DeviceArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments.device.run_with_client(|client| {
        let info = client.read_info()?;
        print_field("Manufacturer", &info.manufacturer);
        print_field("Model", &info.model);
        print_field("Version", &info.version);
        print_field("Serial number", &info.serial_number);
        print_quantity("Capacity", info.capacity.map(|energy| energy.0), "kWh");
        print_quantity("Max charge", info.max_charge.map(|power| power.0), "kW");
        print_quantity(
            "Max discharge",
            info.max_discharge.map(|power| power.0),
            "kW",
        );
        let measurement = client.read_measurement()?;
        print_field(
            "Operating",
            if measurement.is_operating {
                "yes"
            } else {
                "no"
            },
        );
        print_field(
            "State of charge",
            &format!("{}%", measurement.charge.expose_percent()),
        );
        print_quantity("Power", Some(measurement.power.0), "kW");
        print_quantity(
            "Discharged energy",
            Some(measurement.discharged_energy.0),
            "kWh",
        );
        print_quantity("Charged energy", Some(measurement.charged_energy.0), "kWh");
        Ok(ExitCode::SUCCESS)
    })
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
