//! Offline checks of receipts: signatures, commitments, their sequence, and the counterparties' copies.
//!
//! The audit holds the receipts of only a few sites at a time. It compares the two ends of a link by digests, and
//! reads again only the intervals in which those differ. See `journal/streaming-audit.md`.

mod chain;
mod copies;
mod files;
mod problem;
mod receipt;
mod site;

use crate::error::LedgerError;
use crate::findings::Findings;
use crate::keys::FleetKeys;
use crate::v1;
use copies::{Copies, LinkDigests, LinkWindow};
use files::{FileGroup, group_files};
use nexbridge_settlement::Interval;
use site::SiteAudit;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

/// This many sites are read at a time. Reading is a twentieth of the work, and all cores share the rest.
const READER_COUNT: usize = 4;
/// Bounds the copies in memory while differences are located, to about 100 MB.
const MAX_COMPARED_WINDOW_COUNT: usize = 2_048;

pub struct Audit<'a> {
    pub keys: &'a FleetKeys,
    /// A receipt whose records are billed outside them must be genuine, but is neither counted nor compared.
    pub intervals: RangeInclusive<Interval>,
    /// Whether all of `intervals` are past, so that each site's receipts must reach their end.
    pub has_ended: bool,
}

/// Returns the results in the order of `inputs`. Rayon's own threads would start any number of inputs at once.
fn map_on_readers<I: Sync, O: Send>(inputs: &[I], function: impl Fn(&I) -> O + Sync) -> Vec<O> {
    let next_index = AtomicUsize::new(0);
    let run_next = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        Some((index, function(inputs.get(index)?)))
    };
    let mut outputs = std::thread::scope(|scope| {
        let readers = [(); READER_COUNT]
            .map(|()| scope.spawn(|| Vec::from_iter(std::iter::from_fn(run_next))));
        Vec::from_iter(
            (readers.into_iter()).flat_map(|reader| reader.join().expect("no reader panics")),
        )
    });
    outputs.sort_by_key(|(index, _)| *index);
    outputs.into_iter().map(|(_, output)| output).collect()
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no reader panics")
}

impl Audit<'_> {
    /// `paths` are data directories, ledger files and exports of records. A corrupt ledger is a problem, not an error.
    pub fn check_files(&self, paths: &[PathBuf]) -> Result<Findings, LedgerError> {
        let groups = group_files(paths, map_on_readers(paths, |path| files::list_sites(path)))?;
        let digests = Mutex::new(LinkDigests::default());
        let v1_audit = Mutex::new(v1::verify::Audit::new(self.intervals.clone()));
        let check_group = |group: &FileGroup| {
            let mut audit = SiteAudit::new(self);
            group.check_files(&mut audit, &v1_audit)?;
            let (findings, copies) = audit.check_chains();
            lock(&digests).add_copies(&copies);
            Ok::<_, LedgerError>(findings)
        };
        let mut findings = Findings::default();
        for group_findings in map_on_readers(&groups, check_group) {
            findings.merge(group_findings?);
        }
        let digests = digests.into_inner().expect("no reader panics");
        digests.count_comparisons(&mut findings);
        let windows = digests.list_differing_windows(&findings.holders);
        for windows in windows.chunks(MAX_COMPARED_WINDOW_COUNT) {
            (findings.problems).extend(self.locate_differences(&groups, windows)?);
        }
        let v1_audit = v1_audit.into_inner().expect("no reader panics");
        findings.merge(v1_audit.check_records(self.keys));
        Ok(findings)
    }

    /// Reads the receipts of `windows` again, and compares their copies one by one.
    fn locate_differences(
        &self,
        groups: &[FileGroup],
        windows: &[LinkWindow],
    ) -> Result<Vec<String>, LedgerError> {
        let sites = BTreeSet::from_iter(windows.iter().flat_map(|window| window.sites));
        let groups =
            Vec::from_iter((groups.iter()).filter(|group| !group.sites.is_disjoint(&sites)));
        let read_copies = |group: &&FileGroup| {
            let own_windows = (windows.iter())
                .filter(|window| window.sites.iter().any(|site| group.sites.contains(site)));
            let mut audit = SiteAudit::new(self);
            group.read_windows(
                &mut audit,
                &own_windows.map(|window| window.index).collect(),
            )?;
            let (_, mut copies) = audit.check_chains();
            copies.retain(|copy| windows.binary_search(&copy.get_window()).is_ok());
            copies.shrink_to_fit();
            Ok(copies)
        };
        let copies: Result<Vec<Copies>, LedgerError> =
            map_on_readers(&groups, read_copies).into_iter().collect();
        Ok(copies::compare_copies(copies?.into_iter().flatten()))
    }
}
