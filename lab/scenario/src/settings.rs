//! `scenario.toml`.

use crate::ChargeTargetSettings;
use nexbridge_tables::error::{FileError, WithPath, check_range};
use nexbridge_tables::input::MAX_TIME_S;
use nexbridge_tables::table::read_text;
use nexbridge_types::baseline::ChargeTarget;
use nexbridge_types::manifest::{DEFAULT_EPOCH_PERIOD_MS, Finish};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;
use std::path::Path;

/// The defaults are the reference conditions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub duration_s: f64,
    /// Datagram loss in each direction.
    pub loss_percent: f64,
    pub round_trip_ms: f64,
    /// Upper bound of a uniform delay that is added to the round trip, half in each direction.
    pub jitter_ms: f64,
    pub settlement_interval_s: u32,
    /// Intervals per settlement period. The default is a calendar month.
    pub period_interval_count: Option<NonZeroU32>,
    /// Gives a fleet of any size inlets. With 0, only a large one has them.
    pub sites_per_inlet: u32,
    /// Length of a loss burst on one direction of a link. With 0, losses are independent.
    pub loss_burst_s: f64,
    pub duplicate_percent: f64,
    /// Share of the datagrams that are held 10 ms longer, so that later ones pass them.
    pub reorder_percent: f64,
    pub gateway_count: u8,
    pub finish: Finish,
    pub epoch_period_ms: u32,
    /// The share of its rating up to which each inverter is tested before time 0. With 0, the sites run
    /// without a profile.
    pub commissioning_percent: f64,
    /// Whether the gateways read a grid meter, for audits and takeovers. A run on several hosts has none.
    pub has_grid_meter: bool,
    /// Added to the grid meter's readings. A large one causes audits and leaves the power unchanged.
    pub grid_meter_offset_mw: f64,
    /// Simulator only. With it, the setpoints are offsets.
    pub charge_target: Option<ChargeTargetSettings>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            duration_s: 70.0,
            loss_percent: 2.0,
            round_trip_ms: 40.0,
            jitter_ms: 10.0,
            settlement_interval_s: 300,
            period_interval_count: None,
            sites_per_inlet: 0,
            loss_burst_s: 0.0,
            duplicate_percent: 0.0,
            reorder_percent: 0.0,
            gateway_count: 3,
            finish: Finish::default(),
            epoch_period_ms: DEFAULT_EPOCH_PERIOD_MS,
            commissioning_percent: 100.0,
            has_grid_meter: true,
            grid_meter_offset_mw: 0.0,
            charge_target: None,
        }
    }
}

impl Settings {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let text = read_text(path)?;
        let settings: Self = toml::from_str(&text).with_path(path)?;
        settings.validate().map_err(|(key, message)| {
            let mut lines = text.lines().zip(1..);
            let line = lines.find(|(line, _)| line.trim_start().starts_with(key));
            FileError {
                line: line.map(|(_, number)| number),
                ..FileError::new(path, message)
            }
        })?;
        Ok(settings)
    }

    pub fn with_mobile_links(self) -> Self {
        Self {
            loss_percent: 5.0,
            round_trip_ms: 200.0,
            jitter_ms: 100.0,
            ..self
        }
    }

    /// Returns 0 for the reference links and 1 for mobile ones, by the worse of the longest round trip and the loss.
    pub(crate) fn compute_link_slowness(&self) -> f64 {
        let list_figures = |settings: &Self| {
            [
                settings.round_trip_ms + settings.jitter_ms,
                settings.loss_percent,
            ]
        };
        let [own, reference, mobile] =
            [self, &Self::default(), &Self::default().with_mobile_links()].map(list_figures);
        let [delay, loss] = std::array::from_fn(|index| {
            (own[index] - reference[index]) / (mobile[index] - reference[index])
        });
        f64::max(delay, loss)
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        std::fs::write(path, toml::to_string(self).with_path(path)?).with_path(path)
    }

    /// Returns the first key whose value is out of range, and a message.
    pub(crate) fn validate(&self) -> Result<(), (&'static str, String)> {
        let limits = [
            ("duration_s", self.duration_s, 0.01, MAX_TIME_S),
            ("loss_percent", self.loss_percent, 0.0, 100.0),
            ("round_trip_ms", self.round_trip_ms, 0.0, 10_000.0),
            ("jitter_ms", self.jitter_ms, 0.0, 10_000.0),
            (
                "settlement_interval_s",
                self.settlement_interval_s.into(),
                1.0,
                MAX_TIME_S,
            ),
            (
                "commissioning_percent",
                self.commissioning_percent,
                0.0,
                100.0,
            ),
            ("grid_meter_offset_mw", self.grid_meter_offset_mw, -1e6, 1e6),
            ("loss_burst_s", self.loss_burst_s, 0.0, 3_600.0),
            ("duplicate_percent", self.duplicate_percent, 0.0, 100.0),
            ("reorder_percent", self.reorder_percent, 0.0, 100.0),
            (
                "gateway_count",
                self.gateway_count.into(),
                1.0,
                MAX_GATEWAY_COUNT.into(),
            ),
            (
                "epoch_period_ms",
                self.epoch_period_ms.into(),
                50.0,
                10_000.0,
            ),
        ];
        for (key, value, minimum, maximum) in limits {
            check_range(key, value, minimum..=maximum).map_err(|message| (key, message))?;
        }
        if (self.charge_target).is_some_and(|target| !ChargeTarget::from(target).is_valid()) {
            let message = "charge_target needs a percent of 0 to 100, a max_mw above 0 and a lead_s of 10 to 3600";
            return Err(("charge_target", message.into()));
        }
        Ok(())
    }
}
