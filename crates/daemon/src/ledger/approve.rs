//! `nexbridge ledger approve`.

use anyhow::{Context, Result, ensure};
use nexbridge_fleet::{FleetDirectory, read_current_manifest, read_secret_key};
use nexbridge_ledger::FleetKeys;
use nexbridge_ledger::adjustment::{
    add_to_register, check_request, describe_request, read_signed_file,
};
use nexbridge_settlement::Approval;
use nexbridge_types::{Manifest, SecretKey, Signed};
use std::io::Write;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output of the owner's `site adjust`
    #[arg(value_name = "FILE")]
    request: PathBuf,
    /// The fleet directory, whose subdirectory `adjustments` keeps each approval for the close
    #[arg(
        long,
        value_name = "DIRECTORY",
        env = "NEXBRIDGE_FLEET",
        default_value = "fleet"
    )]
    fleet: PathBuf,
    /// The authority key [default: the fleet directory's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Check and describe the request, but sign nothing
    #[arg(long)]
    dry_run: bool,
}

/// Reads `key_path`, or else the key in `directory`.
pub(super) fn read_authority_key(
    key_path: Option<&Path>,
    directory: &FleetDirectory,
    manifest: &Manifest,
) -> Result<SecretKey> {
    let key_path = key_path.map_or(directory.get_authority_key_path(), Path::to_owned);
    let secret = read_secret_key(&key_path)?;
    ensure!(
        secret.derive_public_keys().signing == manifest.parameters.authority_key,
        "{} is not the authority key of this fleet",
        key_path.display()
    );
    Ok(secret)
}

pub fn write_approval(arguments: &Arguments, mut output: impl Write) -> Result<()> {
    let directory = FleetDirectory::new(&arguments.fleet);
    let manifest = read_current_manifest(&directory.get_manifest_path())?;
    let keys = FleetKeys::from_manifest(&manifest);
    let signed = read_signed_file(&arguments.request, "site adjust")?;
    check_request(&signed, &keys)
        .with_context(|| format!("cannot approve {}", arguments.request.display()))?;
    let description = describe_request(&signed.value, keys.schedule);
    if arguments.dry_run {
        return Ok(writeln!(output, "{description}")?);
    }
    let secret = read_authority_key(arguments.key.as_deref(), &directory, &manifest)?;
    let request = signed.value;
    let approval = Signed::new(Approval { request }, &secret);
    add_to_register(&directory.get_approvals_path(), &approval)?;
    eprintln!("approved for {description}");
    Ok(writeln!(output, "{}", serde_json::to_string(&approval)?)?)
}
