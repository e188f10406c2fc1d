//! Records the zones' powers at the battery models, and the limits that a gateway calls delivered.

use super::Simulation;
use nexbridge_api::{LimitState, Status};
use nexbridge_scenario::traces::{ZoneDeliveryRow, ZonePowerRow};
use nexbridge_types::limit::{Limit, LimitKind};
use std::collections::BTreeMap;

/// A row has the extremes of this many samples.
const ROW_SAMPLE_COUNT: usize = 10;

impl Simulation<'_> {
    /// Must follow `Shard::sample_power` on every shard.
    pub(super) fn record_zone_powers(&mut self) {
        let (zones, time_base) = (&self.scenario.zoning.zones, self.world.time_base);
        let mut sums = BTreeMap::<_, Vec<(f64, f64)>>::new();
        for shard in &mut self.shards {
            for (group, samples) in shard.batteries.drain_zone_samples(self.now) {
                for (id, _) in zones.iterate_path(Some(group)) {
                    let sums = sums.entry(id).or_default();
                    sums.resize(samples.len(), (0.0, 0.0));
                    for (sum, sample) in sums.iter_mut().zip(&samples) {
                        *sum = (
                            time_base.to_seconds(sample.time),
                            sum.1 + sample.total_power.0 as f64,
                        );
                    }
                }
            }
        }
        for (zone_id, sums) in sums.into_iter().filter(|_| self.options.is_tracing) {
            self.traces
                .zone_power
                .extend(sums.chunks(ROW_SAMPLE_COUNT).map(|samples| {
                    let powers_w = samples.iter().map(|(_, power_w)| *power_w);
                    ZonePowerRow {
                        time_s: samples[0].0,
                        end_s: samples[samples.len() - 1].0,
                        zone_id,
                        min_power_w: powers_w.clone().fold(f64::INFINITY, f64::min),
                        max_power_w: powers_w.fold(f64::NEG_INFINITY, f64::max),
                    }
                }));
        }
    }

    pub(super) fn record_zone_deliveries(&mut self, time_s: f64, status: &Status) {
        for held in status
            .limits
            .iter()
            .filter(|held| held.state == LimitState::Delivered)
        {
            if let LimitKind::Zone(name, direction) = Limit::from(held.limit).kind
                && self.limit_changes.delivered_ids.insert(held.id.0)
            {
                self.traces.zone_deliveries.push(ZoneDeliveryRow {
                    time_s,
                    zone_id: (self.scenario.zoning.zones.find_id(name))
                        .expect("the gateway has accepted the limit"),
                    direction,
                    limit_w: held.limit.power_w,
                });
            }
        }
    }

    /// Of the running gateways.
    pub fn fetch_zone_lists(&self) -> Vec<nexbridge_api::zone::ZoneList> {
        (self
            .iterate_hosts()
            .filter_map(|host| host.fetch_zone_list(self.now)))
        .collect()
    }
}
