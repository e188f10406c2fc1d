//! The close of months with records of release 0.1.0, on the ledgers of `tests/fixtures/README.md`.

use crate::books::{Books, Clearing, build_example};
use crate::close::{
    EXACT_CENTS, build_options, close_evidence, close_log, list_cents, write_statement,
    write_statements,
};
use crate::completeness::{
    assert_final, assert_incomplete, build_forced_options, close_with_gateways,
};
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::generate::GeneratedFleet;
use nexbridge_fleet::{FleetDirectory, read_secret_key};
use nexbridge_ledger::close::{CloseError, CloseOptions, Closing, Evidence, Status, close_month};
use nexbridge_ledger::member_statement::{SignError, sign_month};
use nexbridge_ledger::supplement::{MigrationStatement, Supplement, UnfiledDetail};
use nexbridge_ledger::v1::{MonthlyStatement, find_migration_problem};
use nexbridge_ledger::{
    Cents, FleetKeys, LEDGER_FILE_NAME, LedgerReader, LedgerWriter, Owner, Selection,
    back_up_ledger, restore_ledger,
};
use nexbridge_settlement::{MaskedCharge, Price, Statement};
use nexbridge_types::manifest::FormerMember;
use nexbridge_types::{Energy, NodeId, Signed};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

/// So high that the ratings allow the fixture's amounts within one interval.
const PRICE: Price = Price(100_000_000);
const UPGRADE_REVISION: u64 = 4;
const UNDATED_UPGRADE_PROBLEM: &str = "release 0.2.0 may have upgraded this fleet";
const BACKUP_PATH: &str = "backup-1/ledger-backup.sqlite";

struct Upgrade {
    root: TempDir,
    authority: Authority,
    books: Books,
}

fn get_month() -> Selection {
    Selection::parse_month("2027-01").unwrap()
}

fn build_idle_period(sites: &[u32]) -> Clearing {
    Clearing {
        price: PRICE,
        metered_kwh: sites.iter().map(|site| (*site, 0)).collect(),
        is_period_end: true,
        weight_revision: UPGRADE_REVISION,
        next_weight_revision: UPGRADE_REVISION,
        ..Clearing::default()
    }
}

