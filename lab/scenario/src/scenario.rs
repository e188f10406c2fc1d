//! A scenario directory.

use crate::baseline::read_schedule;
use crate::{
    Fault, Inverter, LimitRow, PriceRow, Settings, read_faults, read_inverters, read_limits,
    read_prices, write_faults, write_inverters, write_limits, write_prices,
};
use crate::{LimitChange, read_zone_limits, write_zone_limits};
use crate::{RelinkRow, read_relinks, write_relinks};
use nexbridge_settlement::Price;
use nexbridge_settlement::gateway::PriceChange;
use nexbridge_tables::error::{FileError, WithPath};
use nexbridge_tables::input::{self, Link, SetpointRow, Site};
use nexbridge_tables::zones::{read_zoning, write_zones};
use nexbridge_types::NodeId;
use nexbridge_types::zone::Zoning;
use std::path::Path;

/// The operator repeats an unchanged setpoint with this period.
pub const SETPOINT_REPEAT_PERIOD_S: f64 = 10.0;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scenario {
    /// Sorted by id.
    pub sites: Vec<Site>,
    /// One per site, in the same order. Empty if all are ideal.
    pub inverters: Vec<Inverter>,
    /// Links between sites, sorted. The fleet's manifest adds the gateway links.
    pub links: Vec<Link>,
    /// Sorted by time.
    pub setpoints: Vec<SetpointRow>,
    /// Sorted by time. With any, the setpoints are offsets.
    pub schedule: Vec<SetpointRow>,
    /// Sorted by time.
    pub faults: Vec<Fault>,
    /// Sorted by time. Before the first, the manifest's default price holds.
    pub prices: Vec<PriceRow>,
    /// Sorted by time.
    pub limits: Vec<LimitRow>,
    /// Sorted by time.
    pub relinks: Vec<RelinkRow>,
    pub zoning: Zoning,
    /// Sorted by time.
    pub zone_limits: Vec<LimitChange>,
    pub settings: Settings,
}

impl Scenario {
    pub const FILE_NAMES: [&str; 12] = [
        "scenario.toml",
        "sites.csv",
        "inverters.csv",
        "links.csv",
        "setpoints.csv",
        "schedule.csv",
        "faults.csv",
        "prices.csv",
        "limits.csv",
        "relinks.csv",
        "zones.csv",
        "zone_limits.csv",
    ];

    pub fn load(directory: &Path) -> Result<Self, FileError> {
        let settings = Settings::load(&directory.join("scenario.toml"))?;
        let sites = input::read_sites(&directory.join("sites.csv"))?;
        let links = input::read_links(&directory.join("links.csv"), Some(&sites))?;
        let setpoints = input::read_setpoints(&directory.join("setpoints.csv"))?;
        let schedule_path = directory.join("schedule.csv");
        let schedule = schedule_path
            .exists()
            .then(|| read_schedule(&schedule_path));
        let faults_path = directory.join("faults.csv");
        let faults = match faults_path.exists() {
            true => read_faults(&faults_path, &sites, settings.gateway_count)?,
            false => Vec::new(),
        };
        let inverters_path = directory.join("inverters.csv");
        let inverters = (inverters_path.exists()).then(|| read_inverters(&inverters_path, &sites));
        let prices_path = directory.join("prices.csv");
        let prices = prices_path.exists().then(|| read_prices(&prices_path));
        let limits_path = directory.join("limits.csv");
        let limits = limits_path.exists().then(|| read_limits(&limits_path));
        let relinks_path = directory.join("relinks.csv");
        let relinks = (relinks_path.exists()).then(|| read_relinks(&relinks_path, &sites));
        let zones_path = Some(directory.join("zones.csv")).filter(|path| path.exists());
        let zoning = read_zoning(zones_path.as_deref(), &directory.join("sites.csv"))?;
        let changes_path = Some(directory.join("zone_limits.csv")).filter(|path| path.exists());
        let zone_limits = changes_path.map(|path| read_zone_limits(&path, &zoning.zones));
        Ok(Self {
            zone_limits: zone_limits.transpose()?.unwrap_or_default(),
            zoning,
            relinks: relinks.transpose()?.unwrap_or_default(),
            limits: limits.transpose()?.unwrap_or_default(),
            prices: prices.transpose()?.unwrap_or_default(),
            inverters: inverters.transpose()?.unwrap_or_default(),
            sites,
            links,
            setpoints,
            schedule: schedule.transpose()?.unwrap_or_default(),
            faults,
            settings,
        })
    }

