//! The system calls of a UDP port. No IPv4-mapped IPv6 address of a peer leaves this module.

use nexbridge_protocol::MAX_DATAGRAM_LENGTH;
use nexbridge_protocol::bulk::BULK_DATAGRAM_TAG;
use nix::errno::Errno;
use nix::libc::{
    BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, in_addr, in_pktinfo, in6_addr,
    in6_pktinfo, sock_filter, sock_fprog,
};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg,
    sendmsg, setsockopt, sockopt,
};
use socket2::{Domain, Socket, Type};
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

/// The datagrams of one system call. A shorter batch shows that the socket is empty, which spares another call.
pub const BATCH_SIZE: usize = 3;

pub struct ReceivedDatagram<'a> {
    pub source: SocketAddr,
    /// Its destination, in the IP version of the socket.
    pub local_ip: Option<IpAddr>,
    pub bytes: &'a [u8],
}

pub fn supports_ipv6() -> bool {
    Socket::new(Domain::IPV6, Type::DGRAM, None).is_ok()
}

pub fn bind_socket(address: SocketAddr, shares_port: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_port(shares_port)?;
    if address.ip().is_unspecified() && address.is_ipv6() {
        socket.set_only_v6(false)?;
        setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
    } else if address.ip().is_unspecified() {
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Makes the kernel give bulk datagrams to the second socket of the port, and all others to the first.
pub fn attach_bulk_filter(socket: &Socket) -> io::Result<()> {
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

/// Returns the number of datagrams that it has read, at most [`BATCH_SIZE`].
pub fn receive_batch(
    socket: &Socket,
    has_packet_info: bool,
    mut handle_datagram: impl FnMut(ReceivedDatagram),
) -> io::Result<usize> {
    // One spare byte makes an oversized datagram fail as such instead of being truncated.
    let mut buffers = [[0; MAX_DATAGRAM_LENGTH + 1]; BATCH_SIZE];
    let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
    // The kernel shortens the lengths in the headers, so they serve one call only.
    let control_buffer = has_packet_info.then(|| nix::cmsg_space!(in6_pktinfo));
    let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH_SIZE, control_buffer);
    let descriptor = socket.as_raw_fd();
    let messages = match recvmmsg(
        descriptor,
        &mut headers,
        &mut slices,
        MsgFlags::empty(),
        None,
    ) {
        Err(Errno::EAGAIN) => return Ok(0),
        outcome => outcome?,
    };
    let mut count = 0;
    for message in messages {
        count += 1;
        if let Some(source) = message.address.and_then(convert_source) {
            handle_datagram(ReceivedDatagram {
                source,
                local_ip: (message.cmsgs().into_iter().flatten()).find_map(find_local_ip),
                bytes: message.iovs().next().unwrap_or_default(),
            });
        }
    }
    Ok(count)
}

fn convert_source(address: SockaddrStorage) -> Option<SocketAddr> {
    let mut source = (address
        .as_sockaddr_in()
        .map(|address| SocketAddr::from(*address)))
    .or_else(|| Some(SocketAddr::from(*address.as_sockaddr_in6()?)))?;
    source.set_ip(source.ip().to_canonical());
    Some(source)
}

fn find_local_ip(message: ControlMessageOwned) -> Option<IpAddr> {
    match message {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    }
}

/// `local_ip` is that of a [`ReceivedDatagram`].
pub fn send_datagram(
    socket: &Socket,
    bound_address: SocketAddr,
    (local_ip, mut destination): (Option<IpAddr>, SocketAddr),
    datagram: &[u8],
) -> io::Result<()> {
    if let (IpAddr::V4(ip), true) = (destination.ip(), bound_address.is_ipv6()) {
        destination.set_ip(ip.to_ipv6_mapped().into());
    }
    let send_with = |control_message| {
        let (slices, address) = ([IoSlice::new(datagram)], SockaddrStorage::from(destination));
        let (descriptor, flags) = (socket.as_raw_fd(), MsgFlags::empty());
        sendmsg(
            descriptor,
            &slices,
            &[control_message],
            flags,
            Some(&address),
        )
    };
    match local_ip {
        None => socket.send_to(datagram, &destination.into())?,
        Some(IpAddr::V4(ip)) => send_with(ControlMessage::Ipv4PacketInfo(&in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: in_addr {
                s_addr: u32::from_ne_bytes(ip.octets()),
            },
            ipi_addr: in_addr { s_addr: 0 },
        }))?,
        Some(IpAddr::V6(ip)) => send_with(ControlMessage::Ipv6PacketInfo(&in6_pktinfo {
            ipi6_ifindex: 0,
            ipi6_addr: in6_addr {
                s6_addr: ip.octets(),
            },
        }))?,
    };
    Ok(())
}
