//! The immutable files. Every gateway writes the same bytes, so any one can replace any page of another's.
//!
//! Each page ends with a checksum of its file's name, its index and its content.

use super::disk::Disk;
use super::file_name::FileName;
use std::io;
use std::ops::Range;

const PAGE_LENGTH: u64 = 4096;
const CHECKSUM_LENGTH: usize = 8;
const PAGE_CONTENT_LENGTH: u64 = PAGE_LENGTH - CHECKSUM_LENGTH as u64;
/// The unit of a transfer.
const CHUNK_PAGE_COUNT: u64 = 16;

impl FileName {
    fn count_pages(self) -> u64 {
        self.content_length.div_ceil(PAGE_CONTENT_LENGTH).max(1)
    }

    /// Returns the length on the disk.
    pub fn compute_length(self) -> u64 {
        self.count_pages() * PAGE_LENGTH
    }

    pub(in crate::gateway) fn count_chunks(self) -> u64 {
        self.count_pages().div_ceil(CHUNK_PAGE_COUNT)
    }

    fn list_chunk_pages(self, chunk_index: u64) -> Range<u64> {
        let first_page = chunk_index.min(self.count_chunks()) * CHUNK_PAGE_COUNT;
        first_page
            ..(first_page + CHUNK_PAGE_COUNT)
                .min(self.count_pages())
                .max(first_page)
    }

    /// Returns its offsets on the disk.
    pub(in crate::gateway) fn locate_chunk(self, chunk_index: u64) -> Range<u64> {
        let pages = self.list_chunk_pages(chunk_index);
        pages.start * PAGE_LENGTH..pages.end * PAGE_LENGTH
    }

    fn compute_checksum(self, page_index: u64, content: &[u8]) -> [u8; CHECKSUM_LENGTH] {
        let mut key = [0; blake3::KEY_LEN];
        key[..16].copy_from_slice(&self.id);
        key[24..].copy_from_slice(&page_index.to_le_bytes());
        // Whole chunks of 1 KiB are hashed in parallel.
        let mut page = [0; PAGE_LENGTH as usize];
        page[..content.len()].copy_from_slice(content);
        *(blake3::keyed_hash(&key, &page).as_bytes().first_chunk()).expect("a hash has 32 bytes")
    }

    fn are_pages_intact(self, page_indexes: Range<u64>, pages: &[u8]) -> bool {
        pages.len() as u64 == (page_indexes.end - page_indexes.start) * PAGE_LENGTH
            && (pages.chunks(PAGE_LENGTH as usize).zip(page_indexes)).all(|(page, index)| {
                let (content, checksum) = page.split_at(PAGE_CONTENT_LENGTH as usize);
                checksum == self.compute_checksum(index, content)
            })
    }

    pub(in crate::gateway) fn is_chunk_intact(self, chunk_index: u64, pages: &[u8]) -> bool {
        self.are_pages_intact(self.list_chunk_pages(chunk_index), pages)
    }

    fn read_pages(self, disk: &impl Disk, indexes: Range<u64>) -> Option<Vec<u8>> {
        let pages = disk.read_file(self, indexes.start * PAGE_LENGTH..indexes.end * PAGE_LENGTH)?;
        self.are_pages_intact(indexes, &pages).then_some(pages)
    }

    /// Returns `None` if the chunk is damaged or missing.
    pub(super) fn read_chunk(self, disk: &impl Disk, chunk_index: u64) -> Option<Vec<u8>> {
        self.read_pages(disk, self.list_chunk_pages(chunk_index))
    }

    /// Returns `None` if a page with any of `offsets` is damaged or missing.
    pub(super) fn read_content(self, disk: &impl Disk, offsets: Range<u64>) -> Option<Vec<u8>> {
        let indexes =
            offsets.start / PAGE_CONTENT_LENGTH..offsets.end.div_ceil(PAGE_CONTENT_LENGTH);
        let pages = self.read_pages(disk, indexes)?;
        let mut content = Vec::with_capacity(pages.len());
        for page in pages.chunks(PAGE_LENGTH as usize) {
            content.extend_from_slice(&page[..PAGE_CONTENT_LENGTH as usize]);
        }
        content.drain(..(offsets.start % PAGE_CONTENT_LENGTH) as usize);
        content.truncate((offsets.end - offsets.start) as usize);
        Some(content)
    }
}

/// Writes a file from its start to its end, over any number of steps.
pub(super) struct FileWriter {
    pub name: FileName,
    written_page_count: u64,
    /// The content after the written pages.
    pub buffer: Vec<u8>,
}

impl FileWriter {
    pub fn new(name: FileName) -> Self {
        Self {
            name,
            written_page_count: 0,
            buffer: Vec::new(),
        }
    }

    /// Writes the full pages of `buffer`. If it ends the content, this finishes the file and returns `true`.
    pub fn flush_buffer(&mut self, disk: &mut impl Disk) -> io::Result<bool> {
        let offset = self.written_page_count * PAGE_CONTENT_LENGTH;
        let remaining_length = self.name.content_length - offset;
        assert!(self.buffer.len() as u64 <= remaining_length);
        let is_complete = self.buffer.len() as u64 == remaining_length;
        if is_complete {
            let padded_length = self.name.count_pages() * PAGE_CONTENT_LENGTH - offset;
            self.buffer.resize(padded_length as usize, 0);
        }
        let first_offset = self.written_page_count * PAGE_LENGTH;
        let contents = self.buffer.chunks_exact(PAGE_CONTENT_LENGTH as usize);
        let remainder = contents.remainder().to_vec();
        let mut pages = Vec::with_capacity(contents.len() * PAGE_LENGTH as usize);
        for content in contents {
            pages.extend_from_slice(content);
            pages.extend(self.name.compute_checksum(self.written_page_count, content));
            self.written_page_count += 1;
        }
        self.buffer = remainder;
        if !pages.is_empty() {
            disk.write_file(self.name, first_offset, &pages)?;
        }
        if is_complete {
            disk.finish_file(self.name)?;
        }
        Ok(is_complete)
    }
}
