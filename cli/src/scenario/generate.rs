//! `nexbridge scenario generate`.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use nexbridge_fleet::topology::mesh::MeshKind;
use nexbridge_scenario::{
    FaultPreset, FaultTiming, GeneratorOptions, InverterPopulation, Scenario, SetpointPattern,
    Settings, TimerPopulation, generate_scenario,
};
use nexbridge_types::manifest::Finish;
use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;
use strum::VariantNames;

/// A shorter run settles every 30 s, so that it contains a settlement.
const MIN_DURATION_FOR_DEFAULT_INTERVAL_S: f64 = 330.0;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Pattern {
    /// Uniform between the negative and the positive peak
    Random,
    /// Alternate between the positive and the negative peak
    Reversal,
    /// Hold the peak
    Constant,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory to write
    directory: PathBuf,
    /// Number of sites
    #[arg(long, value_name = "N", default_value_t = GeneratorOptions::default().site_count)]
    sites: usize,
    /// Equal seeds and options give equal files
    #[arg(long, default_value_t = GeneratorOptions::default().seed)]
    seed: u64,
    /// Length of the run
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::default().duration_s)]
    duration: f64,
    /// [default: 300, or 30 in a run of less than 330 s]
    #[arg(long, value_name = "SECONDS")]
    settlement_interval: Option<u32>,
    /// Replace the scenario that the directory already holds
    #[arg(long)]
    force: bool,

    /// Shape of the setpoint stream
    #[arg(long, default_value = "random", help_heading = "Setpoints")]
    pattern: Pattern,
    /// Time between setpoints
    #[arg(long, value_name = "SECONDS", default_value_t = GeneratorOptions::default().setpoint_spacing_s, help_heading = "Setpoints")]
    spacing: f64,
    /// Scale of the pattern or the signal [default: 0.045 per site, which is 180 at 4,000 sites]
    #[arg(
        long,
        value_name = "MW",
        allow_negative_numbers = true,
        help_heading = "Setpoints"
    )]
    peak_mw: Option<f64>,
    /// Follow the rows `time_s,signal` of a file, with values from -1 to 1
    #[arg(long, value_name = "FILE", conflicts_with_all = ["pattern", "spacing"], help_heading = "Setpoints")]
    signal: Option<PathBuf>,
    /// The time in the signal file that becomes time 0
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 0.0,
        requires = "signal",
        help_heading = "Setpoints"
    )]
    signal_start: f64,

    /// Draw initial charge levels from this range [default: within 3 points of 50]
    #[arg(long, num_args = 2, value_names = ["MIN_PERCENT", "MAX_PERCENT"], action = clap::ArgAction::Set, help_heading = "Fleet")]
    initial_soc: Option<Vec<f64>>,
    /// Draw batteries from the rows `capacity_kwh,max_charge_kw,max_discharge_kw` of a file
    #[arg(long, value_name = "FILE", help_heading = "Fleet")]
    batteries: Option<PathBuf>,
    /// Draw capacities from 0.35 to 400 MWh, so that a few sites hold much of the fleet
    #[arg(long, conflicts_with = "batteries", help_heading = "Fleet")]
    uneven_sites: bool,
    /// Ideal inverters, a mix of imperfect ones, or one imperfect model of a class at every site
    #[arg(long, value_name = "POPULATION", default_value_t, value_parser = build_name_parser::<InverterPopulation>(), help_heading = "Fleet")]
    inverters: InverterPopulation,
    /// The inverters' reversion timers: exact, up to 1 s early, up to 2 s late, or a mix of the last two
    /// [default: exact with ideal inverters, otherwise mixed]
    #[arg(long, value_name = "POPULATION", value_parser = build_name_parser::<TimerPopulation>(), help_heading = "Fleet")]
    timers: Option<TimerPopulation>,
    /// Kind of mesh
    #[arg(long, default_value_t, value_parser = build_name_parser::<MeshKind>(), help_heading = "Fleet")]
    mesh: MeshKind,
    /// Take the sites and links from the rows `site_a,site_b` of a file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["mesh", "sites"], help_heading = "Fleet")]
    links: Option<PathBuf>,
    /// Take the summed offer curves from ratio consensus
    #[arg(long, help_heading = "Fleet")]
    diffuse: bool,
    /// Period of the dispatch epochs; a shorter one recovers sooner and costs more CPU and traffic
    #[arg(long, value_name = "MILLISECONDS", default_value_t = Settings::default().epoch_period_ms, help_heading = "Fleet")]
    epoch_period: u32,

    /// Presets that occur in turn from 12 s until the end of the run
    #[arg(long, value_name = "PRESET", value_delimiter = ',', value_parser = build_name_parser::<FaultPreset>(), help_heading = "Faults")]
    faults: Vec<FaultPreset>,
    /// Time between presets
    #[arg(long, value_name = "SECONDS", default_value_t = GeneratorOptions::default().fault_period_s, help_heading = "Faults")]
    fault_period: f64,
    /// Length of each preset [default: two thirds of the period]
    #[arg(long, value_name = "SECONDS", help_heading = "Faults")]
    fault_duration: Option<f64>,
    /// Start each preset in the first second of its period, at a random phase, or around the next setpoint or settlement
    #[arg(long, value_name = "TIMING", default_value_t, value_parser = build_name_parser::<FaultTiming>(), help_heading = "Faults")]
    fault_timing: FaultTiming,
    /// Kill one random site for 5 s with this period
    #[arg(long, value_name = "SECONDS", help_heading = "Faults")]
    crash_period: Option<f64>,
    /// Datagram loss in each direction
    #[arg(long, value_name = "PERCENT", default_value_t = Settings::default().loss_percent, help_heading = "Faults")]
    loss: f64,
    /// Round trips of 200 ms with 100 ms of jitter, and 5% loss
    #[arg(long, conflicts_with = "loss", help_heading = "Faults")]
    mobile_links: bool,
    /// Length of loss bursts; with 0, losses are independent
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 0.0,
        help_heading = "Faults"
    )]
    loss_burst: f64,
}

