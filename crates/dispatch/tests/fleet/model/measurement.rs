//! Dispatch and balance figures, taken from the battery models.

use super::{SETPOINT_PERIOD_S, SiteParameters};
use nexbridge_battery_simulator::{BatteryModel, PowerSample};
use nexbridge_scenario::{CentralDispatcher, Site};
use nexbridge_types::{NodeId, Power};

const BAND_PERCENT: f64 = 2.0;
/// Samples this soon after a setpoint belong to its step response.
const STEP_RESPONSE_SAMPLE_COUNT: usize = 60;
/// Offers that were made under the previous tolerance are in use for this long after a setpoint. The
/// promises allow that tolerance for 10 s.
const HANDOVER_SAMPLE_COUNT: usize = 350;
/// A site that is below this level, or as close to full, need not deliver.
const RESERVE_PERCENT: f64 = 1.8;

#[derive(Clone, Copy, Default)]
pub struct SetpointRecord {
    pub response_time_s: f64,
    /// The largest error after the step response, in tolerances.
    pub peak_error: f64,
    /// The error of the last sample in W.
    pub final_error: f64,
}

pub struct Measurement {
    pub setpoints: Vec<SetpointRecord>,
    /// The last time at which a site was outside the band.
    pub balance_time_s: usize,
    /// The first time at which all sites were within the band.
    pub entry_time_s: Option<usize>,
    pub violation_count: u64,
    sites: Vec<Site>,
    commands: Vec<f64>,
    /// Per second: the summed magnitudes of the sites' powers, and the magnitude of the command.
    throughputs: Vec<(f64, f64)>,
    tolerance_floor: f64,
    command: f64,
    /// The command, clamped to what the fleet can deliver without and with the reserve.
    expected: [f64; 2],
    previous_expected: f64,
    sample_count: usize,
}

impl Measurement {
    pub fn new(parameters: &[SiteParameters]) -> Self {
        let rating: Power = parameters
            .iter()
            .map(|site| site.battery.nameplate.max_discharge)
            .sum();
        Self {
            setpoints: Vec::new(),
            balance_time_s: 0,
            entry_time_s: None,

            violation_count: 0,
            sites: parameters.iter().map(convert_site).collect(),
            commands: Vec::new(),
            throughputs: Vec::new(),
            tolerance_floor: 1e-4 * rating.0 as f64,
            command: 0.0,
            expected: [0.0; 2],
            previous_expected: 0.0,
            sample_count: 0,
        }
    }

    pub fn start_setpoint(&mut self, command: Power, models: &[BatteryModel]) {
        self.setpoints.push(SetpointRecord::default());
        self.commands.push(command.0 as f64);
        (self.command, self.previous_expected, self.sample_count) =
            (command.0 as f64, self.expected[0], 0);
        self.update_expected_power(models);
    }

    pub fn record_second(&mut self, samples: &[PowerSample], models: &[BatteryModel]) {
        self.update_expected_power(models);
        let [a, b] = self.expected;
        let tolerance = self.tolerance_floor.max(0.01 * a.abs());
        let record = self
            .setpoints
            .last_mut()
            .expect("a setpoint precedes the samples");
        for sample in samples {
            self.sample_count += 1;
            let power = sample.total_power.0 as f64;
            record.final_error = (power - power.clamp(a.min(b), a.max(b))).abs();
            if record.final_error > tolerance.max(0.01 * self.previous_expected.abs()) {
                record.response_time_s = (self.sample_count + 1) as f64 / 100.0;
            }
            if self.sample_count > STEP_RESPONSE_SAMPLE_COUNT {
                let tolerance = tolerance.max(if self.sample_count < HANDOVER_SAMPLE_COUNT {
                    0.01 * self.previous_expected.abs()
                } else {
                    0.0
                });
                record.peak_error = record.peak_error.max(record.final_error / tolerance);
            }
        }
        let throughput: i64 = models.iter().map(|model| model.get_power().0.abs()).sum();
        self.throughputs
            .push((throughput as f64, self.command.abs()));
        let violations = models.iter().map(BatteryModel::get_violations);
        self.violation_count = violations
            .map(|counts| counts.power_count + counts.charge_count)
            .sum();
        self.record_balance(models);
    }

