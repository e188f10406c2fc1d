//! Manifests and their updates, by format version. `nexbridge_fleet` reads the files.

pub mod layout;
pub mod version_1;
pub mod version_2;
pub mod version_3;
