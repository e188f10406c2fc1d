//! `nexbridge site commission`.

use super::device::DeviceArguments;
use nexbridge_battery::commission::{CommissionOptions, commission_device};
use nexbridge_types::Power;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    device: DeviceArguments,
    /// Magnitude of the test power [default: 2% of the larger rating]
    #[arg(long, value_name = "KILOWATTS", value_parser = parse_test_power)]
    test_power_kw: Option<Power>,
}

fn parse_test_power(text: &str) -> Result<Power, &'static str> {
    let kilowatts = text
        .parse()
        .ok()
        .filter(|value| (0.001..=1e6).contains(value));
    let kilowatts: f64 = kilowatts.ok_or("expected a number from 0.001 to 1000000")?;
    Ok(Power((kilowatts * 1e3).round() as i64))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let options = CommissionOptions {
        test_power: arguments.test_power_kw,
    };
    let mut driver = arguments.device.open_driver()?;
    let is_passed = commission_device(&mut driver, options, |check| println!("{check}"))?;
    Ok(if is_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
