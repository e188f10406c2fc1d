//! The state that a pool reports to the API.

use crate::fleet::{FIRST_INTERVAL, Fleet, INTERVAL_S, get_gateway_id};
use nexbridge_settlement::gateway::MemoryStore;
use nexbridge_types::{FleetTime, GatewaySet, RoundReport, Service, ServiceEvent};
use std::time::Duration;

#[test]
fn only_gateway_stays_current_while_it_commits_entries() {
    let mut fleet = Fleet::new(0);
    (1..3).for_each(|index| fleet.set_isolated(get_gateway_id(index), true));
    let parameters = &mut fleet.manifest.parameters;
    parameters.gateways = GatewaySet(0b1);
    parameters.gateway_keys.truncate(1);
    fleet.restart_gateway(0, MemoryStore::default());
    fleet.run_for(INTERVAL_S);

    let mut now = fleet.now;
    let pool = fleet.get_pool(0);
    for _ in 0..30 * INTERVAL_S {
        now += Duration::from_millis(100);
        let report = RoundReport {
            fleet_time: Some(FleetTime(now.0 / 1000)),
            ..RoundReport::default()
        };
        pool.handle_event(now, &ServiceEvent::Round(report));
        pool.run_step(now).unwrap();
        assert!(pool.get_status(now).is_current, "now = {now:?}");
    }
    assert!(pool.get_status(now).next_interval > Some(FIRST_INTERVAL + 2));
}
