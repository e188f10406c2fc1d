//! The one reader of CSV input, which accepts files as spreadsheets save them.

use crate::error::{FileError, WithPath, check_range};
use nexbridge_types::NodeId;
use std::cell::OnceCell;
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;

const MAX_FILE_MIB: u64 = 256;
/// The header must be among this many lines at the start of the file.
const MAX_HEADER_LINE: usize = 20;
const SEPARATORS: [u8; 4] = *b",;\t|";
const UNITS: [&str; 5] = ["s", "kw", "mw", "kwh", "percent"];

/// Reads UTF-8, or UTF-16 with a byte order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take((MAX_FILE_MIB << 20) + 1).read_to_end(&mut bytes))
        .with_path(path)?;
    if bytes.len() as u64 > MAX_FILE_MIB << 20 {
        let message = format!("the file exceeds the limit of {MAX_FILE_MIB} MiB");
        return Err(FileError::new(path, message));
    }
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    if text.contains('\0') {
        let message = "the file contains NUL bytes; save it as UTF-8 text";
        return Err(FileError::new(path, message));
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Converts `Capacity (kWh)` to `capacity_kwh`, and `Initial SoC (%)` to `initial_soc_percent`.
pub fn normalize_name(name: &str) -> String {
    let name = name.replace('%', " percent ");
    let words = name.split(|character: char| !character.is_alphanumeric());
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    words.join("_").to_lowercase()
}

fn parse_records(text: &str, separator: u8) -> impl Iterator<Item = csv::StringRecord> {
    csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
        .into_records()
        .map(|record| record.expect("a flexible reader accepts any UTF-8 text in memory"))
}

struct Table<'a> {
    path: &'a Path,
    /// The text after the header.
    body: &'a str,
    separator: u8,
    header_line: u64,
    column_names: Vec<String>,
    decimal_mark: OnceCell<Option<char>>,
}

impl<'a> Table<'a> {
    fn find_header(path: &'a Path, text: &'a str, required: &[&str]) -> Result<Self, FileError> {
        let mut fewest_missing = required.to_vec();
        let mut offset = 0;
        for (line, header_line) in text.split_inclusive('\n').take(MAX_HEADER_LINE).zip(1..) {
            offset += line.len();
            for separator in SEPARATORS {
                let header = parse_records(line, separator).next().unwrap_or_default();
                let column_names: Vec<_> = header.iter().map(normalize_name).collect();
                let mut missing = required.to_vec();
                missing.retain(|name| !column_names.iter().any(|column| column == name));
                if missing.is_empty() {
                    return Ok(Self {
                        path,
                        body: &text[offset..],
                        separator,
                        header_line,
                        column_names,
                        decimal_mark: OnceCell::new(),
                    });
                }
                if missing.len() < fewest_missing.len() {
                    fewest_missing = missing;
                }
            }
        }
        let message = format!(
            "no header with the columns `{}` in the first {MAX_HEADER_LINE} lines (missing: {})",
            required.join(","),
            fewest_missing.join(", ")
        );
        Err(FileError::new(path, message))
    }

    /// The decimal mark that the file's unambiguous numbers use, if they agree on one.
    fn get_decimal_mark(&self) -> Option<char> {
        *self.decimal_mark.get_or_init(|| {
            let (mut has_point, mut has_comma) = (false, false);
            for record in parse_records(self.body, self.separator) {
                for cell in record.iter().map(str::trim) {
                    let is_point_number = parse_number(cell, '.').is_some();
                    let is_comma_number = parse_number(cell, ',').is_some();
                    has_point |= is_point_number && !is_comma_number;
                    has_comma |= is_comma_number && !is_point_number;
                }
            }
            match (has_point, has_comma) {
                (true, false) => Some('.'),
                (false, true) => Some(','),
                _ => None,
            }
        })
    }
}

/// Removes the unit with which the name of `column` ends, as in `1500 kWh` for `capacity_kwh`.
fn strip_unit<'a>(text: &'a str, column: &str) -> &'a str {
    let number =
        text.trim_end_matches(|character: char| character.is_alphabetic() || character == '%');
    let unit = text[number.len()..].to_lowercase().replace('%', "percent");
    let is_column_unit = UNITS.contains(&unit.as_str()) && column.ends_with(&format!("_{unit}"));
    if is_column_unit {
        number.trim_end()
    } else {
        text
    }
}

/// Parses a number with the given decimal mark and optional separators between groups of 3 digits.
pub fn parse_number(text: &str, decimal_mark: char) -> Option<f64> {
    let is_group_separator = |character: char| {
        character != decimal_mark && ".,' \u{a0}\u{202f}\u{2019}".contains(character)
    };
    // Accounting formats put a negative number in parentheses.
    let negated = (text.strip_prefix(['-', '\u{2212}']))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    let (sign, magnitude) = match negated {
        Some(magnitude) => (-1.0, magnitude),
        None => (1.0, text.strip_prefix('+').unwrap_or(text)),
    };
    let (integer, fraction) = match magnitude.split_once(decimal_mark) {
        Some((integer, fraction)) => (integer, Some(fraction)),
        None => (magnitude, None),
    };
    let groups: Vec<_> = integer.split(is_group_separator).collect();
    let is_grouping_valid = groups.len() == 1
        || (1..=3).contains(&groups[0].len())
            && !groups[0].starts_with('0')
            && groups[1..].iter().all(|group| group.len() == 3)
            && groups.concat().bytes().all(|byte| byte.is_ascii_digit());
    let mut plain = groups.concat();
    plain.extend(fraction.into_iter().flat_map(|fraction| [".", fraction]));
    let value = plain.parse::<f64>().ok()?;
    (is_grouping_valid && value.is_finite() && !plain.starts_with(['-', '+']))
        .then_some(sign * value + 0.0)
}

