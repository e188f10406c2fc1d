//! One site's offers.

use crate::offer::*;
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};

const KNOTS_PERCENT: [f64; KNOT_COUNT] = [1e3, 6.0, 1.0, 0.15, 0.0, -0.15, -1.0, -6.0, -1e3];
const TIME_CONSTANT_S: f64 = 12.0;

pub struct Controller {
    nameplate: Nameplate,
    reading: Option<BatteryReading>,
}

impl Controller {
    pub fn new(nameplate: Nameplate) -> Self {
        Self {
            nameplate,
            reading: None,
        }
    }

    /// Takes one poll of the battery, about once a second. `None` means that it does not answer.
    pub fn handle_reading(&mut self, _now: Instant, reading: Option<BatteryReading>) {
        self.reading = reading;
    }

    /// Takes the power that the mesh assigns to the site, and returns the power to write to the battery.
    pub fn handle_assignment(&mut self, _now: Instant, power: Power) -> Power {
        power.clamp(-self.nameplate.max_charge, self.nameplate.max_discharge)
    }

    /// Builds the input to a new epoch. `totals` is the newest result and `target` the current fleet power.
    pub fn build_offer(
        &mut self,
        _now: Instant,
        unit: LaneUnit,
        totals: Option<&FleetTotals>,
        _target: Power,
    ) -> Offer {
        let mut lanes = [0; LANE_COUNT];
        let capacity = self.nameplate.capacity.0 as f64;
        lanes[SITE_COUNT_LANE] = 1;
        lanes[REACHABLE_CAPACITY_LANE] = unit.encode(capacity);
        if let Some(reading) = self.reading.filter(|reading| reading.is_operating) {
            let level = reading.charge.get_percent();
            let distance = totals
                .and_then(FleetTotals::get_mean_charge_percent)
                .map_or(0.0, |mean| level - mean);
            let gain = capacity * 36.0 / TIME_CONSTANT_S;
            let highest = (gain * (level - 0.9)).clamp(0.0, self.nameplate.max_discharge.0 as f64);
            let lowest = -(gain * (99.1 - level)).clamp(0.0, self.nameplate.max_charge.0 as f64);
            for (lane, knot) in lanes.iter_mut().zip(KNOTS_PERCENT) {
                *lane = unit.encode((gain * (distance - knot)).clamp(lowest, highest));
            }
            lanes[IN_SERVICE_CAPACITY_LANE] = unit.encode(capacity);
            lanes[STORED_ENERGY_LANE] = unit.encode(capacity * level / 100.0);
            lanes[METERED_POWER_LANE] = unit.encode(reading.power.0 as f64);
            lanes[UNBALANCED_COUNT_LANE] = i32::from(distance.abs() > 1.1);
        }
        Offer { lanes }
    }
}
