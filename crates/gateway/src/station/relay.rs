//! The station's listener. The `iec104` crate accepts every connection and cannot close one, so its
//! server listens on loopback, and this relay forwards only the admitted connections to it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const MAX_CONNECTION_COUNT: usize = 16;
/// Keeps the loop from spinning while `accept` fails, as without a free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Relay {
    pub listener: TcpListener,
    pub server_address: SocketAddr,
    pub allowed_peers: Vec<IpAddr>,
}

impl Relay {
    pub async fn serve_connections(self) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        loop {
            let Ok((stream, peer)) = self.listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            if !is_allowed(peer.ip(), &self.allowed_peers) {
                log::warn!("closed the connection from {peer}: it is not named by --allow-peer");
            } else if let Ok(permit) = permits.clone().try_acquire_owned() {
                tokio::spawn(async move {
                    log::info!("{peer} has connected");
                    match forward_bytes(stream, self.server_address).await {
                        Ok(_) => log::info!("the connection from {peer} has ended"),
                        Err(error) => log::info!("the connection from {peer} has failed: {error}"),
                    }
                    drop(permit);
                });
            } else {
                log::warn!(
                    "closed the connection from {peer}: {MAX_CONNECTION_COUNT} connections are open"
                );
            }
        }
    }
}

fn is_allowed(peer: IpAddr, allowed_peers: &[IpAddr]) -> bool {
    let peer = peer.to_canonical();
    peer.is_loopback() || allowed_peers.contains(&peer)
}

/// Returns when either side closes, so the server's timeouts also end the connection of a dead peer.
async fn forward_bytes(mut peer: TcpStream, server_address: SocketAddr) -> io::Result<u64> {
    let mut server = TcpStream::connect(server_address).await?;
    peer.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut peer_reader, mut peer_writer) = peer.split();
    let (mut server_reader, mut server_writer) = server.split();
    tokio::select! {
        result = tokio::io::copy(&mut peer_reader, &mut server_writer) => result,
        result = tokio::io::copy(&mut server_reader, &mut peer_writer) => result,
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
