//! An IEC 60870-5-104 controlled station that signs the grid operator's commands and reports the
//! fleet's power. `docs/iec104.md` has the point list, and `journal/iec104-station.md` the design.
//!
//! Connections are independent of each other, so a master may keep standby connections and switch over.

mod access;
mod asdu;
mod connection;
mod link;
mod metrics;
mod order;
mod points;
mod session;

use anyhow::{Context, Result, ensure};
use metrics::StationMetrics;
use nexbridge_client::{OperatorClient, Outcome};
use nexbridge_http_server::{accept_connection, serve_http};
use nexbridge_node::read_clock;
use nexbridge_types::Instant;
use order::Arrival;
use points::Snapshot;
use sd_notify::NotifyState;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const MAX_CONNECTION_COUNT: i64 = 16;
const POLL_PERIOD: Duration = Duration::from_millis(500);
/// Below the concurrency window, so that a connection notices every longer pause of the process.
const TICK_PERIOD: Duration = Duration::from_millis(100);
/// After a longer pause of the process, the commands in its sockets are of unknown age.
const MAX_PAUSE: Duration = Duration::from_secs(3);

pub struct StationOptions {
    pub listen: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub common_address: u16,
    /// The peers whose connections are accepted. If it is empty, those of root and the station's user are.
    pub allowed_peers: Vec<IpAddr>,
    /// How long a setpoint stays in force without a newer one.
    pub hold: Duration,
    /// The largest difference between a command's time tag and the clock.
    pub max_command_age: Duration,
    /// Whether to refuse an execution that follows no selection.
    pub requires_selection: bool,
    /// Whether measurements have the time at which they were taken.
    pub has_time_tags: bool,
}

struct Station {
    options: StationOptions,
    operator: OperatorClient,
    snapshots: watch::Sender<Snapshot>,
    /// Of the newest setpoint that any connection has executed.
    newest_arrival: Mutex<Option<Arrival>>,
    metrics: StationMetrics,
}

impl Station {
    /// Returns whether the setpoint is the newest, and so may be executed.
    fn admit_setpoint(&self, arrival: Arrival) -> bool {
        let mut newest = (self.newest_arrival.lock()).expect("no holder of the lock panics");
        let is_newest = !newest.is_some_and(|newest| arrival.is_older_than(&newest));
        if is_newest {
            *newest = Some(arrival);
        }
        is_newest
    }

    /// Returns the number of a new command, to which point 112 refers from now on.
    fn count_command(&self, outcome: Option<Outcome>) -> u64 {
        self.snapshots.send_modify(|snapshot| {
            snapshot.command_count += 1;
            snapshot.outcome = outcome.or(snapshot.outcome);
        });
        self.snapshots.borrow().command_count
    }
}

/// Runs until the process is terminated.
pub fn run_station(options: StationOptions, operator: OperatorClient) -> Result<()> {
    let listen = options.listen;
    ensure!(
        listen.ip().is_loopback() || !options.allowed_peers.is_empty(),
        "--listen {listen} is not a loopback address and IEC 104 has no authentication, so it requires --allow-peer"
    );
    operator.mark_as_remote();
    let station = Arc::new(Station {
        snapshots: watch::Sender::new(Snapshot::new(options.has_time_tags)),
        options,
        operator,
        newest_arrival: Mutex::default(),
        metrics: StationMetrics::new()?,
    });
    station.operator.get_client().get_runtime().block_on(async {
        let listener = (TcpListener::bind(listen).await)
            .with_context(|| format!("cannot listen for IEC 104 on {listen}"))?;
        if let Some(address) = station.options.metrics_address {
            let listener = (TcpListener::bind(address).await)
                .with_context(|| format!("cannot serve the metrics on {address}"))?;
            tokio::spawn(serve_http(listener, station.metrics.build_router(), || {
                None
            }));
        }
        log::info!(
            "IEC 104 station {} listens on {listen}",
            station.options.common_address
        );
        notify_systemd(NotifyState::Ready);
        tokio::spawn(poll_status(station.clone()));
        accept_masters(&station, listener).await
    })
}

async fn accept_masters(station: &Arc<Station>, listener: TcpListener) -> Result<()> {
    // Unlike `listener`, it returns a waiting connection before the runtime has noticed it.
    let backlog = std::net::TcpListener::from(listener.as_fd().try_clone_to_owned()?);
    let mut active_at = read_clock();
    loop {
        let connection = tokio::time::timeout(TICK_PERIOD, accept_connection(&listener)).await;
        let now = read_clock();
        let pause = now - std::mem::replace(&mut active_at, now);
        if pause > MAX_PAUSE {
            let waiting_peers = std::iter::from_fn(|| Some(backlog.accept().ok()?.1));
            for peer in waiting_peers.chain(connection.map(|(_, peer)| peer)) {
                let error = anyhow::anyhow!("the station was paused for {pause:.1?}");
                report_failure(station, peer, &error);
            }
        } else if let Ok((stream, peer)) = connection
            && let Err(error) = admit_connection(station, stream, peer, now)
        {
            report_failure(station, peer, &error);
        }
    }
}

fn report_failure(station: &Station, peer: SocketAddr, error: &anyhow::Error) {
    log::warn!("closed the connection from {peer}: {error:#}");
    station.metrics.failed_connections.inc();
}

/// It does nothing outside a systemd service.
fn notify_systemd(state: NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        log::debug!("cannot notify systemd: {error}");
    }
}

fn admit_connection(
    station: &Arc<Station>,
    stream: TcpStream,
    peer: SocketAddr,
    accepted_at: Instant,
) -> Result<()> {
    let user_id = rustix::process::geteuid().as_raw();
    let verdict = access::check_peer(
        peer,
        stream.local_addr()?,
        &station.options.allowed_peers,
        user_id,
    );
    // A health check has closed its connection without a byte, and is no failure.
    if verdict.is_err() {
        let is_health_check = matches!(stream.into_std()?.peek(&mut [0]), Ok(0));
        return if is_health_check { Ok(()) } else { verdict };
    }
    ensure!(
        station.metrics.connections.get() < MAX_CONNECTION_COUNT,
        "{MAX_CONNECTION_COUNT} connections are open"
    );
    station.metrics.connections.inc();
    let station = station.clone();
    tokio::spawn(async move {
        log::info!("{peer} has connected");
        match connection::serve_connection(&station, stream, peer, accepted_at).await {
            Ok(()) => log::info!("{peer} has disconnected"),
            Err(error) => report_failure(&station, peer, &error),
        }
        station.metrics.connections.dec();
    });
    Ok(())
}

/// It shares its thread with the connections, so its watchdog notifications stop if they hang.
async fn poll_status(station: Arc<Station>) {
    let mut has_failed = false;
    loop {
        let requested_at = read_clock();
        let reply = station.operator.request_best_status().await;
        station.metrics.has_gateway.set(reply.is_ok().into());
        let error = reply.as_ref().err().map(ToString::to_string);
        if let Some(error) = error.as_ref().filter(|_| !has_failed) {
            log::warn!("{error}");
        }
        has_failed = error.is_some();
        let status = reply.ok().map(|(_, status)| status);
        let exchange = requested_at..read_clock();
        (station.snapshots)
            .send_modify(|snapshot| snapshot.apply_status(status.as_ref(), exchange));
        let is_refused = station.snapshots.borrow().outcome == Some(Outcome::Refused);
        station.metrics.is_command_refused.set(is_refused.into());
        notify_systemd(NotifyState::Watchdog);
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
