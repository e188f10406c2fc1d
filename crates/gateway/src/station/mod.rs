//! An IEC 60870-5-104 controlled station that signs the grid operator's setpoints and reports the
//! fleet's power. `docs/control-room.md` has the point list.

mod relay;

use crate::api::Status;
use crate::client::{GatewayClient, Holder, OperatorClient};
use crate::quantity::{convert_to_power, format_quantity};
use anyhow::{Context, Result, anyhow, bail, ensure};
use iec104::asdu::Asdu;
use iec104::config::ServerConfig;
use iec104::cot::Cot;
use iec104::server::{ConnectionId, Server, ServerCallback};
use iec104::types::information_elements::{SelectExecute, Siq, Spi};
use iec104::types::quality_descriptors::Qds;
use iec104::types::{GenericObject, InformationObjects, MMeNc1, MSpNa1};
use iec104::types_id::TypeId;
use relay::Relay;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;
use tokio::net::TcpListener;

const GLOBAL_COMMON_ADDRESS: u16 = 0xffff;
const REQUEST_QUEUE_LENGTH: usize = 16;
const SETPOINT_ADDRESS: u32 = 1;
const HOLDS_COMMAND_ADDRESS: u32 = 201;
const WATTS_PER_MEGAWATT: f64 = 1e6;
const POLL_PERIOD: Duration = Duration::from_millis(500);

pub struct StationOptions {
    pub listen: SocketAddr,
    pub common_address: u16,
    /// The peers beyond loopback whose connections are accepted. The protocol has no authentication.
    pub allowed_peers: Vec<IpAddr>,
    /// How long a setpoint stays in force without a newer one.
    pub hold: Duration,
}

struct Station {
    options: StationOptions,
    client: GatewayClient,
    holder: Mutex<Holder>,
    /// The newest measurements, as they were last sent.
    measurements: Mutex<[Asdu; 2]>,
}

struct RequestQueue(SyncSender<(Asdu, ConnectionId)>);

