//! Standard output, which ends the process quietly once a reader such as `head` has closed the pipe.
//!
//! Restoring SIGPIPE instead would also end a process whose TCP peer disconnects.

use std::io::{self, ErrorKind, Write};

/// The exit code that a shell reports for a process that SIGPIPE has ended.
const BROKEN_PIPE_EXIT_CODE: i32 = 141;

pub struct StandardOutput;

fn exit_on_broken_pipe(error: &io::Error) {
    if error.kind() == ErrorKind::BrokenPipe {
        std::process::exit(BROKEN_PIPE_EXIT_CODE);
    }
}

impl Write for StandardOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        io::stdout().write(bytes).inspect_err(exit_on_broken_pipe)
    }

    fn write_fmt(&mut self, arguments: std::fmt::Arguments) -> io::Result<()> {
        io::stdout()
            .write_fmt(arguments)
            .inspect_err(exit_on_broken_pipe)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush().inspect_err(exit_on_broken_pipe)
    }
}

/// Ends the process with exit code 2 if the line cannot be written, as on a full disk.
pub fn write_line(line: std::fmt::Arguments) {
    if let Err(error) = writeln!(StandardOutput, "{line}") {
        // The exit would discard a queued log line.
        write_error_line(format_args!(
            "error: cannot write to standard output: {error}"
        ));
        std::process::exit(2);
    }
}

pub fn write_error_line(line: std::fmt::Arguments) {
    drop(writeln!(io::stderr(), "{line}"));
}

/// Replaces the standard macro, which panics if the write fails.
#[macro_export]
macro_rules! println {
    () => {
        $crate::output::write_line(format_args!(""))
    };
    ($($argument:tt)*) => {
        $crate::output::write_line(format_args!($($argument)*))
    };
}

/// Replaces the standard macro, which panics if the write fails. A lost warning must not end a command.
#[macro_export]
macro_rules! eprintln {
    ($($argument:tt)*) => {
        $crate::output::write_error_line(format_args!($($argument)*))
    };
}
