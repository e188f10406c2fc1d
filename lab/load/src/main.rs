//! Measures how fast real gateways save the receipts of a fleet that does not fit one machine.
//!
//! The gateways are `nexbridged` processes. Their entry sites are threads with the production node
//! and relay. Every site of the manifest is a [`virtual_site::VirtualSite`] behind its nearest inlet, or entry site.
//! The hops behind those, the clearing and the sites' disks are omitted. `docs/scale.md` has the results.

mod age;
mod entry_site;
mod fleet;
mod inlet;
mod relay;
mod report;
mod virtual_site;

use anyhow::{Result, ensure};
use clap::Parser;
use fleet::Fleet;
use nexbridge_node::read_wall_clock;
use nexbridge_settlement::Interval;
use nexbridge_types::FleetTime;
use report::{GatewayUsage, Saves};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[arg(long, default_value_t = 25_000)]
    sites: usize,
    /// The settlement interval in seconds. The first one includes the start and the opening receipts.
    #[arg(long, default_value_t = 60)]
    interval: u32,
    /// The number of intervals to settle.
    #[arg(long, default_value_t = 2)]
    interval_count: Interval,
    #[arg(long, default_value_t = 2.0)]
    loss_percent: f64,
    #[arg(long, default_value_t = 40.0)]
    round_trip_ms: f64,
    #[arg(long, default_value_t = 10.0)]
    jitter_ms: f64,
    /// Kills the log's leader this many seconds after the end of the last interval.
    #[arg(long, value_name = "SECONDS")]
    kill_leader_after: Option<u32>,
    /// Saves this many receipts, and reports how the costs change with their number. Sites file as soon as they can,
    /// so use a short `--interval`.
    #[arg(long, value_name = "RECEIPT_COUNT", conflicts_with_all = ["interval_count", "kill_leader_after"])]
    age: Option<u64>,
    /// The gateways' binary. By default it is the `nexbridged` beside this one.
    #[arg(long)]
    program: Option<PathBuf>,
    /// Keeps the fleet's directory and the gateways' logs here. By default they are temporary.
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
}

fn sleep_until(time: FleetTime) {
    let remaining_ms = time.0.saturating_sub(read_wall_clock(None).0);
    std::thread::sleep(Duration::from_millis(remaining_ms));
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let temporary_directory = tempfile::tempdir()?;
    let directory = (arguments.output.as_deref()).unwrap_or(temporary_directory.path());
    let (mut fleet, save_receiver) = Fleet::start(&arguments, directory)?;
    if let Some(receipt_count) = arguments.age {
        return age::age_fleet(&mut fleet, &save_receiver, receipt_count);
    }
    let schedule = fleet.schedule;
    let mut saves = Saves::new(save_receiver, arguments.sites);

    saves.wait_for_interval(None, schedule.get_end_time(0));
    println!("openings: {}", saves.summarize(None, schedule.origin));
    let mut is_complete = true;
    for interval in 0..arguments.interval_count {
        let end_time = schedule.get_end_time(interval);
        sleep_until(end_time);
        fleet.emulator.take_statistics()?;
        let initial_usages = fleet.read_gateway_usages();
        if let Some(delay_s) = arguments.kill_leader_after
            && interval + 1 == arguments.interval_count
        {
            sleep_until(FleetTime(end_time.0 + u64::from(delay_s) * 1_000));
            println!("killed {}", fleet.kill_leader()?);
        }
        let timeout_time = schedule.get_end_time(interval + 1);
        is_complete &= saves.wait_for_interval(Some(interval), timeout_time);
        let summary = saves.summarize(Some(interval), end_time);
        println!("interval {interval}: {summary}");
        let statistics = fleet.emulator.take_statistics()?;
        for (id, usage) in fleet.read_gateway_usages() {
            let usage: GatewayUsage = usage.subtract(&initial_usages[&id]);
            let sent_mb = statistics.sent_bytes[fleet.get_node_index(id)] as f64 / 1e6;
            println!("  {id}: {usage}; {sent_mb:.1} MB sent");
        }
        println!("  emulator: {statistics}");
    }
    ensure!(
        is_complete,
        "some sites have not saved an interval within {} s of its end",
        arguments.interval
    );
    Ok(())
}
