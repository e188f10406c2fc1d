//! The gateway's periodic work: the wall clock, events, the power history and the status stream.

use super::state::{GatewayState, Notification};
use crate::api::PowerSample;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::MissedTickBehavior;

const PERIOD: Duration = Duration::from_millis(500);
/// Five minutes.
const MAX_POWER_SAMPLE_COUNT: usize = 600;

/// Copies the node's state and the wall clock into the view.
pub(super) fn synchronize_node(state: &Arc<GatewayState>) {
    let wall_clock = (state.read_wall_clock(), state.read_clock());
    let job_state = state.clone();
    // If the node's queue is full, the next period repeats the job.
    let _ = state.node.submit(move |node, now| {
        job_state
            .lock_view()
            .synchronize_node(job_state.read_clock(), node, now, wall_clock);
        *job_state.lock_counters() = node.get_counters();
    });
}

pub(super) async fn monitor_fleet(state: Arc<GatewayState>) {
    let mut ticks = tokio::time::interval(PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        synchronize_node(&state);
        let events = state.lock_view().detect_events(state.read_clock());
        let status = state.build_status();
        let mut power_samples = state.lock_power_samples();
        if power_samples.len() == MAX_POWER_SAMPLE_COUNT {
            power_samples.pop_front();
        }
        power_samples.push_back(PowerSample {
            time_ms: status.fleet_time_ms,
            commanded_w: status.commanded_w,
            delivered_w: status.delivered_w.filter(|_| status.is_fresh),
        });
        drop(power_samples);
        events
            .into_iter()
            .for_each(|event| state.record_event(event));
        state.request_save();
        drop(
            state
                .notifications
                .send(Notification::Status(Arc::new(status))),
        );
    }
}
