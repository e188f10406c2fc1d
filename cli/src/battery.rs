//! `nexbridge battery`.

use anyhow::Context;
use nexbridge_battery_simulator::control::{Command, Event};
use nexbridge_battery_simulator::{BatteryServer, Session, TraceOptions};
use nexbridge_node::list_termination_signals;
use nexbridge_types::Power;
use signal_hook::iterator::Signals;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, SyncSender};
use std::time::SystemTime;
use std::{fs, thread};

const COMMAND_QUEUE_LENGTH: usize = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    /// The batteries to simulate, in the format of a scenario's sites.csv
    #[arg(long, value_name = "FILE")]
    sites: PathBuf,
    /// Their inverters, in the format of a scenario's inverters.csv [default: ideal ones]
    #[arg(long, value_name = "FILE")]
    inverters: Option<PathBuf>,
    /// The first of the consecutive ports, one per 247 sites; port 0 selects ephemeral ports
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Write power.csv, gross_power.csv and batteries.csv to this directory
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Whole seconds between the rows of one site in batteries.csv
    #[arg(long, value_name = "SECONDS", default_value = "1")]
    trace_interval: NonZeroU32,
    /// Save charge and meters to this file every second and at exit, and resume from it if it exists
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Maximum number of server threads; each port is served by one
    #[arg(long, value_name = "COUNT", default_value = "8")]
    threads: NonZeroUsize,
    /// Add this to every reading of the grid meter
    #[arg(
        long,
        value_name = "MW",
        default_value_t = 0.0,
        allow_negative_numbers = true
    )]
    grid_meter_offset: f64,
    /// Read JSON commands from standard input, and exit when it closes
    #[arg(long)]
    control: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let sites = nexbridge_scenario::read_sites(&arguments.sites)?;
    let inverters =
        (arguments.inverters).map(|path| nexbridge_scenario::read_inverters(&path, &sites));
    let inverters = inverters.transpose()?.unwrap_or_default();
    let server = BatteryServer::start(&sites, &inverters, arguments.listen, arguments.threads)?;
    if let Some(directory) = &arguments.output {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let trace_options = (arguments.output).map(|output_directory| TraceOptions {
        output_directory,
        row_interval_s: arguments.trace_interval,
    });
    let session = Session::new(&server, trace_options, arguments.state)?;
    let (sender, receiver) = mpsc::sync_channel(COMMAND_QUEUE_LENGTH);
    if !arguments.control {
        finish_on_signal(sender.clone())?;
    }
    let offset = Power((arguments.grid_meter_offset * 1e6) as i64);
    print_event(&Event::Ready {
        devices: server.get_devices().to_vec(),
        grid_meter: server.start_grid_meter(arguments.listen.ip(), &sites, offset)?,
    })?;

    let reader = if arguments.control {
        Some(thread::spawn(move || read_commands(&sender)))
    } else {
        let origin_unix_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        sender.send(Command::Start {
            origin_unix_us,
            duration_s: None,
            settlement_interval_s: None,
        })?;
        None
    };
    let violations = session.run(&receiver)?;
    if let Some(reader) = reader {
        reader.join().expect("the command reader does not panic")?;
    }
    print_event(&Event::Finished { violations })?;
    Ok(ExitCode::SUCCESS)
}

/// Sends `Finish` at the first termination signal, so that the session completes its traces and its state file.
fn finish_on_signal(sender: SyncSender<Command>) -> anyhow::Result<()> {
    let mut signals = Signals::new(list_termination_signals())?;
    thread::spawn(move || {
        signals.forever().next();
        sender.send(Command::Finish)
    });
    Ok(())
}

/// Forwards commands up to `Finish`, the end of the input or the first invalid line.
fn read_commands(sender: &SyncSender<Command>) -> anyhow::Result<()> {
    for (line_number, line) in (1..).zip(io::stdin().lines()) {
        let line = line?;
        if line.trim().is_empty() {
            continue;
        }
        let command = serde_json::from_str(&line).with_context(|| {
            format!("standard input, line {line_number}: invalid command `{line}`")
        })?;
        if command == Command::Finish {
            break;
        }
        sender.send(command)?;
    }
    Ok(())
}

fn print_event(event: &Event) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(event)?)?)
}
