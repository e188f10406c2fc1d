//! Random fleets.

use nexbridge_battery::{ChargeOffset, TrueCharge};
use nexbridge_battery_simulator::BatteryParameters;
use nexbridge_types::{Energy, Nameplate, Power, SecretKey};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::RangeInclusive;

/// The range of a uniformly drawn initial level.
#[derive(Clone)]
pub enum InitialCharge {
    Percent(RangeInclusive<f64>),
    /// Around 50%, and at most this many seconds from the band at the site's own power.
    SecondsFromBand(f64),
}

#[derive(Clone, Copy)]
pub struct SiteParameters {
    pub battery: BatteryParameters,
    pub offset: ChargeOffset,
}

/// Draws sites from `nameplates`, or of 0.5 to 4 MWh and 0.25C, 0.5C or 1C if it is empty.
pub fn generate_sites(
    site_count: usize,
    nameplates: &[Nameplate],
    initial_charge: &InitialCharge,
    seed: u64,
) -> Vec<SiteParameters> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let generate_site = |_| {
        let capacity = rng.random_range(500..=4000) * 1000;
        let rating = Power(capacity >> rng.random_range(0..3));
        let reference = Nameplate {
            capacity: Energy(capacity),
            max_charge: rating,
            max_discharge: rating,
        };
        let nameplate = nameplates.choose(&mut rng).copied().unwrap_or(reference);
        let charge_percent = match initial_charge.clone() {
            InitialCharge::Percent(range) => range,
            InitialCharge::SecondsFromBand(time_s) => {
                let c_rate = nameplate.max_charge.min(nameplate.max_discharge).0 as f64
                    / nameplate.capacity.0 as f64;
                let spread = 2.0 + c_rate * time_s / 36.0;
                50.0 - spread..=50.0 + spread
            }
        };
        SiteParameters {
            battery: BatteryParameters {
                nameplate,
                initial_charge: TrueCharge::from_percent(rng.random_range(charge_percent)),
                round_trip_efficiency_percent: rng.random_range(85.0..95.0),
                inverter: nexbridge_scenario::Inverter::IDEAL,
                meter_seed: 0,
            },
            offset: ChargeOffset::from_secret(&SecretKey::from_bytes(rng.random())),
        }
    };
    (0..site_count).map(generate_site).collect()
}
