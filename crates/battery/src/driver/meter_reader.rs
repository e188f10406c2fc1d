//! Reads the power of a meter that has no battery, such as the one at the fleet's grid connection.

use super::session::Session;
use super::{DeviceAddress, POLL_TIMEOUT, describe_error};
use crate::measurement::decode_power;
use mio::{Events, Poll, Registry, Token};
use nexbridge_types::{Instant, Power};
use std::io::{self, ErrorKind};

/// A blocking client. It never writes to the meter, and reconnects after a failure.
pub struct MeterReader {
    session: Session,
    poll: Poll,
    registration: (Registry, Token),
    read_clock: fn() -> Instant,
}

impl MeterReader {
    pub fn open(address: DeviceAddress, read_clock: fn() -> Instant) -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            session: Session::new(address),
            registration: (poll.registry().try_clone()?, Token(0)),
            poll,
            read_clock,
        })
    }

    /// Returns within 2 s.
    pub fn read_power(&mut self) -> io::Result<Power> {
        let session = &mut self.session;
        let deadline = (self.read_clock)() + POLL_TIMEOUT;
        let mut events = Events::with_capacity(4);
        session.is_polling = true;
        while session.is_polling && (self.read_clock)() < deadline {
            let now = (self.read_clock)();
            session.send_requests(now, &self.registration);
            let timeout = session.get_deadline().unwrap_or(deadline).min(deadline) - now;
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => session.receive_responses((self.read_clock)(), true),
            }
        }
        let power = match (session.get_device(), &session.failure) {
            (Some(device), _) if !session.is_polling => {
                decode_power(&device.map, &session.address.description)
            }
            (_, Some(error)) => Err(error.clone()),
            (_, None) => {
                let message = format!("meter {} has not answered in time", session.address);
                return Err(io::Error::new(ErrorKind::TimedOut, message));
            }
        };
        power.map_err(|error| io::Error::other(describe_error("meter", session, &error)))
    }
}
