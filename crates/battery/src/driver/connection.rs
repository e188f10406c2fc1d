//! A non-blocking Modbus TCP client connection. Responses must arrive in request order.

use crate::DeviceError;
use crate::modbus::{FrameBuffer, Header, Request, Response};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;

/// Each request carries a `Tag`, which is returned with its response.
pub(crate) struct Connection<Tag> {
    stream: TcpStream,
    input: FrameBuffer,
    /// The bytes that the socket has not accepted, as while it is connecting.
    output: Vec<u8>,
    header: Header,
    in_flight: VecDeque<(Header, Request, Tag)>,
    interest: Option<Interest>,
}

impl<Tag> Connection<Tag> {
    pub fn open(address: SocketAddr, unit_id: u8) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        // Closing must discard unacknowledged data. Otherwise the kernel keeps retransmitting an
        // old setpoint, and delivers it when the network recovers.
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        Ok(Self {
            stream,
            input: FrameBuffer::new(),
            output: Vec::new(),
            header: Header {
                transaction_id: 0,
                unit_id,
            },
            in_flight: VecDeque::new(),
            interest: None,
        })
    }

    /// Registers the socket for the events that it currently needs.
    pub fn update_registration(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let interest = if self.output.is_empty() {
            Interest::READABLE
        } else {
            Interest::READABLE | Interest::WRITABLE
        };
        match self.interest.replace(interest) {
            None => registry.register(&mut self.stream, token, interest),
            Some(previous) if previous != interest => {
                registry.reregister(&mut self.stream, token, interest)
            }
            Some(_) => Ok(()),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Requests that are queued before one `flush_output` share a TCP segment.
    pub fn queue_request(&mut self, request: Request, tag: Tag) {
        self.header.transaction_id = self.header.transaction_id.wrapping_add(1);
        request.encode(self.header, &mut self.output);
        self.in_flight.push_back((self.header, request, tag));
    }

    pub fn flush_output(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(&self.output) {
                Ok(byte_count) => drop(self.output.drain(..byte_count)),
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected
                    ) =>
                {
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Drains the socket and returns the complete responses.
    pub fn receive_responses(&mut self) -> Result<Vec<(Tag, Response)>, DeviceError> {
        let mut responses = Vec::new();
        let mut may_have_more = self.output.is_empty();
        while may_have_more {
            may_have_more = self.input.read_from(&mut self.stream)?;
            while let Some(frame) = self.input.pop_frame()? {
                let (header, request, tag) = self
                    .in_flight
                    .pop_front()
                    .ok_or_else(|| io::Error::other("unsolicited Modbus response"))?;
                responses.push((tag, frame.decode_response(header, &request)?));
            }
        }
        Ok(responses)
    }
}
