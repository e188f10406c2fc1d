//! `nexbridge ledger verify` and `close`.

use super::{FormatName, PeriodArguments};
use anyhow::{Context, bail, ensure};
use clap::Args;
use nexbridge_fleet::files::{read_manifest, read_node_manifest};
use nexbridge_ledger::close::{self, MonthlyStatement};
use nexbridge_ledger::export::{Format, read_record_rows, write_rows};
use nexbridge_ledger::verify::{Audit, Directory};
use nexbridge_ledger::{ErrorKind, LedgerReader, Period};
use nexbridge_settlement_v1::Schedule;
use nexbridge_types::{FleetParameters, Manifest, Member, Signed};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(Args)]
pub struct VerifyArguments {
    /// The fleet's manifest, or for one site's records its node manifest, which lacks former keys
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    #[command(flatten)]
    period: PeriodArguments,
    /// Data directories, ledger files, or .csv and .json files from `export --content records`
    #[arg(required = true, value_name = "PATH")]
    ledgers: Vec<PathBuf>,
}

#[derive(Args)]
pub struct CloseArguments {
    /// The fleet's manifest
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    #[arg(long, value_name = "YYYY-MM", value_parser = Period::parse_month)]
    month: Period,
    #[arg(long, default_value = "csv")]
    format: FormatName,
    /// Files from `ledger sign`, or directories of them
    #[arg(required = true, value_name = "PATH")]
    statements: Vec<PathBuf>,
}

#[derive(Args)]
pub struct KeysArguments {
    /// The fleet's manifest, or a node manifest
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
}

fn build_directory<'a>(
    parameters: &FleetParameters,
    members: impl Iterator<Item = &'a Member>,
) -> Directory {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for member in members {
        keys.entry(member.id.0)
            .or_default()
            .push(member.keys.signing);
    }
    Directory {
        fleet_id: parameters.fleet_id,
        keys,
    }
}

fn build_fleet_directory(manifest: &Manifest) -> Directory {
    let former = manifest.former_members.iter().map(|former| &former.member);
    build_directory(&manifest.parameters, manifest.members.iter().chain(former))
}

fn read_directory(path: &Path) -> anyhow::Result<(Directory, Schedule)> {
    if let Ok(Signed { value: node, .. }) = read_node_manifest(path) {
        let members = node.neighbors.iter().chain([&node.member]);
        return Ok((
            build_directory(&node.parameters, members),
            Schedule::new(&node.parameters),
        ));
    }
    let manifest = read_manifest(path)?.value;
    Ok((
        build_fleet_directory(&manifest),
        Schedule::new(&manifest.parameters),
    ))
}

pub fn write_keys(arguments: &KeysArguments, mut output: impl Write) -> anyhow::Result<()> {
    writeln!(output, "site_id,signing_key")?;
    for (site, keys) in read_directory(&arguments.manifest)?.0.keys {
        for key in keys {
            writeln!(output, "{site},{}", hex::encode(key.0))?;
        }
    }
    Ok(())
}

pub fn verify_ledgers(
    arguments: &VerifyArguments,
    mut output: impl Write,
) -> anyhow::Result<ExitCode> {
    let (directory, schedule) = read_directory(&arguments.manifest)?;
    let intervals = arguments
        .period
        .get_period()
        .unwrap_or(Period::All)
        .get_intervals(schedule)?;
    let mut audit = Audit::new(intervals.clone());
    let mut problems = Vec::new();
    for path in &arguments.ledgers {
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        match extension.to_str() {
            Some("csv") => audit.add_rows(read_record_rows(path, Format::Csv)?),
            Some("json") => audit.add_rows(read_record_rows(path, Format::Json)?),
            _ => match LedgerReader::open(path).and_then(|r| r.read_view(intervals.clone())) {
                Ok(view) => audit.add_ledger(&view),
                Err(error) if matches!(error.kind, ErrorKind::Corrupt(_)) => {
                    problems.push(error.to_string());
                }
                Err(error) => return Err(error.into()),
            },
        }
    }
    let findings = audit.check_records(&directory);
    problems.extend(findings.problems);
    ensure!(
        findings.record_count > 0 || !problems.is_empty(),
        "there are no records to verify"
    );
    for problem in &problems {
        writeln!(output, "{problem}")?;
    }
    writeln!(
        output,
        "sites: {}, records: {}, compared with the counterparty's copy: {}, their sum: {} Wh, problems: {}",
        findings.holder_count,
        findings.record_count,
        findings.compared_count,
        findings.sum_wh,
        problems.len()
    )?;
    output.flush()?;
    Ok(ExitCode::from(u8::from(!problems.is_empty())))
}

/// Replaces each directory with its entries, because a large fleet's paths exceed a command line.
fn expand_directories(paths: &[PathBuf]) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push(path.clone());
            continue;
        }
        for entry in fs::read_dir(path).with_context(|| path.display().to_string())? {
            let entry = entry?;
            if !entry.file_name().as_encoded_bytes().starts_with(b".") {
                files.push(entry.path());
            }
        }
    }
    Ok(files)
}

pub fn close_month(arguments: &CloseArguments, output: impl Write) -> anyhow::Result<ExitCode> {
    let manifest = read_manifest(&arguments.manifest)?.value;
    let directory = build_fleet_directory(&manifest);
    let read_statement = |path: &PathBuf| {
        let signed: Signed<MonthlyStatement> = serde_json::from_slice(&fs::read(path)?)?;
        match MonthlyStatement::find_defect(&signed, &directory, arguments.month) {
            Some(defect) => bail!(defect),
            None => Ok(signed.value),
        }
    };
    let paths = expand_directories(&arguments.statements)?;
    let results: Vec<_> = paths.par_iter().map(read_statement).collect();
    let mut statements = BTreeMap::new();
    for (path, result) in paths.iter().zip(results) {
        let path = path.display();
        let statement = result.with_context(|| path.to_string())?;
        let site = statement.site_id;
        ensure!(
            statements.insert(site, statement).is_none(),
            "{path}: site {site} occurs twice"
        );
    }
    let sites = manifest
        .members
        .iter()
        .filter(|member| !member.id.is_gateway());
    let closing = close::close_month(&statements, &sites.map(|member| member.id.0).collect());
    write_rows(&closing.rows, arguments.format.into(), output)?;
    closing
        .problems
        .iter()
        .for_each(|problem| eprintln!("{problem}"));
    Ok(ExitCode::from(u8::from(!closing.problems.is_empty())))
}