    /// Creates `directory` and writes the scenario's files.
    pub fn save(&self, directory: &Path) -> Result<(), FileError> {
        std::fs::create_dir_all(directory).with_path(directory)?;
        self.settings.save(&directory.join("scenario.toml"))?;
        input::write_zoned_sites(&directory.join("sites.csv"), &self.sites, &self.zoning)?;
        write_zones(&directory.join("zones.csv"), &self.zoning.zones)?;
        write_zone_limits(&directory.join("zone_limits.csv"), &self.zone_limits)?;
        let inverters_path = directory.join("inverters.csv");
        if !self.inverters.is_empty() {
            write_inverters(&inverters_path, &self.sites, &self.inverters)?;
        } else if inverters_path.exists() {
            std::fs::remove_file(&inverters_path).with_path(&inverters_path)?;
        }
        input::write_links(&directory.join("links.csv"), &self.links)?;
        input::write_setpoints(&directory.join("setpoints.csv"), &self.setpoints)?;
        input::write_setpoints(&directory.join("schedule.csv"), &self.schedule)?;
        write_prices(&directory.join("prices.csv"), &self.prices)?;
        write_limits(&directory.join("limits.csv"), &self.limits)?;
        write_relinks(&directory.join("relinks.csv"), &self.relinks)?;
        write_faults(&directory.join("faults.csv"), &self.faults)
    }

    /// The changes of the cap and of the zones' limits, sorted by time.
    pub fn list_limit_changes(&self) -> Vec<LimitChange> {
        let mut changes = self.zone_limits.clone();
        changes.extend(self.limits.iter().map(|row| LimitChange::from(*row)));
        changes.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        changes
    }

    pub fn get_inverter(&self, site_index: usize) -> Inverter {
        *self.inverters.get(site_index).unwrap_or(&Inverter::IDEAL)
    }

    pub fn has_field_inverters(&self) -> bool {
        !self.inverters.iter().all(Inverter::has_ideal_response)
    }

    /// Returns what the operator publishes for `prices`, by ascending interval.
    pub fn list_price_changes(&self) -> Vec<PriceChange> {
        let interval_s = f64::from(self.settings.settlement_interval_s);
        let changes = self.prices.iter().rev().map(|row| PriceChange {
            first_interval: (row.time_s / interval_s).ceil() as u32,
            energy_price: Some(Price(row.price_micros_per_kwh)),
            throughput_price: None,
        });
        let mut changes: Vec<_> = changes.collect();
        changes.dedup_by_key(|change| change.first_interval);
        changes.reverse();
        changes
    }

    /// The published price of an interval that starts at `start_s`, if there is one.
    pub fn find_price_micros_per_kwh(&self, start_s: f64) -> Option<i64> {
        let count = self.prices.partition_point(|row| row.time_s <= start_s);
        Some(self.prices[..count].last()?.price_micros_per_kwh)
    }

    pub fn find_site_index(&self, id: NodeId) -> Option<usize> {
        input::find_site_index(&self.sites, id)
    }

    /// Every submission before the end of the run: each setpoint, and a repetition every 10 s until
    /// the next one.
    pub fn build_setpoint_schedule(&self) -> Vec<SetpointRow> {
        let mut schedule = Vec::new();
        for (index, setpoint) in self.setpoints.iter().enumerate() {
            let next_time_s = self
                .setpoints
                .get(index + 1)
                .map_or(f64::INFINITY, |next| next.time_s);
            let end_s = next_time_s.min(self.settings.duration_s);
            // The margin keeps rounding from placing a repetition just before the next setpoint.
            let repetition_times = (1..)
                .map(|count| setpoint.time_s + f64::from(count) * SETPOINT_REPEAT_PERIOD_S)
                .take_while(|time_s| *time_s < end_s - 1e-6);
            schedule.extend((setpoint.time_s < end_s).then_some(*setpoint));
            schedule.extend(repetition_times.map(|time_s| SetpointRow {
                time_s,
                ..*setpoint
            }));
        }
        schedule
    }
}
