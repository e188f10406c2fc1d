//! Batched UDP I/O on a socket that serves every loopback address.
//!
//! `nix::sys::socket::sendmmsg` attaches the same control message to a whole batch, whereas each
//! relayed datagram needs its own source address, so this module calls `libc` directly.

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};
use std::io;
use std::mem::{size_of, zeroed};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime};

pub const BATCH_SIZE: usize = 32;
const MAX_PAYLOAD_SIZE: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Datagram {
    pub source_ip: Ipv4Addr,
    pub destination_ip: Ipv4Addr,
    /// The source port of a received datagram, or the destination port of one to send.
    pub peer_port: u16,
    pub payload: Box<[u8]>,
}

/// One control message, with the padding of `CMSG_SPACE`.
#[repr(C)]
struct ControlMessage<T> {
    header: libc::cmsghdr,
    data: T,
}

/// The kernel writes socket-level control messages before IP-level ones.
#[repr(C)]
struct ReceivedControl {
    timestamp: ControlMessage<libc::timespec>,
    packet_info: ControlMessage<libc::in_pktinfo>,
}

/// The storage to which one `mmsghdr` points.
struct MessageSlot<Control> {
    address: libc::sockaddr_in,
    vector: libc::iovec,
    control: Control,
}

impl<Control> MessageSlot<Control> {
    fn link_header(&mut self, header: &mut libc::msghdr) {
        header.msg_name = (&raw mut self.address).cast();
        header.msg_namelen = size_of::<libc::sockaddr_in>() as _;
        header.msg_iov = &raw mut self.vector;
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut self.control).cast();
        header.msg_controllen = size_of::<Control>() as _;
    }
}

pub struct ReceiveBuffer(Vec<u8>);

impl Default for ReceiveBuffer {
    fn default() -> Self {
        Self(vec![0; BATCH_SIZE * MAX_PAYLOAD_SIZE])
    }
}

pub struct RelaySocket(Socket);

