//! Readers and writers of the files of an output directory.

use super::{GrossPowerRow, LedgerRows, PowerRow, StatusRow, TraceRow, Traces};
use crate::{
    Scenario, read_faults, read_limits, read_zone_limits, write_faults, write_limits,
    write_zone_limits,
};
use nexbridge_tables::error::{FileError, WithPath};
use nexbridge_tables::input;
use nexbridge_tables::table::{read_table, write_table};
use nexbridge_types::NodeId;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

const GATEWAY_LINK_COLUMNS: [&str; 2] = ["gateway_id", "site_id"];

/// Streams rows to `R::FILE_NAME` in a directory.
pub struct TraceWriter<R> {
    path: PathBuf,
    writer: csv::Writer<File>,
    row_type: PhantomData<R>,
}

impl<R: TraceRow> TraceWriter<R> {
    pub fn create(directory: &Path) -> Result<Self, FileError> {
        let path = directory.join(R::FILE_NAME);
        let mut writer = csv::WriterBuilder::new()
            .has_headers(false)
            .from_path(&path)
            .with_path(&path)?;
        writer.write_record(R::HEADER.split(',')).with_path(&path)?;
        Ok(Self {
            path,
            writer,
            row_type: PhantomData,
        })
    }

    pub fn write_row(&mut self, row: &R) -> Result<(), FileError> {
        self.writer.serialize(row).with_path(&self.path)
    }

    pub fn flush(&mut self) -> Result<(), FileError> {
        self.writer.flush().with_path(&self.path)
    }
}

pub fn write_rows<R: TraceRow>(directory: &Path, rows: &[R]) -> Result<(), FileError> {
    let mut writer = TraceWriter::create(directory)?;
    rows.iter().try_for_each(|row| writer.write_row(row))?;
    writer.flush()
}

/// Reads `R::FILE_NAME` in `directory`. An absent file has no rows.
pub fn read_rows<R: TraceRow>(directory: &Path) -> Result<Vec<R>, FileError> {
    read_optional(&directory.join(R::FILE_NAME), |path| {
        let mut reader = csv::Reader::from_path(path).with_path(path)?;
        let names = reader.headers().with_path(path)?.clone();
        let names = Some(&names).filter(|_| !R::IS_NESTED);
        let rows = reader.records().map(|record| record?.deserialize(names));
        rows.collect::<Result<_, _>>().with_path(path)
    })
}

fn read_optional<T: Default>(
    path: &Path,
    read_file: impl FnOnce(&Path) -> Result<T, FileError>,
) -> Result<T, FileError> {
    if path.exists() {
        read_file(path)
    } else {
        Ok(T::default())
    }
}

pub fn write_gateway_links(path: &Path, links: &[(NodeId, NodeId)]) -> Result<(), FileError> {
    let rows = links
        .iter()
        .map(|(gateway, site)| [gateway.to_string(), site.to_string()]);
    write_table(path, GATEWAY_LINK_COLUMNS, rows)
}

fn read_gateway_links(path: &Path) -> Result<Vec<(NodeId, NodeId)>, FileError> {
    read_table(path, &GATEWAY_LINK_COLUMNS, input::MAX_ROW_COUNT, |row| {
        let gateway = row
            .get_text("gateway_id")
            .parse()
            .ok()
            .filter(|id: &NodeId| id.is_gateway());
        let gateway =
            gateway.ok_or_else(|| row.reject_value("gateway_id", "is not a gateway such as g0"))?;
        Ok((gateway, row.get_site_id("site_id")?))
    })
}

pub fn write_status(path: &Path, rows: &[StatusRow]) -> Result<(), FileError> {
    let mut writer = BufWriter::new(File::create(path).with_path(path)?);
    for row in rows {
        serde_json::to_writer(&mut writer, row).with_path(path)?;
        writeln!(writer).with_path(path)?;
    }
    writer.flush().with_path(path)
}

fn read_status(path: &Path) -> Result<Vec<StatusRow>, FileError> {
    let lines = BufReader::new(File::open(path).with_path(path)?).lines();
    let rows = lines.zip(1..).map(|(line, number)| {
        serde_json::from_str(&line.with_path(path)?)
            .with_path(path)
            .map_err(|error| error.at_line(number))
    });
    rows.collect()
}