impl Upgrade {
    /// Period 0 is one idle interval. `change_opening` edits the opening receipt of site 1, and also gets
    /// the one that its backup would give.
    fn new(change_opening: impl FnOnce(&mut Statement, Statement)) -> Self {
        let root = tempfile::tempdir().unwrap();
        let archive = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../tests/fixtures/release-0.1.0.tar.gz"
        );
        let status = Command::new("tar")
            .args(["-xzf", archive, "-C"])
            .arg(root.path())
            .status();
        assert!(status.unwrap().success());
        let directory = FleetDirectory::new(root.path().join("fleet"));
        let mut authority = Authority::open(&directory).unwrap();
        authority
            .commit_change(&Change::Upgrade {
                throughput_price_micros_per_kwh: 0,
            })
            .unwrap();
        let manifest = authority.get_manifest().clone();
        let fleet = GeneratedFleet {
            secrets: (manifest.members.iter())
                .map(|member| read_secret_key(&directory.get_key_path(member.id)).unwrap())
                .collect(),
            authority: read_secret_key(&directory.get_authority_key_path()).unwrap(),
            operator: read_secret_key(&directory.get_operator_key_path()).unwrap(),
            manifest,
        };
        let build_opening = |site: u32, path: PathBuf| {
            let owner = Owner {
                identity: LedgerReader::open(&path).unwrap().get_identity(),
                signing_key: fleet.manifest.members[site as usize].keys.signing,
            };
            let migration = LedgerWriter::open(&path, owner, PRICE)
                .unwrap()
                .1
                .migration
                .unwrap();
            let mut statement = Statement {
                last_sample: migration.last_sample,
                ..Statement::default()
            };
            statement.residual.amount = migration.balance;
            statement
        };
        let mut openings = Vec::from_iter(
            (0..5).map(|site| build_opening(site, directory.get_data_path(NodeId(site)))),
        );
        back_up_ledger(
            &root.path().join(BACKUP_PATH),
            &root.path().join(LEDGER_FILE_NAME),
        )
        .unwrap();
        change_opening(&mut openings[1], build_opening(1, root.path().into()));
        let mut books = Books::open_fleet(fleet, openings);
        books.add_clearing(&build_idle_period(&[0, 1, 2, 3, 4]));
        Self {
            root,
            authority,
            books,
        }
    }

    /// Adds the site's receipts to a copy of the old ledger `source`, and signs it.
    fn sign_ledger(&self, site: u32, source: &str) -> PathBuf {
        let path = self.books.get_data_path(site);
        fs::create_dir(&path).unwrap();
        back_up_ledger(&self.root.path().join(source), &path.join(LEDGER_FILE_NAME)).unwrap();
        self.sign_again(site)
    }

    fn sign_again(&self, site: u32) -> PathBuf {
        self.books.write_ledger(site, Vec::new());
        self.sign_with_edit(site, |_| {})
    }

    /// Signs the site's ledger, after `edit` has changed its supplement.
    fn sign_with_edit(&self, site: u32, edit: impl FnOnce(&mut Supplement)) -> PathBuf {
        let reader = LedgerReader::open(&self.books.get_data_path(site)).unwrap();
        let secret = self.books.get_secret(site);
        let signed = sign_month(&reader, get_month(), secret, UnfiledDetail::Total).unwrap();
        let mut statement = signed.v2.unwrap().value;
        edit(statement.supplement.as_mut().unwrap());
        write_statement(&self.books, &Signed::new(statement, secret))
    }

    fn sign_ledgers(&self, sites: &[u32]) -> Vec<PathBuf> {
        sites
            .iter()
            .map(|site| self.sign_ledger(*site, &format!("fleet/data/{site}")))
            .collect()
    }

    fn close_files(&self, paths: &[PathBuf], options: &CloseOptions) -> Closing {
        let keys = FleetKeys::from_manifest(&self.books.fleet.manifest);
        let mut evidence = Evidence::new(&keys);
        assert_eq!(evidence.add_files(paths, get_month()), [""; 0]);
        close_evidence(&self.books, &evidence, options)
    }

    #[track_caller]
    fn list_final_cents(&self, paths: &[PathBuf], options: &CloseOptions) -> Vec<i128> {
        let closing = self.close_files(paths, options);
        assert_eq!(closing.problems, [""; 0]);
        assert_eq!(list_statuses(&closing), [Status::Final; 5]);
        list_cents(&closing, |line| line.amount)
    }

    /// Signs the backup of site 1 without migrating it.
    fn sign_backup(&self) -> PathBuf {
        let backup = LedgerReader::open(&self.root.path().join(BACKUP_PATH)).unwrap();
        let signed = sign_month(
            &backup,
            get_month(),
            self.books.get_secret(1),
            UnfiledDetail::Total,
        );
        let path = self.get_old_statement_path(1);
        fs::write(&path, serde_json::to_string(&signed.unwrap().v1).unwrap()).unwrap();
        path
    }

    fn get_old_statement_path(&self, site: u32) -> PathBuf {
        self.root
            .path()
            .join(format!("statements/{site}.statement"))
    }
}

fn list_statuses(closing: &Closing) -> Vec<Status> {
    closing.lines.iter().map(|line| line.status).collect()
}

fn compute_expected_cents() -> Vec<i128> {
    let upgrade = Upgrade::new(|_, _| {});
    upgrade.list_final_cents(&upgrade.sign_ledgers(&[0, 1, 2, 3, 4]), &build_options())
}

/// The last line is the pool's.
#[track_caller]
fn assert_site_1_has_status(closing: &Closing, status: Status) {
    let mut expected = [Status::Provisional; 6];
    expected[1] = status;
    assert_eq!(list_statuses(closing), expected);
}

#[test]
fn backup_from_before_the_last_old_record_is_not_paid_as_complete() {
    let upgrade = Upgrade::new(|_, _| {});
    let mut paths = upgrade.sign_ledgers(&[0, 2, 3, 4]);
    paths.push(upgrade.sign_ledger(1, BACKUP_PATH));
    for (site, is_complete) in [(0, true), (1, false)] {
        let reader = LedgerReader::open(&upgrade.books.get_data_path(site)).unwrap();
        assert_eq!(
            find_migration_problem(&reader, &(0..=99))
                .unwrap()
                .is_none(),
            is_complete
        );
    }
    let mut options = build_options();
    assert_site_1_has_status(&upgrade.close_files(&paths, &options), Status::Missing);
    options.accepted_sites.insert(NodeId(1));
    assert_eq!(
        upgrade.list_final_cents(&paths, &options),
        compute_expected_cents()
    );

    paths.push(upgrade.sign_backup());
    assert_site_1_has_status(&upgrade.close_files(&paths, &options), Status::Disputed);
}

