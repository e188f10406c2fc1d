//! The initiator's decision on how much discrepancy the sites of its epoch share.
//!
//! The sum of their metered energy minus accrued shares is the discrepancy only if no site is
//! missing. Every case sets a level, so a later correction replaces an earlier or missed one.

use super::FleetSum;
use super::lanes::{Lanes, Resolution};
use crate::Interval;
use nexbridge_types::{Energy, FleetParameters, Instant, RoundReport};
use std::time::Duration;

/// How long an initiator withholds its totals for the sum over all groups. It covers the 4 s for
/// which that epoch waits for a node to join.
const FLEET_SUM_TIMEOUT: Duration = Duration::from_secs(5);
/// The battery of a site that has left has stopped after this time.
const SETTLING_TIME: Duration = Duration::from_secs(4);
/// Twice the time of a site's rated power by which its reported position can differ from its true one.
/// The rounds report the start of balancing 2 s late.
const POSITION_ERROR_TIME_S: i128 = 4;

/// The sites that dispatch has counted in every round from `since` on.
#[derive(Clone, Copy)]
struct Membership {
    /// Their number, their capacity, and whether they hold the command.
    identity: (u32, Energy, bool),
    since: Instant,
}

/// The first epoch of a membership that lacks sites.
#[derive(Clone, Copy)]
struct Anchor {
    /// The membership's start and the epoch's total readiness, which changes with the manifest.
    identity: (Instant, i64),
    /// What the absent sites' positions leave of the sum. It is constant while they stay absent.
    unshared_wh: i64,
}

pub(crate) struct Corrector {
    pub fleet_sum: FleetSum,
    membership: Option<Membership>,
    anchor: Option<Anchor>,
    /// The last interval that needed the sum over all groups, and the end of the wait for it.
    wait: Option<(Interval, Instant)>,
}

/// What the initiator knows about its finished epoch.
pub(crate) struct GatheredEpoch {
    pub interval: Interval,
    pub interval_end: Instant,
    pub own_input: Lanes,
    pub totals: Lanes,
}

fn is_ready(totals: &Lanes, parameters: &FleetParameters) -> bool {
    i128::from(totals.readiness)
        == i128::from(totals.site_count) * (i128::from(parameters.revision) + 1)
}

fn is_whole_fleet(totals: &Lanes, parameters: &FleetParameters) -> bool {
    totals.site_count == i64::from(parameters.site_count) && is_ready(totals, parameters)
}

/// The part of the fleet's discrepancy that falls to the group's service.
fn compute_group_part_wh(group: &Lanes, fleet: &Lanes) -> Option<i64> {
    let product = i128::from(fleet.discrepancy_wh) * i128::from(group.service_kwh_s);
    let divisor = i128::from(fleet.service_kwh_s);
    let part_wh = (product + product.signum() * divisor / 2).checked_div(divisor)?;
    part_wh.try_into().ok()
}

/// The booked corrections plus the sites' new terms. `None` if the sampling errors in the absent
/// sites' terms could cancel most of those, so that no correction is the better estimate.
fn estimate_discrepancy_wh(totals: &Lanes, parameters: &FleetParameters) -> Option<i64> {
    let absent_rating_w = i128::from(parameters.total_rating.0) - i128::from(totals.rating_w);
    let threshold_wh = absent_rating_w * POSITION_ERROR_TIME_S / 3600;
    (totals.correction_wh.checked_add(totals.new_discrepancy_wh))
        .filter(|_| i128::from(totals.new_discrepancy_wh).abs() > threshold_wh)
}

impl Corrector {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            fleet_sum: FleetSum::new(seed),
            membership: None,
            anchor: None,
            wait: None,
        }
    }

    pub fn handle_report(&mut self, now: Instant, report: &RoundReport) {
        let identity = (
            report.site_count,
            report.reachable_capacity,
            report.holds_command,
        );
        if (self.membership).is_none_or(|membership| membership.identity != identity) {
            self.membership = Some(Membership {
                identity,
                since: now,
            });
        }
    }

    pub fn handle_expiry(&mut self) {
        self.membership = None;
    }

    /// Returns `None` while it waits for the sum over all groups.
    pub fn resolve_totals(
        &mut self,
        now: Instant,
        epoch: &GatheredEpoch,
        parameters: &FleetParameters,
    ) -> Option<Resolution> {
        let totals = epoch.totals;
        let is_waiting = (self.wait).is_some_and(|(interval, _)| interval == epoch.interval);
        let is_fleet_reachable = (self.membership)
            .is_some_and(|membership| membership.identity.0 == parameters.site_count);
        let discrepancy_wh = if !is_ready(&totals, parameters) {
            None
        } else if is_whole_fleet(&totals, parameters) {
            Some(totals.discrepancy_wh)
        } else if totals.cut_checksum == 0 && (is_fleet_reachable || is_waiting) {
            // A group that a fault has cut off does not wait, because its saves are late already.
            if !is_waiting {
                self.wait = Some((epoch.interval, now + FLEET_SUM_TIMEOUT));
                (self.fleet_sum).start_sum(now, epoch.interval, epoch.own_input);
            }
            let fleet = self.fleet_sum.get_totals(epoch.interval);
            if fleet.is_none() && self.poll_timeout(now).is_some() {
                return None;
            }
            (fleet.filter(|fleet| is_whole_fleet(fleet, parameters)))
                .and_then(|fleet| compute_group_part_wh(&totals, &fleet))
        } else {
            self.compute_provisional_wh(epoch, parameters)
        };
        Some(Resolution::new(totals, discrepancy_wh))
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.wait.map(|(_, time)| time).filter(|time| *time > now)
    }

    /// While the same sites hold the command, the others' positions are constant. Any change in the
    /// sum is then new discrepancy. Across a change in membership, the sites' own terms estimate it.
    fn compute_provisional_wh(
        &mut self,
        epoch: &GatheredEpoch,
        parameters: &FleetParameters,
    ) -> Option<i64> {
        let totals = &epoch.totals;
        let membership = self.membership.filter(|membership| {
            let (site_count, _, holds_command) = membership.identity;
            holds_command && i64::from(site_count) == totals.site_count
        });
        // Any other minority keeps its terms for a later clearing, because too few sites would share them.
        if membership.is_none() && totals.site_count <= i64::from(parameters.site_count / 2) {
            return None;
        }
        let estimate_wh = estimate_discrepancy_wh(totals, parameters);
        let Some(Membership { since, .. }) =
            membership.filter(|membership| membership.since + SETTLING_TIME <= epoch.interval_end)
        else {
            return estimate_wh;
        };
        let identity = (since, totals.readiness);
        if let Some(anchor) = self.anchor.filter(|anchor| anchor.identity == identity) {
            return totals.discrepancy_wh.checked_sub(anchor.unshared_wh);
        }
        let shared_wh = estimate_wh.unwrap_or(totals.correction_wh);
        self.anchor = Some(Anchor {
            identity,
            unshared_wh: totals.discrepancy_wh.checked_sub(shared_wh)?,
        });
        estimate_wh
    }
}
