//! Who may connect to the station. The protocol has no authentication, and the station signs for every master.

use anyhow::{Context, Result, ensure};
use procfs::net::TcpState;
use std::net::{IpAddr, SocketAddr};

const ROOT_USER_ID: u32 = 0;
/// A read of the socket table can skip a row while other sockets close.
const TABLE_READ_COUNT: usize = 3;

/// Without `allowed_peers`, it admits the local users who can read the operator key anyway: root and
/// `station_user_id`.
pub(super) fn check_peer(
    peer: SocketAddr,
    local: SocketAddr,
    allowed_peers: &[IpAddr],
    station_user_id: u32,
) -> Result<()> {
    if allowed_peers.is_empty() {
        return check_user(find_socket_owner(peer, local)?, station_user_id);
    }
    let is_named = |address: &IpAddr| address.to_canonical() == peer.ip().to_canonical();
    ensure!(
        allowed_peers.iter().any(is_named),
        "it is not named by --allow-peer"
    );
    Ok(())
}

fn check_user(user_id: u32, station_user_id: u32) -> Result<()> {
    ensure!(
        [ROOT_USER_ID, station_user_id].contains(&user_id),
        "it belongs to user {user_id}; without --allow-peer, only user {station_user_id} and root may connect"
    );
    Ok(())
}

/// Returns the user of this host's socket that is connected from `source` to `destination`.
fn find_socket_owner(source: SocketAddr, destination: SocketAddr) -> Result<u32> {
    let normalize = |address: SocketAddr| (address.ip().to_canonical(), address.port());
    // A host without IPv6 has no second table. A closed socket is listed as root's, so it must not count.
    let entry = std::iter::repeat_n([procfs::net::tcp, procfs::net::tcp6], TABLE_READ_COUNT)
        .flatten()
        .flat_map(|read_table| read_table().unwrap_or_default())
        .find(|entry| {
            entry.state == TcpState::Established
                && normalize(entry.local_address) == normalize(source)
                && normalize(entry.remote_address) == normalize(destination)
        });
    let message =
        "/proc/net/tcp does not list it as open, so its user is unknown; see --allow-peer";
    Ok(entry.context(message)?.uid)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn only_the_named_peers_are_allowed() {
        let allowed_peers = ["192.0.2.200".parse().unwrap()];
        for (peer, expected) in [
            ("127.0.0.1", false),
            ("::1", false),
            ("192.0.2.200", true),
            ("::ffff:192.0.2.200", true),
            ("192.0.2.201", false),
        ] {
            let peer = SocketAddr::new(peer.parse().unwrap(), 1);
            assert_eq!(
                check_peer(peer, peer, &allowed_peers, 0).is_ok(),
                expected,
                "{peer}"
            );
        }
    }

    #[test]
    fn default_admits_only_open_sockets_of_the_station_user_and_root() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let local = listener.local_addr().unwrap();
        let master = TcpStream::connect(local).unwrap();
        let (_connection, peer) = listener.accept().unwrap();
        let user_id = rustix::process::geteuid().as_raw();
        assert_eq!(find_socket_owner(peer, local).unwrap(), user_id);
        drop(master);
        assert!(check_peer(peer, local, &[], user_id).is_err());
        let verdicts = [0, 1000, 1001].map(|user_id| check_user(user_id, 1000).is_ok());
        assert_eq!(verdicts, [true, true, false]);
    }
}
