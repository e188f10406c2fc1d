//! Moves datagrams between a UDP port and a node.

use crate::{Socket, UdpPort, read_clock};
use nexbridge_protocol::wire::DatagramError;
use nexbridge_protocol::{Node, Transmit};
use nexbridge_types::Instant;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// Reads per pass of the loop, so that a flood cannot starve timers and transmissions.
const MAX_READ_COUNT: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct WarningLog {
    next_warning_at: Instant,
}

impl WarningLog {
    fn log_warning(&mut self, now: Instant, message: std::fmt::Arguments) {
        if now >= self.next_warning_at {
            self.next_warning_at = now + WARNING_INTERVAL;
            log::warn!("{message}");
        }
    }
}

pub struct MeshSocket {
    pub port: UdpPort,
    pub is_readable: bool,
    warnings: WarningLog,
}

impl MeshSocket {
    pub fn bind(
        address: SocketAddr,
        registry: &mio::Registry,
        token: mio::Token,
    ) -> io::Result<Self> {
        let port = UdpPort::bind(address).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot listen on UDP address {address}: {error}"),
            )
        })?;
        port.register(registry, token)?;
        Ok(Self {
            port,
            is_readable: false,
            warnings: WarningLog::default(),
        })
    }

    pub fn receive_datagrams(&mut self, node: &mut Node) {
        let handle_datagram = |now, source, datagram: &[u8]| {
            let outcome = node.handle_datagram(now, source, datagram);
            if let Err(error @ DatagramError::Incompatible { .. }) = &outcome {
                self.warnings.log_warning(now, format_args!("{error}"));
            }
            outcome.is_ok()
        };
        match self.port.receive_datagrams(MAX_READ_COUNT, handle_datagram) {
            Ok(is_readable) => self.is_readable = is_readable,
            Err(error) => self.warnings.log_warning(
                read_clock(),
                format_args!("cannot receive a datagram: {error}"),
            ),
        }
    }
}

impl Socket for MeshSocket {
    fn send_datagram(&mut self, now: Instant, transmit: Transmit, datagram: &[u8]) {
        let Transmit {
            peer, destination, ..
        } = transmit;
        if let Err(error) = self.port.send_datagram(now, destination, datagram) {
            self.warnings.log_warning(
                now,
                format_args!("cannot send to node {peer} at {destination}: {error}"),
            );
        }
    }
}
