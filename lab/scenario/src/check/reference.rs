//! The least time in which a central dispatcher with full knowledge brings a fleet into the band.
//!
//! The dispatcher knows every charge level and every future command, and has no delay. Whether it
//! can finish by time T is a transportation problem: each site must supply an energy within a range,
//! at a bounded power, and the powers must sum to the command at all times. By the max-flow min-cut
//! theorem (Gale, "A theorem on flows in networks", 1957) that is feasible exactly if, for every
//! duration k, the sites can cover the k seconds of highest command, and likewise of lowest command.
//!
//! Losses enter through each site's net energy; those of reversals on the way are neglected. They
//! lower the mean, which helps if a low site is the slowest. The dispatcher therefore also chooses
//! how far the other sites move toward the mean. It never cycles a battery just to lose energy.

use super::BAND_POINTS;
use crate::Site;
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;

/// The cut conditions are evaluated for about this many durations.
const MAX_CUT_COUNT: usize = 64;
/// Candidate distances from the mean, as fractions of the band, to which the sites move if they have the time.
const TARGET_FRACTIONS: [f64; 3] = [1.0, 0.5, 0.0];

/// Energies are in watt-seconds.
struct Battery {
    level_percent: f64,
    energy_per_point: f64,
    charge_w: f64,
    discharge_w: f64,
    efficiency: f64,
}

impl Battery {
    /// The metered energy that moves the charge to `target_percent`; positive is discharge.
    fn get_metered_energy(&self, target_percent: f64) -> f64 {
        let stored =
            (self.level_percent - target_percent.clamp(0.0, 100.0)) * self.energy_per_point;
        if stored > 0.0 {
            stored * self.efficiency
        } else {
            stored / self.efficiency
        }
    }
}

/// The reference of P2.
pub struct CentralDispatcher {
    batteries: Vec<Battery>,
    band_points: f64,
    /// On the power that opposes the command.
    cap_w: Option<f64>,
}

