//! The JSON files of a site.

use crate::OwnerSettings;
use crate::backup::RestoredState;
use crate::privacy_seeds::PrivacySeeds;
use nexbridge_fixtures::GoldenBytes;
use nexbridge_ledger::Identity;
use nexbridge_settlement::StatementRoot;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::inverter::InverterProfile;
use std::collections::BTreeSet;

#[test]
fn files_are_unchanged() {
    GoldenBytes::default()
        .add_json_type::<OwnerSettings>("settings")
        .add_json_type::<PrivacySeeds>("privacy seeds")
        .add_json_type::<BTreeSet<StatementRoot>>("history keys")
        .add_json_type::<LearnedLimits>("learned limits")
        .add_json_type::<InverterProfile>("inverter profile")
        .add_json_type::<Identity>("origin of a backup")
        .add_json_type::<RestoredState>("state of a backup")
        .assert_unchanged("files");
}