impl RelaySocket {
    /// Joins the `SO_REUSEPORT` group on `port`, or starts one on a free port if `port` is 0.
    pub fn bind(port: u16, receive_buffer_size: usize) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.bind_device(Some(b"lo"))?;
        socket.set_recv_buffer_size(receive_buffer_size)?;
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        // With SO_REUSEPORT set, port 0 could resolve to the group of a concurrent run.
        socket.set_reuse_port(port != 0)?;
        socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port).into())?;
        socket.set_reuse_port(true)?;
        Ok(Self(socket))
    }

    pub fn get_port(&self) -> io::Result<u16> {
        let address = self.0.local_addr()?.as_socket();
        Ok(address.expect("the socket is IPv4").port())
    }

    pub fn get_receive_buffer_size(&self) -> io::Result<usize> {
        self.0.recv_buffer_size()
    }

    /// Returns the number of datagrams that the kernel dropped because the buffer was full.
    pub fn read_drop_count(&self) -> io::Result<u32> {
        let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&counters) as libc::socklen_t;
        // SAFETY: `counters` is writable for `length` bytes.
        let result = unsafe {
            libc::getsockopt(
                self.0.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                counters.as_mut_ptr().cast(),
                &mut length,
            )
        };
        nix::Error::result(result)?;
        Ok(counters[libc::SK_MEMINFO_DROPS as usize])
    }

    /// Passes up to `BATCH_SIZE` queued datagrams, each with its kernel arrival time, to
    /// `handle_datagram`, and returns their number. Never blocks.
    pub fn receive_batch(
        &self,
        buffer: &mut ReceiveBuffer,
        mut handle_datagram: impl FnMut(Datagram, SystemTime),
    ) -> io::Result<usize> {
        // SAFETY: both types hold only integers and raw pointers.
        let mut slots: [MessageSlot<ReceivedControl>; BATCH_SIZE] = unsafe { zeroed() };
        let mut headers: [libc::mmsghdr; BATCH_SIZE] = unsafe { zeroed() };
        let chunks = buffer.0.chunks_exact_mut(MAX_PAYLOAD_SIZE);
        for ((slot, header), chunk) in slots.iter_mut().zip(&mut headers).zip(chunks) {
            slot.vector.iov_base = chunk.as_mut_ptr().cast();
            slot.vector.iov_len = chunk.len();
            slot.link_header(&mut header.msg_hdr);
        }
        // SAFETY: every header points into `slots` and `buffer`, which outlive the call.
        let result = unsafe {
            libc::recvmmsg(
                self.0.as_raw_fd(),
                headers.as_mut_ptr(),
                BATCH_SIZE as _,
                libc::MSG_DONTWAIT as _,
                std::ptr::null_mut(),
            )
        };
        let count = match nix::Error::result(result) {
            Err(nix::Error::EAGAIN | nix::Error::EINTR) => 0,
            result => result? as usize,
        };
        let chunks = buffer.0.chunks_exact(MAX_PAYLOAD_SIZE);
        for ((slot, header), chunk) in slots[..count].iter().zip(&headers).zip(chunks) {
            let (timestamp, packet_info) = (&slot.control.timestamp, &slot.control.packet_info);
            if timestamp.header.cmsg_type != libc::SCM_TIMESTAMPNS
                || packet_info.header.cmsg_type != libc::IP_PKTINFO
            {
                return Err(io::Error::other(
                    "the kernel did not attach SCM_TIMESTAMPNS and IP_PKTINFO to a datagram",
                ));
            }
            let datagram = Datagram {
                source_ip: u32::from_be(slot.address.sin_addr.s_addr).into(),
                destination_ip: u32::from_be(packet_info.data.ipi_addr.s_addr).into(),
                peer_port: u16::from_be(slot.address.sin_port),
                payload: chunk[..header.msg_len as usize].into(),
            };
            let unix_time = Duration::new(timestamp.data.tv_sec as _, timestamp.data.tv_nsec as _);
            handle_datagram(datagram, SystemTime::UNIX_EPOCH + unix_time);
        }
        Ok(count)
    }

    /// Sends a prefix of `datagrams`, at most `BATCH_SIZE` long, and returns its length.
    pub fn send_batch(&self, datagrams: &[Datagram]) -> io::Result<usize> {
        // SAFETY: both types hold only integers and raw pointers.
        let mut slots: [MessageSlot<ControlMessage<libc::in_pktinfo>>; BATCH_SIZE] =
            unsafe { zeroed() };
        let mut headers: [libc::mmsghdr; BATCH_SIZE] = unsafe { zeroed() };
        for ((slot, header), datagram) in slots.iter_mut().zip(&mut headers).zip(datagrams) {
            slot.address.sin_family = libc::AF_INET as _;
            slot.address.sin_addr.s_addr = datagram.destination_ip.to_bits().to_be();
            slot.address.sin_port = datagram.peer_port.to_be();
            slot.vector.iov_base = datagram.payload.as_ptr().cast_mut().cast();
            slot.vector.iov_len = datagram.payload.len();
            slot.control.header.cmsg_level = libc::IPPROTO_IP;
            slot.control.header.cmsg_type = libc::IP_PKTINFO;
            slot.control.header.cmsg_len =
                (size_of::<libc::cmsghdr>() + size_of::<libc::in_pktinfo>()) as _;
            slot.control.data.ipi_spec_dst.s_addr = datagram.source_ip.to_bits().to_be();
            slot.link_header(&mut header.msg_hdr);
        }
        let count = datagrams.len().min(BATCH_SIZE);
        // SAFETY: the first `count` headers point into `slots` and `datagrams`, which outlive the
        // call. The kernel only reads the payloads.
        let result =
            unsafe { libc::sendmmsg(self.0.as_raw_fd(), headers.as_mut_ptr(), count as _, 0) };
        match nix::Error::result(result) {
            Err(nix::Error::EINTR) => Ok(0),
            result => Ok(result? as usize),
        }
    }
}

impl AsFd for RelaySocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
