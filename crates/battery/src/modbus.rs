//! The Modbus TCP subset that batteries use: function codes 3, 4, 6 and 16.
//!
//! The codec is free of I/O because the site's event loop has no asynchronous runtime.

use std::fmt;
use std::io::{self, Read};

pub const MAX_READ_COUNT: u16 = 125;
const HEADER_LENGTH: usize = 7;
const MAX_FRAME_LENGTH: usize = 260;
const READ_REGISTERS: u8 = 3;
const READ_INPUT_REGISTERS: u8 = 4;
const WRITE_REGISTER: u8 = 6;
const WRITE_REGISTERS: u8 = 16;
const EXCEPTION_FLAG: u8 = 0x80;

/// The byte stream is not valid Modbus TCP, and the connection cannot be resynchronized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed Modbus TCP frame: {0}")]
pub struct FrameError(&'static str);

/// A Modbus exception code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exception(pub u8);

impl Exception {
    pub const ILLEGAL_FUNCTION: Self = Self(1);
    pub const ILLEGAL_ADDRESS: Self = Self(2);
    pub const ILLEGAL_VALUE: Self = Self(3);
    pub const BUSY: Self = Self(6);
    pub const UNKNOWN_UNIT: Self = Self(11);

    /// Whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self.0, 5 | 6 | 10 | 11)
    }
}

impl fmt::Display for Exception {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meaning = match self.0 {
            1 => "illegal function",
            2 => "illegal address",
            3 => "illegal value",
            4 => "device failure",
            5 | 6 => "busy",
            10 | 11 => "no such unit; check the unit id",
            _ => "unknown",
        };
        write!(formatter, "Modbus exception {} ({meaning})", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub transaction_id: u16,
    pub unit_id: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Read { address: u16, count: u16 },
    ReadInput { address: u16, count: u16 },
    Write { address: u16, values: Vec<u16> },
}

/// The registers of a read, an empty vector for a write, or the server's exception.
pub type Response = Result<Vec<u16>, Exception>;

/// One received frame. The payload follows the function code.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    pub header: Header,
    function: u8,
    payload: &'a [u8],
}

fn decode_registers(bytes: &[u8]) -> Vec<u16> {
    bytes
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(u16::from_be_bytes)
        .collect()
}

/// Appends a frame whose payload is `fields` and, if present, a byte count and `registers`.
fn encode_frame(
    header: Header,
    function: u8,
    fields: &[u8],
    registers: Option<&[u16]>,
    output: &mut Vec<u8>,
) {
    let length = 2 + fields.len() + registers.map_or(0, |values| 1 + 2 * values.len());
    output.extend(header.transaction_id.to_be_bytes());
    output.extend([0, 0, 0, length as u8, header.unit_id, function]);
    output.extend(fields);
    if let Some(values) = registers {
        output.push(2 * values.len() as u8);
        output.extend(values.iter().flat_map(|value| value.to_be_bytes()));
    }
}

fn encode_range(address: u16, count: u16) -> [u8; 4] {
    (u32::from(address) << 16 | u32::from(count)).to_be_bytes()
}

impl Request {
    fn get_function(&self) -> u8 {
        match self {
            Self::Read { .. } => READ_REGISTERS,
            Self::ReadInput { .. } => READ_INPUT_REGISTERS,
            Self::Write { .. } => WRITE_REGISTERS,
        }
    }

    pub fn encode(&self, header: Header, output: &mut Vec<u8>) {
        match self {
            Self::Read { address, count } | Self::ReadInput { address, count } => {
                encode_frame(
                    header,
                    self.get_function(),
                    &encode_range(*address, *count),
                    None,
                    output,
                );
            }
            Self::Write { address, values } => {
                let range = encode_range(*address, values.len() as u16);
                encode_frame(header, WRITE_REGISTERS, &range, Some(values), output);
            }
        }
    }
}

