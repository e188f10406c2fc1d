//! The bundles, in files that are only appended to and deleted as a whole.
//!
//! A record is a marker, the length, the id and the content. A start reads all files, and skips what is damaged.

use nexbridge_settlement::gateway::BundleId;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

const MARKER: [u8; 4] = *b"NXB1";
const HEADER_LENGTH: usize = MARKER.len() + size_of::<u32>() + size_of::<BundleId>();
const MAX_FILE_LENGTH: u64 = 128 << 20;

#[derive(Clone, Copy)]
struct Location {
    file_index: u64,
    offset: u64,
    length: usize,
}

pub(super) struct Bundles {
    directory: PathBuf,
    files: BTreeMap<u64, File>,
    locations: HashMap<BundleId, Location>,
    /// The index and the length of the file that takes the next bundle.
    open_file: Option<(u64, u64)>,
    is_synced: bool,
}

/// Returns the id and the content of the intact record at the start of `bytes`.
fn parse_record(bytes: &[u8]) -> Option<(BundleId, &[u8])> {
    let (length, remainder) = bytes.strip_prefix(&MARKER)?.split_first_chunk()?;
    let (id, remainder) = remainder.split_first_chunk()?;
    let content = remainder.get(..u32::from_le_bytes(*length) as usize)?;
    (BundleId::compute(content) == BundleId(*id)).then_some((BundleId(*id), content))
}

impl Bundles {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        let mut bundles = Self {
            directory,
            files: BTreeMap::new(),
            locations: HashMap::new(),
            open_file: None,
            is_synced: true,
        };
        for entry in fs::read_dir(&bundles.directory)? {
            let name = entry?.file_name();
            let stem = name.to_str().and_then(|name| name.strip_suffix(".bundles"));
            if let Some(file_index) = stem.and_then(|stem| stem.parse().ok()) {
                bundles.scan_file(file_index)?;
            }
        }
        File::open(&bundles.directory)?.sync_all()?;
        Ok(bundles)
    }

    fn get_path(&self, file_index: u64) -> PathBuf {
        self.directory.join(format!("{file_index}.bundles"))
    }

    fn scan_file(&mut self, file_index: u64) -> io::Result<()> {
        let path = self.get_path(file_index);
        let (mut file, mut bytes) = (File::open(&path)?, Vec::new());
        if let Err(error) = file.read_to_end(&mut bytes) {
            log::warn!("cannot read all of {}: {error}", path.display());
        }
        // The previous process may have ended before its commit.
        file.sync_data()?;
        let mut offset = 0;
        while offset < bytes.len() {
            let Some((id, content)) = parse_record(&bytes[offset..]) else {
                offset += 1;
                continue;
            };
            let location = Location {
                file_index,
                offset: (offset + HEADER_LENGTH) as u64,
                length: content.len(),
            };
            self.locations.insert(id, location);
            offset += HEADER_LENGTH + content.len();
        }
        self.files.insert(file_index, file);
        Ok(())
    }

    pub fn get_length(&self, id: BundleId) -> Option<usize> {
        self.locations.get(&id).map(|location| location.length)
    }

    pub fn read_bundle(&self, id: BundleId, offsets: Range<usize>) -> Option<Vec<u8>> {
        let location =
            (self.locations.get(&id)).filter(|location| offsets.end <= location.length)?;
        let mut bytes = vec![0; offsets.len()];
        let offset = location.offset + offsets.start as u64;
        self.files[&location.file_index]
            .read_exact_at(&mut bytes, offset)
            .ok()?;
        Some(bytes)
    }

    pub fn write_bundle(&mut self, id: BundleId, content: &[u8]) -> io::Result<()> {
        let (file_index, offset) = match self.open_file {
            Some((index, length)) if length < MAX_FILE_LENGTH => (index, length),
            _ => (self.create_file()?, 0),
        };
        let length = (content.len() as u32).to_le_bytes();
        let record = [&MARKER[..], &length, &id.0, content].concat();
        self.is_synced = false;
        self.files[&file_index].write_all_at(&record, offset)?;
        self.open_file = Some((file_index, offset + record.len() as u64));
        let location = Location {
            file_index,
            offset: offset + HEADER_LENGTH as u64,
            length: content.len(),
        };
        self.locations.insert(id, location);
        Ok(())
    }

    /// Returns its index.
    fn create_file(&mut self) -> io::Result<u64> {
        self.sync_bundles()?;
        let index = self
            .files
            .last_key_value()
            .map_or(0, |(index, _)| index + 1);
        self.files
            .insert(index, File::create_new(self.get_path(index))?);
        File::open(&self.directory)?.sync_all()?;
        Ok(index)
    }

    pub fn sync_bundles(&mut self) -> io::Result<()> {
        if let Some((index, _)) = self.open_file.filter(|_| !self.is_synced) {
            self.files[&index].sync_data()?;
        }
        self.is_synced = true;
        Ok(())
    }

    /// Deletes the files without a needed bundle. Later bundles go to a new file, so that a later call can delete the others.
    pub fn retain_bundles(&mut self, is_needed: &dyn Fn(BundleId) -> bool) -> io::Result<()> {
        self.sync_bundles()?;
        self.open_file = None;
        self.locations.retain(|id, _| is_needed(*id));
        let indexes =
            BTreeSet::from_iter(self.locations.values().map(|location| location.file_index));
        for (index, _) in Vec::from_iter(
            self.files
                .extract_if(.., |index, _| !indexes.contains(index)),
        ) {
            super::directory::remove_file_if_present(&self.get_path(index))?;
        }
        Ok(())
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = &File> {
        self.files.values()
    }
}
