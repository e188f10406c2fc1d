//! Turns readings into the energy and the evidence of a statement, and selects the approval that it files.

use crate::{
    Adjustment, Approval, ApprovalChain, Correction, CorrectionKind, Evidence, Header, Outage,
    Reading, RegisterEvidence, Registers, Schedule,
};
use nexbridge_meter::{ChargeChange, Limits, MAX_READING_GAP_MS};
use nexbridge_types::{NodeManifest, Signed};

/// Returns the energy that the interval of `reading` bills, and its evidence. `outages` advance over it.
pub(super) fn state_reading(
    reading: &Reading,
    header: &Header,
    outages: &mut [Outage; 2],
    (schedule, limits): (Schedule, Limits),
) -> (Registers, Evidence) {
    let mut metered_wh = reading.metered.to_array();
    let registers = [0, 1].map(|index| {
        let (outage, end) = (&mut outages[index], reading.end.registers[index]);
        let mut correction = reading.corrections[index];
        let mut earlier_weight = reading.get_earlier_weight(index);
        // The outage has ended between the readings of two processes.
        if correction.kind == CorrectionKind::None && end.outage_weight < earlier_weight {
            (correction, earlier_weight) = (Correction::new(0, true), 0);
        }
        // What no adjustment can hold is billed in this interval.
        let intervals = outage.first_interval..header.interval;
        let max_wh = Adjustment::compute_max_energy_wh(&intervals, schedule, limits)
            * i64::from(outage.weight > 0);
        let energy_wh = correction.energy_wh.clamp(-max_wh, max_wh);
        metered_wh[index] += std::mem::replace(&mut correction.energy_wh, energy_wh) - energy_wh;
        let evidence = RegisterEvidence {
            value_wh: end.value_wh,
            integrated_wh: saturate_energy(reading.integrated.to_array()[index]),
            weight: (end.outage_weight - earlier_weight)
                .try_into()
                .unwrap_or(u32::MAX),
            correction,
        };
        outage.advance(index, header, evidence);
        evidence
    });
    let level_change = ChargeChange::new(reading.start.charge, reading.end.charge, 0, limits);
    let evidence = Evidence {
        registers,
        level_decrease_wh: level_change.map_or(0, |change| change.decrease_wh as i32),
        is_in_gap: reading.end.is_in_gap,
    };
    (metered_wh.into(), evidence)
}

/// Returns `Statement::estimated_intervals` for `readings`. An estimate that reaches into the next interval holds energy of
/// that one too. `follows_estimate` says whether the interval before the first has one.
pub(super) fn build_estimate_mask(
    readings: &[Reading],
    mut follows_estimate: bool,
    schedule: Schedule,
) -> u32 {
    let mut mask = 0;
    for (index, reading) in readings.iter().enumerate() {
        let starts_late =
            reading.start.time.0 > schedule.get_start_time(reading.interval).0 + MAX_READING_GAP_MS;
        follows_estimate = reading.is_estimated || follows_estimate && starts_late;
        mask |= u32::from(follows_estimate) << index;
    }
    mask
}

fn saturate_energy(energy_wh: i64) -> i32 {
    energy_wh.clamp(i32::MIN.into(), i32::MAX.into()) as i32
}

/// Whether the treasurer has signed `approval` for the site of `manifest`, within its rating.
pub fn is_valid_approval(approval: &Signed<Approval>, manifest: &NodeManifest) -> bool {
    let (request, parameters) = (&approval.value.request, &manifest.parameters);
    let limits = Limits::new(&manifest.member.compute_peak_nameplate());
    (request.fleet_id, request.site) == (parameters.fleet_id, manifest.member.id)
        && request.is_well_formed()
        && (request.to_adjustment()).is_within_rating(Schedule::new(parameters), limits)
        && approval.is_signed_by(&parameters.authority_key)
}

/// Returns the chain after a receipt that files `approval`. `is_period_start` says whether that is its period's first.
pub(super) fn extend_chain(
    previous: ApprovalChain,
    approval: Option<&Signed<Approval>>,
    is_period_start: bool,
) -> ApprovalChain {
    ApprovalChain {
        start_id: if is_period_start {
            previous.newest_id
        } else {
            previous.start_id
        },
        newest_id: approval.map_or(previous.newest_id, |signed| {
            signed.value.request.compute_id()
        }),
    }
}
