//! What the site tells the gateways about the time after which its battery idles without writes.

use nexbridge_battery::DeviceStatus;
use nexbridge_types::inverter::{BatteryCondition, Cause};
use std::time::Duration;

/// Returns `None` if the battery may keep its power. A poll without a reading leaves `previous` in force.
/// A battery that does not follow its setpoints, as under local control, obeys no watchdog either.
pub fn compute_watchdog_timeout(
    previous: Option<Duration>,
    condition: BatteryCondition,
    status: &DeviceStatus,
    stop_time: Duration,
) -> Option<Duration> {
    match condition {
        BatteryCondition::OutOfService {
            cause: Cause::NotOperating | Cause::IgnoresSetpoint,
        } => None,
        BatteryCondition::Latched { .. }
        | BatteryCondition::OutOfService {
            cause: Cause::FrozenMeter,
        } if status.problem.is_some() => None,
        _ if status.problem.is_some() => previous,
        _ => (status.watchdog.filter(|_| !status.resumes_own_control))
            .map(|timeout| timeout.saturating_add(stop_time)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn battery_that_was_last_seen_under_local_control_has_no_watchdog() {
        let in_service = BatteryCondition::InService {
            charge_derate: None,
            discharge_derate: None,
        };
        let build_outage = |cause| BatteryCondition::OutOfService { cause };
        let mut timeout = None;
        for (condition, problem, expected_s) in [
            (in_service, None, Some(3)),
            (build_outage(Cause::NoReading), Some("silent"), Some(3)),
            (build_outage(Cause::NotOperating), Some("local"), None),
            (build_outage(Cause::NoReading), Some("silent"), None),
            (in_service, None, Some(3)),
            (build_outage(Cause::FrozenMeter), None, Some(3)),
            (build_outage(Cause::FrozenMeter), Some("local"), None),
            (build_outage(Cause::IgnoresSetpoint), None, None),
        ] {
            let status = DeviceStatus {
                problem: problem.map(String::from),
                watchdog: Some(Duration::from_secs(1)),
                ..DeviceStatus::default()
            };
            timeout = compute_watchdog_timeout(timeout, condition, &status, Duration::from_secs(2));
            assert_eq!(
                timeout,
                expected_s.map(Duration::from_secs),
                "{condition:?}"
            );
        }
    }
}
