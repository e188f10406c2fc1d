//! The layouts in which earlier releases stored their data, free of I/O. Signatures and checksums cover these
//! encodings, so no field may change. The crate that owns a file chooses the layout by the file's version.

pub mod gateway_log;
pub mod ledger;
pub mod manifest;