/// Site 1 has filed its opening receipt from an empty data directory.
fn build_upgrade_with_empty_start() -> Upgrade {
    Upgrade::new(|opening, _| {
        opening.residual = Default::default();
        opening.last_sample.time.0 += 60_000;
        opening.last_sample.charge = MaskedCharge(1);
    })
}

/// Returns the files of all sites, in which the link of sites 2 and 3 has saved an interval after the pending records of site 1.
fn sign_with_isolated_site_1(upgrade: &Upgrade) -> Vec<PathBuf> {
    let paths = upgrade.sign_ledgers(&[0, 1, 2, 3, 4]);
    for (site, peer) in [(2, 3), (3, 2)] {
        upgrade.sign_with_edit(site, |supplement| {
            let migration = supplement.migration.as_mut().unwrap();
            let end = migration.link_ends.get_mut(&peer).unwrap();
            end.saved_interval = end.saved_interval.map(|interval| interval + 2);
        });
    }
    paths
}

#[test]
fn recovered_records_that_end_before_those_of_the_fleet_are_disputed() {
    let upgrade = build_upgrade_with_empty_start();
    let paths = sign_with_isolated_site_1(&upgrade);
    let mut options = build_options();
    assert_site_1_has_status(&upgrade.close_files(&paths, &options), Status::Disputed);
    options.accepted_sites.insert(NodeId(1));
    assert_eq!(
        upgrade.list_final_cents(&paths, &options),
        compute_expected_cents()
    );
}

#[test]
fn intact_ledger_of_a_site_that_stopped_before_the_upgrade_is_final() {
    let upgrade = Upgrade::new(|_, _| {});
    assert_eq!(
        upgrade.list_final_cents(&sign_with_isolated_site_1(&upgrade), &build_options()),
        compute_expected_cents()
    );
}

/// The backup has all that the neighbors have. The lost disk had the site's share of a later interval.
#[test]
#[should_panic(expected = "the share since the backup is unknown")]
fn backup_of_an_isolated_site_is_not_paid_as_complete() {
    let upgrade = Upgrade::new(|_, _| {});
    let (data_path, backup_path) = (
        upgrade.root.path().join("fleet/data/1"),
        upgrade.root.path().join("isolated.sqlite"),
    );
    back_up_ledger(&data_path, &backup_path).unwrap();
    restore_ledger(&backup_path, &data_path).unwrap();
    let closing = upgrade.close_files(&sign_with_isolated_site_1(&upgrade), &build_options());
    assert_ne!(
        closing.lines[1].status,
        Status::Final,
        "the share since the backup is unknown"
    );
}

#[test]
fn file_from_after_a_recovery_outranks_an_earlier_one() {
    let upgrade = Upgrade::new(|opening, backup_opening| *opening = backup_opening);
    let other_paths = upgrade.sign_ledgers(&[0, 2, 3, 4]);
    let earlier_path = upgrade.root.path().join("earlier.statement");
    fs::rename(upgrade.sign_ledger(1, BACKUP_PATH), &earlier_path).unwrap();
    let later_path = upgrade.sign_with_edit(1, |supplement| {
        supplement.migration = Some(read_recovered_migration())
    });
    let list_cents_with = |site_paths: &[&PathBuf]| {
        let mut paths = other_paths.clone();
        paths.extend(site_paths.iter().copied().cloned());
        upgrade.list_final_cents(&paths, &build_options())
    };
    let expected = list_cents_with(&[&later_path]);
    assert_eq!(list_cents_with(&[&later_path, &earlier_path]), expected);
    assert_eq!(list_cents_with(&[&earlier_path, &later_path]), expected);
}

/// Returns what site 1 states once it has all its old records, if its opening receipt lacks some.
fn read_recovered_migration() -> MigrationStatement {
    let upgrade = build_upgrade_with_empty_start();
    upgrade.sign_ledgers(&[1]);
    let reader = LedgerReader::open(&upgrade.books.get_data_path(1)).unwrap();
    let secret = upgrade.books.get_secret(1);
    let signed = sign_month(&reader, get_month(), secret, UnfiledDetail::Total).unwrap();
    signed
        .v2
        .unwrap()
        .value
        .supplement
        .unwrap()
        .migration
        .unwrap()
}

