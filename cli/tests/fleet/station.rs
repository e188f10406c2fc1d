//! The connection limit of `nexbridge iec104`. `tests/python/test_iec104.py` tests the protocol.

use crate::harness::{TestFleet, wait_until};
use nexbridge_fleet::ProcessSet;
use std::io::{self, Read, Write};
use std::net::TcpStream;

const START_ACTIVATION: [u8; 6] = [0x68, 4, 0x07, 0, 0, 0];
const START_CONFIRMATION: [u8; 6] = [0x68, 4, 0x0b, 0, 0, 0];

fn start_data_transfer(address: &str) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(address)?;
    stream.write_all(&START_ACTIVATION)?;
    let mut reply = [0; 6];
    stream.read_exact(&mut reply)?;
    assert_eq!(reply, START_CONFIRMATION);
    Ok(stream)
}

#[test]
fn station_serves_16_connections_and_reuses_the_permit_of_a_closed_one() {
    let fleet = TestFleet::create(5, "");
    let port = fleet.first_port;
    let address = format!("127.0.0.1:{}", port + 10);
    let arguments = format!("iec104 --listen {address} --url http://127.0.0.1:{port}");
    let mut processes = ProcessSet::new().unwrap();
    (processes.spawn("station", fleet.build_command(&arguments))).unwrap();
    let mut streams = Vec::new();
    wait_until("the station listens", || {
        streams.extend(start_data_transfer(&address));
        !streams.is_empty()
    });
    streams.extend((1..16).map(|_| start_data_transfer(&address).unwrap()));
    assert!(start_data_transfer(&address).is_err());
    streams.pop();
    wait_until("a permit is free", || start_data_transfer(&address).is_ok());
}
