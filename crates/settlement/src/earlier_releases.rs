//! Decodes the samples, readings, checkpoints and statements of releases 0.2.0 and 0.3.0. No value decodes in two ways,
//! because the samples of all releases have different lengths.

use crate::{
    Amount, ChainStart, Interval, MaskedCharge, Opening, Reading, RecordSecret, Registers, Sample,
    Sequence, Statement, StatementKey, decode,
};
use nexbridge_meter::{Orientation, RegisterState};
use nexbridge_types::{FleetTime, MeterId};
use serde::Deserialize;

#[derive(Clone, Copy, Deserialize)]
struct RegisterOutage {
    #[serde(with = "postcard::fixint::le")]
    duration_s: u32,
    #[serde(with = "postcard::fixint::le")]
    estimated_wh: i64,
}

#[derive(Deserialize)]
struct Version2Sample {
    time: FleetTime,
    /// The last valid values, plus the estimates of `outages`.
    registers: Registers,
    outages: [RegisterOutage; 2],
    charge: MaskedCharge,
    #[serde(with = "postcard::fixint::le")]
    charge_step: u32,
}

impl From<Version2Sample> for Sample {
    fn from(old: Version2Sample) -> Self {
        let registers = [0, 1].map(|index| {
            let outage = old.outages[index];
            RegisterState {
                value_wh: old.registers.to_array()[index] - outage.estimated_wh,
                estimated_wh: outage.estimated_wh,
                age_s: outage.duration_s,
                unobserved_s: outage.duration_s,
                ..RegisterState::default()
            }
        });
        Self {
            registers,
            charge_step: old.charge_step,
            ..Self::new(old.time, old.registers, old.charge)
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Version3Sample {
    sample: Version2Sample,
    meter_id: MeterId,
    is_reversed: bool,
    /// 1 if the charge level has confirmed `is_reversed`.
    orientation_status: u8,
    _verdicts: [u8; 16],
    #[serde(with = "postcard::fixint::le")]
    refresh_period_s: u16,
}

impl From<Version3Sample> for Sample {
    fn from(old: Version3Sample) -> Self {
        let orientation = match (old.is_reversed, old.orientation_status) {
            (true, _) => Orientation::Inherited,
            (false, 1) => Orientation::Direct,
            (false, _) => Orientation::Configured,
        };
        Self {
            meter_id: old.meter_id,
            orientation,
            refresh_period_s: old.refresh_period_s,
            ..old.sample.into()
        }
    }
}

pub fn decode_sample(bytes: &[u8]) -> Option<Sample> {
    (decode::<Version3Sample>(bytes).map(Into::into))
        .or_else(|| decode::<Version2Sample>(bytes).map(Into::into))
}

pub fn decode_reading(bytes: &[u8]) -> Option<Reading> {
    let build_reading = |interval, start, end, metered, is_estimated| Reading {
        end,
        metered,
        integrated: metered,
        is_estimated,
        ..Reading::new(interval, start)
    };
    if let Some((interval, start, end, metered, is_estimated)) =
        decode::<(Interval, Version3Sample, Version3Sample, Registers, bool)>(bytes)
    {
        return Some(build_reading(
            interval,
            start.into(),
            end.into(),
            metered,
            is_estimated,
        ));
    }
    let (interval, start, end, metered) =
        decode::<(Interval, Version2Sample, Version2Sample, Registers)>(bytes)?;
    Some(build_reading(
        interval,
        start.into(),
        end.into(),
        metered,
        false,
    ))
}

#[derive(Deserialize)]
pub(crate) struct Version3Checkpoint {
    pub salt: [u8; 16],
    pub sequence: Sequence,
    pub last_sample: Version3Sample,
    pub position: Amount,
    pub period_total: Option<Opening>,
    pub period_weights_kwh: Option<[u32; 2]>,
    pub chain_start: Option<ChainStart>,
}

#[derive(Deserialize)]
pub(crate) struct Version2Statement {
    weight_kwh: u32,
    metered: Vec<Registers>,
    last_sample: Version2Sample,
    position: Amount,
    links: Vec<RecordSecret>,
    residual: RecordSecret,
    period_total: Option<Opening>,
    previous_key: StatementKey,
}

impl From<Version2Statement> for Statement {
    fn from(old: Version2Statement) -> Self {
        Self {
            weight_kwh: old.weight_kwh,
            period_weights_kwh: (!old.metered.is_empty()).then_some([old.weight_kwh; 2]),
            metered: old.metered,
            last_sample: old.last_sample.into(),
            position: old.position,
            links: old.links,
            residual: old.residual,
            period_total: old.period_total,
            previous_key: old.previous_key,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Version3Statement {
    weight_kwh: u32,
    metered: Vec<Registers>,
    #[serde(with = "postcard::fixint::le")]
    estimated_intervals: u32,
    last_sample: Version3Sample,
    position: Amount,
    links: Vec<RecordSecret>,
    residual: RecordSecret,
    period_total: Option<Opening>,
    period_weights_kwh: Option<[u32; 2]>,
    chain_start: Option<ChainStart>,
    previous_key: StatementKey,
}

impl From<Version3Statement> for Statement {
    fn from(old: Version3Statement) -> Self {
        Self {
            weight_kwh: old.weight_kwh,
            metered: old.metered,
            estimated_intervals: old.estimated_intervals,
            last_sample: old.last_sample.into(),
            position: old.position,
            links: old.links,
            residual: old.residual,
            period_total: old.period_total,
            period_weights_kwh: old.period_weights_kwh,
            chain_start: old.chain_start,
            previous_key: old.previous_key,
            ..Self::default()
        }
    }
}
