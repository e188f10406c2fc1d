//! An IEC 60870-5-104 controlled station that signs the grid operator's setpoints and reports the
//! fleet's power. `docs/control-room.md` has the point list.

use crate::api::Status;
use crate::client::{GatewayClient, Holder, OperatorClient};
use crate::quantity::{convert_to_power, format_quantity};
use anyhow::{Context, Result, anyhow, bail, ensure};
use iec104::config::ServerConfig;
use iec104::cot::Cot;
use iec104::rtu_server::{
    CommandContext, CommandHandling, PointAddress, PointValue, RtuCommandHandler, RtuServer,
};
use iec104::types::information_elements::{SelectExecute, Siq, Spi};
use iec104::types::quality_descriptors::Qds;
use iec104::types::{InformationObjects, MMeNc1, MSpNa1};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

const SETPOINT_ADDRESS: u32 = 1;
const HOLDS_COMMAND_ADDRESS: u32 = 201;
const WATTS_PER_MEGAWATT: f64 = 1e6;
const POLL_PERIOD: Duration = Duration::from_millis(500);
/// Unchanged points are sent this often too. The `iec104` crate answers an interrogation of the
/// global address with that address instead of the station's, and clients discard such answers.
const REFRESH_PERIOD: Duration = Duration::from_secs(2);

pub struct StationOptions {
    pub listen: SocketAddr,
    pub common_address: u16,
    /// The peers beyond loopback whose commands are accepted. The protocol has no authentication.
    pub allowed_peers: Vec<IpAddr>,
    /// How long a setpoint stays in force without a newer one.
    pub hold: Duration,
}

struct Station {
    options: StationOptions,
    client: GatewayClient,
    holder: Mutex<Holder>,
}

/// Runs until the process is terminated.
pub fn run_station(
    options: StationOptions,
    client: GatewayClient,
    operator: OperatorClient,
) -> Result<()> {
    let (listen, common_address) = (options.listen, options.common_address);
    ensure!(
        listen.ip().is_loopback() || !options.allowed_peers.is_empty(),
        "--listen {listen} is not a loopback address and IEC 104 has no authentication, so it requires --allow-peer"
    );
    let station = Arc::new(Station {
        options,
        client,
        holder: Mutex::new(Holder::new(operator)),
    });
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let configuration = ServerConfig {
        address: listen.ip().to_string(),
        port: listen.port(),
        ..ServerConfig::default()
    };
    let mut points = build_points(common_address, &Status::default());
    let server = runtime
        .block_on(RtuServer::start(
            configuration,
            points.clone(),
            station.clone(),
        ))
        .map_err(|_| {
            anyhow!("cannot listen for IEC 104 on {listen}; the address is in use or not local")
        })?;
    log::info!("IEC 104 station {common_address} listens on {listen}");

    let renewing_station = station.clone();
    thread::spawn(move || {
        loop {
            thread::sleep(POLL_PERIOD);
            renewing_station.lock_holder().poll_renewal();
        }
    });
    let mut refreshed_at = Instant::now();
    loop {
        let is_refresh_due = refreshed_at.elapsed() >= REFRESH_PERIOD;
        if is_refresh_due {
            refreshed_at = Instant::now();
        }
        let status = station
            .client
            .fetch_best_status()
            .map_or_else(|_| Status::default(), |(_, status)| status);
        for (point, (address, value)) in
            points.iter_mut().zip(build_points(common_address, &status))
        {
            // A failure concerns one controlling station's connection. The next period repeats the update.
            if (is_refresh_due || point.1 != value)
                && runtime
                    .block_on(server.set_point(address, value.clone()))
                    .is_ok()
            {
                point.1 = value;
            }
        }
        thread::sleep(POLL_PERIOD);
    }
}

