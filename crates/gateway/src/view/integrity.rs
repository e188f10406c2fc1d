//! The audit's part of the status.

use nexbridge_api::{Alarm, Exclusion, ExclusionKind, Severity, Status};
use nexbridge_audit::{AuditStatus, POWER_CAP, Sanction, Verdict};

pub(super) fn add_audit_status(status: &mut Status, audit: &AuditStatus) {
    status.grid_meter_w = audit.grid_power.map(|power| power.0);
    status.audit_count = audit.audit_count;
    status.exclusions = audit.verdicts.iter().filter_map(convert_verdict).collect();
    let mut add_alarm = |severity, message| status.alarms.push(Alarm { severity, message });
    if let Some(suspicion) = audit.alarm {
        add_alarm(Severity::Critical, suspicion.to_string());
    }
    if audit.has_grid_meter && audit.grid_power.is_none() {
        add_alarm(Severity::Warning, "The grid meter does not answer".into());
    }
    for verdict in &audit.verdicts {
        if verdict.sanction == POWER_CAP {
            status.uncontrolled_w = None;
            add_alarm(Severity::Critical, verdict.to_string());
        } else {
            add_alarm(Severity::Warning, verdict.to_string());
        }
    }
    status.alarms.sort_by_key(|alarm| alarm.severity);
}

fn convert_verdict(verdict: &Verdict) -> Option<Exclusion> {
    let (kind, peer) = match verdict.sanction {
        Sanction::Named => (ExclusionKind::Named, None),
        Sanction::Suspended => (ExclusionKind::Suspended, None),
        Sanction::LinkCut { peer } | Sanction::LinkSuspended { peer } => {
            (ExclusionKind::LinkCut, Some(peer.0))
        }
        Sanction::Unaudited { .. } | Sanction::ExcessPower { .. } => return None,
    };
    Some(Exclusion {
        kind,
        site_id: verdict.site.0,
        peer_site_id: peer,
        issued_at_ms: verdict.issued_at.0,
        expires_at_ms: verdict.get_expiry().map(|time| time.0),
    })
}
