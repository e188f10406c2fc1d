//! `nexbridge ledger verify` and `keys`.

use super::arguments::SelectionArguments;
use anyhow::{Result, ensure};
use clap::Args;
use nexbridge_fleet::update::read_stored_updates;
use nexbridge_fleet::{read_current_manifest, read_node_manifest};
use nexbridge_ledger::verify::Audit;
use nexbridge_ledger::{FleetKeys, Selection};
use nexbridge_node::read_wall_clock;
use std::io::Write;
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct VerifyArguments {
    /// The fleet's manifest, or for one site's records the node manifest of its first start
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    #[command(flatten)]
    selection: SelectionArguments,
    /// Data directories, ledger files, or .csv and .json files from `export --content records`
    #[arg(required = true, value_name = "PATH")]
    ledgers: Vec<PathBuf>,
}

#[derive(Args)]
pub struct KeysArguments {
    /// The fleet's manifest, or a node manifest
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
}

/// A node manifest has the keys of one revision, so the updates in `data_directories` extend it.
pub(crate) fn read_keys(path: &Path, data_directories: &[PathBuf]) -> Result<FleetKeys> {
    Ok(match read_node_manifest(path) {
        Ok(node) => {
            let mut keys = FleetKeys::from_node_manifest(&node.value);
            for directory in data_directories {
                read_stored_updates(directory, node.value.parameters.authority_key)
                    .iter()
                    .for_each(|update| keys.add_update(update));
            }
            keys
        }
        Err(_) => FleetKeys::from_manifest(&read_current_manifest(path)?),
    })
}

pub fn write_keys(arguments: &KeysArguments, mut output: impl Write) -> Result<()> {
    writeln!(output, "site_id,signing_key")?;
    for (id, keys) in read_keys(&arguments.manifest, &[])?.keys {
        for key in keys {
            writeln!(output, "{},{}", id.0, hex::encode(key.0))?;
        }
    }
    Ok(())
}

/// Returns the number of problems.
pub fn verify_ledgers(arguments: &VerifyArguments, mut output: impl Write) -> Result<usize> {
    let keys = read_keys(&arguments.manifest, &arguments.ledgers)?;
    let selection = arguments
        .selection
        .get_selection()
        .unwrap_or(Selection::All);
    let intervals = selection.get_intervals(keys.schedule)?;
    let audit = Audit {
        keys: &keys,
        has_ended: keys.schedule.get_interval(read_wall_clock(None)) > *intervals.end(),
        intervals,
    };
    let findings = audit.check_files(&arguments.ledgers)?;
    ensure!(
        findings.record_count > 0 || !findings.problems.is_empty(),
        "there are no records to verify"
    );
    write!(output, "{findings}")?;
    if !findings.problems.is_empty() && read_node_manifest(&arguments.manifest).is_ok() {
        log::warn!(
            "{} is a node manifest and may lack the keys of other revisions; check any rejected signature with the fleet's manifest",
            arguments.manifest.display()
        );
    }
    Ok(findings.problems.len())
}
