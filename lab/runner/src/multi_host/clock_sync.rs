//! Estimates the offset of a host's clock from the operator's, as NTP does.
//!
//! A request and its reply have the same size. A request changes no state on the server.

use crate::Interrupt;
use crate::clock::RunClock;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::thread::JoinHandle;
use std::time::Duration;

const SAMPLE_COUNT: usize = 32;
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_PROBE_SIZE: usize = 64;

#[derive(Serialize, Deserialize)]
struct Probe {
    run_id: u64,
    client_time_s: f64,
    server_time_s: f64,
}

fn receive_probe(socket: &UdpSocket, run_id: u64) -> Option<(Probe, SocketAddr)> {
    let mut buffer = [0; MAX_PROBE_SIZE];
    let (length, source) = socket.recv_from(&mut buffer).ok()?;
    let probe: Probe = postcard::from_bytes(&buffer[..length]).ok()?;
    (probe.run_id == run_id).then_some((probe, source))
}

/// A failure to send is treated as a lost datagram.
fn send_probe(socket: &UdpSocket, probe: &Probe, destination: SocketAddr) {
    let bytes = postcard::to_stdvec(probe).expect("a probe is serializable");
    let _ = socket.send_to(&bytes, destination);
}

/// Answers probes until it is dropped.
pub struct ClockServer {
    stop: Interrupt,
    thread: Option<JoinHandle<()>>,
}

impl ClockServer {
    pub fn start(address: SocketAddr, run_id: u64, clock: RunClock) -> Result<Self> {
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        let stop = Interrupt::default();
        let thread_stop = stop.clone();
        let thread = std::thread::spawn(move || {
            while thread_stop.check().is_ok() {
                if let Some((mut probe, source)) = receive_probe(&socket, run_id) {
                    probe.server_time_s = clock.get_time_s();
                    send_probe(&socket, &probe, source);
                }
            }
        });
        Ok(Self {
            stop,
            thread: Some(thread),
        })
    }
}

impl Drop for ClockServer {
    fn drop(&mut self) {
        self.stop.set();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockEstimate {
    /// The server's time minus the local time.
    pub offset_s: f64,
    /// The offset is wrong by half the difference of the two one-way delays, so by at most half this.
    pub round_trip_s: f64,
}

/// Returns the sample with the shortest round trip, or `None` if no reply arrives within `timeout_s`.
pub fn estimate_clock_offset(
    server: SocketAddr,
    run_id: u64,
    clock: &RunClock,
    timeout_s: f64,
    interrupt: &Interrupt,
) -> Result<Option<ClockEstimate>> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    let deadline_s = clock.get_time_s() + timeout_s;
    let mut samples = Vec::new();
    while samples.len() < SAMPLE_COUNT && clock.get_time_s() < deadline_s {
        interrupt.check()?;
        let request = Probe {
            run_id,
            client_time_s: clock.get_time_s(),
            server_time_s: 0.0,
        };
        send_probe(&socket, &request, server);
        if let Some((reply, _)) = receive_probe(&socket, run_id) {
            let round_trip_s = clock.get_time_s() - reply.client_time_s;
            let offset_s = reply.server_time_s - reply.client_time_s - round_trip_s / 2.0;
            samples.extend((offset_s.is_finite() && round_trip_s >= 0.0).then_some(
                ClockEstimate {
                    offset_s,
                    round_trip_s,
                },
            ));
        }
    }
    Ok(
        (samples.into_iter())
            .min_by(|left, right| left.round_trip_s.total_cmp(&right.round_trip_s)),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::read_unix_time_s;

    #[test]
    fn recovers_the_offset_and_ignores_other_runs() {
        let address = (UdpSocket::bind("127.0.0.1:0").unwrap().local_addr()).unwrap();
        let origin_unix_s = read_unix_time_s();
        let server_clock = RunClock::from_unix_origin(origin_unix_s - 7.5);
        let _server = ClockServer::start(address, 1, server_clock).unwrap();
        let clock = RunClock::from_unix_origin(origin_unix_s);
        let estimate_offset = |run_id, timeout_s| {
            estimate_clock_offset(address, run_id, &clock, timeout_s, &Interrupt::default())
        };
        let estimate = estimate_offset(1, 10.0).unwrap().unwrap();
        assert!((estimate.offset_s - 7.5).abs() < 0.1, "{estimate:?}");
        assert!(estimate_offset(2, 0.1).unwrap().is_none());
    }
}
