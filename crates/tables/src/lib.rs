//! CSV input as spreadsheets save it, and the tables that describe a fleet.

pub mod error;
pub mod input;
pub mod table;
pub mod zones;

pub use error::FileError;
pub use input::{Link, MAX_SITE_COUNT, Site, read_links, read_sites, write_links, write_sites};
