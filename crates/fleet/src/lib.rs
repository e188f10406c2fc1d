//! Fleet creation, topology checks, manifest updates and process launch.

pub mod activation;
pub mod address;
pub mod authority;
pub mod build;
pub mod change;
pub mod directory;
pub mod enrollment;
pub mod files;
pub mod generate;
pub mod host;
pub mod init;
pub mod launch;
pub mod price;
pub mod process_set;
mod staging;
#[cfg(test)]
mod test_fleet;
pub mod topology;
pub mod update;
pub mod validate;
pub mod zoning;

pub use authority::read_current_manifest;
pub use build::{DEFAULT_GATEWAY_COUNT, FleetSettings, build_manifest};
pub use directory::FleetDirectory;
pub use files::{
    generate_secret_key, read_manifest, read_node_manifest, read_secret_key, replace_file,
    write_manifest, write_node_manifest, write_secret_key,
};
pub use generate::{FleetSpecification, NodeSettings, create_fleet_directory};
pub use launch::{NodeLaunch, Role, build_node_command};
pub use process_set::{ProcessSet, Signal, raise_file_limit};
