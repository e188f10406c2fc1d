//! A centrally controlled fleet on a complete graph, which produces correct traces.

use crate::ideal_ledgers::settle_interval;
use nexbridge_scenario::traces::{BatteryRow, PowerRow, StatusRow};
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Inverter, Report, Scenario, SetpointRow, Traces,
    check_promises, generate_scenario,
};
use nexbridge_types::{NodeId, Power};
use std::ops::Range;

pub const SITE_COUNT: usize = 12;
/// Makes the checkers treat the fleet as one of field inverters. The fleet's traces do not change.
pub const FIELD_INVERTER: Inverter = Inverter {
    reading_noise_percent: 0.2,
    ..Inverter::IDEAL
};
const REVERT_S: f64 = 2.0;

pub struct IdealFleet {
    pub scenario: Scenario,
    pub flood_delay_s: f64,
    pub inverter_lag_s: f64,
    /// How long the other sites take to cover for a disconnected one.
    pub detection_s: f64,
    /// Power per point of imbalance, as a multiple of the capacity per hour.
    pub gain: f64,
    /// The fraction of its power limits that a site uses.
    pub limit_fraction: f64,
    /// A site offers nothing within this many points of empty.
    pub reserve_points: f64,
}

pub fn build_fault(
    action: FaultAction,
    site_ids: Range<u32>,
    time_s: f64,
    duration_s: f64,
) -> Fault {
    Fault {
        time_s,
        action,
        nodes: site_ids.map(NodeId).collect(),
        duration_s: Some(duration_s),
        value: None,
    }
}

impl IdealFleet {
    pub fn new() -> Self {
        let options = GeneratorOptions {
            site_count: SITE_COUNT,
            ..GeneratorOptions::default()
        };
        let mut scenario = generate_scenario(&options).unwrap();
        let pairs = (0..SITE_COUNT as u32)
            .flat_map(|a| (a + 1..SITE_COUNT as u32).map(move |b| (NodeId(a), NodeId(b))));
        scenario.links = pairs.collect();
        Self {
            scenario,
            flood_delay_s: 0.05,
            inverter_lag_s: 0.02,
            detection_s: 2.5,
            gain: 3.0,
            limit_fraction: 1.0,
            reserve_points: 1.0,
        }
    }

    pub fn with_fault(fault: Fault) -> Self {
        let mut fleet = Self::new();
        fleet.scenario.faults.push(fault);
        fleet
    }

    /// Takes pairs of time and power in kW.
    pub fn set_commands(&mut self, commands: &[(f64, i64)]) {
        let setpoints = commands.iter().map(|&(time_s, power_kw)| SetpointRow {
            time_s,
            power: Power(power_kw * 1000),
        });
        self.scenario.setpoints = setpoints.collect();
    }

    pub fn check(&self) -> Report {
        check_promises(&self.scenario, &self.simulate())
    }

    fn get_command_w(&self, time_s: f64) -> i64 {
        let setpoint = self
            .scenario
            .setpoints
            .iter()
            .rfind(|setpoint| setpoint.time_s <= time_s);
        setpoint.map_or(0, |setpoint| setpoint.power.0)
    }

    /// The sites that no fault lists, or none if faults list two of the three gateways.
    fn list_healthy(&self, time_s: f64, is_relevant: fn(FaultAction) -> bool) -> Vec<usize> {
        let faults = self
            .scenario
            .faults
            .iter()
            .filter(|fault| fault.is_active(time_s) && is_relevant(fault.action));
        let listed: Vec<_> = faults.flat_map(|fault| &fault.nodes).collect();
        let has_majority = listed.iter().filter(|id| id.is_gateway()).count() < 2;
        (0..SITE_COUNT)
            .filter(|index| has_majority && !listed.contains(&&NodeId(*index as u32)))
            .collect()
    }

    /// Finds the common level at which the sites' powers sum to the command.
    fn dispatch(&self, indexes: &[usize], rows: &[BatteryRow], command_w: f64) -> Vec<f64> {
        let get_power_w = |index: usize, level: f64| {
            let (nameplate, soc_percent) = (
                self.scenario.sites[index].nameplate,
                rows[index].soc_percent,
            );
            let discharge_w = if soc_percent > self.reserve_points {
                nameplate.max_discharge.0 as f64
            } else {
                0.0
            };
            let power_w = self.gain * nameplate.capacity.0 as f64 * (soc_percent - level);
            power_w.clamp(
                -self.limit_fraction * nameplate.max_charge.0 as f64,
                self.limit_fraction * discharge_w,
            )
        };
        let (mut low, mut high) = (-1e4, 1e4);
        for _ in 0..50 {
            let level = (low + high) / 2.0;
            let sum_w: f64 = indexes.iter().map(|index| get_power_w(*index, level)).sum();
            *(if sum_w > command_w {
                &mut low
            } else {
                &mut high
            }) = level;
        }
        (0..SITE_COUNT)
            .map(|index| {
                if indexes.contains(&index) {
                    get_power_w(index, low)
                } else {
                    0.0
                }
            })
            .collect()
    }

