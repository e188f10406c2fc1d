//! Generates scenarios. The defaults are the reference conditions.

mod faults;
mod inverters;
mod presets;
mod workloads;

pub use faults::FaultTiming;
pub use inverters::{InverterPopulation, TimerPopulation, assign_timers, generate_inverters};
pub use presets::FaultPreset;
pub use workloads::Workload;

use crate::check::BAND_POINTS;
use crate::{FileError, MAX_SITE_COUNT, Scenario, SetpointRow, Settings, Site, read_links};
use nexbridge_fleet::topology::mesh::{MeshKind, generate_mesh};
use nexbridge_tables::error::check_range;
use nexbridge_tables::input::MAX_TIME_S;
use nexbridge_tables::input::{MAX_ROW_COUNT, parse_nameplate, read_time_series};
use nexbridge_tables::table::read_table;
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::{Energy, Nameplate, NodeId, Power};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// 180 MW at 4,000 sites.
const PEAK_W_PER_SITE: f64 = 45_000.0;
/// By default, every battery starts at most this long from the band at its power limit.
const DEFAULT_IMBALANCE_S: f64 = 36.0;
/// The Pareto distribution of uneven capacities. Its mean is near the reference one, and the largest
/// of 1,000 sites has about a tenth of the fleet's capacity.
const UNEVEN_CAPACITY_KWH: RangeInclusive<f64> = 350.0..=400_000.0;
const UNEVEN_TAIL_INDEX: f64 = 1.1;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum SetpointPattern {
    /// Uniform between the negative and the positive peak.
    #[default]
    Random,
    /// Alternates between the positive and the negative peak.
    Reversal,
    /// The peak, for the whole run.
    Constant,
    /// The rows `time_s,signal` of a file from `start_s` on, multiplied by the peak.
    Signal { path: PathBuf, start_s: f64 },
}

#[derive(Clone, Debug)]
pub struct GeneratorOptions {
    pub site_count: usize,
    pub seed: u64,
    pub settings: Settings,
    pub pattern: SetpointPattern,
    /// A signal file has its own spacing.
    pub setpoint_spacing_s: f64,
    /// By default 45 kW per site.
    pub peak_mw: Option<f64>,
    /// By default the fleet starts so near balance that the 60 s deadline of P2 applies.
    pub initial_soc_percent: Option<RangeInclusive<f64>>,
    /// Rows `capacity_kwh,max_charge_kw,max_discharge_kw` to draw from. By default, batteries have
    /// 0.5 to 4 MWh and 0.25C to 1C.
    pub batteries_path: Option<PathBuf>,
    /// Without `batteries_path`, draws capacities of 0.35 to 400 MWh with a heavy tail.
    pub has_uneven_sites: bool,
    pub inverters: InverterPopulation,
    pub timers: TimerPopulation,
    pub mesh: MeshKind,
    /// Replaces `mesh` and `site_count`: the fleet consists of the sites that the file names.
    pub links_path: Option<PathBuf>,
    /// The presets occur in turn until the end of the run.
    pub fault_presets: Vec<FaultPreset>,
    pub fault_period_s: f64,
    /// By default two thirds of `fault_period_s`.
    pub fault_duration_s: Option<f64>,
    pub fault_timing: FaultTiming,
    /// One random site is killed with this period, and restarts 5 s later.
    pub crash_period_s: Option<f64>,
}