#[test]
fn balance_that_a_start_without_the_old_ledger_has_omitted_is_paid() {
    let upgrade = build_upgrade_with_empty_start();
    let paths = upgrade.sign_ledgers(&[0, 1, 2, 3, 4]);
    assert_eq!(
        upgrade.list_final_cents(&paths, &build_options()),
        compute_expected_cents()
    );
}

#[test]
fn upgrade_month_needs_the_statements_of_the_old_records() {
    let closing = close_log(&Upgrade::new(|_, _| {}).books, &build_options());
    assert_eq!(list_statuses(&closing)[..5], [Status::Missing; 5]);
}

#[test]
fn member_that_left_before_the_upgrade_is_missing_without_its_file() {
    let mut upgrade = Upgrade::new(|_, _| {});
    let books = &mut upgrade.books;
    books.headers.clear();
    books
        .entries
        .iter_mut()
        .for_each(|entries| entries.truncate(1));
    let manifest = &mut books.fleet.manifest;
    let member = manifest.members.remove(1);
    manifest.parameters.total_capacity.0 -= member.nameplate.capacity.0;
    manifest.former_members.push(FormerMember {
        member,
        last_revision: 0,
    });
    books.add_clearing(&build_idle_period(&[0, 2, 3, 4]));
    let mut paths = upgrade.sign_ledgers(&[0, 2, 3, 4]);
    assert_site_1_has_status(
        &upgrade.close_files(&paths, &build_options()),
        Status::Missing,
    );
    paths.push(upgrade.get_old_statement_path(1));
    assert_eq!(
        list_statuses(&upgrade.close_files(&paths, &build_options())),
        [Status::Final; 5]
    );
    let old_paths = [0, 2, 3, 4].map(|site| upgrade.get_old_statement_path(site));
    assert_site_1_has_status(
        &upgrade.close_files(&old_paths, &build_options()),
        Status::Missing,
    );
}

#[test]
fn site_without_an_old_record_in_the_upgrade_month_states_that() {
    let mut upgrade = Upgrade::new(|_, _| {});
    upgrade.books.entries[1].truncate(1);
    let february = Selection::parse_month("2027-02").unwrap();
    let intervals = february
        .get_intervals(upgrade.books.get_owner(1).identity.schedule)
        .unwrap();
    let acknowledgement = upgrade.books.entries[1][0]
        .acknowledgement
        .as_mut()
        .unwrap();
    acknowledgement.value.next_interval = *intervals.start();
    upgrade.sign_ledgers(&[1]);
    let reader = LedgerReader::open(&upgrade.books.get_data_path(1)).unwrap();
    let signed = sign_month(
        &reader,
        february,
        upgrade.books.get_secret(1),
        UnfiledDetail::Total,
    );
    let january = sign_month(
        &reader,
        get_month(),
        upgrade.books.get_secret(1),
        UnfiledDetail::Total,
    );
    assert!(january.unwrap().v1.unwrap().value.is_final);
    let supplement = signed.unwrap().v2.unwrap().value.supplement.unwrap();
    assert_eq!(
        supplement.migration.unwrap().records.unwrap().links,
        [].into()
    );
}

#[test]
fn old_month_keeps_its_members_and_weights() {
    let mut upgrade = Upgrade::new(|_, _| {});
    let mut nameplate = upgrade.books.fleet.manifest.members[0].nameplate;
    nameplate.capacity = Energy(9_000_000);
    for change in [
        Change::SetRatings(NodeId(0), nameplate),
        Change::Retire(NodeId(1)),
    ] {
        upgrade.authority.commit_change(&change).unwrap();
    }
    upgrade.books.fleet.manifest = upgrade.authority.get_manifest().clone();
    let paths = [0, 1, 2, 3, 4].map(|site| upgrade.get_old_statement_path(site));
    let options = CloseOptions {
        operator_payment: Cents(8500),
        ..build_options()
    };
    // The second close has no revision records, like a manifest of release 0.2.0.
    for _ in 0..2 {
        let shares = list_cents(&upgrade.close_files(&paths, &options), |line| {
            line.operator_share
        });
        assert_eq!(shares, [2000, 1000, 3000, 2000, 500]);
        upgrade.books.fleet.manifest.revisions.clear();
    }
}

