//! One host's traces as a compact file: gzipped JSON with delta-coded integer series.

use super::clock_sync::ClockEstimate;
use super::load::LoadSeries;
use super::series::Series;
use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use nexbridge_scenario::traces::{BatteryRow, LedgerRows, PowerRow, ResourceRow};
use nexbridge_scenario::{Scenario, Site};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

pub const PART_SUFFIX: &str = ".part.json.gz";
pub const POWER_SAMPLES_PER_S: f64 = 100.0;
/// Power is rounded to this fraction of the host's discharge rating, a hundredth of P1's floor.
const POWER_RESOLUTION: f64 = 1e-6;

/// The columns `time_s`, `power_w`, `soc_percent` and `net_energy_wh` of each site.
#[derive(Serialize, Deserialize)]
pub struct BatterySeries(BTreeMap<NodeId, [Series; 4]>);

impl BatterySeries {
    pub fn encode(rows: &[BatteryRow]) -> Self {
        let mut rows_by_site = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            rows_by_site.entry(row.site_id).or_default().push(row);
        }
        let sites = rows_by_site.into_iter().map(|(site_id, rows)| {
            let columns = [
                Series::encode(1e-3, rows.iter().map(|row| row.time_s)),
                Series::encode(1.0, rows.iter().map(|row| row.power_w)),
                Series::encode(1e-4, rows.iter().map(|row| row.soc_percent)),
                Series::encode(0.1, rows.iter().map(|row| row.net_energy_wh)),
            ];
            (site_id, columns)
        });
        Self(sites.collect())
    }

    pub fn decode(&self) -> impl Iterator<Item = BatteryRow> {
        self.0.iter().flat_map(|(&site_id, columns)| {
            let [mut time, mut power, mut charge, mut energy] =
                columns.each_ref().map(Series::decode);
            std::iter::from_fn(move || {
                Some(BatteryRow {
                    time_s: time.next()?,
                    site_id,
                    power_w: power.next()?,
                    soc_percent: charge.next()?,
                    net_energy_wh: energy.next()?,
                })
            })
        })
    }
}

pub fn count_power_samples(scenario: &Scenario) -> usize {
    (scenario.settings.duration_s * POWER_SAMPLES_PER_S + 1e-6) as usize + 1
}

/// Returns `sample_count` samples from time 0. Power is 0 where `rows` has none.
pub fn encode_power(rows: &[PowerRow], sites: &[Site], sample_count: usize) -> Series {
    let mut samples = vec![0.0; sample_count];
    for row in rows {
        if let Some(sample) = samples.get_mut((row.time_s * POWER_SAMPLES_PER_S).round() as usize) {
            *sample = row.total_power_w;
        }
    }
    let rating_w: i64 = sites
        .iter()
        .map(|site| site.nameplate.max_discharge.0)
        .sum();
    Series::encode(
        (rating_w as f64 * POWER_RESOLUTION).floor().max(1.0),
        samples,
    )
}

#[derive(Serialize, Deserialize)]
pub struct Part {
    pub run_id: u64,
    pub host_index: usize,
    pub host_count: usize,
    pub node_ids: Vec<NodeId>,
    pub clock_estimate: ClockEstimate,
    /// The start and end of each period in which the host was down.
    pub outages: Vec<(f64, f64)>,
    /// The same for each recorded stall.
    #[serde(default)]
    pub stalls: Vec<(f64, f64)>,
    pub power: Series,
    pub load: LoadSeries,
    pub batteries: BatterySeries,
    pub ledgers: LedgerRows,
    pub resources: Vec<ResourceRow>,
    pub limit_violation_count: u64,
}

impl Part {
    pub fn get_path(directory: &Path, host_index: usize) -> PathBuf {
        directory.join(format!("host-{host_index}{PART_SUFFIX}"))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
        encoder.write_all(&serde_json::to_vec(self)?)?;
        (fs::write(path, encoder.finish()?))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        (File::open(path).map_err(serde_json::Error::io))
            .and_then(|file| serde_json::from_reader(BufReader::new(GzDecoder::new(file))))
            .with_context(|| format!("cannot read {}", path.display()))
    }
}