impl Traces {
    /// Reads an output directory. Absent files leave their lists empty.
    pub fn load(directory: &Path, scenario: &Scenario) -> Result<Self, FileError> {
        fs::read_dir(directory).with_path(directory)?;
        let read_fault_file = |name| {
            read_optional(&directory.join(name), |path| {
                read_faults(path, &scenario.sites, scenario.settings.gateway_count)
            })
        };
        let mut traces = Self {
            power: read_rows(directory)?,
            batteries: read_rows(directory)?,
            setpoints: read_optional(&directory.join("setpoints.csv"), input::read_setpoints)?,
            limits: read_optional(&directory.join("limits.csv"), read_limits)?,
            zone_limits: read_optional(&directory.join("zone_limits.csv"), |path| {
                read_zone_limits(path, &scenario.zoning.zones)
            })?,
            zone_power: read_rows(directory)?,
            zone_deliveries: read_rows(directory)?,
            faults: read_fault_file("faults.csv")?,
            stalls: read_fault_file("stalls.csv")?,
            core_stalls: read_fault_file("core_stalls.csv")?,
            gateway_links: read_optional(&directory.join("gateway_links.csv"), read_gateway_links)?,
            status: read_optional(&directory.join("status.jsonl"), read_status)?,
            ledgers: LedgerRows {
                records: read_rows(directory)?,
                statements: read_rows(directory)?,
                adjustments: read_rows(directory)?,
                headers: read_rows(directory)?,
                saves: read_rows(directory)?,
            },
            recovery: read_rows(directory)?,
            exclusions: read_rows(directory)?,
            offsets: read_rows(directory)?,
            openings: read_rows(directory)?,
            resources: read_rows(directory)?,
            figures: read_optional(&directory.join("run.json"), |path| {
                serde_json::from_slice(&fs::read(path).with_path(path)?).with_path(path)
            })?,
        };
        for (row, gross) in (traces.power.iter_mut()).zip(read_rows::<GrossPowerRow>(directory)?) {
            row.gross_power_w = (gross.time_s == row.time_s).then_some(gross.gross_power_w);
        }
        traces
            .power
            .sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        traces
            .batteries
            .sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        traces
            .status
            .sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        Ok(traces)
    }

    /// Creates `directory` and writes every file except the report.
    pub fn save(&self, directory: &Path) -> Result<(), FileError> {
        fs::create_dir_all(directory).with_path(directory)?;
        write_rows(directory, &self.power)?;
        let gross_rows = self.power.iter().filter_map(PowerRow::to_gross_row);
        write_rows(directory, &Vec::from_iter(gross_rows))?;
        write_rows(directory, &self.batteries)?;
        self.save_without_battery_traces(directory)
    }

    /// Writes every file except `power.csv`, `gross_power.csv`, `batteries.csv` and the report.
    pub fn save_without_battery_traces(&self, directory: &Path) -> Result<(), FileError> {
        input::write_setpoints(&directory.join("setpoints.csv"), &self.setpoints)?;
        write_limits(&directory.join("limits.csv"), &self.limits)?;
        write_zone_limits(&directory.join("zone_limits.csv"), &self.zone_limits)?;
        write_rows(directory, &self.zone_power)?;
        write_rows(directory, &self.zone_deliveries)?;
        write_faults(&directory.join("faults.csv"), &self.faults)?;
        write_faults(&directory.join("stalls.csv"), &self.stalls)?;
        write_faults(&directory.join("core_stalls.csv"), &self.core_stalls)?;
        write_gateway_links(&directory.join("gateway_links.csv"), &self.gateway_links)?;
        write_status(&directory.join("status.jsonl"), &self.status)?;
        write_rows(directory, &self.ledgers.records)?;
        write_rows(directory, &self.ledgers.statements)?;
        write_rows(directory, &self.ledgers.adjustments)?;
        write_rows(directory, &self.ledgers.headers)?;
        write_rows(directory, &self.ledgers.saves)?;
        write_rows(directory, &self.recovery)?;
        write_rows(directory, &self.exclusions)?;
        write_rows(directory, &self.offsets)?;
        write_rows(directory, &self.openings)?;
        write_rows(directory, &self.resources)?;
        let path = directory.join("run.json");
        fs::write(
            &path,
            serde_json::to_vec_pretty(&self.figures).with_path(&path)?,
        )
        .with_path(&path)
    }
}