#[test]
fn undated_change_of_capacity_is_named() {
    let mut upgrade = Upgrade::new(|_, _| {});
    let former = &mut upgrade.books.fleet.manifest.former_members[0].member;
    former.nameplate.capacity = Energy(9_000_000);
    let paths = [0, 1, 2, 3, 4].map(|site| upgrade.get_old_statement_path(site));
    let mut options = CloseOptions {
        operator_payment: Cents(8500),
        ..build_options()
    };
    assert!(
        upgrade.close_files(&paths, &options).problems[0]
            .starts_with("site 3 may have had another capacity")
    );
    options.is_forced = true;
    assert_eq!(upgrade.close_files(&paths, &options).problems, [""; 0]);
}

#[test]
fn site_that_has_migrated_from_an_old_backup_is_disputed() {
    let upgrade = Upgrade::new(|opening, backup_opening| *opening = backup_opening);
    let mut paths = upgrade.sign_ledgers(&[0, 2, 3, 4]);
    paths.push(upgrade.sign_ledger(1, BACKUP_PATH));
    assert_site_1_has_status(
        &upgrade.close_files(&paths, &build_options()),
        Status::Disputed,
    );
}

/// That release recorded no revision's kind.
#[test]
fn month_that_release_0_2_0_has_upgraded_needs_the_statements_too() {
    let mut upgrade = Upgrade::new(|_, _| {});
    upgrade.books.fleet.manifest.revisions.clear();
    for options in [build_options(), build_forced_options()] {
        assert_incomplete(
            &close_log(&upgrade.books, &options),
            UNDATED_UPGRADE_PROBLEM,
        );
    }
    let paths = upgrade.sign_ledgers(&[0, 1, 2, 3, 4]);
    assert_eq!(
        upgrade.close_files(&paths, &build_options()).problems,
        [""; 0]
    );
}

#[test]
fn files_show_that_an_undated_revision_before_the_first_start_was_no_upgrade() {
    let mut books = build_example(|_, clearing| {
        (clearing.weight_revision, clearing.next_weight_revision) = (2, 2)
    });
    books.fleet.manifest.parameters.revision = 2;
    let paths = write_statements(&books, &[0, 1, 2, 3]);
    let close_paths = |paths, options| close_with_gateways(&books, paths, 0, &options);
    assert_incomplete(
        &close_paths(&paths[..1], build_options()),
        UNDATED_UPGRADE_PROBLEM,
    );
    assert_final(
        &close_paths(&paths[..1], build_forced_options()),
        &EXACT_CENTS,
    );
    assert_final(&close_paths(&paths, build_options()), &EXACT_CENTS);
}

#[test]
fn later_period_does_not_pay_the_old_records_again() {
    let upgrade = Upgrade::new(|_, _| {});
    let manifest = &upgrade.books.fleet.manifest;
    let keys = FleetKeys::from_manifest(manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&upgrade.sign_ledgers(&[0, 1, 2, 3, 4]), get_month());
    let options = CloseOptions {
        period: Some(1),
        ..build_options()
    };
    assert!(matches!(
        close_month(manifest, &evidence, &options),
        Err(CloseError::NoEvidence)
    ));
}

#[test]
fn member_that_is_removed_before_it_migrates_is_paid_its_saved_total() {
    let mut upgrade = Upgrade::new(|_, _| {});
    upgrade
        .authority
        .commit_change(&Change::Retire(NodeId(1)))
        .unwrap();
    upgrade.books.fleet.manifest = upgrade.authority.get_manifest().clone();
    let books = &upgrade.books;
    let paths = [0, 1, 2, 3, 4].map(|site| upgrade.get_old_statement_path(site));
    let keys = FleetKeys::from_manifest(&books.fleet.manifest);
    let mut evidence = Evidence::new(&keys);
    evidence.add_files(&paths, get_month());
    let expected = close_evidence(books, &evidence, &build_options()).lines[1].position;
    let receipts = [0, 2, 3, 4].map(|site| books.entries[site][1].to_acknowledged().unwrap());
    evidence.add_log_period(&books.headers[0], &receipts, &books.fleet.authority);
    let line = close_evidence(books, &evidence, &build_options())
        .lines
        .remove(1);
    assert_eq!((line.status, line.position), (Status::Final, expected));
}