impl CentralDispatcher {
    /// Takes each site with its charge level in percent.
    pub fn new<'a>(sites: impl Iterator<Item = (&'a Site, f64)>) -> Self {
        let batteries = sites.map(|(site, level_percent)| Battery {
            level_percent,
            energy_per_point: site.nameplate.capacity.0 as f64 * 36.0,
            charge_w: site.nameplate.max_charge.0 as f64,
            discharge_w: site.nameplate.max_discharge.0 as f64,
            efficiency: site.get_one_way_efficiency(),
        });
        Self {
            batteries: batteries.collect(),
            band_points: BAND_POINTS,
            cap_w: None,
        }
    }

    /// Takes each site with its offset level. Without the true levels, only a band that is narrower
    /// by the largest offset guarantees P2's.
    pub fn from_offset_levels<'a>(sites: impl Iterator<Item = (&'a Site, f64)>) -> Self {
        Self {
            band_points: BAND_POINTS - MAX_CHARGE_OFFSET_PERCENT,
            ..Self::new(sites)
        }
    }

    /// Takes a cap on circulating power.
    pub fn with_cap(self, cap_w: Option<f64>) -> Self {
        Self { cap_w, ..self }
    }

    /// Whether the cap lets the batteries deliver `get_energy`, which is positive in the direction of `sign`. While the
    /// command has that sign they may deliver it and the cap, and otherwise only the cap.
    fn is_within_cap(
        &self,
        commands: &[(f64, f64)],
        sign: f64,
        get_energy: impl Fn(&Battery) -> f64,
    ) -> bool {
        let Some(cap_w) = self.cap_w else {
            return true;
        };
        let (mut total_s, mut aligned_s, mut aligned_energy) = (0.0, 0.0, 0.0);
        for &(duration_s, power_w) in commands {
            total_s += duration_s;
            aligned_s += f64::from(sign * power_w > 0.0) * duration_s;
            aligned_energy += (sign * power_w).max(0.0) * duration_s;
        }
        let sum_remainders = |full_power_s: f64| {
            self.sum_over(|battery| {
                let limit_w = if sign > 0.0 {
                    battery.discharge_w
                } else {
                    battery.charge_w
                };
                (get_energy(battery) - limit_w * full_power_s).max(0.0)
            })
        };
        sum_remainders(0.0) <= aligned_energy + cap_w * total_s
            && sum_remainders(aligned_s) <= cap_w * (total_s - aligned_s)
    }

    /// The time to within 0.5 s or 0.5%, or `None` if it exceeds `max_time_s`.
    ///
    /// `list_commands(t)` returns duration and power of each command in the first `t` seconds.
    pub fn find_balance_time(
        &self,
        max_time_s: f64,
        list_commands: impl Fn(f64) -> Vec<(f64, f64)>,
    ) -> Option<f64> {
        let times = std::iter::successors(Some(0.0_f64), |time_s| {
            Some(time_s + (0.005 * time_s).max(0.5))
        });
        times
            .take_while(|time_s| *time_s <= max_time_s)
            .find(|time_s| {
                let commands = list_commands(*time_s);
                TARGET_FRACTIONS.iter().any(|fraction| {
                    self.can_balance(*time_s, commands.clone(), fraction * self.band_points)
                })
            })
    }

    fn sum_over(&self, get_value: impl Fn(&Battery) -> f64) -> f64 {
        self.batteries.iter().map(get_value).sum()
    }

    /// The mean after the fleet has delivered `command_energy` and moved to within `distance` of it.
    fn predict_mean(&self, time_s: f64, command_energy: f64, distance: f64) -> f64 {
        let energy_per_point = self.sum_over(|battery| battery.energy_per_point);
        let efficiency = self.sum_over(|battery| battery.efficiency * battery.energy_per_point)
            / energy_per_point;
        let mut mean = self.sum_over(|battery| battery.level_percent * battery.energy_per_point)
            / energy_per_point;
        // The losses depend only weakly on the mean, so the fixed-point iteration converges quickly.
        for _ in 0..3 {
            let get_target = |battery: &Battery| {
                let Battery {
                    level_percent,
                    energy_per_point,
                    efficiency,
                    ..
                } = *battery;
                let lowest =
                    level_percent - battery.discharge_w * time_s / efficiency / energy_per_point;
                let highest =
                    level_percent + battery.charge_w * time_s * efficiency / energy_per_point;
                level_percent
                    .clamp(mean - distance, mean + distance)
                    .clamp(lowest, highest)
            };
            let remainder = command_energy
                - self.sum_over(|battery| battery.get_metered_energy(get_target(battery)));
            let stored_remainder = if remainder > 0.0 {
                remainder / efficiency
            } else {
                remainder * efficiency
            };
            mean = (self.sum_over(|battery| get_target(battery) * battery.energy_per_point)
                - stored_remainder)
                / energy_per_point;
        }
        mean
    }

    fn can_balance(&self, time_s: f64, mut commands: Vec<(f64, f64)>, distance: f64) -> bool {
        let (charge_w, discharge_w) = (
            self.sum_over(|battery| battery.charge_w),
            self.sum_over(|battery| battery.discharge_w),
        );
        commands
            .iter_mut()
            .for_each(|(_, power_w)| *power_w = power_w.clamp(-charge_w, discharge_w));
        let command_energy: f64 = commands
            .iter()
            .map(|(duration_s, power_w)| duration_s * power_w)
            .sum();
        let mean = self.predict_mean(time_s, command_energy, distance);
        let get_least = |battery: &Battery| battery.get_metered_energy(mean + self.band_points);
        let get_most = |battery: &Battery| battery.get_metered_energy(mean - self.band_points);
        let can_reach = |battery: &Battery| {
            get_least(battery) <= battery.discharge_w * time_s
                && get_most(battery) >= -battery.charge_w * time_s
        };
        if !self.batteries.iter().all(can_reach)
            || !self.is_within_cap(&commands, 1.0, get_least)
            || !self.is_within_cap(&commands, -1.0, |battery| -get_most(battery))
        {
            return false;
        }
        commands.sort_by(|left, right| right.1.total_cmp(&left.1));
        let rounding = 1e-9 * (charge_w + discharge_w) * time_s;
        let (mut high_s, mut high_energy) = (0.0, 0.0);
        let mut cuts = vec![(0.0, 0.0)];
        for chunk in commands.chunks(commands.len().div_ceil(MAX_CUT_COUNT).max(1)) {
            high_s += chunk.iter().map(|(duration_s, _)| duration_s).sum::<f64>();
            high_energy += chunk
                .iter()
                .map(|(duration_s, power_w)| duration_s * power_w)
                .sum::<f64>();
            cuts.push((high_s, high_energy));
        }
        cuts.into_iter().all(|(high_s, high_energy)| {
            // A site supplies the most in the high period if it charges at its limit in the low one.
            let low_s = time_s - high_s;
            let supply = self.sum_over(|battery| {
                (battery.discharge_w * high_s).min(get_most(battery) + battery.charge_w * low_s)
            });
            let forced = self.sum_over(|battery| {
                (-battery.charge_w * low_s).max(get_least(battery) - battery.discharge_w * high_s)
            });
            high_energy <= supply + rounding && forced <= command_energy - high_energy + rounding
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Energy, Nameplate, NodeId, Power};

    /// Lossless 1 MWh sites, each given as charge level and power limit in kW.
    fn find_time(sites: &[(f64, i64)], command_w: f64) -> Option<f64> {
        let sites: Vec<_> = sites
            .iter()
            .map(|&(initial_soc_percent, limit_kw)| {
                let limit = Power(limit_kw * 1000);
                let nameplate = Nameplate {
                    capacity: Energy(1_000_000),
                    max_charge: limit,
                    max_discharge: limit,
                };
                Site {
                    id: NodeId(0),
                    nameplate,
                    initial_soc_percent,
                    round_trip_efficiency_percent: 100.0,
                }
            })
            .collect();
        CentralDispatcher::new(sites.iter().map(|site| (site, site.initial_soc_percent)))
            .find_balance_time(1000.0, |time_s| vec![(time_s, command_w)])
    }

    #[track_caller]
    fn assert_time(actual_s: Option<f64>, expected_s: f64) {
        let is_near =
            |time_s: f64| (expected_s - 1e-6..=expected_s * 1.005 + 0.5).contains(&time_s);
        assert!(
            actual_s.is_some_and(is_near),
            "{actual_s:?}, expected {expected_s}"
        );
    }

    #[test]
    fn slowest_outlier_determines_the_time() {
        assert_time(find_time(&[(51.0, 500), (49.0, 500)], 0.0), 0.0);
        // One point at 0.5C takes 72 s.
        assert_time(find_time(&[(53.0, 500), (47.0, 1000)], 0.0), 72.0);
    }

    #[test]
    fn outlier_is_limited_by_the_power_that_the_others_can_absorb() {
        // The first site is 3 points above the mean, and the others absorb 300 kW in total.
        assert_time(
            find_time(&[(54.0, 1000), (50.0, 100), (50.0, 100), (50.0, 100)], 0.0),
            120.0,
        );
    }

    #[test]
    fn command_leaves_less_power_for_balancing() {
        // The sites run at 500 kW and 0, so the gap closes by 2 points in 144 s.
        assert_time(find_time(&[(53.0, 500), (47.0, 500)], 500e3), 144.0);
        assert_eq!(find_time(&[(53.0, 500), (47.0, 500)], 5e9), None);
    }
}
