//! The signs of a lie that a gateway can see.

use crate::message::Subject;
use nexbridge_dispatch::{FleetTotals, OfferQuantity};
use nexbridge_protocol::lanes::GATEWAY_LANE;
use nexbridge_protocol::{EpochSums, SumRecord};
use nexbridge_types::{FleetParameters, GatewaySet, Instant, Nameplate, Power, RoundReport};
use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;
use strum::VariantArray;

/// A sign must appear in this many successive results or epochs.
const CONFIRMATION_COUNT: usize = 4;
/// The fleet has this long to recover from a fault, which can cause any of the signs meanwhile.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Sites and meters may lag by this much, besides the age of a result.
const MAX_LAG: Duration = Duration::from_secs(3);
/// Exceeds the time from a loss of sites to the first result that is measured after their takeover.
const MIN_MISMATCH_DURATION: Duration = Duration::from_secs(4);
/// Two powers agree within this share of their magnitude, for losses and calibration,
const RELATIVE_TOLERANCE: f64 = 0.01;
/// plus this share of the fleet's rating.
const RATING_TOLERANCE: f64 = 0.001;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Suspicion {
    /// No sum reaches the gateway, or the masks of those that do are not cancelled.
    UnfinishedEpochs,
    /// The totals count no majority of the gateways, which a partition causes too.
    MissingGateways,
    ImplausibleTotals,
    GridMeterMismatch,
    /// The sites' meters miss the power that their offers imply by more than any site's rating.
    UndeliveredOffers,
}

/// The size of each [`Suspicion`]: a mismatch in W, or else 1. It is 0 for an absent one.
pub type Signs = [u64; Suspicion::VARIANTS.len()];

impl fmt::Display for Suspicion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::UnfinishedEpochs => "Epochs do not finish",
            Self::MissingGateways => "The fleet's totals miscount the gateways",
            Self::ImplausibleTotals => "The fleet's totals are impossible for its ratings",
            Self::GridMeterMismatch => "The grid meter contradicts the sites' meters",
            Self::UndeliveredOffers => "The sites do not deliver what they offer",
        })
    }
}

/// Compares the sites' metered power with the range of a reference's recent values.
#[derive(Default)]
struct Comparison {
    references: VecDeque<(Instant, Power)>,
    mismatch_count: usize,
    mismatch_started_at: Option<Instant>,
    /// The references are samples and can miss the transient of a fault, so a mismatch must outlast
    /// `MIN_MISMATCH_DURATION`. The size of that transient depends on charge levels, which an audit would reveal.
    is_mismatch_confirmed: bool,
    /// The smallest confirmed mismatch, until the powers agree while the range is too narrow to contain it.
    unrefuted_error_w: Option<u64>,
    newest_confirmed_error_w: u64,
}

impl Comparison {
    fn get_lasting_error_w(&self) -> u64 {
        (self.unrefuted_error_w).map_or(0, |_| self.newest_confirmed_error_w)
    }

    fn add_sample(
        &mut self,
        now: Instant,
        reference: Option<Power>,
        report: &RoundReport,
        floor_w: f64,
    ) {
        let Some(reference) = reference.filter(|_| report.holds_command) else {
            *self = Self::default();
            return;
        };
        self.references
            .retain(|(time, _)| now - *time <= report.age + MAX_LAG);
        self.references.push_back((now, reference));
        let references = self.references.iter().map(|(_, power)| *power);
        let lowest = references.clone().fold(reference, Power::min);
        let highest = references.fold(reference, Power::max);
        let nearest = report.metered_power.clamp(lowest, highest);
        let tolerance_w = RELATIVE_TOLERANCE * nearest.0.abs() as f64 + floor_w;
        let error_w = nearest.0.abs_diff(report.metered_power.0);
        if error_w as f64 > tolerance_w {
            self.mismatch_count += 1;
            let started_at = *self.mismatch_started_at.get_or_insert(now);
            self.is_mismatch_confirmed = self.mismatch_count >= CONFIRMATION_COUNT
                && now - started_at > MIN_MISMATCH_DURATION;
            if self.is_mismatch_confirmed {
                // A reference that lags behind a step exaggerates a few samples.
                self.unrefuted_error_w =
                    Some(self.unrefuted_error_w.unwrap_or(error_w).min(error_w));
                self.newest_confirmed_error_w = error_w;
            }
        } else {
            self.mismatch_count = 0;
            (self.mismatch_started_at, self.is_mismatch_confirmed) = (None, false);
            let range_w = highest.0.abs_diff(lowest.0) as f64;
            (self.unrefuted_error_w).take_if(|error_w| range_w + tolerance_w < *error_w as f64);
        }
    }
}

#[derive(Default)]
pub struct Detector {
    /// The sum of the sites' highest ratings.
    pub peak_rating: Power,
    grid_meter: Comparison,
    expected_power: Comparison,
}

