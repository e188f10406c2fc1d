//! The options that select a site's battery and meter.

use anyhow::{Context, Result, ensure};
use nexbridge_battery::{
    BlockingDriver, DEFAULT_BATTERY_DEVICE, DEFAULT_METER_DEVICE, DeviceAddress, DeviceDescription,
    DriverOptions, PowerSign,
};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(next_help_heading = "Battery")]
pub struct DeviceArguments {
    /// The battery's Modbus TCP address
    #[arg(long, value_name = "HOST:PORT")]
    battery: String,
    /// The battery's Modbus unit id
    #[arg(long, value_name = "ID", default_value_t = 1)]
    battery_unit: u8,
    /// A device file, or one of sunspec-704, sunspec-704-percent, sunspec-124 and fenecon-fems
    #[arg(long, value_name = "DEVICE", default_value = DEFAULT_BATTERY_DEVICE)]
    battery_device: String,
    /// The direction of a positive setpoint: discharge-positive or charge-positive
    #[arg(long, value_name = "SIGN", default_value = "discharge-positive")]
    battery_sign: PowerSign,
    /// The Modbus TCP address of a meter whose power and energy replace the battery's own
    #[arg(long, value_name = "HOST:PORT")]
    meter: Option<String>,
    /// The meter's Modbus unit id
    #[arg(long, value_name = "ID", default_value_t = 1, requires = "meter")]
    meter_unit: u8,
    /// A device file, or sunspec-meter for SunSpec models 201 to 204
    #[arg(long, value_name = "DEVICE", default_value = DEFAULT_METER_DEVICE, requires = "meter")]
    meter_device: String,
    /// The direction of a positive power reading, from the meter or else from the battery
    #[arg(long, value_name = "SIGN", default_value = "discharge-positive")]
    meter_sign: PowerSign,
    /// Read the charge register as discharged energy and vice versa, from the meter or else from the battery
    #[arg(long)]
    exchange_energy_registers: bool,
    /// The battery also charges on its DC side, as from solar power, so a rising charge level shows no wrong sign
    #[arg(long)]
    dc_source: bool,
}

impl DeviceArguments {
    pub fn build_options(&self) -> Result<DriverOptions> {
        let description = DeviceDescription::load(&self.battery_device)?;
        ensure!(
            description.accepts_setpoints(),
            "--battery-device {} has no `setpoint`",
            self.battery_device
        );
        let battery = DeviceAddress {
            address: resolve_address("--battery", &self.battery)?,
            host: Some(self.battery.clone()),
            unit_id: self.battery_unit,
            description: (description.with_setpoint_sign(self.battery_sign))
                .with_power_sign(self.meter_sign)
                .with_dc_source(self.dc_source)
                .with_exchanged_energy(self.exchange_energy_registers),
        };
        let build_meter = |address: &str| -> Result<_> {
            Ok(DeviceAddress {
                address: resolve_address("--meter", address)?,
                host: Some(address.to_owned()),
                unit_id: self.meter_unit,
                description: DeviceDescription::load(&self.meter_device)?
                    .with_power_sign(self.meter_sign)
                    .with_exchanged_energy(self.exchange_energy_registers),
            })
        };
        let meter = self.meter.as_deref().map(build_meter).transpose()?;
        Ok(DriverOptions { battery, meter })
    }

    /// A write needs no meter, whose name or device file could fail.
    pub fn remove_meter(self) -> Self {
        Self {
            meter: None,
            ..self
        }
    }

    pub fn open_driver(&self) -> Result<BlockingDriver> {
        let options = self.build_options()?;
        Ok(BlockingDriver::open(options, nexbridge_node::read_clock)?)
    }
}

pub(crate) fn resolve_address(option: &str, text: &str) -> Result<SocketAddr> {
    (text.to_socket_addrs().ok())
        .and_then(|mut addresses| addresses.next())
        .with_context(|| format!("{option} {text} is not a resolvable HOST:PORT"))
}

/// The other options of a running site, so that a subcommand accepts the site's own command line.
#[derive(clap::Args)]
pub struct SiteArguments {
    #[arg(long, hide = true)]
    pub key: Option<PathBuf>,
    #[arg(long, hide = true)]
    pub manifest: Option<PathBuf>,
    #[arg(long, hide = true)]
    pub data: Option<PathBuf>,
    #[arg(long, hide = true)]
    listen: Option<String>,
    #[arg(long, hide = true)]
    capture: Option<PathBuf>,
    #[arg(long, hide = true)]
    clock_offset_file: Option<PathBuf>,
}
