//! `nexbridge fleet` and `nexbridge site init`, on real processes.

mod changes;
mod harness;
mod init;
mod lifecycle;
