//! `nexbridge site init`.

use crate::connectivity::IpVersionArgument;
use crate::ratings::RatingArguments;
use nexbridge_fleet::address::Connectivity;
use nexbridge_fleet::enrollment::create_enrollment;
use nexbridge_types::NodeId;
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
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    #[command(flatten)]
    versions: IpVersionArgument,
    #[command(flatten)]
    ratings: RatingArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let id = arguments.id;
    let nameplate = arguments.ratings.build_nameplate(id)?;
    let connectivity = Connectivity::resolve_address(
        arguments.address.as_deref(),
        arguments.versions.ip_versions,
    )?;
    let enrollment = create_enrollment(&arguments.directory, id, connectivity, nameplate)?;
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
