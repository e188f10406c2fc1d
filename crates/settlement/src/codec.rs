//! Borsh encoding. Its integers have a fixed width, so no length depends on a private value.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let length = borsh::object_length(value).expect("the length fits a usize");
    let mut bytes = Vec::with_capacity(length);
    (value.serialize(&mut bytes)).expect("encoding into a Vec is infallible");
    bytes
}

/// Returns `None` unless `bytes` is exactly one value.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok()
}

/// Encodes `None` with the length of `Some`, for a field whose presence is private.
pub(crate) fn serialize_padded<T: BorshSerialize + Copy + Default>(
    value: &Option<T>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    (value.is_some(), value.unwrap_or_default()).serialize(writer)
}

pub(crate) fn deserialize_padded<T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    <(bool, T)>::deserialize_reader(reader).map(|(is_some, value)| is_some.then_some(value))
}

/// Appends a BLAKE3 checksum, which detects torn writes and corruption.
pub fn encode_checked(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

pub fn decode_checked<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (content, checksum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    (blake3::hash(content) == *checksum).then(|| decode(content))?
}