/// One non-blank row below the header.
pub struct Row<'a> {
    table: &'a Table<'a>,
    record: csv::StringRecord,
    pub line: u64,
}

impl Row<'_> {
    pub fn build_error(&self, message: impl Display) -> FileError {
        FileError::new(self.table.path, message).at_line(self.line)
    }

    /// An error that names the column and quotes its value.
    pub fn reject_value(&self, column: &str, reason: impl Display) -> FileError {
        self.build_error(format!("{column} `{:.60}` {reason}", self.get_text(column)))
    }

    /// Empty if the column is absent.
    pub fn get_text(&self, column: &str) -> &str {
        let index = self
            .table
            .column_names
            .iter()
            .position(|name| name == column);
        index
            .and_then(|index| self.record.get(index))
            .unwrap_or("")
            .trim()
    }

    /// Whether every cell is empty, a dash, or the unit of its column, as in `-,(kWh),%`.
    fn is_unit_row(&self) -> bool {
        let mut cells = self.record.iter().zip(&self.table.column_names);
        cells.all(|(cell, column)| {
            let text = cell.trim().trim_matches(['(', ')', '[', ']']);
            matches!(strip_unit(text, column), "" | "-")
        })
    }

    pub fn get_number(&self, column: &str, range: RangeInclusive<f64>) -> Result<f64, FileError> {
        self.get_optional_number(column, range)?
            .ok_or_else(|| self.build_error(format!("{column} is empty")))
    }

    pub fn get_optional_number(
        &self,
        column: &str,
        range: RangeInclusive<f64>,
    ) -> Result<Option<f64>, FileError> {
        if self.get_text(column).is_empty() {
            return Ok(None);
        }
        let text = strip_unit(self.get_text(column), column);
        let value = match (parse_number(text, '.'), parse_number(text, ',')) {
            (None, None) => return Err(self.reject_value(column, "is not a number")),
            (Some(point), Some(comma)) if point != comma => {
                let is_plain_csv = self.table.separator == b',' && !text.contains(',');
                match self.table.get_decimal_mark() {
                    Some(',') => comma,
                    Some(_) => point,
                    None if is_plain_csv || !range.contains(&comma) => point,
                    None if !range.contains(&point) => comma,
                    None => {
                        let reason = format!(
                            "is ambiguous: it is {point} or {comma}, depending on the decimal \
                             mark; remove the thousands separator or append a 0 to the fraction"
                        );
                        return Err(self.reject_value(column, reason));
                    }
                }
            }
            (Some(value), _) | (_, Some(value)) => value,
        };
        check_range(column, value, range).map_err(|message| self.build_error(message))?;
        Ok(Some(value))
    }

    pub fn get_site_id(&self, column: &str) -> Result<NodeId, FileError> {
        let id = self.get_number(column, 0.0..=nexbridge_types::node_id::MAX_SITE_ID.into())?;
        if id.fract() != 0.0 {
            return Err(self.reject_value(column, "is not an integer"));
        }
        Ok(NodeId(id as u32))
    }
}

/// Converts each row of the file at `path`, whose header must name every `required` column.
pub fn read_table<T>(
    path: &Path,
    required: &[&str],
    max_row_count: usize,
    mut convert_row: impl FnMut(&Row) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    let text = read_text(path)?;
    let table = Table::find_header(path, &text, required)?;
    for name in required {
        if table
            .column_names
            .iter()
            .filter(|column| column == name)
            .count()
            > 1
        {
            let message = format!("the header names the column {name} twice");
            return Err(FileError::new(path, message).at_line(table.header_line));
        }
    }
    let mut values = Vec::new();
    for record in parse_records(table.body, table.separator) {
        if record.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        // The position of a record precedes the empty lines that the parser skipped.
        let position = record.position().expect("the reader sets the position");
        let remainder = table.body[position.byte() as usize..].bytes();
        let skipped_line_count = remainder.take_while(|byte| *byte == b'\n').count() as u64;
        let row = Row {
            table: &table,
            line: table.header_line + position.line() + skipped_line_count,
            record,
        };
        let column_count = table.column_names.len();
        if row
            .record
            .iter()
            .skip(column_count)
            .any(|cell| !cell.trim().is_empty())
        {
            return Err(row.build_error(format!(
                "the row has {} values but the header has {column_count} columns; quote any value \
                 that contains the separator `{}`",
                row.record.len(),
                char::from(table.separator)
            )));
        }
        if values.is_empty() && row.is_unit_row() {
            continue;
        }
        if values.len() == max_row_count {
            return Err(row.build_error(format!(
                "the file exceeds the limit of {max_row_count} rows"
            )));
        }
        values.push(convert_row(&row)?);
    }
    Ok(values)
}

/// Writes `header` and then one line per element of `rows`.
pub fn write_table<const N: usize>(
    path: &Path,
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<(), FileError> {
    let mut writer = csv::Writer::from_path(path).with_path(path)?;
    for row in std::iter::once(header.map(String::from)).chain(rows) {
        writer.write_record(row).with_path(path)?;
    }
    writer.flush().with_path(path)
}

/// Formats with at most 6 decimals and no trailing zeros.
pub fn format_number(value: f64) -> String {
    ((value * 1e6).round() / 1e6 + 0.0).to_string()
}