    /// Returns the time that a central dispatcher needs to balance, and the time that the fleet may take.
    pub fn compute_balance_deadline(&self) -> Option<(f64, f64)> {
        let period_s = SETPOINT_PERIOD_S as f64;
        let list_commands = |end_s: f64| {
            let starts = (0..)
                .map(|index| f64::from(index) * period_s)
                .take_while(|start_s| *start_s < end_s);
            starts
                .zip(&self.commands)
                .map(|(start_s, command)| (period_s.min(end_s - start_s), *command))
                .collect()
        };
        let central_s = CentralDispatcher::new(
            self.sites
                .iter()
                .map(|site| (site, site.initial_soc_percent)),
        )
        .find_balance_time(self.throughputs.len() as f64, list_commands)?;
        Some((
            central_s,
            if central_s <= 50.0 {
                60.0
            } else {
                1.05 * central_s + 10.0
            },
        ))
    }

    /// Returns the largest ratio of throughput to allowed throughput over 5 minutes, from 600 s after
    /// the fleet entered the band.
    pub fn get_throughput_ratio(&self) -> Option<f64> {
        let windows = self
            .throughputs
            .get(self.entry_time_s? + 600..)?
            .windows(300);
        let compute_ratio = |window: &[(f64, f64)]| {
            let allowed = window
                .iter()
                .map(|(_, command)| 1.02 * command + self.tolerance_floor);
            window.iter().map(|(throughput, _)| throughput).sum::<f64>() / allowed.sum::<f64>()
        };
        windows.map(compute_ratio).reduce(f64::max)
    }

    pub fn get_peak_error(&self) -> f64 {
        self.setpoints
            .iter()
            .map(|record| record.peak_error)
            .fold(0.0, f64::max)
    }

    pub fn get_response_time_s(&self, quantile: f64) -> f64 {
        let mut times: Vec<_> = self
            .setpoints
            .iter()
            .map(|record| record.response_time_s)
            .collect();
        times.sort_by(f64::total_cmp);
        times[((times.len() as f64 * quantile).ceil() as usize).max(1) - 1]
    }

    fn update_expected_power(&mut self, models: &[BatteryModel]) {
        self.expected = [0.0, RESERVE_PERCENT].map(|reserve| {
            let (mut lowest, mut highest) = (Power::ZERO, Power::ZERO);
            for model in models {
                if get_level(model) > reserve {
                    highest += model.get_nameplate().max_discharge;
                }
                if get_level(model) < 100.0 - reserve {
                    lowest -= model.get_nameplate().max_charge;
                }
            }
            self.command.clamp(lowest.0 as f64, highest.0 as f64)
        });
    }

    fn record_balance(&mut self, models: &[BatteryModel]) {
        let time_s = self.throughputs.len();
        let get_capacity = |model: &BatteryModel| model.get_nameplate().capacity.0 as f64;
        let stored: f64 = models
            .iter()
            .map(|model| get_capacity(model) * get_level(model))
            .sum();
        let mean = stored / models.iter().map(get_capacity).sum::<f64>();
        if models
            .iter()
            .any(|model| (get_level(model) - mean).abs() > BAND_PERCENT)
        {
            self.balance_time_s = time_s;
        } else {
            self.entry_time_s.get_or_insert(time_s);
        }
    }
}

fn convert_site(site: &SiteParameters) -> Site {
    Site {
        id: NodeId(0),
        nameplate: site.battery.nameplate,
        initial_soc_percent: site.battery.initial_charge.expose_percent(),
        round_trip_efficiency_percent: site.battery.round_trip_efficiency_percent,
    }
}

fn get_level(model: &BatteryModel) -> f64 {
    model.get_charge().expose_percent()
}
