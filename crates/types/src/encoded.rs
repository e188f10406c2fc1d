//! A value together with the bytes in which it travels, so that a relay forwards fields that it does not know.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Deref;
use std::sync::Arc;

struct Content<T> {
    value: T,
    bytes: Box<[u8]>,
    value_length: usize,
}

/// The postcard encoding of a `T`, followed by an *extension*: the fields that later protocol levels append.
/// It is immutable, serializes as a byte string, and clones share it.
pub struct Encoded<T>(Arc<Content<T>>);

impl<T: Serialize> Encoded<T> {
    pub fn new(value: T) -> Self {
        Self::with_extension(value, &[])
    }

    pub fn with_extension(value: T, extension: &[u8]) -> Self {
        let bytes = postcard::to_stdvec(&value).expect("encoding into a Vec is infallible");
        Self(Arc::new(Content {
            value,
            value_length: bytes.len(),
            bytes: [&bytes, extension].concat().into(),
        }))
    }
}

impl<T: DeserializeOwned> Encoded<T> {
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (value, extension) = postcard::take_from_bytes(bytes)?;
        Ok(Self(Arc::new(Content {
            value,
            value_length: bytes.len() - extension.len(),
            bytes: bytes.into(),
        })))
    }
}

impl<T> Encoded<T> {
    /// Includes the extension.
    pub fn get_bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    pub fn get_extension(&self) -> &[u8] {
        &self.0.bytes[self.0.value_length..]
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Encoded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.get_bytes())
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
