//! The gateway.
//!
//! [`view`] derives the status and admits setpoints without I/O.
//! [`server`] runs a mesh node without a battery and serves the types of [`nexbridge_api`].

pub mod server;
pub mod view;
