//! A neighbor's hostile frames must not yield a level.

use nexbridge_privacy::HostileReport;

#[test]
fn attack_isolates_the_target_and_finds_its_level_only_on_its_last_link() {
    let report = HostileReport::measure(1);
    assert!(report.list_failures().is_empty(), "{report}");
}
