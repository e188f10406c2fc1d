//! The I/O loop of a site or gateway process.