impl Default for GeneratorOptions {
    fn default() -> Self {
        Self {
            site_count: 4000,
            seed: 1,
            settings: Settings {
                settlement_interval_s: 30,
                ..Settings::default()
            },
            pattern: SetpointPattern::default(),
            setpoint_spacing_s: 10.0,
            peak_mw: None,
            initial_soc_percent: None,
            batteries_path: None,
            has_uneven_sites: false,
            inverters: InverterPopulation::default(),
            timers: TimerPopulation::default(),
            mesh: MeshKind::default(),
            links_path: None,
            fault_presets: Vec::new(),
            fault_period_s: 30.0,
            fault_duration_s: None,
            fault_timing: FaultTiming::default(),
            crash_period_s: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum GenerateError {
    #[error("{0}")]
    InvalidOption(String),
    #[error(transparent)]
    File(#[from] FileError),
}

impl GeneratorOptions {
    fn validate(&self) -> Result<(), GenerateError> {
        self.settings
            .validate()
            .map_err(|(_, message)| GenerateError::InvalidOption(message))?;
        let min_period_s = (self.settings.duration_s / 1e6).max(0.1);
        let max_peak_mw = MAX_SETPOINT_POWER.0 as f64 / 1e6;
        let (lowest, highest) = self
            .initial_soc_percent
            .clone()
            .map_or((50.0, 50.0), RangeInclusive::into_inner);
        let limits = [
            (
                "the site count",
                self.site_count as f64,
                1.0,
                MAX_SITE_COUNT as f64,
            ),
            (
                "the setpoint spacing",
                self.setpoint_spacing_s,
                min_period_s,
                MAX_TIME_S,
            ),
            (
                "the peak power",
                self.peak_mw.unwrap_or(0.0),
                -max_peak_mw,
                max_peak_mw,
            ),
            ("the lowest initial charge", lowest, 0.0, 100.0),
            ("the highest initial charge", highest, lowest, 100.0),
            (
                "the fault period",
                self.fault_period_s,
                min_period_s.max(2.0),
                MAX_TIME_S,
            ),
            (
                "the fault duration",
                self.fault_duration_s.unwrap_or(self.fault_period_s),
                0.01,
                self.fault_period_s,
            ),
            (
                "the crash period",
                self.crash_period_s.unwrap_or(MAX_TIME_S),
                min_period_s,
                MAX_TIME_S,
            ),
        ];
        for (name, value, minimum, maximum) in limits {
            check_range(name, value, minimum..=maximum).map_err(GenerateError::InvalidOption)?;
        }
        Ok(())
    }

    /// Each part of a scenario has its own stream, so that an option changes only its own part.
    fn create_rng(&self, stream: u64) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(stream);
        rng
    }
}

/// Equal options give equal scenarios.
pub fn generate_scenario(options: &GeneratorOptions) -> Result<Scenario, GenerateError> {
    options.validate()?;
    let (ids, links) = match &options.links_path {
        Some(path) => {
            let links = read_links(path, None)?;
            let mut ids: Vec<_> = links.iter().flat_map(|&(a, b)| [a, b]).collect();
            ids.sort_unstable();
            ids.dedup();
            check_range(
                "the site count",
                ids.len() as f64,
                2.0..=MAX_SITE_COUNT as f64,
            )
            .map_err(|message| FileError::new(path, message))?;
            (ids, links)
        }
        None => {
            let ids: Vec<_> = (0..options.site_count as u32).map(NodeId).collect();
            let links = generate_mesh(options.mesh, &ids, options.seed);
            (ids, links)
        }
    };
    let mut inverters =
        generate_inverters(options.inverters, ids.len(), &mut options.create_rng(4));
    assign_timers(
        options.timers,
        &mut inverters,
        ids.len(),
        &mut options.create_rng(5),
    );
    let setpoints = generate_setpoints(options, ids.len(), &mut options.create_rng(2))?;
    Ok(Scenario {
        schedule: Vec::new(),
        limits: Vec::new(),
        relinks: Vec::new(),
        zoning: Default::default(),
        zone_limits: Vec::new(),
        prices: Vec::new(),
        sites: generate_sites(options, &ids, &mut options.create_rng(1))?,
        inverters,
        links,
        faults: faults::generate_faults(options, &ids, &setpoints, &mut options.create_rng(3))?,
        setpoints,
        settings: options.settings.clone(),
    })
}

fn read_nameplates(path: &Path) -> Result<Vec<Nameplate>, FileError> {
    let columns = ["capacity_kwh", "max_charge_kw", "max_discharge_kw"];
    let nameplates = read_table(path, &columns, MAX_ROW_COUNT, parse_nameplate)?;
    if nameplates.is_empty() {
        return Err(FileError::new(path, "the file lists no batteries"));
    }
    Ok(nameplates)
}

fn generate_nameplate(is_uneven: bool, rng: &mut impl Rng) -> Nameplate {
    let capacity_kwh: i64 = if is_uneven {
        let factor = rng.random::<f64>().powf(-1.0 / UNEVEN_TAIL_INDEX);
        (UNEVEN_CAPACITY_KWH.start() * factor).min(*UNEVEN_CAPACITY_KWH.end()) as i64
    } else {
        rng.random_range(500..=4000)
    };
    let limit = Power(rng.random_range((capacity_kwh + 3) / 4..=capacity_kwh) * 1000);
    Nameplate {
        capacity: Energy(capacity_kwh * 1000),
        max_charge: limit,
        max_discharge: limit,
    }
}

fn generate_sites(
    options: &GeneratorOptions,
    ids: &[NodeId],
    rng: &mut impl Rng,
) -> Result<Vec<Site>, FileError> {
    let nameplates = options
        .batteries_path
        .as_deref()
        .map(read_nameplates)
        .transpose()?
        .unwrap_or_default();
    let sites = ids.iter().map(|&id| Site {
        id,
        nameplate: nameplates
            .choose(rng)
            .copied()
            .unwrap_or_else(|| generate_nameplate(options.has_uneven_sites, rng)),
        initial_soc_percent: 50.0,
        round_trip_efficiency_percent: f64::from(rng.random_range(860..=940)) / 10.0,
    });
    let mut sites: Vec<_> = sites.collect();
    let levels = match &options.initial_soc_percent {
        Some(range) => sites
            .iter()
            .map(|_| rng.random_range(range.clone()))
            .collect(),
        None => generate_near_balanced_levels(&sites, rng),
    };
    for (site, level) in sites.iter_mut().zip(levels) {
        site.initial_soc_percent = (level * 100.0).round() / 100.0;
    }
    Ok(sites)
}

/// Levels with a weighted mean of 50%, from which every battery reaches the band in 36 s.
fn generate_near_balanced_levels(sites: &[Site], rng: &mut impl Rng) -> Vec<f64> {
    let mut deviations = Vec::new();
    // Stored energy above and below the mean.
    let mut sums = [0.0, 0.0];
    for Site { nameplate, .. } in sites {
        let capacity_wh = nameplate.capacity.0 as f64;
        let points_per_s =
            nameplate.max_charge.min(nameplate.max_discharge).0 as f64 / capacity_wh / 36.0;
        let max_points = (BAND_POINTS + DEFAULT_IMBALANCE_S * points_per_s).min(10.0);
        // The exponent favors the extremes, so that small fleets start outside the band too.
        let magnitude = max_points * rng.random::<f64>().powf(0.25);
        let side = usize::from(sums[0] > sums[1]);
        sums[side] += magnitude * capacity_wh;
        deviations.push((side, magnitude));
    }
    let levels = deviations.into_iter().map(|(side, magnitude)| {
        50.0 + [1.0, -1.0][side] * magnitude * sums[0].min(sums[1]) / sums[side]
    });
    levels.collect()
}

fn generate_setpoints(
    options: &GeneratorOptions,
    site_count: usize,
    rng: &mut impl Rng,
) -> Result<Vec<SetpointRow>, FileError> {
    let duration_s = options.settings.duration_s;
    let times = (0..)
        .map(|index| f64::from(index) * options.setpoint_spacing_s)
        .take_while(|time_s| *time_s < duration_s);
    let signal: Vec<(f64, f64)> = match &options.pattern {
        SetpointPattern::Random => times
            .map(|time_s| (time_s, rng.random_range(-1.0..=1.0)))
            .collect(),
        SetpointPattern::Reversal => times.zip([1.0, -1.0].into_iter().cycle()).collect(),
        SetpointPattern::Constant => vec![(0.0, 1.0)],
        SetpointPattern::Signal { path, start_s } => {
            let series = read_time_series(path, "signal", 1.0)?;
            let (first, last) = series
                .first()
                .zip(series.last())
                .ok_or_else(|| FileError::new(path, "the file has no rows"))?;
            check_range("the start offset", *start_s, first.0..=last.0)
                .map_err(|message| FileError::new(path, message))?;
            let first_index = series.partition_point(|(time_s, _)| time_s <= start_s) - 1;
            let shifted = series[first_index..]
                .iter()
                .map(|(time_s, value)| ((time_s - start_s).max(0.0), *value));
            shifted
                .take_while(|(time_s, _)| *time_s < duration_s)
                .collect()
        }
    };
    let peak_w = options
        .peak_mw
        .map_or(PEAK_W_PER_SITE * site_count as f64, |peak_mw| peak_mw * 1e6);
    let setpoints = signal.into_iter().map(|(time_s, value)| SetpointRow {
        // The resolution of the file, so that the saved scenario equals this one.
        time_s: (time_s * 1e6).round() / 1e6,
        power: Power((value * peak_w).round() as i64),
    });
    Ok(setpoints.collect())
}
