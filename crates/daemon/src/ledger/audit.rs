//! `nexbridge ledger verify` and `keys`.

use super::arguments::SelectionArguments;
use anyhow::{Result, ensure};
use clap::Args;
use nexbridge_fleet::update::read_stored_updates;
use nexbridge_fleet::{read_current_manifest, read_node_manifest};
use nexbridge_ledger::export::{ExportedRecords, Format, read_records};
use nexbridge_ledger::v1::find_migration_problem;
use nexbridge_ledger::verify::Audit;
use nexbridge_ledger::{ErrorKind, Findings, FleetKeys, LedgerError, LedgerReader, Selection, v1};
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::MAX_RECEIPT_INTERVAL_COUNT;
use nexbridge_types::NodeId;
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
fn read_keys(path: &Path, data_directories: &[PathBuf]) -> Result<FleetKeys> {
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

/// An empty export has no row that names its site.
fn parse_site_name(path: &Path) -> Option<NodeId> {
    let stem = path.file_stem()?.to_str()?;
    stem.strip_prefix("site-").unwrap_or(stem).parse().ok()
}

/// Returns the number of problems.
pub fn verify_ledgers(arguments: &VerifyArguments, mut output: impl Write) -> Result<usize> {
    let keys = read_keys(&arguments.manifest, &arguments.ledgers)?;
    let selection = arguments
        .selection
        .get_selection()
        .unwrap_or(Selection::All);
    let intervals = selection.get_intervals(keys.schedule)?;
    let mut audit = Audit::new(&keys, intervals.clone());
    audit.has_ended = keys.schedule.get_interval(read_wall_clock(None)) > *intervals.end();
    let mut v1_audit = v1::verify::Audit::new(intervals.clone());
    let mut add_path = |path: &Path| -> Result<Option<&str>, LedgerError> {
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        let format = match extension.to_str() {
            Some("csv") => Some(Format::Csv),
            Some("json") => Some(Format::Json),
            _ => None,
        };
        match format
            .map(|format| read_records(path, format))
            .transpose()?
        {
            Some(ExportedRecords::V1(rows)) => v1_audit.add_rows(rows),
            Some(ExportedRecords::V2(rows)) if rows.is_empty() => {
                let Some(site) = parse_site_name(path) else {
                    return Ok(Some(
                        "it has no records; if its site was no member in this time, name it site-ID with the same extension",
                    ));
                };
                return Ok((!keys.is_outside_membership(site, &intervals)).then_some(
                    "it has no records, although its site was a member in this time; if that site first ran later, verify its ledger or an export without --month",
                ));
            }
            Some(ExportedRecords::V2(rows)) => audit.add_rows(rows),
            None => {
                let reader = LedgerReader::open(path)?;
                reader.check_integrity()?;
                let v1_view = reader.read_v1_view(&intervals)?;
                if let Some(view) = &v1_view {
                    v1_audit.add_ledger(view);
                }
                // The preceding receipt's acknowledgement has the weight of the first selected one.
                let start = intervals.start().saturating_sub(MAX_RECEIPT_INTERVAL_COUNT);
                let entries = reader.read_entries(&(start..=*intervals.end()))?;
                audit.add_ledger(reader.get_identity().site, &entries);
                if entries.is_empty()
                    && v1_view.is_none_or(|view| view.is_empty())
                    && reader.has_gap(&intervals)?
                {
                    return Ok(Some(
                        "the site has not fetched its receipts of this time from the gateways",
                    ));
                }
                return find_migration_problem(&reader, &intervals);
            }
        }
        Ok(None)
    };
    let mut findings = Findings::default();
    for path in &arguments.ledgers {
        match add_path(path) {
            Ok(None) => {}
            Ok(Some(problem)) => findings
                .problems
                .push(format!("{}: {problem}", path.display())),
            Err(
                error @ LedgerError {
                    kind: ErrorKind::Corrupt(_) | ErrorKind::CorruptBeforeMigration(_),
                    ..
                },
            ) => {
                findings.problems.push(error.to_string());
            }
            Err(error) => return Err(error.into()),
        }
    }
    findings.merge(v1_audit.check_records(&keys));
    findings.merge(audit.check_receipts());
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
