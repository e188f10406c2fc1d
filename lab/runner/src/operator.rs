//! The grid operator: submits the setpoints and records the status, through the gateways' HTTP API.

use crate::clock::{RunClock, truncate_time};
use crate::{Interrupt, RunOptions, record_exclusions};
use anyhow::Result;
use nexbridge_api::{BalancingState, LimitState, Status};
use nexbridge_client::{
    ClientOptions, GatewayClient, LimitClient, LimitSigner, OperatorClient, RENEWAL_INTERVAL,
    Receipt, Submission,
};
use nexbridge_scenario::Scenario;
use nexbridge_scenario::traces::{StatusRow, TraceRow, TraceWriter, write_rows};
use nexbridge_types::{FleetParameters, SecretKey};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

pub const SETPOINT_LIFETIME: Duration = Duration::from_secs(30);
/// Status is read at this fraction of every second, away from setpoints on whole seconds.
const STATUS_PHASE_S: f64 = 0.9;

/// Whether a scenario's operator renews its newest setpoint, which it decides every
/// [`RENEWAL_INTERVAL`]. `is_held` tells whether a running process still has the setpoint.
/// Acknowledgements from a minority of the gateways do not show that it has reached the connected
/// sites, because a gateway that has just been cut off still claims the command.
///
/// `nexbridge setpoint` renews at the same times unconditionally, which would hide a mesh that fails
/// to spread a setpoint.
pub fn needs_renewal(receipt: &Receipt, is_held: impl FnOnce() -> bool) -> bool {
    let has_majority = 2 * receipt.iter_acknowledgements().count() > receipt.replies.len();
    !(receipt.is_delivered() && has_majority && is_held())
}

#[derive(Serialize, Deserialize)]
struct SubmissionRow {
    time_s: f64,
    power_mw: f64,
}

impl TraceRow for SubmissionRow {
    const FILE_NAME: &'static str = "setpoints.csv";
    const HEADER: &'static str = "time_s,power_mw";
}

/// One free TCP port on 127.0.0.1 per gateway.
///
/// A socket that does not listen stays bound to each port, so the kernel assigns it to no other socket
/// while its gateway is dead. `SO_REUSEADDR` on both lets the gateway bind it.
pub struct HttpPorts(Vec<(SocketAddr, Socket)>);

impl HttpPorts {
    pub fn reserve(gateway_count: u8) -> Result<Self> {
        let reserve_port = |_| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
            let address = socket.local_addr()?.as_socket();
            Ok((address.expect("the socket is IPv4"), socket))
        };
        (0..gateway_count)
            .map(reserve_port)
            .collect::<Result<_>>()
            .map(Self)
    }

    pub fn get_address(&self, gateway_index: u8) -> SocketAddr {
        self.0[usize::from(gateway_index)].0
    }

    pub fn build_client_options(&self) -> ClientOptions {
        let urls = self.0.iter().map(|port| format!("http://{}", port.0));
        ClientOptions {
            urls: urls.collect(),
            ..ClientOptions::default()
        }
    }
}

pub struct Operator {
    gateways: GatewayClient,
    client: OperatorClient,
    secret: SecretKey,
    fleet_id: [u8; 16],
}

impl Operator {
    pub fn new(
        options: &ClientOptions,
        secret: SecretKey,
        parameters: &FleetParameters,
    ) -> Result<Self> {
        let gateways = GatewayClient::new(options)?;
        Ok(Self {
            client: OperatorClient::new(gateways.clone(), secret.clone(), parameters),
            gateways,
            secret,
            fleet_id: parameters.fleet_id,
        })
    }

    pub fn build_limit_client(&self) -> LimitClient {
        LimitClient {
            gateways: self.gateways.clone(),
            signer: LimitSigner {
                fleet_id: self.fleet_id,
                secret: self.secret.clone(),
            },
            source: "nexbridge scenario".into(),
        }
    }

    pub fn get_dashboard_url(&self) -> &str {
        self.gateways.get_url(0)
    }

    /// Returns what is missing until every gateway counts every node as in service. The requests also
    /// open the connections for the first setpoint.
    pub fn find_startup_deficit(&self) -> Option<String> {
        let mut statuses = self.gateways.fetch_all_statuses().into_iter().enumerate();
        statuses.find_map(|(index, status)| {
            let status = match status {
                Ok(status) => status,
                Err(error) => return Some(format!("gateway g{index}: {error}")),
            };
            let site_count = status.reachable_site_count.unwrap_or(0);
            let gateway_count = status.reachable_gateways.len() as u32;
            let is_complete = status.is_fresh
                && (site_count, gateway_count) == (status.site_count, status.gateway_count);
            let capacity_wh = status.out_of_service_capacity_wh.unwrap_or(0);
            if is_complete && capacity_wh > 0 {
                return Some(format!(
                    "gateway g{index} counts {capacity_wh} Wh out of service"
                ));
            }
            (!is_complete).then(|| {
                format!(
                    "gateway g{index} counts {site_count} of {} sites and {gateway_count} of {} \
                     gateways",
                    status.site_count, status.gateway_count
                )
            })
        })
    }

    /// Publishes all of the scenario's prices, or returns why the gateways have not taken them yet.
    pub fn publish_prices(&self, scenario: &Scenario) -> Result<(), String> {
        let changes = scenario.list_price_changes();
        match (self.gateways).publish_prices(self.fleet_id, &self.secret, &changes) {
            Ok(_) => Ok(()),
            Err(error) => Err(format!("the prices are not published: {error}")),
        }
    }

