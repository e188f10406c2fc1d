//! A battery that moves both ways, with a meter that can fail.

use nexbridge_settlement::Registers;
use nexbridge_types::{BatteryReading, Energy, MeterId, OffsetCharge, Power};

/// The test fleet's sites have 1 MW and 1 MWh.
pub const MAX_RATE_WH: i64 = 277;
const CAPACITY_WH: f64 = 1e6;
const MODULUS_WH: i64 = 1 << 32;

/// How the registers are installed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Wiring {
    #[default]
    Correct,
    Reversed,
    /// They count this many times the energy.
    Gain(i64),
}

/// What the registers show. They keep counting.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Display {
    #[default]
    Counts,
    Zeros,
    Constant([i64; 2]),
    Scaled(i64),
    /// The battery does not answer.
    Silent,
}

#[derive(Default)]
pub struct FaultyBattery {
    /// In Wh per second, and positive for discharge.
    pub rate_wh: i64,
    pub wiring: Wiring,
    pub display: Display,
    pub counters_wh: [i64; 2],
    pub serial_number: u32,
    /// The true energy of each second.
    pub energies: Vec<Registers>,
    stored_wh: f64,
    /// How much longer it keeps its power without its site.
    watchdog_s: u32,
}

impl FaultyBattery {
    pub fn get_counts_wh(&self) -> [i64; 2] {
        self.counters_wh.map(|wh| wh % MODULUS_WH)
    }

    /// Advances by a second. The power register reads 1% high.
    pub fn run_second(&mut self, is_commanded: bool) -> Option<BatteryReading> {
        let is_reached = is_commanded && self.display != Display::Silent;
        self.watchdog_s = if is_reached {
            3
        } else {
            self.watchdog_s.saturating_sub(1)
        };
        let rate_wh = self.rate_wh * i64::from(self.watchdog_s > 0);
        let energies_wh = [rate_wh.max(0), (-rate_wh).max(0)];
        self.energies.push(energies_wh.into());
        self.stored_wh += 0.95 * energies_wh[1] as f64 - energies_wh[0] as f64 / 0.95;
        for (index, counter_wh) in self.counters_wh.iter_mut().enumerate() {
            *counter_wh += match self.wiring {
                Wiring::Correct => energies_wh[index],
                Wiring::Reversed => energies_wh[1 - index],
                Wiring::Gain(gain) => gain * energies_wh[index],
            };
        }
        let [discharged_wh, charged_wh] = match self.display {
            Display::Counts => self.get_counts_wh(),
            Display::Zeros => [0, 0],
            Display::Constant(values_wh) => values_wh,
            Display::Scaled(factor) => self.counters_wh.map(|wh| factor * wh),
            Display::Silent => return None,
        };
        Some(BatteryReading {
            charge: OffsetCharge::from_percent(50.0 + 100.0 * self.stored_wh / CAPACITY_WH),
            power: Power(rate_wh * 3_636),
            discharged_energy: Energy(discharged_wh),
            charged_energy: Energy(charged_wh),
            meter_id: MeterId::from_registers("layout", &self.serial_number.to_string()),
            ..BatteryReading::default()
        })
    }
}