#[test]
fn operator_payment_of_the_upgrade_month_counts_the_time_before_the_upgrade() {
    let mut upgrade = Upgrade::new(|_, _| {});
    let mut nameplate = upgrade.books.fleet.manifest.members[0].nameplate;
    nameplate.capacity = Energy(9_000_000);
    upgrade
        .authority
        .commit_change(&Change::SetRatings(NodeId(0), nameplate))
        .unwrap();
    upgrade.books.fleet.manifest = upgrade.authority.get_manifest().clone();
    let (books, manifest) = (&upgrade.books, &upgrade.books.fleet.manifest);
    let keys = FleetKeys::from_manifest(manifest);
    let mut evidence = Evidence::new(&keys);
    // Intervals 9 and 10 are the periods before and after the change.
    for period in 0..2 {
        let mut header = books.headers[0].value;
        (header.period, header.interval, header.totals.first_interval) =
            (period, 9 + period, 9 + period);
        header.weight_revision = manifest.parameters.revision - 1 + u64::from(period);
        header.total_weight_kwh = manifest.sum_weights_kwh(header.weight_revision);
        evidence.add_log_period(&books.certify(header), &[], &books.fleet.authority);
    }
    let options = CloseOptions {
        operator_payment: Cents(100_500),
        is_forced: true,
        ..build_options()
    };
    let shares = list_cents(&close_evidence(books, &evidence, &options), |line| {
        line.operator_share
    });
    assert_eq!(shares, [29_000, 11_000, 33_000, 22_000, 5_500]);

    // Release 0.1.0 has resized site 3 at an unknown time.
    let mut manifest = manifest.clone();
    manifest.former_members[0].member.nameplate.capacity = Energy(9_000_000);
    evidence.add_files(&[upgrade.get_old_statement_path(3)], get_month());
    let options = CloseOptions {
        is_forced: false,
        ..options
    };
    assert_incomplete(
        &close_month(&manifest, &evidence, &options).unwrap(),
        "site 3 may have had another capacity",
    );
}

/// Single intervals stand for the months, because the fixture's records are all in one.
#[test]
fn old_records_after_the_upgrade_belong_to_the_month_of_the_opening_receipt() {
    let upgrade = Upgrade::new(|_, _| {});
    upgrade.sign_ledgers(&[1]);
    let reader = LedgerReader::open(&upgrade.books.get_data_path(1)).unwrap();
    let sign_selection = |selection| {
        sign_month(
            &reader,
            selection,
            upgrade.books.get_secret(1),
            UnfiledDetail::Total,
        )
        .unwrap()
    };
    let [first, all] = [Selection::Interval(0), get_month()].map(|selection| {
        let supplement = sign_selection(selection)
            .v2
            .unwrap()
            .value
            .supplement
            .unwrap();
        supplement.migration.unwrap().records.unwrap().links
    });
    assert_eq!(first, all);
    assert!(sign_selection(Selection::Interval(5)).v1.is_none());
}

#[test]
fn confirmed_records_win_over_an_older_statement() {
    let upgrade = Upgrade::new(|_, _| {});
    let mut paths = upgrade.sign_ledgers(&[0, 1, 2, 3, 4]);
    paths.push(upgrade.sign_backup());
    assert_eq!(
        upgrade.list_final_cents(&paths, &build_options()),
        compute_expected_cents()
    );
}

#[test]
fn site_that_never_ran_release_0_1_0_needs_no_old_records() {
    let upgrade = Upgrade::new(|opening, _| *opening = Statement::default());
    let mut paths = vec![upgrade.sign_again(1)];
    assert_eq!(
        upgrade.close_files(&paths, &build_options()).lines[1].status,
        Status::Provisional
    );
    // These neighbors have records with it.
    paths.extend(upgrade.sign_ledgers(&[0, 2, 3, 4]));
    assert_site_1_has_status(
        &upgrade.close_files(&paths, &build_options()),
        Status::Missing,
    );
}

#[test]
fn damaged_copies_of_the_neighbors_cost_no_old_record() {
    let upgrade = Upgrade::new(|_, _| {});
    let directory = upgrade.root.path().join("fleet/data/0");
    let path = directory.join(LEDGER_FILE_NAME);
    let count_records = || {
        let view = LedgerReader::open(&path)
            .unwrap()
            .read_v1_view(&(0..=u32::MAX))
            .unwrap();
        view.map_or(0, |view| view.build_record_rows().len())
    };
    let (expected_count, offset) = (
        count_records(),
        crate::repair::find_root_offset(&path, "backups"),
    );
    let mut bytes = fs::read(&path).unwrap();
    bytes[offset..][..100].fill(0);
    fs::write(&path, bytes).unwrap();
    nexbridge_ledger::repair_ledger(&directory, upgrade.books.get_owner(0)).unwrap();
    assert!(expected_count > 0);
    assert_eq!(count_records(), expected_count);
}

