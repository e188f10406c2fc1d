//! The loopback addresses of an emulated network.

use std::net::{Ipv4Addr, SocketAddrV4};

const FIRST_NODE_IP: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

/// Node `i` owns the address `127.64.0.1 + i`. Concurrent runs differ in their two ports.
#[derive(Clone, Copy, Debug)]
pub struct AddressPlan {
    pub(super) node_count: usize,
    pub(super) relay_port: u16,
    pub(super) listen_port: u16,
}

impl AddressPlan {
    /// The address at which peers reach the node, which is its address in the manifest.
    pub fn get_relay_address(&self, node_index: usize) -> SocketAddrV4 {
        SocketAddrV4::new(get_node_ip(node_index), self.relay_port)
    }

    /// The address that the node binds and sends from.
    pub fn get_listen_address(&self, node_index: usize) -> SocketAddrV4 {
        SocketAddrV4::new(get_node_ip(node_index), self.listen_port)
    }

    pub(super) fn find_node_index(&self, ip: Ipv4Addr) -> Option<usize> {
        let index = ip.to_bits().checked_sub(FIRST_NODE_IP.to_bits())? as usize;
        (index < self.node_count).then_some(index)
    }
}

fn get_node_ip(node_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_NODE_IP.to_bits() + node_index as u32)
}
