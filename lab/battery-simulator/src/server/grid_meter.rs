//! A SunSpec three-phase meter (model 203) that measures the sum of all batteries. Export is positive.

use super::SharedState;
use super::points::{BASE_ADDRESS, END_MODEL_ID, MARKER, UNIMPLEMENTED_SIGNED, common};
use crate::BatteryModel;
use nexbridge_battery::modbus::{Exception, FrameBuffer, Request, Response};
use nexbridge_battery::sunspec::ScaleFactor;
use nexbridge_types::Power;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;

const METER_ID: u16 = 203;
const METER_SIZE: usize = 107;
// Offsets from the model's id register.
const W: usize = 18;
const W_SF: usize = 22;
const TOT_WH_EXP: usize = 38;
const TOT_WH_SF: usize = 54;

const COMMON: usize = MARKER.len();
const METER: usize = COMMON + common::SIZE;
const END: usize = METER + METER_SIZE;

/// Listens on an ephemeral port of `ip` until the process exits, and answers while `state` exists.
pub(super) fn start_grid_meter(
    ip: IpAddr,
    state: &Arc<SharedState>,
    rating: Power,
    offset: Power,
) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind((ip, 0))?;
    let (address, state) = (listener.local_addr()?, Arc::downgrade(state));
    let scale = ScaleFactor::fit(
        rating.0.saturating_add(offset.0.saturating_abs()),
        i16::MAX.into(),
    );
    thread::Builder::new()
        .name("grid-meter".into())
        .spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                // A failure ends only that connection, and the client reconnects.
                drop(
                    thread::Builder::new()
                        .spawn(move || serve_client(stream, &state, scale, offset)),
                );
            }
        })?;
    Ok(address)
}

fn serve_client(
    mut stream: TcpStream,
    state: &Weak<SharedState>,
    scale: ScaleFactor,
    offset: Power,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut buffer = FrameBuffer::new();
    loop {
        buffer.read_from(&mut stream)?;
        let Some(state) = state.upgrade() else {
            return Ok(());
        };
        let mut output = Vec::new();
        while let Some(frame) = buffer.pop_frame().map_err(io::Error::other)? {
            let response = (frame.decode_request())
                .and_then(|request| read_registers(request, &state, scale, offset));
            frame.encode_response(&response, &mut output);
        }
        stream.write_all(&output)?;
    }
}

/// The energy counters stay at zero.
fn read_registers(
    request: Request,
    state: &SharedState,
    scale: ScaleFactor,
    offset: Power,
) -> Response {
    let Request::Read { address, count } = request else {
        return Err(Exception::ILLEGAL_FUNCTION);
    };
    let shard_powers = state.lock_each_shard().map(|(mut shard, now)| {
        (shard
            .advance_models(now)
            .iter()
            .map(BatteryModel::get_power))
        .sum::<Power>()
    });
    let mut image = [0; END + 2];
    image[..COMMON].copy_from_slice(&MARKER);
    image[COMMON..][..2].copy_from_slice(&[common::ID, common::SIZE as u16 - 2]);
    image[END] = END_MODEL_ID;
    let meter = &mut image[METER..END];
    meter[..2].copy_from_slice(&[METER_ID, METER_SIZE as u16 - 2]);
    meter[2..TOT_WH_EXP].fill(UNIMPLEMENTED_SIGNED);
    let power_w = shard_powers.sum::<Power>().0 as f64 + offset.0 as f64;
    meter[W] = (scale.encode(power_w) as i16).cast_unsigned();
    meter[W_SF] = scale.0.cast_unsigned();
    meter[TOT_WH_SF] = 0;
    let start = usize::from(
        address
            .checked_sub(BASE_ADDRESS)
            .ok_or(Exception::ILLEGAL_ADDRESS)?,
    );
    let registers = image.get(start..start + usize::from(count));
    registers
        .map(<[u16]>::to_vec)
        .ok_or(Exception::ILLEGAL_ADDRESS)
}
