//! The energy that a meter bills in total, which is what a site's statements and adjustments sum to.

mod discontinuities;
mod exactness;
mod faults;
mod reversals;

use nexbridge_meter::*;
use nexbridge_types::{BatteryReading, FleetTime};

/// A site's meter across its processes.
struct Bill {
    meter: Meter,
    limits: Limits,
    total: Registers,
    /// The integrated power, which an owner can have billed instead.
    integrated: Registers,
    /// Whether the newest reading has marked its interval, or would if that ended with it.
    is_marked: bool,
}

impl Bill {
    fn new(baseline: Sample, limits: Limits) -> Self {
        Self {
            meter: Meter::new(baseline),
            limits,
            total: Registers::default(),
            integrated: Registers::default(),
            is_marked: false,
        }
    }

    fn handle_reading(&mut self, time: FleetTime, reading: &BatteryReading, charge: MaskedCharge) {
        let increase = (self.meter).handle_reading(time, reading, charge, self.limits);
        self.total += increase.billed;
        self.integrated += increase.integrated;
        self.is_marked = increase.is_estimated
            || (increase.true_ups.iter().flatten())
                .any(|true_up| true_up.is_estimated && !increase.is_after_gap)
            || self.get_estimates() != Registers::default();
    }

    fn get_estimates(&self) -> Registers {
        self.meter.get_sample().get_estimates()
    }

    fn restart_site(&mut self) {
        self.meter = Meter::new(self.meter.get_sample());
    }

    /// A restart precedes each gap of over 3 s.
    fn restart_before(&mut self, time: FleetTime) {
        if time.0 > self.meter.get_sample().time.0 + MAX_READING_GAP_MS {
            self.restart_site();
        }
    }
}
