//! The one reader of CSV input, which accepts files as spreadsheets save them.

use crate::error::{FileError, WithPath, check_range};
use nexbridge_types::NodeId;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::ops::{Range, RangeInclusive};
use std::path::Path;

const MAX_FILE_MIB: u64 = 256;
/// The header must be among this many lines at the start of the file.
const MAX_HEADER_LINE: usize = 20;
const SEPARATORS: [u8; 4] = *b",;\t|";
const CURRENCY_SYMBOLS: [char; 4] = ['$', '€', '£', '¥'];
const UNITS: [&str; 6] = ["s", "kw", "mw", "kwh", "mwh", "percent"];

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
    let name = name
        .replace('%', " percent ")
        .replace(['¢', '￠'], " cent ");
    let words = name.split(|character: char| !character.is_alphanumeric());
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    words.join("_").to_lowercase()
}

/// Returns each record with the range of `text` that it was read from.
fn parse_records(
    text: &str,
    separator: u8,
) -> impl Iterator<Item = (csv::StringRecord, Range<usize>)> {
    let mut records = csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
        .into_records();
    std::iter::from_fn(move || {
        let start = records.reader().position().byte() as usize;
        let record = (records.next()?).expect("a flexible reader accepts any UTF-8 text in memory");
        Some((record, start..records.reader().position().byte() as usize))
    })
}

/// Whether a cell spans several lines of `source` although no pair of quotation marks encloses it.
fn has_unclosed_quote(record: &csv::StringRecord, source: &str) -> bool {
    record.iter().any(|cell| {
        cell.trim_end().contains('\n')
            && !source.contains(&format!("\"{}\"", cell.replace('"', "\"\"")))
    })
}

/// The columns that a caller reads. The file's other columns have no effect.
#[derive(Clone, Copy)]
pub struct Columns<'a> {
    pub required: &'a [&'a str],
    pub optional: &'a [&'a str],
}

impl Columns<'_> {
    fn contains(&self, name: &str) -> bool {
        self.required.contains(&name) || self.optional.contains(&name)
    }
}

struct Table<'a> {
    path: &'a Path,
    /// The text above the header.
    title: &'a str,
    /// The text from the header on.
    text: &'a str,
    separator: u8,
    header_line: u64,
    columns: Columns<'a>,
    column_names: Vec<String>,
    /// The column index and the decimal mark of each unambiguous number in `columns`.
    decimal_marks: OnceCell<BTreeSet<(usize, char)>>,
}

impl<'a> Table<'a> {
    /// Selects the first line with the required columns and the most optional ones.
    fn find_header(path: &'a Path, text: &'a str, columns: Columns<'a>) -> Result<Self, FileError> {
        let mut candidates = Vec::new();
        let mut offset = 0;
        for (line, header_line) in text.split_inclusive('\n').take(MAX_HEADER_LINE).zip(1..) {
            let (title, text) = text.split_at(offset);
            offset += line.len();
            for separator in SEPARATORS {
                if let Some((header, _)) = parse_records(text, separator).next()
                    && line != "\n"
                {
                    candidates.push(Self {
                        path,
                        title,
                        text,
                        separator,
                        header_line,
                        columns,
                        column_names: header.iter().map(normalize_name).collect(),
                        decimal_marks: OnceCell::new(),
                    });
                    candidates.sort_by_key(|table| {
                        let [required_count, optional_count] = [columns.required, columns.optional]
                            .map(|names| table.list_missing(names).len());
                        // A title may have a required name. A line with an optional one too starts a table.
                        let is_table = optional_count < columns.optional.len();
                        (required_count, !is_table, table.header_line, optional_count)
                    });
                    candidates.truncate(1);
                }
            }
        }
        let missing = match candidates.pop() {
            Some(table) if table.list_missing(columns.required).is_empty() => return Ok(table),
            Some(table) => table.list_missing(columns.required),
            None => columns.required.to_vec(),
        };
        let message = format!(
            "no header with the columns `{}` in the first {MAX_HEADER_LINE} lines (missing: {})",
            columns.required.join(","),
            missing.join(", ")
        );
        Err(FileError::new(path, message))
    }