    pub fn simulate(&self) -> Traces {
        let Scenario {
            sites,
            settings,
            faults,
            ..
        } = &self.scenario;
        let gateway_links = (0..3).map(|index| {
            (
                NodeId::from_gateway_index(index),
                sites[SITE_COUNT - 1 - usize::from(index)].id,
            )
        });
        let mut traces = Traces {
            setpoints: self.scenario.build_setpoint_schedule(),
            faults: faults.clone(),
            gateway_links: gateway_links.collect(),
            ..Traces::default()
        };
        traces.figures.unexpected_exit_count = Some(0);
        let rows = sites.iter().map(|site| BatteryRow {
            time_s: 0.0,
            site_id: site.id,
            power_w: 0.0,
            soc_percent: site.initial_soc_percent,
            net_energy_wh: 0.0,
        });
        let mut rows: Vec<_> = rows.collect();
        let mut targets_w = Vec::new();
        for tick in 0..=(settings.duration_s * 100.0) as u32 {
            let time_s = f64::from(tick) / 100.0;
            let total_power_w = rows.iter().map(|row| row.power_w).sum();
            traces.power.push(PowerRow {
                gross_power_w: None,
                time_s,
                total_power_w,
            });
            let counted =
                self.list_healthy(time_s - self.detection_s, |action| !action.is_battery());
            let capacity_wh: i64 = counted
                .iter()
                .map(|index| sites[*index].nameplate.capacity.0)
                .sum();
            if tick % 100 == 0 {
                traces
                    .batteries
                    .extend(rows.iter().map(|row| BatteryRow { time_s, ..*row }));
                let age_s = self.detection_s.min(2.5);
                let measured_index = tick.saturating_sub((age_s * 100.0) as u32) as usize;
                let delivered_w = traces.power[measured_index].total_power_w as i64;
                traces.status.push(StatusRow {
                    delivered_limit_w: None,
                    time_s,
                    commanded_w: Some(self.get_command_w(time_s)),
                    delivered_w: Some(delivered_w),
                    shortfall_w: Some(self.get_command_w(time_s - age_s) - delivered_w),
                    reachable_site_count: Some(counted.len() as u32),
                    unreachable_site_count: Some((SITE_COUNT - counted.len()) as u32),
                    unreachable_capacity_wh: Some(
                        sites
                            .iter()
                            .map(|site| site.nameplate.capacity.0)
                            .sum::<i64>()
                            - capacity_wh,
                    ),
                    age_s: Some(age_s),
                    ratio_mean_site_count: None,
                    is_curve_from_ratio: None,
                    is_balancing_power_limited: Some(true),
                });
            }
            if tick > 0 && tick % (settings.settlement_interval_s * 100) == 0 {
                settle_interval(&self.scenario, time_s, &rows, &mut traces.ledgers);
            }
            if tick % 5 == 0 {
                let command_w = self.get_command_w(time_s + 1e-6 - self.flood_delay_s) as f64;
                targets_w = self.dispatch(
                    &self.list_healthy(time_s - self.detection_s, |_| true),
                    &rows,
                    command_w,
                );
            }
            let powered = self.list_healthy(time_s - REVERT_S, |_| true);
            for (index, (row, site)) in rows.iter_mut().zip(sites).enumerate() {
                let target_w = if powered.contains(&index) {
                    targets_w[index]
                } else {
                    0.0
                };
                row.power_w +=
                    (target_w - row.power_w) * (1.0 - (-0.01 / self.inverter_lag_s).exp());
                let energy_wh = row.power_w / 360_000.0;
                let stored_wh = energy_wh * site.get_one_way_efficiency().powf(-energy_wh.signum());
                row.net_energy_wh += energy_wh;
                row.soc_percent -= 100.0 * stored_wh / site.nameplate.capacity.0 as f64;
            }
        }
        traces
    }
}
