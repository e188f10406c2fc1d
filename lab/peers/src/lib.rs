//! Other ways to dispatch a fleet, for comparison. No product crate depends on this one.
//!
//! Each peer takes a scenario and returns the traces that the scenario crate's checker reads, so the
//! batteries, the network model and the definition of response time are those of the mesh.
//! `docs/peers.md` has the method and the figures.

pub mod central;
pub mod convergence;
pub mod mixing;
pub mod push_sum;
mod traces;

pub use traces::format_summary;

use nexbridge_scenario::Scenario;

/// Rejects a scenario with faults, for a peer that does not inject them.
fn ensure_no_faults(scenario: &Scenario) -> anyhow::Result<()> {
    anyhow::ensure!(
        scenario.faults.is_empty(),
        "faults.csv has {} rows, but this peer injects no faults",
        scenario.faults.len()
    );
    Ok(())
}
