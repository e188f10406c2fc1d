//! Reads the ledgers and exports of an audit, grouped by their sites.

use super::copies::{get_window_index, get_window_intervals};
use super::lock;
use super::problem::describe_problem;
use super::site::SiteAudit;
use crate::LedgerReader;
use crate::adjustment::{AdjustedLedger, read_adjusted_ledger};
use crate::error::{ErrorKind, LedgerError};
use crate::export::{ExportedRecords, Format, read_records};
use crate::v1::{self, find_migration_problem};
use nexbridge_settlement::MAX_RECEIPT_INTERVAL_COUNT;
use nexbridge_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// All files that hold receipts of `sites`. It has one site, unless a file joins the exports of several.
#[derive(Default)]
pub(super) struct FileGroup {
    pub sites: BTreeSet<NodeId>,
    paths: Vec<PathBuf>,
}

/// Returns `None` for a ledger.
fn find_export_format(path: &Path) -> Option<Format> {
    match path.extension()?.to_ascii_lowercase().to_str()? {
        "csv" => Some(Format::Csv),
        "json" => Some(Format::Json),
        _ => None,
    }
}

/// An empty export has no row that names its site.
fn parse_site_name(path: &Path) -> Option<NodeId> {
    let stem = path.file_stem()?.to_str()?;
    stem.strip_prefix("site-").unwrap_or(stem).parse().ok()
}

fn is_corruption(error: &LedgerError) -> bool {
    matches!(
        error.kind,
        ErrorKind::Corrupt(_) | ErrorKind::CorruptBeforeMigration(_)
    )
}

/// Returns the sites whose receipts `path` holds. It has none if it is corrupt.
pub(super) fn list_sites(path: &Path) -> Result<BTreeSet<NodeId>, LedgerError> {
    let Some(format) = find_export_format(path) else {
        return match LedgerReader::open(path) {
            Err(error) if is_corruption(&error) => Ok(BTreeSet::new()),
            reader => Ok([reader?.get_identity().site].into()),
        };
    };
    Ok(match read_records(path, format)? {
        ExportedRecords::V1(rows) => rows.iter().map(|row| NodeId(row.holder)).collect(),
        ExportedRecords::V2(rows) => rows.iter().map(|row| row.holder).collect(),
    })
}

/// `sites` has the result of [`list_sites`] for each of `paths`.
pub(super) fn group_files(
    paths: &[PathBuf],
    sites: Vec<Result<BTreeSet<NodeId>, LedgerError>>,
) -> Result<Vec<FileGroup>, LedgerError> {
    let mut groups: Vec<FileGroup> = Vec::new();
    let mut group_indexes = BTreeMap::<NodeId, usize>::new();
    for (path, sites) in paths.iter().zip(sites) {
        let (mut group, mut sites) = (FileGroup::default(), sites?);
        for index in sites.iter().filter_map(|site| group_indexes.get(site)) {
            let mut other = std::mem::take(&mut groups[*index]);
            group.sites.append(&mut other.sites);
            group.paths.append(&mut other.paths);
        }
        group.sites.append(&mut sites);
        group.paths.push(path.clone());
        group_indexes.extend(group.sites.iter().map(|site| (*site, groups.len())));
        groups.push(group);
    }
    groups.retain(|group| !group.paths.is_empty());
    Ok(groups)
}

impl FileGroup {
    pub fn check_files(
        &self,
        audit: &mut SiteAudit,
        v1_audit: &Mutex<v1::verify::Audit>,
    ) -> Result<(), LedgerError> {
        for path in &self.paths {
            let outcome = match find_export_format(path) {
                Some(format) => check_export(path, format, audit, v1_audit),
                None => check_ledger(path, audit, v1_audit),
            };
            let problem = match outcome {
                Err(error) if is_corruption(&error) => Some(error.to_string()),
                outcome => outcome?.map(|problem| format!("{}: {problem}", path.display())),
            };
            audit.findings.problems.extend(problem);
        }
        Ok(())
    }

