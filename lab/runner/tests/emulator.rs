//! The network emulator, observed through real sockets.

use nexbridge_runner::emulator::{Capture, Emulator, LinkModel};
use nexbridge_scenario::Delivery;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

const SOCKET_COUNT: usize = 3;
const DELAY: Duration = Duration::from_millis(30);
const UNREACHABLE_INDEX: usize = 2;

#[derive(Clone)]
struct FixedDelay;

impl LinkModel for FixedDelay {
    fn route_datagram(&mut self, _: Instant, _: usize, destination: usize) -> Delivery {
        match destination {
            UNREACHABLE_INDEX => Delivery::Drop,
            _ => Delivery::Once(DELAY),
        }
    }
}

fn start_network(capture: Option<Capture>) -> (Emulator, [UdpSocket; SOCKET_COUNT]) {
    let emulator = Emulator::start(SOCKET_COUNT, vec![FixedDelay; 2], capture).unwrap();
    let sockets = std::array::from_fn(|index| {
        let socket = UdpSocket::bind(emulator.get_addresses().get_listen_address(index)).unwrap();
        (socket.set_read_timeout(Some(Duration::from_secs(10)))).unwrap();
        socket
    });
    (emulator, sockets)
}

fn receive_datagram(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 8192];
    let (length, source) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..length].to_vec(), source)
}

#[test]
fn delays_datagrams_and_rewrites_their_source_in_concurrent_networks() {
    let networks = [start_network(None), start_network(None)];
    for (emulator, sockets) in &networks {
        let addresses = emulator.get_addresses();
        let sent_at = Instant::now();
        (sockets[0].send_to(&[7; 5000], addresses.get_relay_address(1))).unwrap();
        let (payload, source) = receive_datagram(&sockets[1]);
        assert!(sent_at.elapsed() > DELAY - Duration::from_millis(1));
        assert_eq!(payload, [7; 5000]);
        assert_eq!(source, addresses.get_relay_address(0).into());

        sockets[1].send_to(b"reply", source).unwrap();
        let expected = (b"reply".to_vec(), addresses.get_relay_address(1).into());
        assert_eq!(receive_datagram(&sockets[0]), expected);
    }
}

#[test]
fn counts_lost_datagrams_and_ignores_unknown_senders() {
    let (mut emulator, sockets) = start_network(None);
    let addresses = emulator.get_addresses();
    let unknown_sender = UdpSocket::bind((*addresses.get_listen_address(0).ip(), 0)).unwrap();
    (unknown_sender.send_to(b"unknown", addresses.get_relay_address(1))).unwrap();
    (sockets[1].send_to(&[0; 2], addresses.get_relay_address(UNREACHABLE_INDEX))).unwrap();
    for index in 0..100 {
        (sockets[0].send_to(&[index; 72], addresses.get_relay_address(1))).unwrap();
    }
    for index in 0..100 {
        let (payload, _) = receive_datagram(&sockets[1]);
        assert_eq!(payload.len(), 72, "datagram {index}");
    }

    let timeout = Some(Duration::from_millis(200));
    (sockets[UNREACHABLE_INDEX].set_read_timeout(timeout)).unwrap();
    assert!(sockets[UNREACHABLE_INDEX].recv(&mut [0; 8]).is_err());
    let statistics = emulator.take_statistics().unwrap();
    assert_eq!(statistics.sent_bytes, [10_000, 30, 0]);
    assert_eq!((statistics.received_count, statistics.lost_count), (101, 1));
    assert_eq!(emulator.take_statistics().unwrap().received_count, 0);
}

#[test]
fn captures_only_the_chosen_link() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (emulator, sockets) = start_network(Some(Capture::create(file.path(), &[(1, 0)]).unwrap()));
    let addresses = emulator.get_addresses();
    for (source, payload) in [(2, b"other"), (0, b"taken")] {
        (sockets[source].send_to(payload, addresses.get_relay_address(1))).unwrap();
        receive_datagram(&sockets[1]);
    }

    let mut reader = pcap_file::pcap::PcapReader::new(file).unwrap();
    let bytes = reader.next_packet().unwrap().unwrap().data.to_vec();
    let headers = etherparse::PacketHeaders::from_ip_slice(&bytes).unwrap();
    assert_eq!(headers.payload.slice(), b"taken");
    assert_eq!(bytes[12..16], addresses.get_relay_address(0).ip().octets());
    assert!(reader.next_packet().is_none());
}
