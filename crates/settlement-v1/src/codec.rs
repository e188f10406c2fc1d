//! Borsh encoding. Its integers have a fixed width, so no length depends on a private value.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

const FILE_FORMAT_VERSION: u8 = 1;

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

/// The encoding for files: a version byte, `value`, and a BLAKE3 checksum, which detects torn
/// writes and corruption.
pub fn encode_checked(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(&(FILE_FORMAT_VERSION, value));
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

/// Returns `None` for a wrong checksum or another version.
pub fn decode_checked<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (content, checksum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    let value = content.strip_prefix(&[FILE_FORMAT_VERSION])?;
    (blake3::hash(content) == *checksum).then(|| decode(value))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checked_value_of_another_version_is_not_decoded() {
        for (version, expected) in [(1, Some(7u8)), (2, None)] {
            let content = [version, 7];
            let bytes = [&content[..], blake3::hash(&content).as_bytes()].concat();
            assert_eq!(decode_checked(&bytes), expected, "version {version}");
            assert_eq!(encode_checked(&7u8) == bytes, expected.is_some());
        }
    }
}