    /// Adds only the receipts that are billed in the windows with `window_indexes`.
    pub fn read_windows(
        &self,
        audit: &mut SiteAudit,
        window_indexes: &BTreeSet<u32>,
    ) -> Result<(), LedgerError> {
        for path in &self.paths {
            let Some(format) = find_export_format(path) else {
                match read_ledger_windows(path, audit, window_indexes) {
                    // `check_files` has reported it.
                    Err(error) if is_corruption(&error) => {}
                    outcome => outcome?,
                }
                continue;
            };
            if let ExportedRecords::V2(mut rows) = read_records(path, format)? {
                rows.retain(|row| window_indexes.contains(&get_window_index(row.interval)));
                audit.add_rows(rows);
            }
        }
        Ok(())
    }
}

fn read_ledger_windows(
    path: &Path,
    audit: &mut SiteAudit,
    window_indexes: &BTreeSet<u32>,
) -> Result<(), LedgerError> {
    let reader = LedgerReader::open(path)?;
    for &index in window_indexes {
        let intervals = get_window_intervals(index);
        let mut entries = reader.read_entries(&intervals)?;
        entries.retain(|entry| intervals.contains(&entry.interval));
        audit.add_entries(reader.get_identity().site, &entries);
    }
    Ok(())
}

/// Returns a problem of the whole file.
fn check_export(
    path: &Path,
    format: Format,
    audit: &mut SiteAudit,
    v1_audit: &Mutex<v1::verify::Audit>,
) -> Result<Option<&'static str>, LedgerError> {
    match read_records(path, format)? {
        ExportedRecords::V1(rows) => lock(v1_audit).add_rows(rows),
        ExportedRecords::V2(rows) if rows.is_empty() => {
            let Some(site) = parse_site_name(path) else {
                return Ok(Some(
                    "it has no records; if its site was no member in this time, name it site-ID with the same extension",
                ));
            };
            let is_outside = audit
                .audit
                .keys
                .is_outside_membership(site, &audit.audit.intervals);
            return Ok((!is_outside).then_some(
                "it has no records, although its site was a member in this time; if that site first ran later, verify its ledger or an export without --month",
            ));
        }
        ExportedRecords::V2(rows) => audit.add_rows(rows),
    }
    Ok(None)
}

/// Returns a problem of the whole file.
fn check_ledger(
    path: &Path,
    audit: &mut SiteAudit,
    v1_audit: &Mutex<v1::verify::Audit>,
) -> Result<Option<&'static str>, LedgerError> {
    let intervals = audit.audit.intervals.clone();
    let reader = LedgerReader::open(path)?;
    reader.check_integrity()?;
    let v1_view = reader.read_v1_view(&intervals)?;
    if let Some(view) = &v1_view {
        lock(v1_audit).add_ledger(view);
    }
    // The preceding receipt's acknowledgement has the weight of the first selected one.
    let start = intervals.start().saturating_sub(MAX_RECEIPT_INTERVAL_COUNT);
    let (site, mut is_empty, mut has_adjustment) = (reader.get_identity().site, true, false);
    reader.visit_entries(&(start..=*intervals.end()), |entries| {
        is_empty &= entries.is_empty();
        has_adjustment |= entries
            .iter()
            .any(|entry| !entry.list_adjustments().is_empty());
        audit.add_entries(site, &entries);
    })?;
    if has_adjustment {
        let AdjustedLedger { history, problems } =
            read_adjusted_ledger(&reader, &intervals, *intervals.end())?;
        let max_wh = audit.audit.keys.compute_max_interval_wh(site);
        let excessive =
            (history.iterate_intervals(..)).filter(|found| found.is_raised_beyond(max_wh));
        audit.findings.problems.extend(excessive.map(|found| {
            let interval = found.header.interval;
            format!("site {site}, interval {interval}: an adjustment raises its energy beyond what the rating allows")
        }));
        audit
            .findings
            .problems
            .extend(problems.into_iter().map(|(sequence, interval, error)| {
                describe_problem((site, sequence), interval, &error.to_string())
            }));
    }
    audit.findings.holders.insert(site);
    if is_empty && v1_view.is_none_or(|view| view.is_empty()) && reader.has_gap(&intervals)? {
        return Ok(Some(
            "the site has not fetched its receipts of this time from the gateways",
        ));
    }
    find_migration_problem(&reader, &intervals)
}
