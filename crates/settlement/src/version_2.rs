//! Decodes what release 0.2.0 stored. Its samples have no meter state, and it marked no estimates.

use crate::{
    Amount, Interval, MaskedCharge, Opening, RecordSecret, RegisterOutage, Registers, StatementKey,
    decode,
};
use nexbridge_types::FleetTime;
use serde::Deserialize;

#[derive(Deserialize)]
struct Sample {
    time: FleetTime,
    registers: Registers,
    outages: [RegisterOutage; 2],
    charge: MaskedCharge,
    #[serde(with = "postcard::fixint::le")]
    charge_step: u32,
}

impl From<Sample> for crate::Sample {
    fn from(old: Sample) -> Self {
        Self {
            outages: old.outages,
            charge_step: old.charge_step,
            ..Self::new(old.time, old.registers, old.charge)
        }
    }
}

#[derive(Deserialize)]
struct Statement {
    weight_kwh: u32,
    metered: Vec<Registers>,
    last_sample: Sample,
    position: Amount,
    links: Vec<RecordSecret>,
    residual: RecordSecret,
    period_total: Option<Opening>,
    previous_key: StatementKey,
}

pub fn decode_sample(bytes: &[u8]) -> Option<crate::Sample> {
    decode::<Sample>(bytes).map(Into::into)
}

pub fn decode_reading(bytes: &[u8]) -> Option<crate::Reading> {
    let (interval, start, end, metered) = decode::<(Interval, Sample, Sample, Registers)>(bytes)?;
    Some(crate::Reading {
        interval,
        start: start.into(),
        end: end.into(),
        metered,
        is_estimated: false,
    })
}

pub(crate) fn decode_statement(bytes: &[u8]) -> Option<crate::Statement> {
    let old: Statement = decode(bytes)?;
    Some(crate::Statement {
        weight_kwh: old.weight_kwh,
        period_weights_kwh: (!old.metered.is_empty()).then_some([old.weight_kwh; 2]),
        metered: old.metered,
        estimated_intervals: 0,
        chain_start: None,
        last_sample: old.last_sample.into(),
        position: old.position,
        links: old.links,
        residual: old.residual,
        period_total: old.period_total,
        previous_key: old.previous_key,
    })
}
