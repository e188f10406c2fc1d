//! A site's MQTT client, with the product's controller and an in-process battery model.

use super::Context;
use super::broker::{receive_messages, subscribe_client};
use super::messages::{FleetCommand, REPORT_TOPIC, ReportHistory, SiteReport};
use crate::traces::{BatteryWrite, REVERT_TIMEOUT};
use anyhow::Result;
use nexbridge_battery::ChargeOffset;
use nexbridge_battery_simulator::{BatteryModel, commission_site};
use nexbridge_dispatch::{
    Controller, FleetTotals, LaneUnit, Lease, LeaseTiming, Offer, OfferRequest, Topic,
};
use nexbridge_scenario::{Scenario, Site};
use nexbridge_types::{Instant, Power, SecretKey};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rumqttc::QoS;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Mosquitto's listen backlog is 100, so the sites connect in sequence.
const CONNECTION_INTERVAL: Duration = Duration::from_millis(1);

/// A command applies in one step on arrival.
const TIMING: LeaseTiming = LeaseTiming {
    period: Duration::from_secs(1),
    latency: Duration::ZERO,
};

pub struct SiteState {
    pub writes: Vec<BatteryWrite>,
    /// A dead site is silent, as after a power loss.
    pub is_dead: bool,
    site_index: usize,
    unit: LaneUnit,
    battery: BatteryModel,
    /// The controller is designed for offset levels.
    offset: ChargeOffset,
    controller: Controller,
    reports: ReportHistory,
    setpoint: Option<Power>,
}

impl SiteState {
    pub fn new(site_index: usize, site: &Site, unit: LaneUnit) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(site_index as u64);
        Self {
            writes: Vec::new(),
            is_dead: false,
            site_index,
            unit,
            battery: BatteryModel::new(site.into()).with_revert_timeout(REVERT_TIMEOUT),
            offset: ChargeOffset::from_secret(&SecretKey::from_bytes(rng.random())),
            controller: Controller::new(site.nameplate),
            reports: ReportHistory::default(),
            setpoint: None,
        }
    }

    fn build_report(&mut self, now: Instant, round: u64) -> SiteReport {
        self.poll_battery(now);
        let target = self.setpoint.unwrap_or_default();
        let request = OfferRequest {
            unit: self.unit,
            timing: TIMING,
            started_at: now,
            continuity_until: now,
            is_permitted: true,
        };
        let offer = self.controller.build_offer(now, request, target);
        let report = SiteReport {
            site_index: self.site_index,
            round,
            lanes: offer.lanes,
        };
        self.reports.push_report(report);
        report
    }

    fn handle_command(&mut self, now: Instant, command: FleetCommand) {
        let Some(report) = self.reports.find_report(command.round) else {
            return;
        };
        let totals = FleetTotals {
            topic: Topic::NONE,
            lanes: command.lanes,
            unit: self.unit,
        };
        let offer = Offer {
            lanes: report.lanes,
            envelope: None,
        };
        let lease = Lease::new(now, TIMING, totals, offer).with_start(now, true);
        self.controller.handle_lease(now, lease);
        let Some(setpoint) = command.setpoint else {
            return;
        };
        if self.setpoint.replace(setpoint) != Some(setpoint) {
            self.controller.handle_setpoint(now);
        }
        self.write_power(now);
    }

    /// Lets the controller overdrive, as a commissioned site of the product does.
    pub fn commission(&mut self, scenario: &Scenario) {
        if let Some(profile) = commission_site(scenario, self.site_index) {
            self.controller.get_device_mut().set_profile(profile);
        }
    }

    fn write_power(&mut self, now: Instant) {
        let power = (self.setpoint).and_then(|setpoint| self.controller.poll_write(now, setpoint));
        self.controller.get_device_mut().handle_write_sent(now);
        let Some(power) = power else { return };
        if self.is_dead {
            return;
        }
        self.battery.set_power(now, power);
        self.writes.push(BatteryWrite {
            time: now,
            site_index: self.site_index,
            power,
        });
        if (self.controller.get_next_poll_time()).is_some_and(|time| time <= now) {
            self.poll_battery(now);
        }
    }

    fn poll_battery(&mut self, now: Instant) {
        self.battery.advance(now);
        let reading = self.battery.get_reading(self.offset);
        self.controller.handle_reading(now, reading);
    }
}

