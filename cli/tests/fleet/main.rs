//! The commands of the control room and of site owners, on real processes.

mod authority;
mod changes;
mod commands;
mod gateway_api;
mod harness;
mod init;
mod integrity;
mod journey;
mod ledger;
mod lifecycle;
mod limits;
mod mesh;
mod mesh_changes;
mod owner;
mod pool;
mod prices;
mod schedule;
mod setpoints;
mod station;
mod status;
#[path = "../support/mod.rs"]
mod support;
mod zones;
