//! The checksums of stored rows and commands. SQLite does not notice a flipped bit in a key or a value.

use std::io;

const CHECKSUM_LENGTH: usize = 8;

pub(super) fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    let hash = blake3::Hasher::new().update(key).update(value).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub(super) fn build_corruption_error(subject: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{subject} is corrupt"))
}

pub(super) fn append_checksum(index: u64, command: &[u8]) -> Vec<u8> {
    [command, &compute_checksum(&index.to_be_bytes(), command)].concat()
}

/// Returns the command in `content`. The checksums of release 0.2.0 do not cover the index.
pub(super) fn verify_command(index: u64, mut content: Vec<u8>) -> io::Result<Vec<u8>> {
    let checksum = content.split_off(content.len().saturating_sub(CHECKSUM_LENGTH));
    if checksum != compute_checksum(&index.to_be_bytes(), &content)
        && checksum != compute_checksum(&[], &content)
    {
        return Err(build_corruption_error(format_args!("log entry {index}")));
    }
    Ok(content)
}
