//! A small JSON file in the data directory that passes state to the next process.

use crate::durable_file::{DurableFile, read_optional_file};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;
use std::path::PathBuf;

pub struct StateFile<T>(DurableFile, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> StateFile<T> {
    pub fn new(path: PathBuf) -> Self {
        Self(DurableFile::new(path), PhantomData)
    }

    /// Returns `None` if the file is missing or invalid.
    pub fn read_value(&self) -> Option<T> {
        read_optional_file(self.0.get_path(), |content| {
            Ok(serde_json::from_slice(content)?)
        })
    }

    /// Replaces the file on another thread.
    pub fn write_value(&self, value: &T) {
        let content = serde_json::to_vec(value).expect("a state file has only string keys");
        self.0.write_content(content);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drop_writes_the_newest_value_and_a_damaged_file_gives_none() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state.json");
        let file = StateFile::new(path.clone());
        (1..=100_u32).for_each(|value| file.write_value(&value));
        drop(file);
        let file = StateFile::new(path.clone());
        assert_eq!(file.read_value(), Some(100_u32));
        std::fs::write(&path, "{").unwrap();
        assert_eq!(file.read_value(), None);
    }
}
