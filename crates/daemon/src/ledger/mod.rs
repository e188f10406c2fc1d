//! `nexbridge ledger`.

mod approve;
mod arguments;
mod audit;
mod close;
mod owner;

pub(crate) use audit::read_keys;

use crate::output::StandardOutput;
use clap::{Args, Subcommand};
use std::io::{BufWriter, Write};
use std::process::ExitCode;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show a site's bill: metered energy, fair share, and what is saved and pending
    Statement(owner::StatementArguments),
    /// Write monthly nets, intervals, positions, adjustments or signed records to standard output
    Export(owner::ExportArguments),
    /// Check signatures, commitments, sequences and matching copies; exit 1 on any problem
    Verify(audit::VerifyArguments),
    /// Write this site's signed monthly statement, for `ledger close`, to standard output
    Sign(owner::SignArguments),
    /// Sign an owner's request from `site adjust`, and write the approval to standard output
    Approve(approve::Arguments),
    /// Compute every member's amount for a month; exit 1 if anything is missing, disputed or withheld
    Close(Box<close::Arguments>),
    /// List every signing key that each member has had, as CSV, for verification with other tools
    Keys(audit::KeysArguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut output = BufWriter::new(StandardOutput);
    let mut problem_count = 0;
    match arguments.command {
        Command::Statement(arguments) => owner::write_statement(&arguments, &mut output)?,
        Command::Export(arguments) => owner::write_export(&arguments, &mut output)?,
        Command::Sign(arguments) => owner::write_signed_statement(&arguments, &mut output)?,
        Command::Approve(arguments) => approve::write_approval(&arguments, &mut output)?,
        Command::Keys(arguments) => audit::write_keys(&arguments, &mut output)?,
        Command::Verify(arguments) => {
            problem_count = audit::verify_ledgers(&arguments, &mut output)?
        }
        Command::Close(arguments) => problem_count = close::write_close(&arguments, &mut output)?,
    }
    output.flush()?;
    Ok(ExitCode::from(u8::from(problem_count > 0)))
}
