//! The public terms of one interval, and the position that follows from them.

mod encoding;

use crate::{Amount, FleetId, Interval, Period, Price, Registers};
use nexbridge_types::Level;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};

/// The gateways log one after the end of each interval. The indexes follow the charge levels, so their
/// encoding has a fixed length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Header {
    /// The protocol level by which the interval is settled. It never falls.
    #[serde(default, skip_serializing_if = "encoding::is_first_level")]
    pub level: Level,
    pub fleet_id: FleetId,
    pub interval: Interval,
    pub period: Period,
    /// Whether this is the last interval of `period`. Such a header fixes the next period's weights.
    pub is_period_end: bool,
    /// The price of net discharge.
    pub energy_price: Price,
    /// The price of charge plus discharge.
    pub throughput_price: Price,
    /// The fleet's net discharge in mWh per kWh of weight. The close cancels its error.
    #[serde(with = "postcard::fixint::le")]
    pub share_index: i64,
    /// The fleet's charge plus discharge in mWh per kWh of weight.
    #[serde(with = "postcard::fixint::le")]
    pub throughput_index: i64,
    /// The manifest revision whose capacities are the weights of `period`.
    pub weight_revision: u64,
    /// The same for the next interval. It differs only at a period's end.
    pub next_weight_revision: u64,
    pub total_weight_kwh: u64,
    /// Includes this header.
    pub totals: PeriodTotals,
}

/// Summarizes a period's headers, so that the close needs only the newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodTotals {
    pub first_interval: Interval,
    /// What a site owes per kWh of weight if it never moves.
    pub share_per_kwh: Amount,
    /// The largest magnitudes.
    pub max_energy_price: Price,
    pub max_throughput_price: Price,
}

impl Signable for Header {
    const DOMAIN: &'static str = "nexbridge settlement header v2\0";
}

/// One site's account of one interval, in milliwatt-hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub metered_mwh: i64,
    pub fair_share_mwh: i64,
    pub throughput_mwh: i64,
    pub fair_throughput_mwh: i64,
    /// The energy beyond the fair share, and the value of both differences.
    pub amount: Amount,
}

impl Header {
    /// Returns the value for `totals`. `previous` is the preceding header, unless this is the log's first.
    pub fn compute_totals(&self, previous: Option<&Self>) -> PeriodTotals {
        let empty = PeriodTotals {
            first_interval: self.interval,
            ..PeriodTotals::default()
        };
        let totals = (previous.filter(|previous| previous.period == self.period))
            .map_or(empty, |previous| previous.totals);
        let idle_position = self.compute_position(1, Registers::default());
        PeriodTotals {
            first_interval: totals.first_interval,
            share_per_kwh: totals.share_per_kwh - idle_position.amount,
            max_energy_price: (totals.max_energy_price).max(Price(self.energy_price.0.abs())),
            max_throughput_price: (totals.max_throughput_price)
                .max(Price(self.throughput_price.0.abs())),
        }
    }

    /// `metered` is the increase of the site's registers in this interval.
    pub fn compute_position(&self, weight_kwh: u32, metered: Registers) -> Position {
        let metered_mwh = (metered.discharged_wh - metered.charged_wh) * Amount::MWH_PER_WH;
        let throughput_mwh = (metered.discharged_wh + metered.charged_wh) * Amount::MWH_PER_WH;
        let fair_share_mwh = i64::from(weight_kwh) * self.share_index;
        let fair_throughput_mwh = i64::from(weight_kwh) * self.throughput_index;
        let energy_mwh = metered_mwh - fair_share_mwh;
        let excess_throughput_mwh = throughput_mwh - fair_throughput_mwh;
        Position {
            metered_mwh,
            fair_share_mwh,
            throughput_mwh,
            fair_throughput_mwh,
            amount: Amount {
                energy_mwh,
                money_picos: self.energy_price.compute_value(energy_mwh)
                    + self.throughput_price.compute_value(excess_throughput_mwh),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn position_applies_both_prices() {
        let header = Header {
            energy_price: Price(-50_000),
            throughput_price: Price(20_000),
            share_index: 10_000,
            throughput_index: 12_000,
            ..Header::default()
        };
        let metered = Registers {
            discharged_wh: 30_000,
            charged_wh: 4_000,
        };
        // 6 kWh beyond the share at -0.05, and 10 kWh of throughput beyond it at 0.02.
        let expected = Amount {
            energy_mwh: 6_000_000,
            money_picos: -Amount::PICOS_PER_CURRENCY_UNIT / 10,
        };
        assert_eq!(header.compute_position(2_000, metered).amount, expected);
    }
}
