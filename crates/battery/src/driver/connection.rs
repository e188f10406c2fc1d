//! A non-blocking Modbus TCP client connection with one request in flight.
//!
//! Requests are not pipelined, because many devices handle only one at a time.

use crate::DeviceError;
use crate::modbus::{FrameBuffer, Header, Request, Response};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;

pub(crate) struct Connection {
    stream: TcpStream,
    input: FrameBuffer,
    /// The part of the request that the socket has not accepted, as while it is connecting.
    output: Vec<u8>,
    header: Header,
    request: Option<Request>,
}

impl Connection {
    pub fn open(
        address: SocketAddr,
        unit_id: u8,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        // Closing must discard unacknowledged data. Otherwise the kernel keeps retransmitting an
        // old setpoint, and delivers it when the network recovers.
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let header = Header {
            transaction_id: 0,
            unit_id,
        };
        Ok(Self {
            stream,
            input: FrameBuffer::new(),
            output: Vec::new(),
            header,
            request: None,
        })
    }

    /// The previous request must have received its response.
    pub fn send_request(&mut self, request: Request) -> io::Result<()> {
        self.header.transaction_id = self.header.transaction_id.wrapping_add(1);
        request.encode(self.header, &mut self.output);
        self.request = Some(request);
        self.flush_output()
    }

    fn flush_output(&mut self) -> io::Result<()> {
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

    /// Handles a socket event, and returns the response once it is complete.
    pub fn poll_response(&mut self) -> Result<Option<Response>, DeviceError> {
        self.flush_output()?;
        if !self.output.is_empty() {
            return Ok(None);
        }
        loop {
            let may_have_more = self.input.read_from(&mut self.stream)?;
            if let Some(frame) = self.input.pop_frame()? {
                let request = self
                    .request
                    .take()
                    .ok_or_else(|| io::Error::other("unsolicited Modbus response"))?;
                return Ok(Some(frame.decode_response(self.header, &request)?));
            }
            if !may_have_more {
                return Ok(None);
            }
        }
    }
}
