//! A SunSpec Modbus TCP server for thousands of simulated batteries.

mod device;
mod grid_meter;
mod points;
mod session;
mod shard;
mod state_file;
mod transport;
mod worker;

pub use session::{Session, SessionError, TraceOptions};
pub(crate) use shard::Shard;
pub use transport::TransportFaults;

use crate::control::DeviceAddress;
use crate::{BatteryModel, LimitViolations, Misbehavior};
use mio::Waker;
use mio::net::TcpListener;
use nexbridge_battery::UNITS_PER_PORT;
use nexbridge_scenario::{Inverter, Site};
use nexbridge_types::{Instant, NodeId};

use nexbridge_types::Power;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use worker::Worker;

/// Clock reading at start-up. It exceeds any current Unix time, so that time 0 may precede it.
const START_TIME: Instant = Instant(1 << 52);

struct SharedState {
    start: std::time::Instant,
    shards: Vec<Mutex<Shard>>,
}

impl SharedState {
    fn get_time(&self) -> Instant {
        START_TIME + self.start.elapsed()
    }

    /// Reads the clock under the lock, so that time never decreases within a shard.
    fn lock_shard(&self, index: usize) -> (MutexGuard<'_, Shard>, Instant) {
        let mut shard = self.shards[index]
            .lock()
            .expect("no server thread has panicked");
        let now = self.get_time();
        shard.take_due_rows(now);
        (shard, now)
    }

    fn lock_each_shard(&self) -> impl Iterator<Item = (MutexGuard<'_, Shard>, Instant)> {
        (0..self.shards.len()).map(|index| self.lock_shard(index))
    }
}

/// Serves one simulated battery per site on background threads until it is dropped.
pub struct BatteryServer {
    state: Arc<SharedState>,
    devices: Vec<DeviceAddress>,
    workers: Vec<(Waker, JoinHandle<()>)>,
}

impl BatteryServer {
    /// Opens one port per 247 sites: consecutive ports from `listen`, or ephemeral ones if its
    /// port is 0. Raises the process's soft limit on open files to its hard limit.
    /// `inverters` has one entry per site, or none if all are ideal.
    pub fn start(
        sites: &[Site],
        inverters: &[Inverter],
        listen: SocketAddr,
        max_thread_count: NonZeroUsize,
    ) -> io::Result<Self> {
        let file_limit = rlimit::increase_nofile_limit(u64::MAX)?;
        let port_count = sites.len().div_ceil(UNITS_PER_PORT);
        let thread_count = port_count.min(max_thread_count.get());
        let file_count = sites.len() + port_count + 2 * thread_count + 16;
        if file_limit < file_count as u64 {
            return Err(io::Error::other(format!(
                "{} sites need {file_count} open files, but the limit is {file_limit}",
                sites.len()
            )));
        }
        let mut devices = Vec::new();
        let mut shards = Vec::new();
        let mut listeners: Vec<Vec<_>> = (0..thread_count).map(|_| Vec::new()).collect();
        for (index, sites) in sites.chunks(UNITS_PER_PORT).enumerate() {
            let listener = bind_listener(listen, index).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!(
                        "cannot open port {} of {port_count} from {listen}: {error}",
                        index + 1
                    ),
                )
            })?;
            let address = listener.local_addr()?;
            let units = sites.iter().zip(1..=u8::MAX);
            devices.extend(units.map(|(site, unit_id)| DeviceAddress {
                site_id: site.id,
                address,
                unit_id,
            }));
            let inverters = inverters.get(index * UNITS_PER_PORT..).unwrap_or_default();
            shards.push(Mutex::new(Shard::new(sites, inverters)));
            listeners[index % thread_count].push((index, listener));
        }
        let state = Arc::new(SharedState {
            start: std::time::Instant::now(),
            shards,
        });
        let mut server = Self {
            state,
            devices,
            workers: Vec::new(),
        };
        for listeners in listeners {
            let (worker, waker) = Worker::new(Arc::clone(&server.state), listeners)?;
            server.workers.push((
                waker,
                thread::Builder::new()
                    .name("modbus".into())
                    .spawn(|| worker.run())?,
            ));
        }
        Ok(server)
    }

    /// Serves a meter of the sum of all batteries plus `offset` on an ephemeral port of `ip`, and returns its address.
    pub fn start_grid_meter(
        &self,
        ip: std::net::IpAddr,
        sites: &[Site],
        offset: Power,
    ) -> io::Result<SocketAddr> {
        let rating = sites.iter().map(|site| site.nameplate.get_rating()).sum();
        grid_meter::start_grid_meter(ip, &self.state, rating, offset)
    }

    /// In the order of the sites.
    pub fn get_devices(&self) -> &[DeviceAddress] {
        &self.devices
    }

    pub fn set_misbehavior(
        &self,
        site_id: NodeId,
        misbehavior: Misbehavior,
        is_active: bool,
    ) -> Result<(), SessionError> {
        let index = self.find_device_index(site_id)?;
        let (mut shard, now) = self.state.lock_shard(index / UNITS_PER_PORT);
        shard.set_misbehavior(index % UNITS_PER_PORT, now, misbehavior, is_active);
        Ok(())
    }

    pub fn set_transport_faults(
        &self,
        site_id: NodeId,
        faults: TransportFaults,
    ) -> Result<(), SessionError> {
        let index = self.find_device_index(site_id)?;
        let (mut shard, _) = self.state.lock_shard(index / UNITS_PER_PORT);
        shard.set_transport_faults(index % UNITS_PER_PORT, faults);
        Ok(())
    }

    fn find_device_index(&self, site_id: NodeId) -> Result<usize, SessionError> {
        (self
            .devices
            .iter()
            .position(|device| device.site_id == site_id))
        .ok_or(SessionError::UnknownSite(site_id))
    }

    /// The sum over all devices since the start.
    pub fn get_violations(&self) -> LimitViolations {
        self.state
            .lock_each_shard()
            .map(|(mut shard, now)| {
                shard
                    .advance_models(now)
                    .iter()
                    .map(BatteryModel::get_violations)
                    .sum::<LimitViolations>()
            })
            .sum()
    }
}

impl Drop for BatteryServer {
    fn drop(&mut self) {
        for (waker, thread) in self.workers.drain(..) {
            if waker.wake().is_ok() {
                // The panic hook has already reported a worker's panic.
                let _ = thread.join();
            }
        }
    }
}

fn bind_listener(mut address: SocketAddr, port_index: usize) -> io::Result<TcpListener> {
    if address.port() != 0 {
        let port = u16::try_from(usize::from(address.port()) + port_index);
        address.set_port(port.map_err(|_| io::Error::other("the port number exceeds 65535"))?);
    }
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    // All sites of a port connect at once, and the default backlog of 128 would delay some by 1 s.
    socket.listen(2 * UNITS_PER_PORT as i32)?;
    Ok(TcpListener::from_std(socket.into()))
}
