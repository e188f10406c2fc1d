//! What keeps a site from offering its enrolled ratings, for its owner.

use super::Device;
use super::freeze::PowerValidity;
use nexbridge_types::inverter::{BatteryCondition, Cause, Derate};
use nexbridge_types::{Instant, Power};

/// Devices round the limits that they report, so a limit counts only below this share of the rating.
const MAX_LIMIT_SHARE: f64 = 0.99;
/// The charge level limits a site that cannot sustain its power for this time.
const MIN_SUSTAIN_TIME_S: f64 = 10.0;

impl Device {
    pub fn get_condition(&self, now: Instant) -> BatteryCondition {
        let learned = self.get_learned_limits();
        if let Some(cause) = learned.latch {
            return BatteryCondition::Latched { cause };
        }
        let cause = match (self.get_fresh_reading(now), self.get_level_percent(now)) {
            (None, _) if self.freeze_detector.get_validity() == PowerValidity::Frozen => {
                Cause::FrozenMeter
            }
            (None, _) => Cause::NoReading,
            (_, None) => Cause::NotOperating,
            _ if self.is_stuck() => Cause::IgnoresSetpoint,
            _ if !self.is_level_reliable() => Cause::UnreliableCharge,
            (Some(reading), Some(level)) => {
                let (nameplate, owner) = (self.nameplate, self.narrow_owner_limits());
                let sustainable = owner.compute_power_range(&nameplate, level, MIN_SUSTAIN_TIME_S);
                return BatteryCondition::InService {
                    charge_derate: find_derate(
                        nameplate.max_charge,
                        [
                            owner.max_charge_power,
                            reading.max_charge,
                            learned.max_charge_w,
                        ],
                        -sustainable.lowest,
                    ),
                    discharge_derate: find_derate(
                        nameplate.max_discharge,
                        [
                            owner.max_discharge_power,
                            reading.max_discharge,
                            learned.max_discharge_w,
                        ],
                        sustainable.highest,
                    ),
                };
            }
        };
        BatteryCondition::OutOfService { cause }
    }
}

/// Returns the lowest of the owner's, the reported and the learned limit, and `sustainable_w`.
fn find_derate(rating: Power, limits: [Option<Power>; 3], sustainable_w: f64) -> Option<Derate> {
    let causes = [Cause::OwnerLimit, Cause::ReportedLimit, Cause::HiddenLimit];
    let lowest = (limits.into_iter().zip(causes))
        .filter_map(|(limit, cause)| Some((limit?, cause)))
        .filter(|(limit, _)| (limit.0 as f64) < MAX_LIMIT_SHARE * rating.0 as f64)
        .min_by_key(|(limit, _)| *limit);
    if sustainable_w < MAX_LIMIT_SHARE * lowest.map_or(rating, |(limit, _)| limit).0 as f64 {
        return Some(Derate {
            limit_w: None,
            cause: Cause::ChargeLimit,
        });
    }
    lowest.map(|(limit, cause)| Derate {
        limit_w: Some(limit),
        cause,
    })
}
