//! An owner's request for an adjustment, the treasurer's approval, and the adjusted intervals of a ledger.

mod files;
mod history;

pub use files::{
    APPROVAL_FILE_NAME, FileError, add_to_register, read_register, read_signed_file,
    write_signed_file,
};
pub use history::{AdjustedLedger, read_adjusted_ledger};

use crate::database::LedgerReader;
use crate::error::LedgerError;
use crate::keys::FleetKeys;
use crate::money::{Cents, format_kwh};
use crate::selection::format_start_time;
use nexbridge_settlement::{
    AdjustmentError, AdjustmentMethod, AdjustmentRequest, Amount, Approval, ApprovalId, History,
    Interval, MAX_REASON_LENGTH, Registers, Schedule,
};
use nexbridge_types::{NodeId, SecretKey, Signed};
use std::ops::Range;

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Adjustment(#[from] AdjustmentError),
    #[error("the reason has {0} bytes, but must have 1 to {MAX_REASON_LENGTH}")]
    ReasonLength(usize),
    #[error("energy can be added only to a single interval, but {0} are selected")]
    SeveralIntervals(usize),
    #[error("the site has not fetched all its receipts from the gateways yet")]
    Incomplete,
    #[error("the adjustment changes no interval's energy")]
    NoChange,
    #[error("the request is malformed")]
    Malformed,
    #[error("the request is of another fleet than the manifest")]
    ForeignFleet,
    #[error("the request is of site {0}, not of this ledger's")]
    ForeignSite(NodeId),
    #[error("the manifest has no key of site {0} that signs the request")]
    WrongSiteKey(NodeId),
    #[error("the authority key of this fleet has not signed the approval")]
    WrongAuthorityKey,
    #[error("the adjustment exceeds what the rating of site {0} allows in its intervals")]
    BeyondRating(NodeId),
    #[error("the energy of interval {0} would exceed what the site's rating allows")]
    ExcessiveInterval(Interval),
    #[error(
        "a register's next count will adjust interval {0}; make the request after that, so that no energy counts twice"
    )]
    Awaited(Interval),
    #[error("site {0} is retired, and files no further receipt")]
    Retired(NodeId),
    #[error(
        "the site has not yet filed adjustment {0:08x}; once it has, make a new request for this one"
    )]
    OtherApprovalPending(ApprovalId),
    #[error("the site has already filed this adjustment")]
    AlreadyFiled,
    #[error(
        "the site has filed another approved adjustment since this request; make a new request"
    )]
    Superseded,
}

/// Checks what the treasurer can check of a request.
fn check_terms(request: &AdjustmentRequest, keys: &FleetKeys) -> Result<(), RequestError> {
    if request.fleet_id != keys.fleet_id {
        return Err(RequestError::ForeignFleet);
    }
    if !request.is_well_formed() {
        return Err(RequestError::Malformed);
    }
    if !keys.is_within_rating(request.site, &request.to_adjustment()) {
        return Err(RequestError::BeyondRating(request.site));
    }
    Ok(())
}

pub fn check_request(
    signed: &Signed<AdjustmentRequest>,
    keys: &FleetKeys,
) -> Result<(), RequestError> {
    check_terms(&signed.value, keys)?;
    let site = signed.value.site;
    if keys.removed_sites.contains(&site) {
        return Err(RequestError::Retired(site));
    }
    (keys.is_signed_by(signed, site).then_some(())).ok_or(RequestError::WrongSiteKey(site))
}

pub fn check_approval(signed: &Signed<Approval>, keys: &FleetKeys) -> Result<(), RequestError> {
    check_terms(&signed.value.request, keys)?;
    (signed.is_signed_by(&keys.authority_key).then_some(())).ok_or(RequestError::WrongAuthorityKey)
}

/// Returns the saved intervals from `first_interval` on.
fn read_saved_history(
    reader: &LedgerReader,
    first_interval: Interval,
) -> Result<History, RequestError> {
    reader.check_receipt_tables()?;
    let tail = reader.read_tail()?;
    if (tail.last_saved.iter().chain(&tail.pending)).any(|entry| entry.receipt.value.is_final) {
        return Err(RequestError::Retired(reader.get_identity().site));
    }
    let last_interval = reader.find_saved_interval()?.unwrap_or_default();
    if reader.has_gap(&(first_interval..=Interval::MAX))? {
        return Err(RequestError::Incomplete);
    }
    let intervals = first_interval.min(last_interval)..=last_interval;
    Ok(read_adjusted_ledger(reader, &intervals, last_interval)?.history)
}

