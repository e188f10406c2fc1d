//! The zones' powers and limits, and the events of the operator's changes.

use super::FleetView;
use nexbridge_api::zone::{ZoneLimit, ZoneList, ZoneStatus, ZoneSummary};
use nexbridge_api::{EventKind, LimitState, LimitTerms, Refusal, RefusalCode, Status};
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::zone::{Direction, QUERIED_ZONE_COUNT, ZoneId};
use nexbridge_types::{Instant, Power, RoundReport};
use nexbridge_zones::{PlannerHandle, ZoneState};
use std::collections::BTreeMap;
use std::time::Duration;

/// A power is shown for this long, plus this many periods for each round that all zones need. Every second or fourth
/// round sums some, and some rounds fail.
const MIN_POWER_LIFETIME: Duration = Duration::from_secs(15);
const LIFETIME_PERIOD_COUNT: u32 = 12;

#[derive(Default)]
pub(super) struct ZoneView {
    pub planner: PlannerHandle,
    /// With the start of the round that has summed it.
    powers: BTreeMap<ZoneId, (Power, Instant)>,
    /// Whether the newest sum has counted an unbalanced site whose envelope is below its rating.
    pub is_balancing_limited: bool,
}

impl ZoneView {
    /// Takes each round and total, with the operator's limits on zones that apply.
    pub fn handle_round(&mut self, now: Instant, report: &RoundReport, limits: Vec<Limit>) {
        self.planner.handle_round(now, report, limits);
        let Some(epoch) = report.zones else {
            self.is_balancing_limited = false;
            return;
        };
        let Some(sums) = report.zone_sums else { return };
        self.is_balancing_limited = sums.restricted_site_count > 0 || !report.holds_command;
        let Some(powers) = sums.powers else { return };
        for (id, power) in epoch.query.zone_ids.into_iter().zip(powers) {
            if let Some(id) = id.filter(|id| report.holds_command && self.planner.is_reported(*id))
            {
                let sample = (power, now - report.age);
                let newest = self.powers.entry(id).or_insert(sample);
                *newest = std::cmp::max_by_key(*newest, sample, |(_, time)| *time);
            }
        }
    }

    /// A new revision may give a zone other sites, or its id to another zone.
    pub fn discard_powers(&mut self) {
        self.powers.clear();
    }
}

impl FleetView {
    /// For the gateway's `ZoneService`.
    pub fn get_planner_handle(&self) -> PlannerHandle {
        self.zones.planner.clone()
    }

    pub(super) fn check_limited_zone(&self, limit: &Limit) -> Result<(), Refusal> {
        match limit.kind {
            LimitKind::Zone(name, _) if !self.zones.planner.has_zone(limit) => {
                let message = format!(
                    "revision {} of the manifest has no zone `{name}`",
                    self.parameters.revision
                );
                Err(Refusal::new(RefusalCode::InvalidRequest, message))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn build_zone_summary(
        &self,
        report: Option<&RoundReport>,
        commanded_w: i64,
    ) -> Option<ZoneSummary> {
        let planner = self.parameters.has_zones.then_some(&self.zones.planner)?;
        let [limits_export, limits_import] = planner.get_restrictions();
        Some(ZoneSummary {
            zone_count: planner.list_zones().len() as u32,
            is_command_limited: report.is_some_and(|report| {
                limits_export && commanded_w > report.available_discharge.0
                    || limits_import && -commanded_w > report.available_charge.0
            }),
        })
    }

    /// Lists at most `limit` zones.
    pub fn build_zone_list(&self, now: Instant, limit: usize) -> ZoneList {
        let states = self.zones.planner.list_zones();
        let names = BTreeMap::from_iter(
            states
                .iter()
                .take(limit)
                .map(|state| (state.id, state.zone.name)),
        );
        let round_count = states
            .iter()
            .filter(|state| state.is_reported)
            .count()
            .div_ceil(QUERIED_ZONE_COUNT);
        let lifetime = MIN_POWER_LIFETIME
            + self.parameters.get_epoch_period() * LIFETIME_PERIOD_COUNT * round_count as u32;
        let describe_zone = |state: &ZoneState| {
            let sample = (self.zones.powers.get(&state.id))
                .filter(|(_, time)| state.is_reported && now - *time <= lifetime);
            let [export, import] = Direction::ALL.map(|direction| ZoneLimit {
                limit_w: state.limits[direction as usize].map(|limit| limit.0),
                manifest_limit_w: state.zone.limits[direction as usize].map(|limit| limit.0),
                granted_w: state.granted[direction as usize].0,
            });
            ZoneStatus {
                zone: state.zone.name.to_string(),
                parent: state.zone.parent.map(|id| names[&id].to_string()),
                site_count: state.site_count,
                excluded_site_count: state.excluded_site_count,
                is_reported: state.is_reported,
                power_w: sample.map(|(power, _)| power.0),
                age_s: sample.map(|(_, time)| (now - *time).as_millis() as f64 / 1e3),
                export,
                import,
            }
        };
        ZoneList {
            zone_count: states.len(),
            zones: states.iter().take(limit).map(describe_zone).collect(),
        }
    }
}

/// Turns changes of the operator's limits on zones into events.
#[derive(Default)]
pub(super) struct ZoneLimitLog {
    /// By id, each limit that applies, and whether it has been delivered.
    limits: BTreeMap<[u8; 16], (LimitTerms, bool)>,
}

impl ZoneLimitLog {
    pub fn add_status(&mut self, status: &Status) -> Vec<(EventKind, String)> {
        let (mut previous, mut events) = (std::mem::take(&mut self.limits), Vec::new());
        let mut add_event = |kind, terms: &LimitTerms, change| {
            events.push((kind, format!("The limit of {terms} {change}")))
        };
        for held in (status.limits.iter()).filter(|held| held.applies() && !held.limit.is_cap()) {
            let was_delivered = previous
                .remove(&held.id.0)
                .map(|(_, is_delivered)| is_delivered);
            if was_delivered.is_none() {
                add_event(EventKind::LimitChanged, &held.limit, "applies");
            }
            let is_delivered = held.state == LimitState::Delivered || was_delivered == Some(true);
            if is_delivered && was_delivered != Some(true) {
                add_event(
                    EventKind::LimitDelivered,
                    &held.limit,
                    "binds at every site",
                );
            }
            self.limits.insert(held.id.0, (held.limit, is_delivered));
        }
        for (terms, _) in previous.values() {
            add_event(EventKind::LimitChanged, terms, "has ended");
        }
        events
    }
}
