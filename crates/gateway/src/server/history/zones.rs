//! The history's rows of the zones.

use anyhow::Result;
use nexbridge_api::zone::ZoneStatus;
use rusqlite::{Connection, params};
use std::collections::BTreeMap;

/// Of one zone's powers. With more zones it grows, so that all of them together add about one row a second.
const MIN_ROW_PERIOD_MS: u64 = 10_000;
const ROW_PERIOD_PER_ZONE_MS: u64 = 1_000;

pub(in crate::server) struct ZoneRecord {
    /// That of the power, if there is one.
    time_ms: u64,
    status: ZoneStatus,
}

/// Selects the zones whose limits have changed, or whose newest stored power is a period old.
#[derive(Default)]
pub(in crate::server) struct ZoneSampler {
    /// By name, the limits of the newest row and the time of the newest power.
    stored: BTreeMap<String, ([Option<i64>; 2], Option<u64>)>,
}

impl ZoneSampler {
    pub fn select_records(&mut self, now_ms: u64, zones: Vec<ZoneStatus>) -> Vec<ZoneRecord> {
        let reported_count = zones.iter().filter(|zone| zone.is_reported).count() as u64;
        let period_ms = MIN_ROW_PERIOD_MS.max(ROW_PERIOD_PER_ZONE_MS * reported_count);
        let (mut previous, mut records) = (std::mem::take(&mut self.stored), Vec::new());
        for status in zones {
            let limits = [status.export.limit_w, status.import.limit_w];
            let (stored_limits, stored_ms) = previous.remove(&status.zone).unzip();
            let stored_ms = stored_ms.flatten();
            let measured_ms = (status
                .age_s
                .map(|age_s| now_ms.saturating_sub((age_s * 1e3) as u64)))
            .filter(|time_ms| {
                stored_ms.is_none_or(|stored_ms| time_ms.abs_diff(stored_ms) >= period_ms)
            });
            // A power may precede the change of the limits, so it waits for the next call.
            let has_new_limits = stored_limits != Some(limits);
            let measured_ms = measured_ms.filter(|_| !has_new_limits);
            self.stored
                .insert(status.zone.clone(), (limits, measured_ms.or(stored_ms)));
            if has_new_limits || measured_ms.is_some() {
                records.push(ZoneRecord {
                    time_ms: measured_ms.unwrap_or(now_ms),
                    status: ZoneStatus {
                        power_w: measured_ms.and(status.power_w),
                        ..status
                    },
                });
            }
        }
        records
    }
}

pub(super) fn insert_zones(connection: &Connection, records: &[ZoneRecord]) -> Result<()> {
    let mut insert = connection.prepare_cached("INSERT INTO zones VALUES (?, ?, ?, ?, ?)")?;
    for ZoneRecord { time_ms, status } in records {
        let (export_w, import_w) = (status.export.limit_w, status.import.limit_w);
        insert.execute(params![
            *time_ms as i64,
            status.zone,
            status.power_w,
            export_w,
            import_w
        ])?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zone_has_a_row_for_each_change_of_its_limits_and_one_power_per_period() {
        let (mut sampler, mut rows) = (ZoneSampler::default(), Vec::new());
        for time_s in 100..125 {
            let mut status = ZoneStatus {
                power_w: Some(7),
                age_s: Some(0.5),
                ..ZoneStatus::default()
            };
            status.export.limit_w = (time_s >= 115).then_some(5);
            let records = sampler.select_records(time_s * 1_000, vec![status]);
            rows.extend(
                records
                    .iter()
                    .map(|record| (record.time_ms, record.status.power_w)),
            );
        }
        let expected = [
            (100_000, None),
            (100_500, Some(7)),
            (110_500, Some(7)),
            (115_000, None),
            (120_500, Some(7)),
        ];
        assert_eq!(rows, expected);
    }
}