    fn list_missing(&self, names: &[&'a str]) -> Vec<&'a str> {
        let mut missing = names.to_vec();
        missing.retain(|name| !self.column_names.iter().any(|column| column == name));
        missing
    }

    fn check_unique_columns(&self) -> Result<(), FileError> {
        let mut names = BTreeSet::new();
        for name in &self.column_names {
            if self.columns.contains(name) && !names.insert(name) {
                let message = format!("the header names the column {name} twice");
                return Err(FileError::new(self.path, message).at_line(self.header_line));
            }
        }
        Ok(())
    }

    /// Returns the decimal mark on which the unambiguous numbers of `column` agree. If it has none,
    /// those of the other columns that the caller reads decide.
    fn get_decimal_mark(&self, column: &str) -> Option<char> {
        let marks = self.decimal_marks.get_or_init(|| {
            let mut marks = BTreeSet::new();
            for (record, _) in parse_records(self.text, self.separator).skip(1) {
                let cells = record.iter().zip(&self.column_names).enumerate();
                for (index, (cell, name)) in
                    cells.filter(|(_, (_, name))| self.columns.contains(name))
                {
                    let text = strip_unit(cell.trim(), name);
                    marks.extend(match (parse_number(text, '.'), parse_number(text, ',')) {
                        (Some(_), None) => Some((index, '.')),
                        (None, Some(_)) => Some((index, ',')),
                        _ => None,
                    });
                }
            }
            marks
        });
        let is_in_column = |index: usize| self.column_names[index] == column;
        let has_own_mark = marks.iter().any(|(index, _)| is_in_column(*index));
        let mut marks = (marks.iter())
            .filter(|(index, _)| !has_own_mark || is_in_column(*index))
            .map(|(_, mark)| *mark);
        let first = marks.next()?;
        marks.all(|mark| mark == first).then_some(first)
    }
}

/// Removes the currency from a unit such as `EUR/MWh` or `$/kWh`. A subunit such as `ct` stays.
fn strip_currency(unit: &str) -> &str {
    let is_code = |text: &str| iso_currency::Currency::from_code(text).is_some();
    match unit.split_once('/') {
        Some((currency, unit))
            if is_code(currency.trim())
                || currency.trim().strip_prefix(CURRENCY_SYMBOLS) == Some("") =>
        {
            unit.trim()
        }
        _ => unit.trim_matches(CURRENCY_SYMBOLS),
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
    let text = text.trim_start_matches(CURRENCY_SYMBOLS).trim_start();
    // Accounting formats put a negative number in parentheses.
    let negated = (text.strip_prefix(['-', '\u{2212}']))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    let (sign, magnitude) = match negated {
        Some(magnitude) => (-1.0, magnitude),
        None => (1.0, text.strip_prefix('+').unwrap_or(text)),
    };
    let magnitude = magnitude.trim_matches(CURRENCY_SYMBOLS).trim();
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

    /// Fails if a line above the header has a cell that satisfies `is_key` and another that is a number.
    pub fn check_title(&self, is_key: impl Fn(&str) -> bool) -> Result<(), FileError> {
        let table = self.table;
        let is_number = |cell: &str| {
            parse_number(cell, '.')
                .or(parse_number(cell, ','))
                .is_some()
        };
        let mut records =
            (SEPARATORS.into_iter()).flat_map(|separator| parse_records(table.title, separator));
        let has_data = records.any(|(record, _)| {
            let (keys, others): (Vec<_>, Vec<_>) =
                record.iter().map(str::trim).partition(|cell| is_key(cell));
            !keys.is_empty() && others.into_iter().any(is_number)
        });
        if has_data {
            let message = "rows of data are above this header; keep one table per file, with its header first";
            return Err(FileError::new(table.path, message).at_line(table.header_line));
        }
        Ok(())
    }

    /// The normalized names of all columns of the file.
    pub fn get_column_names(&self) -> &[String] {
        &self.table.column_names
    }

    /// Whether every cell that the caller reads is empty, a dash, or the unit of its column, as in
    /// `-,(kWh),%`, and no other cell is a number.
    fn is_unit_row(&self) -> bool {
        let mut cells = self.record.iter().zip(&self.table.column_names);
        cells.all(|(cell, column)| {
            let text = cell.trim().trim_matches(['(', ')', '[', ']']);
            if !self.table.columns.contains(column) {
                return !text.starts_with(|character: char| character.is_ascii_digit());
            }
            matches!(strip_unit(strip_currency(text), column), "" | "-")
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
                match self.table.get_decimal_mark(column) {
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

/// Whether the file at `path` has a header that names every required column.
pub fn has_header(path: &Path, columns: Columns) -> Result<bool, FileError> {
    Ok(Table::find_header(path, &read_text(path)?, columns).is_ok())
}

/// Converts each row of the file at `path`, whose header must name every `required` column.
pub fn read_table<T>(
    path: &Path,
    required: &[&str],
    max_row_count: usize,
    convert_row: impl FnMut(&Row) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    let optional = &[];
    read_columns(
        path,
        Columns { required, optional },
        max_row_count,
        convert_row,
    )
}

/// Like [`read_table`], for a caller that also reads optional columns.
pub fn read_columns<T>(
    path: &Path,
    columns: Columns,
    max_row_count: usize,
    mut convert_row: impl FnMut(&Row) -> Result<T, FileError>,
) -> Result<Vec<T>, FileError> {
    let text = read_text(path)?;
    let table = Table::find_header(path, &text, columns)?;
    table.check_unique_columns()?;
    let mut values = Vec::new();
    for (record, range) in parse_records(table.text, table.separator) {
        let is_header = range.start == 0;
        let source = &table.text[range];
        if record.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        // The position of a record precedes the empty lines that the parser skipped.
        let position = record.position().expect("the reader sets the position");
        let skipped_line_count = source.bytes().take_while(|byte| *byte == b'\n').count() as u64;
        let row = Row {
            table: &table,
            line: table.header_line + position.line() - 1 + skipped_line_count,
            record,
        };
        if has_unclosed_quote(&row.record, source) {
            return Err(row.build_error(
                "a quotation mark is not closed, so the following lines would be part of its value",
            ));
        }
        if is_header {
            continue;
        }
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
