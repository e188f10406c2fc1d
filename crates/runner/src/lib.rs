//! Runs scenarios on real processes, sockets and disks.

pub mod emulator;