/// Without fresh figures, the measured values carry the invalid flag.
fn build_points(common_address: u16, status: &Status) -> Vec<(PointAddress, PointValue)> {
    let to_megawatts =
        |power_w: Option<i64>| (power_w.unwrap_or(0) as f64 / WATTS_PER_MEGAWATT) as f32;
    let measurements = [
        (101, to_megawatts(status.delivered_w)),
        (102, to_megawatts(status.available_discharge_w)),
        (103, to_megawatts(status.available_charge_w)),
        (104, to_megawatts(Some(status.commanded_w))),
        (105, to_megawatts(status.shortfall_w)),
        (106, status.unreachable_site_count.unwrap_or(0) as f32),
    ];
    let qds = Qds {
        iv: !status.is_fresh,
        ..Qds::default()
    };
    let siq = Siq {
        spi: if status.holds_command {
            Spi::On
        } else {
            Spi::Off
        },
        ..Siq::default()
    };
    (measurements.into_iter())
        .map(|(address, value)| {
            (
                address,
                PointValue::MMeNc1(MMeNc1 {
                    value,
                    qds: qds.clone(),
                }),
            )
        })
        .chain([(HOLDS_COMMAND_ADDRESS, PointValue::MSpNa1(MSpNa1 { siq }))])
        .map(|(address, value)| (PointAddress::new(common_address, address), value))
        .collect()
}

impl Station {
    fn lock_holder(&self) -> MutexGuard<'_, Holder> {
        self.holder.lock().expect("no holder of the lock panics")
    }

    fn execute_command(&self, context: &CommandContext<'_>) -> Result<()> {
        let (asdu, peer) = (context.asdu, context.peer.ip().to_canonical());
        ensure!(
            peer.is_loopback() || self.options.allowed_peers.contains(&peer),
            "the peer is not named by --allow-peer"
        );
        let InformationObjects::CSeNc1(objects) = &asdu.information_objects else {
            bail!("the type is {:?}, expected C_SE_NC_1", asdu.type_id);
        };
        let [command] = objects.as_slice() else {
            bail!("the command has {} objects, expected 1", objects.len());
        };
        let (address, expected_address) = (
            (asdu.address_field, command.address),
            (self.options.common_address, SETPOINT_ADDRESS),
        );
        ensure!(
            address == expected_address,
            "the common and object address are {address:?}, expected {expected_address:?}"
        );
        ensure!(!asdu.test, "the test flag is set");
        let value = command.object.value;
        let power = convert_to_power(f64::from(value) * WATTS_PER_MEGAWATT)
            .with_context(|| format!("{value} MW is out of range"))?;
        match (asdu.cot, command.object.qos.se) {
            (Cot::Activation, SelectExecute::Execute) => {}
            (Cot::Activation | Cot::Deactivation, SelectExecute::Select) => return Ok(()),
            (cause, _) => bail!("the cause of transmission is {cause:?}, expected Activation"),
        }
        let mut submission = self.lock_holder().hold_power(power, self.options.hold);
        let receipt = submission.wait_for_delivery();
        let description = format!(
            "{}: {}",
            format_quantity(power.0, "W"),
            receipt.describe_replies(&self.client)
        );
        if !receipt.is_acknowledged() {
            self.lock_holder().release_power();
            bail!(description);
        }
        let level = if receipt.is_delivered() {
            log::Level::Debug
        } else {
            log::Level::Warn
        };
        log::log!(level, "{description}");
        Ok(())
    }
}

#[async_trait::async_trait]
impl RtuCommandHandler for Station {
    async fn handle_command(&self, context: CommandContext<'_>) -> CommandHandling {
        let outcome = tokio::task::block_in_place(|| self.execute_command(&context))
            .inspect_err(|error| log::warn!("refused a command from {}: {error:#}", context.peer));
        CommandHandling {
            negative: outcome.is_err(),
            reply_type_id: context.asdu.type_id,
            reply_information_objects: context.asdu.information_objects.clone(),
            apply_updates: Vec::new(),
        }
    }
}
