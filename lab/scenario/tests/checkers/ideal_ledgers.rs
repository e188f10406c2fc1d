//! Correct ledgers for the ideal fleet, in which every site saves every interval at once.

use nexbridge_scenario::Scenario;
use nexbridge_scenario::traces::{
    BatteryRow, Counterparty, Decimal, HeaderRow, LedgerRows, RecordRow, RecordState, SaveRow,
    StatementRow,
};
use nexbridge_types::NodeId;

const DEFAULT_PRICE_MICROS_PER_KWH: i64 = 100_000;
const SAVE_TIME_S: f64 = 4.0;

/// Each site passes its balance to the next one, and the last site leaves the rest to the pool.
pub fn settle_interval(
    scenario: &Scenario,
    time_s: f64,
    batteries: &[BatteryRow],
    ledgers: &mut LedgerRows,
) {
    let interval = ledgers.headers.len() as u32;
    let start_s = time_s - f64::from(scenario.settings.settlement_interval_s);
    let price =
        (scenario.find_price_micros_per_kwh(start_s)).unwrap_or(DEFAULT_PRICE_MICROS_PER_KWH);
    let price = i128::from(price);
    let metered_mwh = Vec::from_iter(batteries.iter().map(|battery| {
        let earlier = (ledgers.statements.iter()).filter(|row| row.site_id == battery.site_id);
        battery.net_energy_wh.round() as i128 * 1_000
            - earlier.map(|row| row.metered_wh.0).sum::<i128>()
    }));
    let capacities_wh = scenario.sites.iter().map(|site| site.nameplate.capacity.0);
    let weights_kwh = Vec::from_iter(capacities_wh.map(|wh| i128::from((wh + 999) / 1_000)));
    let share_index = metered_mwh.iter().sum::<i128>() / weights_kwh.iter().sum::<i128>();
    ledgers.headers.push(HeaderRow {
        interval,
        period: 0,
        price_per_mwh: Decimal(price),
        throughput_price_per_mwh: Decimal(0),
        share_wh_per_kwh: Decimal(share_index),
        throughput_wh_per_kwh: Decimal(0),
    });
    let mut flows_mwh = Vec::new();
    for (index, site) in scenario.sites.iter().enumerate() {
        let fair_share_mwh = weights_kwh[index] * share_index;
        let position_mwh = metered_mwh[index] - fair_share_mwh;
        flows_mwh.push(position_mwh + flows_mwh.last().unwrap_or(&0));
        ledgers.statements.push(StatementRow {
            site_id: site.id,
            interval,
            metered_wh: Decimal(metered_mwh[index]),
            fair_share_wh: Decimal(fair_share_mwh),
            carried_wh: Decimal(0),
            throughput_wh: Decimal(metered_mwh[index].abs()),
            fair_throughput_wh: Decimal(0),
            money: Decimal(position_mwh * price),
        });
    }
    let mut add_record =
        |holder: NodeId, site_a: NodeId, site_b: Counterparty, energy_mwh: i128| {
            let record = RecordRow {
                holder,
                site_a,
                site_b,
                interval,
                energy_wh: Decimal(energy_mwh),
                state: RecordState::Saved,
                clearing: 0,
                money: Decimal(energy_mwh * price),
            };
            let time_s = Some(time_s + SAVE_TIME_S);
            ledgers.records.push(record);
            ledgers.saves.push(SaveRow { time_s, record });
        };
    for &(a, b) in &scenario.links {
        let energy_mwh = if b.0 == a.0 + 1 {
            flows_mwh[a.0 as usize]
        } else {
            0
        };
        for holder in [a, b] {
            add_record(holder, a, Counterparty::Site(b), energy_mwh);
        }
    }
    for (index, site) in scenario.sites.iter().enumerate() {
        let is_last = index + 1 == scenario.sites.len();
        let energy_mwh = if is_last { flows_mwh[index] } else { 0 };
        add_record(site.id, site.id, Counterparty::Pool, energy_mwh);
    }
}
