//! What the total of an initiator's epoch shows about the sites of its basis.

use super::latency::MAX_AGE_FACTOR;
use crate::command::HeldLease;
use crate::wire::gathered::Gathered;
use crate::wire::lanes::MissingPower;
use nexbridge_dispatch::FleetTotals;
use nexbridge_types::{Energy, Instant, Power};
use std::time::Duration;

/// A reversal of the command moves half a tolerance at sites with this share of the capacity.
const MAX_MINOR_SHARE: f64 = 0.0025;
/// A hold may exceed what the offered limits explain by the ratings of this many mean sites, whose limits may have changed.
const UNEXPLAINED_SITE_COUNT: f64 = 4.0;

/// An epoch of the issuer's term that has finished.
pub struct FinishedEpoch {
    pub gathered: Gathered,
    pub started_at: Instant,
    pub has_quorum: bool,
    /// The nodes that the total omits although they are running and connected.
    pub withdrawn_count: u32,
    /// The lease whose sites it has counted separately.
    pub basis: Option<HeldLease>,
    /// That of the manifest's sites.
    pub enrolled_capacity: Energy,
}

impl FinishedEpoch {
    pub fn get_site_count(&self) -> u32 {
        self.gathered.result.totals.get_site_count()
    }

    pub fn has_same_sites(&self, other: &Self) -> bool {
        self.gathered.result.membership_digest == other.gathered.result.membership_digest
    }

    /// Counts the sites of the basis that it omits, or that have restarted. It is a lower bound.
    pub fn count_lost_sites(&self) -> u32 {
        let basis_count = self.basis.as_ref().map_or(0, HeldLease::get_site_count);
        let kept_count = (self.get_site_count()).saturating_sub(self.gathered.idle_site_count);
        basis_count.saturating_sub(kept_count)
    }

    /// Returns the share of the basis's capacity that it omits. Sites that have joined do not offset it.
    pub fn compute_lost_share(&self) -> f64 {
        let capacity =
            (self.basis.as_ref()).map_or(Energy::ZERO, |basis| get_capacity(&basis.totals));
        ((capacity - self.gathered.kept_capacity).0 as f64 / capacity.0.max(1) as f64)
            .clamp(0.0, 1.0)
    }

    /// Returns the capacity that has entered service since `basis`, as a share of that lease's. No audit covers the
    /// kept capacity, so it is limited to what `basis` lacks.
    fn compute_joined_share(&self, basis: &HeldLease) -> f64 {
        let basis_capacity = get_capacity(&basis.totals);
        let joined = (get_capacity(&self.gathered.result.totals) - self.gathered.kept_capacity)
            .min(self.enrolled_capacity - basis_capacity);
        joined.0.max(0) as f64 / basis_capacity.0.max(1) as f64
    }

    pub fn has_major_loss(&self) -> bool {
        self.compute_lost_share() > MAX_MINOR_SHARE
    }

    /// Whether withdrawals explain the lost sites and `gateway_count` lost gateways.
    pub fn explains_by_withdrawals(&self, gateway_count: u32) -> bool {
        self.withdrawn_count >= (self.count_lost_sites() + gateway_count).max(1)
    }

    /// Whether it lacks a major part of `previous`, and only nodes that have withdrawn. They still follow the leases.
    pub fn lacks_only_withdrawn_nodes(&self, previous: &Self) -> bool {
        let (result, previous_result) = (&self.gathered.result, &previous.gathered.result);
        let gateway_count = (previous_result.gateways.0 & !result.gateways.0).count_ones();
        self.explains_by_withdrawals(gateway_count)
            && (is_major_loss(get_capacity(&previous_result.totals), &result.totals)
                || previous.has_quorum && !self.has_quorum)
    }

    /// Whether it counts every site of `lease`.
    pub fn keeps_sites(&self, lease: &HeldLease) -> bool {
        let result = &self.gathered.result;
        // Sites that await a proof, or have left the basis for the next term's `lease`, are running too.
        let keeps_basis = result.keeps_basis
            || self.count_lost_sites() == 0 && self.compute_lost_share() == 0.0
            || (self.basis.as_ref())
                .is_some_and(|basis| basis.result_id.rank != lease.result_id.rank);
        // `lease` may have sites that the basis lacked.
        keeps_basis && self.get_site_count() >= lease.get_site_count()
            || result.membership_digest == lease.membership_digest
    }

    /// Whether the gateway that has issued `basis` is lost, and this term has replaced its own.
    pub fn lacks_initiator_of(&self, basis: &HeldLease) -> bool {
        let index = basis.initiator.get_gateway_index();
        index.is_some_and(|index| !self.gathered.result.gateways.contains_index(index))
    }

    /// Returns the time in which a setpoint reaches every site.
    pub fn get_flood_time(&self) -> Duration {
        self.gathered.mean_age * MAX_AGE_FACTOR
    }

    /// Returns the power of the sites of `basis` that it omits. No audit covers its lanes, so each power is limited to
    /// its command or to what those sites have offered.
    pub fn measure_missing_power(&self, basis: &HeldLease) -> MissingPower {
        let (mut missing, totals) = (self.gathered.missing_power, &self.gathered.result.totals);
        let joined_share = self.compute_joined_share(basis);
        for (power, command) in missing.powers.iter_mut().zip(missing.commands) {
            *power = limit_power(*power, command, [&basis.totals, totals], joined_share);
        }
        missing
    }

    /// Returns the part of the hold `index` of `basis` that the counted sites deliver. It is limited likewise.
    pub fn measure_returned_power(&self, basis: &HeldLease, index: usize) -> Power {
        let (gathered, hold) = (&self.gathered, &basis.holds[index]);
        let mut power = gathered.returned_powers[index];
        // A site that has yet to learn that it is omitted still reports a share.
        if index == 0 && gathered.result.keeps_basis {
            power -= gathered.missing_power.interpolate(hold.command);
        }
        let allowed = power.clamp(
            hold.lowest_power.min(Power::ZERO),
            hold.highest_power.max(Power::ZERO),
        );
        limit_power(
            power,
            allowed,
            [&gathered.result.totals, &basis.totals],
            0.0,
        )
    }
}

/// Limits `power` to the range that spans zero, `allowed`, and the limits that `larger` has and `smaller` lacks. Other
/// sites have replaced `replaced_share` of the limits of `larger`.
fn limit_power(
    power: Power,
    allowed: Power,
    [larger, smaller]: [&FleetTotals; 2],
    replaced_share: f64,
) -> Power {
    let margin_share =
        replaced_share + UNEXPLAINED_SITE_COUNT / f64::from(larger.get_site_count().max(1));
    let [lowest, highest] = [Power(i64::MIN), Power(i64::MAX)].map(|limit| {
        let offered = larger.clamp_power(limit);
        let margin = (offered.0 as f64 * margin_share) as i64;
        offered - smaller.clamp_power(limit) + Power(margin)
    });
    power.clamp(
        lowest.min(allowed).min(Power::ZERO),
        highest.max(allowed).max(Power::ZERO),
    )
}

pub fn get_capacity(totals: &FleetTotals) -> Energy {
    totals.build_report(Power::ZERO).in_service_capacity
}

pub fn is_major_loss(previous_capacity: Energy, totals: &FleetTotals) -> bool {
    (previous_capacity - get_capacity(totals)).0 as f64
        > MAX_MINOR_SHARE * previous_capacity.0 as f64
}