/// Returns the total of an epoch that this node has started, and its record.
pub fn find_total(epoch: &EpochSums) -> Option<(FleetTotals, &SumRecord)> {
    let record = epoch
        .records
        .last()
        .filter(|record| record.sum.check == 0)?;
    let totals = FleetTotals {
        lanes: std::array::from_fn(|lane| record.sum.lanes[lane]),
        unit: epoch.unit,
        topic: nexbridge_dispatch::Topic::NONE,
    };
    Some((totals, record))
}

impl Detector {
    pub fn handle_round(
        &mut self,
        now: Instant,
        report: &RoundReport,
        grid_power: Option<Power>,
        (total_rating, max_site_rating): (Power, Power),
    ) {
        let floor_w = RATING_TOLERANCE * total_rating.0 as f64;
        self.grid_meter.add_sample(now, grid_power, report, floor_w);
        // No audit can refute an offer that is within a site's ratings.
        let floor_w = floor_w.max(max_site_rating.0 as f64);
        (self.expected_power).add_sample(now, Some(report.expected_power), report, floor_w);
    }

    /// `epochs` are the gateway's own ones, newest first. The most urgent suspicion is first.
    pub fn list_suspicions(
        &self,
        now: Instant,
        epochs: &[&EpochSums],
        parameters: &FleetParameters,
    ) -> Vec<Suspicion> {
        let totals = epochs.iter().map(|epoch| find_total(epoch));
        let implausible = (totals.clone().flatten())
            .take_while(|(totals, _)| !totals.is_plausible_for_peak(parameters, self.peak_rating));
        let without_majority = totals.flatten().take_while(|(_, record)| {
            !GatewaySet(record.sum.lanes[GATEWAY_LANE] as u16).is_majority_of(parameters.gateways)
        });
        let mut unfinished = (epochs.iter()).take_while(|epoch| find_total(epoch).is_none());
        let is_stalled = unfinished.any(|epoch| now - epoch.started_at >= RECOVERY_TIMEOUT);
        let signs = [
            (Suspicion::UnfinishedEpochs, is_stalled),
            (
                Suspicion::ImplausibleTotals,
                implausible.count() >= CONFIRMATION_COUNT,
            ),
            (
                Suspicion::GridMeterMismatch,
                self.grid_meter.is_mismatch_confirmed,
            ),
            (
                Suspicion::UndeliveredOffers,
                self.expected_power.is_mismatch_confirmed,
            ),
            (
                Suspicion::MissingGateways,
                without_majority.count() >= CONFIRMATION_COUNT,
            ),
        ];
        (signs.into_iter())
            .filter_map(|(suspicion, is_present)| is_present.then_some(suspicion))
            .collect()
    }

    /// Includes a mismatch that a change of the fleet's power conceals.
    pub fn measure_signs(&self, suspicions: &[Suspicion]) -> Signs {
        std::array::from_fn(|index| match Suspicion::VARIANTS[index] {
            Suspicion::GridMeterMismatch => self.grid_meter.get_lasting_error_w(),
            Suspicion::UndeliveredOffers => self.expected_power.get_lasting_error_w(),
            suspicion => suspicions.contains(&suspicion).into(),
        })
    }

    /// Whether a change of the fleet's power may be all that has ended `suspicion`.
    pub fn is_unrefuted(&self, suspicion: Suspicion) -> bool {
        match suspicion {
            Suspicion::GridMeterMismatch => self.grid_meter.unrefuted_error_w.is_some(),
            Suspicion::UndeliveredOffers => self.expected_power.unrefuted_error_w.is_some(),
            _ => false,
        }
    }

    /// Returns the subjects in which the lie behind `suspicion` can be, the likeliest first.
    pub fn list_subjects(
        &self,
        suspicion: Suspicion,
        totals: &FleetTotals,
        parameters: &FleetParameters,
    ) -> Vec<Subject> {
        let target =
            (self.expected_power.references.back()).map_or(Power::ZERO, |(_, power)| *power);
        let knots = OfferQuantity::find_clearing_knots(totals, target);
        let fleet = Nameplate {
            capacity: parameters.total_capacity,
            max_charge: self.peak_rating,
            max_discharge: self.peak_rating,
        };
        let is_out_of_bounds = |quantity: &OfferQuantity| {
            // The site count's bounds do not add up over the fleet, so it is the last candidate of all.
            *quantity == OfferQuantity::SiteCount
                || !(quantity.compute_bounds(&fleet, totals.unit))
                    .contains(&quantity.evaluate(&totals.lanes))
        };
        let quantities = match suspicion {
            Suspicion::UnfinishedEpochs => return vec![Subject::CheckLane],
            Suspicion::MissingGateways => return vec![Subject::Gateways],
            Suspicion::ImplausibleTotals => OfferQuantity::iterate_all()
                .filter(is_out_of_bounds)
                .collect(),
            Suspicion::GridMeterMismatch => [&[OfferQuantity::MeteredPower], &knots[..]].concat(),
            Suspicion::UndeliveredOffers => [&knots[..], &[OfferQuantity::MeteredPower]].concat(),
        };
        quantities.into_iter().map(Subject::Offer).collect()
    }
}