#[async_trait::async_trait]
impl ServerCallback for RequestQueue {
    async fn on_new_objects(&self, request: Asdu, id: ConnectionId, _relay: SocketAddr) {
        if let Err(error) = self.0.try_send((request, id)) {
            log::warn!("dropped a request: {error}");
        }
    }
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
    let station = Station {
        options,
        client,
        holder: Mutex::new(Holder::new(operator)),
        measurements: Mutex::new(build_measurements(common_address, &Status::default())),
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let configuration = ServerConfig {
        address: Ipv4Addr::LOCALHOST.to_string(),
        port: 0,
        ..ServerConfig::default()
    };
    let (request_sender, requests) = sync_channel(REQUEST_QUEUE_LENGTH);
    let listener = (runtime.block_on(TcpListener::bind(listen)))
        .with_context(|| format!("cannot listen for IEC 104 on {listen}"))?;
    let starting = Server::start_with_listen_addr(configuration, RequestQueue(request_sender));
    let (server, server_address) = (runtime.block_on(starting))
        .map_err(|error| anyhow!("cannot start the IEC 104 server: {error}"))?;
    let relay = Relay {
        listener,
        server_address,
        allowed_peers: station.options.allowed_peers.clone(),
    };
    runtime.spawn(relay.serve_connections());
    log::info!("IEC 104 station {common_address} listens on {listen}");

    // Sending fails only on a broken connection, whose peer interrogates again when it reconnects.
    thread::scope(|scope| {
        scope.spawn(|| {
            loop {
                thread::sleep(POLL_PERIOD);
                lock_mutex(&station.holder).poll_renewal();
            }
        });
        scope.spawn(|| {
            loop {
                for measurement in station.poll_changed_measurements() {
                    drop(runtime.block_on(server.broadcast_asdu(measurement)));
                }
                thread::sleep(POLL_PERIOD);
            }
        });
        for (request, id) in requests {
            for reply in station.handle_request(request) {
                drop(runtime.block_on(server.send_asdu(id, reply)));
            }
        }
    });
    Ok(())
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

/// Without fresh figures, the measured values carry the invalid flag.
fn build_measurements(common_address: u16, status: &Status) -> [Asdu; 2] {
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
    let values = measurements.map(|(address, value)| GenericObject {
        address,
        object: MMeNc1 {
            value,
            qds: qds.clone(),
        },
    });
    let flag = GenericObject {
        address: HOLDS_COMMAND_ADDRESS,
        object: MSpNa1 { siq },
    };
    [
        (TypeId::M_ME_NC_1, InformationObjects::MMeNc1(values.into())),
        (TypeId::M_SP_NA_1, InformationObjects::MSpNa1(vec![flag])),
    ]
    .map(|(type_id, information_objects)| Asdu {
        type_id,
        cot: Cot::SpontaneousData,
        originator_address: 0,
        address_field: common_address,
        sequence: false,
        test: false,
        negative: false,
        information_objects,
    })
}

impl Station {
    fn poll_changed_measurements(&self) -> Vec<Asdu> {
        let status = (self.client.fetch_best_status())
            .map_or_else(|_| Status::default(), |(_, status)| status);
        let current = build_measurements(self.options.common_address, &status);
        let previous = std::mem::replace(&mut *lock_mutex(&self.measurements), current.clone());
        current
            .into_iter()
            .filter(|asdu| !previous.contains(asdu))
            .collect()
    }

    fn handle_request(&self, mut request: Asdu) -> Vec<Asdu> {
        // The answer to a global request carries the station's own address. A setpoint is never global.
        if request.address_field == GLOBAL_COMMON_ADDRESS && request.type_id != TypeId::C_SE_NC_1 {
            request.address_field = self.options.common_address;
        }
        let build_reply = |cot, negative| Asdu {
            cot,
            negative,
            ..request.clone()
        };
        let confirmation_cause = match request.cot {
            Cot::Deactivation => Cot::DeactivationConfirmation,
            _ => Cot::ActivationConfirmation,
        };
        let confirmation = build_reply(confirmation_cause, false);
        let termination = build_reply(Cot::ActivationTermination, false);
        match request.type_id {
            _ if request.address_field != self.options.common_address => {
                vec![build_reply(Cot::UnknownAsduAddress, true)]
            }
            TypeId::C_IC_NA_1 => {
                let measurements = lock_mutex(&self.measurements).clone().map(|asdu| Asdu {
                    cot: Cot::InterrogationGeneral,
                    ..asdu
                });
                [&[confirmation][..], &measurements, &[termination]].concat()
            }
            // No point has a time tag, so a clock synchronization needs no action.
            TypeId::C_CS_NA_1 | TypeId::C_TS_TA_1 => vec![confirmation],
            TypeId::C_SE_NC_1 => match self.execute_command(&request) {
                Ok(SelectExecute::Select) => vec![confirmation],
                Ok(SelectExecute::Execute) => vec![confirmation, termination],
                Err(error) => {
                    log::warn!("refused a command: {error:#}");
                    vec![build_reply(confirmation_cause, true)]
                }
            },
            _ => vec![build_reply(Cot::UnknownType, true)],
        }
    }

    /// Returns whether the command was a selection or has been executed.
    fn execute_command(&self, asdu: &Asdu) -> Result<SelectExecute> {
        let InformationObjects::CSeNc1(objects) = &asdu.information_objects else {
            bail!("the type is {:?}, expected C_SE_NC_1", asdu.type_id);
        };
        let [command] = objects.as_slice() else {
            bail!("the command has {} objects, expected 1", objects.len());
        };
        ensure!(
            command.address == SETPOINT_ADDRESS,
            "the object address is {}, expected {SETPOINT_ADDRESS}",
            command.address
        );
        ensure!(!asdu.test, "the test flag is set");
        let value = command.object.value;
        let power = convert_to_power(f64::from(value) * WATTS_PER_MEGAWATT)
            .with_context(|| format!("{value} MW is out of range"))?;
        match (asdu.cot, command.object.qos.se) {
            (Cot::Activation, SelectExecute::Execute) => {}
            (Cot::Activation | Cot::Deactivation, SelectExecute::Select) => {
                return Ok(SelectExecute::Select);
            }
            (cause, _) => bail!("the cause of transmission is {cause:?}, expected Activation"),
        }
        let mut submission = lock_mutex(&self.holder).hold_power(power, self.options.hold);
        let receipt = submission.wait_for_delivery();
        let description = format!(
            "{}: {}",
            format_quantity(power.0, "W"),
            receipt.describe_replies(&self.client)
        );
        if !receipt.is_acknowledged() {
            lock_mutex(&self.holder).release_power();
            bail!(description);
        }
        let level = if receipt.is_delivered() {
            log::Level::Debug
        } else {
            log::Level::Warn
        };
        log::log!(level, "{description}");
        Ok(SelectExecute::Execute)
    }
}
