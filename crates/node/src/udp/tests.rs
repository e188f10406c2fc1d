use super::*;
use nexbridge_protocol::bulk::BULK_DATAGRAM_TAG;
use nix::errno::Errno;
use nix::sched::{CloneFlags, unshare};
use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(10);

fn bind_port(address: &str) -> UdpPort {
    UdpPort::bind(address.parse().unwrap()).unwrap()
}

/// Waits for at least `count` datagrams, and returns all with their sources.
fn wait_for_datagrams(port: &mut UdpPort, count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let (mut datagrams, deadline) = (Vec::new(), read_clock() + TIMEOUT);
    while datagrams.len() < count && read_clock() < deadline {
        let record_datagram = |_, source, bytes: &[u8]| {
            datagrams.push((source, bytes.to_vec()));
            true
        };
        port.receive_datagrams(64, record_datagram).unwrap();
    }
    datagrams
}

/// The returned socket, like a NAT, takes replies only from `ip`.
fn connect_peer(port: &mut UdpPort, peer_address: &str, ip: &str) -> UdpSocket {
    let peer = UdpSocket::bind(peer_address).unwrap();
    peer.set_read_timeout(Some(TIMEOUT)).unwrap();
    peer.connect((ip, port.address.port())).unwrap();
    peer.send(b"request").unwrap();
    let expected = (peer.local_addr().unwrap(), b"request".to_vec());
    assert_eq!(wait_for_datagrams(port, 1), [expected]);
    peer
}

#[track_caller]
fn assert_reply_arrives(port: &mut UdpPort, now: Instant, peer: &UdpSocket) {
    (port.send_datagram(now, peer.local_addr().unwrap(), b"reply")).unwrap();
    assert_eq!(peer.recv(&mut [0; 8]).unwrap(), b"reply".len());
}

/// Returns its output.
fn run_ip_command(arguments: &str) -> String {
    let output = Command::new("ip")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "`ip {arguments}` has failed");
    String::from_utf8(output.stdout).unwrap()
}

/// The kernel adds the route of a new IPv6 address asynchronously, and drops its datagrams until then.
fn wait_for_local_route(ip: &str) {
    let deadline = read_clock() + TIMEOUT * 6;
    while !run_ip_command("-6 route show table local").contains(&format!("local {ip} ")) {
        assert!(read_clock() < deadline, "{ip} has no local route");
    }
}

/// Runs `test` on a thread in a new network namespace, which ends with it. Only root can create one.
fn run_in_namespace(test: impl FnOnce() + Send + 'static) {
    let thread = std::thread::spawn(|| match unshare(CloneFlags::CLONE_NEWNET) {
        Err(Errno::EPERM) => eprintln!("skipped: a network namespace needs root"),
        outcome => {
            outcome.unwrap();
            run_ip_command("link set lo up");
            test();
        }
    });
    thread.join().unwrap();
}

#[test]
fn only_bulk_datagrams_reach_the_second_port_and_the_address_stays_exclusive() {
    let mut mesh_port = bind_port("127.0.0.1:0");
    let mut bulk_port = mesh_port.split_bulk_port().unwrap();
    let error = UdpPort::bind(mesh_port.address).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::AddrInUse);

    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    let source = sender.local_addr().unwrap();
    let mesh_datagrams = [vec![], vec![0x43, BULK_DATAGRAM_TAG], vec![1], vec![2]];
    let bulk_datagram = vec![BULK_DATAGRAM_TAG, 0x43];
    for datagram in mesh_datagrams.iter().chain([&bulk_datagram]) {
        sender.send_to(datagram, mesh_port.address).unwrap();
    }
    let received = wait_for_datagrams(&mut bulk_port, 1);
    assert_eq!(received, [(source, bulk_datagram)]);
    let expected = mesh_datagrams.map(|datagram| (source, datagram));
    assert_eq!(wait_for_datagrams(&mut mesh_port, 4), expected);
}

#[test]
fn each_peer_gets_replies_from_the_address_that_it_has_sent_to() {
    let ipv4_socket = system::bind_socket("0.0.0.0:0".parse().unwrap(), false).unwrap();
    let mut gateway_port = bind_port("0.0.0.0:0");
    let _bulk_port = gateway_port.split_bulk_port().unwrap();
    for mut port in [UdpPort::from_socket(ipv4_socket).unwrap(), gateway_port] {
        let peers = ["127.0.0.2", "127.0.0.3"].map(|ip| connect_peer(&mut port, "127.0.0.1:0", ip));
        for peer in &peers {
            assert_reply_arrives(&mut port, read_clock(), peer);
            assert_reply_arrives(&mut port, read_clock() + Duration::from_secs(60), peer);
        }
    }
}

#[test]
fn unspecified_address_of_either_ip_version_serves_both() {
    run_in_namespace(|| {
        run_ip_command("address add 2001:db8::2/128 dev lo nodad");
        ["::1", "2001:db8::2"]
            .into_iter()
            .for_each(wait_for_local_route);
        for address in ["0.0.0.0:0", "[::]:0"] {
            let mut port = bind_port(address);
            for (peer_address, ip) in [("127.0.0.1:0", "127.0.0.2"), ("[::1]:0", "2001:db8::2")] {
                let peer = connect_peer(&mut port, peer_address, ip);
                assert_reply_arrives(&mut port, read_clock(), &peer);
            }
        }
    });
}

#[test]
fn sending_continues_after_the_host_has_lost_an_address() {
    run_in_namespace(|| {
        run_ip_command("address add 198.18.0.2/32 dev lo");
        let mut port = bind_port("0.0.0.0:0");
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(TIMEOUT)).unwrap();
        (peer.send_to(b"request", ("198.18.0.2", port.address.port()))).unwrap();
        assert_eq!(wait_for_datagrams(&mut port, 1).len(), 1);
        run_ip_command("address delete 198.18.0.2/32 dev lo");
        assert_reply_arrives(&mut port, read_clock(), &peer);
    });
}

#[test]
fn datagrams_that_wait_for_dead_hosts_do_not_block_a_live_peer() {
    run_in_namespace(|| {
        run_ip_command("link add lan type veth peer name switch");
        run_ip_command("address add 198.18.0.1/16 dev lan");
        run_ip_command("link set lan up");
        run_ip_command("link set switch up");
        let mut port = bind_port("198.18.0.1:0");
        let _bulk_port = port.split_bulk_port().unwrap();
        let peer = connect_peer(&mut port, "198.18.0.1:0", "198.18.0.1");
        let now = read_clock();
        for socket in port.probe_sockets.iter().chain([&port.socket]) {
            socket.set_send_buffer_size(16 << 10).unwrap();
        }
        let dead_addresses = (1..=64).map(|host| SocketAddr::from(([198, 18, 1, host], 10_000)));
        let outcomes = (dead_addresses.cycle().take(2_000))
            .map(|address| port.send_datagram(now, address, &[0; 100]));
        let blocked_count = outcomes.filter(Result::is_err).count();
        assert!(blocked_count > 0, "no send buffer has filled");
        assert_reply_arrives(&mut port, now, &peer);
    });
}
