//! The conditions of a status that need the operator's attention.

use super::baseline::find_baseline_alarm;
use nexbridge_api::quantity::format_quantity;
use nexbridge_api::{Alarm, Severity, Status};

/// The most severe come first. The dashboard and `nexbridge status` show the same list.
pub(super) fn list_alarms(status: &Status) -> Vec<Alarm> {
    let mut alarms = Vec::new();
    let mut add_alarm = |severity, message: String| alarms.push(Alarm { severity, message });
    if let Some(stop) = &status.stop {
        add_alarm(
            Severity::Critical,
            format!("Stopped by the operator with {}", stop.describe_key()),
        );
    }
    if !status.is_fresh {
        add_alarm(Severity::Critical, "No fresh figures".into());
        return alarms;
    }
    let unreachable_count = status.count_lost_sites().map_or(0, |(count, _)| count);
    let lost_capacity_wh = status.unreachable_capacity_wh.unwrap_or(0)
        + status.out_of_service_capacity_wh.unwrap_or(0);
    if status.reachable_site_count == Some(0) {
        add_alarm(Severity::Critical, "No site is reachable".into());
    } else if lost_capacity_wh >= status.total_capacity_wh {
        add_alarm(Severity::Critical, "No site is in service".into());
    } else if unreachable_count > 0 {
        let message = format!(
            "Unreachable sites: {unreachable_count} of {}",
            status.site_count - status.pending_site_count
        );
        add_alarm(Severity::Warning, message);
    }
    if let Some(capacity_wh) = (status.out_of_service_capacity_wh)
        .filter(|capacity_wh| *capacity_wh > 0 && lost_capacity_wh < status.total_capacity_wh)
    {
        let [capacity, total] =
            [capacity_wh, status.total_capacity_wh].map(|value| format_quantity(value, "Wh"));
        add_alarm(
            Severity::Warning,
            format!("Capacity out of service: {capacity} of {total}"),
        );
    }
    if !status.holds_command {
        let message = "No gateway majority: the command is not delivered here";
        add_alarm(Severity::Critical, message.into());
    }
    if let Some(shortfall_w) = (status.shortfall_w).filter(|_| status.is_shortfall_persistent) {
        let message = format!("Shortfall of {}", format_quantity(shortfall_w, "W"));
        add_alarm(Severity::Critical, message);
    }
    let gateway_count = status.reachable_gateways.len() as u32;
    if status.holds_command && gateway_count < status.gateway_count {
        let message = format!(
            "Reachable gateways: {gateway_count} of {}",
            status.gateway_count
        );
        add_alarm(Severity::Warning, message);
    }
    if let Some(power_w) = status.uncontrolled_w.filter(|power_w| *power_w > 0) {
        let power = format_quantity(power_w, "W");
        add_alarm(
            Severity::Warning,
            format!("Up to {power} may still flow at unreachable sites or batteries"),
        );
    }
    alarms.extend(find_baseline_alarm(status));
    alarms.sort_by_key(|alarm| alarm.severity);
    alarms
}
