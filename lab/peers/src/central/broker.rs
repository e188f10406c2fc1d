//! A Mosquitto process, and client connections to it.

use super::network::BROKER_ADDRESS;
use anyhow::{Context, Result, bail};
use rumqttc::{AsyncClient, Event, EventLoop, MqttOptions, Packet, QoS};
use std::io::Write;
use std::net::TcpStream;
use std::process::{Child, Command};
use std::time::Duration;
use tempfile::NamedTempFile;

/// The namespace is private, so fixed ports cannot collide.
const FIRST_PORT: u16 = 1883;
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_START_POLL_COUNT: u32 = 500;
const CONNECTION_TIMEOUT_S: u64 = 60;
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
const MAX_REQUEST_COUNT: u16 = 1024;
/// No Nagle delay, no disk, no flow control and no `$SYS` traffic.
const CONFIGURATION: &str = "\
allow_anonymous true
set_tcp_nodelay true
persistence false
max_inflight_messages 0
max_queued_messages 10000
sys_interval 0
log_dest stderr
log_type error
";

/// Dropping it kills the process.
pub struct Broker(Child);

impl Broker {
    /// Starts a broker in the calling thread's namespace, and waits until it accepts connections.
    pub fn start(broker_index: u16) -> Result<Self> {
        let port = FIRST_PORT + broker_index;
        let mut file = NamedTempFile::new()?;
        write!(file, "listener {port} {BROKER_ADDRESS}\n{CONFIGURATION}")?;
        let child = Command::new("mosquitto").arg("-c").arg(file.path()).spawn();
        let broker = Self(child.context("cannot run `mosquitto`; install it")?);
        for _ in 0..MAX_START_POLL_COUNT {
            if TcpStream::connect((BROKER_ADDRESS, port)).is_ok() {
                return Ok(broker);
            }
            std::thread::sleep(START_POLL_INTERVAL);
        }
        bail!("mosquitto does not listen on port {port}")
    }
}

impl Drop for Broker {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Connects with `TCP_NODELAY`, and returns once the subscription to `topic` is acknowledged.
pub async fn subscribe_client(
    broker_index: u16,
    client_id: String,
    topic: String,
    qos: QoS,
) -> Result<(AsyncClient, Subscription)> {
    let port = FIRST_PORT + broker_index;
    let mut options = MqttOptions::new(client_id, BROKER_ADDRESS.to_string(), port);
    options.set_inflight(MAX_REQUEST_COUNT);
    let (client, mut event_loop) = AsyncClient::new(options, MAX_REQUEST_COUNT.into());
    event_loop.network_options.set_tcp_nodelay(true);
    (event_loop.network_options).set_connection_timeout(CONNECTION_TIMEOUT_S);
    client.subscribe(&topic, qos).await?;
    while !matches!(event_loop.poll().await?, Event::Incoming(Packet::SubAck(_))) {}
    let subscription = Subscription {
        client: client.clone(),
        event_loop,
        topic,
        qos,
    };
    Ok((client, subscription))
}

pub struct Subscription {
    client: AsyncClient,
    event_loop: EventLoop,
    topic: String,
    qos: QoS,
}

/// Drives the connection, reconnects after a failure, and passes every received message to
/// `handle_message`. Ends only with an error.
pub async fn receive_messages<T: serde::de::DeserializeOwned>(
    mut subscription: Subscription,
    mut handle_message: impl FnMut(T),
) -> Result<()> {
    loop {
        match subscription.event_loop.poll().await {
            Ok(Event::Incoming(Packet::Publish(publish))) => {
                handle_message(postcard::from_bytes(&publish.payload)?);
            }
            Ok(Event::Incoming(Packet::ConnAck(_))) => {
                (subscription.client).try_subscribe(&subscription.topic, subscription.qos)?;
            }
            Ok(_) => {}
            Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
        }
    }
}
