//! The encodings of a value in registers.

use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum PointType {
    Int16,
    Uint16,
    Int32,
    Uint32,
    Uint64,
    Float32,
    Float64,
    /// A string in this many registers.
    #[serde(skip)]
    Text(u16),
}
