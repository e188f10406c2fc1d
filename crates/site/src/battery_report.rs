//! Tells the owner why the battery offers less than its enrolled ratings.

use nexbridge_battery::DeviceStatus;
use nexbridge_types::inverter::{BatteryCondition, Cause, Derate};
use nexbridge_types::{Nameplate, Power};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A device's capacity register may be rounded, or may exclude a reserve.
const CAPACITY_TOLERANCE: f64 = 0.1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatteryReport {
    pub condition: BatteryCondition,
    /// The driver's detail on a missing reading or on a device that does not operate.
    pub device_problem: Option<String>,
    /// The time after which the device idles without writes. `None` if it keeps no such timeout.
    pub watchdog_s: Option<u64>,
    pub warnings: Vec<String>,
}

impl Default for BatteryReport {
    fn default() -> Self {
        Self {
            condition: BatteryCondition::OutOfService {
                cause: Cause::NoReading,
            },
            device_problem: None,
            watchdog_s: None,
            warnings: Vec::new(),
        }
    }
}

impl BatteryReport {
    pub(crate) fn new(
        condition: BatteryCondition,
        status: &DeviceStatus,
        enrolled: &Nameplate,
    ) -> Self {
        let mut warnings = Vec::from_iter(compare_capacity(status, enrolled));
        if status.watchdog.is_none() && status.problem.is_none() {
            warnings.push(
                "the device does not keep the watchdog's timeout, so its power would continue after a crash".into(),
            );
        }
        warnings.extend(describe_power_range(status));
        if status.is_energy_integrated {
            warnings.push(
                "the device has no energy counters, so the bill rests on its power readings and omits \
                 the time in which the site is down; add a meter with --meter".into(),
            );
        }
        Self {
            condition,
            device_problem: status.problem.clone(),
            watchdog_s: status.watchdog.as_ref().map(Duration::as_secs),
            warnings,
        }
    }

    /// One line for each reason why the battery is derated, out of service or latched off.
    pub fn describe_causes(&self) -> Vec<String> {
        match self.condition {
            BatteryCondition::InService {
                charge_derate,
                discharge_derate,
            } => [
                ("charging", charge_derate),
                ("discharging", discharge_derate),
            ]
            .into_iter()
            .filter_map(|(direction, derate)| Some(describe_derate(direction, derate?)))
            .collect(),
            BatteryCondition::OutOfService { cause } => vec![match &self.device_problem {
                Some(problem) => format!("out of service: {cause}: {problem}"),
                None => format!("out of service: {cause}"),
            }],
            BatteryCondition::Latched { cause } => vec![format!(
                "latched off: {cause}; after the repair, run `site clear-latch`"
            )],
        }
    }

    /// Logs what differs from `previous`. A limit that only changes its value is not logged again.
    pub(crate) fn log_changes(&self, previous: Option<&Self>) {
        if previous.map(Self::get_log_key) != Some(self.get_log_key()) {
            let causes = self.describe_causes();
            if causes.is_empty() {
                log::info!("battery: in service at its enrolled ratings");
            }
            causes
                .iter()
                .for_each(|cause| log::warn!("battery: {cause}"));
        }
        for warning in &self.warnings {
            if previous.is_none_or(|previous| !previous.warnings.contains(warning)) {
                log::warn!("battery: {warning}");
            }
        }
    }

    fn get_log_key(&self) -> (BatteryCondition, Option<&str>) {
        let mut condition = self.condition;
        let BatteryCondition::InService {
            charge_derate,
            discharge_derate,
        } = &mut condition
        else {
            return (condition, self.device_problem.as_deref());
        };
        for derate in charge_derate.iter_mut().chain(discharge_derate) {
            derate.limit_w = None;
        }
        (condition, None)
    }
}

fn describe_derate(direction: &str, Derate { limit_w, cause }: Derate) -> String {
    match limit_w {
        Some(Power(limit_w)) => {
            let limit_kw = limit_w as f64 / 1e3;
            format!("{direction} derated to {limit_kw:.1} kW: {cause}")
        }
        None => format!("{direction} derated: {cause}"),
    }
}

/// Returns a warning if the power register cannot hold the device's rating.
pub fn describe_power_range(status: &DeviceStatus) -> Option<String> {
    let range_kw = status.exceeded_power_range?.0 as f64 / 1e3;
    Some(format!(
        "the power register would wrap at {range_kw:.1} kW, so the site stays below that; correct the \
         device's scale factor, or add a meter with --meter. If the device fits that factor to the power, set \
         `automatic_power_scale` in its device file"
    ))
}

/// Returns a warning if the device reports another capacity than the enrolled one.
pub fn compare_capacity(status: &DeviceStatus, enrolled: &Nameplate) -> Option<String> {
    let [device_kwh, enrolled_kwh] =
        [status.ratings.capacity?, enrolled.capacity].map(|energy| energy.0 as f64 / 1e3);
    ((device_kwh - enrolled_kwh).abs() > CAPACITY_TOLERANCE * enrolled_kwh).then(|| {
        format!(
            "the device reports a capacity of {device_kwh} kWh, but {enrolled_kwh} kWh are enrolled, \
             which sets the fair share; ask the control room for `fleet set-ratings`"
        )
    })
}
