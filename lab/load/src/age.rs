//! Measures what the number of stored receipts costs: per further receipt, and for an emptied gateway.

use crate::fleet::Fleet;
use crate::report::Save;
use anyhow::{Context, Result};
use nexbridge_api::settlement::SettlementState;
use nexbridge_types::NodeId;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// The cost is reported for each tenth of the receipts.
const WINDOW_COUNT: u64 = 10;
const SAVE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Empties a gateway after the first window and after the last.
pub fn age_fleet(fleet: &mut Fleet, saves: &Receiver<Save>, receipt_count: u64) -> Result<()> {
    let window_length = receipt_count / WINDOW_COUNT;
    let mut saved_count = 0;
    for window_index in 0..WINDOW_COUNT {
        saved_count += saves.try_iter().count() as u64;
        let (start_time, initial_usages) = (Instant::now(), fleet.read_gateway_usages());
        for _ in 0..window_length {
            (saves.recv_timeout(SAVE_TIMEOUT))
                .with_context(|| format!("no site has saved for {SAVE_TIMEOUT:?}"))?;
        }
        println!(
            "receipts {saved_count} to {} in {:.0?}:",
            saved_count + window_length,
            start_time.elapsed()
        );
        saved_count += window_length;
        for (id, usage) in fleet.read_gateway_usages() {
            println!("  {id}: {}", usage.subtract(&initial_usages[&id]));
        }
        if [0, WINDOW_COUNT - 1].contains(&window_index) {
            measure_recovery(fleet, NodeId::from_gateway_index(2))?;
        }
    }
    Ok(())
}

fn measure_recovery(fleet: &mut Fleet, id: NodeId) -> Result<()> {
    fleet.empty_gateway(id)?;
    let (start_time, mut running_time) = (Instant::now(), None);
    loop {
        std::thread::sleep(POLL_PERIOD);
        let status = fleet.fetch_settlement_status(id);
        if let Some(status) = status.filter(|status| status.state == SettlementState::Running) {
            let running_time = *running_time.get_or_insert(start_time.elapsed());
            if status.missing_file_count == 0 {
                println!(
                    "emptied {id}: running after {running_time:.1?}, complete after {:.1?}",
                    start_time.elapsed()
                );
                return Ok(());
            }
        }
    }
}
