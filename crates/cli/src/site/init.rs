//! `nexbridge site init`.

use anyhow::{Context, ensure};
use nexbridge_fleet::enrollment::create_enrollment;
use nexbridge_types::{Energy, Nameplate, NodeId, Power};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives <ID>.key and <ID>.enrollment
    directory: PathBuf,
    /// The id that the control room has assigned: a number, or g0 to g15 for a gateway
    #[arg(long)]
    id: NodeId,
    /// The UDP address at which neighbors reach the node; omit it if the site only connects outward
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// Usable capacity (sites only)
    #[arg(long, value_name = "KWH")]
    capacity_kwh: Option<f64>,
    /// Charge limit, which may be 0 (sites only)
    #[arg(long, value_name = "KW")]
    max_charge_kw: Option<f64>,
    /// Discharge limit, which may be 0 (sites only)
    #[arg(long, value_name = "KW")]
    max_discharge_kw: Option<f64>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let id = arguments.id;
    let convert_rating = |option: &str, value: Option<f64>| {
        let value = (value.or(id.is_gateway().then_some(0.0)))
            .with_context(|| format!("site {id} requires {option}"))?;
        ensure!(
            value.is_finite(),
            "{option} is {value}, expected a finite number"
        );
        Ok((value * 1e3).round() as i64)
    };
    let nameplate = Nameplate {
        capacity: Energy(convert_rating("--capacity-kwh", arguments.capacity_kwh)?),
        max_charge: Power(convert_rating("--max-charge-kw", arguments.max_charge_kw)?),
        max_discharge: Power(convert_rating(
            "--max-discharge-kw",
            arguments.max_discharge_kw,
        )?),
    };
    let enrollment = create_enrollment(&arguments.directory, id, arguments.address, nameplate)?;
    println!(
        "Secret key:  {} (keep it on this host and back it up)",
        enrollment.key_path.display()
    );
    println!(
        "Request:     {} (send it to the control room)",
        enrollment.request_path.display()
    );
    println!(
        "Public key:  {}",
        hex::encode(enrollment.member.keys.signing.0)
    );
    Ok(ExitCode::SUCCESS)
}
