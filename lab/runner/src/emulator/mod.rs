//! A UDP relay that adds loss and delay between processes on one Linux machine, without root.
//!
//! Every node has its own loopback IP address with two ports. It listens on one; the other belongs
//! to the relay and is the node's address in the manifest. A datagram from A's listen address to
//! B's relay address is dropped or delayed, then sent from A's relay address to B's listen address.
//!
//! The relay sockets form one `SO_REUSEPORT` group for all addresses, so the number of file
//! descriptors does not depend on the number of nodes, and a directed link stays on one thread.

mod addresses;
mod capture;
mod socket;
mod statistics;
mod worker;

pub use addresses::AddressPlan;
pub use capture::Capture;
pub use statistics::Statistics;

use crate::capacity::count_cores;
use anyhow::Context;
use nexbridge_scenario::Delivery;
use socket::RelaySocket;
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Instant;
use worker::{Worker, WorkerState};

const NODES_PER_THREAD: usize = 250;
const RECEIVE_BUFFER_SIZE_PER_THREAD: usize = 4 << 20;
/// More sockets make up for a low `net.core.rmem_max`, at one system call each per tick.
const MAX_SOCKETS_PER_THREAD: usize = 8;

/// Decides the loss and delay of each datagram. Every relay thread has its own instance.
pub trait LinkModel: Send + 'static {
    fn route_datagram(
        &mut self,
        sent_at: Instant,
        source_index: usize,
        destination_index: usize,
    ) -> Delivery;
}

/// Dropping it stops the relay.
pub struct Emulator {
    addresses: AddressPlan,
    states: Vec<Arc<WorkerState>>,
    threads: Vec<JoinHandle<anyhow::Result<()>>>,
    reported_kernel_drop_count: u64,
    /// Keeps the kernel from assigning the listen port to another run or to a wildcard socket.
    _listen_port_reservation: UdpSocket,
}

impl Emulator {
    pub fn choose_thread_count(node_count: usize) -> usize {
        let core_count = count_cores();
        (node_count.div_ceil(NODES_PER_THREAD)).clamp(1, core_count.div_ceil(2))
    }

    /// Starts one relay thread for each of `models`, which must not be empty.
    pub fn start(
        node_count: usize,
        models: Vec<impl LinkModel>,
        capture: Option<Capture>,
    ) -> anyhow::Result<Self> {
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (relay_port, socket_groups) = bind_socket_groups(models.len()).context(
            "cannot open the sockets of the network emulator, which needs Linux 5.7 or later",
        )?;
        let mut emulator = Self {
            addresses: AddressPlan {
                node_count,
                relay_port,
                listen_port: reservation.local_addr()?.port(),
            },
            states: Vec::new(),
            threads: Vec::new(),
            reported_kernel_drop_count: 0,
            _listen_port_reservation: reservation,
        };
        let capture = capture.map(Arc::new);
        for (sockets, model) in socket_groups.into_iter().zip(models) {
            let state = Arc::new(WorkerState {
                sockets,
                statistics: Mutex::new(Statistics::new(node_count)),
                is_stopped: AtomicBool::new(false),
            });
            emulator.states.push(Arc::clone(&state));
            let worker = Worker::new(state, emulator.addresses, capture.clone(), model);
            let builder = std::thread::Builder::new().name("relay".to_owned());
            emulator.threads.push(builder.spawn(|| worker.run())?);
        }
        Ok(emulator)
    }

    pub fn get_addresses(&self) -> AddressPlan {
        self.addresses
    }

    /// Returns the statistics since the previous call, or the error of a thread that has failed.
    pub fn take_statistics(&mut self) -> anyhow::Result<Statistics> {
        if let Some(index) = self.threads.iter().position(JoinHandle::is_finished) {
            let outcome = self.threads.swap_remove(index).join();
            (outcome.expect("no worker panics")).context("the network emulator failed")?;
        }
        let node_count = self.addresses.node_count;
        let mut total = Statistics::new(node_count);
        let mut kernel_drop_count = 0;
        for state in &self.states {
            let mut statistics = Statistics::new(node_count);
            std::mem::swap(
                &mut statistics,
                &mut state.statistics.lock().expect("no worker panics"),
            );
            total.merge(&statistics);
            for socket in &state.sockets {
                kernel_drop_count += u64::from(socket.read_drop_count()?);
            }
        }
        total.overflow_count += kernel_drop_count - self.reported_kernel_drop_count;
        self.reported_kernel_drop_count = kernel_drop_count;
        Ok(total)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        for state in &self.states {
            state.is_stopped.store(true, Ordering::Relaxed);
        }
        for thread in self.threads.drain(..) {
            if let Ok(Err(error)) = thread.join() {
                log::error!("the network emulator failed: {error:#}");
            }
        }
    }
}

/// Returns the relay port and the sockets of each thread.
fn bind_socket_groups(thread_count: usize) -> std::io::Result<(u16, Vec<Vec<RelaySocket>>)> {
    let mut port = 0;
    let mut groups = Vec::new();
    for _ in 0..thread_count {
        let mut sockets = Vec::new();
        let mut buffer_size = 0;
        while buffer_size < RECEIVE_BUFFER_SIZE_PER_THREAD && sockets.len() < MAX_SOCKETS_PER_THREAD
        {
            let socket = RelaySocket::bind(port, RECEIVE_BUFFER_SIZE_PER_THREAD)?;
            port = socket.get_port()?;
            buffer_size += socket.get_receive_buffer_size()?;
            sockets.push(socket);
        }
        groups.push(sockets);
    }
    Ok((port, groups))
}
