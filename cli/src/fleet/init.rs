//! `nexbridge fleet init`.

use nexbridge_fleet::enrollment::read_enrollments;
use nexbridge_fleet::init::{Installation, Ports, SimulatedFleet, create_enrolled_fleet};
use nexbridge_fleet::price::parse_price;
use nexbridge_fleet::{DEFAULT_GATEWAY_COUNT, FleetDirectory, FleetSettings};
use nexbridge_tables::zones::read_zoning;
use nexbridge_tables::{read_links, read_sites};
use nexbridge_types::FleetTime;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::DEFAULT_EPOCH_PERIOD_MS;
use std::net::IpAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::time::SystemTime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The fleet directory to create. Without --sites or --enrollments, its own sites.csv and
    /// optional links.csv and zones.csv are the input
    #[arg(env = "NEXBRIDGE_FLEET", default_value = "fleet")]
    directory: PathBuf,
    /// Generate all keys and simulate the batteries of this sites.csv
    #[arg(long, value_name = "FILE")]
    sites: Option<PathBuf>,
    /// Use the *.enrollment requests of sites and gateways in this directory, and no node's key
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["sites", "gateways", "hosts", "mesh_port", "http_port", "battery_port"])]
    enrollments: Option<PathBuf>,
    /// Links between sites; the default is a random mesh of degree 4 to 8
    #[arg(long, value_name = "FILE")]
    links: Option<PathBuf>,
    /// The zones that the column `zone` of the sites names
    #[arg(long, value_name = "FILE", conflicts_with = "enrollments")]
    zones: Option<PathBuf>,
    /// An operator's public key, instead of a generated operator.key; may be repeated
    #[arg(long, value_name = "HEX", value_parser = super::parse_public_key)]
    operator_key: Vec<SignerKey>,
    /// Number of gateways
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_GATEWAY_COUNT)]
    gateways: u8,
    /// Spread the nodes over these hosts, and write a bundle with systemd units for each
    #[arg(long, value_name = "IP,...", value_delimiter = ',')]
    hosts: Vec<IpAddr>,
    /// The first of a host's UDP ports, one per node
    #[arg(long, value_name = "PORT", default_value = "10000")]
    mesh_port: NonZeroU16,
    /// The HTTP port of gateway g0; the other gateways follow
    #[arg(long, value_name = "PORT", default_value = "8470")]
    http_port: NonZeroU16,
    /// The first of the battery simulator's TCP ports, one per 247 sites
    #[arg(long, value_name = "PORT", default_value = "15020")]
    battery_port: NonZeroU16,
    /// The path of the bundle on each host, for the systemd units
    #[arg(long, value_name = "DIRECTORY", default_value = "/var/lib/nexbridge")]
    install_directory: PathBuf,
    /// The path of the binary on each host, for the systemd units
    #[arg(long, value_name = "FILE", default_value = "/usr/local/bin/nexbridge")]
    install_program: PathBuf,
    /// Length of a settlement interval
    #[arg(long, value_name = "SECONDS", default_value = "300")]
    settlement_interval: NonZeroU32,
    /// Length of a settlement period in intervals [default: a calendar month in UTC]
    #[arg(long, value_name = "COUNT")]
    period_intervals: Option<NonZeroU32>,
    /// Price of net energy in currency units per kWh, until `prices set` publishes one [default: 0.10]
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true, value_parser = parse_price)]
    price_per_kwh: Option<i64>,
    /// The same in millionths of the currency unit
    #[arg(long, value_name = "MICROS", conflicts_with = "price_per_kwh")]
    tariff_micros_per_kwh: Option<u32>,
    /// Price of each kWh charged or discharged, which pays for wear and losses [default: 0.03]
    #[arg(long, value_name = "PRICE", value_parser = parse_price)]
    throughput_price_per_kwh: Option<i64>,
    /// Period of the dispatch epochs; a shorter one recovers sooner and costs more CPU and traffic
    #[arg(long, value_name = "MILLISECONDS", default_value_t = DEFAULT_EPOCH_PERIOD_MS)]
    epoch_period_ms: u32,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = FleetDirectory::new(&arguments.directory);
    // Intervals start at multiples of their length, so 5-minute intervals align with the hour.
    let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let settlement_interval_s = arguments.settlement_interval.get();
    let defaults = FleetSettings::new(FleetTime(
        (now_s - now_s % u64::from(settlement_interval_s)) * 1000,
    ));
    let price = arguments
        .price_per_kwh
        .or(arguments.tariff_micros_per_kwh.map(i64::from));
    let settings = FleetSettings {
        settlement_interval_s,
        period_interval_count: arguments.period_intervals,
        tariff_micros_per_kwh: price.unwrap_or(defaults.tariff_micros_per_kwh),
        throughput_price_micros_per_kwh: (arguments.throughput_price_per_kwh)
            .unwrap_or(defaults.throughput_price_micros_per_kwh),
        epoch_period_ms: arguments.epoch_period_ms,
        ..defaults
    };
    let root = directory.root.display();
    let (manifest, next_step) = if let Some(path) = &arguments.enrollments {
        let links = arguments
            .links
            .map(|path| read_links(&path, None))
            .transpose()?;
        let mut members = read_enrollments(path)?;
        for id in nexbridge_fleet::topology::endpoint::assume_dual_stack(&mut members) {
            eprintln!(
                "warning: too few other sites have IPv6, so site {id} gets links over IPv4; they work only if it has that too"
            );
        }
        let manifest =
            create_enrolled_fleet(&directory, members, links, arguments.operator_key, settings)?;
        (
            manifest,
            format!(
                "Send each site its file from {root}/manifests, and each gateway {root}/fleet.manifest."
            ),
        )
    } else {
        let [own_links_path, own_zones_path] = ["links.csv", "zones.csv"].map(|name| {
            Some(directory.root.join(name))
                .filter(|path| arguments.sites.is_none() && path.exists())
        });
        let sites_path = arguments.sites.unwrap_or(directory.root.join("sites.csv"));
        let sites = read_sites(&sites_path)?;
        let zoning = read_zoning(arguments.zones.or(own_zones_path).as_deref(), &sites_path)?;
        let links_path = arguments.links.or(own_links_path);
        let next_step = if arguments.hosts.is_empty() {
            format!("Start it with: nexbridge fleet up {root}")
        } else {
            format!(
                "Copy each bundle in {root}/hosts to {} on its host.",
                arguments.install_directory.display()
            )
        };
        let fleet = SimulatedFleet {
            links: links_path
                .map(|path| read_links(&path, Some(&sites)))
                .transpose()?,
            sites,
            zoning,
            gateway_count: arguments.gateways,
            settings,
            operator_keys: arguments.operator_key,
            ports: Ports {
                mesh: arguments.mesh_port.get(),
                http: arguments.http_port.get(),
                battery: arguments.battery_port.get(),
            },
            hosts: arguments.hosts,
            installation: Installation {
                directory: arguments.install_directory,
                program: arguments.install_program,
            },
        };
        (fleet.create_directory(&directory)?, next_step)
    };
    println!(
        "Created a fleet of {} sites and {} gateways with {} links in {root}.",
        manifest.parameters.site_count,
        manifest.parameters.gateways.0.count_ones(),
        manifest.links.len()
    );
    super::check::warn_about_topology(&manifest, &directory)?;
    println!("{next_step}");
    Ok(())
}
