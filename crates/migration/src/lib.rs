//! The layouts in which earlier releases stored their data, and the SQL of release 0.1.0. Signatures and checksums cover these
//! encodings, so no field may change. The crate that owns a file chooses the layout by the file's version.

pub mod gateway_log;
pub mod ledger;
pub mod manifest;
