//! The privacy audit's command line, and the privacy of real site processes on loopback.

mod audit;
mod flood;
#[allow(dead_code)]
#[path = "../fleet/harness.rs"]
mod harness;
mod leaks;
mod processes;
#[allow(dead_code)]
#[path = "../support/mod.rs"]
mod support;