/// Applies commands and publishes reports. Ends only with an error.
pub async fn run_site(context: Arc<Context>, state: Arc<Mutex<SiteState>>) -> Result<()> {
    let (options, clock) = (&context.options, context.clock);
    let lock_state = || state.lock().expect("a site panicked");
    let site_index = lock_state().site_index;
    tokio::time::sleep(CONNECTION_INTERVAL * site_index as u32).await;
    let (client, subscription) = subscribe_client(
        options.get_broker_index(site_index),
        format!("site-{site_index}"),
        options.format_command_topic(site_index),
        options.get_qos(),
    )
    .await?;
    context.subscribed_count.fetch_add(1, Relaxed);
    // Distinct phases spread the reports evenly over the round.
    let phase = Duration::from_secs(1) * site_index as u32 / context.site_count as u32;
    let publish_reports = async {
        let mut round = clock.get_round();
        loop {
            round += 1;
            (clock.sleep_until(Instant(0) + Duration::from_secs(round) + phase)).await;
            if lock_state().is_dead {
                continue;
            }
            let report = lock_state().build_report(clock.get_time(), round);
            let payload = postcard::to_stdvec(&report)?;
            (client.publish(REPORT_TOPIC, QoS::AtMostOnce, false, payload)).await?;
        }
    };
    let command_arrival = tokio::sync::Notify::new();
    let handle_command = |command| {
        lock_state().handle_command(clock.get_time(), command);
        command_arrival.notify_one();
    };
    // Without a profile, a site writes only when a command arrives.
    let write_on_schedule = async {
        loop {
            let write_at = lock_state().controller.get_next_write_time();
            let has_setpoint = lock_state().setpoint.is_some();
            tokio::select! {
                () = clock.sleep_until(write_at), if has_setpoint => lock_state().write_power(clock.get_time()),
                () = command_arrival.notified() => {}
            }
        }
    };
    tokio::select! {
        result = publish_reports => result,
        result = write_on_schedule, if options.is_commissioned => result,
        result = receive_messages(subscription, handle_command) => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::central::compute_lane_unit;
    use nexbridge_scenario::{GeneratorOptions, generate_scenario};

    #[test]
    fn site_powers_sum_to_each_setpoint() {
        let options = GeneratorOptions {
            site_count: 50,
            ..GeneratorOptions::default()
        };
        let scenario = generate_scenario(&options).unwrap();
        let unit = compute_lane_unit(&scenario);
        let mut states: Vec<_> = (scenario.sites.iter().enumerate())
            .map(|(site_index, site)| SiteState::new(site_index, site, unit))
            .collect();
        let mut histories = vec![ReportHistory::default(); states.len()];
        for round in 1..20 {
            let now = Instant(0) + Duration::from_secs(round);
            let setpoint = (round > 8).then(|| Power([2_000_000, -1_000_000][round as usize % 2]));
            let command = FleetCommand::new(setpoint, round, &histories);
            for (state, history) in states.iter_mut().zip(&mut histories) {
                state.handle_command(now, command);
                history.push_report(state.build_report(now, round));
            }
            let writes = states.iter_mut().flat_map(|state| state.writes.drain(..));
            let total_w: i64 = writes.map(|write| write.power.0).sum();
            let expected_w = setpoint.unwrap_or_default().0;
            assert!(
                (total_w - expected_w).abs() <= expected_w.abs() / 1000,
                "round {round}: {total_w} W, expected {expected_w} W"
            );
        }
    }
}
