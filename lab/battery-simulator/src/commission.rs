//! Runs the production commissioning procedure against a battery model, on virtual time.

use crate::{BatteryModel, BatteryParameters};
use nexbridge_battery::{ChargeOffset, TrueCharge};
use nexbridge_dispatch::commission::{Check, CommissionOptions, Commissioning};
use nexbridge_scenario::Scenario;
use nexbridge_types::battery::TimerTolerance;
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, Instant, Power, SecretKey};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

/// Each request and each response takes up to this time, so the procedure sees no exact times.
const MAX_LATENCY: Duration = Duration::from_millis(1);

/// Commissions a half-full copy of a site's battery, as its owner would have done before the run.
/// Returns `None` if the scenario has no commissioning or the battery fails it.
pub fn commission_site(scenario: &Scenario, site_index: usize) -> Option<InverterProfile> {
    let site = &scenario.sites[site_index];
    let share =
        Some(scenario.settings.commissioning_percent / 100.0).filter(|share| *share > 0.0)?;
    let parameters = BatteryParameters::from_site(site, scenario.get_inverter(site_index));
    let mut model = BatteryModel::new(BatteryParameters {
        initial_charge: TrueCharge::from_percent(50.0),
        meter_seed: !parameters.meter_seed,
        ..parameters
    });
    let test_power = Power((share * site.nameplate.get_rating().0 as f64) as i64);
    commission_model(&mut model, Some(test_power), parameters.meter_seed, |_| {})
        .inspect_err(|check| log::info!("site {} runs without a profile: {check}", site.id))
        .ok()
}

/// `alter_reading` lets a test falsify the registers.
pub fn commission_model(
    model: &mut BatteryModel,
    test_power: Option<Power>,
    seed: u64,
    mut alter_reading: impl FnMut(&mut BatteryReading),
) -> Result<InverterProfile, Check> {
    // The driver uses this timeout until the timer has been measured.
    let timeout = TimerTolerance::SUNSPEC.select_timeout(Duration::ZERO);
    *model = model.clone().with_revert_timeout(timeout);
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut draw_latency =
        || Duration::from_micros(rng.random_range(0..=MAX_LATENCY.as_micros() as u64));
    let offset = ChargeOffset::from_secret(&SecretKey::from_bytes([0; 32]));
    let options = CommissionOptions {
        nameplate: model.get_nameplate(),
        owner_limits: Default::default(),
        test_power,
    };
    let mut commissioning = Commissioning::new(Instant(0), options);
    loop {
        let mut now = commissioning.get_next_poll_time() + draw_latency();
        model.advance(now);
        let mut reading = model.get_reading(offset).expect("the model answers");
        alter_reading(&mut reading);
        now += draw_latency();
        commissioning.handle_reading(now, reading);
        if let Some(power) = commissioning.poll_write(now) {
            model.set_power(now + draw_latency(), power);
        }
        if let Some(outcome) = commissioning.get_outcome() {
            return outcome;
        }
    }
}
