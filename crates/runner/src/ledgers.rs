//! Collects the sites' settlement rows.

use crate::execution::Execution;
use anyhow::Result;
use nexbridge_scenario::Traces;

impl Execution<'_> {
    /// Kills the nodes. No site keeps a ledger yet, so there are no settlement rows.
    pub fn collect_ledgers(&mut self) -> Result<Traces> {
        self.host.kill_nodes();
        Ok(Traces::default())
    }
}