fn check_intervals(
    history: &History,
    request: &AdjustmentRequest,
    keys: &FleetKeys,
) -> Result<(), RequestError> {
    let max_wh = keys.compute_max_interval_wh(request.site);
    (history.find_excessive_interval(request, max_wh)?).map_or(Ok(()), |interval| {
        Err(RequestError::ExcessiveInterval(interval))
    })
}

pub fn build_request(
    reader: &LedgerReader,
    (keys, secret): (&FleetKeys, &SecretKey),
    intervals: Range<Interval>,
    method: AdjustmentMethod,
    reason: &str,
) -> Result<Signed<AdjustmentRequest>, RequestError> {
    if !(1..=MAX_REASON_LENGTH).contains(&reason.len()) {
        return Err(RequestError::ReasonLength(reason.len()));
    }
    if matches!(method, AdjustmentMethod::Add(_)) && intervals.len() != 1 {
        return Err(RequestError::SeveralIntervals(intervals.len()));
    }
    let (identity, history) = (
        reader.get_identity(),
        read_saved_history(reader, intervals.start)?,
    );
    if let Some(found) =
        (history.iterate_intervals(intervals.clone())).find(|found| found.is_awaited())
    {
        return Err(RequestError::Awaited(found.header.interval));
    }
    let owner = (identity.fleet_id, identity.site);
    let request = history.build_request(owner, intervals, method, reason.into())?;
    if (request.energy, request.amount) == (Registers::default(), Amount::ZERO) {
        return Err(RequestError::NoChange);
    }
    let signed = Signed::new(request, secret);
    check_request(&signed, keys)?;
    check_intervals(&history, &signed.value, keys)?;
    Ok(signed)
}

/// Checks that the site of `reader` will file `approval` with its next receipt. `previous` is the approval that it was given last.
pub fn check_submission(
    reader: &LedgerReader,
    keys: &FleetKeys,
    approval: &Signed<Approval>,
    previous: Option<&Signed<Approval>>,
) -> Result<(), RequestError> {
    let (request, identity) = (&approval.value.request, reader.get_identity());
    if (request.fleet_id, request.site) != (identity.fleet_id, identity.site) {
        return Err(RequestError::ForeignSite(request.site));
    }
    check_approval(approval, keys)?;
    let history = read_saved_history(reader, request.intervals.start)?;
    if history.has_filed(request) {
        return Err(RequestError::AlreadyFiled);
    }
    if history.get_newest_approval() != request.previous_id {
        return Err(RequestError::Superseded);
    }
    let other = (previous.filter(|other| check_approval(other, keys).is_ok()))
        .map(|other| &other.value.request)
        .filter(|other| (other.site, other.previous_id) == (request.site, request.previous_id));
    if let Some(other) = other.filter(|other| *other != request) {
        return Err(RequestError::OtherApprovalPending(other.compute_id()));
    }
    check_intervals(&history, request, keys)
}

/// Returns one line with everything that `request` discloses.
pub fn describe_request(request: &AdjustmentRequest, schedule: Schedule) -> String {
    let Range { start, end } = request.intervals;
    let method = match request.method {
        AdjustmentMethod::Exchange => "exchanges discharge and charge".into(),
        AdjustmentMethod::Scale(factors_ppm) => {
            let [discharge, charge] = factors_ppm.map(|ppm| f64::from(ppm) / 1e6);
            format!("multiplies discharge by {discharge} and charge by {charge}")
        }
        AdjustmentMethod::IntegratedPower => "bills the integrated power".into(),
        AdjustmentMethod::Add(_) => "adds energy".into(),
    };
    let [discharged, charged] =
        (request.energy.to_array()).map(|wh| format_kwh(wh.saturating_mul(Amount::MWH_PER_WH)));
    format!(
        "site {}: adjustment {:08x} {method} from {} to {} (intervals {start} to {}): {discharged} kWh discharged, \
         {charged} kWh charged, money {}; reason: \"{}\"",
        request.site,
        request.compute_id(),
        format_start_time(schedule, start),
        format_start_time(schedule, end),
        end.saturating_sub(1),
        Cents::from_picos(request.amount.money_picos),
        request.reason.escape_debug(),
    )
}
