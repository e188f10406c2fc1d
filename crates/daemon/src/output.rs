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

/// Replaces the standard macro, which panics on a broken pipe.
#[macro_export]
macro_rules! println {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        writeln!($crate::output::StandardOutput, $($argument)*).expect("standard output is writable")
    }};
}