pub(super) fn build_name_parser<T>() -> impl TypedValueParser<Value = T>
where
    T: VariantNames + FromStr<Err = strum::ParseError> + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(T::VARIANTS).try_map(|name| name.parse::<T>())
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let directory = &arguments.directory;
    let mut defaults = match arguments.duration < MIN_DURATION_FOR_DEFAULT_INTERVAL_S {
        true => GeneratorOptions::default().settings,
        false => Settings::default(),
    };
    defaults.loss_percent = arguments.loss;
    if arguments.mobile_links {
        defaults = defaults.with_mobile_links();
    }
    let scenario = generate_scenario(&GeneratorOptions {
        site_count: arguments.sites,
        seed: arguments.seed,
        settings: Settings {
            duration_s: arguments.duration,
            loss_burst_s: arguments.loss_burst,
            settlement_interval_s: arguments
                .settlement_interval
                .unwrap_or(defaults.settlement_interval_s),
            epoch_period_ms: arguments.epoch_period,
            finish: if arguments.diffuse {
                Finish::Diffuse
            } else {
                Finish::Gather
            },
            ..defaults
        },
        pattern: match (arguments.signal, arguments.pattern) {
            (Some(path), _) => SetpointPattern::Signal {
                path,
                start_s: arguments.signal_start,
            },
            (None, Pattern::Random) => SetpointPattern::Random,
            (None, Pattern::Reversal) => SetpointPattern::Reversal,
            (None, Pattern::Constant) => SetpointPattern::Constant,
        },
        setpoint_spacing_s: arguments.spacing,
        peak_mw: arguments.peak_mw,
        initial_soc_percent: arguments.initial_soc.map(|bounds| bounds[0]..=bounds[1]),
        batteries_path: arguments.batteries,
        has_uneven_sites: arguments.uneven_sites,
        inverters: arguments.inverters,
        timers: (arguments.timers).unwrap_or(TimerPopulation::from_inverters(arguments.inverters)),
        mesh: arguments.mesh,
        links_path: arguments.links,
        fault_presets: arguments.faults,
        fault_period_s: arguments.fault_period,
        fault_duration_s: arguments.fault_duration,
        fault_timing: arguments.fault_timing,
        crash_period_s: arguments.crash_period,
    })?;
    // Repeating a command is harmless, but a file with other content may hold manual edits.
    let has_files = Scenario::FILE_NAMES
        .iter()
        .any(|name| directory.join(name).exists());
    anyhow::ensure!(
        arguments.force
            || !has_files
            || Scenario::load(directory).is_ok_and(|existing| existing == scenario),
        "{} already holds different scenario files; pass --force to replace them",
        directory.display()
    );
    scenario.save(directory)?;
    println!(
        "Wrote {}: {} sites, {} links, {} setpoints and {} faults in {} s",
        directory.display(),
        scenario.sites.len(),
        scenario.links.len(),
        scenario.setpoints.len(),
        scenario.faults.len(),
        scenario.settings.duration_s
    );
    Ok(ExitCode::SUCCESS)
}
