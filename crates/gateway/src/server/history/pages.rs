//! Reads rows from the leaf pages of a damaged file. SQL reaches a leaf only through the schema and the pages above it.
//! See <https://www.sqlite.org/fileformat.html#b_tree_pages>.

use rusqlite::types::Value;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// SQLite's default, which every history has.
const PAGE_LENGTH: usize = 4_096;
const TABLE_LEAF_TYPE: u8 = 0x0d;
const LEAF_HEADER_LENGTH: usize = 8;
/// The bounds of the part of a payload that stays in its leaf.
const MAX_LOCAL_LENGTH: usize = PAGE_LENGTH - 35;
const MIN_LOCAL_LENGTH: usize = (PAGE_LENGTH - 12) * 32 / 255 - 23;
/// No row is longer, so a greater length is damage.
const MAX_PAYLOAD_LENGTH: usize = 1 << 24;

type Page = [u8; PAGE_LENGTH];

pub(super) struct Row {
    pub id: i64,
    /// An `INTEGER PRIMARY KEY` is `Null`, and the columns of later migrations are missing.
    pub values: Vec<Value>,
}

pub(super) struct PageFile {
    file: File,
    page_count: u64,
}

impl PageFile {
    pub fn open(path: &Path) -> std::io::Result<Self> {
        let file = File::open(path)?;
        let page_count = file.metadata()?.len() / PAGE_LENGTH as u64;
        Ok(Self { file, page_count })
    }

    /// Returns the decodable rows of each leaf page of any table.
    pub fn list_leaves(&self) -> impl Iterator<Item = impl Iterator<Item = Row>> {
        let pages = (1..=self.page_count).filter_map(|number| self.read_page(number));
        pages
            .filter(|page| page[0] == TABLE_LEAF_TYPE)
            .map(move |page| {
                let cell_count = u16::from_be_bytes([page[3], page[4]]);
                (0..cell_count.into()).filter_map(move |index| self.read_row(&page, index))
            })
    }

    fn read_page(&self, number: u64) -> Option<Page> {
        let mut page = [0; PAGE_LENGTH];
        let offset = number.checked_sub(1)? * PAGE_LENGTH as u64;
        self.file.read_exact_at(&mut page, offset).ok()?;
        Some(page)
    }

    fn read_row(&self, page: &Page, index: usize) -> Option<Row> {
        let pointer = page.get(LEAF_HEADER_LENGTH + 2 * index..)?.first_chunk()?;
        let mut cell = page.get(u16::from_be_bytes(*pointer).into()..)?;
        let length = take_length(&mut cell).filter(|length| *length <= MAX_PAYLOAD_LENGTH)?;
        let id = take_varint(&mut cell)?;
        let local_length = if length <= MAX_LOCAL_LENGTH {
            length
        } else {
            Some(MIN_LOCAL_LENGTH + (length - MIN_LOCAL_LENGTH) % (PAGE_LENGTH - 4))
                .filter(|length| *length <= MAX_LOCAL_LENGTH)
                .unwrap_or(MIN_LOCAL_LENGTH)
        };
        let mut payload = cell.split_off(..local_length)?.to_vec();
        let mut next_number = cell.first_chunk().copied();
        while payload.len() < length {
            let overflow_page = self.read_page(u32::from_be_bytes(next_number?).into())?;
            let (number, content) = overflow_page.split_first_chunk()?;
            payload.extend(content);
            next_number = Some(*number);
        }
        let values = decode_record(&payload[..length])?;
        Some(Row { id, values })
    }
}

/// No history has a number that needs the ninth byte, which is encoded differently.
fn take_varint(bytes: &mut &[u8]) -> Option<i64> {
    let last_index = bytes.iter().take(8).position(|byte| *byte < 0x80)?;
    let varint = bytes.split_off(..=last_index)?.iter();
    Some(varint.fold(0, |value, byte| value << 7 | i64::from(byte & 0x7f)))
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    take_varint(bytes)?.try_into().ok()
}

/// No table has a `REAL` column.
fn decode_record(record: &[u8]) -> Option<Vec<Value>> {
    let (mut header, mut body) = record.split_at_checked(take_length(&mut &record[..])?)?;
    take_length(&mut header)?;
    let mut values = Vec::new();
    while !header.is_empty() {
        values.push(match take_length(&mut header)? {
            0 => Value::Null,
            serial_type @ 1..=6 => {
                let bytes = body.split_off(..[1, 2, 3, 4, 6, 8][serial_type - 1])?;
                let mut extended = [if bytes[0] < 0x80 { 0 } else { 0xff }; 8];
                extended[8 - bytes.len()..].copy_from_slice(bytes);
                Value::Integer(i64::from_be_bytes(extended))
            }
            8 => Value::Integer(0),
            9 => Value::Integer(1),
            serial_type @ 12.. => {
                let bytes = body.split_off(..(serial_type - 12) / 2)?.to_vec();
                match serial_type % 2 {
                    0 => Value::Blob(bytes),
                    _ => Value::Text(String::from_utf8(bytes).ok()?),
                }
            }
            _ => return None,
        });
    }
    body.is_empty().then_some(values)
}
