//! A neighbor's hostile frames must not yield a level.

use nexbridge_privacy::HostileReport;

#[test]
fn attack_isolates_the_target_and_finds_its_level_only_on_its_last_link() {
    // In 2 of the trials with seeds 1 to 60, the attack does not isolate the target, and so proves nothing.
    let report = HostileReport::measure(61);
    assert!(report.list_failures().is_empty(), "{report}");
}
