//! A node's UDP port: both IP versions, the source address of replies, and the send buffers of silent peers.
//!
//! See `journal/real-links.md`.

mod paths;
mod system;

use crate::read_clock;
use mio::unix::SourceFd;
use nexbridge_types::Instant;
use paths::Paths;
use socket2::Socket;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

/// Of each buffer of a gateway's sockets, in bytes. It holds 0.2 s of the receipts of 100,000 sites.
/// The kernel caps it at `net.core.rmem_max` and `net.core.wmem_max`.
const GATEWAY_BUFFER_SIZE: usize = 4 << 20;
/// A dead host on the local subnet occupies about 11 kB of a send buffer, so a default one has room for a site's 8
/// neighbors. This many have room for a gateway's 64.
const PROBE_SOCKET_COUNT: usize = 8;

pub struct UdpPort {
    socket: Socket,
    /// As bound. An unspecified IPv6 address covers IPv4 too.
    address: SocketAddr,
    /// They only send, and only to silent peers. The kernel charges a datagram to its socket until ARP has failed, so
    /// dead hosts would otherwise fill the buffer that the live ones need.
    probe_sockets: Vec<Socket>,
    paths: Paths,
}

impl UdpPort {
    /// An unspecified `address` of either IP version stands for every address of the host.
    pub(crate) fn bind(address: SocketAddr) -> io::Result<Self> {
        let dual_stack_address = SocketAddr::from(([0; 16], address.port()));
        let address = if address.ip().is_unspecified() && system::supports_ipv6() {
            dual_stack_address
        } else {
            address
        };
        Self::from_socket(system::bind_socket(address, false)?)
    }

    fn from_socket(socket: Socket) -> io::Result<Self> {
        Ok(Self {
            address: (socket.local_addr()?.as_socket()).expect("a UDP socket has an IP address"),
            socket,
            probe_sockets: Vec::new(),
            paths: Paths::default(),
        })
    }

    pub fn register(&self, registry: &mio::Registry, token: mio::Token) -> io::Result<()> {
        let mut source = SourceFd(&self.socket.as_raw_fd());
        registry.register(&mut source, token, mio::Interest::READABLE)
    }

    /// Returns a second port with the same address, which receives the bulk datagrams, and sizes both for a gateway.
    /// This one was bound without `SO_REUSEPORT`, so a second gateway still fails to bind it.
    pub(crate) fn split_bulk_port(&mut self) -> io::Result<Self> {
        self.socket.set_reuse_port(true)?;
        let mut bulk_port = Self::from_socket(system::bind_socket(self.address, true)?)?;
        system::attach_bulk_filter(&self.socket)?;
        for port in [self, &mut bulk_port] {
            port.socket.set_recv_buffer_size(GATEWAY_BUFFER_SIZE)?;
            port.socket.set_send_buffer_size(GATEWAY_BUFFER_SIZE)?;
            for _ in 0..PROBE_SOCKET_COUNT {
                let socket = system::bind_socket(port.address, true)?;
                socket.set_send_buffer_size(GATEWAY_BUFFER_SIZE)?;
                port.probe_sockets.push(socket);
            }
        }
        Ok(bulk_port)
    }

    /// Gives about `max_count` datagrams at most to `handle_datagram`, each with its source and a time after its arrival.
    /// That returns whether the datagram is from a peer. The result is whether the socket may have more.
    pub fn receive_datagrams(
        &mut self,
        max_count: usize,
        mut handle_datagram: impl FnMut(Instant, SocketAddr, &[u8]) -> bool,
    ) -> io::Result<bool> {
        let has_many_addresses = self.address.ip().is_unspecified();
        let records_paths = has_many_addresses || !self.probe_sockets.is_empty();
        for _ in 0..max_count.div_ceil(system::BATCH_SIZE) {
            let count = system::receive_batch(&self.socket, has_many_addresses, |datagram| {
                let now = read_clock();
                if handle_datagram(now, datagram.source, datagram.bytes) && records_paths {
                    (self.paths).record_arrival(now, datagram.source, datagram.local_ip);
                }
            })?;
            if count < system::BATCH_SIZE {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Sends from the address to which `destination` has last sent, because its NAT or firewall drops any other reply.
    pub fn send_datagram(
        &mut self,
        now: Instant,
        destination: SocketAddr,
        datagram: &[u8],
    ) -> io::Result<()> {
        let path = self.paths.find_path(destination);
        let socket = if self.probe_sockets.is_empty() || !path.is_silent(now) {
            &self.socket
        } else {
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(destination);
            &self.probe_sockets[hash as usize % self.probe_sockets.len()]
        };
        let send_from = |local_ip| {
            system::send_datagram(socket, self.address, (local_ip, destination), datagram)
        };
        match send_from(path.local_ip) {
            // The host may no longer have that address.
            Err(error) if path.local_ip.is_some() && error.kind() != ErrorKind::WouldBlock => {
                self.paths.remove_path(destination);
                send_from(None)
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests;