    /// Submits the scenario's setpoints and appends their real times to `setpoints.csv`. After a
    /// restart of the host, it begins with the setpoint that is in force.
    pub fn submit_setpoints(
        &self,
        scenario: &Scenario,
        clock: &RunClock,
        trace_directory: &Path,
        stop: &Interrupt,
    ) -> Result<()> {
        let mut writer = TraceWriter::create(trace_directory)?;
        let mut schedule = scenario.build_setpoint_schedule().into_iter().peekable();
        let start_time_s = clock.get_time_s();
        std::thread::scope(|scope| {
            while let Some(setpoint) = schedule.next() {
                let next_time_s = schedule.peek().map_or(f64::INFINITY, |next| next.time_s);
                if next_time_s < start_time_s {
                    continue;
                }
                if clock.sleep_until(setpoint.time_s, stop).is_err() {
                    break;
                }
                let time_s = truncate_time(clock.get_time_s());
                let submission = (self.client).submit_setpoint(setpoint.power, SETPOINT_LIFETIME);
                scope.spawn(move || self.renew_lost_setpoint(submission, next_time_s, clock, stop));
                let power_mw = setpoint.power.0 as f64 / 1e6;
                writer.write_row(&SubmissionRow { time_s, power_mw })?;
                writer.flush()?;
            }
            Ok(())
        })
    }

    /// Renews the newest setpoint whenever [`needs_renewal`] holds, until `end_s`. Of the running
    /// processes, it can ask only the gateways.
    fn renew_lost_setpoint(
        &self,
        mut submission: Submission,
        end_s: f64,
        clock: &RunClock,
        stop: &Interrupt,
    ) {
        loop {
            let renewal_time_s = clock.get_time_s() + RENEWAL_INTERVAL.as_secs_f64();
            if renewal_time_s >= end_s || clock.sleep_until(renewal_time_s, stop).is_err() {
                return;
            }
            let receipt = submission.wait_for_replies();
            let is_held = || {
                let statuses = self.gateways.fetch_all_statuses().into_iter().flatten();
                (statuses.filter_map(|status| status.setpoint))
                    .any(|setpoint| setpoint.sequence >= receipt.sequence)
            };
            if needs_renewal(&receipt, is_held) {
                submission = submission.renew_setpoint(SETPOINT_LIFETIME);
            }
        }
    }

    /// Appends a row to `status.jsonl` every second. Without any answer, its figures are null.
    pub fn record_status(
        &self,
        options: &RunOptions,
        duration_s: f64,
        clock: &RunClock,
        trace_directory: &Path,
        stop: &Interrupt,
    ) -> Result<()> {
        let mut file = File::create(trace_directory.join("status.jsonl"))?;
        let mut exclusions = Vec::new();
        loop {
            let second = (clock.get_time_s() - STATUS_PHASE_S).ceil().max(0.0);
            let due_s = second + STATUS_PHASE_S;
            if due_s > duration_s || clock.sleep_until(due_s, stop).is_err() {
                return Ok(write_rows(trace_directory, &exclusions)?);
            }
            let reply = (self.gateways.get_runtime()).block_on(self.client.request_best_status());
            let status = reply.map(|reply| reply.1);
            let row = StatusRow {
                time_s: truncate_time(clock.get_time_s()),
                ..status.as_ref().map(convert_status).unwrap_or_default()
            };
            if let Ok(status) = &status {
                record_exclusions(&mut exclusions, row.time_s, status);
            }
            file.write_all((serde_json::to_string(&row)? + "\n").as_bytes())?;
            if (second as u32 + 1).is_multiple_of(options.progress_interval_s) {
                let text = status.map_or_else(|error| error.to_string(), describe_status);
                (options.print_progress)(&format!("{:5.0} s of {duration_s}: {text}", row.time_s));
            }
        }
    }
}

/// The row's `time_s` is 0.
pub fn convert_status(status: &Status) -> StatusRow {
    StatusRow {
        time_s: 0.0,
        commanded_w: Some(status.commanded_w),
        delivered_w: status.delivered_w,
        shortfall_w: status.shortfall_w,
        reachable_site_count: status.reachable_site_count,
        unreachable_site_count: status.unreachable_site_count,
        unreachable_capacity_wh: status.unreachable_capacity_wh,
        age_s: status.age_s,
        ratio_mean_site_count: status.ratio_mean_site_count,
        is_curve_from_ratio: status.ratio_consensus.is_curve_from_ratio,
        delivered_limit_w: (status.limits.iter())
            .find(|held| held.state == LimitState::Delivered && held.limit.is_cap())
            .map(|held| held.limit.power_w),
        is_balancing_power_limited: match status.balancing {
            BalancingState::Unknown | BalancingState::Idle => None,
            BalancingState::Balanced => Some(false),
            BalancingState::LimitedByPower
            | BalancingState::LimitedByCap
            | BalancingState::LimitedByZones => Some(true),
        },
    }
}

fn describe_status(status: Status) -> String {
    let commanded = format!("commanded {:8.3} MW", status.commanded_w as f64 / 1e6);
    match (
        status.delivered_w,
        status.reachable_site_count,
        status.age_s,
    ) {
        (Some(delivered_w), Some(site_count), Some(age_s)) if status.is_fresh => format!(
            "{commanded}, delivered {:8.3} MW (figures {age_s:.1} s old), {site_count} of {} sites reachable",
            delivered_w as f64 / 1e6,
            status.site_count
        ),
        _ => format!("{commanded}, no fresh figures"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_port_is_in_use_except_for_its_gateway() {
        let ports = HttpPorts::reserve(1).unwrap();
        let address = ports.get_address(0);
        let other = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let error = other.bind(&address.into()).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
        std::net::TcpListener::bind(address).unwrap();
    }
}
