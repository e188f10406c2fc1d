//! Moves datagrams between a UDP socket and a node.

use crate::{Socket, read_clock};
use mio::net::UdpSocket;
use nexbridge_protocol::bulk::BULK_DATAGRAM_TAG;
use nexbridge_protocol::wire::DatagramError;
use nexbridge_protocol::{MAX_DATAGRAM_LENGTH, Node, Transmit};
use nexbridge_types::Instant;
use nix::libc::{
    BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, sock_filter, sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Type};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

/// Reads per pass of the loop, so that a flood cannot starve timers and transmissions.
const MAX_READ_COUNT: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Of each buffer of a gateway's sockets, in bytes. It holds 0.2 s of the receipts of 100,000 sites.
/// The kernel caps it at `net.core.rmem_max` and `net.core.wmem_max`.
const GATEWAY_BUFFER_SIZE: usize = 4 << 20;

/// Makes the kernel give bulk datagrams to the second socket of the port, and all others to the first.
fn attach_bulk_filter(socket: &UdpSocket) -> io::Result<()> {
    let build_instruction = |code: u32, jump_if_false, operand| sock_filter {
        code: code as u16,
        jt: 0,
        jf: jump_if_false,
        k: operand,
    };
    // It loads the first byte of the payload, and returns the index of a socket.
    let mut instructions = [
        build_instruction(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        build_instruction(BPF_JMP | BPF_JEQ | BPF_K, 1, BULK_DATAGRAM_TAG.into()),
        build_instruction(BPF_RET | BPF_K, 0, 1),
        build_instruction(BPF_RET | BPF_K, 0, 0),
    ];
    let program = sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

pub struct MeshSocket {
    socket: UdpSocket,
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

    /// Returns a second socket with the same address, which receives the bulk datagrams. This one was bound
    /// without `SO_REUSEPORT`, so a second gateway still fails to bind it.
    pub fn open_bulk_socket(&self) -> io::Result<UdpSocket> {
        let address = self.socket.local_addr()?;
        let bulk_socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        for socket in [&*SockRef::from(&self.socket), &bulk_socket] {
            socket.set_reuse_port(true)?;
            socket.set_recv_buffer_size(GATEWAY_BUFFER_SIZE)?;
            socket.set_send_buffer_size(GATEWAY_BUFFER_SIZE)?;
        }
        bulk_socket.set_nonblocking(true)?;
        bulk_socket.bind(&address.into())?;
        attach_bulk_filter(&self.socket)?;
        Ok(UdpSocket::from_std(bulk_socket.into()))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn receive_all(socket: &UdpSocket) -> Vec<Vec<u8>> {
        let mut buffer = [0; 8];
        let receive = || {
            socket
                .recv(&mut buffer)
                .ok()
                .map(|length| buffer[..length].to_vec())
        };
        std::iter::from_fn(receive).collect()
    }

    #[test]
    fn only_bulk_datagrams_reach_the_second_socket_and_the_port_stays_exclusive() {
        let poll = mio::Poll::new().unwrap();
        let bind = |address| MeshSocket::bind(address, poll.registry(), mio::Token(0));
        let mesh = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let bulk_socket = mesh.open_bulk_socket().unwrap();
        let address = mesh.socket.local_addr().unwrap();
        assert_eq!(bind(address).err().unwrap().kind(), ErrorKind::AddrInUse);

        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let mesh_datagrams = [vec![], vec![0x43, BULK_DATAGRAM_TAG]];
        let bulk_datagrams = [vec![BULK_DATAGRAM_TAG, 0x43]];
        for datagram in mesh_datagrams.iter().chain(&bulk_datagrams) {
            sender.send_to(datagram, address).unwrap();
        }
        let mut received = Vec::new();
        let deadline = read_clock() + Duration::from_secs(10);
        while received.is_empty() && read_clock() < deadline {
            received = receive_all(&bulk_socket);
        }
        assert_eq!(received, bulk_datagrams);
        assert_eq!(receive_all(&mesh.socket), mesh_datagrams);
    }
}
