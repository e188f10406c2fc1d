//! An IEC 60870-5-104 controlled station that signs the grid operator's commands and reports the
//! fleet's power. `docs/iec104.md` has the point list, and `journal/iec104-station.md` the design.
//!
//! Connections are independent of each other, so a master may keep standby connections and switch over.

mod asdu;
mod connection;
mod link;
mod metrics;
mod points;
mod session;

use crate::client::OperatorClient;
use crate::http_server::{accept_connection, serve_http};
use anyhow::{Context, Result, ensure};
use metrics::StationMetrics;
use points::Snapshot;
use sd_notify::NotifyState;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::watch;

const MAX_CONNECTION_COUNT: i64 = 16;
const POLL_PERIOD: Duration = Duration::from_millis(500);

pub struct StationOptions {
    pub listen: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub common_address: u16,
    /// The peers beyond loopback whose connections are accepted. The protocol has no authentication.
    pub allowed_peers: Vec<IpAddr>,
    /// How long a setpoint stays in force without a newer one.
    pub hold: Duration,
    /// The largest difference between a command's time tag and the clock.
    pub max_command_age: Duration,
    /// Whether to refuse an execution that follows no selection.
    pub requires_selection: bool,
}

struct Station {
    options: StationOptions,
    operator: OperatorClient,
    snapshots: watch::Sender<Snapshot>,
    metrics: StationMetrics,
}

/// Runs until the process is terminated.
pub fn run_station(options: StationOptions, operator: OperatorClient) -> Result<()> {
    let listen = options.listen;
    ensure!(
        listen.ip().is_loopback() || !options.allowed_peers.is_empty(),
        "--listen {listen} is not a loopback address and IEC 104 has no authentication, so it requires --allow-peer"
    );
    let station = Arc::new(Station {
        options,
        operator,
        snapshots: watch::Sender::default(),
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
        loop {
            let (stream, peer) = accept_connection(&listener).await;
            admit_connection(&station, stream, peer);
        }
    })
}

/// It does nothing outside a systemd service.
fn notify_systemd(state: NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        log::debug!("cannot notify systemd: {error}");
    }
}

fn admit_connection(station: &Arc<Station>, stream: tokio::net::TcpStream, peer: SocketAddr) {
    let metrics = &station.metrics;
    if !is_allowed(peer.ip(), &station.options.allowed_peers) {
        log::warn!("closed the connection from {peer}: it is not named by --allow-peer");
        return metrics.failed_connections.inc();
    } else if metrics.connections.get() >= MAX_CONNECTION_COUNT {
        log::warn!(
            "closed the connection from {peer}: {MAX_CONNECTION_COUNT} connections are open"
        );
        return metrics.failed_connections.inc();
    }
    metrics.connections.inc();
    let station = station.clone();
    tokio::spawn(async move {
        log::info!("{peer} has connected");
        match connection::serve_connection(&station, stream, peer).await {
            Ok(()) => log::info!("{peer} has disconnected"),
            Err(error) => {
                log::warn!("closed the connection from {peer}: {error:#}");
                station.metrics.failed_connections.inc();
            }
        }
        station.metrics.connections.dec();
    });
}

fn is_allowed(peer: IpAddr, allowed_peers: &[IpAddr]) -> bool {
    let peer = peer.to_canonical();
    peer.is_loopback() || allowed_peers.contains(&peer)
}

/// It shares its thread with the connections, so its watchdog notifications stop if they hang.
async fn poll_status(station: Arc<Station>) {
    loop {
        let reply = station.operator.request_best_status().await;
        station.metrics.has_gateway.set(reply.is_ok().into());
        station.snapshots.send_modify(|snapshot| {
            snapshot.has_gateway = reply.is_ok();
            if let Ok((_, status)) = reply {
                snapshot.status = status;
            }
        });
        notify_systemd(NotifyState::Watchdog);
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_and_the_named_peers_are_allowed() {
        let allowed_peers = ["192.0.2.200".parse().unwrap()];
        for (peer, expected) in [
            ("127.0.0.1", true),
            ("::1", true),
            ("192.0.2.200", true),
            ("::ffff:192.0.2.200", true),
            ("192.0.2.201", false),
        ] {
            let actual = is_allowed(peer.parse().unwrap(), &allowed_peers);
            assert_eq!(actual, expected, "{peer}");
        }
    }
}