/// Release 0.1.0 dated no enrollment, and a member that was down for the whole month has the same file.
#[test]
fn old_month_pays_no_share_to_a_site_that_joined_later() {
    let upgrade = Upgrade::new(|_, _| {});
    let paths = [0, 1, 2, 3, 4].map(|site| upgrade.get_old_statement_path(site));
    for (site, path) in (0..).zip(&paths) {
        let signed: Signed<MonthlyStatement> =
            serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        let mut statement = signed.value;
        statement.links.retain(|peer, _| site != 4 && *peer != 4);
        let signed = Signed::new(statement, upgrade.books.get_secret(site));
        fs::write(path, serde_json::to_vec(&signed).unwrap()).unwrap();
    }
    let mut options = CloseOptions {
        operator_payment: Cents(8000),
        ..build_options()
    };
    assert_incomplete(
        &upgrade.close_files(&paths, &options),
        "site 4 has no record of release 0.1.0",
    );
    options.is_forced = true;
    for paths in [&paths[..], &paths[..4]] {
        let shares = list_cents(&upgrade.close_files(paths, &options), |line| {
            line.operator_share
        });
        assert_eq!(shares, [2000, 1000, 3000, 2000, 0]);
    }
    let options = CloseOptions {
        operator_payment: Cents(8500),
        accepted_sites: [NodeId(4)].into(),
        ..build_options()
    };
    let closing = upgrade.close_files(&paths, &options);
    assert_eq!(closing.problems, [""; 0]);
    assert_eq!(closing.lines[4].operator_share, Cents(500));
}

/// Site 1 migrates in February with `extra_wh` more than its recovered records leave. Returns its statement of January.
fn sign_recovered_month(extra_wh: i64) -> Result<MonthlyStatement, SignError> {
    let mut upgrade =
        Upgrade::new(|opening, _| opening.residual.amount.energy_mwh += extra_wh * 1_000);
    let schedule = upgrade.books.get_owner(1).identity.schedule;
    let entries = &mut upgrade.books.entries[1];
    entries.truncate(1);
    let acknowledgement = entries[0].acknowledgement.as_mut().unwrap();
    acknowledgement.value.next_interval = get_month().get_intervals(schedule).unwrap().end() + 1;
    let path = upgrade.books.get_data_path(1);
    fs::create_dir(&path).unwrap();
    let ledger_path = path.join(LEDGER_FILE_NAME);
    back_up_ledger(&upgrade.root.path().join("fleet/data/1"), &ledger_path).unwrap();
    let schema = "CREATE TABLE recovery (peer INTEGER PRIMARY KEY, next_interval INTEGER, is_complete INTEGER)";
    (rusqlite::Connection::open(ledger_path)
        .unwrap()
        .execute_batch(schema))
    .unwrap();
    let reader = upgrade.books.write_ledger(1, Vec::new());
    let secret = upgrade.books.get_secret(1);
    Ok(
        sign_month(&reader, get_month(), secret, UnfiledDetail::Total)?
            .v1
            .unwrap()
            .value,
    )
}

#[test]
fn recovered_record_that_the_opening_balance_includes_stays_pending() {
    /// Of the newest records with sites 2 and 3.
    const RECEIVABLE_WH: [i64; 2] = [57_786, 93_566];
    let saved = sign_recovered_month(0).unwrap();
    let pending = sign_recovered_month(RECEIVABLE_WH.iter().sum()).unwrap();
    let differences_wh = [0, 2, 3, 4].map(|peer| {
        (saved.links[&peer].amount_nanos - pending.links[&peer].amount_nanos) / 100_000
    });
    assert_eq!(
        differences_wh,
        [0, RECEIVABLE_WH[0].into(), RECEIVABLE_WH[1].into(), 0]
    );
    assert!(pending.is_final);
}

#[test]
fn recovered_month_that_the_opening_balance_contradicts_is_not_signed() {
    let error = sign_recovered_month(1).err();
    assert!(error.is_some_and(|error| error.to_string().contains("has not confirmed")));
}
