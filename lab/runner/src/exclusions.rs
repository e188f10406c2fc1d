//! Turns the verdicts in a gateway's status into rows of `exclusions.csv`.

use nexbridge_api::{self as api, Status};
use nexbridge_scenario::traces::{ExclusionKind, ExclusionRow};
use nexbridge_types::NodeId;

/// A row and the gateways' copies of its verdict expire this close to each other.
const EXPIRY_MARGIN_S: f64 = 5.0;

/// Appends the exclusions of `status` that `rows` lacks.
pub fn record_exclusions(rows: &mut Vec<ExclusionRow>, time_s: f64, status: &Status) {
    for exclusion in &status.exclusions {
        let compute_remaining_s =
            |expiry_ms: u64| expiry_ms.saturating_sub(status.fleet_time_ms) as f64 / 1e3;
        let row = ExclusionRow {
            time_s,
            kind: match exclusion.kind {
                api::ExclusionKind::Named => ExclusionKind::Named,
                api::ExclusionKind::Suspended => ExclusionKind::Suspended,
                api::ExclusionKind::LinkCut => ExclusionKind::LinkCut,
            },
            site_id: NodeId(exclusion.site_id),
            peer_site_id: exclusion.peer_site_id.map(NodeId),
            duration_s: exclusion.expires_at_ms.map(compute_remaining_s),
        };
        let get_end_s = |row: &ExclusionRow| row.time_s + row.duration_s.unwrap_or(f64::INFINITY);
        let is_recorded = rows.iter().any(|other| {
            (other.kind, other.site_id, other.peer_site_id)
                == (row.kind, row.site_id, row.peer_site_id)
                && get_end_s(&row) <= get_end_s(other) + EXPIRY_MARGIN_S
        });
        if !is_recorded {
            rows.push(row);
        }
    }
}
