//! Moves datagrams between a UDP socket and a node.

use crate::{Socket, read_clock};
use mio::net::UdpSocket;
use nexbridge_protocol::wire::DatagramError;
use nexbridge_protocol::{MAX_DATAGRAM_LENGTH, Node, Transmit};
use nexbridge_types::Instant;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

/// Reads per pass of the loop, so that a flood cannot starve timers and transmissions.
const MAX_READ_COUNT: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub struct MeshSocket {
    pub socket: UdpSocket,
    pub is_readable: bool,
    next_warning_at: Instant,
}

impl MeshSocket {
    pub fn bind(
        address: SocketAddr,
        registry: &mio::Registry,
        token: mio::Token,
    ) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot listen on UDP address {address}: {error}"),
            )
        })?;
        registry.register(&mut socket, token, mio::Interest::READABLE)?;
        Ok(Self {
            socket,
            is_readable: false,
            next_warning_at: Instant::default(),
        })
    }

    /// Reads the clock after each read, because a time before a datagram's arrival would bias the
    /// estimate of the sender's clock.
    pub fn receive_datagrams(&mut self, node: &mut Node) {
        // One spare byte makes an oversized datagram fail as such instead of being truncated.
        let mut buffer = [0; MAX_DATAGRAM_LENGTH + 1];
        for _ in 0..MAX_READ_COUNT {
            let outcome = self.socket.recv_from(&mut buffer);
            let now = read_clock();
            match outcome {
                Ok((length, source)) => {
                    if let Err(error @ DatagramError::Incompatible { .. }) =
                        node.handle_datagram(now, source, &buffer[..length])
                    {
                        self.log_warning(now, format_args!("{error}"));
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    return;
                }
                Err(error) => {
                    self.log_warning(now, format_args!("cannot receive a datagram: {error}"))
                }
            }
        }
    }

    fn log_warning(&mut self, now: Instant, message: std::fmt::Arguments) {
        if now >= self.next_warning_at {
            self.next_warning_at = now + WARNING_INTERVAL;
            log::warn!("{message}");
        }
    }
}

impl Socket for MeshSocket {
    fn send_datagram(&mut self, now: Instant, transmit: Transmit, datagram: &[u8]) {
        let Transmit {
            peer, destination, ..
        } = transmit;
        if let Err(error) = self.socket.send_to(datagram, destination) {
            self.log_warning(
                now,
                format_args!("cannot send to node {peer} at {destination}: {error}"),
            );
        }
    }
}