impl Frame<'_> {
    pub fn decode_request(&self) -> Result<Request, Exception> {
        if ![READ_REGISTERS, WRITE_REGISTER, WRITE_REGISTERS].contains(&self.function) {
            return Err(Exception::ILLEGAL_FUNCTION);
        }
        let (&[a, b, c, d], remainder) = self
            .payload
            .split_first_chunk()
            .ok_or(Exception::ILLEGAL_VALUE)?;
        let (address, operand) = (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]));
        match (self.function, remainder) {
            (READ_REGISTERS, []) if (1..=MAX_READ_COUNT).contains(&operand) => Ok(Request::Read {
                address,
                count: operand,
            }),
            (WRITE_REGISTER, []) => Ok(Request::Write {
                address,
                values: vec![operand],
            }),
            (WRITE_REGISTERS, [byte_count, bytes @ ..])
                if operand > 0
                    && bytes.len() == usize::from(*byte_count)
                    && bytes.len() == 2 * usize::from(operand) =>
            {
                Ok(Request::Write {
                    address,
                    values: decode_registers(bytes),
                })
            }
            _ => Err(Exception::ILLEGAL_VALUE),
        }
    }

    /// Appends the response to this request frame. It may be `Ok` only if the request decoded.
    pub fn encode_response(&self, response: &Response, output: &mut Vec<u8>) {
        match response {
            Err(Exception(code)) => {
                encode_frame(
                    self.header,
                    self.function | EXCEPTION_FLAG,
                    &[*code],
                    None,
                    output,
                );
            }
            Ok(values) if self.function == READ_REGISTERS => {
                encode_frame(self.header, self.function, &[], Some(values), output);
            }
            Ok(_) => encode_frame(self.header, self.function, &self.payload[..4], None, output),
        }
    }

    /// Decodes this frame as the response to `request`, which was sent with `header`.
    pub fn decode_response(
        &self,
        header: Header,
        request: &Request,
    ) -> Result<Response, FrameError> {
        if self.header != header {
            return Err(FrameError(
                "transaction id or unit id differs from the request",
            ));
        }
        let function = request.get_function();
        match (request, self.payload) {
            (_, [code]) if self.function == function | EXCEPTION_FLAG => Ok(Err(Exception(*code))),
            _ if self.function != function => {
                Err(FrameError("function code differs from the request"))
            }
            (
                Request::Read { count, .. } | Request::ReadInput { count, .. },
                [byte_count, bytes @ ..],
            ) if bytes.len() == usize::from(*byte_count)
                && bytes.len() == 2 * usize::from(*count) =>
            {
                Ok(Ok(decode_registers(bytes)))
            }
            (Request::Write { address, values }, range)
                if range == encode_range(*address, values.len() as u16) =>
            {
                Ok(Ok(Vec::new()))
            }
            _ => Err(FrameError("register range differs from the request")),
        }
    }
}

/// Reassembles frames from a byte stream in a fixed buffer.
pub struct FrameBuffer {
    /// One byte longer than any frame, so that a read of one frame never fills it.
    bytes: [u8; MAX_FRAME_LENGTH + 1],
    start: usize,
    end: usize,
}

impl Default for FrameBuffer {
    fn default() -> Self {
        Self::new()
    }
}

impl FrameBuffer {
    pub fn new() -> Self {
        Self {
            bytes: [0; _],
            start: 0,
            end: 0,
        }
    }

    /// Reads once, after `pop_frame` has returned `None`. Returns true if `stream` may have more.
    ///
    /// A short read has drained a stream socket, so an edge-triggered caller needs no second call.
    pub fn read_from(&mut self, stream: &mut impl Read) -> io::Result<bool> {
        self.bytes.copy_within(self.start..self.end, 0);
        (self.start, self.end) = (0, self.end - self.start);
        match stream.read(&mut self.bytes[self.end..]) {
            Ok(0) => Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "connection closed by the peer",
            )),
            Ok(byte_count) => {
                self.end += byte_count;
                Ok(self.end == self.bytes.len())
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(true),
            Err(error) => Err(error),
        }
    }

    pub fn pop_frame(&mut self) -> Result<Option<Frame<'_>>, FrameError> {
        let bytes = &self.bytes[self.start..self.end];
        let Some(
            &[
                id_high,
                id_low,
                protocol_high,
                protocol_low,
                length_high,
                length_low,
                unit_id,
            ],
        ) = bytes.first_chunk::<HEADER_LENGTH>()
        else {
            return Ok(None);
        };
        if [protocol_high, protocol_low] != [0, 0] {
            return Err(FrameError("protocol id is not 0"));
        }
        let length = HEADER_LENGTH - 1 + usize::from(u16::from_be_bytes([length_high, length_low]));
        if !(HEADER_LENGTH + 1..=MAX_FRAME_LENGTH).contains(&length) {
            return Err(FrameError("length field is outside 2 to 254"));
        }
        let Some([function, payload @ ..]) = bytes.get(HEADER_LENGTH..length) else {
            return Ok(None);
        };
        self.start += length;
        let header = Header {
            transaction_id: u16::from_be_bytes([id_high, id_low]),
            unit_id,
        };
        Ok(Some(Frame {
            header,
            function: *function,
            payload,
        }))
    }
}
